//! Records the processes that another has terminated before the server's release.
//!
//! A backend can handle that signal after its session has moved, so a swap tells the gateways which sessions must not move.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use zerocopy::FromBytes;

use crate::SharedServer;

/// It exceeds the number of backends that can be exiting at one time.
const MAX_TERMINATION_COUNT: usize = 1 << 14;

/// A ring buffer of the last PIDs. Zero is an unused entry.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct Terminations {
    total_count: AtomicU64,
    pids: [AtomicU32; MAX_TERMINATION_COUNT],
}

impl SharedServer {
    fn get_termination_entries(&self) -> &[AtomicU32] {
        let Terminations { total_count, pids } = &self.get_header().terminations;
        &pids[..pids.len().min(total_count.load(SeqCst) as usize)]
    }

    /// Must precede the signal. It is safe in a signal handler.
    pub fn record_termination(&self, pid: u32) {
        let Terminations { total_count, pids } = &self.get_header().terminations;
        if !self.is_released() && !self.was_terminated(pid) {
            pids[total_count.fetch_add(1, SeqCst) as usize % pids.len()].store(pid, SeqCst);
        }
    }

    /// Must run at each login, because PIDs are reused.
    pub fn clear_termination(&self, pid: u32) {
        for entry in self.get_termination_entries().iter().filter(|entry| entry.load(SeqCst) == pid) {
            entry.compare_exchange(pid, 0, SeqCst, SeqCst).ok();
        }
    }

    pub fn was_terminated(&self, pid: u32) -> bool {
        self.get_termination_entries().iter().any(|entry| entry.load(SeqCst) == pid)
    }

    /// After the release it has each termination whose success a client can have seen.
    pub fn list_terminated_pids(&self) -> Vec<i32> {
        let pids = self.get_termination_entries().iter().map(|entry| entry.load(SeqCst).cast_signed());
        pids.filter(|pid| *pid != 0).collect()
    }
}
