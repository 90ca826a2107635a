//! Stock PostgreSQL in a temporary directory, as an oracle or a baseline.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use branchline_types::{Error, Result, ResultExt, Secret};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    CleanupGuard, PostgresInstallation, create_postgres_temp_directory, generate_secret, install_postgres,
    reserve_ports, run_command, transfer_to_postgres_user,
};

const START_TIMEOUT: Duration = Duration::from_secs(300);
const START_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Index of the status line in `postmaster.pid` (`LOCK_FILE_LINE_PM_STATUS`, counted from zero).
const STATUS_LINE_INDEX: usize = 7;
/// `server.pid` exists only while this process has a running postmaster, unlike a copied `postmaster.pid`.
const CLEANUP_SCRIPT: &str = r#"kill -QUIT "$(cat "$0/server.pid")" && sleep 2; rm -rf "$0""#;

#[derive(Clone, Copy, Debug)]
pub enum StopMode {
    /// Writes a shutdown checkpoint.
    Fast,
    /// Stops as in a crash.
    Immediate,
}

/// A server on loopback with the superuser `postgres`. It is stopped and deleted on drop, or when this process dies.
pub struct StockServer {
    installation: PostgresInstallation,
    directory: PathBuf,
    port: u16,
    password: Secret,
    postmaster: Mutex<Option<Child>>,
    _cleanup: CleanupGuard,
}

impl StockServer {
    /// Initializes and starts a server of the pinned release.
    pub fn start_new(settings: &[(&str, &str)]) -> Result<Self> {
        let server = Self::create(install_postgres()?)?;
        server.run_initdb(&[])?;
        server.start_server(settings)?;
        Ok(server)
    }

    /// Creates a stopped server with an empty data directory.
    pub fn create(installation: PostgresInstallation) -> Result<Self> {
        let directory = create_postgres_temp_directory()?.keep();
        let cleanup =
            CleanupGuard::spawn(&["/bin/sh".as_ref(), "-c".as_ref(), CLEANUP_SCRIPT.as_ref(), directory.as_ref()])?;
        let port = reserve_ports(&directory, 1)?[0];
        let server = Self {
            installation,
            directory,
            port,
            password: generate_secret(),
            postmaster: Mutex::new(None),
            _cleanup: cleanup,
        };
        std::os::unix::fs::DirBuilderExt::mode(&mut fs::DirBuilder::new(), 0o700)
            .create(server.get_data_directory())?;
        fs::write(server.directory.join("password"), server.password.expose_value())?;
        transfer_to_postgres_user(&server.directory)?;
        Ok(server)
    }

    /// Runs `initdb` with 1 MB WAL segments and UTF-8. `extra_arguments` override those defaults.
    pub fn run_initdb(&self, extra_arguments: &[&str]) -> Result<()> {
        let mut command = self.installation.build_command_without_fork("initdb");
        command.args(["--username=postgres", "--auth-local=trust", "--auth-host=scram-sha-256", "--no-sync"]);
        command.args(["--wal-segsize=1", "--encoding=UTF8", "--locale=C.UTF-8"]);
        command.arg("--pwfile").arg(self.directory.join("password")).arg("--pgdata").arg(self.get_data_directory());
        run_command(command.args(extra_arguments)).map(drop)
    }

    /// Returns when the server accepts connections, also as a hot standby. `settings` last until it stops.
    pub fn start_server(&self, settings: &[(&str, &str)]) -> Result<()> {
        self.start_with_environment(settings, Vec::new())
    }

    pub fn start_with_environment(&self, settings: &[(&str, &str)], environment: Vec<(&str, String)>) -> Result<()> {
        let mut postmaster = self.postmaster.lock();
        if postmaster.is_some() {
            return Err(Error::refused(format!("the server on port {} is already started", self.port)));
        }
        transfer_to_postgres_user(&self.directory)?;
        let log = File::options().create(true).append(true).open(self.directory.join("server.log"))?;
        // `LD_PRELOAD` must not apply to another program.
        let mut command = match environment.is_empty() {
            true => self.installation.build_command_without_fork("postgres"),
            false => self.installation.build_command("postgres"),
        };
        command.arg("-D").arg(self.get_data_directory()).arg("-k").arg(&self.directory);
        command.args(["-h", "127.0.0.1", "-p", &self.port.to_string()]).envs(environment);
        for (name, value) in settings {
            command.arg("-c").arg(format!("{name}={value}"));
        }
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let child = postmaster.insert(child.add_context(|| "starting postgres")?);
        fs::write(self.directory.join("server.pid"), child.id().to_string())?;
        let deadline = Instant::now() + START_TIMEOUT;
        while !self.is_accepting_connections(child.id()) {
            if child.try_wait()?.is_some() || Instant::now() > deadline {
                drop(postmaster);
                self.stop_server(StopMode::Immediate)?;
                return Err(Error::internal(format!("PostgreSQL did not start:\n{}", self.read_log()?)));
            }
            std::thread::sleep(START_POLL_INTERVAL);
        }
        Ok(())
    }

    fn is_accepting_connections(&self, postmaster_pid: u32) -> bool {
        let text = fs::read_to_string(self.get_data_directory().join("postmaster.pid")).unwrap_or_default();
        let lines: Vec<&str> = text.lines().map(str::trim).collect();
        matches!(lines.get(STATUS_LINE_INDEX), Some(&"ready")) && lines[0] == postmaster_pid.to_string()
    }

    /// Returns when the postmaster has exited. It does nothing if the server is stopped.
    pub fn stop_server(&self, mode: StopMode) -> Result<()> {
        let Some(mut child) = self.postmaster.lock().take() else { return Ok(()) };
        if child.try_wait()?.is_none() {
            let signal = match mode {
                StopMode::Fast => Signal::INT,
                StopMode::Immediate => Signal::QUIT,
            };
            kill_process(Pid::from_child(&child), signal).map_err(std::io::Error::from)?;
            child.wait()?;
        }
        Ok(fs::remove_file(self.directory.join("server.pid"))?)
    }

    pub fn get_installation(&self) -> &PostgresInstallation {
        &self.installation
    }

    /// Returns the parent of the data directory. It holds the Unix socket, on which connections are trusted.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn get_port(&self) -> u16 {
        self.port
    }

    /// The password is valid only in a data directory that `run_initdb` created.
    pub fn get_uri(&self) -> String {
        format!("postgresql://postgres:{}@127.0.0.1:{}/postgres", self.password.expose_value(), self.port)
    }

    /// Builds a command for a client program, such as `pgbench`, that connects to this server as the superuser.
    pub fn build_client_command(&self, program: &str) -> Command {
        let mut command = self.installation.build_command_without_fork(program);
        command.env("PGHOST", &self.directory).env("PGPORT", self.port.to_string()).env("PGUSER", "postgres");
        command
    }

    /// Runs a psql script in the database `postgres` until its first error, and returns its unaligned output.
    pub fn run_sql(&self, sql: &str) -> Result<String> {
        let mut script = tempfile::tempfile()?;
        script.write_all(sql.as_bytes())?;
        script.rewind()?;
        let mut command = self.build_client_command("psql");
        command.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
        Ok(run_command(command.stdin(script))?.trim().to_owned())
    }

    pub fn read_log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.directory.join("server.log"))?).into_owned())
    }
}

impl Drop for StockServer {
    fn drop(&mut self) {
        self.stop_server(StopMode::Immediate).ok();
    }
}
