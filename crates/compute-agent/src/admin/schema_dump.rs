//! Runs `pg_dump` as one of the agent's sessions.

use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use branchline_compute_shared::AGENT_APPLICATION_NAME;
use branchline_runtime::{PostgresInstallation, get_postgres_user};
use branchline_types::{AGENT_OVERRIDE_USER, Error, Result};
use tokio::process::Command;

use super::{AdminSessions, SESSION_OPTIONS};

impl AdminSessions {
    pub async fn dump_schema(&self, installation: &PostgresInstallation, database: &str) -> Result<Vec<u8>> {
        let mut command = Command::from(installation.build_command("pg_dump"));
        command.args([
            "--schema-only",
            "--format=custom",
            "--encoding=UTF8",
            "--no-subscriptions",
            "--lock-wait-timeout=60s",
        ]);
        // The socket's path may exceed `sun_path`.
        command.current_dir(format!("/proc/self/fd/{}", self.socket_directory.as_raw_fd())).envs([
            ("PGHOST", "/proc/self/cwd"),
            ("PGPORT", &self.port.to_string()),
            ("PGUSER", AGENT_OVERRIDE_USER),
            ("PGDATABASE", database),
            ("PGAPPNAME", AGENT_APPLICATION_NAME),
            ("PGOPTIONS", SESSION_OPTIONS),
        ]);
        if get_postgres_user().is_some() {
            let owner = self.socket_directory.metadata()?;
            command.uid(owner.uid()).gid(owner.gid());
        }
        let output = command.kill_on_drop(true).output().await;
        let output = output.map_err(|error| {
            Error::refused(format!("cannot run {:?}: {error}", installation.get_program_path("pg_dump")))
        })?;
        if !output.status.success() {
            // If the server has failed, this error makes the caller try again.
            self.open_session().await?;
            return Err(Error::refused(format!("pg_dump failed: {}", String::from_utf8_lossy(&output.stderr).trim())));
        }
        Ok(output.stdout)
    }
}
