//! Pairs each transaction's summary with its commit, and counts commits.

use std::collections::BTreeMap;

use branchline_page_protocol::decode_transaction_summary;
use branchline_page_store::{Branch, WriteBatch};
use branchline_postgres_format::{Completion, Event, FIRST_NORMAL_XID, Record, ResourceManager, Xid};
use branchline_rpc::calls::history::NotableCommit;
use branchline_types::{Lsn, Result, TransactionSummary};

use super::*;

pub struct HistoryRecorder {
    counters: Counters,
    /// Each belongs to a transaction that is committing or prepared, so PostgreSQL's limits bound their number.
    pending: BTreeMap<Xid, TransactionSummary>,
}

impl HistoryRecorder {
    pub async fn load(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let (counters, pending) =
            tokio::try_join!(read_or_default(branch, COUNTERS_KEY, lsn), read_or_default(branch, PENDING_KEY, lsn))?;
        Ok(Self { counters, pending })
    }

    /// `is_running` tells whether an XID is unfinished before `record`.
    pub fn apply_event(
        &mut self,
        record: &Record,
        event: &Event,
        is_running: impl Fn(Xid) -> bool,
        batch: &mut WriteBatch,
    ) {
        let previous_count = self.pending.len();
        match event {
            Event::Completion(completion) => self.complete_transaction(completion, record.end_lsn, batch),
            Event::None if record.header.resource_manager == ResourceManager::XLOG => {
                self.pending
                    .extend(decode_transaction_summary(record.main_data).map(|summary| (record.header.xid, summary)));
            }
            // A crash aborts transactions without a record. The checkpoint after it shows them as ended.
            Event::Checkpoint { .. } => self.pending.retain(|xid, _| is_running(*xid)),
            _ => {}
        }
        if self.pending.len() != previous_count {
            put_value(batch, PENDING_KEY, record.end_lsn, &self.pending);
        }
    }

    fn complete_transaction(&mut self, completion: &Completion, lsn: Lsn, batch: &mut WriteBatch) {
        let commit_time = self.counters.commit_time.max(completion.time);
        self.counters.commit_time = commit_time;
        let summary = self.pending.remove(&completion.xid);
        if completion.is_commit && completion.xid >= FIRST_NORMAL_XID {
            self.count_commit(lsn, batch);
            if let Some(summary) = summary {
                let commit = NotableCommit { commit_time, xid: completion.xid, lsn, summary };
                put_value(batch, get_commit_key(self.counters.notable_count), lsn, &commit);
                self.counters.notable_count += 1;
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
