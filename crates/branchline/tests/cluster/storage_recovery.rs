//! Recovery from an old backup of etcd, from old log disks, and from the bucket alone.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_metadata::records::ComputeStatusRecord;
use branchline_objects::ObjectStoreConfig;
use branchline_runtime::run_command;
use branchline_types::Timestamp;
use object_store::ObjectStoreExt;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::time::sleep;
use walkdir::WalkDir;

use crate::harness::{Signal, TestCluster, wait_until};
use crate::metadata_backup::restore_and_start;

const INSERT: &str = "INSERT INTO items SELECT generate_series(1, 1000)";
const COUNT: &str = "SELECT count(*) FROM items";

async fn start_with_items(arguments: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_arguments(arguments).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", &format!("CREATE TABLE items (id int); {INSERT}")).await;
    cluster
}

/// Ends every node but the object store at one instant, so that none uploads a last backup, and erases `erased_roles`.
async fn lose_nodes(cluster: &TestCluster, erased_roles: &[Role]) {
    let mut nodes = cluster.list_nodes();
    nodes.retain(|node| node.role != Role::ObjectStore);
    nodes.sort_by_key(|node| node.role == Role::Etcd);
    nodes.iter().for_each(|node| drop(cluster.signal_node(&node.name, Signal::STOP)));
    cluster.kill_nodes(&nodes.iter().map(|node| &node.name).collect::<Vec<_>>()).await;
    for node in nodes.iter().filter(|node| erased_roles.contains(&node.role)) {
        cluster.erase_node(&node.name).await;
    }
}

async fn wait_for_failed_start(cluster: &TestCluster, expected_text: &str) {
    let metadata = cluster.open_metadata();
    wait_until(&format!("a server fails with {expected_text:?}"), async || {
        let statuses = metadata.list_records::<ComputeStatusRecord>(&()).await.unwrap();
        statuses.iter().filter_map(|status| status.state.get_failure()).any(|message| message.contains(expected_text))
    })
    .await;
}

fn find_bucket_directory(cluster: &TestCluster) -> PathBuf {
    let bucket = cluster.read_config_section::<ObjectStoreConfig>("object_store").bucket;
    let entries = WalkDir::new(cluster.get_node("object-store-1").data_directory).into_iter().flatten();
    entries
        .map(|entry| entry.into_path())
        .find(|path| path.ends_with(&bucket) && path.join("databases").exists())
        .unwrap()
}

/// Makes every later upload of the metadata backup fail, by giving a file the name of its directory.
pub async fn block_backups(cluster: &TestCluster) {
    cluster.open_metadata().wait_for_backup().await.unwrap();
    let backup_directory = find_bucket_directory(cluster).join("metadata");
    cluster.signal_node("object-store-1", Signal::STOP);
    fs::rename(&backup_directory, cluster.get_directory().join("saved-backup")).unwrap();
    fs::write(&backup_directory, "").unwrap();
    cluster.signal_node("object-store-1", Signal::CONT);
}

/// Loses etcd, and restores its state from before `block_backups`.
pub async fn restore_blocked_backup(cluster: &TestCluster) {
    lose_nodes(cluster, &[Role::Etcd, Role::PageServer]).await;
    let backup_directory = find_bucket_directory(cluster).join("metadata");
    fs::remove_file(&backup_directory).unwrap();
    fs::rename(cluster.get_directory().join("saved-backup"), &backup_directory).unwrap();
    restore_and_start(cluster).await;
}

#[tokio::test]
async fn not_found_answers_for_longer_than_the_retention_lose_nothing() {
    let cluster = TestCluster::start_with_arguments(&[
        "--set=page_server.disk_cache_mb=0",
        "--set=page_server.memory_cache_mb=0",
    ])
    .await;
    cluster.create_database("shop", &["--retention", "2s", "--cache-size", "16MB"]).await;
    let cold_table = "CREATE TABLE cold AS SELECT id, repeat('x', 500) FROM generate_series(1, 60000) AS id";
    cluster.run_sql("shop", &format!("CREATE TABLE items (id int); {cold_table}")).await;
    cluster.run_json(&["gc", "shop"]).await;
    let writer = cluster.connect_to_branch("shop").await;
    let reader = cluster.connect_to_branch("shop").await;
    writer.batch_execute(INSERT).await.unwrap();

    let bucket_directory = find_bucket_directory(&cluster);
    let saved_directory = cluster.get_directory().join("bucket");
    // A dangling link takes the bucket's path, because an upload in progress would create a missing directory again.
    std::os::unix::fs::symlink(cluster.get_directory().join("absent"), &saved_directory).unwrap();
    let exchange_paths =
        || renameat_with(CWD, &bucket_directory, CWD, &saved_directory, RenameFlags::EXCHANGE).unwrap();
    let object = cluster.list_objects().await.remove(0);
    exchange_paths();
    let error = cluster.open_object_store().get_opts(&object.location, Default::default()).await.unwrap_err();
    assert!(error.to_string().contains("NoSuchBucket"), "{error}");
    let insert_rows = async {
        for _ in 1..100 {
            writer.batch_execute(INSERT).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    let end_outage = async {
        sleep(Duration::from_secs(8)).await;
        exchange_paths();
    };
    let (cold_count, (), ()) =
        tokio::join!(reader.query_one("SELECT count(*) FROM cold", &[]), insert_rows, end_outage);
    assert_eq!(cold_count.unwrap().get::<_, i64>(0), 60000);
    assert_eq!(cluster.read_samples(Role::PageServer, "branchline_page_server_repaired_runs_total").await, [0.0; 3]);
    cluster.run_json(&["gc", "shop"]).await;
    lose_nodes(&cluster, &[Role::PageServer, Role::ComputeAgent]).await;
    cluster.start_all_nodes().await;
    assert_eq!(cluster.run_sql("shop", &format!("{COUNT}; SELECT count(*) FROM cold")).await, "100000\n60000");
}

#[tokio::test]
async fn backup_is_restorable_right_after_each_deletion_by_gc() {
    let cluster = start_with_items(&[]).await;
    for row_count in ["2000", "3000", "4000"] {
        cluster.run_sql("shop", INSERT).await;
        let mut manifests = cluster.list_objects().await;
        manifests.retain(|object| object.location.extension() == Some("manifest"));
        let mut cleanup = cluster.build_command(&["--json", "gc", "shop"]).kill_on_drop(true).spawn().unwrap();
        wait_until("a manifest is deleted", async || {
            let objects = cluster.list_objects().await;
            manifests.iter().any(|manifest| !objects.contains(manifest))
        })
        .await;
        lose_nodes(&cluster, &[Role::Etcd, Role::PageServer]).await;
        cleanup.kill().await.unwrap();
        restore_and_start(&cluster).await;
        assert_eq!(cluster.run_sql("shop", COUNT).await, row_count);
    }
}

#[tokio::test]
async fn commits_of_epochs_that_the_backup_missed_are_recovered() {
    let cluster = start_with_items(&[]).await;
    cluster.run_json(&["branch", "create", "shop/child"]).await;
    block_backups(&cluster).await;

    cluster.run_json(&["swap", "shop"]).await;
    for branch in ["shop/main", "shop/child"] {
        cluster.run_sql(branch, INSERT).await;
    }
    // No log server keeps its process, so the last commits are only in epochs that replace these.
    for node in cluster.list_node_names(Role::LogServer) {
        cluster.kill_nodes(&[&node]).await;
        cluster.start_node(&node).await;
    }
    for branch in ["shop/main", "shop/child"] {
        cluster.run_sql(branch, INSERT).await;
    }
    restore_blocked_backup(&cluster).await;
    for branch in ["shop/main", "shop/child"] {
        assert_eq!(cluster.run_sql(branch, COUNT).await, "3000", "{branch}");
    }
    let mut logs = cluster.list_nodes().into_iter().map(|node| fs::read_to_string(node.log_file).unwrap());
    assert!(logs.any(|log| log.contains("recovered an epoch that the metadata backup missed")));
}

#[tokio::test]
async fn restore_names_damaged_branches_and_changes_nothing() {
    let cluster = start_with_items(&[]).await;
    let intact_objects = cluster.list_stored_branches().await;
    cluster.create_database("damaged", &[]).await;
    cluster.open_metadata().wait_for_backup().await.unwrap();
    lose_nodes(&cluster, &[Role::Etcd]).await;
    cluster.start_node("etcd-1").await;
    let config = cluster.get_directory().join("branchline.toml");
    let restore = ["metadata", "restore", "--config", config.to_str().unwrap()];
    for extension in ["layer", "run", "manifest"] {
        for object in cluster.list_objects().await {
            let is_intact = intact_objects.iter().any(|prefix| object.location.as_ref().starts_with(prefix));
            if !is_intact && object.location.extension().is_some_and(|actual| actual.starts_with(extension)) {
                cluster.open_object_store().delete(&object.location).await.unwrap();
            }
        }
        let message = cluster.expect_failure(1, &restore).await;
        assert!(message.contains("damaged/main is damaged") && !message.contains("shop/main"), "{message}");
        assert!(message.contains(&format!(".{extension}")), "{message}");
    }
    let report = cluster.run_json(&[&restore[..], &["--accept-data-loss"]].concat()).await;
    assert!(report["damaged_branches"]["damaged/main"].is_string(), "{report}");
    for node in cluster.list_nodes().iter().filter(|node| node.pid.is_none()) {
        cluster.start_node(&node.name).await;
    }
    assert_eq!(cluster.run_sql("shop", COUNT).await, "1000");
}

#[tokio::test]
async fn bucket_alone_restores_branches_and_history_up_to_the_archive() {
    let cluster = start_with_items(&["--set=log_server.archive_interval_millis=3600000"]).await;
    let past_time = Timestamp::now().to_string();
    cluster.run_json(&["branch", "create", "shop/child"]).await;
    cluster.run_sql("shop/child", "DELETE FROM items WHERE id > 10").await;
    cluster.run_sql("shop", INSERT).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_sql("shop", INSERT).await;
    let roles = [Role::Etcd, Role::Controller, Role::LogServer, Role::PageServer, Role::ComputeAgent, Role::Gateway];
    lose_nodes(&cluster, &roles).await;

    restore_and_start(&cluster).await;
    wait_for_failed_start(&cluster, "--accept-data-loss").await;
    for (branch, row_count) in [("shop/main", "2000"), ("shop/child", "10")] {
        cluster.run_json(&["branch", "recover", branch, "--accept-data-loss"]).await;
        assert_eq!(cluster.run_sql(branch, &format!("{COUNT}; {INSERT}")).await, row_count, "{branch}");
    }
    cluster.run_json(&["branch", "create", "shop/past", "--at", &past_time]).await;
    assert_eq!(cluster.run_sql("shop/past", COUNT).await, "1000");
}

#[tokio::test]
async fn old_log_disks_stop_the_branch_if_a_page_server_has_later_commits() {
    let cluster = start_with_items(&["--set=log_server.archive_interval_millis=3600000"]).await;
    let log_servers = cluster.list_node_names(Role::LogServer);
    let get_snapshot_directory = |node: &String| cluster.get_directory().join(format!("snapshot-{node}"));
    for node in &log_servers {
        let directories = [cluster.get_node(node).data_directory, get_snapshot_directory(node)];
        run_command(Command::new("cp").arg("-a").args(directories)).unwrap();
    }
    cluster.run_sql("shop", INSERT).await;
    // It needs every shard to have ingested the log's head.
    cluster.run_json(&["database", "show", "shop"]).await;
    cluster.kill_nodes(&[log_servers.clone(), cluster.list_node_names(Role::ComputeAgent)].concat()).await;
    for node in &log_servers {
        cluster.erase_node(node).await;
        fs::rename(get_snapshot_directory(node), cluster.get_node(node).data_directory).unwrap();
    }
    // The writer's host has saved the commit's position too.
    for node in cluster.list_node_names(Role::ComputeAgent) {
        cluster.erase_node(&node).await;
    }
    cluster.start_all_nodes().await;

    wait_for_failed_start(&cluster, "but page-server-").await;
    cluster.run_json(&["branch", "recover", "shop", "--accept-data-loss"]).await;
    cluster.run_sql("shop", "INSERT INTO items SELECT generate_series(1, 3000)").await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", COUNT).await, "4000");
}
