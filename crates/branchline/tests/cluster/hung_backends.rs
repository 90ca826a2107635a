//! Backends that spin or wait for a disk under a postmaster that answers, and long queries that resemble them.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use branchline_runtime::{CleanupGuard, create_postgres_temp_directory, run_command};
use tempfile::TempDir;
use tokio_postgres::{Client, Error};

use crate::harness::*;
use crate::link_faults::wait_for_faults;
use crate::server_library::compile_server_library;

async fn start_with_library() -> (TestCluster, TempDir) {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/hanging_library.c");
    let library = compile_server_library(&source_path, directory.path());
    let definitions = [
        "spin_with_wal_lock(int)",
        "spin_with_process_lock(int)",
        "compute_with_buffer_lock(regclass, int)",
        "wait_on_private_semaphore(int)",
    ]
    .map(|signature| format!("CREATE FUNCTION {signature} RETURNS void LANGUAGE c AS '{}';", library.display()));
    cluster.run_sql("shop", &format!("{} CREATE TABLE items AS SELECT 1 AS id", definitions.concat())).await;
    (cluster, directory)
}

/// Runs `statement` while `other_client` repeats `other_statement`.
async fn run_beside(
    cluster: &TestCluster,
    statement: &str,
    other_client: &Client,
    other_statement: &str,
) -> Result<(), Error> {
    let client = cluster.connect_to_branch("shop").await;
    let repeat_statement = async {
        loop {
            other_client.batch_execute(other_statement).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        result = client.batch_execute(statement) => result,
        result = repeat_statement => result,
    }
}

#[tokio::test]
async fn server_is_restarted_when_a_spinning_backend_blocks_every_commit() {
    let (cluster, _library_directory) = start_with_library().await;
    for function in ["spin_with_wal_lock", "spin_with_process_lock"] {
        let writer = cluster.connect_to_branch("shop").await;
        let start_time = Instant::now();
        let statement = format!("SELECT {function}({})", TIMEOUT.as_secs());
        run_beside(&cluster, &statement, &writer, "UPDATE items SET id = 1").await.unwrap_err();
        assert_eq!(cluster.run_sql("shop", "UPDATE items SET id = id RETURNING id").await, "1");
        println!("{function}: the server committed again after {:?}", start_time.elapsed());
    }
}

#[tokio::test]
async fn long_queries_that_handle_no_interrupts_are_not_hangs() {
    let (cluster, _library_directory) = start_with_library().await;
    let reader = cluster.connect_to_branch("shop").await;
    run_beside(&cluster, "SELECT compute_with_buffer_lock('items', 7)", &reader, "TABLE items").await.unwrap();
    reader.batch_execute("SELECT wait_on_private_semaphore(5)").await.unwrap();
}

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
