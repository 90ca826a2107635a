//! Runs both oracles on another workload, such as PostgreSQL's regression suite or pgbench.
//!
//! `BRANCHLINE_REDO_WORKLOAD` is a shell command. It runs as the server's user, with the libpq variables set and the
//! server's programs in `PATH`. Without it, these tests do nothing.

use branchline_runtime::{StockServer, install_postgres, run_command};
use branchline_types::Result;

use crate::images::{check_images, record_with_images};
use crate::recording::Recording;
use crate::standby::check_against_standby;

const WORKLOAD_VARIABLE: &str = "BRANCHLINE_REDO_WORKLOAD";
const CUT_COUNT: u64 = 10;

fn run_shell_command(server: &StockServer, shell_command: &str) -> Result<()> {
    // An absolute program path is not resolved in the installation.
    let mut command = server.build_client_command("/bin/sh");
    command.env("PATH", format!("{}:/usr/bin:/bin", server.get_installation().get_prefix().join("bin").display()));
    println!("{}", run_command(command.current_dir(server.get_directory()).args(["-c", shell_command]))?);
    Ok(())
}

#[test]
fn external_workload_reproduces_the_primary() -> Result<()> {
    let Ok(command) = std::env::var(WORKLOAD_VARIABLE) else { return Ok(()) };
    let checker =
        check_images(&record_with_images(install_postgres()?, |server| run_shell_command(server, &command))?)?;
    println!("unchecked: {:?}", checker.list_unchecked_paths());
    Ok(())
}

#[test]
fn external_workload_equals_a_standby() -> Result<()> {
    let Ok(command) = std::env::var(WORKLOAD_VARIABLE) else { return Ok(()) };
    let run = |server: &StockServer| run_shell_command(server, &command);
    let recording =
        Recording::create(install_postgres()?, &["--no-data-checksums"], &[("full_page_writes", "off")], run)?;
    check_against_standby(&recording, CUT_COUNT)
}
