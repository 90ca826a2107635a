//! Cleanup keeps everything that branches and readers need, and nothing else.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::time::{Duration, Instant};

use branchline_local_cluster::Role;
use branchline_metadata::records::{BranchRecord, HorizonRecord};
use branchline_types::Timestamp;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::harness::{Signal, TestCluster, get_text, wait_until};

const ROW_COUNT: u32 = 20_000;
const CHECKSUM: &str = "SELECT count(*), md5(string_agg(value::text, '' ORDER BY id)) FROM items";
const MAX_LIVE_BRANCHES: usize = 12;
/// Every fifth branch in the first third of a run is never deleted. Each pins its own version of the table, so storage
/// can reach a plateau only once their number stops growing.
const SURVIVOR_INTERVAL: usize = 5;

async fn create_items(cluster: &TestCluster, retention: &str) {
    cluster.create_database("shop", &["--retention", retention, "--cache-size", "16MB"]).await;
    let table = "CREATE TABLE items (id int PRIMARY KEY, value uuid) WITH (fillfactor = 70)";
    let rows = format!("INSERT INTO items SELECT id, gen_random_uuid() FROM generate_series(1, {ROW_COUNT}) AS id");
    cluster.run_sql("shop", &format!("{table}; {rows}")).await;
}

fn build_update(first_id: u32, row_count: u32) -> String {
    format!("UPDATE items SET value = gen_random_uuid() WHERE id >= {first_id} AND id < {}", first_id + row_count)
}

/// Afterwards every page comes from the object store or the log.
async fn erase_caches(cluster: &TestCluster) {
    for node in [Role::ComputeAgent, Role::PageServer].into_iter().flat_map(|role| cluster.list_node_names(role)) {
        cluster.erase_node(&node).await;
    }
    cluster.start_all_nodes().await;
}

/// Runs `gc` until a horizon has passed the current time.
async fn expire_history(cluster: &TestCluster) {
    let now = Timestamp::now();
    let metadata = cluster.open_metadata();
    let has_passed = async || {
        // A horizon advances only with its log.
        cluster.run_sql("shop", "SELECT pg_current_xact_id()").await;
        cluster.run_json(&["gc", "shop"]).await;
        metadata.list_records::<HorizonRecord>(&()).await.unwrap().iter().any(|horizon| horizon.time > now)
    };
    wait_until("the history has expired", has_passed).await;
}

async fn get_size(cluster: &TestCluster, field: &str) -> u64 {
    cluster.run_json(&["database", "show", "shop"]).await[field].as_u64().unwrap()
}

struct TestBranch {
    name: String,
    checksum: String,
}

/// Returns the branches that are not deleted.
async fn churn_branches(cluster: &TestCluster, branch_count: usize, duration: Duration) -> Vec<TestBranch> {
    let mut random = StdRng::seed_from_u64(1);
    let mut survivors = Vec::new();
    let mut live = Vec::<TestBranch>::new();
    let start = Instant::now();
    for index in 0..branch_count {
        let name = format!("shop/branch-{index}");
        let parent = (!live.is_empty() && random.random_bool(0.5)).then(|| &live[random.random_range(0..live.len())]);
        cluster.run_json(&["branch", "create", &name, "--from", parent.map_or("main", |parent| &parent.name)]).await;
        let update = build_update(random.random_range(0..ROW_COUNT), 1000);
        let output = cluster.run_sql(&name, &format!("{CHECKSUM}; {update}; {CHECKSUM}")).await;
        let (inherited, checksum) = output.split_once('\n').unwrap();
        assert!(parent.is_none_or(|parent| parent.checksum == inherited), "{name} differs from its parent");
        let branch = TestBranch { name, checksum: checksum.to_owned() };
        if index < branch_count / 3 && index % SURVIVOR_INTERVAL == 0 {
            survivors.push(branch)
        } else {
            live.push(branch)
        }
        if live.len() > MAX_LIVE_BRANCHES {
            let deleted = live.swap_remove(random.random_range(0..live.len()));
            cluster.run_json(&["branch", "delete", &deleted.name]).await;
        }
        sleep((duration * index as u32 / branch_count as u32).saturating_sub(start.elapsed())).await;
    }
    survivors.into_iter().chain(live).collect()
}

#[tokio::test]
async fn branches_keep_their_checksums_through_churn_and_cleanup() {
    check_churn(false).await;
}

#[tokio::test]
#[ignore = "takes 15 minutes; run it with --ignored"]
async fn storage_reaches_a_plateau_under_churn() {
    check_churn(true).await;
}

/// The long form never calls `gc` under load, and also requires a plateau.
async fn check_churn(is_long: bool) {
    let (branch_count, retention, duration) = if is_long { (400, "60s", 900) } else { (32, "2s", 10) };
    let cluster = TestCluster::start_with_arguments(&["--set", "controller.idle_timeout_seconds=2"]).await;
    create_items(&cluster, retention).await;

    let client = cluster.connect_to_branch("shop").await;
    let write_forever = async {
        for first_id in (0..ROW_COUNT).step_by(50).cycle() {
            let (result, ()) = tokio::join!(
                async { client.batch_execute(&build_update(first_id, 50)).await },
                sleep(Duration::from_millis(10))
            );
            result.unwrap();
        }
    };
    let mut storage_samples = Vec::new();
    let sample_storage = async {
        loop {
            if is_long {
                sleep(Duration::from_secs(10)).await
            } else {
                drop(cluster.run_json(&["gc", "shop"]).await)
            }
            storage_samples.push(get_size(&cluster, "storage_bytes").await);
        }
    };
    let branches = tokio::select! {
        branches = churn_branches(&cluster, branch_count, Duration::from_secs(duration)) => branches,
        () = write_forever => unreachable!(),
        () = sample_storage => unreachable!(),
    };
    if is_long {
        println!("storage_bytes every 10 s: {storage_samples:?}");
        let thirds = storage_samples.chunks(storage_samples.len().div_ceil(3));
        let means: Vec<u64> = thirds.map(|third| third.iter().sum::<u64>() / third.len() as u64).collect();
        // Without cleanup the ratio is 1.67.
        assert!(means[2] < means[1] * 11 / 10, "the means of each third of the run are {means:?}");
    }

    expire_history(&cluster).await;
    erase_caches(&cluster).await;
    for branch in &branches {
        assert_eq!(cluster.run_sql(&branch.name, CHECKSUM).await, branch.checksum, "{}", branch.name);
        cluster.run_json(&["branch", "delete", &branch.name]).await;
    }

    expire_history(&cluster).await;
    let records = cluster.open_metadata().list_records::<BranchRecord>(&()).await.unwrap();
    assert_eq!(records.len(), 1);
    let expected_prefixes = BTreeSet::from([records[0].id.get_object_prefix()]);
    wait_until("only main has objects", async || cluster.list_stored_branches().await == expected_prefixes).await;
    let storage_bytes = get_size(&cluster, "storage_bytes").await;
    let logical_bytes = get_size(&cluster, "logical_bytes").await;
    println!(
        "storage_bytes={storage_bytes} logical_bytes={logical_bytes} objects={}",
        cluster.list_objects().await.len()
    );
    assert!(storage_bytes < logical_bytes, "storage_bytes={storage_bytes} logical_bytes={logical_bytes}");
}

#[tokio::test]
async fn target_at_the_retention_edge_is_refused_or_stays_readable() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--retention", "2s"]).await;
    cluster.run_sql("shop", "CREATE TABLE counter AS SELECT 0 AS value").await;
    let client = cluster.connect_to_branch("shop").await;
    let first_time = Timestamp::now();
    // The times before and after each increment.
    let mut increments = Vec::new();
    let increment_forever = async {
        loop {
            let sent_at = Timestamp::now();
            increments.push((sent_at, Timestamp(i64::MAX)));
            client.batch_execute("UPDATE counter SET value = value + 1").await.unwrap();
            increments.last_mut().unwrap().1 = Timestamp::now();
        }
    };
    let clean_up_forever = async {
        loop {
            cluster.run_json(&["gc", "shop"]).await;
        }
    };
    let create_branches = async {
        let mut accepted = Vec::new();
        let mut margin = Duration::ZERO;
        while accepted.len() < 8 {
            let oldest = get_text(&cluster.run_json(&["database", "list"]).await[0]["oldest_restorable_time"]);
            let name = format!("shop/edge-{}", accepted.len());
            let target = oldest.parse::<Timestamp>().unwrap() + margin;
            if target > first_time {
                match cluster.run_command(&["branch", "create", &name, "--at", &target.to_string()]).await.exit_code {
                    Some(0) => {
                        accepted.push((name, target));
                        margin /= 2;
                    }
                    Some(3) => margin += Duration::from_millis(10),
                    other => panic!("exit code {other:?}"),
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
        accepted
    };
    let accepted = tokio::select! {
        accepted = create_branches => accepted,
        () = increment_forever => unreachable!(),
        () = clean_up_forever => unreachable!(),
    };
    expire_history(&cluster).await;
    erase_caches(&cluster).await;
    for (name, target) in accepted {
        let value: usize = cluster.run_sql(&name, "SELECT value FROM counter").await.parse().unwrap();
        let acknowledged_count = increments.partition_point(|(_, acknowledged_at)| *acknowledged_at <= target);
        let sent_count = increments.partition_point(|(sent_at, _)| *sent_at <= target);
        assert!(
            (acknowledged_count..=sent_count).contains(&value),
            "{name} has value={value}, not {acknowledged_count}"
        );
    }
}

#[tokio::test]
async fn branching_does_not_wait_for_stalled_cleanup() {
    let cluster = TestCluster::start().await;
    create_items(&cluster, "1s").await;
    cluster.signal_node("object-store-1", Signal::STOP);
    let mut cleanup = cluster.build_command(&["gc", "shop"]).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    for index in 0..10 {
        cluster.run_json(&["branch", "create", &format!("shop/branch-{index}")]).await;
    }
    assert!(cleanup.try_wait().unwrap().is_none(), "cleanup ended without the object store");
    cluster.signal_node("object-store-1", Signal::CONT);
    assert_eq!(cluster.run_sql("shop/branch-9", CHECKSUM).await, cluster.run_sql("shop", CHECKSUM).await);
}

#[tokio::test]
async fn pins_survive_stops_restarts_and_shard_moves() {
    let cluster = TestCluster::start().await;
    create_items(&cluster, "1s").await;
    cluster.run_json(&["branch", "create", "shop/child"]).await;
    let checksum = cluster.run_sql("shop/child", &format!("{}; {CHECKSUM}", build_update(0, 500))).await;
    for name in ["shop/grandchild", "shop/reader"] {
        cluster.run_json(&["branch", "create", name, "--from", "child"]).await;
    }
    erase_caches(&cluster).await;
    // This server has cached none of the table when its history expires and its shards move.
    let reader = cluster.connect_to_branch("shop/reader").await;
    for branch in ["shop", "shop/child"] {
        cluster.run_sql(branch, &format!("{}; VACUUM items", build_update(0, ROW_COUNT))).await;
    }
    expire_history(&cluster).await;
    cluster.run_json(&["node", "drain", "page-server-1"]).await;
    cluster.run_json(&["gc", "shop"]).await;
    let row = reader.query_one(CHECKSUM, &[]).await.unwrap();
    assert_eq!(format!("{}|{}", row.get::<_, i64>(0), row.get::<_, &str>(1)), checksum);

    erase_caches(&cluster).await;
    assert_eq!(cluster.run_sql("shop/grandchild", CHECKSUM).await, checksum);
}
