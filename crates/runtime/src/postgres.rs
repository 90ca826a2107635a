//! Stock PostgreSQL installations, and the unprivileged user that runs them.

use std::os::unix::fs::{MetadataExt, lchown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use branchline_types::{Error, Result, ResultExt};
use tempfile::TempDir;
use walkdir::WalkDir;

/// The user and group ID of `nobody` on Linux.
const NOBODY_ID: u32 = 65534;

/// A directory with stock PostgreSQL programs in `bin`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostgresInstallation {
    prefix: PathBuf,
}

impl PostgresInstallation {
    /// Accepts the directory that holds `bin/postgres`, or that `bin` directory itself.
    pub fn open_directory(directory: &Path) -> Result<Self> {
        let not_found = || Error::invalid_input(format!("{} does not contain bin/postgres", directory.display()));
        let directory = directory.canonicalize().map_err(|_| not_found())?;
        let prefix = if directory.ends_with("bin") { directory.parent().ok_or_else(not_found)? } else { &directory };
        if !prefix.join("bin/postgres").is_file() {
            return Err(not_found());
        }
        if !is_reachable_by_postgres_user(prefix) {
            return Err(Error::invalid_input(format!(
                "PostgreSQL runs as the user nobody, who lacks search permission on {} or one of its parents",
                prefix.display()
            )));
        }
        Ok(Self { prefix: prefix.to_owned() })
    }

    pub fn get_prefix(&self) -> &Path {
        &self.prefix
    }

    pub fn get_program_path(&self, program: &str) -> PathBuf {
        self.prefix.join("bin").join(program)
    }

    /// Builds a command that runs as the PostgreSQL user. It inherits no environment variable, and so no secret.
    pub fn build_command(&self, program: &str) -> Command {
        let mut command = build_clean_command(&self.get_program_path(program));
        if let Some((user_id, group_id)) = get_postgres_user() {
            command.uid(user_id).gid(group_id);
        }
        command
    }

    /// Like [`Self::build_command`], but util-linux's `setpriv` changes the user. With `Command::uid` the standard library
    /// calls `fork`, which blocks the page faults of all threads for up to a second in a process of a few GB.
    pub fn build_command_without_fork(&self, program: &str) -> Command {
        let Some((user_id, group_id)) = get_postgres_user() else { return self.build_command(program) };
        let mut command = build_clean_command("/usr/bin/setpriv".as_ref());
        command.args([format!("--reuid={user_id}"), format!("--regid={group_id}"), "--clear-groups".into()]);
        command.arg(self.get_program_path(program));
        command
    }
}

fn build_clean_command(program_path: &Path) -> Command {
    let mut command = Command::new(program_path);
    command.env_clear().env("PATH", "/usr/bin:/bin").env("LC_ALL", "C.UTF-8").current_dir("/");
    command
}

/// Returns the user and group ID that PostgreSQL runs as if this process is root, and otherwise `None`.
pub fn get_postgres_user() -> Option<(u32, u32)> {
    rustix::process::geteuid().is_root().then_some((NOBODY_ID, NOBODY_ID))
}

/// Tells whether the PostgreSQL user may search the existing, absolute `directory` and all of its parents.
pub fn is_reachable_by_postgres_user(directory: &Path) -> bool {
    let Some((user_id, _)) = get_postgres_user() else { return true };
    directory.ancestors().all(|ancestor| {
        ancestor
            .metadata()
            .is_ok_and(|metadata| metadata.mode() & if metadata.uid() == user_id { 0o100 } else { 0o001 } != 0)
    })
}

/// Makes the PostgreSQL user the owner of `path` and everything below it. Symbolic links are not followed.
pub fn transfer_to_postgres_user(path: &Path) -> Result<()> {
    get_postgres_user().map_or(Ok(()), |owner| transfer_to_user(path, owner))
}

pub fn transfer_to_user(path: &Path, (user_id, group_id): (u32, u32)) -> Result<()> {
    WalkDir::new(path)
        .follow_root_links(false)
        .contents_first(true)
        .into_iter()
        .try_for_each(|entry| lchown(entry?.path(), Some(user_id), Some(group_id)))
        .add_context(|| format!("changing the owner of {}", path.display()))
}

/// Creates a private temporary directory that the PostgreSQL user owns.
pub fn create_postgres_temp_directory() -> Result<TempDir> {
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let directory = tempfile::Builder::new().prefix("branchline-").permissions(permissions).tempdir()?;
    transfer_to_postgres_user(directory.path())?;
    Ok(directory)
}
