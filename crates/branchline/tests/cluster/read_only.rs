//! A read-only endpoint refuses the writes that a stock hot standby refuses, and allows its reads.

use branchline_runtime::{StockServer, StopMode, install_postgres};
use tokio::process::Command;
use tokio_postgres::Client;

use crate::harness::{TestCluster, capture_output, connect_to_uri, wait_until};

const SETTINGS: [(&str, &str); 2] = [("wal_level", "logical"), ("track_commit_timestamp", "on")];
const SETUP: &str = "
    CREATE EXTENSION amcheck; CREATE EXTENSION pageinspect; CREATE EXTENSION pg_freespacemap;
    CREATE EXTENSION pg_surgery; CREATE EXTENSION pg_visibility; CREATE EXTENSION pgstattuple;
    CREATE TABLE orders (id serial PRIMARY KEY, tags int[]);
    CREATE INDEX orders_ranges ON orders USING brin (id);
    CREATE INDEX orders_tags ON orders USING gin (tags);
    INSERT INTO orders (tags) SELECT ARRAY[tag] FROM generate_series(1, 100) tag;
    SELECT pg_replication_origin_create('orders');
    CREATE FUNCTION send_event(text, text) RETURNS void LANGUAGE internal AS 'pg_notify';
    CREATE FUNCTION remove_rows(regclass, tid[]) RETURNS void LANGUAGE c SECURITY DEFINER
        AS 'pg_surgery', 'heap_force_kill';
    CREATE FUNCTION get_constant() RETURNS bigint LANGUAGE plpgsql IMMUTABLE
        AS $$ BEGIN RETURN nextval('orders_id_seq'); END $$";

/// Builds a call of each volatile function, and of each that mentions transactions, from one sample for each type.
const FUNCTION_CALLS_QUERY: &str = "
    WITH samples (type, value) AS (VALUES
        ('text'::regtype, 'orders'), ('name', 'orders'), ('regclass', 'orders'), ('bytea', 'x'), ('bool', 'true'),
        ('int2', '1'), ('int4', '0'), ('int8', '0'), ('oid', '0'), ('float8', '0'), ('numeric', '0'), ('xid', '3'),
        ('xid8', '3'), ('pg_lsn', '0/1'), ('tid', '(0,1)'), ('tid[]', '{\"(0,1)\"}'), ('text[]', '{}'),
        ('regnamespace', 'public'), ('interval', '0'))
    SELECT proname::text, format('SELECT %I(%s)', proname, string_agg(
        format('%s%L::%s', CASE type WHEN 'text[]'::regtype THEN repeat('VARIADIC ', (provariadic <> 0)::int) END, value, type),
        ', ' ORDER BY position) FILTER (WHERE type IS NOT NULL))
    FROM pg_proc LEFT JOIN LATERAL unnest(proargtypes::oid[]) WITH ORDINALITY arguments (id, position) ON true
        LEFT JOIN samples ON type = id
    WHERE (provolatile = 'v' OR proname ~ 'xact|txid|origin') AND prorettype::regtype::text !~ 'handler|trigger'
    GROUP BY pg_proc.oid, proname HAVING count(type) = count(id) ORDER BY 2";

const INCOMPARABLE_FUNCTIONS: [&str; 9] = [
    // A standby cannot answer these, although they change nothing.
    "pg_current_wal_flush_lsn",
    "pg_current_wal_insert_lsn",
    "pg_current_wal_lsn",
    "pg_replication_origin_oid",
    "pg_replication_origin_session_is_setup",
    // These control the standby itself.
    "pg_promote",
    "pg_wal_replay_pause",
    "pg_wal_replay_resume",
    // On a standby it waits for a record from the primary.
    "pg_create_logical_replication_slot",
];

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start().await;
    let arguments = SETTINGS.map(|(name, value)| format!("--set={name}={value}"));
    cluster.create_database("shop", &arguments.each_ref().map(String::as_str)).await;
    cluster.run_sql("shop", SETUP).await;
    cluster
}

fn start_standby() -> StockServer {
    let server = StockServer::start_new(&SETTINGS).unwrap();
    server.run_sql(SETUP).unwrap();
    server.stop_server(StopMode::Fast).unwrap();
    std::fs::write(server.get_data_directory().join("standby.signal"), "").unwrap();
    server.start_server(&SETTINGS).unwrap();
    server
}

/// The error is the SQLSTATE.
async fn run_statement(client: &Client, sql: &str) -> Result<(), String> {
    let result = client.batch_execute(sql).await;
    client.batch_execute("ROLLBACK").await.unwrap_or_else(|error| panic!("after {sql}: {error:?}"));
    result.map_err(|error| error.code().unwrap().code().to_owned())
}

async fn accepts_session(uri: &str, attribute: &str) -> bool {
    let mut command = Command::new(install_postgres().unwrap().get_program_path("psql"));
    command.env("PGTARGETSESSIONATTRS", attribute).args(["-X", "-c", "SELECT", uri]);
    capture_output(&mut command).await.exit_code == Some(0)
}

const WRITES: [&str; 16] = [
    "SELECT remove_rows('orders', '{\"(0,1)\"}')",
    "SELECT get_constant()",
    "SELECT pg_notify('events', '')",
    "SELECT send_event('events', '')",
    "SET LOCAL jit_above_cost = 0; SELECT send_event('events', '') FROM orders",
    "BEGIN; LOCK TABLE orders",
    "BEGIN; LOCK TABLE orders IN SHARE UPDATE EXCLUSIVE MODE",
    "BEGIN; SELECT txid_current()",
    "SELECT pg_logical_emit_message(false, 'prefix', 'text')",
    "SELECT pg_replication_origin_advance('orders', '1/0')",
    "SELECT heap_force_freeze('orders', '{\"(0,1)\"}')",
    "SELECT pg_truncate_visibility_map('orders')",
    "SELECT bt_index_parent_check('orders_pkey')",
    "SELECT brin_summarize_new_values('orders_ranges'), gin_clean_pending_list('orders_tags')",
    "BEGIN; SELECT pg_restore_relation_stats('schemaname', 'public', 'relname', 'orders', 'relpages', 9)",
    "BEGIN; SELECT pg_restore_attribute_stats('schemaname', 'public', 'relname', 'orders', 'attname', 'id', 'inherited', false)",
];

const READS: [&str; 5] = [
    "BEGIN; LOCK TABLE orders IN ROW EXCLUSIVE MODE",
    "SELECT bt_index_check('orders_pkey', true)",
    "SELECT CASE WHEN NOT pg_is_in_recovery() THEN txid_current() END",
    "SELECT pg_notify('events', '') FROM orders WHERE id < 0",
    "DO $$ BEGIN ASSERT pg_last_wal_replay_lsn() > '0/0' AND current_setting('in_hot_standby')::bool; END $$",
];

#[tokio::test]
async fn read_only_endpoint_matches_a_hot_standby() {
    let (standby, cluster) = tokio::join!(tokio::task::spawn_blocking(start_standby), start_cluster());
    let standby = standby.unwrap();
    let uri = cluster.get_endpoint_uri("shop", "reads").await;
    let client = connect_to_uri(&uri).await.unwrap();
    let oracle = connect_to_uri(&standby.get_uri()).await.unwrap();
    for sql in WRITES.into_iter().chain(["LISTEN events"]) {
        assert!(run_statement(&oracle, sql).await.is_err(), "{sql}");
        assert_eq!(run_statement(&client, sql).await, Err("25006".into()), "{sql}");
    }
    for sql in READS {
        assert_eq!((run_statement(&oracle, sql).await, run_statement(&client, sql).await), (Ok(()), Ok(())), "{sql}");
    }

    let calls = oracle.query(FUNCTION_CALLS_QUERY, &[]).await.unwrap();
    assert!(calls.len() > 250, "only {} functions have sample arguments", calls.len());
    let mut differences = Vec::new();
    for (name, sql) in calls.iter().map(|row| (row.get::<_, &str>(0), row.get::<_, &str>(1))) {
        if INCOMPARABLE_FUNCTIONS.contains(&name) {
            continue;
        }
        let expected = run_statement(&oracle, sql).await;
        let actual = run_statement(&client, sql).await;
        let is_refused = actual == Err("25006".into());
        // A standby changes its own statistics and slots, which leaves the primary's unchanged too.
        let changes_server_state = name.starts_with("pg_stat_reset") || name.ends_with("_replication_slot");
        let is_equivalent = match expected.as_ref().map_err(String::as_str) {
            _ if changes_server_state => is_refused,
            Ok(()) => actual.is_ok(),
            Err(_) => is_refused || actual == expected,
        };
        if !is_equivalent {
            differences.push(format!("{sql}: {actual:?}, expected {expected:?}"));
        }
    }
    assert!(differences.is_empty(), "{differences:#?}");
    let state = "SELECT count(*), nextval('orders_id_seq'), pg_replication_origin_progress('orders', true) FROM orders";
    assert_eq!(cluster.run_sql("shop", state).await, "100|101|");

    let writes_uri = cluster.get_endpoint_uri("shop", "writes").await;
    for attribute in ["read-write", "read-only", "primary", "standby"] {
        let expected = accepts_session(&standby.get_uri(), attribute).await;
        assert_eq!(accepts_session(&uri, attribute).await, expected, "{attribute}");
        assert_eq!(accepts_session(&writes_uri, attribute).await, !expected, "{attribute}");
    }
}

#[tokio::test]
async fn branch_that_writes_has_left_refuses_the_same_writes() {
    let cluster = start_cluster().await;
    cluster.run_json(&["branch", "create", "shop/other"]).await;
    cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch", "other"]).await;
    let uri = cluster.get_uri("shop/main").await;
    let client = connect_to_uri(&uri).await.unwrap();
    for sql in WRITES {
        assert_eq!(run_statement(&client, sql).await, Err("25006".into()), "{sql}");
    }
    assert!(!accepts_session(&uri, "read-write").await && accepts_session(&uri, "read-only").await);
    // The target is after the last commit, so the agent must write a time barrier.
    let time = cluster.run_sql("shop/main", "SELECT now()").await;
    cluster.run_json(&["branch", "create", "shop/copy", "--from", "main", "--at", &time]).await;
    assert_eq!(cluster.run_sql("shop/copy", "SELECT count(*) FROM orders").await, "100");
}

#[tokio::test]
async fn replication_commands_change_no_slot_through_a_read_only_endpoint() {
    let cluster = start_cluster().await;
    let setup = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding'); DELETE FROM orders";
    cluster.run_sql("shop", setup).await;
    let list_slots = "SELECT slot_name, confirmed_flush_lsn, active FROM pg_replication_slots";
    let expected_slots = cluster.run_sql("shop", list_slots).await;
    let uri = cluster.get_endpoint_uri("shop", "reads").await;
    let run_program = async |program: &str, arguments: &[&str]| {
        let mut command = Command::new(install_postgres().unwrap().get_program_path(program));
        let separator = if uri.contains('?') { '&' } else { '?' };
        capture_output(command.arg(format!("--dbname={uri}{separator}replication=database")).args(arguments)).await
    };
    let commands: [(&str, &[&str]); 4] = [
        ("psql", &["-Xc", "DROP_REPLICATION_SLOT changes"]),
        ("psql", &["-Xc", "CREATE_REPLICATION_SLOT other PHYSICAL"]),
        ("psql", &["-Xc", "CREATE_REPLICATION_SLOT other LOGICAL test_decoding"]),
        ("pg_recvlogical", &["--slot=changes", "--start", "--no-loop", "--file=-"]),
    ];
    for (program, arguments) in commands {
        let output = run_program(program, arguments).await;
        assert!(
            output.exit_code != Some(0) && output.stderr.contains("endpoint is read-only"),
            "{arguments:?}: {output:?}"
        );
    }
    let output = run_program("psql", &["-Xc", "CREATE_REPLICATION_SLOT backup TEMPORARY PHYSICAL RESERVE_WAL"]).await;
    assert_eq!(output.exit_code, Some(0), "{output:?}");
    wait_until("the slots are unchanged", async || cluster.run_sql("shop", list_slots).await == expected_slots).await;
}
