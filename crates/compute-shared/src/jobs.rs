//! What the processes of scheduled jobs publish: their new connections to the server, and their admissions.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize};

use branchline_types::ScheduledJobs;
use zerocopy::FromBytes;

use crate::SharedServer;

/// A mark is needed only from `connect` until the backend's login.
const MAX_MARK_COUNT: usize = 1024;
const MAX_ADMISSION_COUNT: usize = 8192;
const RESERVED_PID: i32 = -1;

/// What both ends of a connection know about it.
#[derive(Hash)]
pub enum ConnectionKey {
    Unix { client_pid: i32 },
    Tcp { client_address: SocketAddr, server_address: SocketAddr },
    Gateway { client_address: SocketAddr },
}

impl ConnectionKey {
    fn compute_mark(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish() | 1
    }
}

/// A process that a pause of the jobs ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobAdmission {
    pub pid: i32,
    /// The client's session that launched the process, or zero. The process is no job while that session runs.
    pub session_pid: i32,
    /// The version of `ScheduledJobs` under which its work began.
    pub version: u64,
}

#[derive(FromBytes)]
#[repr(C)]
struct AdmissionSlot {
    /// Zero in a free slot, and `RESERVED_PID` until the other fields are written.
    pid: AtomicI32,
    session_pid: AtomicI32,
    version: AtomicU64,
}

#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct JobState {
    /// An admission with a lower version precedes a pause.
    min_version: AtomicU64,
    /// The first value of `min_version`, which is the branch's earlier state and not a pause.
    initial_min_version: AtomicU64,
    /// The number of `admissions` that have ever been used.
    admission_count: AtomicUsize,
    admissions: [AdmissionSlot; MAX_ADMISSION_COUNT],
    next_index: AtomicUsize,
    /// A ring of connections' marks, in which zero is a free slot.
    marks: [AtomicU64; MAX_MARK_COUNT],
}

impl SharedServer {
    pub(crate) fn revoke_job_admissions(&self, jobs: ScheduledJobs) {
        let JobState { min_version, initial_min_version, .. } = &self.get_header().jobs;
        let version = jobs.version + u64::from(!jobs.is_enabled);
        _ = initial_min_version.compare_exchange(0, version, SeqCst, SeqCst);
        min_version.fetch_max(version, SeqCst);
    }

    /// Tells whether the jobs have been paused since `get_min_job_version` returned `version`. That is zero for a request that
    /// a swap's replacement receives before its promotion.
    pub fn has_job_pause_since(&self, version: u64) -> bool {
        self.get_min_job_version() > version.max(self.get_header().jobs.initial_min_version.load(SeqCst))
    }

    /// Tells whether the jobs have been paused at or after `version`. A signal handler may call it.
    pub fn is_job_admission_revoked(&self, version: u64) -> bool {
        version < self.get_min_job_version()
    }

    pub fn get_min_job_version(&self) -> u64 {
        self.get_header().jobs.min_version.load(SeqCst)
    }

    /// Returns the slot's index, or `None` if all are used. Call `is_job_admission_revoked` afterwards: whoever pauses the
    /// jobs then either is seen, or sees `admission`.
    pub fn publish_job_admission(&self, admission: JobAdmission) -> Option<usize> {
        let JobState { admission_count, admissions, .. } = &self.get_header().jobs;
        let index =
            admissions.iter().position(|slot| slot.pid.compare_exchange(0, RESERVED_PID, SeqCst, SeqCst).is_ok())?;
        admission_count.fetch_max(index + 1, SeqCst);
        admissions[index].session_pid.store(admission.session_pid, SeqCst);
        admissions[index].version.store(admission.version, SeqCst);
        admissions[index].pid.store(admission.pid, SeqCst);
        Some(index)
    }

    pub fn remove_job_admission(&self, index: usize) {
        self.get_header().jobs.admissions[index].pid.store(0, SeqCst);
    }

    pub fn list_revoked_job_admissions(&self) -> Vec<JobAdmission> {
        let JobState { admission_count, admissions, .. } = &self.get_header().jobs;
        let read_slot = |slot: &AdmissionSlot| {
            let (pid, session_pid, version) =
                (slot.pid.load(SeqCst), slot.session_pid.load(SeqCst), slot.version.load(SeqCst));
            let is_revoked = pid > 0 && self.is_job_admission_revoked(version) && slot.pid.load(SeqCst) == pid;
            is_revoked.then_some(JobAdmission { pid, session_pid, version })
        };
        admissions.iter().take(admission_count.load(SeqCst)).filter_map(read_slot).collect()
    }

    /// Call it before the connection's first byte is sent.
    pub fn mark_job_connection(&self, key: &ConnectionKey) {
        let JobState { next_index, marks, .. } = &self.get_header().jobs;
        marks[next_index.fetch_add(1, SeqCst) % MAX_MARK_COUNT].store(key.compute_mark(), SeqCst);
    }

    pub fn has_job_connection(&self, key: &ConnectionKey) -> bool {
        let JobState { next_index, marks, .. } = &self.get_header().jobs;
        let mark = key.compute_mark();
        marks.iter().take(next_index.load(SeqCst)).any(|slot| slot.load(SeqCst) == mark)
    }

    /// Removes the connection's mark, and tells whether it had one.
    pub fn take_job_connection(&self, key: &ConnectionKey) -> bool {
        let JobState { next_index, marks, .. } = &self.get_header().jobs;
        let mark = key.compute_mark();
        let mut slots = marks.iter().take(next_index.load(SeqCst));
        slots.any(|slot| slot.load(SeqCst) == mark && slot.compare_exchange(mark, 0, SeqCst, SeqCst).is_ok())
    }
}
