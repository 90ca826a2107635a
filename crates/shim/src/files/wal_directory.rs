//! The contents of `pg_wal` that come from the agent: WAL from before the server's start, and the archiver's queue.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::fs::File;
use std::io::Seek;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Once;

use branchline_compute_shared::{ARCHIVE_REQUEST, ARCHIVER_VARIABLE, Backend, HISTORY_REQUEST, call_wal_service};
use branchline_postgres_format::TimelineHistory;
use branchline_types::Result;
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};

use super::{CallResult, slot_files};
use crate::backend::CurrentProcess;
use crate::postgres::{get_redo_lsn, get_wait_event, is_in_recovery, read_global, sys};
use crate::server::get_server;

const EMPTY_DIRECTORY: &CStr = c"../shim/empty";
const ARCHIVE_QUEUE_DIRECTORY: &CStr = c"../shim/archive-queue";
/// PostgreSQL wakes the archiver only for its own new files, not when the agent has one.
const ARCHIVER_POLL_MILLIS: c_int = 500;

thread_local!(static ARCHIVED_NAME: Cell<String> = const { Cell::new(String::new()) });
// A WAL sender opens the last segment of a timeline again for each page, and each fetch would read the log's archive.
thread_local!(static LAST_SUBSTITUTE: Cell<Option<(String, File)>> = const { Cell::new(None) });

/// Returns the file that replaces `path` for reading, or `None` if `path` itself is correct.
pub fn open_substitute(path: &str) -> CallResult<Option<OwnedFd>> {
    // Other readers, such as COMMIT PREPARED, read only this server's records, and must not wait for the log's archive.
    let is_consumer = read_global!(MyBackendType) == sys::B_WAL_SENDER || !read_global!(MyReplicationSlot).is_null();
    let Some(name) = path.strip_prefix("pg_wal/").filter(|_| is_consumer) else { return Ok(None) };
    let prefix = if crate::replication_commands::is_sending_timeline_history() { HISTORY_REQUEST } else { "" };
    Ok(fetch_substitute(&format!("{prefix}{name}"))?.map(OwnedFd::from))
}

fn fetch_substitute(name: &str) -> Result<Option<File>> {
    let mut file = match LAST_SUBSTITUTE.take() {
        Some((last_name, file)) if last_name == name => file,
        _ => {
            let Some(contents) = call_wal_service(get_server(), name, || CurrentProcess.is_cancelled())? else {
                return Ok(None);
            };
            let file = File::from(memfd_create("wal", MemfdFlags::CLOEXEC).map_err(std::io::Error::from)?);
            file.write_all_at(&contents, 0)?;
            file
        }
    };
    file.rewind()?;
    LAST_SUBSTITUTE.set(Some((name.to_owned(), file.try_clone()?)));
    Ok(Some(file))
}

/// Runs before a standby's startup process opens `path`, and returns the file if this function has opened it.
///
/// A promotion copies the last segment to a temporary file. Allocating that file's pages takes longer than the copy, so a
/// spare file gets them when replay begins.
pub fn open_spare_segment(path: &str) -> Option<OwnedFd> {
    const SPARE_PATH: &str = "../shim/spare-segment";
    static CREATION: Once = Once::new();
    if read_global!(MyBackendType) != sys::B_STARTUP || !path.starts_with("pg_wal/") {
        return None;
    }
    if !get_server().is_primary() {
        let byte_count = get_server().get_segment_size().get_byte_count() as usize;
        CREATION.call_once(|| drop(std::fs::write(SPARE_PATH, vec![0; byte_count])));
    }
    let is_replaced = path.starts_with("pg_wal/xlogtemp.") && std::fs::rename(SPARE_PATH, path).is_ok();
    is_replaced.then(|| rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok())?
}

pub fn prepare_rename(source: &str, target: &str) -> Result<()> {
    let Some(path) = target.strip_prefix("pg_wal/") else { return Ok(()) };
    match (
        read_global!(MyBackendType),
        path.strip_prefix("archive_status/").and_then(|name| name.strip_suffix(".done")),
    ) {
        // Status files are no proof of success, because a checkpoint can remove them at any time.
        (sys::B_ARCHIVER, Some(name)) => ARCHIVED_NAME.set(name.to_owned()),
        // A promotion's history file must not name the alias that was the recovery target.
        (sys::B_STARTUP, _) if TimelineHistory::parse_file_name(path).is_some() => {
            let history = TimelineHistory::parse_file(&std::fs::read(source)?)?;
            // ext4 starts a disk write when a truncated file is closed, and this runs in a swap's pause.
            std::fs::remove_file(source)?;
            std::fs::write(source, history.encode_file())?;
        }
        _ => {}
    }
    Ok(())
}

/// Returns the directory to list instead of `path`, if any.
pub fn redirect_listing(path: &str) -> Result<Option<&'static CStr>> {
    match (read_global!(MyBackendType), path) {
        (sys::B_ARCHIVER, "pg_wal/archive_status") => {
            set_archiver_variable()?;
            let request = format!("{ARCHIVE_REQUEST}{}", ARCHIVED_NAME.take());
            let name = call_wal_service(get_server(), &request, || false)?;
            let directory = reset_directory(ARCHIVE_QUEUE_DIRECTORY)?;
            if let Some(name) = name {
                File::create(directory.join(format!("{}.ready", name.escape_ascii())))?;
            }
            Ok(Some(ARCHIVE_QUEUE_DIRECTORY))
        }
        // PostgreSQL refuses to send any segment up to the last one that it has removed. A standby learns of its slots
        // only at its promotion, so its segments are removed without PostgreSQL's knowledge.
        (sys::B_CHECKPOINTER, "pg_wal") if is_in_recovery() => {
            remove_replayed_segments()?;
            reset_directory(EMPTY_DIRECTORY).map(|_| Some(EMPTY_DIRECTORY))
        }
        (sys::B_CHECKPOINTER, _) if slot_files::should_hide_directory(path) => {
            reset_directory(EMPTY_DIRECTORY).map(|_| Some(EMPTY_DIRECTORY))
        }
        _ => Ok(None),
    }
}

#[allow(unsafe_code)]
fn set_archiver_variable() -> Result<()> {
    let data_directory = std::env::current_dir()?;
    if std::env::var_os(ARCHIVER_VARIABLE).is_none_or(|value| value != data_directory) {
        // SAFETY: the archiver has one thread.
        unsafe { std::env::set_var(ARCHIVER_VARIABLE, data_directory) };
    }
    Ok(())
}

fn reset_directory(path: &CStr) -> Result<&Path> {
    let path = Path::new(path.to_str().expect("the path is ASCII"));
    // If the removal fails for any reason but absence, so does the creation.
    std::fs::remove_dir_all(path).ok();
    std::fs::create_dir(path)?;
    Ok(path)
}

fn remove_replayed_segments() -> Result<()> {
    let segment_size = get_server().get_segment_size();
    let first_needed_lsn = segment_size.get_segment_start(get_redo_lsn());
    // `std::fs::read_dir` would be redirected too.
    let directory = rustix::fs::Dir::new(File::open("pg_wal")?).map_err(std::io::Error::from)?;
    for entry in directory.flatten() {
        let name = entry.file_name().to_string_lossy();
        if segment_size.parse_file_name(&name).is_some_and(|(_, lsn)| lsn < first_needed_lsn) {
            std::fs::remove_file(format!("pg_wal/{name}"))?;
            for suffix in ["ready", "done"] {
                std::fs::remove_file(format!("pg_wal/archive_status/{name}.{suffix}")).ok();
            }
        }
    }
    Ok(())
}

pub fn limit_wait_timeout(timeout_millis: c_int) -> c_int {
    if get_wait_event() == sys::WAIT_EVENT_ARCHIVER_MAIN { ARCHIVER_POLL_MILLIS } else { timeout_millis }
}
