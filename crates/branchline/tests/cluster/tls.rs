//! TLS between nodes, and the certificates' life cycle.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use branchline_certificates::{Authority, DEFAULT_VALIDITY};
use branchline_local_cluster::Role;
use branchline_metadata::Metadata;
use branchline_metadata::records::NodeRecord;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::ProbeNode;
use branchline_runtime::install_postgres;
use branchline_types::{BranchId, DatabaseId, Error, NodeName, Secret};
use branchline_wire::asynchronous::Connection;
use branchline_wire::{Credential, NodeTls, Scope, TlsFiles, blocking};

use crate::cold_branch::run_client_program;
use crate::harness::{TIMEOUT, TestCluster, capture_output, wait_until};

const EXPIRY_METRIC: &str = "branchline_certificate_expiry_timestamp_seconds";

fn format_path(cluster: &TestCluster, relative_path: &str) -> String {
    cluster.get_directory().join(relative_path).to_str().unwrap().to_owned()
}

/// Returns a certificate for 127.0.0.1 from another authority.
async fn create_foreign_certificate(cluster: &TestCluster) -> TlsFiles {
    let arguments = ["certificates", "create", &format_path(cluster, "foreign"), "--host", "127.0.0.1"];
    serde_json::from_value(cluster.run_json(&arguments).await[0].take()).unwrap()
}

#[tokio::test]
async fn cluster_with_tls_serves_and_recovers_and_loads_renewed_certificates() {
    let cluster = TestCluster::start_with_arguments(&["--tls", "--etcd-nodes=3"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT generate_series(1, 200000) AS id").await;
    let options =
        format!("&sslmode=verify-full&channel_binding=require&sslrootcert={}", format_path(&cluster, "tls/ca.crt"));
    run_client_program("psql", &["-Xc", "SELECT", &(cluster.get_uri("shop").await + &options)]).await;

    let first_expiry = cluster.read_metric(Role::Controller, EXPIRY_METRIC).await;
    cluster.run_json(&["certificates", "renew", &format_path(&cluster, "tls"), "--validity", "1000d"]).await;
    wait_until("the controller loads the renewed certificate", async || {
        let extension = cluster.read_metric(Role::Controller, EXPIRY_METRIC).await - first_expiry;
        extension >= Duration::from_hours(270 * 24).as_secs_f64()
    })
    .await;

    let alias_uri =
        cluster.get_uri("shop").await.replace("127.0.0.1", "alias.invalid") + &options + "&hostaddr=127.0.0.1";
    cluster
        .run_json(&["certificates", "create", &format_path(&cluster, "tls"), "--host", "127.0.0.1,alias.invalid"])
        .await;
    wait_until("the gateway presents the certificate with the alias", async || {
        let mut psql = tokio::process::Command::new(install_postgres().unwrap().get_program_path("psql"));
        capture_output(psql.args(["-Xc", "SELECT", &alias_uri])).await.exit_code == Some(0)
    })
    .await;

    cluster.run_json(&["swap", "shop"]).await;
    cluster.run_json(&["gc", "shop"]).await;
    for name in cluster.list_node_names(Role::PageServer).iter().map(String::as_str).chain(["etcd-2"]) {
        cluster.erase_node(name).await;
        cluster.start_node(name).await;
    }
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", "SELECT count(*) FROM items").await.trim(), "200000");
}

#[tokio::test]
async fn nodes_require_a_certificate_of_their_authority_and_the_secret() {
    let cluster = TestCluster::start_with_arguments(&["--tls"]).await;
    let secret: Secret = cluster.read_config_section("cluster_secret");
    let own_tls = cluster.load_tls().unwrap();
    let foreign_files = create_foreign_certificate(&cluster).await;
    let foreign_tls = NodeTls::load_files(&foreign_files).unwrap();
    let ca_file = own_tls.get_files().ca_file.clone();
    let trusting_foreign_tls = NodeTls::load_files(&TlsFiles { ca_file, ..foreign_files.clone() }).unwrap();
    let issue_credential = |scope, tls| Credential::issue(&secret, scope).add_tls(tls);
    // This is how a credential reaches a backend.
    let copy_credential = |credential| serde_json::from_value(serde_json::to_value(credential).unwrap()).unwrap();

    for name in ["log-server-1", "page-server-1"] {
        let node = cluster.open_metadata().get_record::<NodeRecord>(&NodeName(name.into())).await.unwrap().unwrap();
        let connect =
            async |credential: Credential| Connection::connect(&node.data_address, &credential).await.map(drop);
        connect(issue_credential(Scope::Node, Some(&own_tls))).await.unwrap();
        let branch_scope = Scope::Branch(BranchId::new(DatabaseId(1), 1));
        connect(copy_credential(issue_credential(branch_scope, Some(&own_tls)))).await.unwrap();
        for (credential, expected_text) in [
            (issue_credential(Scope::Node, None), "the peer uses TLS"),
            (issue_credential(Scope::Node, Some(&foreign_tls)), "invalid peer certificate"),
            (issue_credential(Scope::Node, Some(&trusting_foreign_tls)), "alert"),
            (copy_credential(issue_credential(Scope::Node, Some(&own_tls))), "requires a certificate"),
            (Credential::issue(&Secret::new("other"), Scope::Node).add_tls(Some(&own_tls)), "cluster's secret"),
        ] {
            let error = connect(credential).await.unwrap_err();
            assert!(error.message.contains(expected_text), "{name}: {error}");
        }

        let probe =
            async |tls| RpcClient::new(&secret, tls).send_call(&node.control_address, &ProbeNode, TIMEOUT).await;
        probe(Some(&own_tls)).await.unwrap();
        for tls in [None, Some(&foreign_tls), Some(&trusting_foreign_tls)] {
            assert!(probe(tls).await.is_err());
        }
        let authority = reqwest::Certificate::from_pem(&fs::read(&own_tls.get_files().ca_file).unwrap()).unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
        let request = client.post(format!("https://{}/rpc/ProbeNode", node.control_address)).json(&ProbeNode);
        let response = request.bearer_auth(issue_credential(Scope::Node, None).token.expose_value()).send().await;
        let result: Result<(), Error> = response.unwrap().json().await.unwrap();
        assert!(result.unwrap_err().message.contains("requires a certificate"));
    }

    let metadata = Metadata::connect_to_etcd(cluster.read_config_section("etcd"), Some(&trusting_foreign_tls)).unwrap();
    assert!(metadata.list_records::<NodeRecord>(&()).await.is_err());

    let api_option = format!("--api={}", cluster.get_node("controller-1").url);
    let token_option = format!("--token-file={}", format_path(&cluster, "api-token"));
    let listing = ["node", "list", &api_option, &token_option, "--ca-file"];
    cluster.run_json(&[&listing[..], &[&format_path(&cluster, "tls/ca.crt")]].concat()).await;
    let message = cluster.expect_failure(1, &[&listing[..], &[foreign_files.ca_file.to_str().unwrap()]].concat()).await;
    assert!(message.contains("--ca-file"), "{message}");
}

#[test]
fn frames_survive_a_full_socket_with_and_without_tls() {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::open_or_create(directory.path()).unwrap();
    let files = authority.create_certificate(&"127.0.0.1".parse().unwrap(), DEFAULT_VALIDITY).unwrap();
    let tls = NodeTls::load_files(&files).unwrap();
    let secret = Secret::new("test");
    let build_payload = |index: usize| vec![index as u8; index * 7919 % 100_000];
    for tls in [None, Some(&tls)] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (mut client, (mut server, _)) = std::thread::scope(|scope| {
            let server = scope.spawn(|| blocking::Connection::accept(listener.accept().unwrap().0, &secret, tls));
            let client = blocking::Connection::connect(&address, &Credential::issue(&secret, Scope::Node).add_tls(tls));
            (client.unwrap(), server.join().unwrap().unwrap())
        });
        client.get_socket().set_nonblocking(true).unwrap();
        server.get_socket().set_nonblocking(true).unwrap();
        let mut sent_count = 0;
        let mut received_count = 0;
        for _ in 0..5 {
            // The last frames are queued behind a partial write.
            let mut blocked_count = 0;
            while blocked_count < 10 {
                client.writer.queue_frame(|frame| frame.extend(build_payload(sent_count)));
                sent_count += 1;
                blocked_count += usize::from(!client.writer.try_flush_frames().unwrap());
            }
            while received_count < sent_count {
                client.writer.try_flush_frames().unwrap();
                if server.reader.wait_for_frame().unwrap() {
                    assert!(server.reader.receive_frame().unwrap() == build_payload(received_count));
                    received_count += 1;
                }
            }
            assert!(client.writer.try_flush_frames().unwrap());
        }
    }
}
