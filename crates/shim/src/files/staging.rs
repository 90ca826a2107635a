//! Installation of the unlogged relations that a swap has copied to this server.
//!
//! At the end of recovery, before any session can use an unlogged relation, PostgreSQL copies each init fork to a new
//! main fork. For a staged relation, both ends of that copy become `/dev/null`, and the staged files move into place.

use std::os::fd::OwnedFd;

use branchline_compute_shared::{STAGING_DIRECTORY, format_staged_name};
use branchline_postgres_format::RelationPath;
use branchline_types::{Fork, RelationFork, RelationId};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::Errno;

use super::CallResult;
use crate::postgres::{read_global, sys};

fn format_staged_path(relation: RelationId, fork: Fork, segment: u32) -> (String, RelationPath) {
    let path = RelationPath { file: RelationFork { relation, fork }, segment };
    (format!("{STAGING_DIRECTORY}/{}", format_staged_name(path)), path)
}

/// Returns the substitute for `path`, if PostgreSQL opens it in order to reset a staged relation.
pub fn intercept_reset(path: RelationPath, flags: OFlags) -> CallResult<Option<OwnedFd>> {
    let is_outside_redo = read_global!(MyBackendType) == sys::B_STARTUP && read_global!(error_context_stack).is_null();
    let is_source = path.file.fork == Fork::Init && flags & OFlags::RWMODE == OFlags::RDONLY;
    let is_target = path.file.fork == Fork::Main && flags.contains(OFlags::CREATE | OFlags::EXCL);
    if !is_outside_redo || !is_source && !is_target {
        return Ok(None);
    }
    match fs::stat(format_staged_path(path.file.relation, Fork::Main, 0).0) {
        Err(Errno::NOENT) => return Ok(None),
        status => status?,
    };
    if is_target {
        crate::unlogged::restore_lsn_counter()?;
        Fork::ALL.into_iter().try_for_each(|fork| install_fork(path.file.relation, fork))?;
    }
    Ok(Some(fs::open("/dev/null", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?))
}

fn install_fork(relation: RelationId, fork: Fork) -> Result<(), Errno> {
    for segment in 0.. {
        let (staged_path, path) = format_staged_path(relation, fork, segment);
        match fs::stat(&staged_path) {
            Err(Errno::NOENT) => break,
            status => status.and_then(|_| fs::rename(&staged_path, path.to_string()))?,
        }
    }
    Ok(())
}
