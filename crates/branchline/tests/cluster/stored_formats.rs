//! Opens the durable state that each release wrote with `scripts/write-format-fixture`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use branchline_local_cluster::{LocalCluster, Role};
use branchline_runtime::run_command;
use serde_json::Value;

use crate::harness::{TestCluster, capture_output, wait_until};
use crate::metadata_backup::restore_and_start;

#[tokio::test]
async fn data_of_d60ba0d_opens_whole() {
    check_fixture("0.1.0-d60ba0d").await;
}

#[tokio::test]
async fn data_of_cb91853_opens_whole() {
    check_fixture("0.1.0-cb91853").await;
}

#[tokio::test]
async fn data_of_204a753_opens_whole() {
    check_fixture("0.1.0-204a753").await;
}

#[tokio::test]
async fn data_of_98a1a788_opens_whole() {
    check_fixture("0.2.0-98a1a788").await;
}

/// Gives a new cluster the object store and the log servers' disks of `directory`, and restores etcd from them.
async fn start_from_disks(directory: &Path) -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.kill_all_nodes().await;
    for node in cluster.list_nodes() {
        cluster.erase_node(&node.name).await;
        if matches!(node.role, Role::ObjectStore | Role::LogServer) {
            fs::rename(directory.join("nodes").join(&node.name), node.data_directory).unwrap();
        }
    }
    restore_and_start(&cluster).await;
    cluster
}

async fn check_fixture(release: &str) {
    let path = format!("{}/tests/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let directory = tempfile::tempdir().unwrap();
    run_command(Command::new("tar").arg("-xzf").arg(path).arg("-C").arg(directory.path())).unwrap();
    let read_expected =
        |name: &str| fs::read_to_string(directory.path().join("expected").join(name)).unwrap().trim().to_owned();
    let parse_expected = |name| serde_json::from_str::<Value>(&read_expected(name)).unwrap();
    LocalCluster::open_directory(directory.path()).unwrap();
    let cluster = start_from_disks(directory.path()).await;

    cluster.run_json(&["branch", "create", "shop/past", "--at", &read_expected("past-time")]).await;
    let query = read_expected("query.sql");
    for branch in ["main", "child", "past"] {
        assert_eq!(cluster.run_sql(&format!("shop/{branch}"), &query).await, read_expected(branch), "{branch}");
    }
    let reads = cluster.run_command(&["psql", "shop", "--endpoint", "reads", "--", "-XqAt", "-c", &query]).await;
    assert_eq!(reads.stdout.trim(), read_expected("child"));
    let writes_branch = cluster.run_json(&["branch", "show", "shop"]).await["name"].clone();
    for branch in cluster.run_json(&["branch", "list", "shop"]).await.as_array().unwrap() {
        assert_eq!(branch["scheduled_jobs_paused"], branch["name"] != writes_branch, "{branch}");
    }
    let has_warmed = async || cluster.read_metric(Role::ComputeAgent, "branchline_warmed_pages_total").await > 0.0;
    wait_until("a hot set is loaded", has_warmed).await;

    let history = cluster.run_json(&["history", "shop", "--table", "dropped"]).await;
    assert_has_values(&history["transactions"][0], &parse_expected("history.json")[0]);
    let audit_entry = parse_expected("audit.json");
    let audit = cluster.run_json(&["audit", "--since", audit_entry["time"].as_str().unwrap(), "--limit=1"]).await;
    assert_has_values(&audit[0], &audit_entry);
    let mut command = cluster.build_command(&["database", "show", "shop"]);
    command
        .env("BRANCHLINE_API", cluster.get_node("controller-1").url)
        .env("BRANCHLINE_TOKEN", read_expected("reader-token"));
    assert_eq!(capture_output(&mut command).await.exit_code, Some(0));

    // The first release had none of these.
    if directory.path().join("expected/slots").exists() {
        check_ledger(&cluster, release, read_expected).await;
    }
    if directory.path().join("expected/moved-restored").exists() {
        check_moved_database(&cluster, release, read_expected).await;
    }
    if directory.path().join("expected/depot-main").exists() {
        check_depot(&cluster, read_expected).await;
    }

    // Compaction merges the release's layers with new ones.
    cluster.run_sql("shop", "ROLLBACK PREPARED 'pending'; UPDATE items SET note = note").await;
    let expected = cluster.run_sql("shop", &query).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["branch", "create", "shop/compacted"]).await;
    assert_eq!(cluster.run_sql("shop/compacted", &query).await, expected);
    for role in [Role::Controller, Role::LogServer, Role::PageServer, Role::ComputeAgent] {
        assert_eq!(cluster.read_metric(role, "branchline_unknown_records").await, 0.0, "a migration is missing");
    }
}

async fn check_ledger(cluster: &TestCluster, release: &str, read_expected: impl Fn(&str) -> String) {
    assert_eq!(cluster.run_sql("ledger", &read_expected("slot-query.sql")).await, read_expected("slots"));
    assert_eq!(cluster.run_sql("ledger/stopped", "SELECT sum(id) FROM scratch").await, read_expected("unlogged"));
    let xid = cluster.run_sql("ledger/stopped", "SELECT xmin FROM scratch LIMIT 1").await;
    let message = cluster.expect_failure(3, &["revert", "ledger/stopped", "--xid", &xid]).await;
    assert_eq!(message.contains("before 0.2.0"), release.starts_with("0.1."), "{message}");
    assert!(message.contains("--skip-table public.scratch"), "{message}");
    let rules = cluster.run_command(&["database", "access-rules", "ledger"]).await;
    assert_eq!(rules.stdout.trim(), read_expected("access-rules"));
    let has_standby = async || cluster.run_json(&["database", "show", "ledger"]).await["standbys"][0]["ready"] == true;
    wait_until("the standby is ready", has_standby).await;

    let query = "SELECT current_user, count(*), pg_has_role('pg_maintain', 'member') FROM entries";
    let mut command = cluster.build_command(&["psql", "ledger/owned", "--", "-XqAt", "-c", query]);
    command
        .env("BRANCHLINE_API", cluster.get_node("controller-1").url)
        .env("BRANCHLINE_TOKEN", read_expected("bot-token"));
    let output = capture_output(&mut command).await;
    assert_eq!(output.stdout.trim(), "branch_owner|25|f", "{}", output.stderr);

    let archive = tempfile::tempdir().unwrap();
    fs::set_permissions(&archive, fs::Permissions::from_mode(0o777)).unwrap();
    let setting = format!("ALTER SYSTEM SET archive_command = 'cp %p {}/%f'", archive.path().display());
    cluster.run_sql("ledger", &setting).await;
    cluster.run_sql("ledger", "SELECT pg_reload_conf()").await;
    let segment_path = archive.path().join(read_expected("unarchived-segment"));
    wait_until("the backlog is archived", async || segment_path.exists()).await;
}

async fn check_moved_database(cluster: &TestCluster, release: &str, read_expected: impl Fn(&str) -> String) {
    let query = "SELECT count(*), sum(id) FROM orders";
    assert_eq!(cluster.run_sql("moved", query).await, read_expected("moved-restored"));
    for (source, state) in [("moved/main", "shared"), ("moved/main", "abandoned"), ("moved/restored", "restored")] {
        let (branch, time) = (format!("moved/at-{state}"), read_expected(&format!("moved-{state}-time")));
        cluster.run_json(&["branch", "create", &branch, "--from", source, "--at", &time]).await;
        assert_eq!(cluster.run_sql(&branch, query).await, read_expected(&format!("moved-{state}")), "{branch}");
    }
    cluster.run_json(&["branch", "create", "moved/production", "--at", &read_expected("moved-abandoned-time")]).await;
    assert_eq!(cluster.run_sql("moved/production", query).await, read_expected("moved-abandoned"));
    let arguments = ["restore", "moved", "--name", "latest", "--at", &read_expected("moved-restored-time")];
    if release.starts_with("0.1.") {
        // Those releases recorded only the move's commit deadline, which that time precedes.
        let message = cluster.expect_failure(3, &arguments).await;
        assert!(message.contains("moved/main") && message.contains("moved/restored"), "{message}");
    } else {
        assert_eq!(cluster.run_json(&arguments).await["parent"], "restored");
        assert_eq!(cluster.run_sql("moved/latest", query).await, read_expected("moved-restored"));
    }
    let xid = read_expected("moved-abandoned-xid");
    cluster.expect_failure(3, &["restore", "moved/restored", "--before-xid", &xid]).await;
    let message = cluster.expect_failure(3, &["restore", "moved", "--before-xid", &xid]).await;
    assert!(message.contains("moved/main") && message.contains("moved/restored"), "{message}");
    cluster.run_json(&["branch", "create", "moved/before", "--from=moved/main", "--before-xid", &xid]).await;
    assert_eq!(cluster.run_sql("moved/before", query).await, read_expected("moved-shared"));
}

async fn check_depot(cluster: &TestCluster, read_expected: impl Fn(&str) -> String) {
    let query = read_expected("depot-query.sql");
    assert_eq!(cluster.run_sql("depot", &query).await, read_expected("depot-main"));
    let reports = cluster.run_command(&["psql", "depot", "--endpoint", "reports", "--", "-XqAt", "-c", &query]).await;
    assert_eq!(reports.stdout.trim(), read_expected("depot-main"), "{}", reports.stderr);
    assert_eq!(cluster.run_sql("depot/test", &query).await, read_expected("depot-masked"));
    // This cluster has another `cluster_secret`, so a refresh gives other hashes.
    cluster.run_json(&["template", "refresh", "depot/masked"]).await;
    cluster.run_json(&["branch", "reset", "depot/test"]).await;
    let masked_query = "SELECT count(*) FROM customers WHERE email NOT LIKE '%@EXAMPLE.COM'";
    assert_eq!(cluster.run_sql("depot/test", masked_query).await, "100");

    let xid = read_expected("depot-reverted-xid");
    cluster.run_json(&["branch", "create", "depot/before", "--before-xid", &xid]).await;
    assert_eq!(cluster.run_sql("depot/before", &query).await, read_expected("depot-main"));
}

/// A later release may add fields.
fn assert_has_values(actual: &Value, expected: &Value) {
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(&actual[field], value, "{field} of {actual}");
    }
}
