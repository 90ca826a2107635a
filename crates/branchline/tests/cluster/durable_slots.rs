//! Replication slots across crashes, lost hosts, stops and branches.

use std::time::Duration;

use branchline_metadata::records::{ArchiveRecord, HorizonRecord};
use branchline_runtime::{StockServer, StopMode, install_postgres};
use branchline_types::Lsn;
use tokio::process::Command;

use crate::cold_branch::run_client_program;
use crate::harness::{TestCluster, connect_to_uri, wait_until};
use crate::server_events::ServerEvent;
use crate::swap_slots::consume_inserts;

const CREATE_TABLES: &str = "CREATE TABLE items (id int); CREATE TABLE filler (text text);";
const CREATE_SLOT: &str = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding');";
const FILL_SEGMENTS: &str = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 3000);";
const LIST_SLOTS: &str = "SELECT slot_name, plugin, catalog_xmin, restart_lsn, confirmed_flush_lsn, wal_status
    FROM pg_replication_slots ORDER BY 1";

/// Log servers then keep no WAL that cleanup has deleted from the object store.
pub const PROMPT_TRIM_ARGUMENTS: [&str; 2] =
    ["--set=log_server.archive_interval_millis=100", "--set=log_server.trim_delay_millis=100"];

async fn run_cleanup(cluster: &TestCluster) -> Option<ArchiveRecord> {
    cluster.run_sql("shop", "SELECT pg_current_xact_id()").await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.open_metadata().list_records(&()).await.unwrap().pop().map(|archive| archive.value)
}

/// Runs cleanup on `shop` until the objects with all of its present WAL are outside retention. Returns their end.
pub async fn expire_current_wal(cluster: &TestCluster) -> Lsn {
    let lsn: Lsn = cluster.run_sql("shop", "SELECT pg_current_wal_lsn()").await.parse().unwrap();
    let mut archived_lsn = Lsn::ZERO;
    wait_until("the object store has the WAL", async || {
        archived_lsn = run_cleanup(cluster).await.map_or(Lsn::ZERO, |archive| archive.end.get_lsn());
        archived_lsn >= lsn
    })
    .await;
    wait_until("the horizon has passed the WAL's objects", async || {
        run_cleanup(cluster).await;
        let horizons = cluster.open_metadata().list_records::<HorizonRecord>(&()).await.unwrap();
        horizons.iter().any(|horizon| horizon.lsn > archived_lsn)
    })
    .await;
    archived_lsn
}

#[tokio::test]
async fn lagging_slot_returns_each_change_once_after_every_kind_of_restart() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=wal_level=logical"]).await;
    let other_slots = "SELECT pg_create_physical_replication_slot('reserved', true);
        SELECT pg_create_physical_replication_slot('dropped', true); SELECT pg_drop_replication_slot('dropped')";
    cluster.run_sql("shop", &[CREATE_TABLES, CREATE_SLOT, other_slots].concat()).await;
    let client = cluster.connect_to_branch("shop").await;
    let other = cluster.connect_to_branch("shop").await;
    // The slot then restarts where a transaction is running, so it depends on a saved snapshot.
    other.batch_execute("BEGIN; INSERT INTO filler VALUES ('')").await.unwrap();
    client.batch_execute("CHECKPOINT").await.unwrap();
    client.batch_execute("BEGIN; INSERT INTO items VALUES (-1)").await.unwrap();
    other.batch_execute("COMMIT; INSERT INTO items VALUES (-2); COMMIT; CHECKPOINT").await.unwrap();
    assert_eq!(consume_inserts(&other).await, ["id[integer]:-2"]);
    client.batch_execute("COMMIT; CHECKPOINT").await.unwrap();

    let slots = cluster.run_sql("shop", LIST_SLOTS).await;
    let mut expected_changes = vec!["id[integer]:-1".to_owned()];
    let mut column = "id".to_owned();
    for (index, event) in ServerEvent::ALL.into_iter().enumerate() {
        // Decoding a transaction with DDL after a rewrite of the catalog needs the rewrite's mapping files.
        let changes = format!(
            "{FILL_SEGMENTS} BEGIN; ALTER TABLE items RENAME COLUMN {column} TO id{index}; INSERT INTO items VALUES ({index});
            COMMIT; VACUUM FULL pg_attribute; VACUUM pg_class; CHECKPOINT"
        );
        cluster.run_sql("shop", &changes).await;
        column = format!("id{index}");
        expected_changes.push(format!("{column}[integer]:{index}"));
        event.replace_server(&cluster, "shop").await;
        assert_eq!(cluster.run_sql("shop", LIST_SLOTS).await, slots, "after {event:?}");
    }
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop").await).await, expected_changes);

    // Only the shutdown checkpoint saves this position.
    cluster.run_sql("shop", "INSERT INTO items VALUES (9)").await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop").await).await.len(), 1);
    cluster.run_json(&["database", "update", "shop", "--set=wal_level=replica", "--set=max_replication_slots=1"]).await;
    ServerEvent::CleanStop.replace_server(&cluster, "shop").await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop").await).await, [""; 0]);

    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", LIST_SLOTS).await, "");
    ServerEvent::Swap.replace_server(&cluster, "shop/copy").await;
    assert_eq!(cluster.run_sql("shop/copy", LIST_SLOTS).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn stock_replica_follows_every_kind_of_restart() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", CREATE_TABLES).await;
    let replica = StockServer::create(install_postgres().unwrap()).unwrap();
    let target = replica.get_data_directory();
    let uri = cluster.get_uri("shop").await;
    let options = ["--checkpoint=fast", "--no-sync", "--create-slot", "--slot=replica", "--write-recovery-conf"];
    run_client_program("pg_basebackup", &[&options[..], &["-D", target.to_str().unwrap(), "-d", &uri]].concat()).await;
    let settings = [("wal_retrieve_retry_interval", "100ms")];
    let count_rows = "SELECT count(*) FROM items";
    let insert_row = async || {
        let row_count = cluster.run_sql("shop", &format!("INSERT INTO items VALUES (1); {count_rows}")).await;
        wait_until("the replica has the row", async || replica.run_sql(count_rows).unwrap() == row_count).await;
    };

    replica.start_server(&settings).unwrap();
    for event in ServerEvent::ALL {
        event.replace_server(&cluster, "shop").await;
        insert_row().await;
    }
    cluster.run_json(&["swap", "--all"]).await;
    insert_row().await;

    replica.stop_server(StopMode::Fast).unwrap();
    for event in [ServerEvent::Swap, ServerEvent::BackendCrash, ServerEvent::LostHost] {
        cluster.run_sql("shop", FILL_SEGMENTS).await;
        ServerEvent::Swap.replace_server(&cluster, "shop").await;
        event.replace_server(&cluster, "shop").await;
    }
    replica.start_server(&settings).unwrap();
    insert_row().await;
}

#[tokio::test]
async fn slot_keeps_its_wal_beyond_retention_until_it_is_dropped() {
    let cluster = TestCluster::start_with_arguments(&PROMPT_TRIM_ARGUMENTS).await;
    cluster.create_database("shop", &["--set=wal_level=logical", "--retention=1s"]).await;
    let setup = [CREATE_TABLES, FILL_SEGMENTS, CREATE_SLOT, "INSERT INTO items VALUES (1);", FILL_SEGMENTS];
    cluster.run_sql("shop", &setup.concat()).await;
    let archived_lsn = expire_current_wal(&cluster).await;
    ServerEvent::LostHost.replace_server(&cluster, "shop").await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop").await).await, ["id[integer]:1"]);

    // Cleanup keeps the whole segment of a horizon.
    cluster.run_sql("shop", "SELECT pg_drop_replication_slot('changes'); SELECT pg_switch_wal()").await;
    let is_deleted = async |lsn| run_cleanup(&cluster).await.unwrap().deleted_below > lsn;
    wait_until("the WAL is deleted", async || is_deleted(archived_lsn).await).await;

    // This slot begins in a segment whose start no log holds.
    cluster.run_json(&["branch", "create", "shop/child"]).await;
    let archived_lsn = expire_current_wal(&cluster).await;
    cluster.run_sql("shop", "SELECT pg_switch_wal()").await;
    wait_until("the fork's WAL is deleted", async || is_deleted(archived_lsn).await).await;
    cluster.run_sql("shop/child", &[CREATE_SLOT, "INSERT INTO items VALUES (2);", FILL_SEGMENTS].concat()).await;
    ServerEvent::BackendCrash.replace_server(&cluster, "shop/child").await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop/child").await).await, ["id[integer]:2"]);
}

#[tokio::test]
async fn physical_consumer_receives_no_part_of_a_record_that_a_crash_discards() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup =
        "SELECT FROM pg_switch_wal(); CHECKPOINT; SELECT lsn FROM pg_create_physical_replication_slot('copy', true)";
    let start_lsn = cluster.run_sql("shop", setup).await;
    let output_directory = tempfile::tempdir().unwrap();
    let output_path = output_directory.path().to_str().unwrap();
    let mut command = Command::new(install_postgres().unwrap().get_program_path("pg_receivewal"));
    command.args(["--slot=copy", "--synchronous", "-D", output_path, "-d", &cluster.get_uri("shop").await]);
    let _receiver = command.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let wait_for_receiver = async |lsn: &str| {
        let query = format!("SELECT bool_or(flush_lsn >= {lsn}) FROM pg_stat_replication");
        wait_until("the receiver has the WAL", async || cluster.run_sql("shop", &query).await == "t").await;
    };

    // PostgreSQL flushes the record's full segments, and leaves its last page in the WAL buffers.
    let client = cluster.connect_to_branch("shop").await;
    client.batch_execute("BEGIN; SELECT pg_logical_emit_message(false, 'test', repeat('x', 8000000))").await.unwrap();
    wait_for_receiver(&format!("'{start_lsn}'::pg_lsn + 2000000")).await;
    ServerEvent::BackendCrash.replace_server(&cluster, "shop").await;

    let end_lsn = cluster.run_sql("shop", "SELECT pg_logical_emit_message(false, 'test', repeat('y', 9000000))").await;
    let switch_lsn = cluster.run_sql("shop", "SELECT FROM pg_switch_wal(); SELECT pg_current_wal_lsn()").await;
    wait_for_receiver(&format!("'{switch_lsn}'")).await;
    run_client_program("pg_waldump", &["--quiet", "--path", output_path, "--start", &start_lsn, "--end", &end_lsn])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_gets_each_row_once_across_every_kind_of_restart_under_load() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=wal_level=logical"]).await;
    cluster.run_sql("shop", &format!("{CREATE_TABLES} CREATE PUBLICATION changes FOR TABLE items")).await;
    let uri = cluster.get_uri("shop").await;
    let stock =
        StockServer::start_new(&[("wal_retrieve_retry_interval", "100ms"), ("wal_receiver_status_interval", "1")])
            .unwrap();
    stock
        .run_sql(&format!("{CREATE_TABLES} CREATE SUBSCRIPTION changes CONNECTION '{uri}' PUBLICATION changes"))
        .unwrap();

    // Checkpoints let the slot advance, and the overlapping transactions make it depend on its snapshots.
    let insert_row = "INSERT INTO items VALUES (random(0, 1000000)); SELECT pg_sleep(random() / 50)";
    let clients = [insert_row, insert_row, insert_row, "CHECKPOINT; SELECT pg_sleep(0.1)"].map(async |statements| {
        loop {
            let Ok(client) = connect_to_uri(&uri).await else { continue };
            while client.batch_execute(statements).await.is_ok() {}
        }
    });
    let replace_servers = async {
        for event in ServerEvent::ALL {
            let query = "SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = 'changes'";
            let restart_lsn = cluster.run_sql("shop", query).await;
            wait_until("the slot has advanced", async || cluster.run_sql("shop", query).await != restart_lsn).await;
            event.replace_server(&cluster, "shop").await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all(clients) => {}
        () = replace_servers => {}
    }
    let summary = "SELECT count(*), sum(id) FROM items";
    let has_converged = async || stock.run_sql(summary).unwrap() == cluster.run_sql("shop", summary).await;
    wait_until("the subscriber has every row once", has_converged).await;
}

#[tokio::test]
async fn branch_with_a_slot_stops_when_idle_and_keeps_it() {
    let cluster = TestCluster::start_with_arguments(&["--set=controller.idle_timeout_seconds=1"]).await;
    cluster.create_database("shop", &["--set=wal_level=logical"]).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    cluster.run_sql("shop/test", &[CREATE_TABLES, CREATE_SLOT, "INSERT INTO items VALUES (1)"].concat()).await;
    wait_until("the branch has stopped", async || cluster.get_compute("shop/test").await.is_none()).await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop/test").await).await, ["id[integer]:1"]);
}

#[tokio::test]
async fn wal_sender_fetches_the_last_segment_of_a_timeline_once() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=wal_level=logical"]).await;
    let fill_80_pages =
        "SELECT pg_switch_wal(); INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 640)";
    cluster.run_sql("shop", &[CREATE_TABLES, CREATE_SLOT, fill_80_pages].concat()).await;
    ServerEvent::Swap.replace_server(&cluster, "shop").await;
    cluster.run_sql("shop", FILL_SEGMENTS).await;
    ServerEvent::BackendCrash.replace_server(&cluster, "shop").await;

    let end_lsn = cluster.run_sql("shop", "SELECT pg_current_wal_flush_lsn()").await;
    let mut command = Command::new(install_postgres().unwrap().get_program_path("pg_recvlogical"));
    command.args(["--start", "--slot=changes", "--file=/dev/null", "--dbname", &cluster.get_uri("shop").await]);
    let _consumer = command.kill_on_drop(true).spawn().unwrap();
    let find_sender = format!("SELECT pid FROM pg_stat_replication WHERE sent_lsn >= '{end_lsn}'");
    wait_until("the consumer has caught up", async || !cluster.run_sql("shop", &find_sender).await.is_empty()).await;
    let statistics =
        std::fs::read_to_string(format!("/proc/{}/io", cluster.run_sql("shop", &find_sender).await)).unwrap();
    // Each fetch writes the segment's 1 MB to a file in memory.
    let written_bytes: u64 = statistics.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap();
    assert!(written_bytes < 10 << 20, "the WAL sender wrote {written_bytes} bytes");
}
