//! What the clients sent and received.

use std::ops::Range;
use std::time::Duration;

use branchline_types::{Error, Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::TrafficConfig;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    /// The server refused a statement, or the connection was lost before `COMMIT` was sent.
    Aborted,
    /// `COMMIT` was sent and not acknowledged.
    Unknown,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteRecord {
    /// `orders.id`.
    pub order_id: i64,
    /// The transaction's `xid8`, if the server returned it.
    pub xid: Option<u64>,
    /// When the open-loop schedule made the transaction due.
    pub scheduled_at: Timestamp,
    /// Read before the write that holds `COMMIT`. Without such a write it is the time of the last one.
    pub commit_sent_at: Timestamp,
    /// Read after the acknowledgement or the failure.
    pub finished_at: Timestamp,
    pub outcome: Outcome,
}

/// A read that returned the right answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadRecord {
    pub scheduled_at: Timestamp,
    pub sent_at: Timestamp,
    pub finished_at: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// An SQL error, or a failed attempt to reconnect.
    Error,
    Disconnect,
    WrongAnswer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub time: Timestamp,
    pub kind: FailureKind,
    pub is_write: bool,
    pub message: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub commit_count: u64,
    pub read_count: u64,
    pub error_count: u64,
    pub disconnect_count: u64,
    pub wrong_answer_count: u64,
}

/// Each list is in order of completion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrafficHistory {
    pub config: TrafficConfig,
    /// No other run writes an order in this range.
    pub order_ids: Range<i64>,
    pub started_at: Timestamp,
    pub stopped_at: Timestamp,
    pub writes: Vec<WriteRecord>,
    pub reads: Vec<ReadRecord>,
    /// The first failures of each client. `counters` counts all.
    pub failures: Vec<Failure>,
    pub counters: Counters,
}

impl TrafficHistory {
    /// Widens the time in which each `COMMIT` was in flight by `skew` on both sides.
    pub fn allow_clock_skew(mut self, skew: Duration) -> Self {
        for write in &mut self.writes {
            (write.commit_sent_at, write.finished_at) = (write.commit_sent_at - skew, write.finished_at + skew);
        }
        self
    }

    /// Returns a `Corruption` error if a client received a wrong answer.
    pub fn check_answers(&self) -> Result<()> {
        let example = self.failures.iter().find(|failure| failure.kind == FailureKind::WrongAnswer);
        match self.counters.wrong_answer_count {
            0 => Ok(()),
            count => Err(Error::corruption(format!("clients received {count} wrong answers, such as {example:?}"))),
        }
    }
}
