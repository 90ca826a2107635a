//! Servers start inside operations that are not yet committed. The page server's own tests cut at many more records.

#[path = "../../../page-server/tests/storage/wraparound_fixture.rs"]
pub mod wraparound_fixture;

use branchline_runtime::{StockServer, install_postgres};
use tokio_postgres::Client;

use self::wraparound_fixture::{CREATE_COUNTERS, FREEZE_ALL, build_increments, reset_before_wraparound};
use crate::harness::TestCluster;

const ARGUMENTS: &[&str] = &["--stripe-blocks", "2", "--cache-size", "16MB", "--set", "max_prepared_transactions=2"];
const CREATE_ORDERS: &str = "
    CREATE EXTENSION amcheck; CREATE EXTENSION pg_visibility; CREATE EXTENSION pg_walinspect;
    CREATE TABLE orders (id int PRIMARY KEY, note text);
    INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, 20000) id;
    VACUUM FREEZE orders;";
/// Fails or prints extra rows if a heap, an index or a visibility map is inconsistent.
const CHECK_ORDERS: &str = "
    SELECT count(*), md5(string_agg(id || note, '' ORDER BY id)) FROM orders;
    SELECT * FROM verify_heapam('orders');
    SELECT * FROM pg_check_visible('orders') UNION ALL SELECT * FROM pg_check_frozen('orders');
    SELECT count(bt_index_check(indexrelid, true)) > 0 FROM pg_index WHERE indrelid = 'orders'::regclass AND indisvalid;";

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", ARGUMENTS).await;
    cluster.run_sql("shop", CREATE_ORDERS).await;
    cluster
}

/// Runs `statement`, and creates `branch` just before the last commit record that it wrote.
async fn branch_before_commit(cluster: &TestCluster, client: &Client, statement: &str, branch: &str) {
    let start_lsn: String = client.query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await.unwrap().get(0);
    client.batch_execute(statement).await.unwrap();
    let find_commit = format!(
        "SELECT max(start_lsn) FROM pg_get_wal_records_info('{start_lsn}', 'FFFFFFFF/0') WHERE record_type = 'COMMIT'"
    );
    let lsn = cluster.run_sql("shop", &find_commit).await;
    cluster.run_json(&["branch", "create", branch, "--at-lsn", &lsn]).await;
}

#[tokio::test]
async fn databases_are_whole_before_a_drop_commits_and_absent_before_a_creation_commits() {
    let cluster = start_cluster().await;
    let expected = cluster.run_sql("shop", CHECK_ORDERS).await;
    let client = cluster.connect_to_branch("shop").await;
    for strategy in ["wal_log", "file_copy"] {
        let creation_branch = format!("shop/create-{strategy}");
        let drop_branch = format!("shop/drop-{strategy}");
        let create = format!("CREATE DATABASE copy TEMPLATE postgres STRATEGY {strategy}");
        branch_before_commit(&cluster, &client, &create, &creation_branch).await;
        let check_copy = format!("\\c copy\n{CHECK_ORDERS}");
        assert_eq!(cluster.run_sql(&creation_branch, &format!("{create};\n{check_copy}")).await, expected);

        let change_copy = format!("\\c copy\nDELETE FROM orders WHERE id % 3 = 0; {CHECK_ORDERS}");
        let expected_copy = cluster.run_sql("shop", &change_copy).await;
        branch_before_commit(&cluster, &client, "DROP DATABASE copy WITH (FORCE)", &drop_branch).await;
        assert_eq!(cluster.run_sql(&drop_branch, &check_copy).await, expected_copy);
    }
}

#[tokio::test]
async fn uncommitted_rewrites_and_locks_leave_the_table_whole() {
    let cluster = start_cluster().await;
    let client = cluster.connect_to_branch("shop").await;
    // The prepared lock turns every later lock of these rows into a multixact.
    let steps = [
        "CREATE INDEX CONCURRENTLY ON orders (note)",
        "VACUUM FULL orders",
        "BEGIN; TRUNCATE orders; INSERT INTO orders SELECT id, 'new' FROM generate_series(1, 9000) id; COMMIT",
        "BEGIN; SELECT FROM orders WHERE id % 9 = 0 FOR KEY SHARE; PREPARE TRANSACTION 'locks';
        BEGIN; SAVEPOINT kept; UPDATE orders SET note = 'kept' WHERE id % 2 = 0;
        SAVEPOINT undone; UPDATE orders SET note = 'undone'; ROLLBACK TO undone; COMMIT",
    ];
    for (index, step) in steps.into_iter().enumerate() {
        let expected = cluster.run_sql("shop", CHECK_ORDERS).await;
        let branch = format!("shop/step-{index}");
        branch_before_commit(&cluster, &client, step, &branch).await;
        assert_eq!(cluster.run_sql(&branch, CHECK_ORDERS).await, expected, "{step}");
    }
    cluster.run_json(&["branch", "create", "shop/head"]).await;
    let finish = format!("COMMIT PREPARED 'locks'; VACUUM FREEZE orders; {CHECK_ORDERS}");
    assert_eq!(cluster.run_sql("shop/head", &finish).await, cluster.run_sql("shop", &finish).await);
}

#[tokio::test]
async fn servers_start_on_both_sides_of_wraparound_and_status_truncation() {
    let cluster = TestCluster::start().await;
    let source = StockServer::create(install_postgres().unwrap()).unwrap();
    source.run_initdb(&[]).unwrap();
    reset_before_wraparound(&source);
    source.start_server(&[("autovacuum", "off")]).unwrap();
    source.run_sql(CREATE_COUNTERS).unwrap();
    let settings = ["--cache-size=16MB", "--set=track_commit_timestamp=on"];
    cluster.run_json(&[&["database", "import", "shop", "--from", &source.get_uri()], &settings[..]].concat()).await;
    cluster.run_json(&["database", "cutover", "shop"]).await;

    let list_old_segments = "
        SELECT count(*) FROM unnest(ARRAY['pg_xact', 'pg_multixact/offsets', 'pg_multixact/members']) directory,
            pg_ls_dir(directory) name WHERE name <> '0000'";
    let steps = [(build_increments(50), 50), (build_increments(550), 600), (FREEZE_ALL.to_owned(), 600)];
    for (index, (step, _)) in steps.iter().enumerate() {
        // The new server has read none of the segments that it continues or truncates.
        cluster.run_json(&["swap", "shop"]).await;
        assert_eq!(cluster.run_sql("shop", list_old_segments).await, "3");
        cluster.run_sql("shop", step).await;
        cluster.run_json(&["branch", "create", &format!("shop/step-{index}")]).await;
    }
    assert_eq!(cluster.run_sql("shop/step-2", list_old_segments).await, "0");
    cluster.run_json(&["gc", "shop"]).await;
    for (index, (_, sum)) in steps.iter().enumerate() {
        let branch = format!("shop/step-{index}");
        assert_eq!(cluster.run_sql(&branch, "SELECT sum(value) FROM counters").await, sum.to_string());
        cluster.run_sql(&branch, &build_increments(300)).await;
        let query = "
            SELECT sum(value), pg_current_xact_id()::text::bigint >> 32, count(pg_xact_commit_timestamp(xmin)) FROM counters";
        assert_eq!(cluster.run_sql(&branch, query).await, format!("{}|1|10", sum + 300));
    }
}
