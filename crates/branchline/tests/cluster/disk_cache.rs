//! A page server's disk cache has the chunks that clients read, also after a restart and after a drain.

use branchline_local_cluster::Role;
use branchline_metadata::records::ShardMapRecord;

use crate::harness::TestCluster;

const READ_COUNT: f64 = 40.0;

#[tokio::test]
async fn read_chunks_stay_cached_after_a_restart_and_a_drain() {
    let settings = ["--set=page_server.disk_cache_mb=12", "--set=page_server.memory_cache_mb=0"];
    let cluster = TestCluster::start_with_arguments(&[&["--page-servers", "2"], &settings[..]].concat()).await;
    cluster.create_database("shop", &["--shards", "1", "--set", "autovacuum=off"]).await;
    // 40 MB that do not compress.
    let create_table = "CREATE EXTENSION pg_buffercache; CREATE TABLE items AS SELECT id,
        (SELECT string_agg(sha512(int8send(id * 15 + part)), '') FROM generate_series(0, 14) AS part)
        FROM generate_series(0, 40000::bigint) AS id";
    cluster.run_sql("shop", create_table).await;
    cluster.run_json(&["gc", "shop"]).await;
    let client = cluster.connect_to_branch("shop").await;
    let count_fetch_rounds = async || {
        let read_metric = || cluster.read_metric(Role::PageServer, "branchline_page_store_fetch_rounds_total");
        client.batch_execute("SELECT pg_buffercache_evict_relation('items')").await.unwrap();
        client.batch_execute("SET branchline.run_task = evict_pages").await.unwrap();
        // This read waits for the shard's attachment.
        client.batch_execute("SELECT FROM items WHERE ctid = '(1,1)'").await.unwrap();
        let earlier_count = read_metric().await;
        for block in (0..READ_COUNT as i64).map(|index| index * 120) {
            let row = client.query_one(&format!("SELECT id FROM items WHERE ctid = '({block},1)'"), &[]).await;
            assert_eq!(row.unwrap().get::<_, i64>(0), 8 * block);
        }
        read_metric().await - earlier_count
    };
    assert!(count_fetch_rounds().await > READ_COUNT / 2.0);

    let maps = cluster.open_metadata().list_records::<ShardMapRecord>(&()).await.unwrap();
    let owner = maps[0].shards[0].node.to_string();
    cluster.run_json(&["node", "drain", &owner]).await;
    let round_count = count_fetch_rounds().await;
    assert!(round_count < READ_COUNT / 2.0, "round_count={round_count} after the drain");

    let successor = cluster.list_node_names(Role::PageServer).into_iter().find(|name| *name != owner).unwrap();
    cluster.kill_nodes(&[&successor]).await;
    cluster.start_node(&successor).await;
    let round_count = count_fetch_rounds().await;
    assert!(round_count < READ_COUNT / 2.0, "round_count={round_count} after the restart");
}
