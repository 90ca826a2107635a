//! The sockets of this process that are not PostgreSQL's own.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;

/// The inode of each socket that this process created without a permit, by descriptor. An entry outlives its socket, so
/// only the inode tells whether the descriptor still refers to it.
pub static OUTBOUND_SOCKETS: Mutex<BTreeMap<c_int, u64>> = Mutex::new(BTreeMap::new());

pub fn has_created_socket() -> bool {
    !OUTBOUND_SOCKETS.lock().expect("a panic aborts").is_empty()
}

pub fn find_socket_inode(descriptor: c_int) -> Option<u64> {
    // SAFETY: the structure consists of integers, and outlives the call.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        let is_open = libc::syscall(libc::SYS_fstat, descriptor, &mut status) == 0;
        (is_open && status.st_mode & libc::S_IFMT == libc::S_IFSOCK).then_some(status.st_ino)
    }
}

/// Returns false for the shim's own sockets, such as those to page servers.
pub fn is_outbound_socket(descriptor: c_int) -> bool {
    let inode = OUTBOUND_SOCKETS.lock().expect("a panic aborts").get(&descriptor).copied();
    inode.is_some() && inode == find_socket_inode(descriptor)
}
