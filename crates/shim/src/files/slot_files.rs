//! Logs the files of replication slots at the points where stock PostgreSQL makes them durable.
//!
//! PostgreSQL lets vacuum pass a slot's old `catalog_xmin` only after it has replaced the state file. The slot's record
//! therefore precedes every removal of a row that its previous state protected.

#![allow(unsafe_code)]

use std::io::ErrorKind;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::{Backend, DROPPED_SLOT_PREFIX, MAPPING_DIRECTORY, MappingFile, SlotLog};
use branchline_postgres_format::{SLOT_DIRECTORY, SlotState};
use branchline_types::{Error, Result, ResultExt};
use rustix::fs::OFlags;

use super::CallResult;
use super::descriptors::Descriptor;
use crate::backend::CurrentProcess;
use crate::errors::SLOT_REFUSAL;
use crate::postgres::{is_in_recovery, read_global, sys};
use crate::release::may_change_server_state;
use crate::server::get_server;
use crate::slots::log_slot_records;

fn read_file_if_present(path: &str) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).add_context(|| path),
    }
}

fn log_change(encode_records: impl FnOnce(SlotLog) -> Result<Vec<Vec<u8>>>) -> Result<()> {
    // Any other record during the shutdown checkpoint is a PANIC, so the agent logs that version of the slots.
    let is_shutting_down = read_global!(MyBackendType) == sys::B_CHECKPOINTER && read_global!(ExitOnAnyError);
    // A standby's slots come from the log.
    if !is_shutting_down && !is_in_recovery() {
        log_slot_records(encode_records(SlotLog(get_server().get_routing()?.branch))?);
    }
    Ok(())
}

/// Prepares for a `rename`, with which PostgreSQL saves, creates and drops a slot.
pub fn log_rename(source: &str, target: &str) -> Result<()> {
    let Some(entry) = target.strip_prefix(SLOT_DIRECTORY).and_then(|path| path.strip_prefix('/')) else {
        return Ok(());
    };
    let (name, new_state_path) = match (entry.split_once('/'), entry.strip_suffix(".tmp")) {
        (Some((name, "state")), _) if !name.ends_with(".tmp") => (name, Some(source.to_owned())),
        (Some(_), _) => return Ok(()),
        (None, Some(name)) => (name, None),
        (None, None) => (entry, Some(format!("{source}/state"))),
    };
    log_change(move |slot_log| {
        let old_file = read_file_if_present(&SlotState::format_path(name))?;
        let new_file = new_state_path.map(std::fs::read).transpose()?;
        // A base backup needs a temporary slot.
        if !may_change_server_state()
            && !old_file.iter().chain(&new_file).all(|file| SlotState::is_temporary_file(file))
        {
            return Err(Error::refused(SLOT_REFUSAL));
        }
        // A swap has counted the slots, and its replacement may have room for no more.
        if old_file.is_none()
            && new_file.as_ref().is_some_and(|file| !SlotState::is_temporary_file(file))
            && !get_server().wait_for_end_of_commit_hold(|| CurrentProcess.is_cancelled())
        {
            return Err(Error::unavailable("cannot create a replication slot: the server is being replaced"));
        }
        let is_logical =
            |file: &[u8]| SlotState::parse_file(file).is_ok_and(|state| state.is_some_and(|state| state.is_logical()));
        if new_file.is_none() && old_file.as_deref().is_some_and(is_logical) {
            // A full disk must not prevent the drop that frees it.
            std::fs::write(get_server().get_directory().join(format!("{DROPPED_SLOT_PREFIX}{name}")), []).ok();
        }
        slot_log.encode_slot_change(name, old_file.as_deref(), new_file.as_deref(), read_file_if_present)
    })
}

/// Decoding uses only the mappings of committed rewrites, whereas a base backup can read one that is being written.
fn is_decoding() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { sys::HistoricSnapshotActive() }
}

/// Prepares for a listing of the directory `path`.
pub fn prepare_listing(path: &str) -> CallResult<()> {
    if path == MAPPING_DIRECTORY && is_decoding() { get_server().verify_mapping_directory() } else { Ok(()) }
}

/// Classifies `file`, which was opened with `flags`. A rewrite sets `WRONLY`, and the checkpointer syncs with `RDWR`.
pub fn track_mapping(mapping: MappingFile, file: BorrowedFd, flags: OFlags) -> CallResult<Descriptor> {
    let access_mode = flags & OFlags::RWMODE;
    if access_mode == OFlags::WRONLY && read_global!(MyBackendType) != sys::B_STARTUP {
        if flags.contains(OFlags::EXCL) {
            get_server().record_mapping_bytes(mapping, file, 0, &[])?;
        }
        Ok(Descriptor::RewriteMapping(mapping))
    } else if access_mode == OFlags::RDONLY && is_decoding() && get_server().is_mapping_registered(mapping)? {
        Ok(Descriptor::Temporary(mapping.0))
    } else {
        Ok(Descriptor::Disposable)
    }
}

pub fn write_mapping(mapping: MappingFile, file: BorrowedFd, bytes: &[u8], offset: u64) -> CallResult<usize> {
    let byte_count = rustix::io::pwrite(file, bytes, offset)?;
    get_server().record_mapping_bytes(mapping, file, offset, &bytes[..byte_count])?;
    Ok(byte_count)
}

/// Logs nothing for a file that a checkpoint has removed since its creation.
pub fn log_mapping(mapping: MappingFile, descriptor: RawFd) -> Result<()> {
    log_change(|slot_log| {
        let absolute_path = std::fs::read_link(format!("/proc/self/fd/{descriptor}"))?;
        let path = format!("{MAPPING_DIRECTORY}/{}", absolute_path.file_name().unwrap_or_default().display());
        let contents = read_file_if_present(&path)?.unwrap_or_default();
        let is_registered = get_server().verify_mapping(mapping, &contents)?;
        if is_registered { slot_log.encode_mapping(&path, Some(&contents)) } else { Ok(Vec::new()) }
    })
}

/// Tells whether the checkpointer must find the directory `path` empty. A standby has no slots yet, so its restartpoints
/// would remove every snapshot and mapping. The first listing outside recovery can still belong to a restartpoint.
pub fn should_hide_directory(path: &str) -> bool {
    static WAS_LISTED_AS_PRIMARY: [(&str, AtomicBool); 2] =
        [("pg_logical/snapshots", AtomicBool::new(false)), (MAPPING_DIRECTORY, AtomicBool::new(false))];
    let entry = WAS_LISTED_AS_PRIMARY.iter().find(|(directory, _)| *directory == path);
    entry.is_some_and(|(_, was_listed)| !was_listed.swap(!is_in_recovery(), Relaxed))
}

/// Prepares for an `unlink`.
pub fn log_removal(path: &str) -> Result<()> {
    MappingFile::parse(path).map_or(Ok(()), |_| log_change(|slot_log| slot_log.encode_mapping(path, None)))
}
