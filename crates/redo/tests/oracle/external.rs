//! Runs both oracles on another workload, such as PostgreSQL's regression suite or pgbench.
//!
//! `BRANCHLINE_REDO_WORKLOAD` is a shell command. It runs as the server's user, with the libpq variables set and the
//! server's programs in `PATH`. The default is a short run of pgbench.

use branchline_runtime::{StockServer, install_postgres, run_command};
use branchline_types::Result;

use crate::images::{check_images, record_with_images};
use crate::recording::Recording;
use crate::standby::check_against_standby;

const WORKLOAD_VARIABLE: &str = "BRANCHLINE_REDO_WORKLOAD";
const DEFAULT_WORKLOAD: &str = "pgbench --initialize --quiet && pgbench --client=4 --transactions=250";
const CUT_COUNT: u64 = 10;

fn run_workload(server: &StockServer) -> Result<()> {
    let shell_command = std::env::var(WORKLOAD_VARIABLE).unwrap_or(DEFAULT_WORKLOAD.into());
    // An absolute program path is not resolved in the installation.
    let mut command = server.build_client_command("/bin/sh");
    command.env("PATH", format!("{}:/usr/bin:/bin", server.get_installation().get_prefix().join("bin").display()));
    println!("{}", run_command(command.current_dir(server.get_directory()).args(["-c", &shell_command]))?);
    Ok(())
}

#[test]
fn external_workload_reproduces_the_primary() -> Result<()> {
    let checker = check_images(&record_with_images(install_postgres()?, run_workload)?)?;
    println!("unchecked: {:?}", checker.list_unchecked_paths());
    Ok(())
}

#[test]
fn external_workload_equals_a_standby() -> Result<()> {
    let recording =
        Recording::create(install_postgres()?, &["--no-data-checksums"], &[("full_page_writes", "off")], run_workload)?;
    check_against_standby(&recording, CUT_COUNT)
}
