//! A node's file system is frozen, while the node answers probes.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use branchline_metadata::records::ShardMapRecord;
use branchline_runtime::{CleanupGuard, run_command};

use crate::harness::*;
use crate::link_faults::wait_for_faults;

/// Mounts a file system of its own on a stopped node's `data_directory`, until the result is dropped.
fn mount_disk(data_directory: &Path, image_path: &Path) -> CleanupGuard {
    let unmount = r#"fsfreeze --unfreeze "$0"; umount --lazy "$0""#;
    let command_line = ["/bin/sh", "-c", unmount, data_directory.to_str().unwrap()].map(OsStr::new);
    let guard = CleanupGuard::spawn(&command_line).unwrap();
    let mount = r#"truncate --size=4G "$1" && mkfs.ext4 -q -J size=8 "$1" && mount -o loop "$1" "$0" && rm "$1""#;
    run_command(Command::new("/bin/sh").args(["-c", mount]).args([data_directory, image_path])).unwrap();
    guard
}

#[tokio::test]
#[ignore = "needs root and a loop device; .ci/run runs it"]
async fn server_leaves_a_host_whose_disk_has_stopped() {
    let cluster = TestCluster::start().await;
    let node = "compute-agent-1";
    let other_node = "compute-agent-2";
    let data_directory = cluster.get_node(node).data_directory;
    cluster.kill_nodes(&[node, other_node]).await;
    let _mount = mount_disk(&data_directory, &cluster.get_directory().join("disk.img"));
    cluster.start_node(node).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1 AS id").await;
    cluster.start_node(other_node).await;
    let client = cluster.connect_to_branch("shop").await;

    run_command(Command::new("fsfreeze").arg("--freeze").arg(&data_directory)).unwrap();
    let start_time = Instant::now();
    tokio::time::timeout(TIMEOUT, client.batch_execute("CREATE TABLE blocked ()")).await.unwrap().unwrap_err();
    assert_eq!(cluster.run_sql("shop", "CREATE TABLE later AS TABLE items; TABLE later").await, "1");
    println!("the server committed again after {:?}", start_time.elapsed());
    wait_for_faults(&cluster, node, &["disk does not answer"]).await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", "TABLE later").await, "1");

    run_command(Command::new("fsfreeze").arg("--unfreeze").arg(&data_directory)).unwrap();
    wait_for_faults(&cluster, node, &[]).await;
    cluster.run_json(&["swap", "shop"]).await;
}

#[tokio::test]
#[ignore = "needs root and a loop device; .ci/run runs it"]
async fn shards_leave_a_page_server_whose_disk_has_stopped() {
    let cluster = TestCluster::start().await;
    let node = "page-server-1";
    let data_directory = cluster.get_node(node).data_directory;
    cluster.kill_nodes(&[node]).await;
    let _mount = mount_disk(&data_directory, &cluster.get_directory().join("disk.img"));
    cluster.start_node(node).await;
    cluster.create_database("shop", &["--shards", "3"]).await;
    cluster
        .run_sql("shop", "CREATE TABLE items AS SELECT id, repeat('x', 500) FROM generate_series(1, 40000) id")
        .await;
    let metadata = cluster.open_metadata();
    let has_shard = async || {
        let maps = metadata.list_records::<ShardMapRecord>(&()).await.unwrap();
        maps[0].shards.iter().any(|shard| shard.node.0 == node)
    };
    assert!(has_shard().await);

    run_command(Command::new("fsfreeze").arg("--freeze").arg(&data_directory)).unwrap();
    let start_time = Instant::now();
    wait_until("the shard has moved", async || !has_shard().await).await;
    println!("the shard moved after {:?}", start_time.elapsed());
    wait_for_faults(&cluster, node, &["serves no shards", "disk does not answer"]).await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    assert_eq!(cluster.run_sql("shop/copy", "SELECT count(*) FROM items").await, "40000");

    run_command(Command::new("fsfreeze").arg("--unfreeze").arg(&data_directory)).unwrap();
    wait_for_faults(&cluster, node, &[]).await;
}
