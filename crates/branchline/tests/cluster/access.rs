//! Scoped API tokens and the audit log.

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tokio_postgres::error::SqlState;

use crate::harness::{TestCluster, connect_to_uri, get_text, wait_until};
use crate::route_fence::{delay_etcd, list_ready_ports};

/// Runs commands with one token.
struct TokenUser<'a> {
    cluster: &'a TestCluster,
    token_option: String,
}

impl<'a> TokenUser<'a> {
    async fn create(cluster: &'a TestCluster, name: &str, options: &[&str]) -> Self {
        let created = cluster.run_json(&[&["token", "create", name], options].concat()).await;
        let path = cluster.get_directory().join(format!("{name}.token"));
        std::fs::write(&path, get_text(&created["token"])).unwrap();
        Self { cluster, token_option: format!("--token-file={}", path.display()) }
    }

    fn split_command<'s>(&'s self, command: &'s str) -> Vec<&'s str> {
        command.split(' ').chain([&*self.token_option]).collect()
    }

    async fn run_json(&self, command: &str) -> Value {
        self.cluster.run_json(&self.split_command(command)).await
    }

    async fn expect_failure(&self, exit_code: i32, command: &str) -> String {
        self.cluster.expect_failure(exit_code, &self.split_command(command)).await
    }
}

#[tokio::test]
async fn test_bot_reaches_only_its_own_branches() {
    let cluster = TestCluster::start().await;
    tokio::join!(cluster.create_database("shop", &[]), cluster.create_database("payroll", &[]));
    let schema = "CREATE ROLE app; CREATE TABLE orders AS SELECT 1 AS id; ALTER TABLE orders OWNER TO app;
                  CREATE ROLE operator IN ROLE pg_execute_server_program; CREATE ROLE deputy IN ROLE postgres";
    cluster.run_sql("shop", schema).await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope", "branches", "--database", "shop"]).await;
    let other_bot = TokenUser::create(&cluster, "other-bot", &["--scope", "branches"]).await;
    assert_eq!(bot.run_json("branch create shop/mine").await["owner"], "bot");
    other_bot.run_json("branch create shop/theirs --from mine").await;

    for command in [
        "uri shop",
        "uri shop/theirs",
        "uri shop --endpoint reads",
        "branch delete shop/main",
        "branch delete shop/theirs",
        "branch create payroll/copy",
        "branch protect shop/mine",
        "endpoint set shop reads --branch mine",
        "restore shop --at-lsn 1/0",
        "swap shop",
        "database delete shop",
        "node drain gateway-1",
        "token create mine --scope admin",
        "audit",
    ] {
        assert!(bot.expect_failure(3, command).await.contains("token bot"), "{command}");
    }
    assert_eq!(bot.run_json("database list").await.as_array().unwrap().len(), 1);
    let superuser_uri = cluster.get_uri("shop").await;
    let password = superuser_uri.split([':', '@']).nth(2).unwrap();
    for command in ["branch show shop/main", "branch list shop"] {
        let output = bot.run_json(command).await.to_string();
        assert!(output.contains("direct_uri") && !output.contains(password), "{output}");
    }
    for command in [&["branch", "protect", "shop/mine"][..], &["endpoint", "set", "shop", "reads", "--branch", "mine"]]
    {
        assert!(cluster.expect_failure(3, command).await.contains("belongs to token bot"));
    }

    let uri = get_text(&bot.run_json("uri shop/mine").await["uri"]);
    let client = connect_to_uri(&uri).await.unwrap();
    client.batch_execute("ALTER TABLE orders ADD note text; DELETE FROM orders; CREATE TABLE extra ()").await.unwrap();
    for sql in ["SET ROLE postgres", "SET ROLE operator", "SET ROLE deputy", "COPY orders TO PROGRAM 'true'"] {
        assert_eq!(
            client.batch_execute(sql).await.unwrap_err().code(),
            Some(&SqlState::INSUFFICIENT_PRIVILEGE),
            "{sql}"
        );
    }
    other_bot.run_json("branch create shop/child --from mine").await;
    connect_to_uri(&get_text(&other_bot.run_json("uri shop/child").await["uri"])).await.unwrap();
    for branch in ["main", "theirs", "child"] {
        let error = connect_to_uri(&uri.replace("mine", branch)).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD), "{branch}");
    }
    assert_eq!(bot.run_json("uri shop/mine").await["uri"], uri);
    cluster.run_json(&["swap", "shop/mine"]).await;
    client.batch_execute("TABLE extra").await.unwrap();

    bot.run_json("branch delete shop/mine").await;
    cluster.run_json(&["token", "delete", "bot"]).await;
    assert!(bot.expect_failure(1, "branch list shop").await.contains("missing or wrong"));
    assert_eq!(cluster.run_sql("shop", "TABLE orders").await, "1");
}

#[tokio::test]
async fn branch_login_ends_with_its_token_and_is_not_inherited() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope", "branches"]).await;
    let create_login = async |bot: &TokenUser<'_>, branch: &str| {
        bot.run_json(&format!("branch create {branch}")).await;
        get_text(&bot.run_json(&format!("uri {branch}")).await["uri"])
    };
    let running_uri = create_login(&bot, "shop/running").await;
    let deleted_uri = create_login(&bot, "shop/deleted").await;
    // Returns the URI with which the login of `uri` bypasses the gateway.
    let build_direct_uri = async |uri: &str, branch: &str| {
        cluster.run_sql(branch, "SELECT").await;
        let direct_uri = cluster.get_compute(branch).await.unwrap().direct_uri;
        format!("{}@{}", uri.split_once('@').unwrap().0, direct_uri.split_once('@').unwrap().1)
    };
    let expect_refusal = async |uri: &str| {
        assert_eq!(connect_to_uri(uri).await.unwrap_err().code(), Some(&SqlState::INVALID_PASSWORD), "{uri}");
    };
    connect_to_uri(&build_direct_uri(&running_uri, "shop/running").await).await.unwrap();
    cluster.run_json(&["branch", "create", "shop/child", "--from", "running"]).await;
    expect_refusal(&build_direct_uri(&running_uri, "shop/child").await).await;
    expect_refusal(&running_uri.replace("running", "child")).await;

    let session = connect_to_uri(&running_uri).await.unwrap();
    session.batch_execute("BEGIN; ALTER ROLE branch_owner PASSWORD 'blocks the revocation'").await.unwrap();
    bot.run_json("branch delete shop/deleted").await;
    cluster.run_json(&["token", "delete", "bot"]).await;
    assert!(session.batch_execute("SELECT").await.is_err());
    expect_refusal(&build_direct_uri(&running_uri, "shop/running").await).await;
    expect_refusal(&running_uri).await;
    cluster.run_json(&["branch", "undelete", "shop/deleted"]).await;
    expect_refusal(&build_direct_uri(&deleted_uri, "shop/deleted").await).await;

    let rotated_bot = TokenUser::create(&cluster, "bot", &["--scope", "branches"]).await;
    connect_to_uri(&get_text(&rotated_bot.run_json("uri shop/running").await["uri"])).await.unwrap();
    expect_refusal(&running_uri).await;
}

#[tokio::test]
async fn audit_log_has_changes_and_refusals_without_secrets_and_outlives_its_controller() {
    let cluster = TestCluster::start().await;
    let reader = TokenUser::create(&cluster, "dashboard", &["--scope", "read"]).await;
    let admin = TokenUser::create(&cluster, "ada", &["--scope", "admin"]).await;
    admin.run_json("database create shop --cache-size 64MB --set app.key=hidden").await;
    reader.run_json("branch list shop").await;
    reader.expect_failure(3, "branch create shop/test").await;

    let expected = json!([
        [null, "/v1/tokens", "dashboard", 200],
        [null, "/v1/tokens", "ada", 200],
        ["ada", "/v1/databases", "shop", 200],
        ["dashboard", "/v1/databases/shop/branches", "test", 409],
    ]);
    let summarize_entries = async || {
        let entries = admin.run_json("audit").await;
        assert!(!entries.to_string().contains("hidden"), "{entries}");
        let summarize =
            |entry: &Value| json!([entry["token"], entry["path"], entry["parameters"]["name"], entry["status"]]);
        entries.as_array().unwrap().iter().map(summarize).collect::<Value>()
    };
    wait_until("the entries are stored", async || summarize_entries().await == expected).await;
    cluster.erase_node("controller-1").await;
    cluster.start_node("controller-1").await;
    assert_eq!(summarize_entries().await, expected);
    assert_eq!(cluster.run_json(&["audit", "--since", "0s ago"]).await, json!([]));
}

#[tokio::test]
async fn audit_log_lists_an_unreadable_entry_beside_the_others() {
    let cluster = TestCluster::start().await;
    let path = "audit/v1/2020-01-01T00:00:00.000000Z-0000000000000001.json";
    cluster.open_object_store().put(&path.into(), "{\"time\":".into()).await.unwrap();
    TokenUser::create(&cluster, "dashboard", &["--scope", "read"]).await;
    let command = ["audit", "--since", "2019-01-01T00:00:00Z"];
    wait_until("the request's entry is stored", async || cluster.run_json(&command).await[1]["path"] == "/v1/tokens")
        .await;
    let entry = &cluster.run_json(&command).await[0];
    assert!(
        get_text(&entry["time"]).starts_with("2020-01-01T00:00:00") && get_text(&entry["error"]).contains(path),
        "{entry}"
    );
    assert!(cluster.run_command(&command).await.stdout.contains(&format!("{path} is unreadable")));
}

#[tokio::test]
async fn token_branch_reveals_no_credential_and_its_roles_end_with_the_token() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=archive_command=true hunter2"]).await;
    let foreign_objects = "CREATE FOREIGN DATA WRAPPER wrapper OPTIONS (license 'hunter2');
        CREATE SERVER remote FOREIGN DATA WRAPPER wrapper OPTIONS (region 'north', api_key 'hunter2', auth 'hunter2');
        CREATE FOREIGN TABLE events (id int OPTIONS (signature 'hunter2')) SERVER remote OPTIONS (headers 'hunter2');
        ALTER SERVER remote OWNER TO app;
        CREATE USER MAPPING FOR app SERVER remote OPTIONS (password 'hunter2');
        CREATE USER MAPPING FOR PUBLIC SERVER remote OPTIONS (password 'hunter2'); ANALYZE;";
    let schema = format!(
        "CREATE ROLE app LOGIN CREATEROLE REPLICATION PASSWORD 'hunter2'; CREATE DATABASE closed OWNER app;
         CREATE SUBSCRIPTION feed CONNECTION 'password=hunter2' PUBLICATION feed WITH (connect = false);
         ALTER SYSTEM SET primary_conninfo = 'password=hunter2'; ALTER SYSTEM SET restore_command = 'false hunter2';
         {foreign_objects}"
    );
    cluster.run_sql("shop", &schema).await;
    let direct_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let closed_uri = format!("{}/closed", direct_uri.rsplit_once('/').unwrap().0);
    connect_to_uri(&closed_uri).await.unwrap().batch_execute(foreign_objects).await.unwrap();
    cluster.run_sql("shop", "ALTER DATABASE closed ALLOW_CONNECTIONS false").await;
    let verifiers = cluster.run_sql("shop", "SELECT rolpassword FROM pg_authid WHERE rolpassword IS NOT NULL").await;
    assert_eq!(verifiers.lines().count(), 2);

    let bot = TokenUser::create(&cluster, "bot", &["--scope", "branches"]).await;
    assert!(bot.expect_failure(3, "branch create shop/mine --allow-outbound").await.contains("admin token"));
    for command in ["database show shop", "database list"] {
        assert!(!bot.run_json(command).await.to_string().contains("hunter2"), "{command}");
    }
    bot.run_json("branch create shop/mine").await;
    let uri = get_text(&bot.run_json("uri shop/mine").await["uri"]);
    let direct_uri = cluster.get_compute("shop/mine").await.unwrap().direct_uri;
    let address = direct_uri.split(['@', '/']).nth(3).unwrap();
    let client = connect_to_uri(&uri).await.unwrap();
    client.batch_execute("ALTER DATABASE closed ALLOW_CONNECTIONS true").await.unwrap();
    let closed_client = connect_to_uri(&format!("{}@{address}/closed", uri.split_once('@').unwrap().0)).await.unwrap();
    for client in [&client, &closed_client] {
        for table in [
            "pg_authid",
            "pg_subscription",
            "pg_user_mapping",
            "pg_foreign_data_wrapper",
            "pg_foreign_server",
            "pg_foreign_table",
            "pg_attribute",
            "pg_stats",
            "pg_settings",
        ] {
            let query = format!("SELECT string_agg(entry::text, ' ') FROM {table} AS entry");
            let text: String = client.query_typed_one(&query, &[]).await.unwrap().get(0);
            assert!(verifiers.lines().chain(["hunter2"]).all(|secret| !text.contains(secret)), "{table}");
            assert!(table != "pg_foreign_server" || text.contains("region=north"), "{text}");
        }
    }
    assert_eq!(cluster.run_sql("shop/mine", "SELECT rolname FROM pg_roles WHERE rolreplication").await, "postgres");

    let roles = "SET ROLE app; CREATE ROLE helper LOGIN PASSWORD 'chosen'; ALTER ROLE app PASSWORD 'chosen'";
    client.batch_execute(roles).await.unwrap();
    let role_uris = ["helper", "app"].map(|role| format!("postgresql://{role}:chosen@{address}/postgres"));
    let session = connect_to_uri(&role_uris[0]).await.unwrap();
    closed_client
        .batch_execute("BEGIN; ALTER ROLE branch_owner PASSWORD 'new'; PREPARE TRANSACTION 'it''s open'")
        .await
        .unwrap();
    cluster.run_json(&["token", "delete", "bot"]).await;
    assert!(session.batch_execute("SELECT").await.is_err());
    for uri in role_uris {
        assert_eq!(connect_to_uri(&uri).await.unwrap_err().code(), Some(&SqlState::INVALID_PASSWORD), "{uri}");
    }
}

#[tokio::test]
async fn server_that_cannot_revoke_a_login_stops_serving() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope", "branches"]).await;
    bot.run_json("branch create shop/mine").await;
    bot.run_json("uri shop/mine").await;
    let blocker = cluster.connect_to_branch("shop/mine").await;
    blocker.batch_execute("BEGIN; LOCK pg_authid IN SHARE MODE").await.unwrap();
    cluster.run_json(&["token", "delete", "bot"]).await;
    wait_until("the server has ended", async || blocker.batch_execute("SELECT").await.is_err()).await;
    assert_eq!(
        cluster.run_sql("shop/mine", "SELECT rolname FROM pg_authid WHERE rolpassword IS NOT NULL").await,
        "postgres"
    );
}

#[tokio::test]
async fn restore_token_moves_endpoints_without_the_superusers_password() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let superuser_uri = cluster.get_uri("shop/main").await;
    let on_call = TokenUser::create(&cluster, "on-call", &["--scope", "restore"]).await;
    let restored = on_call.run_json("restore shop --at now --name restored --route reads").await;
    assert_eq!(restored["endpoints"], json!(["reads"]));
    assert!(!restored.to_string().contains(superuser_uri.split([':', '@']).nth(2).unwrap()), "{restored}");
    assert_eq!(on_call.run_json("endpoint set shop writes --branch restored").await["branch"], "restored");
    on_call.run_json("branch create shop/inspection --from restored").await;
    connect_to_uri(&get_text(&on_call.run_json("uri shop/inspection").await["uri"])).await.unwrap();
    for command in [
        "uri shop/restored",
        "uri shop --endpoint writes",
        "restore shop/inspection --at now --route reads",
        "endpoint set shop reads --branch inspection",
        "branch delete shop/main",
        "database delete shop",
        "database update shop --retention 1s",
        "token create mine --scope admin",
    ] {
        assert!(on_call.expect_failure(3, command).await.contains("token"), "{command}");
    }

    cluster.run_json(&["branch", "show", "shop/main"]).await;
    on_call.run_json("branch show shop/main").await;
    let expected = json!([
        [null, "/v1/databases/shop/branches/main/uri", 200],
        ["on-call", "/v1/databases/shop/branches/inspection/uri", 200],
        ["on-call", "/v1/databases/shop/branches/restored/uri", 409],
        ["on-call", "/v1/databases/shop/endpoints/writes/uri", 409],
        [null, "/v1/databases/shop/branches/main", 200],
    ]);
    let list_audited_reads = async || {
        let entries = cluster.run_json(&["audit"]).await;
        let reads = entries.as_array().unwrap().iter().filter(|entry| entry["method"] == "GET");
        reads.map(|entry| json!([entry["token"], entry["path"], entry["status"]])).collect::<Value>()
    };
    wait_until("the requests for passwords are audited", async || list_audited_reads().await == expected).await;
}

#[tokio::test]
async fn token_has_a_branch_quota_a_maximum_ttl_and_an_expiry() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope=branches", "--max-branches=2", "--max-ttl=1h"]).await;
    assert!(bot.expect_failure(3, "branch create shop/long --ttl 2h").await.contains("at most 3600 s"));
    assert!(bot.run_json("branch create shop/first").await["expires_at"].is_string());
    let commands: Vec<_> = (0..6).map(|index| format!("branch create shop/parallel-{index}")).collect();
    let creations =
        commands.iter().map(async |command| cluster.run_command(&bot.split_command(command)).await.exit_code);
    let mut exit_codes = futures::future::join_all(creations).await;
    exit_codes.sort();
    assert_eq!(exit_codes, [0, 3, 3, 3, 3, 3].map(Some));
    bot.run_json("branch delete shop/first").await;
    bot.run_json("branch create shop/second").await;

    // The server starts before the token's lifetime does.
    cluster.run_json(&["token", "delete", "bot"]).await;
    cluster.run_sql("shop/second", "SELECT").await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope=branches", "--expires-in=20s"]).await;
    let uri = get_text(&bot.run_json("uri shop/second").await["uri"]);
    let session = connect_to_uri(&uri).await.unwrap();
    wait_until("the session has ended", async || session.batch_execute("SELECT").await.is_err()).await;
    assert!(bot.expect_failure(1, "branch list shop").await.contains("token bot expired"));
    assert!(connect_to_uri(&uri).await.is_err());
}

#[tokio::test]
async fn superuser_has_another_password_on_a_tokens_branch_but_not_on_its_copies() {
    const VERIFIER_QUERY: &str = "SELECT rolpassword FROM pg_authid WHERE rolsuper";
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope", "branches"]).await;
    bot.run_json("branch create shop/mine").await;
    bot.run_json("uri shop/mine").await;
    for copy_name in ["before-rotation", "after-rotation"] {
        assert_ne!(cluster.run_sql("shop/mine", VERIFIER_QUERY).await, cluster.run_sql("shop", VERIFIER_QUERY).await);
        let main_uri = cluster.get_uri("shop/main").await;
        let error = connect_to_uri(&main_uri.replace("main", "mine")).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
        cluster.run_json(&["branch", "create", &format!("shop/{copy_name}"), "--from=mine"]).await;
        connect_to_uri(&main_uri.replace("main", copy_name)).await.unwrap();
        cluster.run_json(&["database", "rotate-password", "shop"]).await;
    }
}

#[tokio::test]
async fn starting_server_refuses_a_stale_login_on_its_own_port() {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents=1"]).await;
    cluster.create_database("shop", &[]).await;
    let bot = TokenUser::create(&cluster, "bot", &["--scope", "branches"]).await;
    bot.run_json("branch create shop/mine").await;
    let uri = get_text(&bot.run_json("uri shop/mine").await["uri"]);
    let login = uri.split_once('@').unwrap().0;
    bot.run_json("branch delete shop/mine").await;
    cluster.stop_node("compute-agent-1").await;
    cluster.run_json(&["token", "delete", "bot"]).await;
    cluster.run_json(&["branch", "undelete", "shop/mine"]).await;
    delay_etcd(&cluster).await;
    cluster.start_node("compute-agent-1").await;
    let attempt_logins = async {
        loop {
            for port in list_ready_ports(&cluster) {
                let result = connect_to_uri(&format!("{login}@127.0.0.1:{port}/postgres")).await;
                assert!(result.is_err(), "port {port} accepted the login of a deleted token");
            }
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        () = attempt_logins => {}
        _ = cluster.run_sql("shop/mine", "SELECT") => {}
    }
}

#[tokio::test]
async fn swap_has_one_audit_entry() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let admin = TokenUser::create(&cluster, "ada", &["--scope", "admin"]).await;
    // The open transaction makes the command poll for progress until its timeout.
    let blocker = cluster.connect_to_branch("shop").await;
    blocker.batch_execute("BEGIN; CREATE TABLE items ()").await.unwrap();
    admin.expect_failure(3, "swap shop/main --timeout 3s").await;
    admin.run_json("branch create shop/last").await;
    let list_paths = async || {
        let entries = cluster.run_json(&["audit"]).await;
        let entries = entries.as_array().unwrap().iter().filter(|entry| entry["token"] == "ada");
        entries.map(|entry| get_text(&entry["path"])).collect::<Vec<_>>()
    };
    let expected = ["/v1/databases/shop/branches/main/swap", "/v1/databases/shop/branches"];
    wait_until("the last entry is stored", async || list_paths().await.iter().any(|path| path == expected[1])).await;
    assert_eq!(list_paths().await, expected);
}
