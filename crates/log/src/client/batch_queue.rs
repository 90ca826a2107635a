//! The batches that one subscriber has not taken yet.
//!
//! Each batch starts where the previous one ended. `push_batch` enforces that, whichever group, replica or archive object
//! the batch came from.

use std::collections::VecDeque;
use std::sync::Arc;

use branchline_types::{Error, Lsn, Result, ShardFilter};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::FetchPace;
use crate::batch::{RecordBatch, WalBatch};

/// A subscriber gets adjacent batches as one, up to this size.
const MAX_MERGED_BYTES: usize = 128 << 10;

pub enum Batch {
    Wal(WalBatch),
    Records(RecordBatch),
}

impl Batch {
    fn get_end_lsn(&self) -> Lsn {
        match self {
            Self::Wal(wal) => wal.get_end_lsn(),
            Self::Records(records) => records.end_lsn,
        }
    }
}

struct State {
    /// They cover `taken_lsn..end_lsn`.
    batches: VecDeque<Batch>,
    taken_lsn: Lsn,
    end_lsn: Lsn,
    /// Follows the batches.
    error: Option<Error>,
}

impl State {
    fn pop_batch(&mut self) -> Option<Batch> {
        let mut byte_count = 0;
        let mut is_mergeable = |batch: &mut Batch| {
            let Batch::Records(records) = batch else { return false };
            byte_count += records.get_byte_count();
            byte_count <= MAX_MERGED_BYTES
        };
        let mut parts = Vec::new();
        while let Some(Batch::Records(records)) = self.batches.pop_front_if(&mut is_mergeable) {
            parts.push(records);
        }
        RecordBatch::concatenate_batches(&parts).map(Batch::Records).or_else(|| self.batches.pop_front())
    }
}

pub struct BatchQueue {
    /// `None` selects raw WAL.
    pub filter: Option<ShardFilter>,
    pub pace: Option<Arc<FetchPace>>,
    state: Mutex<State>,
    filled: Notify,
    /// Wakes its waiters when the subscriber has taken a batch.
    pub drained: Notify,
}

impl BatchQueue {
    pub fn new(from: Lsn, filter: Option<ShardFilter>, pace: Option<Arc<FetchPace>>) -> Self {
        let state = Mutex::new(State { batches: VecDeque::new(), taken_lsn: from, end_lsn: from, error: None });
        Self { filter, pace, state, filled: Notify::new(), drained: Notify::new() }
    }

    /// Returns the record boundary at which the next batch must start.
    pub fn get_end_lsn(&self) -> Lsn {
        self.state.lock().end_lsn
    }

    /// Returns the length of the WAL that the batches cover, including the records of other shards.
    pub fn get_queued_wal_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.end_lsn - state.taken_lsn
    }

    pub fn push_batch(&self, start_lsn: Lsn, batch: Batch) {
        let mut state = self.state.lock();
        assert_eq!(start_lsn, state.end_lsn, "a batch must continue its queue");
        state.end_lsn = batch.get_end_lsn();
        state.batches.push_back(batch);
        self.filled.notify_one();
    }

    pub fn record_failure(&self, error: Error) {
        self.state.lock().error = Some(error);
        self.filled.notify_one();
    }

    /// Also returns the length of the WAL that the batch covers. Cancellation loses nothing.
    pub async fn take_batch(&self) -> Result<(Batch, u64)> {
        loop {
            {
                let mut state = self.state.lock();
                if let Some(batch) = state.pop_batch() {
                    let end_lsn = batch.get_end_lsn();
                    let wal_bytes = end_lsn - std::mem::replace(&mut state.taken_lsn, end_lsn);
                    self.drained.notify_waiters();
                    return Ok((batch, wal_bytes));
                }
                state.error.clone().map_or(Ok(()), Err)?;
            }
            self.filled.notified().await;
        }
    }
}
