//! Backends that spin under a postmaster that answers, and long queries that resemble them.

use std::path::Path;
use std::time::{Duration, Instant};

use branchline_runtime::create_postgres_temp_directory;
use tempfile::TempDir;
use tokio_postgres::{Client, Error};

use crate::harness::*;
use crate::server_library::compile_server_library;

async fn start_with_library() -> (TestCluster, TempDir) {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/extensions/hanging_library.c");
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
