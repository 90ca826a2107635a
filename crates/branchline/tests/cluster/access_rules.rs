//! Access rules at the gateway, and what an import refuses before it copies.

use std::fs;

use branchline_runtime::StockServer;
use tokio::net::TcpSocket;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Config, NoTls};

use crate::harness::{TestCluster, get_text, wait_until};

const CREATE_ROLES: &str = "
    CREATE ROLE \"all staff\"; CREATE ROLE team IN ROLE \"all staff\"; CREATE DATABASE orders;
    CREATE ROLE member LOGIN PASSWORD 'secret' IN ROLE team;
    CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE blocked LOGIN PASSWORD 'secret'";
const RULES: &str = "
    local all all trust
    host all blocked all reject
    host orders app 127.0.0.2/32 scram-sha-256
    hostnossl all +\"all staff\",postgres,blocked 127.0.0.0/8 md5\n";

/// Connects to the gateway of `uri` from `client_address`.
pub async fn is_login_allowed(uri: &str, role: &str, database: &str, client_address: &str) -> bool {
    let mut config: Config = uri.parse().unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(format!("{client_address}:0").parse().unwrap()).unwrap();
    let stream = socket.connect(([127, 0, 0, 1], config.get_ports()[0]).into()).await.unwrap();
    let result = config.user(role).password("secret").dbname(database).connect_raw(stream, NoTls).await;
    let expected_code = Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION);
    result.inspect_err(|error| assert_eq!(error.code(), expected_code, "{error:?}")).is_ok()
}

/// Checks that `RULES` apply to an endpoint and to a new branch.
async fn check_rules_are_enforced(cluster: &TestCluster) {
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    for uri in [cluster.get_endpoint_uri("shop", "writes").await, cluster.get_uri("shop/test").await] {
        for case @ (role, database, client_address, expected) in [
            ("blocked", "orders", "127.0.0.1", false),
            ("app", "orders", "127.0.0.2", true),
            ("app", "orders", "127.0.0.1", false),
            ("app", "postgres", "127.0.0.2", false),
            ("member", "postgres", "127.0.0.3", true),
        ] {
            assert_eq!(is_login_allowed(&uri, role, database, client_address).await, expected, "{case:?}");
        }
    }
}

#[tokio::test]
async fn rules_apply_by_role_database_and_client_address_on_every_branch() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", CREATE_ROLES).await;
    let path = cluster.get_directory().join("rules.conf");
    let set_rules = ["database", "access-rules", "shop", "--file", path.to_str().unwrap()];
    fs::write(&path, RULES).unwrap();
    cluster.run_json(&set_rules).await;
    fs::write(&path, "host all all all trust").unwrap();
    assert!(cluster.expect_failure(2, &set_rules).await.contains("trust"));
    assert_eq!(cluster.run_json(&set_rules[..3]).await["rules"], RULES);
    check_rules_are_enforced(&cluster).await;

    let direct_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let is_refused = async || !is_login_allowed(&direct_uri, "blocked", "orders", "127.0.0.2").await;
    wait_until("the server refuses direct logins from other hosts", is_refused).await;
    assert!(is_login_allowed(&direct_uri, "app", "orders", "127.0.0.1").await);

    let uri = cluster.get_uri("shop").await;
    cluster.run_sql("shop", "REVOKE team FROM member").await;
    assert!(!is_login_allowed(&uri, "member", "postgres", "127.0.0.1").await);
    cluster.run_json(&["database", "access-rules", "shop", "--reset"]).await;
    assert!(is_login_allowed(&uri, "blocked", "orders", "127.0.0.1").await);
}

#[tokio::test]
async fn import_carries_over_pg_hba_and_refuses_what_it_cannot_before_copying() {
    let cluster = TestCluster::start().await;
    let source = StockServer::start_new(&[("fsync", "off")]).unwrap();
    source.run_sql(CREATE_ROLES).unwrap();
    let uri = source.get_uri();
    let import = ["database", "import", "shop", "--from", &uri, "--cache-size=32MB"];
    let hba_path = source.get_data_directory().join("pg_hba.conf");
    let rules_path = source.get_data_directory().join("rules.conf");
    fs::write(&rules_path, RULES).unwrap();
    for (rule, expected) in [
        ("host all all all ident", "ident"),
        ("host all all samenet md5", "samenet"),
        ("host all \"all\" all md5", "quoted"),
        ("host all", "end-of-line"),
    ] {
        fs::write(&hba_path, format!("include rules.conf\n{rule}\n")).unwrap();
        let message = cluster.expect_failure(3, &import).await;
        assert!(message.contains(expected) && message.contains("pg_hba.conf:2"), "{message}");
    }

    // A catalog entry without its file is what an extension that is absent from the compute hosts looks like.
    let add_function = "\\connect orders
        CREATE FUNCTION absent() RETURNS language_handler LANGUAGE c AS 'plpgsql', 'plpgsql_call_handler';
        UPDATE pg_proc SET probin = '$libdir/absent_library' WHERE proname = 'absent'";
    let drop_function = "\\connect orders\nDROP FUNCTION absent";
    let import_with_file = [&import[..], &["--access-rules", rules_path.to_str().unwrap()]].concat();
    source.run_sql(add_function).unwrap();
    assert!(cluster.expect_failure(3, &import_with_file).await.contains("absent_library"));
    assert_eq!(cluster.list_objects().await, []);
    source.run_sql(&format!("CREATE EXTENSION hstore;\n{drop_function}")).unwrap();

    fs::write(&hba_path, "# DATABASE can be \"all\"\ninclude rules.conf\nhost all postgres ::1/128 trust\n").unwrap();
    cluster.run_json(&import).await;
    source.run_sql(add_function).unwrap();
    assert!(cluster.expect_failure(3, &["database", "cutover", "shop"]).await.contains("absent_library"));
    source.run_sql(drop_function).unwrap();
    cluster.run_json(&["database", "cutover", "shop"]).await;
    check_rules_are_enforced(&cluster).await;
    let rules = get_text(&cluster.run_json(&["database", "access-rules", "shop"]).await["rules"]);
    assert!(rules.starts_with("host all blocked all reject  # rules.conf:3\n"), "{rules}");
}
