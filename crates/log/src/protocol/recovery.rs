//! Finding the end of an epoch without its writer.

use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica, LogCursor, LogRecord};
use branchline_types::{Error, Lsn, Result, Timestamp};

use super::QUORUM_SIZE;
use super::messages::ReplicaStatus;
use crate::clock::BootTime;

/// The statuses of an open epoch's replicas. If all came from sealed replicas, it decides how to close the epoch.
#[derive(Debug)]
pub struct Survey {
    replicas: Vec<EpochReplica>,
    statuses: Vec<Option<ReplicaStatus>>,
    /// The indexes of the replicas to which a copy has failed.
    failed_targets: Vec<usize>,
    /// The later of the epoch's start and the archive's end. The log is durable up to it.
    base: LogCursor,
    /// On the local clock, no replica that answered has granted a lease beyond this time.
    lease_expiry: BootTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryStep {
    /// Copy chunks from the one that holds `from`, and record the target's new status. Both are replica indexes.
    CopyChunks { source: usize, target: usize, from: Lsn },
    /// Wait for `lease_expiry`, then record `end` in etcd if the epoch is still open.
    RecordEnd { end: LogCursor, lease_expiry: BootTime },
}

impl Survey {
    pub fn new(epoch: &Epoch, archived: LogCursor) -> Self {
        let replicas = epoch.replicas.clone();
        let base = epoch.start.select_later(archived);
        Self {
            statuses: vec![None; replicas.len()],
            replicas,
            failed_targets: Vec::new(),
            base,
            lease_expiry: BootTime::ZERO,
        }
    }

    pub fn get_base_lsn(&self) -> Lsn {
        self.base.get_lsn()
    }

    pub fn get_lease_expiry(&self) -> BootTime {
        self.lease_expiry
    }

    pub fn record_status(&mut self, replica_index: usize, status: ReplicaStatus, now: BootTime) {
        self.lease_expiry = self.lease_expiry.max(now + status.remaining_lease);
        self.statuses[replica_index] =
            Some(ReplicaStatus { durable_lsn: status.durable_lsn.max(self.get_base_lsn()), ..status });
    }

    pub fn has_status(&self, replica_index: usize) -> bool {
        self.statuses[replica_index].is_some()
    }

    /// Makes later plans prefer another target. Returns false if a copy to this replica has failed before.
    pub fn record_failed_copy(&mut self, target: usize) -> bool {
        let is_first_failure = !self.failed_targets.contains(&target);
        self.failed_targets.push(target);
        is_first_failure
    }

    fn iterate_statuses(&self) -> impl Iterator<Item = (usize, &ReplicaStatus)> {
        self.statuses.iter().enumerate().filter_map(|(index, status)| Some((index, status.as_ref()?)))
    }

    /// True if a quorum has neither restarted nor found corruption, so that none of it can have an old disk.
    pub fn has_intact_quorum(&self) -> bool {
        let is_intact = |&(index, status): &(usize, &ReplicaStatus)| {
            status.identity == self.replicas[index].identity && !status.has_lost_chunks
        };
        self.iterate_statuses().filter(is_intact).count() >= QUORUM_SIZE
    }

    /// Succeeds if the replicas that answered hold every acknowledged commit, given that at most one disk is faulty.
    ///
    /// A commit is on two replicas. Any two include one of them, which suffices if neither can have lost anything. A
    /// restarted server may have an old disk, so then both holders must be among the answers.
    pub fn check_quorum(&self) -> Result<()> {
        let is_faulty = |&(index, status): &(usize, &ReplicaStatus)| {
            status.identity.disk != self.replicas[index].identity.disk || status.has_lost_chunks
        };
        let faulty_count = self.iterate_statuses().filter(is_faulty).count();
        if self.has_intact_quorum() || (self.statuses.iter().all(Option::is_some) && faulty_count < QUORUM_SIZE) {
            return Ok(());
        }
        let states: Vec<_> = (0..self.replicas.len()).map(|index| self.describe_replica(index)).collect();
        Err(Error::unavailable(format!(
            "no safe quorum of log servers ({}): it needs two that have not restarted, or all with at most one lost \
             disk; start the missing servers or, if their disks are gone, run \
             `branchline branch recover BRANCH --accept-data-loss`",
            states.join(", ")
        )))
    }

    fn describe_replica(&self, index: usize) -> String {
        let EpochReplica { node, identity } = &self.replicas[index];
        let state = match &self.statuses[index] {
            None => "did not answer",
            Some(status) if status.identity.disk != identity.disk => "has a new disk",
            Some(status) if status.has_lost_chunks => "has corrupt WAL",
            Some(status) if status.identity.process != identity.process => "restarted",
            Some(_) => "is intact",
        };
        format!("{node} {state}")
    }

    /// Returns the last whole record on any replica. Readers may use it only once it is committed or recorded.
    pub fn get_longest_cursor(&self) -> LogCursor {
        self.iterate_statuses().fold(self.base, |longest, (_, status)| longest.select_later(status.cursor))
    }

    pub fn get_longest_uptime(&self) -> Duration {
        self.iterate_statuses().map(|(_, status)| status.uptime).max().unwrap_or_default()
    }

    /// Returns the greatest LSN that is known to be committed.
    pub fn get_commit_lsn(&self) -> Lsn {
        self.iterate_statuses().map(|(_, status)| status.commit_lsn).fold(self.get_base_lsn(), Lsn::max)
    }

    /// Requires that `check_quorum` succeeded, unless an operator accepts the loss of commits.
    pub fn plan_recovery(&self) -> RecoveryStep {
        let end = self.get_longest_cursor();
        let mut ranked: Vec<_> = self.iterate_statuses().map(|(index, status)| (index, status.durable_lsn)).collect();
        ranked.sort_by_key(|&(_, durable_lsn)| std::cmp::Reverse(durable_lsn));
        match ranked[..] {
            [(source, _), second, ..] if second.1 < end.get_lsn() => {
                let usable = ranked[1..].iter().find(|(index, _)| !self.failed_targets.contains(index));
                let (target, from) = usable.copied().unwrap_or(second);
                RecoveryStep::CopyChunks { source, target, from }
            }
            _ => RecoveryStep::RecordEnd { end, lease_expiry: self.lease_expiry },
        }
    }
}

/// True if every commit after the committed cursor `head` of `log` will have a commit time after `time`.
pub fn is_time_closed(log: &LogRecord, head: &LogCursor, time: Timestamp) -> bool {
    // An open epoch's start includes the floor, so `head` does too.
    time < head.position.commit_time || (log.get_open_epoch().is_none() && time <= log.time_floor)
}
