//! Secrets stay out of logs, process arguments and PostgreSQL's reach, and users' text stays text.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use branchline_local_cluster::list_process_tree;
use branchline_metadata::EtcdConfig;
use branchline_metadata::records::{ComputeState, ComputeStatusRecord};
use branchline_objects::ObjectStoreConfig;
use branchline_rpc::calls::agent::{PrimaryState, ProbePrimary};
use branchline_types::Secret;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde_json::json;

use crate::harness::{TIMEOUT, TestCluster, capture_output, connect_to_uri, get_text};

/// Returns the secrets that only nodes may know.
fn list_node_secrets(cluster: &TestCluster) -> Vec<String> {
    let secrets = [
        cluster.read_config_section::<Secret>("cluster_secret"),
        cluster.read_config_section::<EtcdConfig>("etcd").password,
        cluster.read_config_section::<ObjectStoreConfig>("object_store").secret_access_key.unwrap(),
    ];
    let key = fs::read_to_string(&cluster.load_tls().unwrap().get_files().key_file).unwrap();
    let secrets = secrets.iter().map(Secret::expose_value).chain(key.lines().nth(2)).map(str::to_owned);
    secrets.chain([cluster.read_api_token()]).collect()
}

fn extract_password(uri: &str) -> String {
    uri.split([':', '@']).nth(2).unwrap().to_owned()
}

/// The file of dynamic shared memory is far larger than any memory. Its holes have only zeros.
fn read_without_holes(path: &Path) -> Vec<u8> {
    let (file, mut bytes, mut end) = (fs::File::open(path).unwrap(), Vec::new(), 0);
    loop {
        let start = match seek(&file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return bytes,
            result => result.unwrap(),
        };
        end = seek(&file, SeekFrom::Hole(start)).unwrap();
        let offset = bytes.len();
        bytes.resize(offset + (end - start) as usize, 0);
        file.read_exact_at(&mut bytes[offset..], start).unwrap();
    }
}

fn assert_no_secret(secrets: &[String], bytes: &[u8], source: &str) {
    let text = String::from_utf8_lossy(bytes);
    let index = secrets.iter().position(|secret| text.contains(secret));
    assert_eq!(index, None, "{source} holds the secret with this index");
}

#[tokio::test]
async fn secrets_stay_out_of_logs_and_process_arguments() {
    let cluster = TestCluster::start_with_arguments(&["--tls"]).await;
    cluster.run_json(&["cluster", "down"]).await;
    let mut restart = cluster.build_command(&["cluster", "up"]);
    assert_eq!(capture_output(restart.env("BRANCHLINE_LOG", "debug")).await.exit_code, Some(0));
    cluster.create_database("shop", &["--set", "log_statement=all"]).await;
    let token = get_text(&cluster.run_json(&["token", "create", "bot", "--scope", "branches"]).await["token"]);
    let token_path = cluster.get_directory().join("bot.token");
    fs::write(&token_path, &token).unwrap();
    let token_option = format!("--token-file={}", token_path.display());
    cluster.run_json(&["branch", "create", "shop/test", &token_option]).await;
    let bot_uri = get_text(&cluster.run_json(&["uri", "shop/test", &token_option]).await["uri"]);
    let _session = connect_to_uri(&bot_uri).await.unwrap();
    cluster.run_json(&["swap", "shop"]).await;
    let uri = cluster.get_uri("shop").await;
    let wrong_password = "a-mistyped-password";
    let wrong_uri = uri.replace(&extract_password(&uri), wrong_password);
    assert!(connect_to_uri(&wrong_uri).await.is_err());
    let source_uri =
        cluster.get_compute("shop").await.unwrap().direct_uri.replace(&extract_password(&uri), wrong_password);
    let import = cluster.run_command(&["database", "import", "copy", "--from", &source_uri]).await;
    assert_ne!(import.exit_code, Some(0));

    let mut secrets = list_node_secrets(&cluster);
    secrets.extend([token, extract_password(&bot_uri), extract_password(&uri), wrong_password.to_owned()]);
    secrets.push("SCRAM-SHA-256$".to_owned());
    assert_no_secret(&secrets, import.stderr.as_bytes(), "the import's error");
    assert_no_secret(&secrets, cluster.run_json(&["audit"]).await.to_string().as_bytes(), "the audit log");
    for node in cluster.list_nodes() {
        assert_no_secret(&secrets, &fs::read(&node.log_file).unwrap(), &format!("the log of {}", node.name));
        for process in list_process_tree(node.pid.unwrap()) {
            let arguments = fs::read(format!("/proc/{}/cmdline", process.pid)).unwrap_or_default();
            assert_no_secret(&secrets, &arguments, &format!("a command line of {}", node.name));
        }
    }
}

#[tokio::test]
async fn server_has_no_node_secret_and_no_access_to_other_servers() {
    let cluster = TestCluster::start_with_arguments(&["--tls", "--compute-agents=1"]).await;
    tokio::join!(cluster.create_database("shop", &[]), cluster.create_database("payroll", &[]));
    let client = cluster.connect_to_branch("shop").await;
    let secrets = list_node_secrets(&cluster);
    let read_file = async |path: &str| {
        let row = client.query_one("SELECT pg_read_binary_file($1)", &[&path]).await;
        row.map(|row| row.get::<_, Vec<u8>>(0))
    };
    let own_pid = cluster.get_compute("shop").await.unwrap().pid;
    assert_no_secret(&secrets, &read_file("/proc/self/environ").await.unwrap(), "the environment");
    for entry in fs::read_dir(format!("/proc/{own_pid}/fd")).unwrap().flatten() {
        if fs::read_link(entry.path()).is_ok_and(|target| target.to_string_lossy().starts_with("/memfd:")) {
            assert_no_secret(&secrets, &read_without_holes(&entry.path()), "shared memory");
        }
    }

    // Only an agent that runs as root can change a server's user, and off loopback it must.
    if rustix::process::geteuid().is_root() {
        let other_pid = cluster.get_compute("payroll").await.unwrap().pid;
        let agent = cluster.get_node("compute-agent-1");
        let node_files = ["branchline.toml", "api-token", "cluster.json", "tls/ca.key", "tls/hosts/127.0.0.1/host.key"];
        let other_directory = fs::read_link(format!("/proc/{other_pid}/cwd")).unwrap();
        let paths = node_files.map(|name| cluster.get_directory().join(name)).into_iter().chain([
            format!("/proc/{}/environ", agent.pid.unwrap()).into(),
            format!("/proc/{other_pid}/environ").into(),
            other_directory.join("PG_VERSION"),
        ]);
        for path in paths {
            assert!(path.exists(), "{path:?}");
            let error = read_file(path.to_str().unwrap()).await.unwrap_err();
            assert!(error.as_db_error().unwrap().message().contains("Permission denied"), "{path:?}: {error:?}");
        }

        // The agent is root, and must not follow a server's link to another server.
        let find_socket = |pid| {
            let paths = fs::read_dir(format!("/proc/{pid}/cwd/../socket")).unwrap().map(|entry| entry.unwrap().path());
            // The agent has sockets here too, but only PostgreSQL's has a lock file.
            paths.filter(|path| path.with_added_extension("lock").exists()).min().unwrap()
        };
        let own_socket = find_socket(own_pid);
        fs::remove_file(&own_socket).unwrap();
        std::os::unix::fs::symlink(find_socket(other_pid), own_socket).unwrap();
        let statuses = cluster.open_metadata().list_records::<ComputeStatusRecord>(&()).await.unwrap();
        let is_own = |state: &ComputeState| matches!(state, ComputeState::Running { pid, .. } if *pid == own_pid);
        let compute = statuses.iter().find(|status| is_own(&status.state)).unwrap().id;
        let rpc = cluster.open_rpc_client();
        let address = agent.url.trim_start_matches("https://");
        assert_eq!(rpc.send_call(address, &ProbePrimary { compute }, TIMEOUT).await, Ok(PrimaryState::Unresponsive));
    }
}

#[tokio::test]
async fn names_and_settings_stay_text() {
    let cluster = TestCluster::start().await;
    let value = "x'; DROP TABLE orders; --\\\nfsync = off\n\"$(id)\" %s ../é";
    cluster.create_database("shop", &["--set", &format!("app.note={value}")]).await;
    let client = cluster.connect_to_branch("shop").await;
    assert_eq!(client.query_one("SELECT current_setting('app.note')", &[]).await.unwrap().get::<_, &str>(0), value);

    let http = branchline_rpc::configure_http_client(cluster.load_tls().as_ref()).build().unwrap();
    for name in ["../shop", "a/b", "a b", "a'b", "a\nb", "a\0b", "-c", ".", "", &"a".repeat(64)] {
        for (path, body) in [
            ("databases", json!({ "name": name })),
            ("databases", json!({ "name": "other", "settings": { format!("{name}.x"): "1" } })),
            ("databases/shop/branches", json!({ "name": name })),
            ("databases/shop/branches", json!({ "name": "other", "parent": name })),
            ("tokens", json!({ "name": name, "scope": "read" })),
        ] {
            // A long identifier is a valid name of a setting.
            if name.len() == 64 && body.get("settings").is_some() {
                continue;
            }
            let request = http.post(format!("{}/v1/{path}", cluster.get_node("controller-1").url)).json(&body);
            let response = request.bearer_auth(cluster.read_api_token()).send().await.unwrap();
            let status = response.status();
            let text = response.text().await.unwrap();
            assert!(status == 400 && text.contains("name"), "{path} {body}: {status} {text}");
        }
    }

    let role = "a'; \"b\\ $do$ --";
    let identifier = format!("\"{}\"", role.replace('"', "\"\""));
    client.batch_execute(&format!("CREATE ROLE {identifier} LOGIN PASSWORD 'password'")).await.unwrap();
    let mut config: tokio_postgres::Config = cluster.get_uri("shop").await.parse().unwrap();
    let (session, connection) = config.user(role).password("password").connect(tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    session
        .execute(
            "SELECT set_config('app.other', $1, false), set_config('search_path', $2, false)",
            &[&value, &identifier],
        )
        .await
        .unwrap();
    cluster.run_json(&["swap", "shop"]).await;
    let query = "SELECT ARRAY[current_user::text, current_setting('app.other'), current_setting('search_path')]";
    assert_eq!(session.query_one(query, &[]).await.unwrap().get::<_, Vec<&str>>(0), [role, value, &identifier]);
}
