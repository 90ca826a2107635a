//! Checks that a log server still has the committed WAL that the archive lacks.
//!
//! A commit is readable only while all WAL before it exists, also in the logs of the branch's ancestors. So a writer
//! starts, and changes its log servers, only after this check. It is repeated until that WAL is archived.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, Epoch, LogRecord};
use branchline_types::{BranchId, Error, ForkPoint, Lsn, Result};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use super::LogClient;
use crate::protocol::messages::{Chunk, ReplicaAddress};
use crate::protocol::recoverer::Network;

const MAX_RESENT_BATCH_BYTES: u64 = 2 << 20;
/// A repeated check asks the other replicas after this time. Asking all would open a connection to a silent one for each commit.
const HEDGE_DELAY: Duration = Duration::from_millis(20);

/// An epoch whose WAL up to `end_lsn` the next commit depends on, and which is not archived that far.
pub struct EarlierEpoch {
    branch: BranchId,
    epoch: Epoch,
    end_lsn: Lsn,
}

/// Committed WAL of which no log server has confirmed a copy.
#[derive(Debug)]
pub struct MissingWal {
    /// Every server that could have it has answered.
    pub is_proven: bool,
    pub error: Error,
}

/// Returns the part of the contiguous `chunks` from the one that holds `lsn`, if one does.
fn find_chunks_from(chunks: &[Chunk], lsn: Lsn) -> Option<&[Chunk]> {
    let later_chunks = &chunks[chunks.partition_point(|chunk| chunk.get_end_lsn() <= lsn)..];
    (later_chunks.first()?.start_lsn <= lsn).then_some(later_chunks)
}

impl LogClient {
    /// Returns the end of one replica, after sending it what it lacks below `end_lsn` out of `chunks` and the
    /// retained ones.
    async fn complete_replica(
        &self,
        branch: BranchId,
        (epoch, index): (&Epoch, usize),
        end_lsn: Lsn,
        chunks: &[Chunk],
    ) -> Result<Lsn> {
        let (pool, node) = (&self.0.pool, &epoch.replicas[index].node);
        let mut address = ReplicaAddress::new(branch, epoch, index);
        let mut durable_lsn = pool.get_status(node, address, false).await?.durable_lsn;
        // A higher base also trims the replica before its subscribers have caught up, so it is not the first choice.
        address.base_lsn = address.base_lsn.max(self.get_archived_cursor(branch).get_lsn());
        if durable_lsn < address.base_lsn.min(end_lsn) {
            durable_lsn = pool.get_status(node, address, false).await?.durable_lsn;
        }
        let retained_ranges = self.list_retained_ranges(address.epoch);
        let sources = retained_ranges.iter().map(|range| &range.chunks[..]).chain([chunks]);
        while durable_lsn < end_lsn
            && let Some(later_chunks) = sources.clone().find_map(|chunks| find_chunks_from(chunks, durable_lsn))
        {
            let limit = end_lsn.min(durable_lsn + MAX_RESENT_BATCH_BYTES);
            let batch = later_chunks.iter().take_while(|chunk| chunk.start_lsn < limit).cloned().collect();
            let status = pool.write_chunks(node, address, batch).await?;
            if status.durable_lsn <= durable_lsn {
                break;
            }
            durable_lsn = status.durable_lsn;
        }
        Ok(durable_lsn)
    }

    /// Returns `None` once one replica has `epoch` up to the committed `end_lsn`. `chunks` are contiguous chunks of the
    /// epoch's writer, with which it completes the replicas that end inside them.
    pub(crate) async fn confirm_epoch(
        &self,
        branch: BranchId,
        epoch: &Epoch,
        end_lsn: Lsn,
        chunks: &[Chunk],
    ) -> Option<MissingWal> {
        if end_lsn <= epoch.start.get_lsn().max(self.get_archived_cursor(branch).get_lsn()) {
            return None;
        }
        let ask_replica =
            |index| async move { (index, self.complete_replica(branch, (epoch, index), end_lsn, chunks).await) };
        let mut calls: FuturesUnordered<_> = (0..epoch.replicas.len()).map(ask_replica).collect();
        let (mut states, mut is_proven) = (Vec::new(), true);
        while let Some((index, result)) = calls.next().await {
            is_proven &= result.is_ok();
            states.push(match result {
                Ok(lsn) if lsn >= end_lsn => return None,
                Ok(lsn) => format!("{} ends at {lsn}", epoch.replicas[index].node),
                Err(error) => error.message,
            });
        }
        states.sort_unstable();
        let error = Error::unavailable(format!(
            "no safe quorum of log servers has the WAL of branch {branch} up to {end_lsn} ({}); start the missing \
             servers or, if their disks are gone, run `branchline branch recover BRANCH --accept-data-loss`",
            states.join(", ")
        ));
        Some(MissingWal { is_proven, error })
    }

    /// Returns chunks from the one that holds `from`, out of any replica of `epoch` on another node.
    pub(crate) async fn read_peer_chunks(&self, branch: BranchId, epoch: &Epoch, from: Lsn) -> Result<Vec<Chunk>> {
        let pool = &self.0.pool;
        for index in pool.rank_replicas(epoch) {
            let node = &epoch.replicas[index].node;
            if *node != self.get_context().name
                && let Ok(chunks) = pool.read_chunks(node, ReplicaAddress::new(branch, epoch, index), from).await
                && !chunks.is_empty()
            {
                return Ok(chunks);
            }
        }
        Err(Error::unavailable(format!("no other replica of epoch {} has the WAL at {from}", epoch.number)))
    }

    pub(super) async fn confirm_epochs(&self, log: &LogRecord, archived_lsn: Lsn, end_lsn: Lsn) -> Option<MissingWal> {
        if log.get_open_epoch().is_none() && log.get_closed_end().lsn < end_lsn {
            let error = Error::unavailable(format!("the log of branch {} ends before {end_lsn}", log.branch));
            return Some(MissingWal { is_proven: true, error });
        }
        for epoch in &log.epochs {
            let end_lsn = epoch.end.map_or(end_lsn, |end| end.get_lsn().min(end_lsn));
            if end_lsn > archived_lsn
                && let Some(missing) = self.confirm_epoch(log.branch, epoch, end_lsn, &[]).await
            {
                return Some(missing);
            }
        }
        None
    }

    /// Checks the branch's own log up to the committed `end_lsn`. It needs etcd only if the cached records fail.
    pub(crate) async fn find_missing_wal(&self, branch: BranchId, end_lsn: Lsn) -> Result<Option<MissingWal>> {
        if let Some(log) = self.0.logs.get_record(&branch)
            && self.confirm_epochs(&log, self.get_archived_cursor(branch).get_lsn(), end_lsn).await.is_none()
        {
            return Ok(None);
        }
        let (log, archive) = self.load_records(branch).await?;
        Ok(self.confirm_epochs(&log, archive.map_or(Lsn::ZERO, |archive| archive.end.get_lsn()), end_lsn).await)
    }

    /// An import has a log before it has a `BranchRecord`.
    pub(crate) async fn load_ancestry(&self, branch: BranchId) -> Result<Vec<ForkPoint>> {
        let record = self.get_metadata().get_record::<BranchRecord>(&branch).await?;
        Ok(record.map(|record| record.value.ancestry).unwrap_or_default())
    }

    /// Checks the ancestors' logs up to the forks in `ancestry`.
    pub async fn find_missing_ancestor_wal(&self, ancestry: &[ForkPoint]) -> Result<Option<MissingWal>> {
        for fork in ancestry {
            if let Some(missing) = self.find_missing_wal(fork.branch, fork.position.lsn).await? {
                let error = missing.error.add_context("the branch forks from WAL that its ancestor may have lost");
                return Ok(Some(MissingWal { error, ..missing }));
            }
        }
        Ok(None)
    }

    /// Checks all WAL on which the next commit of `log` depends, apart from its open epoch.
    pub(crate) async fn find_missing_earlier_wal(
        &self,
        log: &LogRecord,
        ancestry: &[ForkPoint],
    ) -> Result<Option<MissingWal>> {
        let (ancestors, own) = tokio::try_join!(
            self.find_missing_ancestor_wal(ancestry),
            self.find_missing_wal(log.branch, log.get_closed_end().lsn)
        )?;
        Ok(ancestors.or(own))
    }

    /// Returns what `find_missing_earlier_wal` has to confirm, according to the caches.
    pub(crate) fn list_earlier_epochs(&self, log: &LogRecord, ancestry: &[ForkPoint]) -> Vec<EarlierEpoch> {
        let mut epochs = Vec::new();
        let mut add_epochs = |log: &LogRecord, log_end_lsn: Lsn| {
            let archived_lsn = self.get_archived_cursor(log.branch).get_lsn();
            for epoch in &log.epochs {
                let end_lsn = epoch.end.map_or(log_end_lsn, |end| end.get_lsn().min(log_end_lsn));
                if end_lsn > epoch.start.get_lsn().max(archived_lsn) {
                    epochs.push(EarlierEpoch { branch: log.branch, epoch: epoch.clone(), end_lsn });
                }
            }
        };
        add_epochs(log, log.get_closed_end().lsn);
        for fork in ancestry {
            if let Some(log) = self.0.logs.get_record(&fork.branch) {
                add_epochs(&log, fork.position.lsn);
            }
        }
        epochs
    }

    /// True if the caches prove that the archives have all WAL before the open epoch of `log`, which then stays true.
    pub(crate) fn is_earlier_wal_archived(&self, log: &LogRecord, ancestry: &[ForkPoint]) -> bool {
        let is_archived =
            |log: &LogRecord, lsn: Lsn| lsn <= self.get_archived_cursor(log.branch).get_lsn().max(log.start.lsn);
        let is_fork_archived = |fork: &ForkPoint| {
            self.0.logs.get_record(&fork.branch).is_some_and(|log| is_archived(&log, fork.position.lsn))
        };
        is_archived(log, log.get_closed_end().lsn) && ancestry.iter().all(is_fork_archived)
    }

    /// Asks only the best replica. If it fails or is slow, another is the best from then on.
    async fn probe_epoch(&self, EarlierEpoch { branch, epoch, end_lsn }: &EarlierEpoch) -> bool {
        let index = self.0.pool.rank_replicas(epoch)[0];
        let demote_replica = || self.0.pool.demote_server(&epoch.replicas[index].node);
        let mut call = std::pin::pin!(self.complete_replica(*branch, (epoch, index), *end_lsn, &[]));
        let result = match tokio::time::timeout(HEDGE_DELAY / 2, &mut call).await {
            Ok(result) => result,
            Err(_) => {
                demote_replica();
                call.await
            }
        };
        let is_confirmed = result.is_ok_and(|lsn| lsn >= *end_lsn);
        if !is_confirmed {
            demote_replica();
        }
        is_confirmed
    }

    /// Like `find_missing_earlier_wal`, but it usually sends only one request for each of `epochs`.
    pub(crate) async fn recheck_earlier_wal(
        &self,
        log: &LogRecord,
        ancestry: &[ForkPoint],
        epochs: &[EarlierEpoch],
    ) -> Result<Option<MissingWal>> {
        let probe_epochs = async {
            !epochs.is_empty() && !join_all(epochs.iter().map(|epoch| self.probe_epoch(epoch))).await.contains(&false)
        };
        let mut probes = std::pin::pin!(probe_epochs);
        let early_result = tokio::time::timeout(HEDGE_DELAY, &mut probes).await;
        if early_result == Ok(true) {
            return Ok(None);
        }
        tokio::select! {
            biased;
            true = probes, if early_result.is_err() => Ok(None),
            result = self.find_missing_earlier_wal(log, ancestry) => result,
        }
    }

    pub(crate) async fn require_earlier_wal(&self, log: &LogRecord) -> Result<()> {
        let ancestry = self.load_ancestry(log.branch).await?;
        self.find_missing_earlier_wal(log, &ancestry).await?.map_or(Ok(()), |missing| Err(missing.error))
    }
}
