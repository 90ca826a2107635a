//! Compares each page that PostgreSQL has written with storage's version of it.
//!
//! Stock PostgreSQL saves the real page at a checkpoint, which hides imperfect WAL. Here the page cache keeps the written
//! pages, so it must hold the whole database, and a base backup reads them. A new branch's backup reads storage.

use branchline_postgres_format::{Page, PageHeader, RelationPath, ResourceManager};
use branchline_redo::compare_written_page;
use branchline_types::{Key, Lsn, PAGE_SIZE};
use tempfile::TempDir;

use crate::cold_branch::{run_client_program, select_database};
use crate::harness::{TestCluster, connect_to_uri, wait_until};

/// Free-space maps may be stale, and an unlogged relation has only its init fork in storage.
const FILES_QUERY: &str = "
    SELECT oid::regclass::text, coalesce((SELECT amname::text FROM pg_am WHERE oid = relam), 'sequence'), path
    FROM pg_class, unnest(CASE relpersistence WHEN 'p' THEN '{\"\", _vm}'::text[] WHEN 'u' THEN '{_init}' END) AS suffix,
        concat(pg_relation_filepath(oid), suffix) AS path
    WHERE pg_relation_filepath(oid) IS NOT NULL";

fn get_manager(access_method: &str) -> ResourceManager {
    match access_method {
        "btree" => ResourceManager::BTREE,
        "hash" => ResourceManager::HASH,
        "gin" => ResourceManager::GIN,
        "gist" => ResourceManager::GIST,
        "spgist" => ResourceManager::SPGIST,
        "brin" => ResourceManager::BRIN,
        "sequence" => ResourceManager::SEQUENCE,
        name if name.starts_with("heap") => ResourceManager::HEAP,
        _ => ResourceManager::GENERIC,
    }
}

async fn take_base_backup(cluster: &TestCluster, branch: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let uri = cluster.get_uri(branch).await;
    let path = directory.path().to_str().unwrap();
    let arguments = ["--dbname", &uri, "--pgdata", path, "--wal-method=none", "--checkpoint=fast", "--no-sync"];
    run_client_program("pg_basebackup", &arguments).await;
    directory
}

fn read_pages(backup: &TempDir, path: &str) -> Vec<Page> {
    std::fs::read(backup.path().join(path)).unwrap_or_default().as_chunks().0.to_vec()
}

/// Creates the branch `child`, and turns autovacuum off on `parent`. No client may be writing.
pub async fn check_written_pages(cluster: &TestCluster, parent: &str, child: &str, database: &str) {
    let parent_client = connect_to_uri(&select_database(&cluster.get_uri(parent).await, database)).await.unwrap();
    // Vacuum sets all-visible flags without changing the page's LSN.
    for statement in ["ALTER SYSTEM SET autovacuum = off", "SELECT pg_reload_conf()"] {
        parent_client.batch_execute(statement).await.unwrap();
    }
    let workers_query = "SELECT FROM pg_stat_activity WHERE backend_type LIKE 'autovacuum%'";
    wait_until("autovacuum has stopped", async || parent_client.query(workers_query, &[]).await.unwrap().is_empty())
        .await;
    let files = parent_client.query(FILES_QUERY, &[]).await.unwrap();
    let row = parent_client.query_one("SELECT pg_current_wal_insert_lsn()::text", &[]).await.unwrap();
    let start_lsn: Lsn = row.get::<_, &str>(0).parse().unwrap();
    let written_files = take_base_backup(cluster, parent).await;
    cluster.run_json(&["branch", "create", child, "--from", parent]).await;
    let stored_files = take_base_backup(cluster, child).await;

    let mut differences = Vec::new();
    let mut page_count = 0;
    for file in files {
        let (name, access_method, path): (&str, &str, &str) = (file.get(0), file.get(1), file.get(2));
        let (written_pages, mut stored_pages) = (read_pages(&written_files, path), read_pages(&stored_files, path));
        stored_pages.resize(written_pages.len(), [0; PAGE_SIZE]);
        for (block, (written, stored)) in (0..).zip(written_pages.into_iter().zip(stored_pages)) {
            // The queries of this check can prune catalogs on either branch.
            if written.get_lsn().max(stored.get_lsn()) > start_lsn {
                continue;
            }
            page_count += 1;
            let key = Key::for_page(RelationPath::parse(path.as_bytes()).unwrap().file, block);
            if let Err(error) = compare_written_page(get_manager(access_method), &key, stored, written) {
                differences.push(format!("{access_method} {name} ({path}, block {block}): {error}"));
            }
        }
    }
    assert!(page_count > 500, "page_count={page_count}");
    assert!(differences.is_empty(), "{} pages differ:\n{:.20000}", differences.len(), differences.join("\n"));
}

#[tokio::test]
async fn storage_has_the_pages_of_rewrites_copies_and_init_forks() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size", "1GB"]).await;
    let statements = r"CREATE DATABASE original; \connect original
        CREATE EXTENSION bloom;
        CREATE TABLE ranges (id serial); INSERT INTO ranges SELECT FROM generate_series(1, 20000);
        CREATE INDEX ON ranges USING brin (id) WITH (pages_per_range = 1); VACUUM FREEZE ranges;
        CREATE UNLOGGED TABLE loaded (id serial); INSERT INTO loaded DEFAULT VALUES; ALTER TABLE loaded SET LOGGED;
        CREATE SEQUENCE altered; SELECT nextval('altered'); ALTER SEQUENCE altered START WITH 5;
        CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, area box, tags int[]);
        CREATE INDEX ON scratch USING bloom (id); CREATE INDEX CONCURRENTLY ON scratch USING bloom (id);
        CREATE INDEX ON scratch USING hash (id); CREATE INDEX ON scratch USING brin (id);
        CREATE INDEX ON scratch USING gist (area); CREATE INDEX ON scratch USING spgist (area);
        CREATE INDEX ON scratch USING gin (tags);
        \connect postgres
        CREATE DATABASE copy TEMPLATE original";
    cluster.run_sql("shop", statements).await;
    for database in ["original", "copy"] {
        check_written_pages(&cluster, "shop/main", &format!("shop/stored-{database}"), database).await;
    }
}
