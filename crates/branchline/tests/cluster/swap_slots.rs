//! Replication slots across swaps.

use branchline_postgres_format::ControlFile;
use branchline_runtime::StockServer;
use branchline_types::Lsn;
use tokio_postgres::Client;
use walkdir::WalkDir;

use crate::cold_branch::run_client_program;
use crate::harness::{TestCluster, connect_to_uri, wait_until};

pub async fn consume_inserts(client: &Client) -> Vec<String> {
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
    let client = cluster.connect_to_branch("shop").await;
    let other = cluster.connect_to_branch("shop").await;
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

    let client = cluster.connect_to_branch("shop").await;
    let mut row_count = 0;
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

/// Returns the contents of the control file of the cluster's only standby.
fn read_standby_control_file(cluster: &TestCluster) -> Option<ControlFile> {
    let mut entries = WalkDir::new(cluster.get_directory()).max_depth(7).into_iter().flatten();
    let signal_file = entries.find(|entry| entry.file_name() == "standby.signal")?;
    let contents = std::fs::read(signal_file.path().with_file_name("global/pg_control")).ok()?;
    ControlFile::parse(&contents).ok()
}

#[tokio::test]
async fn swap_finishes_with_slots_in_any_state() {
    let cluster = TestCluster::start().await;
    let settings = ["--set=wal_level=logical", "--set=max_wal_size=4MB", "--set=min_wal_size=2MB"];
    cluster.create_database("shop", &[&settings[..], &["--set=checkpoint_completion_target=0"]].concat()).await;
    let fill_segments = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 3000); CHECKPOINT;";
    let setup = format!(
        "CREATE TABLE items (id int); CREATE TABLE filler (text text);
        CREATE TABLE catalog (id int) WITH (user_catalog_table);
        SELECT pg_create_logical_replication_slot('invalidated', 'test_decoding');
        ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'; SELECT pg_reload_conf(); {fill_segments} {fill_segments}
        ALTER SYSTEM RESET max_slot_wal_keep_size; SELECT pg_reload_conf();
        SELECT pg_create_physical_replication_slot('dropped', true)"
    );
    cluster.run_sql("shop", &setup).await;
    let uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let client = connect_to_uri(&uri).await.unwrap();
    let other = connect_to_uri(&uri).await.unwrap();
    let blocker = cluster.connect_to_branch("shop").await;
    // It has no XID, so slots can be created meanwhile.
    blocker.batch_execute("BEGIN; LOCK TABLE items IN ROW EXCLUSIVE MODE").await.unwrap();
    let list_slots =
        "SELECT string_agg(concat_ws(' ', slot_name, invalidation_reason, restart_lsn, confirmed_flush_lsn), ','
        ORDER BY slot_name) FROM pg_replication_slots WHERE NOT temporary";

    let change_slots = async {
        wait_until("the replacement has started", async || read_standby_control_file(&cluster).is_some()).await;
        for (session, statement) in [
            (&client, "SELECT pg_drop_replication_slot('dropped')"),
            (&client, "SELECT pg_create_physical_replication_slot('physical', true)"),
            (&client, "SELECT pg_create_logical_replication_slot('temporary', 'test_decoding', true)"),
            (&client, "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')"),
            (&other, "BEGIN; INSERT INTO items VALUES (1)"),
            // The rewrite's mapping file has 720 kB.
            (&client, "INSERT INTO catalog SELECT generate_series(1, 20000)"),
            (&client, "VACUUM FULL catalog"),
            (&other, "COMMIT"),
        ] {
            session.batch_execute(statement).await.unwrap();
        }
        let lsn =
            client.query_typed("SELECT pg_current_wal_lsn()::text", &[]).await.unwrap()[0].get::<_, &str>(0).parse();
        let lsn: Lsn = lsn.unwrap();
        wait_until("the replacement has removed the slots' WAL", async || {
            client.batch_execute(fill_segments).await.unwrap();
            read_standby_control_file(&cluster).is_some_and(|control| control.checkpoint.redo > lsn + (4 << 20))
        })
        .await;
        let slots: String = client.query_typed(list_slots, &[]).await.unwrap()[0].get(0);
        blocker.batch_execute("COMMIT").await.unwrap();
        slots
    };
    let (_, slots) = tokio::join!(cluster.run_json(&["swap", "shop", "--timeout=280s"]), change_slots);
    assert!(slots.contains("invalidated wal_removed"), "{slots}");
    assert_eq!(cluster.run_sql("shop", list_slots).await, slots);
    assert_eq!(cluster.run_sql("shop", "SELECT count(*) FROM pg_replication_slots").await, "3");
    assert_eq!(cluster.run_sql("shop", "SELECT max(size) FROM pg_ls_logicalmapdir()").await, "720000");
    // Unlike the SQL functions, a WAL sender refuses segments that its server has removed.
    let end_option = format!("--endpos={}", cluster.run_sql("shop", "SELECT pg_current_wal_lsn()").await);
    let output = tempfile::NamedTempFile::new().unwrap();
    let uri = cluster.get_uri("shop").await;
    let options =
        ["--start", "--no-loop", "--slot=changes", &end_option, "-d", &uri, "-f", output.path().to_str().unwrap()];
    run_client_program("pg_recvlogical", &options).await;
    assert!(std::fs::read_to_string(output).unwrap().contains("table public.items: INSERT: id[integer]:1\n"));
}
