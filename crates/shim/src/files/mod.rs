//! Replacement of libc's file functions.
//!
//! [`exports`] holds the symbols. A call on a descriptor that [`descriptors`] does not track goes straight to the
//! kernel. The shim's own system calls on tracked files go through `rustix`, which does not use libc.

mod descriptors;
mod disk_reserve;
mod dynamic_memory;
mod exports;
pub mod misses;
mod paths;
mod relation;
mod slot_files;
mod staging;
mod wal;
mod wal_directory;

use std::cell::Cell;
use std::io::IoSlice;
use std::mem::ManuallyDrop;
use std::os::fd::BorrowedFd;

use branchline_compute_shared::{FileError, LocalFile, PageReader, SizeKey};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

pub use self::relation::{ignore_advice_during, limit_readahead_to_adjacent_pages};
use crate::errors::record_io_error;
use crate::postgres::read_global;
use crate::server::get_server;

type CallResult<T> = Result<T, FileError>;

fn convert_error(error: FileError) -> Errno {
    match error {
        FileError::System(errno) => errno,
        FileError::Storage(error) => {
            record_io_error(&error);
            // The error would recur until the next start, which rebuilds the corrupt file from storage.
            if let Some(postmaster) =
                Pid::from_raw(read_global!(PostmasterPid)).filter(|_| get_server().needs_restart())
            {
                kill_process(postmaster, Signal::QUIT).ok();
            }
            Errno::IO
        }
    }
}

fn write_local_file(local_file: LocalFile, file: BorrowedFd, buffers: &[IoSlice], offset: u64) -> CallResult<usize> {
    // Listeners and the queue's truncation must write its few buffered pages, or the queue could never shrink.
    let is_exempt = local_file.is_notification_queue() && !disk_reserve::is_adding_notifications();
    if let Some(reserve) = local_file.get_disk_reserve().filter(|_| !is_exempt) {
        disk_reserve::check_reserve(reserve, file, offset, buffers.iter().map(|buffer| buffer.len() as u64).sum())?;
    }
    get_server().write_local_pages(local_file, file, buffers, offset)
}

/// Without an `offset`, it appends.
fn write_temporary_file(
    local_file: LocalFile,
    file: BorrowedFd,
    bytes: &[u8],
    offset: Option<u64>,
) -> CallResult<usize> {
    disk_reserve::check_growth(file, offset.unwrap_or(u64::MAX), bytes.len() as u64)?;
    get_server().write_local_bytes(local_file, file, bytes, offset)
}

fn allocate_local_file(local_file: LocalFile, file: BorrowedFd, offset: u64, byte_count: u64) -> CallResult<()> {
    disk_reserve::check_growth(file, offset, byte_count)?;
    rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), offset, byte_count)?;
    Ok(get_server().raise_min_file_size(local_file.size_key, offset + byte_count, false)?)
}

/// Implements a seek to the end of a relation file, which is how PostgreSQL measures it.
fn seek_to_verified_end(key: SizeKey, file: BorrowedFd) -> CallResult<usize> {
    let size = rustix::fs::seek(file, rustix::fs::SeekFrom::End(0))?;
    if get_server().is_size_verified(key, size) {
        return Ok(size as usize);
    }
    Ok(get_server().read_verified_status(key, || rustix::fs::fstat(file))?.st_size as usize)
}

fn truncate_local_file(local_file: LocalFile, file: BorrowedFd, new_size: u64) -> CallResult<()> {
    let size = rustix::fs::fstat(file)?.st_size as u64;
    get_server().shrink_local_file(local_file, new_size..size, || rustix::fs::ftruncate(file, new_size))
}

/// The postmaster reads no pages, so no process inherits another's connections.
pub fn use_page_reader<T>(operation: impl FnOnce(&mut PageReader<'static>) -> T) -> T {
    // Without a destructor, the reader also serves exit callbacks.
    thread_local!(static READER: ManuallyDrop<Cell<Option<PageReader<'static>>>> = const { ManuallyDrop::new(Cell::new(None)) });
    let mut reader = READER.with(|cell| cell.take()).unwrap_or_else(|| PageReader::new(get_server()));
    let result = operation(&mut reader);
    READER.with(|cell| cell.set(Some(reader)));
    result
}
