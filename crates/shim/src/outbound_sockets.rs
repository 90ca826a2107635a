//! The sockets of this process that are not PostgreSQL's own.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;

/// The inode of each socket that this process created without a permit, by descriptor. An entry outlives its socket, so
/// only the inode tells whether the descriptor still refers to it.
pub static OUTBOUND_SOCKETS: Mutex<BTreeMap<c_int, u64>> = Mutex::new(BTreeMap::new());

pub fn has_created_socket() -> bool {
    !OUTBOUND_SOCKETS.lock().expect("a panic aborts").is_empty()
}
