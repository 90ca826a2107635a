//! A server's page cache may fail, fill its disk, be damaged or lose any page, and no answer changes.

use std::fs;
use std::path::PathBuf;

use tokio_postgres::Client;
use walkdir::WalkDir;

use crate::harness::*;

const ROW_COUNT: i64 = 12_000;
/// 47 MB. Each page has capacity for its rows' next versions, so that an update does not extend the file.
const CREATE_TABLE: &str = "CREATE EXTENSION pg_buffercache;
    CREATE TABLE items (id bigint, version bigint, padding text) WITH (fillfactor = 25, autovacuum_enabled = off);
    INSERT INTO items SELECT id, 0, repeat('x', 900) FROM generate_series(1, 12000) id";
const EVICT_BUFFERS: &str = "SELECT pg_buffercache_evict_relation('items')";
const SUM_ROWS: &str = "SELECT count(DISTINCT id), count(*), sum(version)::bigint FROM items";

/// Starts the branch `shop/test`, whose page cache is on disk.
async fn start_test_branch() -> (TestCluster, Client) {
    let cluster = TestCluster::start_with_arguments(&["--compute-agents", "1", "--page-servers", "1"]).await;
    cluster.create_database("shop", &["--cache-size", "256MB"]).await;
    cluster.run_sql("shop", CREATE_TABLE).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    let client = cluster.connect_to_branch("shop/test").await;
    (cluster, client)
}

fn get_servers_directory(cluster: &TestCluster) -> PathBuf {
    cluster.get_node("compute-agent-1").data_directory.join("servers")
}

fn list_cache_files(cluster: &TestCluster) -> Vec<PathBuf> {
    let entries = WalkDir::new(get_servers_directory(cluster)).max_depth(3).into_iter().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("cache."));
    let paths: Vec<_> = entries.map(walkdir::DirEntry::into_path).collect();
    assert!(!paths.is_empty(), "no server has its page cache on disk");
    paths
}

async fn update_rows(client: &Client) {
    client.batch_execute("UPDATE items SET version = version + 1").await.unwrap();
    client.batch_execute(EVICT_BUFFERS).await.unwrap();
}

async fn check_rows(client: &Client, expected_version: i64) {
    let row = client.query_one(SUM_ROWS, &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (ROW_COUNT, ROW_COUNT, ROW_COUNT * expected_version));
}

/// Sets the soft `RLIMIT_FSIZE` of the client's backend.
async fn limit_file_size(client: &Client, limit: &str) {
    let pid: i32 = client.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let statement = format!("COPY (SELECT WHERE false) TO PROGRAM 'prlimit --pid {pid} --fsize={limit}:'");
    client.batch_execute(&statement).await.unwrap();
}

#[tokio::test]
async fn full_cache_disk_changes_no_answer() {
    const MAX_FILE_BYTES: u64 = 3 << 19;
    let (cluster, client) = start_test_branch().await;
    update_rows(&client).await;
    check_rows(&client, 1).await;
    assert!(list_cache_files(&cluster).iter().all(|path| path.metadata().unwrap().len() > MAX_FILE_BYTES));

    // A write beyond this limit fails as on a full disk, also over a cached page. WAL segments are smaller.
    limit_file_size(&client, &MAX_FILE_BYTES.to_string()).await;
    update_rows(&client).await;
    check_rows(&client, 2).await;
    limit_file_size(&client, "unlimited").await;
    client.batch_execute(EVICT_BUFFERS).await.unwrap();
    check_rows(&client, 2).await;
}

#[tokio::test]
async fn damaged_cache_files_change_no_answer() {
    let (cluster, client) = start_test_branch().await;
    update_rows(&client).await;
    let paths = list_cache_files(&cluster);
    let old_contents: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();

    // After a failed writeback, the kernel reads the older contents from the disk.
    update_rows(&client).await;
    paths.iter().zip(&old_contents).for_each(|(path, contents)| fs::write(path, contents).unwrap());
    check_rows(&client, 2).await;

    // Later writes leave holes, which read as zeros.
    client.batch_execute(EVICT_BUFFERS).await.unwrap();
    paths.iter().for_each(|path| fs::write(path, []).unwrap());
    check_rows(&client, 2).await;
}

#[tokio::test]
async fn server_starts_with_a_resized_cache_once_its_files_can_be_created() {
    let (cluster, client) = start_test_branch().await;
    update_rows(&client).await;
    let directory = get_servers_directory(&cluster);
    let moved_directory = directory.with_extension("moved");
    fs::rename(&directory, &moved_directory).unwrap();
    let message = cluster.expect_failure(1, &["swap", "shop/test"]).await;
    assert!(message.contains("servers"), "the error does not name the directory: {message}");
    check_rows(&client, 1).await;

    fs::rename(&moved_directory, &directory).unwrap();
    for (cache_size, version) in [("16MB", 2), ("128MB", 3)] {
        cluster.run_json(&["database", "update", "shop", "--cache-size", cache_size]).await;
        cluster.run_json(&["swap", "shop/test"]).await;
        update_rows(&client).await;
        check_rows(&client, version).await;
    }
}

/// The page server has a backlog of WAL when the read arrives, and would answer with the old versions unless the
/// request named the LSN of the pages' last write.
#[tokio::test]
async fn evicted_page_is_read_no_older_than_its_last_write() {
    let cluster = TestCluster::start_with_arguments(&["--page-servers", "1"]).await;
    cluster.create_database("shop", &["--cache-size", "256MB", "--set", "autovacuum=off"]).await;
    let setup = "CREATE EXTENSION pg_buffercache; CREATE TABLE backlog (id int);
        CREATE TABLE counter AS SELECT 0 AS version";
    cluster.run_sql("shop", setup).await;
    let client = cluster.connect_to_branch("shop").await;
    let read_version = client.prepare("SELECT version FROM counter").await.unwrap();
    // The first round caches the catalogs, so that the writes of the others need no page server.
    for version in 1..=3 {
        if version > 1 {
            cluster.signal_node("page-server-1", Signal::STOP);
        }
        let write = "INSERT INTO backlog SELECT generate_series(1, 200000); UPDATE counter SET version = version + 1";
        client.batch_execute(write).await.unwrap();
        client.batch_execute("SELECT pg_buffercache_evict_relation('counter')").await.unwrap();
        client.batch_execute("SET branchline.run_task = evict_pages").await.unwrap();
        let resume_page_server = async { cluster.signal_node("page-server-1", Signal::CONT) };
        let (row, _) = tokio::join!(biased; client.query_one(&read_version, &[]), resume_page_server);
        assert_eq!(row.unwrap().get::<_, i32>(0), version);
    }
}
