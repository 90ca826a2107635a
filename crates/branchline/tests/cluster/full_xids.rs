//! Commands show and accept XIDs as `pg_current_xact_id()` prints them.

use branchline_runtime::{StockServer, install_postgres};

use crate::branch_points::wraparound_fixture::{CREATE_COUNTERS, build_increments, reset_before_wraparound};
use crate::harness::TestCluster;

const REFUSED: i32 = 3;
const EPOCH_LENGTH: u64 = 1 << 32;

async fn create_table(cluster: &TestCluster, table: &str) -> u64 {
    let statements = format!("BEGIN; CREATE TABLE {table} (); SELECT pg_current_xact_id(); COMMIT");
    cluster.run_sql("shop", &statements).await.parse().unwrap()
}

async fn list_xids(cluster: &TestCluster, arguments: &[&str]) -> Vec<u64> {
    let history = cluster.run_json(&[&["history", "shop/child"], arguments].concat()).await;
    history["transactions"].as_array().unwrap().iter().map(|entry| entry["xid"].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn xids_keep_their_epoch_on_both_sides_of_a_wraparound() {
    let cluster = TestCluster::start().await;
    let source = StockServer::create(install_postgres().unwrap()).unwrap();
    source.run_initdb(&[]).unwrap();
    reset_before_wraparound(&source);
    source.start_server(&[("fsync", "off")]).unwrap();
    source.run_sql(CREATE_COUNTERS).unwrap();
    cluster.run_json(&["database", "import", "shop", "--from", &source.get_uri(), "--cache-size=32MB"]).await;
    cluster.run_json(&["database", "cutover", "shop"]).await;
    let early_xid = create_table(&cluster, "marker_early").await;
    cluster.run_sql("shop", &build_increments(200)).await;
    let late_xid = create_table(&cluster, "marker_late").await;
    assert!(early_xid < EPOCH_LENGTH && EPOCH_LENGTH < late_xid, "{early_xid} {late_xid}");
    cluster.run_json(&["branch", "create", "shop/child"]).await;
    assert_eq!(list_xids(&cluster, &["--limit=2"]).await, [late_xid, early_xid]);

    for (xid, other_epoch_xid, expected_table_count) in
        [(early_xid, early_xid + 5 * EPOCH_LENGTH, "0"), (late_xid, late_xid - EPOCH_LENGTH, "1")]
    {
        assert_eq!(list_xids(&cluster, &[&format!("--xid={xid}")]).await, [xid]);
        cluster.run_json(&["restore", "shop/child", &format!("--before-xid={xid}"), &format!("--name={xid}")]).await;
        let count_tables = "SELECT count(*) FROM pg_class WHERE relname LIKE 'marker%'";
        assert_eq!(cluster.run_sql(&format!("shop/{xid}"), count_tables).await, expected_table_count);

        for [command, flag] in [["restore", "--before-xid"], ["history", "--xid"]] {
            let message = cluster.expect_failure(REFUSED, &[command, "shop", flag, &other_epoch_xid.to_string()]).await;
            assert!(message.contains(&format!("{xid} (commit at")), "{message}");
        }
    }
}
