//! What the processes of scheduled jobs publish: their new connections to the server, and their commits in progress.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use zerocopy::FromBytes;

use crate::SharedServer;

/// A mark is needed only from `connect` until the backend's first read.
const MAX_MARK_COUNT: usize = 1024;

/// What both ends of a connection know about it.
#[derive(Hash)]
pub enum ConnectionKey {
    Unix { client_pid: i32 },
    Tcp { client_address: SocketAddr, server_address: SocketAddr },
}

impl ConnectionKey {
    fn compute_mark(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish() | 1
    }
}

#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct JobState {
    /// Unlike the count of all pending commits, it reaches zero on a busy server.
    pending_commit_count: AtomicUsize,
    next_index: AtomicUsize,
    /// A ring of connections' marks, in which zero is a free slot.
    marks: [AtomicU64; MAX_MARK_COUNT],
}

impl SharedServer {
    /// Call it before reading `ScheduledJobs`. Whoever pauses the jobs then either is seen, or sees this commit.
    pub fn begin_job_commit(&self) {
        self.get_header().jobs.pending_commit_count.fetch_add(1, SeqCst);
    }

    pub fn finish_job_commit(&self) {
        self.get_header().jobs.pending_commit_count.fetch_sub(1, SeqCst);
    }

    pub fn has_pending_job_commits(&self) -> bool {
        self.get_header().jobs.pending_commit_count.load(SeqCst) != 0
    }

    /// Call it before the connection's first byte is sent.
    pub fn mark_job_connection(&self, key: &ConnectionKey) {
        let JobState { next_index, marks, .. } = &self.get_header().jobs;
        marks[next_index.fetch_add(1, SeqCst) % MAX_MARK_COUNT].store(key.compute_mark(), SeqCst);
    }

    /// Removes the connection's mark, and tells whether it had one.
    pub fn take_job_connection(&self, key: &ConnectionKey) -> bool {
        let JobState { next_index, marks, .. } = &self.get_header().jobs;
        let mark = key.compute_mark();
        let mut slots = marks.iter().take(next_index.load(SeqCst));
        slots.any(|slot| slot.load(SeqCst) == mark && slot.compare_exchange(mark, 0, SeqCst, SeqCst).is_ok())
    }
}
