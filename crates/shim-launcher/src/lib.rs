//! Embeds the shim, and prepares a stock `postgres` command to run with it.
//!
//! A build that passes [`check_imports`] reaches file contents only through functions that the shim replaces. A
//! command from [`configure_command`] either starts with the shim and its settings, or fails.
//!
//! ```no_run
//! # fn start(server: &branchline_compute_shared::SharedServer) -> branchline_types::Result<()> {
//! let program = std::path::Path::new("/usr/lib/postgresql/18/bin/postgres");
//! branchline_shim_launcher::check_imports(program)?;
//! let mut command = std::process::Command::new(program);
//! command.current_dir("server/data").args(["-D", "."]);
//! branchline_shim_launcher::configure_command(&mut command, server)?;
//! # Ok(()) }
//! ```

mod imports;

use std::fs;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

pub use branchline_compute_shared::ENFORCED_SETTINGS;
use branchline_compute_shared::{DESCRIPTORS_VARIABLE, SHARED_DIRECTORY_NAME, SHIM_LIBRARY_NAME, SharedServer};
use branchline_types::{Result, ResultExt};
pub use imports::check_imports;

static LIBRARY: &[u8] = include_bytes!(env!("SHIM_LIBRARY_PATH"));

fn write_library(directory: &Path) -> Result<PathBuf> {
    let library_path = directory.join(SHIM_LIBRARY_NAME);
    // A server that ran in this directory before may still have the old file mapped.
    if !library_path.exists() {
        fs::write(&library_path, LIBRARY)
            .and_then(|()| fs::set_permissions(&library_path, fs::Permissions::from_mode(0o555)))
            .add_context(|| format!("writing {}", library_path.display()))?;
    }
    Ok(library_path)
}

fn has_library_contents(path: &Path) -> bool {
    let Ok(mut file) = fs::File::open(path) else { return false };
    let mut buffer = [0; 64 << 10];
    LIBRARY.chunks(buffer.len()).all(|expected| {
        let actual = &mut buffer[..expected.len()];
        file.read_exact(actual).is_ok() && actual == expected
    })
}

/// Gives `server` a hard link to one copy of the shim in `host_directory`, so that servers share its pages. The link must
/// not be transferred to the server's user. Without it, [`configure_command`] writes a copy.
pub fn link_library(host_directory: &Path, server: &SharedServer) -> Result<()> {
    static HOST_COPY_LOCK: Mutex<()> = Mutex::new(());
    let _guard = HOST_COPY_LOCK.lock();
    let host_path = host_directory.join(SHIM_LIBRARY_NAME);
    if !has_library_contents(&host_path) {
        if host_path.exists() {
            fs::remove_file(&host_path)?;
        }
        write_library(host_directory)?;
    }
    Ok(fs::hard_link(host_path, server.get_directory().join(SHIM_LIBRARY_NAME))?)
}

/// Makes `command` load the shim, and appends the enforced settings to its arguments.
///
/// `command` must execute `postgres` itself, because no other program can load the shim. Its working directory must be
/// the data directory, whose sibling is the server's shared directory. It must inherit the descriptors of `server`.
pub fn configure_command(command: &mut Command, server: &SharedServer) -> Result<()> {
    write_library(server.get_directory())?;
    // A relative path needs no access to the ancestors, and has none of the spaces and colons that split `LD_PRELOAD`.
    command.env("LD_PRELOAD", format!("../{SHARED_DIRECTORY_NAME}/{SHIM_LIBRARY_NAME}"));
    for (name, value) in ENFORCED_SETTINGS {
        command.arg("-c").arg(format!("{name}={value}"));
    }
    let numbers: Vec<_> = server.iterate_descriptors().map(|descriptor| descriptor.as_raw_fd().to_string()).collect();
    command.env(DESCRIPTORS_VARIABLE, numbers.join(","));
    Ok(())
}

/// Writes the shim to `directory`. Returns the environment in which `postgres` keeps its ordinary local files, and uses
/// the shim only for session state and socket loans. That tests a gateway without a cluster.
pub fn prepare_standalone_environment(directory: &Path) -> Result<Vec<(&'static str, String)>> {
    let library_path = write_library(directory)?;
    Ok(vec![("LD_PRELOAD", library_path.display().to_string()), (DESCRIPTORS_VARIABLE, "none".to_owned())])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheSizes {
    pub shared_buffer_bytes: u64,
    pub page_cache_bytes: u64,
}

/// Divides a server's cache budget. Most of it goes to the page cache, which the agent can fill and which also holds
/// most of the pages in `shared_buffers`.
pub fn split_cache_bytes(cache_bytes: u64) -> CacheSizes {
    let shared_buffer_bytes = cache_bytes / 4;
    CacheSizes { shared_buffer_bytes, page_cache_bytes: cache_bytes - shared_buffer_bytes }
}
