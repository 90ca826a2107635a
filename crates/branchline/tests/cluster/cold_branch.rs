//! Checks that storage reproduces a branch, by reading a new child of it with empty caches.

use branchline_runtime::install_postgres;
use tokio::process::Command;

use crate::harness::{TestCluster, capture_output};

const VISIBILITY_CHECK: &str = "
    SET client_min_messages = warning;
    CREATE EXTENSION IF NOT EXISTS pg_visibility;
    SELECT oid::regclass, problem FROM pg_class,
        LATERAL (SELECT pg_check_visible(oid) UNION ALL SELECT pg_check_frozen(oid)) AS problems (problem)
    WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p';
    SELECT oid::regclass, blkno FROM pg_class, pg_visibility(oid)
    WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p' AND all_visible AND NOT pd_all_visible;";

/// Runs one of PostgreSQL's client programs, which must succeed, and returns its output.
pub async fn run_client_program(program: &str, arguments: &[&str]) -> String {
    let path = install_postgres().unwrap().get_program_path(program);
    let output = capture_output(Command::new(path).args(arguments)).await;
    assert_eq!(output.exit_code, Some(0), "{program}: {}{}", output.stdout, output.stderr);
    output.stdout
}

/// Points a branch's URI to another PostgreSQL database.
pub fn select_database(uri: &str, database: &str) -> String {
    format!("{uri}{}dbname={database}", if uri.contains('?') { '&' } else { '?' })
}

/// A new server resumes each sequence after the values that the WAL reserved, so their positions are left out.
async fn dump_database(uri: &str) -> Vec<String> {
    let dump = run_client_program("pg_dump", &["--no-unlogged-table-data", "--restrict-key=test", uri]).await;
    dump.lines().filter(|line| !line.starts_with("SELECT pg_catalog.setval(")).map(str::to_owned).collect()
}

/// Compares the dumps of `database` on `parent` and on its new branch `child`, then checks the child's indexes,
/// tables and visibility maps.
pub async fn check_cold_branch(cluster: &TestCluster, parent: &str, child: &str, database: &str) {
    cluster.run_json(&["branch", "create", child, "--from", parent]).await;
    let parent_uri = select_database(&cluster.get_uri(parent).await, database);
    let child_uri = select_database(&cluster.get_uri(child).await, database);
    let (expected, actual) = tokio::join!(dump_database(&parent_uri), dump_database(&child_uri));
    assert_eq!(expected.iter().zip(&actual).find(|(left, right)| left != right), None, "the dumps differ");
    assert_eq!(expected.len(), actual.len(), "the dumps differ in length");
    run_client_program(
        "pg_amcheck",
        &["--install-missing", "--heapallindexed", "--parent-check", "--jobs=4", &child_uri],
    )
    .await;
    let problems = run_client_program("psql", &["-XqAt", "--command", VISIBILITY_CHECK, &child_uri]).await;
    assert_eq!(problems.trim(), "", "the visibility map is wrong");
}
