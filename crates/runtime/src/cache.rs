//! The directory that holds installed programs, shared by all of a user's clusters.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use branchline_types::{Error, Result, ResultExt};

use crate::get_postgres_user;

/// The environment variable that overrides the location of installed programs.
pub const RUNTIME_DIRECTORY_VARIABLE: &str = "BRANCHLINE_RUNTIME_DIR";

/// The PostgreSQL user cannot read root's home directory.
const ROOT_CACHE_DIRECTORY: &str = "/var/cache/branchline";

/// Creates the cache directory if it is missing, and returns its canonical path.
pub(crate) fn open_cache_directory() -> Result<PathBuf> {
    let directory = match std::env::var_os(RUNTIME_DIRECTORY_VARIABLE).filter(|value| !value.is_empty()) {
        Some(directory) => PathBuf::from(directory),
        None if get_postgres_user().is_some() => PathBuf::from(ROOT_CACHE_DIRECTORY),
        None => dirs::cache_dir()
            .ok_or_else(|| Error::invalid_input(format!("no home directory: set {RUNTIME_DIRECTORY_VARIABLE}")))?
            .join("branchline"),
    };
    let create_directory = || {
        fs::create_dir_all(&directory)?;
        let mode = directory.metadata()?.permissions().mode();
        if get_postgres_user().is_some() && mode & 0o001 == 0 {
            fs::set_permissions(&directory, Permissions::from_mode(mode | 0o011))?;
        }
        directory.canonicalize()
    };
    create_directory().add_context(|| {
        format!("cannot create {} (set {RUNTIME_DIRECTORY_VARIABLE} to a writable directory)", directory.display())
    })
}

/// Waits for an exclusive lock, which ends when the file is dropped or the process dies.
pub(crate) fn lock_file(path: &Path) -> Result<File> {
    File::create(path).and_then(|file| file.lock().map(|()| file)).add_context(|| format!("locking {}", path.display()))
}
