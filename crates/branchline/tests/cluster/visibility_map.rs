//! The visibility map stays true to the heap when both come from storage, on different shards.

use branchline_runtime::{StockServer, install_postgres};

use crate::branch_points::wraparound_fixture::{
    CREATE_COUNTERS, FREEZE_ALL, build_increments, reset_before_wraparound,
};
use crate::harness::TestCluster;

const CREATE_ITEMS: &str = "
    CREATE EXTENSION pg_visibility;
    CREATE TABLE items WITH (autovacuum_enabled = off) AS SELECT id, 0 AS value FROM generate_series(1, 20000) id;
    VACUUM FREEZE items;";
/// Prints extra rows if the visibility map is wrong.
const CHECK_ITEMS: &str = "
    SELECT * FROM pg_check_visible('items') UNION ALL SELECT * FROM pg_check_frozen('items');
    SELECT count(*), sum(value) FROM items;";

/// Afterwards every page comes from the page servers' redo.
async fn restart_cluster(cluster: &TestCluster) {
    cluster.kill_all_nodes().await;
    cluster.start_all_nodes().await;
}

/// A wrong all-frozen bit would make VACUUM skip the lockers' XIDs, whose status is then truncated.
#[tokio::test]
async fn rows_locked_on_frozen_pages_stay_readable_after_a_crash_and_status_truncation() {
    let cluster = TestCluster::start().await;
    let source = StockServer::create(install_postgres().unwrap()).unwrap();
    source.run_initdb(&[]).unwrap();
    reset_before_wraparound(&source);
    source.start_server(&[("autovacuum", "off")]).unwrap();
    source.run_sql(&format!("{CREATE_COUNTERS}; {CREATE_ITEMS}")).unwrap();
    cluster.run_json(&["database", "import", "shop", "--from", &source.get_uri(), "--cache-size=16MB"]).await;
    cluster.run_json(&["database", "cutover", "shop"]).await;
    cluster.run_sql("shop", "SELECT FROM items WHERE id % 1000 = 0 FOR UPDATE").await;
    restart_cluster(&cluster).await;
    assert_eq!(cluster.run_sql("shop", CHECK_ITEMS).await, "20000|0");

    cluster.run_sql("shop", &format!("{}; {FREEZE_ALL}", build_increments(600))).await;
    restart_cluster(&cluster).await;
    assert_eq!(cluster.run_sql("shop", "SELECT pg_ls_dir('pg_xact')").await, "0000");
    assert_eq!(cluster.run_sql("shop", &format!("UPDATE items SET value = 1; {CHECK_ITEMS}")).await, "20000|20000");
}

#[tokio::test]
async fn one_block_stripes_survive_truncation_compaction_a_setting_change_a_restart_and_a_split() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--shards", "3", "--stripe-blocks", "1", "--retention", "1s"]).await;
    let changes = "
        UPDATE items SET value = 1 WHERE id % 100 = 0 AND id <= 5000;
        VACUUM items; DELETE FROM items WHERE id > 10000; VACUUM items;
        UPDATE items SET value = 1 WHERE id % 1000 = 1";
    cluster.run_sql("shop", &format!("{CREATE_ITEMS} {changes}")).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["database", "update", "shop", "--cache-size", "16MB"]).await;
    restart_cluster(&cluster).await;
    assert_eq!(cluster.run_sql("shop", CHECK_ITEMS).await, "10000|60");

    cluster.run_json(&["database", "update", "shop", "--shards", "5"]).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["branch", "create", "shop/cold"]).await;
    assert_eq!(cluster.run_sql("shop/cold", CHECK_ITEMS).await, "10000|60");
}
