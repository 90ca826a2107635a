//! Placeholders: sparse, unreadable files that give relations and status files their names and sizes.
//!
//! PostgreSQL lists, measures, extends and removes them natively. A read that the shim does not intercept fails, where
//! a readable sparse file would return zeros. A file's class is its permission mode, so no table grows with the number
//! of files. Paths are relative to the working directory of a PostgreSQL process, which is the data directory.

use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use branchline_page_protocol::{ForkSize, SlruSegment, StartState};
use branchline_postgres_format::{DatabaseDirectory, RelationPath, Slru};
use branchline_types::{Error, Fork, Key, PAGE_SIZE, RelationFork, RelationId, Result, ResultExt};
use rustix::fs::{FlockOperation, Mode, OFlags};
use rustix::io::Errno;

use crate::{Backend, CANCEL_DELAY, LocalFile, PageReader, SharedServer, SizeKey};

const MIN_LOCK_POLL_INTERVAL: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileClass {
    /// The contents are in the page servers.
    Remote,
    /// An ordinary file: a fork of an unlogged relation, or a status file that was loaded.
    Local,
    /// A new relation that holds only zeros. Its name does not tell whether it is logged: an unlogged index gets its
    /// init fork after its build. It becomes remote when its creation appears in the WAL.
    Undecided,
}

impl FileClass {
    pub fn from_mode(mode: u32) -> Self {
        [Self::Remote, Self::Undecided]
            .into_iter()
            .find(|class| class.get_mode() == mode & 0o777)
            .unwrap_or(Self::Local)
    }

    pub fn get_mode(self) -> u32 {
        match self {
            Self::Remote => 0o200,
            Self::Undecided => 0o300,
            Self::Local => 0o600,
        }
    }
}

fn format_first_path(relation: RelationId, fork: Fork) -> String {
    RelationPath { file: RelationFork { relation, fork }, segment: 0 }.to_string()
}

/// Returns `None` if the file does not exist.
fn read_file_class(path: &str) -> Result<Option<FileClass>> {
    match rustix::fs::stat(path) {
        Err(Errno::NOENT) => Ok(None),
        result => Ok(Some(FileClass::from_mode(result.map_err(io::Error::from).add_context(|| path)?.st_mode))),
    }
}

fn write_file_class(path: &str, class: FileClass) -> Result<()> {
    match fs::set_permissions(path, Permissions::from_mode(class.get_mode())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.add_context(|| format!("setting the mode of {path}")),
    }
}

/// Records that the WAL holds the creation of the relation's main fork.
pub fn mark_relation_logged(relation: RelationId) -> Result<()> {
    write_file_class(&format_first_path(relation, Fork::Main), FileClass::Remote)
}

/// Returns `Remote` or `Local` for a relation that is in use.
///
/// PostgreSQL logs a relation's creation right after it creates the file, and before any other access. So a relation
/// that is still undecided after a WAL flush is unlogged.
pub fn resolve_file_class(relation: RelationId, backend: &impl Backend) -> Result<FileClass> {
    let path = format_first_path(relation, Fork::Main);
    if read_file_class(&path)? == Some(FileClass::Undecided) {
        backend.flush_wal(backend.get_wal_position());
    }
    match read_file_class(&path)?.unwrap_or(FileClass::Remote) {
        FileClass::Undecided => write_file_class(&path, FileClass::Local).map(|()| FileClass::Local),
        class => Ok(class),
    }
}

/// Returns the class of a file that PostgreSQL is about to create. `copy_source` is the relation file that this process
/// has open for copying, if any.
pub fn classify_new_file(
    path: RelationPath,
    copy_source: Option<RelationPath>,
    is_in_recovery: bool,
    backend: &impl Backend,
) -> Result<FileClass> {
    let RelationFork { relation, fork } = path.file;
    // A copy keeps the relation's number, so any other file is open for an unrelated reason.
    match (fork, copy_source.filter(|source| source.file.relation.number == relation.number)) {
        (Fork::Init, _) => Ok(FileClass::Remote),
        // The end of recovery resets unlogged relations from their init forks.
        (_, Some(source)) if source.file.fork == Fork::Init => Ok(FileClass::Local),
        // CREATE DATABASE and ALTER DATABASE SET TABLESPACE copy whole directories.
        (_, Some(source)) => resolve_file_class(source.file.relation, backend),
        _ if is_in_recovery => Ok(FileClass::Remote),
        (Fork::Main, _) if path.segment == 0 => Ok(FileClass::Undecided),
        _ => resolve_file_class(relation, backend),
    }
}

/// Replaces the placeholder of a status file, if there is one, with its contents.
pub fn load_slru_file(
    server: &SharedServer,
    slru: Slru,
    number: u32,
    is_cancelled: impl Fn() -> bool,
    read_segment: impl FnOnce(SlruSegment) -> Result<Vec<u8>>,
) -> Result<()> {
    let segment = SlruSegment { slru, number, page_count: 0 };
    let path = segment.format_path();
    if read_file_class(&path)? != Some(FileClass::Remote) {
        return Ok(());
    }
    let load_contents = || -> Result<()> {
        let file = open_directly(path.as_ref(), OFlags::empty(), FileClass::Remote)?;
        lock_file(&file, is_cancelled)?;
        let status = server.read_verified_status(SizeKey::for_slru_segment(&segment), || rustix::fs::fstat(&file))?;
        if FileClass::from_mode(status.st_mode) == FileClass::Remote {
            let page_count = (status.st_size as u64 / PAGE_SIZE as u64) as u32;
            let contents = read_segment(SlruSegment { page_count, ..segment })?;
            let local_file = LocalFile::parse(&path).expect("an SLRU segment is a local file");
            server.write_local_pages(local_file, file.as_fd(), &[IoSlice::new(&contents)], 0)?;
            file.set_permissions(Permissions::from_mode(FileClass::Local.get_mode()))?;
        }
        Ok(())
    };
    load_contents().add_context(|| format!("loading {path}"))
}

/// `File::open` would call the shim's `open`, which calls the functions in this module.
fn open_directly(path: &Path, flags: OFlags, class: FileClass) -> io::Result<File> {
    Ok(rustix::fs::open(path, flags | OFlags::WRONLY | OFlags::CLOEXEC, Mode::from_raw_mode(class.get_mode()))?.into())
}

/// The lock's holder can wait for a page server for any time.
fn lock_file(file: &File, is_cancelled: impl Fn() -> bool) -> Result<()> {
    let start_time = Instant::now();
    loop {
        match rustix::fs::flock(file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) if start_time.elapsed() >= CANCEL_DELAY && is_cancelled() => {
                return Err(Error::unavailable("the read was cancelled while another one waited for a page server"));
            }
            Err(Errno::WOULDBLOCK) => {
                std::thread::sleep((start_time.elapsed() / 8).clamp(MIN_LOCK_POLL_INTERVAL, CANCEL_DELAY / 10))
            }
            result => return Ok(result.map_err(io::Error::from)?),
        }
    }
}

fn create_file(path: &Path, class: FileClass) -> Result<File> {
    open_directly(path, OFlags::CREATE, class).add_context(|| format!("creating {}", path.display()))
}

/// Yields each relation with its forks.
fn iterate_relations(state: &StartState) -> impl Iterator<Item = (RelationId, &[ForkSize])> {
    state.directories.iter().flat_map(|listing| {
        let DatabaseDirectory { tablespace, database } = listing.directory;
        let relations = listing.forks.chunk_by(|left, right| left.relation == right.relation);
        relations.map(move |forks| (RelationId { tablespace, database, number: forks[0].relation }, forks))
    })
}

fn find_init_fork(forks: &[ForkSize]) -> Option<&ForkSize> {
    forks.iter().find(|size| size.fork == Fork::Init)
}

/// Returns each fork of a logged relation with its block count.
pub fn list_logged_forks(state: &StartState) -> Vec<(RelationFork, u32)> {
    (iterate_relations(state).filter(|(_, forks)| find_init_fork(forks).is_none()))
        .flat_map(|(relation, forks)| {
            forks.iter().map(move |size| (RelationFork { relation, fork: size.fork }, size.block_count))
        })
        .collect()
}

impl SharedServer {
    pub(crate) fn create_placeholder(&self, path: &Path, key: SizeKey, page_count: u32) -> Result<()> {
        let (file, size) = (create_file(path, FileClass::Remote)?, u64::from(page_count) * PAGE_SIZE as u64);
        if size > 0 {
            file.set_len(size).add_context(|| format!("extending {}", path.display()))?;
        }
        self.raise_min_file_size(key, size, true)
    }

    /// Creates the database directories and the placeholders of the status files. It resets each unlogged relation
    /// from its init fork, as crash recovery does. Logged relations get their placeholders on first use.
    pub fn create_placeholders(&self, data_directory: &Path, state: &StartState) -> Result<()> {
        let create_directory =
            |path: &str| fs::create_dir_all(data_directory.join(path)).add_context(|| format!("creating {path}"));
        state.directories.iter().try_for_each(|listing| create_directory(&listing.directory.to_string()))?;
        let mut reader = PageReader::new(self);
        for (relation, forks) in iterate_relations(state) {
            if let Some(init_fork) = find_init_fork(forks) {
                reset_unlogged_relation(self, data_directory, relation, init_fork.block_count, &mut reader)?;
            }
        }
        Slru::ALL.into_iter().try_for_each(|slru| create_directory(slru.get_directory()))?;
        state.cluster.slru_segments.iter().try_for_each(|segment| {
            let path = data_directory.join(segment.format_path());
            self.create_placeholder(&path, SizeKey::for_slru_segment(segment), segment.page_count)
        })
    }
}

fn reset_unlogged_relation(
    server: &SharedServer,
    data_directory: &Path,
    relation: RelationId,
    init_block_count: u32,
    reader: &mut PageReader,
) -> Result<()> {
    let file = RelationFork { relation, fork: Fork::Init };
    let keys: Vec<_> = (0..init_block_count).map(|block| Key::for_page(file, block)).collect();
    let contents = reader.read_uncached_pages(&keys, || false)?;
    let path = RelationPath { file: RelationFork { relation, fork: Fork::Main }, segment: 0 };
    let main_file = create_file(&data_directory.join(path.to_string()), FileClass::Local)?;
    let local_file = LocalFile::for_unlogged_relation(path);
    server.write_local_pages(local_file, main_file.as_fd(), &[IoSlice::new(&contents)], 0).add_context(|| path)?;
    server.get_unlogged_state().record_new_file();
    let init_path = RelationPath { file, segment: 0 };
    let size_key = SizeKey::for_relation(init_path);
    server.create_placeholder(&data_directory.join(init_path.to_string()), size_key, init_block_count)
}
