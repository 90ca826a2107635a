//! Replication slots across swaps.

use branchline_runtime::StockServer;
use tokio_postgres::Client;

use crate::harness::{TestCluster, wait_until};

async fn consume_inserts(client: &Client) -> Vec<String> {
    let query =
        "SELECT data FROM pg_logical_slot_get_changes('changes', NULL, NULL) WHERE data LIKE 'table public.items%'";
    let rows = client.query_typed(query, &[]).await.unwrap();
    rows.iter().map(|row| row.get::<_, &str>(0).split_once("INSERT: ").unwrap().1.to_owned()).collect()
}

#[tokio::test]
async fn lagging_slot_returns_each_change_once_after_two_swaps() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=wal_level=logical"]).await;
    let setup = "CREATE TABLE items (id int); CREATE TABLE filler (text text);
        SELECT pg_create_physical_replication_slot('archive', true), pg_create_physical_replication_slot('unused');
        SELECT pg_create_logical_replication_slot('changes', 'test_decoding')";
    cluster.run_sql("shop", setup).await;
    let (client, other) = (cluster.connect_to_branch("shop").await, cluster.connect_to_branch("shop").await);
    // The slot then restarts where a transaction is running, so it depends on a saved snapshot.
    other.batch_execute("BEGIN; INSERT INTO filler VALUES ('')").await.unwrap();
    client.batch_execute("CHECKPOINT").await.unwrap();
    client.batch_execute("BEGIN; INSERT INTO items VALUES (2)").await.unwrap();
    other.batch_execute("COMMIT; INSERT INTO items VALUES (1); COMMIT; CHECKPOINT").await.unwrap();
    assert_eq!(consume_inserts(&other).await, ["id[integer]:1"]);
    client.batch_execute("COMMIT").await.unwrap();

    let list_slots = "SELECT slot_name, plugin, catalog_xmin, restart_lsn, confirmed_flush_lsn, wal_status
        FROM pg_replication_slots ORDER BY 1";
    let slots = cluster.run_sql("shop", list_slots).await;
    for (id, column) in [(3, "first"), (4, "second")] {
        let changes = format!(
            "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 3000); INSERT INTO items VALUES ({id});
            ALTER TABLE items RENAME COLUMN {} TO {column}; VACUUM FULL pg_attribute; VACUUM pg_class; CHECKPOINT",
            if id == 3 { "id" } else { "first" }
        );
        cluster.run_sql("shop", &changes).await;
        cluster.run_json(&["swap", "shop"]).await;
        cluster.run_sql("shop", "VACUUM FULL pg_attribute; VACUUM pg_class; CHECKPOINT").await;
        assert_eq!(cluster.run_sql("shop", list_slots).await, slots);
    }
    client.batch_execute("INSERT INTO items VALUES (5)").await.unwrap();
    assert_eq!(
        consume_inserts(&client).await,
        ["id[integer]:2", "id[integer]:3", "first[integer]:4", "second[integer]:5"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriptions_continue_in_both_directions() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=wal_level=logical", "--set=wal_retrieve_retry_interval=100ms"]).await;
    let stock = StockServer::start_new(&[("wal_level", "logical"), ("wal_retrieve_retry_interval", "100ms")]).unwrap();
    let create_publication = |table| {
        format!(
            "CREATE TABLE orders (id int); CREATE TABLE shipments (id int); CREATE PUBLICATION changes FOR TABLE {table}"
        )
    };
    cluster.run_sql("shop", &create_publication("orders")).await;
    stock.run_sql(&create_publication("shipments")).unwrap();
    let create_subscription =
        |uri| format!("CREATE SUBSCRIPTION changes CONNECTION '{uri}' PUBLICATION changes WITH (copy_data = off)");
    stock.run_sql(&create_subscription(cluster.get_uri("shop").await)).unwrap();
    cluster.run_sql("shop", &create_subscription(stock.get_uri())).await;

    let (client, mut row_count) = (cluster.connect_to_branch("shop").await, 0);
    for _ in 0..2 {
        let insert_rows = async {
            loop {
                row_count += 1;
                stock.run_sql(&format!("INSERT INTO shipments VALUES ({row_count})")).unwrap();
                client.batch_execute(&format!("INSERT INTO orders VALUES ({row_count})")).await.unwrap();
            }
        };
        tokio::select! {
            _ = cluster.run_json(&["swap", "shop"]) => {}
            () = insert_rows => {}
        }
    }
    // The marker rows arrive last, and the tables have no key that would reject a duplicate.
    client.batch_execute("INSERT INTO orders VALUES (0)").await.unwrap();
    stock.run_sql("INSERT INTO shipments VALUES (0)").unwrap();
    let has_markers = "SELECT EXISTS (SELECT FROM orders, shipments WHERE orders.id = 0 AND shipments.id = 0)";
    let has_converged =
        async || stock.run_sql(has_markers).unwrap() == "t" && cluster.run_sql("shop", has_markers).await == "t";
    wait_until("both servers have all changes", has_converged).await;
    let summary =
        "SELECT (SELECT array_agg(id ORDER BY id) FROM orders), (SELECT array_agg(id ORDER BY id) FROM shipments)";
    assert_eq!(cluster.run_sql("shop", summary).await, stock.run_sql(summary).unwrap());
}
