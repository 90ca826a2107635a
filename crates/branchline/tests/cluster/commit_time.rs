//! Compares time targets with two independent oracles: `pg_waldump`, and stock PostgreSQL's `recovery_target_time`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use branchline_runtime::{PostgresInstallation, StockServer, install_postgres, run_command};
use branchline_types::Timestamp;
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::harness::{TestCluster, connect_to_uri, wait_until};

const CLIENT_COUNT: usize = 32;
const TRANSACTIONS_PER_CLIENT: usize = 100;
/// Each stamp gives three targets: itself, and 1 µs either side.
const SAMPLED_STAMP_COUNT: usize = 34;
const RECOVERY_SAMPLE_INTERVAL: usize = 13;
const MICROSECOND: Duration = Duration::from_micros(1);
/// Lists the XID of each whole transaction, and a negative value for each partial one.
const LIST_TRANSACTIONS: &str = "SELECT CASE count(*) WHEN 2 THEN xid ELSE -xid END FROM parts GROUP BY xid";

struct Completion {
    xid: i64,
    is_commit: bool,
    stamp: Timestamp,
}

/// Each transaction has two rows, one of them from a subtransaction. Every tenth aborts.
async fn run_transactions(uri: &str) {
    let client = connect_to_uri(uri).await.unwrap();
    for index in 0..TRANSACTIONS_PER_CLIENT {
        let ending = if index % 10 == 9 { "ROLLBACK" } else { "COMMIT" };
        let insert = "INSERT INTO parts VALUES (pg_current_xact_id()::text::bigint)";
        client.batch_execute(&format!("BEGIN; {insert}; SAVEPOINT part; {insert}; {ending}")).await.unwrap();
    }
}

fn parse_xids(lines: &str) -> BTreeSet<i64> {
    lines.lines().map(|line| line.parse().unwrap()).collect()
}

/// Parses lines that end like `tx: 801, lsn: 0/1A0, prev 0/160, desc: COMMIT 2027-01-06 14:03:07.123456 UTC; ...`.
fn read_completions(postgres: &PostgresInstallation, wal_directory: &Path, lsns: [&str; 2]) -> Vec<Completion> {
    let mut waldump = postgres.build_command("pg_waldump");
    waldump.env("TZ", "UTC").args(["--rmgr=Transaction", "--start", lsns[0], "--end", lsns[1], "--path"]);
    let parse_line = |line: &str| {
        let xid = line.split_once("tx:")?.1.split(',').next()?.trim().parse().ok()?;
        let [kind @ ("COMMIT" | "ABORT"), date, time, ..] =
            line.split_once("desc: ")?.1.split(' ').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        Some(Completion { xid, is_commit: kind == "COMMIT", stamp: format!("{date}T{time}Z").parse().unwrap() })
    };
    run_command(waldump.arg(wal_directory)).unwrap().lines().filter_map(parse_line).collect()
}

/// Prefers stamps that are out of log order, which are the hard cases.
fn choose_targets(completions: &[Completion]) -> Vec<Timestamp> {
    let inverted_pairs = completions.windows(2).filter(|pair| pair[0].stamp > pair[1].stamp);
    let inverted = inverted_pairs.flatten().take(SAMPLED_STAMP_COUNT / 2);
    let spread = completions.iter().step_by(completions.len() / SAMPLED_STAMP_COUNT);
    let stamps = inverted.chain(spread).take(SAMPLED_STAMP_COUNT).map(|completion| completion.stamp);
    stamps.flat_map(|stamp| [stamp - MICROSECOND, stamp, stamp + MICROSECOND]).collect()
}

async fn recover_on_stock(backup: &StockServer, wal_directory: &Path, target: Timestamp) -> BTreeSet<i64> {
    let server = StockServer::create(backup.get_installation().clone()).unwrap();
    let mut copy = std::process::Command::new("cp");
    run_command(copy.arg("-aT").arg(backup.get_data_directory()).arg(server.get_data_directory())).unwrap();
    std::fs::write(server.get_data_directory().join("recovery.signal"), "").unwrap();
    let restore_command = format!("cp {}/%f %p", wal_directory.display());
    let target_time = target.to_string().replace('T', " ").replace('Z', "+00");
    server.start_server(&[("restore_command", &restore_command), ("recovery_target_time", &target_time)]).unwrap();
    let has_reached_target = async || server.run_sql("SELECT pg_get_wal_replay_pause_state()").unwrap() == "paused";
    wait_until("stock recovery has reached its target", has_reached_target).await;
    parse_xids(&server.run_sql(LIST_TRANSACTIONS).unwrap())
}

#[tokio::test]
async fn time_targets_equal_the_wal_and_stock_recovery() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster
        .run_sql("shop", "CREATE TABLE parts (xid bigint); SELECT pg_create_physical_replication_slot('oracle', true)")
        .await;
    let direct_uri = cluster.get_compute("shop").await.unwrap().direct_uri;
    let postgres = install_postgres().unwrap();
    let backup = StockServer::create(postgres.clone()).unwrap();
    let mut base_backup = postgres.build_command("pg_basebackup");
    base_backup.args(["--checkpoint=fast", "--no-sync", "--dbname", &direct_uri, "--pgdata"]);
    run_command(base_backup.arg(backup.get_data_directory())).unwrap();

    let start_lsn = cluster.run_sql("shop", "SELECT pg_current_wal_insert_lsn()").await;
    let uri = cluster.get_uri("shop").await;
    join_all((0..CLIENT_COUNT).map(|_| run_transactions(&uri))).await;
    // Stock recovery needs a later commit to stop at, and a complete segment that holds it.
    let end_lsn = cluster.run_sql("shop", "SELECT pg_current_wal_flush_lsn()").await;
    cluster.run_sql("shop", "CREATE TABLE later (); SELECT pg_switch_wal(); DROP TABLE later").await;
    let receive_end_lsn = cluster.run_sql("shop", "SELECT pg_current_wal_flush_lsn() - 1").await;
    let wal_directory = branchline_runtime::create_postgres_temp_directory().unwrap();
    let mut receive_wal = postgres.build_command("pg_receivewal");
    receive_wal.args([
        "--slot=oracle",
        "--no-loop",
        "--no-sync",
        "--endpos",
        &receive_end_lsn,
        "--dbname",
        &direct_uri,
    ]);
    run_command(receive_wal.arg("--directory").arg(wal_directory.path())).unwrap();

    let all_xids = parse_xids(&cluster.run_sql("shop", LIST_TRANSACTIONS).await);
    assert_eq!(all_xids.len(), CLIENT_COUNT * TRANSACTIONS_PER_CLIENT * 9 / 10);
    let completions = read_completions(&postgres, wal_directory.path(), [&start_lsn, &end_lsn]);
    let targets = choose_targets(&completions);
    assert!(targets.len() >= 100);
    let check_target = async |(index, target): (usize, Timestamp)| {
        let included = completions.iter().take_while(|completion| completion.stamp <= target);
        let expected: BTreeSet<_> =
            included.filter(|c| c.is_commit && all_xids.contains(&c.xid)).map(|c| c.xid).collect();
        let branch = format!("shop/target-{index}");
        cluster.run_json(&["branch", "create", &branch, "--at", &target.to_string()]).await;
        assert_eq!(parse_xids(&cluster.run_sql(&branch, LIST_TRANSACTIONS).await), expected, "branch at {target}");
        cluster.run_json(&["branch", "delete", &branch]).await;
        if index % RECOVERY_SAMPLE_INTERVAL == 0 {
            assert_eq!(recover_on_stock(&backup, wal_directory.path(), target).await, expected, "stock at {target}");
        }
    };
    stream::iter(targets.into_iter().enumerate()).for_each_concurrent(4, &check_target).await;
}
