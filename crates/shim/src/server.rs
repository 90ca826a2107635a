//! The memory that this server shares with its agent. The postmaster opens it, and every other process inherits it.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::env;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::OnceLock;

use branchline_compute_shared::{DESCRIPTORS_VARIABLE, SHARED_DIRECTORY_NAME, SharedServer};
use branchline_types::{Error, Result};
use rustix::io::{FdFlags, fcntl_setfd};

static SERVER: OnceLock<SharedServer> = OnceLock::new();

thread_local! {
    /// This process has a client's startup packet, and began its login on a replica. It stays true after a promotion.
    pub static IS_REPLICA_SESSION: Cell<bool> = const { Cell::new(false) };
}

/// Returns `None` until the postmaster has read its configuration.
pub fn find_server() -> Option<&'static SharedServer> {
    SERVER.get()
}

pub fn get_server() -> &'static SharedServer {
    find_server().expect("the postmaster attaches before it installs hooks or tracks files")
}

pub fn open_server() -> Result<()> {
    let build_error = || Error::invalid_input(format!("{DESCRIPTORS_VARIABLE} is not a list of descriptors"));
    let take_descriptor = |text: &str| {
        let number: u32 = text.parse().map_err(|_| build_error())?;
        // SAFETY: the agent passed this descriptor to the shim alone.
        let descriptor = unsafe { OwnedFd::from_raw_fd(number as i32) };
        fcntl_setfd(&descriptor, FdFlags::CLOEXEC).map_err(std::io::Error::from)?;
        Ok(descriptor)
    };
    let numbers = env::var(DESCRIPTORS_VARIABLE).map_err(|_| build_error())?;
    let descriptors = numbers.split(',').map(take_descriptor).collect::<Result<_>>()?;
    let server = SharedServer::open(&Path::new("..").join(SHARED_DIRECTORY_NAME), descriptors)?;
    SERVER.set(server).map_err(|_| Error::internal("the postmaster attached twice"))
}
