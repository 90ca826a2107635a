//! Calls that name a file by its path.

use std::borrow::Cow;
use std::ffi::{CStr, CString};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;

use branchline_compute_shared::{AUTO_CONFIGURATION_PATH, CONFIGURATION_PATHS, append_checksum, strip_checksum};
use branchline_compute_shared::{
    FileClass, FileError, LocalFile, MappingFile, SizeKey, classify_new_file, load_slru_file,
};
use branchline_page_protocol::{encode_file_change, parse_slru_path};
use branchline_postgres_format::{DatabaseDirectory, RelationPath};
use branchline_types::{Error, Fork, ResultExt};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::Errno;

use super::descriptors::{Descriptor, get_copy_source, set_copy_source, set_descriptor};
use super::dynamic_memory::DynamicSegment;
use super::relation::{RelationFile, discard_tail};
use super::{CallResult, slot_files, use_page_reader, wal_directory};
use crate::backend::{CurrentProcess, log_noop_record};
use crate::pipeline;
use crate::postgres::{is_in_recovery, read_global, sys};
use crate::server::get_server;

/// PostgreSQL replaces this file without WAL.
const STATISTICS_PATH: &str = "pg_stat/pgstat.stat";
const RELATION_CACHE_SUFFIX: &str = "/pg_internal.init";

/// A path relative to the data directory. Its siblings are as disposable as it is.
#[derive(Clone, Copy)]
pub struct DataPath<'a> {
    original: &'a CStr,
    pub relative: &'a str,
}

impl<'a> DataPath<'a> {
    pub fn parse(original: &'a CStr, data_directory: &[u8]) -> Option<Self> {
        let path = original.to_bytes();
        let path = path.strip_prefix(data_directory).and_then(|rest| rest.strip_prefix(b"/")).unwrap_or(path);
        let relative = str::from_utf8(path).ok()?.trim_start_matches("./");
        (!relative.starts_with('/')).then_some(Self { original, relative })
    }

    fn parse_relation(self) -> Option<RelationPath> {
        RelationPath::parse(self.relative.as_bytes())
    }
}

/// Returns `path`, or the placeholder that stands in for it if it is a virtual segment. It creates the placeholders of
/// a fork on their first use, and verifies the file's size.
pub fn locate_file(path: DataPath<'_>) -> CallResult<Cow<'_, CStr>> {
    let relation_path = path.parse_relation().inspect(|path| crate::replica::sizes::observe_fork(path.file.fork));
    let substitute = relation_path.map(|path| get_server().resolve_relation_path(path)).transpose()?.flatten();
    let convert_path =
        |path: std::path::PathBuf| CString::new(path.into_os_string().into_vec()).expect("the path has no NUL");
    let (located_path, size_key): (Cow<CStr>, _) = match substitute {
        Some(substitute) => (convert_path(substitute).into(), Some(SizeKey::for_virtual_segment())),
        None => (path.original.into(), relation_path.map(SizeKey::for_relation)),
    };
    match size_key.map(|key| get_server().read_verified_status(key, || fs::stat(&*located_path))) {
        Some(Err(error @ FileError::Storage(_))) => Err(error),
        // The caller's own system call reports any other error.
        _ => Ok(located_path),
    }
}

/// Prepares for a listing of `path`, and returns the directory to list.
pub fn locate_directory(path: DataPath<'_>) -> CallResult<&CStr> {
    // A checkpoint lists this directory before it sorts and writes the buffers.
    if read_global!(MyBackendType) == sys::B_CHECKPOINTER && path.relative == "pg_logical/snapshots" {
        crate::promotion::yield_to_held_transactions();
    }
    // The startup process lists this directory after it has read the slots, and before a standby accepts connections.
    if path.relative == "pg_snapshots" {
        crate::slots::hold_xid_horizon();
    }
    if path.relative == "pg_wal" {
        crate::time_barrier::mark_backup_end();
    }
    slot_files::prepare_listing(path.relative)?;
    materialize_directory(path)?;
    Ok(wal_directory::redirect_listing(path.relative)?.unwrap_or(path.original))
}

fn materialize_directory(path: DataPath) -> CallResult<()> {
    // Outside redo, the postmaster and the startup process list directories only to find temporary and unlogged
    // relations, whose files are never virtual. They do so at every start and promotion.
    let is_starting = [sys::B_INVALID, sys::B_STARTUP].contains(&read_global!(MyBackendType));
    match DatabaseDirectory::parse(path.relative.trim_end_matches('/').as_bytes()) {
        Some(directory) if !is_starting || !read_global!(error_context_stack).is_null() => {
            Ok(get_server().materialize_directory(directory)?)
        }
        _ => Ok(()),
    }
}

pub fn open_file(path: DataPath, flags: OFlags, mode: Mode) -> CallResult<OwnedFd> {
    if let Some(relation_path) = path.parse_relation() {
        if let Some(substitute) = super::staging::intercept_reset(relation_path, flags)? {
            set_descriptor(substitute.as_raw_fd(), Descriptor::Disposable);
            return Ok(substitute);
        }
        return match locate_file(path)? {
            Cow::Owned(placeholder_path) if flags.difference(OFlags::CLOEXEC) == OFlags::RDWR => {
                open_virtual_segment(&placeholder_path, relation_path)
            }
            located_path => open_relation_file(&located_path, relation_path, flags),
        };
    }
    if let Some(segment) = DynamicSegment::parse(path.relative) {
        let placeholder = segment.open_placeholder(flags)?;
        set_descriptor(placeholder.as_raw_fd(), Descriptor::DynamicSegment(segment));
        return Ok(placeholder);
    }
    if let Some(original) = crate::wal_sender::skipped_timelines::redirect_segment(path.relative) {
        return open_file(DataPath { original: &original, relative: &original.to_string_lossy() }, flags, mode);
    }
    if let Some((slru, number)) = parse_slru_path(path.relative) {
        let is_cancelled = crate::slru_waits::poll_load;
        load_slru_file(get_server(), slru, number, is_cancelled, |segment| {
            use_page_reader(|reader| reader.read_slru_segment(segment, is_cancelled))
        })?;
    }
    let substitute = if is_read_only(flags) { wal_directory::open_substitute(path.relative)? } else { None };
    let substitute = substitute.or_else(|| wal_directory::open_spare_segment(path.relative));
    let file = substitute.map_or_else(|| fs::open(path.original, flags, mode), Ok)?;
    let segment =
        path.relative.strip_prefix("pg_wal/").and_then(|name| get_server().get_segment_size().parse_file_name(name));
    if segment.is_some() && is_read_only(flags) {
        pipeline::suspend_for_process();
        crate::slots::hold_xid_horizon();
    }
    // A standby's receiver writes WAL that is in the log already.
    let descriptor = match segment {
        Some((_, lsn)) if !is_read_only(flags) && read_global!(MyBackendType) != sys::B_WAL_RECEIVER => {
            Descriptor::Wal(lsn)
        }
        _ if super::disk_reserve::is_temporary_file(path.relative) => {
            let local_file = LocalFile::for_byte_file(path.relative);
            // An earlier file with this name was truncated by the call, or removed with its renamed directory.
            if flags.contains(OFlags::CREATE) && fs::fstat(&file)?.st_size == 0 {
                get_server().shrink_local_file(local_file, 0..0, || Ok(()))?;
            }
            Descriptor::Temporary(local_file)
        }
        _ => match MappingFile::parse(path.relative) {
            Some(mapping) => slot_files::track_mapping(mapping, file.as_fd(), flags)?,
            None => LocalFile::parse(path.relative).map_or(Descriptor::Disposable, Descriptor::Local),
        },
    };
    set_descriptor(file.as_raw_fd(), descriptor);
    Ok(file)
}

fn is_read_only(flags: OFlags) -> bool {
    flags & OFlags::RWMODE == OFlags::RDONLY
}

/// To learn a relation's size, each backend opens all of its segments. Duplicating one descriptor saves the path look-ups.
/// The duplicates share a cursor, which PostgreSQL does not use on a relation that is open for reading and writing.
fn open_virtual_segment(placeholder_path: &CStr, path: RelationPath) -> CallResult<OwnedFd> {
    static PLACEHOLDER: OnceLock<OwnedFd> = OnceLock::new();
    let placeholder = match PLACEHOLDER.get() {
        Some(placeholder) => placeholder,
        None => {
            let placeholder = fs::open(placeholder_path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
            PLACEHOLDER.get_or_init(|| placeholder)
        }
    };
    let file = rustix::io::fcntl_dupfd_cloexec(placeholder, 0)?;
    set_descriptor(file.as_raw_fd(), Descriptor::Relation(RelationFile::for_virtual_segment(path)));
    Ok(file)
}

fn open_relation_file(original_path: &CStr, path: RelationPath, flags: OFlags) -> CallResult<OwnedFd> {
    let class = match fs::stat(original_path) {
        Err(Errno::NOENT) if flags.contains(OFlags::CREATE) => {
            let class = classify_new_file(path, get_copy_source(), is_in_recovery(), &CurrentProcess)?;
            // Storage may hold an earlier relation with this number, up to the record that dropped it.
            get_server().discard_pages(path, 0..0, &CurrentProcess)?;
            class
        }
        status => FileClass::from_mode(status?.st_mode),
    };
    let mode = Mode::from_raw_mode(class.get_mode());
    let (file, descriptor) = match class {
        _ if flags.contains(OFlags::TRUNC) => return Err(Errno::OPNOTSUPP.into()),
        FileClass::Local => {
            (fs::open(original_path, flags, mode)?, Descriptor::Local(LocalFile::for_unlogged_relation(path)))
        }
        _ => {
            let file = fs::open(original_path, flags.difference(OFlags::RWMODE) | OFlags::WRONLY, mode)?;
            (file, Descriptor::Relation(RelationFile::new(path)))
        }
    };
    set_descriptor(file.as_raw_fd(), descriptor);
    if flags.contains(OFlags::CREATE) && (class == FileClass::Local || path.file.fork == Fork::Init) {
        get_server().get_unlogged_state().record_new_file();
    }
    if is_read_only(flags) {
        set_copy_source(file.as_raw_fd(), path);
    }
    Ok(file)
}

/// Prepares for the truncation or removal of `path`.
pub fn discard_contents(path: DataPath, new_size: u64) -> CallResult<()> {
    match path.parse_relation() {
        Some(relation_path) => {
            get_server().materialize_fork(relation_path.file)?;
            discard_tail(relation_path, &fs::stat(path.original)?, new_size)
        }
        None => Ok(()),
    }
}

pub fn prepare_removal(path: DataPath) -> CallResult<()> {
    slot_files::log_removal(path.relative)?;
    discard_contents(path, 0)
}

/// Prepares for the replacement of `target`, by versioning the new contents in the WAL if later servers need them.
pub fn log_replacement(source: DataPath, target: DataPath) -> CallResult<()> {
    slot_files::log_rename(source.relative, target.relative)?;
    wal_directory::prepare_rename(source.relative, target.relative)?;
    if target.relative.ends_with(RELATION_CACHE_SUFFIX) {
        let contents = std::fs::read(source.relative).add_context(|| source.relative)?;
        return get_server().record_file_contents(target.relative, &contents);
    }
    // The checkpointer writes the statistics after the shutdown checkpoint, so the agent logs that version.
    let is_statistics = target.relative == STATISTICS_PATH && read_global!(MyBackendType) == sys::B_BACKEND;
    if !is_statistics && target.relative != AUTO_CONFIGURATION_PATH {
        return Ok(());
    }
    if is_in_recovery() {
        return Err(Error::refused(format!("a standby cannot change {}", target.relative)).into());
    }
    let contents = std::fs::read(source.relative).add_context(|| source.relative)?;
    if !is_statistics {
        // `ALTER SYSTEM` takes a missing file for an empty one.
        if is_corrupt_configuration(target) {
            return Err(Error::corruption(format!("{} is missing or damaged; swap the server", target.relative)).into());
        }
        std::fs::write(source.relative, append_checksum(&contents)).add_context(|| source.relative)?;
    }
    log_noop_record(&encode_file_change(target.relative, Some(&contents))?);
    if !is_statistics {
        crate::time_barrier::log_time_barrier(branchline_types::Timestamp::now());
    }
    Ok(())
}

/// Tells whether `path` is a relation cache file that no process of this server has written so. PostgreSQL rebuilds a missing one.
pub fn is_corrupt_cache_file(path: DataPath) -> bool {
    path.relative.ends_with(RELATION_CACHE_SUFFIX)
        && !std::fs::read(path.relative)
            .is_ok_and(|contents| get_server().has_recorded_contents(path.relative, &contents) == Ok(true))
}

pub fn is_corrupt_configuration(path: DataPath) -> bool {
    CONFIGURATION_PATHS.contains(&path.relative)
        && match std::fs::read(path.relative) {
            Ok(file) => strip_checksum(&file).is_none(),
            // The caller's own read reports any other error.
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        }
}

/// Returns the file at `path` with its size, if it exists and has checksums.
pub fn find_local_file(path: DataPath) -> Option<(LocalFile, u64)> {
    let file = match path.parse_relation() {
        Some(relation_path) => LocalFile::for_unlogged_relation(relation_path),
        None if super::disk_reserve::is_temporary_file(path.relative) => LocalFile::for_byte_file(path.relative),
        None => LocalFile::parse(path.relative)?,
    };
    let status = fs::stat(path.original).ok()?;
    (FileClass::from_mode(status.st_mode) == FileClass::Local).then_some((file, status.st_size as u64))
}

/// Returns the mode that a base backup should give its copy of a file.
pub fn get_backup_mode(mode: u32) -> u32 {
    let is_placeholder = fs::FileType::from_raw_mode(mode).is_file() && FileClass::from_mode(mode) != FileClass::Local;
    if is_placeholder { mode & !0o777 | FileClass::Local.get_mode() } else { mode }
}
