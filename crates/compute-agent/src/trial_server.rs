//! An empty stock server on which a configuration is tried. Only a start and a login show whether libraries load,
//! limits agree with each other, and memory can be allocated.

use std::net::Ipv4Addr;
use std::time::Duration;

use branchline_runtime::PostgresInstallation;
use branchline_shim_launcher::ENFORCED_SETTINGS;
use branchline_types::{Error, Result};
use tokio::time::timeout;

use crate::admin::AdminSessions;
use crate::blocking::run_blocking;
use crate::confinement::DATA_DIRECTORY_ALIAS;
use crate::directory::{DirectoryAllocator, ServerDirectory};
use crate::installation::run_initdb;
use crate::postmaster::Postmaster;
use crate::settings::{self, CONFIGURATION_PATH, Settings};

const TRIAL_TIMEOUT: Duration = Duration::from_secs(20);
const SUPERUSER: &str = "postgres";
/// It only names the Unix socket.
const PORT: u16 = 5432;
pub const VALIDATION_BUFFER_BYTES: u64 = 1 << 20;
/// The default `min_wal_size` of 80 MB must hold two segments.
const MAX_SEGMENT_BYTES_FOR_DEFAULTS: u32 = 32 << 20;
/// The server accepts no network connection, and writes nothing to the user's archive.
const TRIAL_SETTINGS: &[(&str, &str)] = &[("listen_addresses", ""), ("fsync", "off"), ("archive_mode", "off")];
/// The conditions under which the shim refuses to start, apart from `ENFORCED_SETTINGS`.
const SHIM_CHECK_SQL: &str = "DO $$ DECLARE name text; BEGIN
    IF current_setting('wal_level') = 'minimal' THEN RAISE 'wal_level is minimal'; END IF;
    FOR name IN SELECT rm_name FROM pg_get_wal_resource_managers() WHERE NOT rm_builtin LOOP
        RAISE 'page servers cannot replay the custom resource manager \"%\"', name;
    END LOOP;
END $$";

pub struct TrialServer {
    installation: PostgresInstallation,
    directory: ServerDirectory,
    shared_buffer_bytes: u64,
    wal_segment_bytes: u32,
}

impl TrialServer {
    pub async fn create(
        directories: &DirectoryAllocator,
        installation: PostgresInstallation,
        shared_buffer_bytes: u64,
        wal_segment_bytes: u32,
    ) -> Result<Self> {
        let directory = directories.create_directory()?;
        let user_id = directories.allocate_user_id();
        run_blocking(move || {
            let options = [format!("--username={SUPERUSER}"), format!("--wal-segsize={}", wal_segment_bytes >> 20)];
            run_initdb(&installation, &directory, &options)?;
            settings::write_configuration(&directory, &Settings::new())?;
            let directory = directory.assign_user(user_id);
            directory.transfer_ownership()?;
            Ok(Self { installation, directory, shared_buffer_bytes, wal_segment_bytes })
        })
        .await
    }

    /// All supported builds have the same format of the data directory.
    pub fn replace_installation(self, installation: PostgresInstallation) -> Self {
        Self { installation, ..self }
    }

    /// Like `check_exact_configuration`, with defaults that suit any segment size.
    pub async fn check_configuration(&self, configuration: &[u8]) -> Result<()> {
        let megabytes = 2 * (self.wal_segment_bytes >> 20);
        let defaults = format!("min_wal_size = {megabytes}MB\nmax_wal_size = {megabytes}MB\n");
        self.check_exact_configuration(&[defaults.as_bytes(), configuration].concat()).await
    }

    /// Returns `InvalidInput` unless a server with `configuration` starts and accepts a login.
    async fn check_exact_configuration(&self, configuration: &[u8]) -> Result<()> {
        let check_server = |admin: AdminSessions| async move {
            admin.check_client_login().await?;
            admin.execute_statements(SHIM_CHECK_SQL).await
        };
        let result = self.run_check(configuration, check_server).await?;
        result.map_err(|error| Error::invalid_input(format!("invalid settings: {}", extract_causes(&error.message))))
    }

    /// Runs `check` on a server with `configuration`. The inner error is that of the server or of `check`.
    pub async fn run_check<T, F: Future<Output = Result<T>>>(
        &self,
        configuration: &[u8],
        check: impl FnOnce(AdminSessions) -> F,
    ) -> Result<Result<T>> {
        self.directory.write_file(CONFIGURATION_PATH, configuration)?;
        let mut command = self.installation.build_command("postgres");
        command.args(["-D", DATA_DIRECTORY_ALIAS]);
        let overrides = [ENFORCED_SETTINGS, TRIAL_SETTINGS].concat();
        let address = Ipv4Addr::LOCALHOST.into();
        settings::add_managed_settings(&mut command, address, PORT, self.shared_buffer_bytes, &overrides);
        let admin = AdminSessions::new(self.directory.open_socket_directory()?, PORT, SUPERUSER.into());
        let postmaster = Postmaster::spawn(command, &self.directory, None, None).await?;
        let check_server = async {
            postmaster.wait_until_ready().await?;
            check(admin).await
        };
        let build_timeout_error = |_| Error::unavailable(format!("PostgreSQL did not start in {TRIAL_TIMEOUT:?}"));
        let result = timeout(TRIAL_TIMEOUT, check_server).await.map_err(build_timeout_error).flatten();
        postmaster.terminate_processes().await;
        Ok(result)
    }
}

/// Returns `InvalidInput` if Branchline manages one of `user_settings`, or a server with them cannot serve clients.
pub async fn validate_settings(
    directories: &DirectoryAllocator,
    installation: &PostgresInstallation,
    user_settings: &Settings,
    wal_segment_bytes: u32,
) -> Result<()> {
    if user_settings.is_empty() && wal_segment_bytes <= MAX_SEGMENT_BYTES_FOR_DEFAULTS {
        return Ok(());
    }
    let configuration = settings::format_configuration(user_settings)?;
    let server =
        TrialServer::create(directories, installation.clone(), VALIDATION_BUFFER_BYTES, wal_segment_bytes).await?;
    server.check_exact_configuration(configuration.as_bytes()).await
}

/// Reduces PostgreSQL's log to its errors about settings, or returns all of `output` if it has none.
fn extract_causes(output: &str) -> String {
    let messages =
        output.lines().filter_map(|line| line.strip_prefix("postgres: ").or_else(|| Some(line.split_once(":  ")?.1)));
    let causes = messages.filter(|message| !message.contains("configuration file"));
    let causes: Vec<_> = causes.map(|cause| cause.rsplit_once(" in file ").map_or(cause, |(text, _)| text)).collect();
    if causes.is_empty() { output.to_owned() } else { causes.join("; ") }
}
