//! Servers stay on hosts that have the libraries and collation versions in use.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use branchline_local_cluster::Role;
use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeState, ComputeStatusRecord, HostVersionsRecord, RequirementsRecord};
use branchline_runtime::{create_postgres_temp_directory, install_postgres, run_command};
use tempfile::TempDir;

use crate::harness::*;
use crate::local_gateway::create_token;

const OTHER_HOST: &str = "compute-agent-1";
const LOCK_DATABASE: &str = "BEGIN; ALTER DATABASE seed RENAME TO locked; PREPARE TRANSACTION 'rename'";
const CREATE_LABELS: &str = r#"CREATE TABLE labels (name text COLLATE "en-x-icu" PRIMARY KEY)"#;

/// The pinned programs contain their prefix, in C strings whose padding has room for a longer one.
fn replace_prefix(program: &Path, old_prefix: &Path, new_prefix: &Path) {
    let [old_prefix, new_prefix] = [old_prefix, new_prefix].map(|path| path.as_os_str().as_encoded_bytes());
    let original = fs::read(program).unwrap();
    let (mut bytes, mut offset) = (original.clone(), 0);
    for text in original.split(|byte| *byte == 0) {
        if let Some(suffix) = text.strip_prefix(old_prefix) {
            let path = [new_prefix, suffix, b"\0"].concat();
            bytes[offset..][..path.len()].copy_from_slice(&path);
        }
        offset += text.len() + 1;
    }
    fs::write(program, bytes).unwrap();
}

/// Returns a copy of the pinned installation without `citext`, whose ICU reports the collation version 9.9.9.9.
fn create_other_installation() -> TempDir {
    let (directory, pinned) = (create_postgres_temp_directory().unwrap(), install_postgres().unwrap());
    let run_program = |arguments: &[&str]| {
        run_command(Command::new(arguments[0]).args(&arguments[1..]).current_dir(directory.path())).unwrap()
    };
    let prefix = pinned.get_prefix().display();
    run_program(&["cp", "-rs", &format!("{prefix}/lib"), &format!("{prefix}/share"), "."]);
    fs::create_dir(directory.path().join("bin")).unwrap();
    for program in ["postgres", "initdb", "pg_config"] {
        run_program(&["cp", &format!("{prefix}/bin/{program}"), "bin"]);
        replace_prefix(&directory.path().join("bin").join(program), pinned.get_prefix(), directory.path());
    }
    run_program(&["rm", "lib/citext.so", "lib/libicui18n.so.78"]);
    // The new library overrides one function, and gets the others from the original under another name.
    let source = "void ucol_getVersion_78(void *collator, char *version) { __builtin_memset(version, 9, 4); }";
    fs::write(directory.path().join("version.c"), source).unwrap();
    let compiler = ["cc", "-shared", "-fPIC", "version.c", "-Llib", "-Wl,--no-as-needed,-rpath,$ORIGIN", "-o"];
    run_program(&[&compiler[..], &["lib/liboriginal.so"]].concat());
    run_program(&[&compiler[..], &["lib/libicui18n.so.78", "-loriginal"]].concat());
    run_program(&["rm", "lib/liboriginal.so"]);
    symlink(format!("{prefix}/lib/libicui18n.so.78"), directory.path().join("lib/liboriginal.so")).unwrap();
    directory
}

async fn wait_for_requirements_record(cluster: &TestCluster) {
    let metadata = cluster.open_metadata();
    let is_recorded = async || !metadata.list_records::<RequirementsRecord>(&()).await.unwrap().is_empty();
    wait_until("the requirements are recorded", is_recorded).await;
}

/// Creates the database `shop`, and then starts `OTHER_HOST` with `installation` as its default.
async fn start_with_other_host(agent_count: &str, installation: &Path) -> TestCluster {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents", agent_count]).await;
    cluster.run_json(&["node", "drain", OTHER_HOST]).await;
    cluster.stop_node(OTHER_HOST).await;
    cluster.create_database("shop", &[]).await;
    let path = cluster.get_directory().join("branchline.toml");
    let original = fs::read_to_string(&path).unwrap();
    let mut configuration: toml::Table = original.parse().unwrap();
    let section = configuration.entry("compute_agent").or_insert(toml::Table::new().into());
    section.as_table_mut().unwrap().insert("postgres_directory".into(), installation.to_str().unwrap().into());
    fs::write(&path, configuration.to_string()).unwrap();
    cluster.start_node(OTHER_HOST).await;
    fs::write(&path, original).unwrap();
    cluster.run_json(&["node", "undrain", OTHER_HOST]).await;
    let is_reachable = |node: &serde_json::Value| node["reachable"] == true;
    let are_reachable = async || cluster.run_json(&["node", "list"]).await.as_array().unwrap().iter().all(is_reachable);
    wait_until("all nodes are reachable", are_reachable).await;
    cluster
}

async fn expect_refusal(cluster: &TestCluster, arguments: &[&str], expected_parts: &[&str]) {
    let pid = cluster.get_compute("shop").await.unwrap().pid;
    let message = cluster.expect_failure(3, arguments).await;
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{arguments:?}: {message}");
    assert_eq!(cluster.get_compute("shop").await.unwrap().pid, pid);
}

async fn wait_for_mismatch_count(cluster: &TestCluster, expected: f64) {
    let has_value = async || cluster.read_metric(Role::Controller, "branchline_mismatched_servers").await == expected;
    wait_until(&format!("branchline_mismatched_servers is {expected}"), has_value).await;
}

#[tokio::test]
async fn installation_without_library_of_closed_database_is_refused() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    let flag = format!("--postgres={}", installation.path().display());
    cluster.create_database("first", &[]).await;
    cluster.create_database("shop", &[]).await;
    let script = "CREATE DATABASE seed;\n\\c seed\nCREATE EXTENSION citext;\n\\c postgres\n\
        ALTER DATABASE seed ALLOW_CONNECTIONS false";
    cluster.run_sql("shop", script).await;
    let first_pid = cluster.get_compute("first").await.unwrap().pid;
    for target in ["shop", "--all"] {
        let arguments = ["swap", target, &flag, "--force", "--accept-collation-change"];
        expect_refusal(&cluster, &arguments, &["citext", "seed"]).await;
    }
    assert_eq!(cluster.get_compute("first").await.unwrap().pid, first_pid);
    cluster.run_sql("shop", "DROP DATABASE seed").await;
    cluster.run_json(&["swap", "shop", &flag]).await;
}

#[tokio::test]
async fn library_of_transaction_that_swap_waits_for_is_checked() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    cluster.create_database("shop", &[]).await;
    let client = cluster.connect_to_branch("shop").await;
    client.batch_execute("BEGIN; CREATE EXTENSION citext").await.unwrap();
    let commit_during_swap = async {
        let has_replacement = async || cluster.run_json(&["branch", "show", "shop"]).await["swap_progress"].is_string();
        wait_until("the swap has a replacement", has_replacement).await;
        client.batch_execute("COMMIT").await.unwrap();
    };
    let arguments = ["swap", "shop", "--postgres", installation.path().to_str().unwrap()];
    tokio::join!(expect_refusal(&cluster, &arguments, &["citext"]), commit_during_swap);
}

#[tokio::test]
async fn libraries_of_slots_and_server_settings_are_checked() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    let libraries = ["auto_explain", "test_decoding"];
    for library in libraries {
        fs::remove_file(installation.path().join(format!("lib/{library}.so"))).unwrap();
    }
    cluster.create_database("shop", &["--set=wal_level=logical", "--set=session_preload_libraries=auto_explain"]).await;
    cluster.run_sql("shop", "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')").await;
    expect_refusal(&cluster, &["swap", "shop", "--postgres", installation.path().to_str().unwrap()], &libraries).await;
}

#[tokio::test]
async fn collation_version_changes_only_on_request() {
    let installation = create_other_installation();
    let cluster = start_with_other_host("2", installation.path()).await;
    let script = "CREATE DATABASE sales TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de';\n\\c sales\n\
        CREATE TABLE towns (id int PRIMARY KEY, name text UNIQUE)";
    cluster.run_sql("shop", &format!("{CREATE_LABELS}; {script}")).await;
    let swap = ["swap", "shop", "--to", OTHER_HOST];
    let expected_parts = ["9.9.9.9", "(indexes: public.labels_pkey)", "(indexes: public.towns_name_key)"];
    expect_refusal(&cluster, &swap, &expected_parts).await;
    expect_refusal(&cluster, &["node", "drain", "compute-agent-2"], &expected_parts).await;
    assert_eq!(cluster.run_json(&["swap", "shop"]).await["compute"]["node"], "compute-agent-2");

    cluster.run_json(&[&swap[..], &["--accept-collation-change"]].concat()).await;
    wait_for_mismatch_count(&cluster, 1.0).await;
    assert!(cluster.run_command(&["branch", "show", "shop"]).await.stdout.contains("public.labels_pkey"));
    // The old server has the mismatch too.
    cluster.run_json(&swap).await;
    // The first host matches the catalog, but not the rebuilt index.
    cluster.run_sql("shop", "REINDEX INDEX labels_pkey").await;
    expect_refusal(&cluster, &["swap", "shop", "--to", "compute-agent-2"], &expected_parts).await;
    let repair = "REINDEX INDEX labels_pkey; ALTER COLLATION \"en-x-icu\" REFRESH VERSION;\n\\c sales\n\
        REINDEX INDEX towns_name_key; ALTER DATABASE sales REFRESH COLLATION VERSION";
    cluster.run_sql("shop", repair).await;
    wait_for_mismatch_count(&cluster, 0.0).await;
}

#[tokio::test]
async fn restore_to_before_collation_change_moves_no_endpoint() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", CREATE_LABELS).await;
    let get_target = async || format!("--at={}", cluster.run_sql("shop", "SELECT now()").await);
    let old_target = get_target().await;
    let flag = format!("--postgres={}", installation.path().display());
    cluster.run_json(&["swap", "shop", &flag, "--accept-collation-change"]).await;
    let rebuild_labels = r#"REINDEX TABLE labels; ALTER COLLATION "en-x-icu" REFRESH VERSION"#;
    cluster.run_sql("shop", rebuild_labels).await;

    let message = cluster.expect_failure(1, &["restore", "shop", &old_target, "--name=old", "--route=reads"]).await;
    assert!(message.contains("public.labels_pkey"), "{message}");
    let move_writes = ["endpoint", "set", "shop", "writes", "--branch=old"];
    let message = cluster.expect_failure(3, &move_writes).await;
    assert!(message.contains("public.labels_pkey"), "{message}");
    assert_eq!(cluster.run_json(&["branch", "show", "shop/old"]).await["endpoints"], serde_json::json!([]));
    cluster.run_json(&["restore", "shop", &get_target().await, "--route=reads"]).await;
    cluster.run_sql("shop/old", rebuild_labels).await;
    cluster.run_sql("shop/old", &format!("CREATE DATABASE seed; {LOCK_DATABASE}")).await;
    assert!(cluster.expect_failure(3, &move_writes).await.contains("seed is unreadable"));
    cluster.run_sql("shop/old", "ROLLBACK PREPARED 'rename'").await;
    cluster.run_json(&move_writes).await;
}

#[tokio::test]
async fn collation_of_deleted_database_changes_only_on_request() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", CREATE_LABELS).await;
    wait_for_requirements_record(&cluster).await;
    cluster.run_json(&["database", "delete", "shop"]).await;
    let flag = format!("--postgres={}", installation.path().display());
    let message = cluster.expect_failure(3, &["swap", "--all", &flag]).await;
    assert!(message.contains("public.labels_pkey"), "{message}");
    cluster.run_json(&["swap", "--all", &flag, "--accept-collation-change"]).await;
}

#[tokio::test]
async fn unread_catalogs_are_presumed_to_use_every_library() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    let flag = format!("--postgres={}", installation.path().display());
    cluster.create_database("shop", &["--set=max_prepared_transactions=1"]).await;
    cluster.run_json(&["branch", "create", "shop/stopped"]).await;
    expect_refusal(&cluster, &["swap", "shop/stopped", &flag], &["citext", "no server"]).await;

    cluster.run_sql("shop", &format!("CREATE DATABASE seed; {LOCK_DATABASE}")).await;
    expect_refusal(&cluster, &["swap", "shop", &flag, "--force"], &["citext", "ICU", "seed is unreadable"]).await;
    cluster.run_sql("shop", "ROLLBACK PREPARED 'rename'").await;
    // It reads the catalogs of the stopped branch, which use neither.
    cluster.run_json(&["swap", "--all", &flag]).await;
}

#[tokio::test]
async fn unread_catalogs_keep_their_recorded_library_with_an_absolute_path() {
    let (cluster, directory) = (TestCluster::start().await, create_postgres_temp_directory().unwrap());
    let path = directory.path().join("private.so");
    fs::copy(install_postgres().unwrap().get_prefix().join("lib/citext.so"), &path).unwrap();
    cluster.create_database("shop", &[]).await;
    let function = format!("CREATE FUNCTION citext_hash(text) RETURNS int LANGUAGE c AS '{}'", path.display());
    cluster.run_sql("shop", &format!("CREATE DATABASE seed;\n\\c seed\n{function}")).await;
    wait_for_requirements_record(&cluster).await;
    cluster.run_sql("shop", LOCK_DATABASE).await;
    fs::remove_file(path).unwrap();
    expect_refusal(&cluster, &["swap", "shop"], &["private.so"]).await;
}

#[tokio::test]
async fn unplanned_starts_prefer_matching_hosts() {
    let installation = create_other_installation();
    let cluster = start_with_other_host("3", installation.path()).await;
    cluster.run_sql("shop", CREATE_LABELS).await;
    let metadata = cluster.open_metadata();
    let has_records = async || metadata.list_records::<HostVersionsRecord>(&()).await.unwrap().len() == 3;
    wait_until("each host has recorded its versions", has_records).await;

    // `OTHER_HOST` has the fewest servers throughout.
    cluster.run_json(&["database", "update", "shop", "--standbys=1"]).await;
    let target = format!("--at={}", cluster.run_sql("shop", "SELECT now()").await);
    for index in 0..2 {
        let (restored, test) = (format!("--name=restored-{index}"), format!("shop/test-{index}"));
        assert_ne!(cluster.run_json(&["restore", "shop", &target, &restored]).await["compute"]["node"], OTHER_HOST);
        cluster.run_json(&["branch", "create", &test]).await;
        cluster.run_sql(&test, "TABLE labels").await;
        assert_ne!(cluster.get_compute(&test).await.unwrap().node, OTHER_HOST);
    }
    assert_eq!(cluster.read_metric(Role::Controller, "branchline_mismatched_servers").await, 0.0);

    let node = cluster.get_compute("shop").await.unwrap().node;
    cluster.kill_nodes(&[&node]).await;
    let has_moved = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.node != node);
    wait_until("the server has failed over", has_moved).await;
    let last_matching_host = cluster.get_compute("shop").await.unwrap().node;
    assert_ne!(last_matching_host, OTHER_HOST);

    cluster.kill_nodes(&[&last_matching_host]).await;
    wait_for_refused_start(&cluster, "shop").await;
    assert!(cluster.read_metric(Role::Controller, "branchline_mismatched_servers").await >= 1.0);
    cluster.run_json(&["swap", "shop", "--accept-collation-change"]).await;
    assert_eq!(cluster.get_compute("shop").await.unwrap().node, OTHER_HOST);
    cluster.run_sql("shop", "REINDEX TABLE labels").await;
}

async fn wait_for_refused_start(cluster: &TestCluster, branch: &str) {
    let metadata = cluster.open_metadata();
    let is_refused = async || {
        metadata.list_records::<ComputeStatusRecord>(&()).await.unwrap().iter().any(|status| {
            matches!(&status.state, ComputeState::Failed { message } if message.contains("--accept-collation-change"))
        })
    };
    wait_until("the start is refused", is_refused).await;
    assert!(cluster.get_compute(branch).await.is_none_or(|compute| compute.node != OTHER_HOST));
}

#[tokio::test]
async fn collation_that_no_record_has_waits_for_matching_host() {
    let installation = create_other_installation();
    let cluster = start_with_other_host("2", installation.path()).await;
    cluster
        .run_sql("shop", "CREATE TABLE labels (name text); CREATE INDEX ON labels ((name COLLATE unicode < 'm'))")
        .await;
    wait_for_requirements_record(&cluster).await;
    cluster.kill_nodes(&["compute-agent-2"]).await;
    // The primary could have failed before it wrote the record.
    let metadata = cluster.open_metadata();
    for record in metadata.list_records::<RequirementsRecord>(&()).await.unwrap() {
        let deletion = Transaction::new().delete_record::<RequirementsRecord>(&record.branch);
        metadata.commit_transaction(deletion).await.unwrap();
    }
    wait_for_refused_start(&cluster, "shop").await;
    cluster.start_node("compute-agent-2").await;
    let has_returned = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.node != OTHER_HOST);
    wait_until("the server runs on the matching host", has_returned).await;
}

#[tokio::test]
async fn collation_of_token_branch_waits_for_matching_host() {
    let installation = create_other_installation();
    let cluster = start_with_other_host("2", installation.path()).await;
    let token = create_token(&cluster, "bot", "branches").await;
    cluster.run_json(&["node", "drain", OTHER_HOST]).await;
    cluster.run_json(&["branch", "create", "shop/test", &token]).await;
    cluster.run_sql("shop/test", CREATE_LABELS).await;
    wait_for_requirements_record(&cluster).await;
    cluster.run_json(&["node", "undrain", OTHER_HOST]).await;
    cluster.kill_nodes(&["compute-agent-2"]).await;
    wait_for_refused_start(&cluster, "shop/test").await;
    let hosts = cluster.open_metadata().list_records::<HostVersionsRecord>(&()).await.unwrap();
    assert!(hosts.is_empty(), "the hosts have probed a token's collation: {hosts:?}");
    cluster.start_node("compute-agent-2").await;
    let has_returned =
        async || cluster.get_compute("shop/test").await.is_some_and(|compute| compute.node != OTHER_HOST);
    wait_until("the server runs on the matching host", has_returned).await;
    cluster.run_sql("shop/test", "TABLE labels").await;
}

#[tokio::test]
async fn stopped_branches_start_after_accepted_collation_change() {
    let (cluster, installation) = (TestCluster::start().await, create_other_installation());
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", CREATE_LABELS).await;
    wait_for_requirements_record(&cluster).await;
    for branch in ["shop/first", "shop/second"] {
        cluster.run_json(&["branch", "create", branch]).await;
    }
    let flag = format!("--postgres={}", installation.path().display());
    cluster.run_json(&["swap", "shop", &flag, "--accept-collation-change"]).await;
    // It keeps the first installation, but inherits the record of the second.
    cluster.run_sql("shop/first", "TABLE labels").await;
    cluster.run_json(&["swap", "--all", &flag, "--accept-collation-change"]).await;
    cluster.run_sql("shop/second", "TABLE labels").await;
}
