//! Acceptance of a PostgreSQL build. Any 18.x build that passes these checks may run, whatever its minor release.

use branchline_redo::{SELF_TEST_SQL, check_self_test_wal};
use branchline_runtime::{PostgresInstallation, run_command};
use branchline_shim_launcher::check_imports;
use branchline_types::{Error, Result, ResultExt};

use crate::directory::ServerDirectory;
use crate::initialize::run_initdb;
use crate::postmaster::DATA_DIRECTORY_ALIAS;

const SUPPORTED_MAJOR_VERSION: &str = "18";
const SCRIPT_PATH: &str = "../self-test.sql";

/// Blocks for about a second. `directory` is scratch space.
pub fn check_installation(installation: &PostgresInstallation, directory: &ServerDirectory) -> Result<()> {
    let check = || {
        check_major_version(&run_command(installation.build_command("postgres").arg("--version"))?)?;
        check_imports(&installation.get_program_path("postgres"))?;
        run_redo_self_test(installation, directory)
    };
    check().add_context(|| format!("PostgreSQL in {} cannot be used", installation.get_prefix().display()))
}

/// Has the build write WAL with an image of each changed page, and compares Branchline's redo with those images.
fn run_redo_self_test(installation: &PostgresInstallation, directory: &ServerDirectory) -> Result<()> {
    run_initdb(installation, directory, &["--username=postgres".to_owned()])?;
    let start_lsn = directory.read_control_file()?.checkpoint_lsn;
    directory.write_file(SCRIPT_PATH, SELF_TEST_SQL.as_bytes())?;
    let mut command = installation.build_command("postgres");
    command.args(["--single", "-D", DATA_DIRECTORY_ALIAS, "--wal_consistency_checking=all", "--fsync=off"]);
    command.args(["--wal_keep_size=1GB", "--exit_on_error=on", "postgres"]).stdin(directory.open_file(SCRIPT_PATH)?);
    directory.run_program(command)?;
    let control = directory.read_control_file()?;
    let wal = directory.read_wal(&control, start_lsn)?;
    check_self_test_wal(&wal, start_lsn, control.checkpoint_lsn, control.segment_size)
}

/// `description` is like `postgres (PostgreSQL) 18.6 (Debian 18.6-1)`.
fn check_major_version(description: &str) -> Result<()> {
    match description.split_whitespace().nth(2).and_then(|version| version.split_once('.')) {
        Some((SUPPORTED_MAJOR_VERSION, _)) => Ok(()),
        _ => Err(Error::refused(format!("{:?} is not a release of {SUPPORTED_MAJOR_VERSION}", description.trim()))),
    }
}
