//! The guarantees, checked against what writers and readers were told. It shares no logic with the protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use branchline_postgres_format::compute_crc32c;
use branchline_types::{ComputeId, LogPosition, Lsn, Timestamp};

use crate::MAX_CLOCK_SKEW;
use crate::clock::BootTime;
use crate::tests::workload::START;

#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    pub commit_count: usize,
    pub epoch_count: usize,
    pub wal_checksum: u32,
}

#[derive(Default)]
pub struct Checker {
    /// The bytes from `START` that any writer or reader has seen as committed. Those that a recoverer committed are
    /// `None` until they are read.
    wal: Vec<Option<u8>>,
    commits: Vec<LogPosition>,
    /// Each time that was resolved, with the head at that moment.
    resolved_times: Vec<(Timestamp, Lsn)>,
    /// By writer, and by the number of handovers that preceded its process.
    leases: BTreeMap<(ComputeId, u32), BootTime>,
    /// The writer of the epoch that is open in etcd.
    owner: Option<ComputeId>,
    epoch_count: usize,
    violation: Option<String>,
}

impl Checker {
    pub fn require(&mut self, condition: bool, describe_violation: impl FnOnce() -> String) {
        if !condition {
            self.violation.get_or_insert_with(describe_violation);
        }
    }

    pub fn get_committed_lsn(&self) -> Lsn {
        START.lsn + self.wal.len() as u64
    }

    /// Everybody must see the same committed bytes.
    pub fn observe_wal(&mut self, lsn: Lsn, bytes: &[u8]) {
        let offset = (lsn - START.lsn) as usize;
        self.wal.resize(self.wal.len().max(offset + bytes.len()), None);
        let is_same = self.wal[offset..].iter_mut().zip(bytes).all(|(known, byte)| known.get_or_insert(*byte) == byte);
        self.require(is_same, || format!("committed WAL after {lsn} changed"));
    }

    /// `true_time` is when the commit was stamped, and `now` when it was acknowledged.
    pub fn observe_commit(&mut self, end: LogPosition, true_time: Timestamp, now: Timestamp) {
        let tolerance = MAX_CLOCK_SKEW + Duration::from_secs(2);
        let is_plausible = (true_time - tolerance..now + tolerance).contains(&end.commit_time);
        self.require(is_plausible, || format!("a commit at {true_time} has commit time {}", end.commit_time));
        self.commits.push(end);
    }

    pub fn observe_resolution(&mut self, time: Timestamp, head_lsn: Lsn) {
        self.resolved_times.push((time, head_lsn));
    }

    pub fn observe_lease(&mut self, process: (ComputeId, u32), expiry: BootTime, now: BootTime) {
        self.leases.insert(process, expiry);
        self.check_leases(now);
    }

    pub fn observe_owner(&mut self, owner: Option<ComputeId>, now: BootTime) {
        self.epoch_count += usize::from(owner.is_some());
        self.owner = owner;
        self.check_leases(now);
    }

    fn check_leases(&mut self, now: BootTime) {
        self.leases.retain(|_, expiry| *expiry > now);
        let has_stale_holder =
            self.leases.len() > 1 || self.leases.keys().any(|(writer, _)| Some(*writer) != self.owner);
        self.require(!has_stale_holder, || "a deposed writer holds a lease".into());
    }

    pub fn finish_run(&mut self) -> Result<Summary, String> {
        for (time, head_lsn) in std::mem::take(&mut self.resolved_times) {
            let is_late = |commit: &LogPosition| commit.lsn > head_lsn && commit.commit_time <= time;
            self.require(!self.commits.iter().any(is_late), || format!("a commit arrived before resolved time {time}"));
        }
        let commit_count = self.commits.len();
        let wal_checksum = compute_crc32c(&self.wal.iter().flatten().copied().collect::<Vec<_>>());
        self.violation.take().map_or(Ok(Summary { commit_count, epoch_count: self.epoch_count, wal_checksum }), Err)
    }
}
