//! The end of a primary that gives its log to a successor.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use zerocopy::FromBytes;

use crate::SharedServer;

#[derive(FromBytes)]
pub(crate) struct ReleaseState {
    is_released: AtomicU32,
}

impl SharedServer {
    /// Stops the output of every process that can write, for good.
    ///
    /// A result can depend on WAL that is only in PostgreSQL's buffers, such as a sequence's record. A flush that
    /// follows this call therefore covers everything that any client has seen.
    pub fn begin_release(&self) {
        self.get_header().release.is_released.store(1, SeqCst);
    }

    pub fn is_released(&self) -> bool {
        self.get_header().release.is_released.load(SeqCst) != 0
    }
}
