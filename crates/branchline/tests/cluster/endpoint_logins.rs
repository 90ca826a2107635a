//! Logins do not go back in time with an endpoint or a branch.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{Signal, TestCluster, connect_to_uri, get_text, wait_until};

const HISTORICAL_ROLES: &str = r#"
    CREATE ROLE readers; CREATE ROLE auditors;
    CREATE ROLE app LOGIN PASSWORD 'old' IN ROLE readers, auditors;
    CREATE ROLE dropped LOGIN PASSWORD 'old';
    CREATE ROLE expired LOGIN PASSWORD 'old';
    CREATE ROLE original LOGIN PASSWORD 'old';
    CREATE TABLE orders AS SELECT 1 AS id;
    GRANT SELECT ON orders TO readers, original"#;
const ROLE_CHANGES: &str = r#"
    ALTER ROLE app PASSWORD 'new';
    REVOKE auditors FROM app;
    DROP ROLE dropped;
    ALTER ROLE expired VALID UNTIL '2001-02-03';
    ALTER ROLE original RENAME TO renamed;
    CREATE ROLE "it's ""new""; --" LOGIN PASSWORD 'new' IN ROLE readers;
    ALTER ROLE "it's ""new""; --" SET search_path = "a b", public;
    DELETE FROM orders"#;
const NEW_ROLE: &str = r#"it's "new"; --"#;

async fn log_in(cluster: &TestCluster, endpoint: &str, role: &str, password: &str) -> Option<Client> {
    let uri = get_text(&cluster.run_json(&["uri", "shop", "--endpoint", endpoint, "--role", role]).await["uri"]);
    let mut uri: reqwest::Url = uri.parse().unwrap();
    uri.set_password(Some(password)).unwrap();
    match connect_to_uri(uri.as_str()).await {
        Err(error) if error.code().is_some_and(|code| code.code().starts_with("28")) => None,
        result => Some(result.unwrap()),
    }
}

async fn query_text(client: &Client, expression: &str) -> String {
    client.query_typed_one(&format!("SELECT ({expression})::text"), &[]).await.unwrap().get(0)
}

/// Returns the flag of a target before `ROLE_CHANGES`.
async fn change_roles(cluster: &TestCluster) -> String {
    cluster.create_database("shop", &[]).await;
    let lsn = cluster.run_sql("shop", &format!("{HISTORICAL_ROLES}; SELECT pg_current_wal_flush_lsn()")).await;
    cluster.run_sql("shop", ROLE_CHANGES).await;
    format!("--at-lsn={lsn}")
}

async fn check_current_logins(cluster: &TestCluster, endpoint: &str) {
    for role in ["app", "dropped", "expired", "original"] {
        assert!(log_in(cluster, endpoint, role, "old").await.is_none(), "{role}");
    }
    for (role, password) in [("app", "new"), ("renamed", "old"), (NEW_ROLE, "new")] {
        let client = log_in(cluster, endpoint, role, password).await.expect(role);
        assert_eq!(query_text(&client, "SELECT count(*) FROM orders").await, "1");
        assert_eq!(query_text(&client, "pg_has_role('auditors', 'MEMBER')").await, "false");
        assert_eq!(query_text(&client, "current_setting('search_path')").await == r#""a b", public"#, role == NEW_ROLE);
    }
}

async fn check_historical_logins(cluster: &TestCluster, endpoint: &str) {
    for role in ["app", "dropped", "expired", "original"] {
        assert!(log_in(cluster, endpoint, role, "old").await.is_some(), "{role}");
    }
    for role in ["app", NEW_ROLE] {
        assert!(log_in(cluster, endpoint, role, "new").await.is_none(), "{role}");
    }
}

#[tokio::test]
async fn endpoints_keep_their_logins_unless_those_are_restored() {
    let cluster = TestCluster::start().await;
    let target = change_roles(&cluster).await;
    let reader = log_in(&cluster, "reads", "app", "new").await.unwrap();
    cluster.run_json(&["restore", "shop", &target, "--name=past", "--route=reads"]).await;
    assert_eq!(query_text(&reader, "SELECT count(*) FROM orders").await, "1");
    check_current_logins(&cluster, "reads").await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=past", "--restore-logins"]).await;
    check_historical_logins(&cluster, "reads").await;
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=past"]).await;
    check_current_logins(&cluster, "writes").await;

    // `main` refuses clients' writes now.
    cluster.run_sql("shop", "ALTER ROLE app PASSWORD 'newest'").await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=main"]).await;
    assert!(log_in(&cluster, "reads", "app", "newest").await.is_some());
    cluster.run_json(&["restore", "shop", &target, "--route=reads,writes", "--restore-logins"]).await;
    check_historical_logins(&cluster, "writes").await;
}

#[tokio::test]
async fn logins_and_sequences_are_carried_over_from_a_hung_host() {
    let cluster = TestCluster::start().await;
    let target = change_roles(&cluster).await;
    let node = cluster.get_compute("shop").await.unwrap().node;
    cluster.signal_node(&node, Signal::STOP);
    cluster.run_json(&["restore", "shop", &target, "--name=past", "--route=reads"]).await;
    check_current_logins(&cluster, "reads").await;
    cluster.signal_node(&node, Signal::CONT);

    cluster.run_sql("shop", "CREATE SEQUENCE ids").await;
    cluster.run_json(&["branch", "create", "shop/next"]).await;
    cluster.run_sql("shop", "SELECT setval('ids', 500)").await;
    cluster.signal_node(&cluster.get_compute("shop").await.unwrap().node, Signal::STOP);
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=next"]).await;
    assert_eq!(cluster.run_sql("shop", "SELECT nextval('ids')").await, "501");
    assert_eq!(cluster.run_json(&["branch", "list", "shop"]).await.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn rotation_repairs_the_superuser_login_and_reaches_every_branch() {
    let cluster = TestCluster::start().await;
    let target = change_roles(&cluster).await;
    let token = get_text(&cluster.run_json(&["token", "create", "bot", "--scope=branches"]).await["token"]);
    let token_path = cluster.get_directory().join("bot.token");
    std::fs::write(&token_path, token).unwrap();
    cluster.run_json(&["branch", "create", "shop/stopped", "--token-file", token_path.to_str().unwrap()]).await;
    cluster.run_json(&["restore", "shop", "--at=now", "--name=current", "--route=writes"]).await;
    cluster.run_sql("shop", "ALTER ROLE postgres PASSWORD 'manual'").await;
    let output = cluster.run_command(&["psql", "shop", "--", "-c", "SELECT 1"]).await;
    assert!(output.stderr.contains("branchline database rotate-password shop"), "{output:?}");

    let previous_uri = cluster.get_uri("shop/main").await;
    cluster.run_json(&["database", "rotate-password", "shop"]).await;
    cluster.run_json(&["branch", "create", "shop/past", &target]).await;
    for branch in ["main", "current", "stopped", "past"] {
        assert_eq!(cluster.run_sql(&format!("shop/{branch}"), "SELECT 1").await, "1");
        assert!(connect_to_uri(&previous_uri.replace("main", branch)).await.is_err(), "{branch}");
    }
    assert!(log_in(&cluster, "writes", "postgres", "manual").await.is_none());
    let get_verifier = async |branch| cluster.run_sql(branch, "SELECT rolpassword FROM pg_authid WHERE oid = 10").await;
    assert_ne!(
        get_verifier("shop/stopped").await,
        get_verifier("shop").await,
        "a token can read production's verifier"
    );
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    cluster.run_json(&["restore", "shop", &target, "--route=reads", "--restore-logins"]).await;
    assert_eq!(query_text(&reader, "SELECT count(*) FROM orders").await, "1");

    cluster.run_sql("shop", "ALTER ROLE postgres PASSWORD 'manual'").await;
    cluster.kill_all_nodes().await;
    cluster.start_all_nodes().await;
    assert!(log_in(&cluster, "writes", "postgres", "manual").await.is_some(), "a restart undid a commit");
}

#[tokio::test]
async fn mistake_that_locks_out_the_superuser_is_undone_by_restoring_the_logins() {
    let cluster = TestCluster::start().await;
    let target = change_roles(&cluster).await;
    cluster.run_sql("shop", "ALTER ROLE postgres NOLOGIN").await;
    cluster.run_json(&["restore", "shop", &target, "--name=past", "--route=reads"]).await;
    let uri = get_text(&cluster.run_json(&["uri", "shop/past"]).await["uri"]);
    assert_eq!(connect_to_uri(&uri).await.unwrap_err().code(), Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION));
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=past", "--restore-logins"]).await;
    check_historical_logins(&cluster, "reads").await;
    let moved = cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch=past", "--restore-logins"]).await;
    assert!(moved["left_behind"]["warning"].is_null(), "{moved}");
    cluster.run_sql("shop", "INSERT INTO orders VALUES (2)").await;
}

#[tokio::test]
async fn writes_leaves_a_branch_that_cannot_be_read_only_with_force() {
    let cluster = TestCluster::start().await;
    let target = change_roles(&cluster).await;
    cluster.run_sql("shop", "UPDATE pg_database SET datcollate = 'absent'").await;
    let message = cluster.expect_failure(1, &["restore", "shop", &target, "--name=past", "--route=reads"]).await;
    assert!(message.contains("--restore-logins"), "{message}");
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=past", "--restore-logins"]).await;
    check_historical_logins(&cluster, "reads").await;
    let move_writes = ["endpoint", "set", "shop", "writes", "--branch=past", "--restore-logins", "--force"];
    assert!(cluster.expect_failure(1, &move_writes[..6]).await.contains("--force"));
    assert!(get_text(&cluster.run_json(&move_writes).await["left_behind"]["warning"]).contains("not carried over"));
    cluster.run_sql("shop", "INSERT INTO orders VALUES (2)").await;
}

#[tokio::test]
async fn reads_follows_later_changes_of_the_logins_unless_those_were_restored() {
    let cluster = TestCluster::start().await;
    let target = change_roles(&cluster).await;
    let rotate_password = async |password: &str| {
        cluster.run_sql("shop", &format!("ALTER ROLE app PASSWORD '{password}'")).await;
        wait_until("reads has the password", async || log_in(&cluster, "reads", "app", password).await.is_some()).await;
    };
    cluster.run_json(&["restore", "shop", "--at=now", "--route=writes"]).await;
    rotate_password("second").await;
    cluster.run_json(&["restore", "shop", &target, "--name=past", "--route=reads"]).await;
    cluster.run_sql("shop", "DROP OWNED BY renamed; DROP ROLE renamed").await;
    rotate_password("third").await;
    assert!(log_in(&cluster, "reads", "renamed", "old").await.is_none());

    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch=past", "--restore-logins"]).await;
    cluster.run_sql("shop", "ALTER ROLE app PASSWORD 'fourth'").await;
    // The controller compares the logins every second.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    check_historical_logins(&cluster, "reads").await;
}

#[tokio::test]
async fn roles_of_sibling_branches_with_one_oid_stay_distinct() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let mut oids = Vec::new();
    for name in ["first", "second"] {
        let branch = format!("shop/{name}");
        cluster.run_json(&["branch", "create", &branch]).await;
        let statements =
            format!("CREATE ROLE {name}; CREATE SCHEMA AUTHORIZATION {name}; SELECT '{name}'::regrole::oid");
        oids.push(cluster.run_sql(&branch, &statements).await);
    }
    assert_eq!(oids[0], oids[1]);
    for name in ["first", "second"] {
        cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch", name]).await;
    }
    assert_eq!(cluster.run_sql("shop", "SELECT has_schema_privilege('first', 'second', 'USAGE')").await, "f");
}
