//! PostgreSQL's own regression and isolation suites. `BRANCHLINE_POSTGRES_SOURCE` names the source tree of the pinned
//! release.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use branchline_runtime::{create_postgres_temp_directory, install_postgres, run_command, transfer_to_postgres_user};

use crate::cold_branch::check_cold_branch;
use crate::harness::TestCluster;
use crate::server_library::compile_server_library;
use crate::written_pages::check_written_pages;

/// Holds every page that a suite writes.
const NORMAL_CACHE_SIZE: &str = "1GB";
const SOURCE_VARIABLE: &str = "BRANCHLINE_POSTGRES_SOURCE";

#[derive(Clone, Copy)]
struct Suite {
    directory: &'static str,
    driver: &'static str,
    schedule: &'static str,
    database: &'static str,
}

enum ConnectionKind {
    Direct,
    /// The backends also report their session state.
    Gateway,
}

const REGRESSION: Suite =
    Suite { directory: "regress", driver: "pg_regress", schedule: "parallel_schedule", database: "regression" };
const ISOLATION: Suite = Suite {
    directory: "isolation",
    driver: "pg_isolation_regress",
    schedule: "isolation_schedule",
    database: "isolation_regression",
};

/// Copies the suite's inputs, because the server reads some of them and its user may not reach the source tree.
fn prepare_inputs(source: &Path, suite: Suite, directory: &Path) {
    let mut copy = Command::new("cp");
    run_command(copy.arg("-R").arg(source.join("src/test").join(suite.directory).join(".")).arg(directory)).unwrap();
    compile_server_library(&source.join("src/test/regress/regress.c"), directory);
    fs::create_dir_all(directory.join("results")).unwrap();
    transfer_to_postgres_user(directory).unwrap();
}

async fn run_suite(suite: Suite, cache_size: &str, connection: ConnectionKind) {
    let source = PathBuf::from(std::env::var(SOURCE_VARIABLE).expect(SOURCE_VARIABLE));
    let directory = create_postgres_temp_directory().unwrap();
    prepare_inputs(&source, suite, directory.path());
    let cluster = TestCluster::start().await;
    let stock_default = "--set=allow_in_place_tablespaces=off";
    cluster.create_database("suite", &["--cache-size", cache_size, "--shards", "3", stock_default]).await;
    let uri = match connection {
        ConnectionKind::Direct => cluster.get_compute("suite").await.unwrap().direct_uri,
        ConnectionKind::Gateway => cluster.get_uri("suite").await,
    };
    let server: tokio_postgres::Config = uri.parse().unwrap();

    // The driver runs as the server's user, because some tests have both write to one file.
    let installation = install_postgres().unwrap();
    let mut driver = installation.build_command(&format!("../lib/pgxs/src/test/{}/{}", suite.directory, suite.driver));
    driver.current_dir(&directory).args(["--schedule", suite.schedule, "--host=127.0.0.1"]);
    driver.args(["--port", &server.get_ports()[0].to_string(), "--user", server.get_user().unwrap()]);
    driver.arg("--bindir").arg(installation.get_prefix().join("bin")).arg("--dlpath").arg(directory.path());
    driver.env("PGOPTIONS", server.get_options().unwrap_or_default());
    let output = driver.env("PGPASSWORD", str::from_utf8(server.get_password().unwrap()).unwrap()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    let differences = fs::read(directory.path().join("regression.diffs")).unwrap_or_default();
    assert!(output.status.success(), "{report}{:.40000}", String::from_utf8_lossy(&differences));
    eprintln!("{} passed {} tests", suite.driver, report.lines().filter(|line| line.starts_with("ok ")).count());
    if cache_size == NORMAL_CACHE_SIZE {
        check_written_pages(&cluster, "suite/main", "suite/stored", suite.database).await;
    }
    check_cold_branch(&cluster, "suite/main", "suite/cold", suite.database).await;
}

#[tokio::test]
async fn regression_suite_passes_with_a_normal_cache() {
    run_suite(REGRESSION, NORMAL_CACHE_SIZE, ConnectionKind::Direct).await;
}

#[tokio::test]
async fn regression_suite_passes_with_a_small_cache() {
    run_suite(REGRESSION, "16MB", ConnectionKind::Direct).await;
}

#[tokio::test]
async fn isolation_suite_passes_with_a_normal_cache() {
    run_suite(ISOLATION, NORMAL_CACHE_SIZE, ConnectionKind::Direct).await;
}

#[tokio::test]
async fn isolation_suite_passes_with_a_small_cache() {
    run_suite(ISOLATION, "16MB", ConnectionKind::Direct).await;
}

#[tokio::test]
async fn regression_suite_passes_through_a_gateway() {
    run_suite(REGRESSION, NORMAL_CACHE_SIZE, ConnectionKind::Gateway).await;
}
