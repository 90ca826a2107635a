//! `database import` from a running stock server.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use branchline_local_cluster::Role;
use branchline_metadata::records::ImportRecord;
use branchline_runtime::{StockServer, StopMode, create_postgres_temp_directory, install_postgres, run_command};
use tokio::process::{Child, Command};

use crate::cold_branch::check_cold_branch;
use crate::cold_branch::run_client_program;
use crate::harness::{TestCluster, get_text, wait_until};
use crate::server_library::compile_server_library;

const CONTENTS_QUERY: &str = "
    SELECT count(*), sum(hashtext(t::text)) FROM pgbench_accounts t UNION ALL
    SELECT count(*), sum(hashtext(t::text)) FROM pgbench_branches t UNION ALL
    SELECT count(*), sum(hashtext(t::text)) FROM pgbench_history t";
const STRUCTURE_CHECK: &str = "
    CREATE EXTENSION amcheck;
    CREATE EXTENSION pg_visibility;
    SELECT count(*) FROM verify_heapam('pgbench_accounts'), pg_check_visible('pgbench_accounts');
    SELECT bt_index_parent_check('pgbench_accounts_pkey', true)";

fn start_source(initdb_arguments: &[&str]) -> StockServer {
    let source = StockServer::create(install_postgres().unwrap()).unwrap();
    source.run_initdb(initdb_arguments).unwrap();
    start_server(&source);
    run_command(source.build_client_command("pgbench").args(["--initialize", "--scale=3", "--quiet"])).unwrap();
    source
}

/// With few buffers and no full-page writes, files change during the copy and only the backup forces images.
fn start_server(source: &StockServer) {
    let settings = [
        ("shared_buffers", "1MB"),
        ("full_page_writes", "off"),
        ("fsync", "off"),
        ("max_prepared_transactions", "2"),
        ("wal_keep_size", "1GB"),
    ];
    source.start_server(&settings).unwrap();
}

fn start_writers(source: &StockServer) -> Child {
    let mut command = Command::from(source.build_client_command("pgbench"));
    command
        .args(["--client=4", "--rate=2000", "--time=3600", "--no-vacuum"])
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    command.kill_on_drop(true).spawn().unwrap()
}

async fn stop_writers(source: &StockServer, mut writers: Child) {
    writers.kill().await.unwrap();
    let query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'";
    wait_until("the writers have disconnected", async || source.run_sql(query).unwrap() == "0").await;
}

async fn wait_for_state(cluster: &TestCluster, state: &str, has_connection_error: bool) {
    let has_state = async || {
        let import = cluster.run_json(&["database", "list-imports"]).await[0].take();
        import["state"] == state && import["connection_error"].is_string() == has_connection_error
    };
    wait_until(&format!("the import is {state}"), has_state).await;
}

#[tokio::test]
async fn import_under_load_has_every_commit_and_is_invisible_until_the_cutover() {
    let cluster = TestCluster::start().await;
    let source = start_source(&["--data-checksums", "--wal-segsize=16"]);
    source
        .run_sql("CREATE TABLE notes (id int); BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION 'early'")
        .unwrap();
    let writers = start_writers(&source);
    let uri = source.get_uri();
    let import =
        ["database", "import", "shop", "--from", &uri, "--cache-size=32MB", "--set=max_prepared_transactions=2"];
    assert_eq!(cluster.run_json(&import).await["state"], "following");
    assert_eq!(cluster.run_json(&import).await["state"], "following", "repeating the command attaches to the import");
    assert_eq!(cluster.run_json(&["database", "list"]).await, serde_json::json!([]));
    cluster.expect_failure(1, &["uri", "shop"]).await;

    source
        .run_sql("VACUUM FULL pgbench_branches; CREATE DATABASE other; CREATE INDEX ON pgbench_history (aid)")
        .unwrap();
    let agents = cluster.list_node_names(Role::ComputeAgent);
    cluster.kill_nodes(&agents).await;
    cluster.start_all_nodes().await;
    wait_for_state(&cluster, "following", false).await;
    stop_writers(&source, writers).await;
    source.run_sql("SET synchronous_commit = off; INSERT INTO notes VALUES (2)").unwrap();
    let database = cluster.run_json(&["database", "cutover", "shop"]).await;

    let expected = source.run_sql(CONTENTS_QUERY).unwrap();
    assert_eq!(cluster.run_sql("shop", CONTENTS_QUERY).await, expected);
    assert_eq!(cluster.run_sql("shop", "COMMIT PREPARED 'early'; SELECT id FROM notes ORDER BY id").await, "1\n2");
    assert_eq!(cluster.run_sql("shop", "\\connect other\nSELECT current_database()").await, "other");
    assert_eq!(cluster.run_sql("shop", STRUCTURE_CHECK).await, "0");
    let count_slots = "SELECT count(*) FROM pg_replication_slots";
    wait_until("the source has no slot", async || source.run_sql(count_slots).unwrap() == "0").await;

    cluster.run_sql("shop", "UPDATE pgbench_accounts SET abalance = 0 WHERE aid % 10 = 0").await;
    let updated = cluster.run_sql("shop", CONTENTS_QUERY).await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", CONTENTS_QUERY).await, updated);
    cluster.run_json(&["branch", "create", "shop/first", "--at", &get_text(&database["oldest_restorable_time"])]).await;
    assert_eq!(cluster.run_sql("shop/first", CONTENTS_QUERY).await, expected);
    let source_lsn = source.run_sql("SELECT redo_lsn FROM pg_control_checkpoint()").unwrap();
    cluster.expect_failure(3, &["branch", "create", "shop/torn", "--at-lsn", &source_lsn]).await;
}

/// Each leaves the source as the next round expects it, and changes files that the copy may have read or not.
const FILE_CHANGES: &[&str] = &[
    "CREATE DATABASE copied STRATEGY file_copy; CREATE DATABASE logged STRATEGY wal_log; \
    DROP DATABASE IF EXISTS kept; ALTER DATABASE copied RENAME TO kept; DROP DATABASE logged",
    "CREATE TABLE fresh AS SELECT generate_series(1, 20000) AS id; CREATE INDEX ON fresh (id); \
    DROP TABLE IF EXISTS replaced; ALTER TABLE fresh RENAME TO replaced; VACUUM FULL replaced",
    "CREATE TABLE IF NOT EXISTS resized (id int PRIMARY KEY); INSERT INTO resized SELECT generate_series(1, 20000) \
    ON CONFLICT DO NOTHING; VACUUM resized; DELETE FROM resized WHERE id > 100; VACUUM resized; CHECKPOINT",
    "BEGIN; SELECT FROM pgbench_accounts WHERE aid < 500 FOR SHARE; SAVEPOINT s; \
    UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid < 500; PREPARE TRANSACTION 'round'; \
    CHECKPOINT; COMMIT PREPARED 'round'",
];

#[tokio::test]
async fn files_that_change_during_the_copy_end_as_on_the_source() {
    let cluster = TestCluster::start().await;
    let source = Arc::new(start_source(&[]));
    // The changes repeat until this is dropped, also by a panic.
    let copy_in_progress = Arc::new(());
    let start_changes = |script: &'static &str| {
        let source = source.clone();
        let copy_in_progress = Arc::downgrade(&copy_in_progress);
        tokio::task::spawn_blocking(move || {
            loop {
                source.run_sql(script).unwrap();
                if copy_in_progress.strong_count() == 0 {
                    break;
                }
            }
        })
    };
    let changes: Vec<_> = FILE_CHANGES.iter().map(start_changes).collect();
    cluster.run_json(&["database", "import", "shop", "--from", &source.get_uri(), "--cache-size=32MB"]).await;
    drop(copy_in_progress);
    futures::future::try_join_all(changes).await.unwrap();
    cluster.run_json(&["database", "cutover", "shop"]).await;

    let query = format!(
        "{CONTENTS_QUERY}; SELECT count(*), sum(id) FROM replaced UNION ALL SELECT count(*), sum(id) FROM resized;
        SELECT datname, datconnlimit FROM pg_database ORDER BY 1; TABLE pg_prepared_xacts;
        \\connect kept\nSELECT count(*) FROM pg_class"
    );
    assert_eq!(cluster.run_sql("shop", &query).await, source.run_sql(&query).unwrap());
    check_cold_branch(&cluster, "shop/main", "shop/cold", "postgres").await;
}

#[tokio::test]
async fn import_survives_a_crash_of_its_source_and_cuts_over_after_a_clean_shutdown() {
    let cluster = TestCluster::start().await;
    let source = start_source(&["--no-data-checksums"]);
    source
        .run_sql("CREATE ROLE \"odd 'name\" SUPERUSER LOGIN; CREATE UNLOGGED TABLE scratch AS SELECT 1 AS id")
        .unwrap();
    let uri = format!(
        "postgresql:///postgres?user=odd%20%27name&host={}&port={}",
        source.get_directory().display(),
        source.get_port()
    );
    let import =
        cluster.run_json(&["database", "import", "shop", "--from", &uri, "--cache-size=32MB", "--shards=2"]).await;
    assert_eq!(import["unlogged_relation_count"], 1);

    source.stop_server(StopMode::Immediate).unwrap();
    wait_for_state(&cluster, "following", true).await;
    start_server(&source);
    run_command(source.build_client_command("pgbench").arg("--transactions=500")).unwrap();
    wait_for_state(&cluster, "following", false).await;
    let expected = source.run_sql(CONTENTS_QUERY).unwrap();
    source.stop_server(StopMode::Fast).unwrap();
    cluster.run_json(&["database", "cutover", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", CONTENTS_QUERY).await, expected);
    assert_eq!(cluster.run_sql("shop", "SELECT current_user, count(*) FROM scratch").await, "odd 'name|0");
}

#[tokio::test]
async fn failed_cutover_is_not_finished_unnoticed_without_the_later_commits() {
    let cluster = TestCluster::start().await;
    let source = start_source(&["--wal-segsize=16"]);
    source.run_sql("CREATE DATABASE seed").unwrap();
    source
        .run_sql("CREATE TABLE notes (id int); BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION 'early'")
        .unwrap();
    let uri = source.get_uri();
    let import = ["database", "import", "shop", "--from", &uri, "--cache-size=32MB", "--set=min_wal_size=2MB"];
    // Only a server with the source's larger WAL segments refuses this value.
    assert!(cluster.expect_failure(2, &import).await.contains("min_wal_size"));
    cluster.run_json(&import[..6]).await;

    // The cutover rebuilds this index after it has stopped following, and fails while the file is absent.
    let directory = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&directory, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let path = directory.path().join("required");
    std::fs::write(&path, "").unwrap();
    let create_index = format!(
        "CREATE FUNCTION read_file(int) RETURNS text IMMUTABLE RETURN pg_read_file('{}'); CREATE TABLE items AS SELECT 1 id; \
         CREATE INDEX ON items USING brin (read_file(id))",
        path.display()
    );
    run_client_program("psql", &["-X", "-d", &format!("{uri}?dbname=seed"), "-c", &create_index]).await;
    source.run_sql("CREATE DATABASE copy TEMPLATE seed").unwrap();
    std::fs::remove_file(&path).unwrap();
    assert!(cluster.expect_failure(1, &["database", "cutover", "shop"]).await.contains("required"));
    assert_eq!(cluster.run_json(&["database", "list"]).await, serde_json::json!([]));

    std::fs::write(&path, "").unwrap();
    source.run_sql("INSERT INTO notes VALUES (2)").unwrap();
    let cutover = ["database", "cutover", "shop", "--set=min_wal_size=96MB", "--force"];
    assert!(cluster.expect_failure(3, &cutover[..4]).await.contains("--force"));
    cluster.run_json(&cutover).await;
    assert_eq!(cluster.run_sql("shop", "COMMIT PREPARED 'early'; TABLE notes").await, "1");
    wait_until("the setting applies", async || cluster.run_sql("shop", "SHOW min_wal_size").await == "96MB").await;
}

#[tokio::test]
async fn cutover_whose_server_cannot_start_is_finished_with_force_and_another_setting() {
    let cluster = TestCluster::start().await;
    let source = start_source(&[]);
    source
        .run_sql("CREATE TABLE notes (id int); BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION 'early'")
        .unwrap();
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/extensions/failing_library.c");
    let library = compile_server_library(&source_path, directory.path());
    let setting = format!("--set=shared_preload_libraries={}", library.display());
    cluster.run_json(&["database", "import", "shop", "--from", &source.get_uri(), "--cache-size=32MB", &setting]).await;
    let message = cluster.expect_failure(1, &["database", "cutover", "shop"]).await;
    assert!(message.contains("failing_library found a prepared transaction"), "{message}");
    assert_eq!(cluster.run_json(&["database", "list"]).await, serde_json::json!([]));

    source.run_sql("INSERT INTO notes VALUES (2)").unwrap();
    let cutover = ["database", "cutover", "shop", "--set=shared_preload_libraries=", "--force"];
    assert!(cluster.expect_failure(3, &cutover[..4]).await.contains("--force"));
    cluster.run_json(&cutover).await;
    assert_eq!(cluster.run_sql("shop", "COMMIT PREPARED 'early'; TABLE notes").await, "1");
}

#[tokio::test]
async fn cutover_of_an_earlier_releases_import_needs_force() {
    let cluster = TestCluster::start().await;
    let source = start_source(&[]);
    cluster.run_json(&["database", "import", "shop", "--from", &source.get_uri(), "--cache-size=32MB"]).await;
    let remove_field = |import: &mut ImportRecord| {
        let mut value = serde_json::to_value(&*import).unwrap();
        value.as_object_mut().unwrap().remove("has_all_repairs").unwrap();
        *import = serde_json::from_value(value).unwrap();
        Ok(())
    };
    cluster.open_metadata().update_record(&"shop".to_owned(), remove_field).await.unwrap();
    assert!(cluster.expect_failure(3, &["database", "cutover", "shop"]).await.contains("cancel-import"));
    cluster.run_json(&["database", "cutover", "shop", "--force"]).await;
}

#[tokio::test]
async fn unusable_source_is_refused_and_a_failed_import_leaves_nothing() {
    let cluster = TestCluster::start().await;
    let source = start_source(&["--data-checksums"]);
    let uri = source.get_uri();
    let import = ["database", "import", "shop", "--from", &uri, "--cache-size=32MB", "--cutover"];
    cluster.expect_failure(2, &["database", "import", "shop", "--from", "mysql://example"]).await;
    source.run_sql("SET allow_in_place_tablespaces = on; CREATE TABLESPACE extra LOCATION ''").unwrap();
    assert!(cluster.expect_failure(3, &import).await.contains("extra"));
    source.run_sql("DROP TABLESPACE extra; CREATE TABLE damaged AS SELECT 1 AS id").unwrap();

    let path = source.get_data_directory().join(source.run_sql("SELECT pg_relation_filepath('damaged')").unwrap());
    source.stop_server(StopMode::Fast).unwrap();
    let mut page = std::fs::read(&path).unwrap();
    page[4000] ^= 1;
    std::fs::write(&path, page).unwrap();
    start_server(&source);
    assert!(cluster.expect_failure(1, &import).await.contains("checksum"));
    assert_eq!(cluster.run_json(&["database", "list"]).await, serde_json::json!([]));
    cluster.expect_failure(3, &["database", "cutover", "shop"]).await;

    source.run_sql("DROP TABLE damaged").unwrap();
    cluster.run_json(&import).await;
    assert_eq!(cluster.run_sql("shop", CONTENTS_QUERY).await, source.run_sql(CONTENTS_QUERY).unwrap());
    cluster.expect_failure(3, &import).await;

    cluster.run_json(&["database", "import", "copy", "--from", &uri]).await;
    cluster.run_json(&["database", "cancel-import", "copy"]).await;
    assert_eq!(cluster.run_json(&["database", "list-imports"]).await, serde_json::json!([]));
    let count_slots = "SELECT count(*) FROM pg_replication_slots";
    wait_until("the source has no slot", async || source.run_sql(count_slots).unwrap() == "0").await;
}
