//! Turns times, LSNs and XIDs into positions of a branch's own log.

use std::time::Duration;

use branchline_metadata::records::{Epoch, LogCursor, LogRecord};
use branchline_postgres_format::{SegmentSize, Xid};
use branchline_types::{BranchId, Error, LogPosition, Lsn, Result, Timestamp};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;

use super::{Backoff, LogClient};
use crate::protocol::MAX_CLOCK_SKEW;
use crate::protocol::messages::ReplicaAddress;
use crate::protocol::recovery::is_time_closed;
use crate::request::{ReplicaRequest, Request, Scan};
use crate::scan::{CommitLocation, Target};

/// A search goes to one more replica whenever this time passes without an answer.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

enum SearchResult {
    /// The last cursor that is not past the target. The log is past the target after it.
    Found(LogCursor),
    /// No record up to this head is past the target.
    NotReached { head: LogCursor, log: LogRecord },
}

/// Returns the epochs that the archive does not cover, each with the cursor where its unarchived part starts.
fn list_unarchived_epochs(log: &LogRecord, archived: LogCursor) -> Vec<(&Epoch, LogCursor)> {
    let epochs = log.epochs.iter().filter(|epoch| epoch.end.is_none_or(|end| end.get_lsn() >= archived.get_lsn()));
    epochs.map(|epoch| (epoch, epoch.start.select_later(archived))).collect()
}

impl LogClient {
    /// Returns the first successful reply from the replicas of `epoch`.
    pub(super) async fn ask_replicas<T>(&self, branch: BranchId, epoch: &Epoch, request: ReplicaRequest) -> Result<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let mut indexes = self.0.pool.rank_replicas(epoch).into_iter();
        let mut calls = FuturesUnordered::new();
        loop {
            if let Some(index) = indexes.next() {
                let request = Request::Replica(ReplicaAddress::new(branch, epoch, index), request.clone());
                calls.push(self.0.pool.start_call(&epoch.replicas[index].node, request));
            }
            if let Ok(Some(result)) = tokio::time::timeout(HEDGE_DELAY, calls.next()).await
                && (result.is_ok() || calls.len() + indexes.len() == 0)
            {
                return result;
            }
        }
    }

    async fn search_once(&self, branch: BranchId, target: Target) -> Result<SearchResult> {
        let (log, archive) = self.load_records(branch).await?;
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        if let Some(archive) = archive.as_ref().filter(|archive| target.is_before(&archive.end.position)) {
            return self.open_archive(branch).find_cursor(archive, segment_size, target).await.map(SearchResult::Found);
        }
        self.require_all_epochs(&log).await?;
        let archived = archive.map(|archive| archive.end).unwrap_or_default();
        let mut head = log.get_closed_cursor().select_later(archived);
        for (epoch, start) in list_unarchived_epochs(&log, archived) {
            if target.is_before(&start.position) {
                return Ok(SearchResult::Found(start));
            }
            let search_replicas = async |end: Option<Lsn>| {
                let request = ReplicaRequest::FindCursor(Scan { start, end, segment_size }, target);
                self.ask_replicas::<Option<LogCursor>>(branch, epoch, request).await
            };
            let end = match epoch.end {
                Some(end) => end,
                None => {
                    // One replica can answer for an older target, even when there is no quorum to find the head.
                    if let Ok(Some(cursor)) = search_replicas(None).await {
                        return Ok(SearchResult::Found(cursor));
                    }
                    head = self.find_head(&log).await?;
                    head
                }
            };
            if target.is_before(&end.position) {
                let cursor = search_replicas(Some(end.get_lsn())).await?;
                let build_error = || Error::corruption(format!("epoch {} has no record past {target:?}", epoch.number));
                return cursor.map(SearchResult::Found).ok_or_else(build_error);
            }
        }
        Ok(SearchResult::NotReached { head, log: log.value })
    }

    async fn search_log(&self, branch: BranchId, target: Target) -> Result<SearchResult> {
        let mut backoff = Backoff::new();
        loop {
            match self.search_once(branch, target).await {
                Ok(result) => return Ok(result),
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }

    /// Returns the end of the last commit or abort whose commit time is at most `time`, or else the log's start.
    ///
    /// Returns `None` while `time` is not closed, which means that such a commit could still arrive. A time barrier or
    /// [`Self::close_time`] closes it. A closed time always resolves to the same position.
    pub async fn resolve_time(&self, branch: BranchId, time: Timestamp) -> Result<Option<LogPosition>> {
        Ok(match self.search_log(branch, Target::Time(time)).await? {
            SearchResult::Found(cursor) => Some(cursor.last_completion),
            SearchResult::NotReached { head, log } => is_time_closed(&log, &head, time).then_some(head.last_completion),
        })
    }

    /// Like `resolve_time`, for a writer that holds the lease without a server, and so can write no barrier. Each later
    /// commit is stamped after this call, and the clock guard admits no clock that is still at `time` by then.
    pub async fn resolve_quiescent_time(&self, branch: BranchId, time: Timestamp) -> Result<Option<LogPosition>> {
        let log = self.get_metadata().get_required::<LogRecord>(&branch).await?;
        let Some(epoch) = log.get_open_epoch() else { return Ok(None) };
        if self.get_cluster_time().await? <= time + 2 * MAX_CLOCK_SKEW {
            return Ok(None);
        }
        let writers = self.ask_compute_agents(branch, epoch).await;
        if !writers.iter().any(|(_, writer)| writer.is_quiescent && writer.has_lease) {
            return Ok(None);
        }
        let (SearchResult::Found(cursor) | SearchResult::NotReached { head: cursor, .. }) =
            self.search_log(branch, Target::Time(time)).await?;
        Ok(Some(cursor.last_completion))
    }

    /// Returns the last record boundary at or before `lsn`, which must lie between the log's start and its head.
    pub async fn resolve_lsn(&self, branch: BranchId, lsn: Lsn) -> Result<LogPosition> {
        match self.search_log(branch, Target::Lsn(lsn)).await? {
            SearchResult::NotReached { head, .. } if lsn > head.get_lsn() => {
                Err(Error::refused(format!("LSN {lsn} is after the end of the branch's log, {}", head.get_lsn())))
            }
            SearchResult::Found(cursor) | SearchResult::NotReached { head: cursor, .. } if lsn >= cursor.get_lsn() => {
                Ok(cursor.position)
            }
            _ => Err(Error::refused(format!("LSN {lsn} is before the start of the branch's own log"))),
        }
    }

    async fn find_commits_once(&self, branch: BranchId, xid: Xid, head_lsn: Lsn) -> Result<Vec<CommitLocation>> {
        let (log, archive) = self.load_records(branch).await?;
        self.require_all_epochs(&log).await?;
        let segment_size = SegmentSize::new(log.wal_segment_bytes)?;
        let search_archive = async {
            match &archive {
                Some(archive) => self.open_archive(branch).find_commits(archive, segment_size, xid).await,
                None => Ok(Vec::new()),
            }
        };
        let search_replicas = async {
            let mut locations = Vec::new();
            let archived = archive.as_ref().map(|archive| archive.end).unwrap_or_default();
            for (epoch, start) in list_unarchived_epochs(&log, archived) {
                let end = epoch.end.map_or(head_lsn, |end| end.get_lsn());
                if end > start.get_lsn() {
                    let request = ReplicaRequest::FindCommits(Scan { start, end: Some(end), segment_size }, xid);
                    locations.extend(self.ask_replicas::<Vec<CommitLocation>>(branch, epoch, request).await?);
                }
            }
            Ok(locations)
        };
        let (archived, unarchived) = tokio::try_join!(search_archive, search_replicas)?;
        Ok([archived, unarchived].concat())
    }

    /// Like `get_head`, but it closes only the epoch of a writer that is gone. It returns `Unavailable` for a running
    /// writer, whose server may only be waiting for the log servers, and would restart.
    pub async fn get_head_without_restart(&self, branch: BranchId) -> Result<LogPosition> {
        if let Some(head) = self.get_decided_head(branch).await? {
            return Ok(head);
        }
        let log = self.get_metadata().get_required::<LogRecord>(&branch).await?;
        if let Some(epoch) = log.get_open_epoch()
            && self.ask_compute_agents(branch, epoch).await.iter().any(|(_, writer)| writer.is_running)
        {
            return Err(Error::unavailable(format!("the server of branch {branch} is waiting for the log servers")));
        }
        self.get_head(branch).await
    }

    /// Returns the commits of a transaction or subtransaction, oldest first. An XID recurs after each wraparound.
    pub async fn find_commits(&self, branch: BranchId, xid: Xid) -> Result<Vec<CommitLocation>> {
        self.find_commits_up_to(branch, xid, self.get_head(branch).await?.lsn).await
    }

    /// Like `find_commits`, but it can omit those after `head_lsn`, which must be a committed record boundary.
    pub async fn find_commits_up_to(&self, branch: BranchId, xid: Xid, head_lsn: Lsn) -> Result<Vec<CommitLocation>> {
        let mut backoff = Backoff::new();
        loop {
            match self.find_commits_once(branch, xid, head_lsn).await {
                Ok(locations) => return Ok(locations),
                Err(error) => backoff.absorb_error(error).await?,
            }
        }
    }
}
