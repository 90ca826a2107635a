//! Acceptance of a PostgreSQL build. Any 18.x build that passes these checks may run, whatever its minor release.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use branchline_metadata::records::POSTGRES_MAJOR_VERSION;
use branchline_redo::{SELF_TEST_SQL, check_self_test_wal};
use branchline_runtime::{PostgresInstallation, install_postgres, run_command};
use branchline_shim_launcher::check_imports;
use branchline_types::{Error, Result, ResultExt};

use crate::blocking::run_blocking;
use crate::confinement::DATA_DIRECTORY_ALIAS;
use crate::directory::{DirectoryAllocator, ServerDirectory};

const SCRIPT_PATH: &str = "../self-test.sql";

pub struct Installations {
    /// For servers that name no installation.
    pub default: PostgresInstallation,
    directories: Arc<DirectoryAllocator>,
    accepted_programs: tokio::sync::Mutex<HashSet<(SystemTime, PathBuf)>>,
}

impl Installations {
    /// Without `default_directory`, the default is the pinned release.
    pub async fn new(default_directory: Option<&Path>, directories: Arc<DirectoryAllocator>) -> Result<Self> {
        let default = match default_directory {
            Some(path) => PostgresInstallation::open_directory(path)?,
            None => run_blocking(install_postgres).await?,
        };
        let installations = Self { default, directories, accepted_programs: Default::default() };
        if let Some(path) = default_directory {
            installations.open_installation(path).await?;
        }
        Ok(installations)
    }

    /// Checks the build, unless it has passed since its last modification.
    pub async fn open_installation(&self, directory: &Path) -> Result<PostgresInstallation> {
        let installation = PostgresInstallation::open_directory(directory)?;
        let path = installation.get_program_path("postgres");
        let program = (path.metadata()?.modified()?, path);
        let mut accepted_programs = self.accepted_programs.lock().await;
        if !accepted_programs.contains(&program) {
            let installation = installation.clone();
            let directory = self.directories.create_directory()?;
            run_blocking(move || check_installation(&installation, &directory)).await?;
            accepted_programs.insert(program);
        }
        Ok(installation)
    }
}

pub fn run_initdb(installation: &PostgresInstallation, directory: &ServerDirectory, options: &[String]) -> Result<()> {
    let mut command = installation.build_command("initdb");
    command.args(["--pgdata", DATA_DIRECTORY_ALIAS, "--auth=trust", "--no-sync"]).args(options);
    // Storage has its own checksums. The built-in collation provider sorts identically on every host, so a server can
    // move between C library versions without invalidating indexes.
    command.args(["--no-data-checksums", "--encoding=UTF8", "--locale=C.UTF-8", "--locale-provider=builtin"]);
    directory.run_program(command)
}

/// Blocks for about a second. `directory` is scratch space.
fn check_installation(installation: &PostgresInstallation, directory: &ServerDirectory) -> Result<()> {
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
        Some((major_version, _)) if major_version.parse() == Ok(POSTGRES_MAJOR_VERSION) => Ok(()),
        _ => Err(Error::refused(format!("{:?} is not a release of {POSTGRES_MAJOR_VERSION}", description.trim()))),
    }
}
