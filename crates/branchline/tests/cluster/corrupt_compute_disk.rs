//! Corruption of a compute's disk gives an error, never a wrong answer, and costs no logged data.

use std::fs;
use std::path::{Path, PathBuf};

use crate::durable_slots::{PROMPT_TRIM_ARGUMENTS, expire_current_wal};
use crate::harness::{TestCluster, wait_until};
use crate::server_events::ServerEvent;
use crate::swap_slots::consume_inserts;

const EVICT_PAGES: &str = "SELECT FROM pg_buffercache_evict_all(); SET branchline.run_task = evict_pages";

async fn start_cluster(setup: &str) -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=transaction_buffers=16", "--set=autovacuum=off"]).await;
    cluster.run_sql("shop", &format!("CREATE EXTENSION pg_buffercache; {setup}")).await;
    cluster
}

async fn get_data_directory(cluster: &TestCluster) -> PathBuf {
    fs::read_link(format!("/proc/{}/cwd", cluster.get_compute("shop").await.unwrap().pid)).unwrap()
}

fn change_file(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut contents = fs::read(path).unwrap();
    change(&mut contents);
    fs::write(path, contents).unwrap();
}

/// `sql` must fail, and a new server must then take over.
async fn expect_restart(cluster: &TestCluster, sql: &str) {
    let pid = cluster.get_compute("shop").await.unwrap().pid;
    cluster.connect_to_branch("shop").await.batch_execute(sql).await.expect_err(sql);
    let has_restarted = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.pid != pid);
    wait_until("the server has restarted", has_restarted).await;
}

#[tokio::test]
async fn corrupt_spill_file_repeats_no_sequence_value() {
    let cluster = start_cluster("CREATE SEQUENCE ids START 1000000").await;
    let file_number = cluster.run_sql("shop", "SELECT pg_relation_filenode('ids')").await;
    for is_truncation in [false, true] {
        let last_id: u64 =
            cluster.run_sql("shop", &format!("SELECT nextval('ids'); {EVICT_PAGES}")).await.parse().unwrap();
        let entries = fs::read_dir(get_data_directory(&cluster).await.join("../shim/spill")).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.to_str().unwrap().ends_with(&format!(".{file_number}.0.0"))).unwrap();
        change_file(&path, |contents| {
            let offset = contents.windows(8).position(|bytes| bytes == last_id.to_le_bytes()).unwrap();
            if is_truncation { contents.clear() } else { contents[offset + 2] ^= 1 }
        });
        expect_restart(&cluster, "SELECT nextval('ids')").await;
        assert_eq!(cluster.run_sql("shop", &format!("SELECT nextval('ids') > {last_id}")).await, "t");
    }
}

#[tokio::test]
async fn corrupt_transaction_status_loses_no_row() {
    let cluster = start_cluster("CREATE TABLE orders (id int); CREATE UNLOGGED TABLE attempts (); VACUUM FREEZE").await;
    let xid: usize = cluster.run_sql("shop", "INSERT INTO orders VALUES (1) RETURNING xmin").await.parse().unwrap();
    // The subtransactions fill more status pages than the buffers hold, so the first page is read from disk again.
    let use_xids = "DO $$ BEGIN FOR batch IN 1..600 LOOP FOR attempt IN 1..1000 LOOP
        BEGIN INSERT INTO attempts DEFAULT VALUES; EXCEPTION WHEN OTHERS THEN END; END LOOP; COMMIT; END LOOP; END $$";
    cluster.run_sql("shop", &format!("{use_xids}; CHECKPOINT")).await;
    let path = get_data_directory(&cluster).await.join("pg_xact/0000");
    change_file(&path, |contents| contents[xid / 4] ^= 1 << (xid % 4 * 2));
    expect_restart(&cluster, "VACUUM orders").await;
    assert_eq!(cluster.run_sql("shop", "VACUUM orders; TABLE orders").await, "1");
}

#[tokio::test]
async fn corrupt_unlogged_or_temporary_page_stays_an_error() {
    let cluster = start_cluster("CREATE UNLOGGED TABLE intact_rows AS SELECT 1").await;
    let directory = get_data_directory(&cluster).await;
    for kind in ["TEMPORARY", "UNLOGGED"] {
        let client = cluster.connect_to_branch("shop").await;
        let setup =
            format!("SET temp_buffers = 100; CREATE {kind} TABLE items AS SELECT generate_series(1, 50000)::int8");
        client.batch_execute(&format!("{setup}; {EVICT_PAGES}")).await.unwrap();
        let path: String = client.query_one("SELECT pg_relation_filepath('items')", &[]).await.unwrap().get(0);
        change_file(&directory.join(path), |contents| contents[8191] ^= 1);
        let error = client.batch_execute("TABLE items").await.unwrap_err();
        assert!(error.as_db_error().unwrap().detail().unwrap().contains("fails its checksum"), "{error:?}");
        assert!(error.as_db_error().unwrap().message().contains("in table \"items\", file"), "{error:?}");
    }
    cluster.run_json(&["swap", "shop"]).await;
    let error = cluster.connect_to_branch("shop").await.batch_execute("TABLE items").await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("invalid page"), "{error:?}");
    assert_eq!(cluster.run_sql("shop", "TRUNCATE items; TABLE items; TABLE intact_rows").await, "1");
}

async fn start_with_slot() -> TestCluster {
    let cluster = TestCluster::start_with_arguments(&PROMPT_TRIM_ARGUMENTS).await;
    cluster.create_database("shop", &["--set=wal_level=logical", "--retention=1s"]).await;
    let setup = "CREATE TABLE items (id int); SELECT pg_create_logical_replication_slot('changes', 'test_decoding')";
    cluster.run_sql("shop", setup).await;
    cluster
}

#[tokio::test]
async fn corrupt_slot_state_does_not_release_its_wal() {
    const RESTART_LSN_HIGH_BYTE_INDEX: usize = 100;
    let cluster = start_with_slot().await;
    cluster.run_sql("shop", "INSERT INTO items VALUES (1); SELECT pg_switch_wal()").await;
    expire_current_wal(&cluster).await;
    let path = get_data_directory(&cluster).await.join("pg_replslot/changes/state");
    change_file(&path, |contents| contents[RESTART_LSN_HIGH_BYTE_INDEX] ^= 1);
    expire_current_wal(&cluster).await;
    ServerEvent::CleanStop.replace_server(&cluster, "shop").await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop").await).await, ["id[integer]:1"]);
}

#[tokio::test]
async fn corrupt_decoding_snapshot_does_not_reach_the_next_server() {
    let cluster = start_with_slot().await;
    let client = cluster.connect_to_branch("shop").await;
    let save_snapshot = "CHECKPOINT; SELECT FROM pg_logical_slot_peek_changes('changes', NULL, NULL)";
    cluster.run_sql("shop", save_snapshot).await;
    let entries = fs::read_dir(get_data_directory(&cluster).await.join("pg_logical/snapshots")).unwrap();
    entries.for_each(|entry| change_file(&entry.unwrap().path(), |contents| contents[20] ^= 1));
    // It would move the slot's `restart_lsn` to a corrupt snapshot.
    client.batch_execute("SELECT FROM pg_logical_slot_get_changes('changes', NULL, NULL)").await.unwrap_err();
    cluster.run_sql("shop", "INSERT INTO items VALUES (1)").await;
    ServerEvent::Swap.replace_server(&cluster, "shop").await;
    assert_eq!(consume_inserts(&cluster.connect_to_branch("shop").await).await, ["id[integer]:1"]);
}
