//! Standing standbys, and the versions that their hosts keep.

use std::path::Path;

use branchline_controller::api::{RestoreReadiness, Standby};
use branchline_local_cluster::{Role, list_process_tree};
use branchline_metadata::records::ReaderPinRecord;
use branchline_types::{Lsn, Timestamp};
use tokio::process::Command;
use tokio_postgres::error::SqlState;
use walkdir::WalkDir;

use crate::harness::*;
use crate::swap::{Writers, create_accounts};

const TABLE_PAGE_COUNT: u64 = 600;
const TABLES: [&str; 4] = ["updated", "shortened", "emptied", "dropped"];
/// Reads no tuple of these relations, so it sets no hint bit in them.
const LIST_PAGES: &str = "SELECT relname, fork, block, md5(get_raw_page(relname::text, fork, block))
    FROM pg_class, unnest('{main,vm,fsm}'::text[]) fork, generate_series(0, pg_relation_size(oid, fork) / 8192 - 1) block
    WHERE relnamespace = 'public'::regnamespace ORDER BY 1, 2, 3";

async fn get_readiness(cluster: &TestCluster) -> RestoreReadiness {
    serde_json::from_value(cluster.run_json(&["database", "show", "shop"]).await).unwrap()
}

async fn wait_for_standby(cluster: &TestCluster, is_expected: impl Fn(&Standby) -> bool) -> Standby {
    let mut standby = None;
    wait_until("the expected standby is ready", async || {
        standby = get_readiness(cluster).await.standbys.pop().filter(|standby| standby.ready && is_expected(standby));
        standby.is_some()
    })
    .await;
    standby.unwrap()
}

async fn add_standby(cluster: &TestCluster, min_page_count: u64) -> Standby {
    cluster.run_json(&["database", "update", "shop", "--standbys", "1"]).await;
    wait_for_standby(cluster, |standby| standby.local_bytes >= min_page_count * 8192).await
}

async fn create_tables(cluster: &TestCluster, arguments: &[&str]) {
    cluster.create_database("shop", &[&["--cache-size=128MB", "--set=autovacuum=off"], arguments].concat()).await;
    let create_table = |table| {
        format!(
            "CREATE TABLE {table} (id int PRIMARY KEY, value int, padding text) WITH (fillfactor = 60);
            INSERT INTO {table} SELECT id, 0, repeat('x', 900) FROM generate_series(1, 5 * {TABLE_PAGE_COUNT}) id;
            VACUUM FREEZE {table};"
        )
    };
    // A time resolves to a commit, so one follows the last VACUUM.
    cluster.run_sql("shop", &format!("{} CREATE EXTENSION pageinspect", TABLES.map(create_table).concat())).await;
}

async fn count_local_reads(cluster: &TestCluster) -> u64 {
    cluster.read_metric(Role::ComputeAgent, "branchline_local_version_reads_total").await as u64
}

async fn wait_for_primary_pid(cluster: &TestCluster, pid: Option<u32>) {
    let has_pid = async || cluster.get_compute("shop").await.map(|compute| compute.pid) == pid;
    wait_until("the standby's postmaster is the primary", has_pid).await;
}

/// Compares a restore with a test branch, which reads only from the page servers. Returns the restore's host, and the
/// percentage of the compared pages that it read locally.
async fn compare_restore(cluster: &TestCluster, name: &str, time: &str) -> (String, u64) {
    let restored = format!("shop/{name}");
    let expected = format!("shop/{name}-expected");
    let restore = cluster.run_json(&["restore", "shop", "--at", time, "--name", name, "--max-warming-wait=60s"]).await;
    cluster.run_sql(&restored, "SET branchline.run_task = evict_pages").await;
    let earlier_count = count_local_reads(cluster).await;
    let pages = cluster.run_sql(&restored, LIST_PAGES).await;
    let local_count = count_local_reads(cluster).await - earlier_count;
    cluster.run_json(&["branch", "create", &expected, "--at", time]).await;
    let expected_pages = cluster.run_sql(&expected, LIST_PAGES).await;
    assert_eq!(pages.lines().zip(expected_pages.lines()).find(|(page, expected)| page != expected), None, "in {name}");
    assert_eq!(pages.len(), expected_pages.len(), "in {name}");
    for branch in [&restored, &expected] {
        cluster.run_json(&["branch", "delete", branch]).await;
    }
    (get_text(&restore["compute"]["node"]), 100 * local_count / pages.lines().count() as u64)
}

#[tokio::test]
async fn restore_from_local_versions_has_the_page_servers_pages() {
    let cluster = TestCluster::start().await;
    create_tables(&cluster, &["--shards=3", "--stripe-blocks=1"]).await;
    // The first target precedes the standby.
    let mut times = vec![Timestamp::now().to_string()];
    cluster.run_sql("shop", "UPDATE updated SET value = 1 WHERE id <= 20").await;
    let standby = add_standby(&cluster, 4 * TABLE_PAGE_COUNT).await;
    for changes in [
        "UPDATE updated SET value = 2 WHERE id % 7 = 0; SELECT FROM dropped WHERE id % 50 = 0 FOR UPDATE",
        "DELETE FROM shortened WHERE id > 1000; VACUUM shortened; VACUUM FREEZE updated; TRUNCATE emptied",
        // COPY extends the table by pages that stay empty, where the truncated ones were.
        "COPY shortened (id) FROM PROGRAM 'seq 5000 45000'; DROP TABLE dropped; CREATE DATABASE copy STRATEGY file_copy;
        DROP DATABASE copy; INSERT INTO emptied SELECT * FROM updated; CREATE INDEX ON updated (value)",
    ] {
        cluster.run_sql("shop", &format!("{changes}; UPDATE updated SET value = value + 1 WHERE id = 1")).await;
        times.push(Timestamp::now().to_string());
    }
    cluster.run_sql("shop", "UPDATE updated SET value = -1; DROP TABLE shortened; VACUUM").await;
    for (index, time) in times.iter().enumerate() {
        let (node, local_percent) = compare_restore(&cluster, &format!("target-{index}"), time).await;
        assert_eq!(node, standby.node);
        assert!(local_percent >= 90, "target {index} has local_percent={local_percent}");
    }
}

#[tokio::test]
async fn corrupt_local_versions_change_no_page_and_are_rebuilt() {
    let cluster = TestCluster::start().await;
    create_tables(&cluster, &[]).await;
    let standby = add_standby(&cluster, 4 * TABLE_PAGE_COUNT).await;
    let files = WalkDir::new(cluster.get_node(&standby.node).data_directory).into_iter().flatten();
    let is_layer = |path: &Path| path.is_file() && path.iter().any(|name| name == "databases");
    let layers: Vec<_> = files.map(|entry| entry.into_path()).filter(|path| is_layer(path)).collect();
    assert!(!layers.is_empty());
    for (path, mut bytes) in layers.iter().filter_map(|path| Some((path, std::fs::read(path).ok()?))) {
        bytes.iter_mut().step_by(5000).for_each(|byte| *byte ^= 1);
        std::fs::write(path, bytes).unwrap();
    }
    let time = Timestamp::now().to_string();
    compare_restore(&cluster, "damaged", &time).await;
    wait_until("the damaged files are deleted", async || !layers.iter().any(|path| path.exists())).await;
    let mut attempts = (0..).map(|index| format!("rebuilt-{index}"));
    let is_local = async || compare_restore(&cluster, &attempts.next().unwrap(), &time).await.1 >= 90;
    wait_until("a restore reads local versions again", is_local).await;
}

#[tokio::test]
async fn standby_follows_writes_and_lets_cleanup_advance() {
    let cluster = TestCluster::start().await;
    create_tables(&cluster, &["--standbys=1"]).await;
    let first = wait_for_standby(&cluster, |standby| standby.local_bytes >= 4 * TABLE_PAGE_COUNT * 8192).await;
    let message = cluster.expect_failure(2, &["database", "update", "shop", "--standbys=2"]).await;
    assert!(message.contains("standby_count=2"), "{message}");
    let time = Timestamp::now().to_string();
    cluster.run_sql("shop", "UPDATE updated SET value = -1").await;
    cluster.run_json(&["restore", "shop", "--at", &time, "--name=restored", "--route=writes"]).await;
    // The local versions of these pages are now outdated.
    let change = "CREATE EXTENSION pg_buffercache; UPDATE updated SET value = 1 WHERE id % 10 = 0;
        SELECT FROM pg_buffercache_evict_all(); SET branchline.run_task = evict_pages; SELECT sum(value) FROM updated";
    assert_eq!(cluster.run_sql("shop", change).await, "300");
    let second = wait_for_standby(&cluster, |standby| standby.node != first.node).await;

    let change = "UPDATE emptied SET value = 1; SELECT pg_current_wal_flush_lsn()";
    let lsn: Lsn = cluster.run_sql("shop", change).await.parse().unwrap();
    let list_pins = async || cluster.open_metadata().list_records::<ReaderPinRecord>(&()).await.unwrap();
    wait_until("the only pin has advanced", async || matches!(&list_pins().await[..], [pin] if pin.lsn >= lsn)).await;
    cluster.run_json(&["database", "update", "shop", "--retention=1s", "--discard-history"]).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_sql("shop", "UPDATE dropped SET value = 1").await;
    signal_process_tree(cluster.get_compute("shop").await.unwrap().pid as i32, Signal::KILL);
    wait_for_primary_pid(&cluster, second.pid).await;
    assert_eq!(cluster.run_sql("shop", "SELECT sum(value) FROM (TABLE emptied UNION ALL TABLE dropped)").await, "6000");

    wait_for_standby(&cluster, |standby| standby.node == first.node).await;
    cluster.run_json(&["database", "update", "shop", "--standbys=0"]).await;
    let is_removed = async || get_readiness(&cluster).await.standbys.is_empty() && list_pins().await.is_empty();
    wait_until("the standby and its pin are gone", is_removed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failovers_promote_the_standby_and_a_swap_warms_from_its_versions() {
    let cluster = TestCluster::start().await;
    create_accounts(&cluster, "64MB").await;
    let mut writers = Writers::start(&cluster, true).await;
    let mut standby = add_standby(&cluster, 2000).await;
    for signal in [Signal::KILL, Signal::STOP] {
        let old_node = cluster.get_compute("shop").await.unwrap().node;
        cluster.signal_node(&old_node, signal);
        wait_for_primary_pid(&cluster, standby.pid).await;
        cluster.signal_node(&old_node, Signal::CONT);
        writers.wait_for_commits().await;
        cluster.start_all_nodes().await;
        standby = wait_for_standby(&cluster, |standby| standby.node == old_node && standby.local_bytes > 0).await;
    }
    let earlier_count = count_local_reads(&cluster).await;
    assert_eq!(cluster.run_json(&["swap", "shop"]).await["compute"]["node"], standby.node);
    assert!(count_local_reads(&cluster).await - earlier_count >= 2000);
    wait_for_standby(&cluster, |next| next.node != standby.node).await;
    writers.stop_and_verify(&cluster).await;
}

#[tokio::test]
async fn promoted_standby_has_slots_and_prepared_transactions_from_before_its_restartpoints() {
    let cluster = TestCluster::start().await;
    let settings = ["wal_level=logical", "max_prepared_transactions=2", "min_wal_size=2MB", "max_wal_size=4MB"];
    cluster.create_database("shop", settings.map(|setting| ["--set", setting]).as_flattened()).await;
    let standby = add_standby(&cluster, 0).await;
    let setup =
        "CREATE TABLE items (id serial); SELECT FROM pg_create_logical_replication_slot('feed', 'test_decoding');
        INSERT INTO items DEFAULT VALUES; BEGIN; INSERT INTO items DEFAULT VALUES; PREPARE TRANSACTION 'pending';
        CREATE DATABASE copy STRATEGY file_copy";
    cluster.run_sql("shop", setup).await;
    let write_wal =
        "SELECT FROM pg_logical_emit_message(true, 'padding', repeat('x', 3000000)); CHECKPOINT; SELECT pg_sleep(0.2);";
    cluster.run_sql("shop", &write_wal.repeat(10)).await;
    wait_for_standby(&cluster, |current| current.pid == standby.pid).await;
    cluster.kill_nodes(&[cluster.get_compute("shop").await.unwrap().node]).await;
    wait_for_primary_pid(&cluster, standby.pid).await;
    let check = "SELECT restartpoints_done > 0 FROM pg_stat_checkpointer;
        COMMIT PREPARED 'pending'; INSERT INTO items DEFAULT VALUES; SELECT count(DISTINCT id) FROM items;
        SELECT count(*) FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table public.items%';
        \\connect copy
        SELECT count(*) > 0 FROM pg_class";
    assert_eq!(cluster.run_sql("shop", check).await, "t\n3\n3\nt");
}

#[tokio::test]
async fn standby_accepts_no_client() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let pid = add_standby(&cluster, 0).await.pid.unwrap();
    let lock_file = std::fs::read_to_string(format!("/proc/{pid}/cwd/postmaster.pid")).unwrap();
    let primary_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let uri = format!("{}:{}/postgres", primary_uri.rsplit_once(':').unwrap().0, lock_file.lines().nth(3).unwrap());
    let error = connect_to_uri(&uri).await.err().unwrap();
    assert_eq!(error.code(), Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION), "{error:?}");
}

#[tokio::test]
async fn clean_stop_of_the_primarys_host_keeps_unlogged_tables() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let standby = add_standby(&cluster, 0).await;
    cluster.run_sql("shop", "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 100) id").await;
    cluster.stop_node(&cluster.get_compute("shop").await.unwrap().node).await;
    let has_moved = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.node == standby.node);
    wait_until("the standby's host runs the primary", has_moved).await;
    assert_eq!(cluster.run_sql("shop", "SELECT count(*) FROM carts").await, "100");
}

#[tokio::test(flavor = "multi_thread")]
async fn faults_of_a_standby_never_reach_clients_and_it_replaces_itself() {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents=3"]).await;
    create_accounts(&cluster, "16MB").await;
    let mut writers = Writers::start(&cluster, false).await;
    let mut standby = add_standby(&cluster, 500).await;
    for signal in [Signal::KILL, Signal::STOP] {
        signal_process_tree(standby.pid.unwrap() as i32, signal);
        writers.wait_for_commits().await;
        standby = wait_for_standby(&cluster, |next| next.pid != standby.pid).await;
    }
    for is_rolled_back in [true, false] {
        let directory = cluster.get_node(&standby.node).data_directory;
        let copy = cluster.get_directory().join("old-disk");
        cluster.signal_node(&standby.node, Signal::STOP);
        capture_output(Command::new("cp").arg("--archive").args([&directory, &copy])).await;
        writers.wait_for_commits().await;
        cluster.signal_node(&standby.node, Signal::CONT);
        writers.wait_for_commits().await;
        cluster.erase_node(&standby.node).await;
        if is_rolled_back {
            std::fs::rename(&copy, &directory).unwrap();
        }
        cluster.start_node(&standby.node).await;
        standby = wait_for_standby(&cluster, |next| next.pid != standby.pid).await;
    }
    // Without its agent, the server keeps running but is cut off from the log and the controllers.
    let agent = list_process_tree(cluster.get_node(&standby.node).pid.unwrap()).remove(0);
    agent.send_signal(Signal::STOP);
    standby = wait_for_standby(&cluster, |next| next.node != standby.node).await;
    agent.send_signal(Signal::CONT);
    writers.stop_and_verify(&cluster).await;

    // A failover to a hung standby starts a new server on its host.
    let check = "SELECT sum(balance), (SELECT count(*) FROM entries) FROM accounts";
    let expected_sums = cluster.run_sql("shop", check).await;
    cluster.kill_nodes(&[cluster.get_compute("shop").await.unwrap().node]).await;
    list_process_tree(standby.pid.unwrap() as i32)[1..].iter().for_each(|process| process.send_signal(Signal::STOP));
    let has_moved = async || cluster.get_compute("shop").await.is_some_and(|compute| compute.node == standby.node);
    wait_until("the standby's host runs the primary", has_moved).await;
    assert_eq!(cluster.run_sql("shop", check).await, expected_sums);
}
