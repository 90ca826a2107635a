//! A fork or a reset that races with refreshes gets exactly one whole version, and no earlier one than was published.

use std::cell::Cell;

use branchline_metadata::records::BranchRecord;

use super::rule_checks::check_hashed_joins;
use super::write_rules;
use crate::harness::{TestCluster, wait_until};

const REFRESH_COUNT: u32 = 3;
const SCHEMA: &str =
    "CREATE TABLE people AS SELECT 'RAWMARK_' || n AS secret_name, 0 AS version FROM generate_series(1, 50) n;
    CREATE TABLE visits AS TABLE people; CREATE TABLE releases AS SELECT 0 AS version";
const VERSION_QUERY: &str = "SELECT count(*), min(version) FROM people JOIN visits USING (secret_name, version)
    JOIN releases USING (version) WHERE secret_name !~ 'RAWMARK'";

async fn check_refresh_races(cluster: &TestCluster) {
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", SCHEMA).await;
    cluster.run_json(&["template", "create", "shop/masked", "--rules", &write_rules(cluster, "shop").await]).await;
    cluster.run_json(&["branch", "create", "shop/reset", "--from", "masked"]).await;
    let (started_version, published_version) = (Cell::new(0), Cell::new(0));
    let refreshes = async {
        for version in 1..=REFRESH_COUNT {
            let updates =
                ["people", "visits", "releases"].map(|table| format!("UPDATE {table} SET version = {version}"));
            cluster.run_sql("shop", &updates.join("; ")).await;
            started_version.set(version);
            cluster.run_json(&["template", "refresh", "shop/masked"]).await;
            published_version.set(version);
        }
    };
    let repeat_command = async |command: &str, branch: &str, options: &[&str]| loop {
        let min_version = published_version.get();
        cluster.run_json(&[&["branch", command, branch], options].concat()).await;
        let max_version = started_version.get();
        let contents = cluster.run_sql(branch, VERSION_QUERY).await;
        let is_expected = (min_version..=max_version).any(|version| contents == format!("50|{version}"));
        assert!(is_expected, "{command}: contents={contents}, min_version={min_version}, max_version={max_version}");
        if min_version == REFRESH_COUNT {
            break;
        }
    };
    tokio::join!(
        refreshes,
        repeat_command("create", "shop/fork", &["--from", "masked", "--replace"]),
        repeat_command("reset", "shop/reset", &[])
    );
}

/// The parent never has a server, so it is no ancestor of its child.
async fn check_reset_after_purge(cluster: &TestCluster) {
    cluster.create_database("short", &["--retention", "2s"]).await;
    for (branch, source) in [("short/parent", "main"), ("short/child", "parent"), ("short/unused", "main")] {
        cluster.run_json(&["branch", "create", branch, "--from", source]).await;
    }
    cluster.run_json(&["branch", "reset", "short/parent"]).await;
    cluster.run_json(&["branch", "delete", "short/unused"]).await;
    let metadata = cluster.open_metadata();
    wait_until("the branch that was deleted last is purged", async || {
        metadata.list_records::<BranchRecord>(&()).await.unwrap().iter().all(|branch| branch.name != "unused")
    })
    .await;
    cluster.run_sql("short/parent", "CREATE TABLE added AS SELECT 7").await;
    cluster.run_json(&["branch", "reset", "short/child"]).await;
    assert_eq!(cluster.run_sql("short/child", "TABLE added").await, "7");
}

#[tokio::test]
async fn forks_get_whole_versions_and_hashed_joins_hold() {
    let cluster = TestCluster::start().await;
    check_hashed_joins(&cluster).await;
    check_refresh_races(&cluster).await;
    check_reset_after_purge(&cluster).await;
}
