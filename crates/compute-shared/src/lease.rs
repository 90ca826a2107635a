//! The writer's lease. While it is valid, no other server has acknowledged a commit on this branch.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use branchline_types::{Error, Result};
use rustix::time::{ClockId, clock_gettime};
use zerocopy::FromBytes;

use crate::SharedServer;
use crate::sync::Notifier;

#[derive(FromBytes)]
#[repr(align(64))]
pub(crate) struct Lease {
    /// In nanoseconds of `CLOCK_BOOTTIME`, which also counts the time that the machine was suspended.
    expiry: AtomicU64,
    renewal: Notifier,
}

/// Returns the nanoseconds of `CLOCK_BOOTTIME`.
pub(crate) fn read_boot_time() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

impl Lease {
    fn is_valid_for(&self, nanoseconds: u64) -> bool {
        read_boot_time() + nanoseconds < self.expiry.load(SeqCst)
    }
}

impl SharedServer {
    /// Takes nanoseconds of `CLOCK_BOOTTIME`. Zero revokes the lease.
    pub fn set_lease_expiry(&self, boot_time_nanoseconds: u64) {
        let lease = &self.get_header().lease;
        lease.expiry.store(boot_time_nanoseconds, SeqCst);
        lease.renewal.notify_all();
    }

    /// Tells whether the server is a primary whose lease is valid.
    pub fn has_lease(&self) -> bool {
        self.has_lease_for(0)
    }

    pub(crate) fn has_lease_for(&self, nanoseconds: u64) -> bool {
        self.is_primary() && !self.is_released() && self.get_header().lease.is_valid_for(nanoseconds)
    }

    /// Returns once the lease was valid at some instant during the call. A standby needs no lease, and a
    /// replica needs a read index instead.
    pub fn wait_for_lease(&self, timeout: Duration, is_cancelled: impl Fn() -> bool) -> Result<()> {
        let header = self.get_header();
        let mut deadline = None;
        header.lease.renewal.wait_for(|| {
            if let Err(error) = header.closed.check_open().and_then(|()| self.check_not_released()) {
                return Some(Err(error));
            }
            if !self.is_primary() || header.lease.is_valid_for(0) {
                return Some(Ok(()));
            }
            let is_overdue = Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + timeout);
            let message = "this server's writer lease has expired, so another server may have newer commits";
            (is_overdue || is_cancelled()).then(|| Err(Error::unavailable(message)))
        })
    }
}
