//! PostgreSQL's configuration. From lowest to highest priority: Branchline's defaults, the database's settings,
//! `ALTER SYSTEM`, and the managed settings, which go on the command line.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::process::Command;

pub use branchline_compute_shared::{AUTO_CONFIGURATION_PATH, CONFIGURATION_PATH};
use branchline_compute_shared::{EARLY_RELEASE_SETTING, PIPELINED_COMMIT_SETTING, append_checksum, strip_checksum};
use branchline_shim_launcher::ENFORCED_SETTINGS;
use branchline_types::{ALLOWED_EXTENSIONS_SETTING, Error, PAGE_SIZE, Result};

use crate::directory::{SOCKET_DIRECTORY, ServerDirectory};

pub type Settings = BTreeMap<String, String>;

const DEFAULT_SETTINGS: [(&str, &str); 17] = [
    ("max_connections", "400"),
    ("max_prepared_transactions", "50"),
    // The automatic size is at most one WAL segment.
    ("wal_buffers", "4MB"),
    // Reads are network round trips, which a deep queue overlaps.
    ("effective_io_concurrency", "64"),
    ("maintenance_io_concurrency", "64"),
    // With `io_method=sync` a process uses one I/O handle at a time, and every start initializes all of them.
    ("io_max_concurrency", "4"),
    // The shim keeps these segments in the server's memory. After a crash nothing would delete them from /dev/shm.
    ("dynamic_shared_memory_type", "mmap"),
    // These are the only tablespaces in storage, and a standby refuses to start with them otherwise.
    ("allow_in_place_tablespaces", "on"),
    // Ends the transactions of a gateway whose machine is lost, which hold locks and delay swaps.
    ("tcp_keepalives_idle", "30"),
    ("tcp_keepalives_interval", "5"),
    ("timezone", "UTC"),
    ("log_timezone", "UTC"),
    ("default_text_search_config", "pg_catalog.english"),
    // The agent's log adds the time and the branch.
    ("log_line_prefix", "[%p] "),
    ("log_checkpoints", "off"),
    ("checkpoint_warning", "0"),
    // Otherwise pg_cron connects to the port that the server had when the job was created, and each server has its own.
    ("cron.use_background_workers", "on"),
];

/// Names that the agent sets or that would detach a server from it, besides the shim's `ENFORCED_SETTINGS`.
const RESERVED_NAMES: [&str; 18] = [
    "config_file",
    "data_directory",
    "external_pid_file",
    "hba_file",
    "hot_standby",
    "ident_file",
    "include",
    "include_dir",
    "include_if_exists",
    "listen_addresses",
    "port",
    "primary_conninfo",
    "primary_slot_name",
    "recovery_min_apply_delay",
    "restore_command",
    "shared_buffers",
    "ssl",
    "unix_socket_directories",
];
const RESERVED_PREFIXES: [&str; 2] = ["branchline.", "recovery_target"];

/// The socket directory is private, so trusting it admits only the agent and PostgreSQL's own operating-system user.
const LOCAL_HBA_RULES: &str = "local all all trust\n";
const CLIENT_HBA_RULES: &str = "host all all all scram-sha-256\nhost replication all all scram-sha-256\n";

fn is_managed(name: &str) -> bool {
    let key = name.to_ascii_lowercase();
    RESERVED_NAMES.contains(&&*key)
        || RESERVED_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
        || ENFORCED_SETTINGS.iter().any(|(enforced_name, _)| *enforced_name == key)
}

fn check_setting(name: &str, value: &str) -> Result<()> {
    let is_identifier = |part: &str| {
        part.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_')
            && part.chars().all(|character| character.is_ascii_alphanumeric() || character == '_')
    };
    let key = name.to_ascii_lowercase();
    let reason = if !name.split('.').all(is_identifier) {
        "is not a valid name"
    } else if value.contains('\0') {
        "has a NUL character in its value"
    } else if key == "shared_buffers" {
        "follows from the database's cache size"
    } else if key == "wal_level" && value.eq_ignore_ascii_case("minimal") {
        "must be replica or logical, because storage is built from the WAL"
    } else if key == PIPELINED_COMMIT_SETTING || key == EARLY_RELEASE_SETTING {
        if matches!(value, "on" | "off") {
            return Ok(());
        }
        "must be on or off"
    } else if key == ALLOWED_EXTENSIONS_SETTING {
        let is_name =
            |name: &str| name.trim().bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        if value.split(',').all(is_name) {
            return Ok(());
        }
        "must be a list of extension names, such as vector,postgis"
    } else if is_managed(name) {
        "is managed by Branchline"
    } else {
        return Ok(());
    };
    Err(Error::invalid_input(format!("setting {name:?} {reason}")))
}

fn format_setting(name: &str, value: &str) -> String {
    let value = value.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n").replace('\r', r"\r");
    format!("{name} = '{value}'\n")
}

pub fn format_configuration(user_settings: &Settings) -> Result<String> {
    user_settings.iter().try_for_each(|(name, value)| check_setting(name, value))?;
    let user_settings = user_settings.iter().map(|(name, value)| (name.as_str(), value.as_str()));
    Ok(DEFAULT_SETTINGS.into_iter().chain(user_settings).map(|(name, value)| format_setting(name, value)).collect())
}

pub fn write_settings(directory: &ServerDirectory, user_settings: &Settings) -> Result<()> {
    write_configuration_file(directory, CONFIGURATION_PATH, format_configuration(user_settings)?.as_bytes())
}

/// `path` is one of `CONFIGURATION_PATHS`.
pub fn write_configuration_file(directory: &ServerDirectory, path: &str, contents: &[u8]) -> Result<()> {
    directory.replace_file(path, &append_checksum(contents))
}

pub fn read_configuration_file(directory: &ServerDirectory, path: &str) -> Result<Vec<u8>> {
    let contents = strip_checksum(&directory.read_file(path)?).map(<[u8]>::to_vec);
    contents.ok_or_else(|| Error::unavailable(format!("the server's {path} does not match its checksum")))
}

/// Without `accepts_clients`, only the agent can log in.
pub fn write_login_rules(directory: &ServerDirectory, accepts_clients: bool) -> Result<()> {
    let client_rules = if accepts_clients { CLIENT_HBA_RULES } else { "" };
    directory.replace_file("pg_hba.conf", format!("{LOCAL_HBA_RULES}{client_rules}").as_bytes())
}

pub fn write_configuration(directory: &ServerDirectory, user_settings: &Settings) -> Result<()> {
    write_settings(directory, user_settings)?;
    write_login_rules(directory, true)?;
    directory.write_file("pg_ident.conf", b"")?;
    // The file must belong to the PostgreSQL user even if a standby's feed is the first to fill it.
    let overrides = directory.read_file_if_present(AUTO_CONFIGURATION_PATH)?.unwrap_or_default();
    write_configuration_file(directory, AUTO_CONFIGURATION_PATH, &overrides)
}

/// `line` is a line of either configuration file.
pub fn get_assigned_name(line: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(line.split(|byte| *byte == b' ').next().unwrap_or_default())
}

/// Returns `InvalidInput` if `line` assigns a managed setting, which `ALTER SYSTEM` can do for some.
pub fn check_assignment(line: &[u8]) -> Result<()> {
    match get_assigned_name(line) {
        name if is_managed(&name) && !name.starts_with("branchline.") => {
            Err(Error::invalid_input(format!("setting {name:?} is managed by Branchline")))
        }
        _ => Ok(()),
    }
}

pub fn add_managed_settings(
    command: &mut Command,
    listen_address: IpAddr,
    port: u16,
    shared_buffer_bytes: u64,
    extra_settings: &[(&str, &str)],
) {
    let settings = [
        ("listen_addresses", &*listen_address.to_string()),
        ("port", &port.to_string()),
        ("unix_socket_directories", SOCKET_DIRECTORY),
        ("shared_buffers", &(shared_buffer_bytes / PAGE_SIZE as u64).to_string()),
    ]
    .iter()
    .chain(extra_settings)
    .map(|(name, value)| format!("--{name}={value}"))
    .collect::<Vec<_>>();
    command.args(settings);
}

#[cfg(test)]
mod tests {
    use branchline_runtime::{StockServer, run_command};

    use super::*;

    #[test]
    fn values_reach_postgres_as_text() {
        let value = "it's \\' # not a comment\nfsync = off\r\n\\n 😀";
        let server = StockServer::start_new(&[]).unwrap();
        let configuration = format_configuration(&[("custom.text".into(), value.into())].into()).unwrap();
        std::fs::write(server.get_data_directory().join("postgresql.conf"), configuration).unwrap();
        let mut command = server.get_installation().build_command("postgres");
        let output = run_command(command.args(["-C", "custom.text", "-D"]).arg(server.get_data_directory())).unwrap();
        assert_eq!(output, format!("{value}\n"));
    }

    #[tokio::test]
    async fn reader_of_old_configuration_sees_all_of_it() {
        let parent = tempfile::tempdir().unwrap();
        let directory = ServerDirectory::create(parent.path()).unwrap();
        write_configuration(&directory, &[("timezone".into(), "Asia/Tokyo".into())].into()).unwrap();
        let paths = [CONFIGURATION_PATH, "pg_hba.conf"];
        let readers = paths.map(|path| (directory.open_file(path).unwrap(), directory.read_file(path).unwrap()));
        write_settings(&directory, &Settings::new()).unwrap();
        write_login_rules(&directory, false).unwrap();
        for (file, expected) in readers {
            assert_eq!(std::io::read_to_string(file).unwrap().into_bytes(), expected);
        }
    }

    #[test]
    fn malformed_and_managed_settings_are_refused() {
        for name in ["", "a b", "a\nfsync", "a..b", "1a", "include", "FSYNC", "Port", "branchline.read_only"] {
            assert!(check_setting(name, "1").is_err(), "{name:?} was accepted");
        }
        assert!(check_setting("wal_level", "Minimal").is_err());
        assert!(check_setting("work_mem", "1\0").is_err());
        assert_eq!(check_setting("pg_stat_statements.max", "100"), Ok(()));
    }
}
