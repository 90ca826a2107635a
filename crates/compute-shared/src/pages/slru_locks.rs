//! The addresses of PostgreSQL's locks of SLRU buffers whose holders have waited for a page server.
//!
//! Their waiters cannot learn an address from PostgreSQL. An outdated entry is harmless, and a holder replaces a colliding one
//! at its next poll.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use zerocopy::FromBytes;

use crate::SharedServer;

/// A prime, because the addresses are aligned.
const ENTRY_COUNT: usize = 251;

/// Zero is an unused entry.
#[derive(FromBytes)]
pub(crate) struct SlruLocks([AtomicUsize; ENTRY_COUNT]);

impl SharedServer {
    pub fn publish_slru_lock(&self, address: usize) {
        self.get_header().pages.slru_locks.0[address % ENTRY_COUNT].store(address, Relaxed);
    }

    pub fn iterate_slru_locks(&self) -> impl Iterator<Item = usize> {
        self.get_header().pages.slru_locks.0.iter().map(|entry| entry.load(Relaxed)).filter(|address| *address != 0)
    }
}
