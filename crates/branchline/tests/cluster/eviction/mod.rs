//! State that the WAL omits survives eviction. Each script prints the same with a 16 MB cache as on stock PostgreSQL,
//! and leaves a branch that storage can reproduce.

use branchline_runtime::StockServer;

use crate::cold_branch::check_cold_branch;
use crate::harness::TestCluster;

const PRELUDE: &str = include_str!("prelude.sql");

/// Runs each script in its own branch.
async fn compare_with_stock(scripts: &[&str]) {
    let cluster = TestCluster::start().await;
    let preload = "shared_preload_libraries=pg_stat_statements";
    cluster.create_database("shop", &["--cache-size", "16MB", "--shards", "3", "--set", preload]).await;
    cluster.run_sql("shop", PRELUDE).await;
    for (index, script) in scripts.iter().enumerate() {
        let stock_script = format!("{PRELUDE}{script}");
        let stock_run = tokio::task::spawn_blocking(move || {
            let settings = [preload.split_once('=').unwrap(), ("shared_buffers", "4MB")];
            StockServer::start_new(&settings).unwrap().run_sql(&stock_script).unwrap()
        });
        let branch = format!("shop/script-{index}");
        // Some scripts open a second session with dblink.
        cluster.run_json(&["branch", "create", &branch, "--allow-outbound"]).await;
        assert_eq!(cluster.run_sql(&branch, script).await, stock_run.await.unwrap(), "{script}");
        check_cold_branch(&cluster, &branch, &format!("{branch}-cold"), "postgres").await;
    }
}

#[tokio::test]
async fn command_ids_and_speculative_tokens_survive_eviction() {
    compare_with_stock(&[include_str!("command_ids.sql"), include_str!("speculative_insertion.sql")]).await;
}

#[tokio::test]
async fn vacuum_cycle_ids_and_all_visible_flags_survive_eviction() {
    compare_with_stock(&[include_str!("btree_cycle_ids.sql"), include_str!("all_visible.sql")]).await;
}

#[tokio::test]
async fn index_builds_may_exceed_the_cache() {
    compare_with_stock(&[include_str!("index_builds.sql")]).await;
}

#[tokio::test]
async fn sequences_and_relation_sizes_survive_eviction() {
    compare_with_stock(&[include_str!("sequences_and_sizes.sql")]).await;
}

#[tokio::test]
async fn unlogged_relations_survive_eviction_and_copies() {
    compare_with_stock(&[include_str!("unlogged_relations.sql"), include_str!("database_copies.sql")]).await;
}

#[tokio::test]
async fn transaction_may_write_ten_times_the_cache() {
    compare_with_stock(&[include_str!("large_transaction.sql")]).await;
}

#[tokio::test]
async fn stock_extensions_work_with_a_small_cache() {
    compare_with_stock(&[include_str!("extensions.sql")]).await;
}

#[tokio::test]
async fn free_space_is_reused_after_a_swap() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size", "16MB", "--shards", "2"]).await;
    let insert_rows = |row_count| {
        format!("INSERT INTO events SELECT id, repeat('e', 200) FROM generate_series(1, {row_count}) AS id")
    };
    let read_size = "SELECT pg_relation_size('events')";
    let free_half = format!(
        "CREATE TABLE events (id int, padding text) WITH (autovacuum_enabled = off); {};
        DELETE FROM events WHERE id % 2 = 0; VACUUM events; {read_size}",
        insert_rows(50_000)
    );
    let size = cluster.run_sql("shop", &free_half).await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", &format!("{}; {read_size}", insert_rows(20_000))).await, size);
}
