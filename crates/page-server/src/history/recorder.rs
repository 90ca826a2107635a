//! Pairs each transaction's summary with its commit, and counts commits.

use std::collections::BTreeMap;

use branchline_page_protocol::{decode_batch_summary, decode_transaction_summary};
use branchline_page_store::{Branch, WriteBatch};
use branchline_postgres_format::{Event, FIRST_NORMAL_XID, Record, ResourceManager, Xid};
use branchline_rpc::calls::history::NotableCommit;
use branchline_types::{Lsn, Result, TransactionSummary};

use super::rewinds::RewindRecorder;
use super::runs::RunTable;
use super::*;

/// Summaries of transactions that are committing or prepared, so PostgreSQL's limits bound their number.
struct PendingSummaries {
    key: Key,
    decode_summary: fn(&[u8]) -> Option<TransactionSummary>,
    summaries: BTreeMap<Xid, TransactionSummary>,
}

impl PendingSummaries {
    async fn load(
        branch: &Branch,
        lsn: Lsn,
        key: Key,
        decode_summary: fn(&[u8]) -> Option<TransactionSummary>,
    ) -> Result<Self> {
        Ok(Self { key, decode_summary, summaries: read_or_default(branch, key, lsn).await? })
    }

    /// Returns the summary of the transaction that `event` ends.
    fn apply_event(
        &mut self,
        record: &Record,
        event: &Event,
        is_running: impl Fn(Xid) -> bool,
        batch: &mut WriteBatch,
    ) -> Option<TransactionSummary> {
        let previous_count = self.summaries.len();
        let mut ended_summary = None;
        match event {
            Event::Completion(completion) => ended_summary = self.summaries.remove(&completion.xid),
            Event::None if record.header.resource_manager == ResourceManager::XLOG => {
                self.summaries
                    .extend((self.decode_summary)(record.main_data).map(|summary| (record.header.xid, summary)));
            }
            // A crash aborts transactions without a record. The checkpoint after it shows them as ended.
            Event::Checkpoint { .. } => self.summaries.retain(|xid, _| is_running(*xid)),
            _ => {}
        }
        if self.summaries.len() != previous_count {
            put_value(batch, self.key, record.end_lsn, &self.summaries);
        }
        ended_summary
    }
}

pub struct HistoryRecorder {
    counters: Counters,
    pending_notable: PendingSummaries,
    pending_batches: PendingSummaries,
    runs: RunTable,
    rewinds: RewindRecorder,
}

impl HistoryRecorder {
    /// Returns the keys that `load` reads.
    pub fn iterate_state_keys() -> impl Iterator<Item = Key> {
        let keys = [COUNTERS_KEY, PENDING_KEY, PENDING_BATCHES_KEY].into_iter();
        keys.chain(RunTable::iterate_state_keys()).chain(RewindRecorder::iterate_state_keys())
    }

    pub async fn load(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let (counters, pending_notable, pending_batches, runs, rewinds) = tokio::try_join!(
            read_or_default(branch, COUNTERS_KEY, lsn),
            PendingSummaries::load(branch, lsn, PENDING_KEY, decode_transaction_summary),
            PendingSummaries::load(branch, lsn, PENDING_BATCHES_KEY, decode_batch_summary),
            RunTable::load(branch, lsn),
            RewindRecorder::load(branch, lsn)
        )?;
        Ok(Self { counters, pending_notable, pending_batches, runs, rewinds })
    }

    /// `is_running` tells whether an XID is unfinished before `record`.
    pub fn apply_event(
        &mut self,
        record: &Record,
        event: &Event,
        is_running: impl Fn(Xid) -> bool,
        batch: &mut WriteBatch,
    ) {
        let notable_summary = self.pending_notable.apply_event(record, event, &is_running, batch);
        let batch_summary = self.pending_batches.apply_event(record, event, &is_running, batch);
        self.rewinds.apply_event(record, event, &is_running, batch);
        let Event::Completion(completion) = event else { return };
        let lsn = record.end_lsn;
        let commit_time = self.counters.commit_time.max(completion.time);
        self.counters.commit_time = commit_time;
        // The agent's copies of logins and sequences are not commits that a user could lose.
        let is_from_agent = batch_summary.as_ref().is_some_and(|summary| *summary == TransactionSummary::default());
        if completion.is_commit && completion.xid >= FIRST_NORMAL_XID && !is_from_agent {
            self.count_commit(lsn, batch);
            let build_commit = |summary| NotableCommit { commit_time, xid: completion.xid, lsn, summary };
            if let Some(commit) = notable_summary.map(build_commit) {
                put_value(batch, get_commit_key(self.counters.notable_count), lsn, &commit);
                let run = self.runs.add_commit(commit, true, batch);
                put_value(batch, get_commit_run_key(self.counters.notable_count), lsn, &run);
                self.counters.notable_count += 1;
            } else if let Some(commit) = batch_summary.map(build_commit) {
                self.runs.add_commit(commit, false, batch);
            }
        }
        put_value(batch, COUNTERS_KEY, lsn, &self.counters);
    }

    fn count_commit(&mut self, lsn: Lsn, batch: &mut WriteBatch) {
        self.counters.commit_count += 1;
        for (level, interval) in self.counters.intervals.iter_mut().enumerate() {
            let number = get_interval_number(level, self.counters.commit_time);
            if number != interval.number {
                put_value(batch, get_interval_key(level, interval.number), lsn, interval);
                *interval = Interval { number, commit_count: 0 };
            }
            interval.commit_count += 1;
        }
    }
}
