//! A server's local files.
//!
//! ```text
//! SERVER/data    PostgreSQL's data directory
//! SERVER/shim    shared memory, page cache and the shim library
//! SERVER/unlogged  unlogged relations that a swap has copied here, until the promotion
//! SERVER/socket  the Unix socket, which only the agent and the PostgreSQL user can reach
//! ```

use std::fs::{DirBuilder, File};
use std::io::{ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, fchown};
use std::path::{Path, PathBuf};
use std::process::Command;

use branchline_compute_shared::{SHARED_DIRECTORY_NAME, STAGING_DIRECTORY};
use branchline_page_protocol::ClusterState;
use branchline_postgres_format::{CONTROL_FILE_PATH, ControlFile, RelationPath, SparseFile};
use branchline_runtime::{get_postgres_user, run_command, transfer_to_user};
use branchline_types::{Lsn, Result, ResultExt};
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, linkat, openat2, unlinkat};
use walkdir::WalkDir;

use crate::confinement::confine_command;
use crate::isolation::UserAllocator;

/// The socket directory, relative to the data directory.
pub const SOCKET_DIRECTORY: &str = "../socket";

/// Directories that PostgreSQL expects `initdb` to have made.
const DATA_SUBDIRECTORIES: [&str; 20] = [
    "base",
    "global",
    "pg_commit_ts",
    "pg_dynshmem",
    "pg_logical/mappings",
    "pg_logical/snapshots",
    "pg_multixact/members",
    "pg_multixact/offsets",
    "pg_notify",
    "pg_replslot",
    "pg_serial",
    "pg_snapshots",
    "pg_stat",
    "pg_stat_tmp",
    "pg_subtrans",
    "pg_tblspc",
    "pg_twophase",
    "pg_wal/archive_status",
    "pg_wal/summaries",
    "pg_xact",
];

/// Leaves `path` as an empty directory.
fn reset_directory(path: &Path) -> Result<()> {
    match std::fs::remove_dir_all(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => create_private_directory(path),
    }
    .add_context(|| format!("resetting {}", path.display()))
}

fn create_private_directory(path: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Returns the address of the socket for `port`. It leads through the open directory, whose path may exceed `sun_path`.
pub fn get_socket_path(socket_directory: &File, port: u16) -> String {
    format!("/proc/self/fd/{}/.s.PGSQL.{port}", socket_directory.as_raw_fd())
}

/// Returns the path, relative to the data directory, of the current timeline's segment that contains `lsn`.
pub fn format_segment_path(control: &ControlFile, lsn: Lsn) -> String {
    format!("pg_wal/{}", control.segment_size.format_file_name(control.checkpoint.timeline, lsn))
}

/// Provides each server's directory and operating-system user.
pub struct DirectoryAllocator {
    parent: PathBuf,
    /// Without it, all servers share the PostgreSQL user.
    users: Option<UserAllocator>,
}

impl DirectoryAllocator {
    /// Deletes the contents of `parent`.
    pub fn new(parent: PathBuf, users: Option<UserAllocator>) -> Result<Self> {
        reset_directory(&parent)?;
        Ok(Self { parent, users })
    }

    pub fn create_directory(&self) -> Result<ServerDirectory> {
        ServerDirectory::create(&self.parent)
    }

    /// Returns the argument for `ServerDirectory::assign_user`.
    pub fn allocate_user_id(&self) -> Option<u32> {
        self.users.as_ref().map(UserAllocator::allocate_user_id)
    }
}

/// Deleted in the background on drop.
pub struct ServerDirectory {
    path: PathBuf,
    handle: File,
    /// The user and group ID of the programs that run here, if they differ from the agent's.
    owner: Option<(u32, u32)>,
}

impl ServerDirectory {
    /// Creates a new directory under `parent`, with an empty data directory.
    pub fn create(parent: &Path) -> Result<Self> {
        let path = tempfile::Builder::new().prefix("server-").tempdir_in(parent)?.keep();
        let directory = Self { handle: File::open(&path)?, path, owner: get_postgres_user() };
        create_private_directory(&directory.get_data_path())?;
        create_private_directory(&directory.get_data_path().join(SOCKET_DIRECTORY))?;
        create_private_directory(&directory.get_data_path().join(STAGING_DIRECTORY))?;
        Ok(directory)
    }

    pub fn get_parent_path(&self) -> &Path {
        self.path.parent().expect("the directory was created under a parent")
    }

    pub fn get_data_path(&self) -> PathBuf {
        self.path.join("data")
    }

    pub fn get_shared_path(&self) -> PathBuf {
        self.path.join(SHARED_DIRECTORY_NAME)
    }

    pub fn transfer_ownership(&self) -> Result<()> {
        self.owner.map_or(Ok(()), |owner| transfer_to_user(&self.path, owner))
    }

    /// Replaces the shared PostgreSQL user with `user_id`, if the agent is root.
    pub fn assign_user(mut self, user_id: Option<u32>) -> Self {
        self.owner = self.owner.map(|shared| user_id.map_or(shared, |id| (id, id)));
        self
    }

    pub fn get_owner(&self) -> Option<(u32, u32)> {
        self.owner
    }

    /// Follows no symbolic link: the agent may be root, and the PostgreSQL user can replace any file here.
    fn open_path(&self, relative_path: &str, flags: OFlags) -> Result<File> {
        let mode = if flags.contains(OFlags::CREATE) { Mode::RUSR | Mode::WUSR } else { Mode::empty() };
        let flags = flags | OFlags::CLOEXEC;
        let resolution = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        // With `BENEATH`, a `..` component fails with EAGAIN whenever any process renames a file during the call.
        let path = relative_path.strip_prefix("../").map_or_else(|| format!("data/{relative_path}"), str::to_owned);
        let file = openat2(&self.handle, path, flags, mode, resolution);
        file.map(File::from).map_err(std::io::Error::from).add_context(|| format!("opening {relative_path}"))
    }

    pub fn open_socket_directory(&self) -> Result<File> {
        self.open_path(SOCKET_DIRECTORY, OFlags::DIRECTORY)
    }

    /// Like the functions below, it takes a path relative to the data directory.
    pub fn open_file(&self, relative_path: &str) -> Result<File> {
        self.open_path(relative_path, OFlags::RDONLY)
    }

    pub fn read_file(&self, relative_path: &str) -> Result<Vec<u8>> {
        let mut contents = Vec::new();
        self.open_file(relative_path)?.read_to_end(&mut contents)?;
        Ok(contents)
    }

    pub fn read_file_if_present(&self, relative_path: &str) -> Result<Option<Vec<u8>>> {
        match self.read_file(relative_path) {
            Err(_) if !self.get_data_path().join(relative_path).try_exists()? => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn list_file_names(&self, relative_path: &str) -> Result<Vec<String>> {
        let entries = std::fs::read_dir(self.get_data_path().join(relative_path))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// Opens or creates a file for a running server, which gets to own it. The server can open the same path at any time,
    /// so a new file has its owner before it has its name.
    pub fn open_for_update(&self, relative_path: &str) -> Result<File> {
        let set_owner = |file: &File| self.owner.map_or(Ok(()), |(user, group)| fchown(file, Some(user), Some(group)));
        loop {
            match self.open_path(relative_path, OFlags::WRONLY) {
                Err(_) if self.get_data_path().join(relative_path).symlink_metadata().is_err() => {}
                // The server may have created it since.
                result => {
                    let file = result.or_else(|_| self.open_path(relative_path, OFlags::WRONLY))?;
                    set_owner(&file)?;
                    return Ok(file);
                }
            }
            let (parent, name) = self.open_parent(relative_path)?;
            let temporary_name = format!("new-{:016x}", rand::random::<u64>());
            let file =
                self.open_path(&format!("../{temporary_name}"), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            let result = set_owner(&file)
                .and_then(|()| Ok(linkat(&self.handle, &temporary_name, parent, name, AtFlags::empty())?));
            unlinkat(&self.handle, &temporary_name, AtFlags::empty()).map_err(std::io::Error::from)?;
            if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::AlreadyExists) {
                return result.map(|()| file).add_context(|| format!("creating {relative_path}"));
            }
        }
    }

    pub fn read_control_file(&self) -> Result<ControlFile> {
        ControlFile::parse(&self.read_file(CONTROL_FILE_PATH)?)
    }

    /// Returns a stopped server's WAL from `start_lsn` to the end of its last consecutive segment.
    pub fn read_wal(&self, control: &ControlFile, start_lsn: Lsn) -> Result<Vec<u8>> {
        let first_segment_lsn = control.segment_size.get_segment_start(start_lsn);
        let mut wal = self.read_file(&format_segment_path(control, start_lsn))?;
        while let Ok(mut segment) = self.open_file(&format_segment_path(control, first_segment_lsn + wal.len() as u64))
        {
            segment.read_to_end(&mut wal)?;
        }
        Ok(wal.split_off((start_lsn - first_segment_lsn) as usize))
    }

    /// Runs one of PostgreSQL's programs to completion in the data directory, without the shim.
    pub fn run_program(&self, mut command: Command) -> Result<()> {
        self.transfer_ownership()?;
        confine_command(&mut command, &self.get_data_path())?;
        run_command(&mut command).map(drop)
    }

    /// An existing file is truncated, and keeps its owner.
    pub fn create_file(&self, relative_path: &str) -> Result<File> {
        self.open_path(relative_path, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)
    }

    /// A running server could read a part of `contents`, so its files need `replace_file`.
    pub fn write_file(&self, relative_path: &str, contents: &[u8]) -> Result<()> {
        Ok(self.create_file(relative_path)?.write_all(contents)?)
    }

    /// Writes everything but relation files, SLRU segments and the configuration.
    pub fn write_start_files(&self, state: &ClusterState, start_files: &[SparseFile]) -> Result<()> {
        let parents = state.files.iter().filter_map(|file| Some(file.path.rsplit_once('/')?.0));
        for subdirectory in DATA_SUBDIRECTORIES
            .into_iter()
            .chain(parents)
            .chain(state.tablespace_directories.iter().map(String::as_str))
        {
            create_private_directory(&self.get_data_path().join(subdirectory))?;
        }
        state.files.iter().try_for_each(|file| self.write_file(&file.path, &file.contents))?;
        for start_file in start_files {
            let file = self.create_file(&start_file.path)?;
            file.set_len(start_file.length)?;
            start_file.extents.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
        }
        Ok(())
    }

    /// Omits temporary relations, virtual files, and files that a running server deletes during the listing.
    pub fn list_relation_files(&self) -> Result<Vec<RelationPath>> {
        let data_path = self.get_data_path();
        let mut paths = Vec::new();
        for entry in WalkDir::new(&data_path) {
            match entry.map_err(std::io::Error::from) {
                Ok(entry) => {
                    let relative_path = entry.path().strip_prefix(&data_path).expect("the walk starts there");
                    paths.extend(RelationPath::parse(relative_path.as_os_str().as_encoded_bytes()));
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(paths)
    }
}

impl Drop for ServerDirectory {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        tokio::task::spawn_blocking(move || {
            // The agent's next start deletes whatever remains.
            if let Err(error) = std::fs::remove_dir_all(&path) {
                tracing::warn!(path = %path.display(), %error, "a server's directory was not deleted");
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[tokio::test]
    async fn socket_directory_opens_during_unrelated_renames() {
        let parent = tempfile::tempdir().unwrap();
        let directory = ServerDirectory::create(parent.path()).unwrap();
        let [first_path, second_path] = ["first", "second"].map(|name| parent.path().join(name));
        File::create(&first_path).unwrap();
        let is_finished = AtomicBool::new(false);
        let first_error = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    std::fs::rename(&first_path, &second_path).unwrap();
                    std::fs::rename(&second_path, &first_path).unwrap();
                }
            });
            let first_error = (0..100_000).find_map(|_| directory.open_socket_directory().err());
            is_finished.store(true, Ordering::Relaxed);
            first_error
        });
        assert_eq!(first_error, None);
    }
}
