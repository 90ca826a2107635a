//! Replacement of libc's file functions.
//!
//! [`exports`] holds the symbols. A call on a descriptor that [`descriptors`] does not track goes straight to the
//! kernel. The shim's own system calls on tracked files go through `rustix`, which does not use libc.

mod descriptors;
mod exports;
mod paths;
mod relation;
mod slot_files;
mod wal;
mod wal_directory;

use std::cell::Cell;
use std::mem::ManuallyDrop;

use branchline_compute_shared::PageReader;
use branchline_types::Error;
use rustix::io::Errno;

use crate::errors::record_io_error;
use crate::startup::get_server;

enum CallError {
    /// The kernel's answer, which PostgreSQL may expect.
    System(Errno),
    Storage(Error),
}

type CallResult<T> = Result<T, CallError>;

impl From<Errno> for CallError {
    fn from(errno: Errno) -> Self {
        Self::System(errno)
    }
}

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        Self::Storage(error)
    }
}

impl CallError {
    fn into_errno(self) -> Errno {
        match self {
            Self::System(errno) => errno,
            Self::Storage(error) => {
                record_io_error(&error);
                Errno::IO
            }
        }
    }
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
