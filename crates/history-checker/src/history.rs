//! What the clients sent and received. A history is stored as one JSON event per line.

use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch, on the recorder's clock.
pub type Micros = i64;
/// Chosen by the client, and unique in a history. Zero means none.
pub type TransactionId = i64;
/// A row of `entries`: the counter's index, its new value, and the transaction.
pub type DecodedEntry = (usize, usize, TransactionId);

/// The two counters of a transaction belong to one group of this many consecutive counters.
pub const COUNTERS_PER_GROUP: usize = 16;
pub const MAIN_BRANCH: &str = "main";

/// From just before a request was sent until just after its response arrived or the client gave up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub start: Micros,
    pub end: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Setup {
        retention_micros: Micros,
    },
    Commit(Commit),
    /// The answer of `history --xid`.
    CommitTime {
        commit: Commit,
        time: Micros,
    },
    Read(Read),
    /// Two statements of one REPEATABLE READ transaction. `first_read` is also an event of its own.
    RepeatableRead {
        first_read: Read,
        snapshot: Snapshot,
    },
    SequenceValue(SequenceValue),
    /// What the consumer of a replication slot received, in order.
    DecodedEntries {
        slot: String,
        entries: Vec<DecodedEntry>,
        time: Micros,
    },
    /// The consumer has received a message that was committed after the final read.
    SlotDrained {
        slot: String,
    },
    ConsumerFailure(ConsumerFailure),
    /// The request that would have committed the transaction got an error which says that it did not.
    Rejection {
        id: TransactionId,
        error: ClientError,
    },
    /// A writer on `main`, whose session has only movable state, lost its connection. `interval` begins at its last reply.
    ConnectionEnd {
        interval: Interval,
        error: ClientError,
    },
    /// A fault that may end connections was in effect: one that can stop a server or a gateway, or force a swap.
    Disruption(Interval),
    /// A line of a node's log that shows a defect, whatever the faults.
    NodeCrash {
        node: String,
        line: String,
    },
    HotUpdate(HotUpdate),
    HotOutput(HotOutput),
    /// After all clients have stopped.
    FinalHotRows(Vec<HotRow>),
    Append(Append),
    AppendedRows(AppendedRows),
    SessionCheck(SessionCheck),
    LocalGatewayLogin,
    BranchRequest(BranchRequest),
    Snapshot(Snapshot),
    /// A branch other than `main` acknowledged the insertion of a row that holds its own name.
    Marker {
        branch: String,
        time: Micros,
    },
    /// Of the endpoint `reads`.
    RouteChange(RouteChange),
    /// Of the endpoint `writes` of the second database.
    WriterMove(RouteChange),
    /// Throughout the interval, every fsync failed on all log servers but one.
    QuorumOutage(Interval),
    CorruptWal(WalCorruption),
    Swap {
        interval: Interval,
    },
    /// The rows of `main` after all clients have stopped: for each counter, its transactions in the order of its values.
    FinalEntries(Vec<Vec<TransactionId>>),
    Failure {
        operation: String,
        error: ClientError,
        time: Micros,
    },
    /// An operation that must succeed did not within the recovery timeout.
    Hang {
        operation: String,
        time: Micros,
    },
    Fault {
        description: String,
        time: Micros,
    },
}

/// A transaction on `main` whose COMMIT was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub id: TransactionId,
    pub xid: i64,
    /// The two counters that it incremented, in ascending order, with their new values.
    pub updates: [(usize, usize); 2],
    /// When the updates were sent.
    pub update_time: Micros,
    /// The end of the WAL during the second update, which precedes the commit record.
    pub update_lsn: u64,
    /// Covers only the COMMIT statement.
    pub interval: Interval,
    /// If false, the outcome is unknown.
    pub is_acknowledged: bool,
}

/// Stored as a pair, because counters are most of a history's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "(usize, TransactionId)", into = "(usize, TransactionId)")]
pub struct Counter {
    pub value: usize,
    pub last_transaction: TransactionId,
}

impl From<(usize, TransactionId)> for Counter {
    fn from((value, last_transaction): (usize, TransactionId)) -> Self {
        Self { value, last_transaction }
    }
}

impl From<Counter> for (usize, TransactionId) {
    fn from(counter: Counter) -> Self {
        (counter.value, counter.last_transaction)
    }
}

/// A transaction on `main` that increments one hot row and inserts an entry, and whose commit was requested.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotUpdate {
    pub id: TransactionId,
    pub row_index: usize,
    pub interval: Interval,
    /// If false, the outcome is unknown.
    pub is_acknowledged: bool,
}

/// A reply that is possible only if at least `committed_count` of the hot-row updates `ids` have committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotOutput {
    pub kind: OutputKind,
    pub interval: Interval,
    pub ids: Vec<TransactionId>,
    pub committed_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutputKind {
    /// The last update of each row, in the order of the rows.
    Read,
    /// A read in the same query as a preceding COMMIT.
    ReadAfterCommit,
    LockingRead,
    /// The predecessor of an update whose commit was requested.
    Returning,
    ReturningBeforeRollback,
    /// Of a DELETE of the entries of unacknowledged updates.
    RowCount,
    /// Of an INSERT with the keys of unacknowledged updates.
    UniqueViolation,
    /// The text of a failed cast.
    ErrorMessage,
    /// A read that takes an advisory lock on the ID of each row's last update.
    ReadWithAdvisoryLock,
    /// A failure to take such a lock, in a session that reads no table.
    AdvisoryLockConflict,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotRow {
    pub counter: Counter,
    /// The row's updates, in the order of its values.
    pub entries: Vec<TransactionId>,
}

/// The end of a connection of a slot's consumer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConsumerFailure {
    pub slot: String,
    /// The postmaster that ran the failed request. `pg_recvlogical` does not report it.
    pub server_pid: Option<i32>,
    /// The connection's lifetime.
    pub interval: Interval,
    pub error: ClientError,
}

/// The checker changed bytes of a running server's WAL or slot files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WalCorruption {
    pub server_pid: i32,
    /// Relative to the server's data directory.
    pub directory: String,
    /// Until a commit of the server's successor.
    pub interval: Interval,
}

/// A transaction that inserts its ID into a table without a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub id: TransactionId,
    pub path: AppendPath,
    /// Covers only the query that commits.
    pub interval: Interval,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AppendPath {
    Main,
    ReadsEndpoint,
    /// The endpoint `writes` of the second database.
    MovingEndpoint,
    /// The URI of a branch that `writes` has left.
    PreviousBranch,
}

impl AppendPath {
    pub fn is_read_only(self) -> bool {
        matches!(self, Self::ReadsEndpoint | Self::PreviousBranch)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Database {
    Main,
    /// The second database, whose endpoint `writes` moves.
    Moving,
}

/// A result of `nextval`, in a transaction whose end was acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SequenceValue {
    pub database: Database,
    pub value: i64,
    pub interval: Interval,
    pub is_committed: bool,
}

/// The appends on `main` of the first database, or on another branch of the second, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendedRows {
    pub branch: String,
    pub interval: Interval,
    pub ids: Vec<TransactionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionState {
    pub custom_setting: i32,
    pub work_mem: i32,
    /// The result of an SQL prepared statement.
    pub prepared_value: i32,
    pub has_role: bool,
    pub has_lock: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionCheck {
    /// The effect of the connection's acknowledged queries.
    pub expected: SessionState,
    pub actual: SessionState,
    /// Another backend answered the connection's previous check.
    pub has_moved: bool,
    pub time: Micros,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionPath {
    /// Through a gateway, to `main` or its endpoint `writes`.
    Gateway,
    /// Through a gateway, to a replica of `main`.
    Replica,
    /// To a process that is or was the server of `main`.
    Direct { node: String, pid: i32 },
    /// Through a gateway, to wherever the endpoint `reads` points.
    ReadsEndpoint,
    /// In a READ COMMITTED transaction that began through `reads` during this interval.
    OpenTransaction(Interval),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub path: ConnectionPath,
    pub interval: Interval,
    pub counters: Vec<Counter>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Head,
    Time(Micros),
    BeforeCommit(Commit),
    /// The transaction's `update_lsn`.
    LsnOfUpdate(Commit),
    /// The end of the commit record as `history --xid` reports it, or else the position one byte earlier.
    LsnOfCommit {
        commit: Commit,
        lsn: u64,
        is_included: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Succeeded,
    /// Exit code 3, or a rollback: nothing changed.
    Refused,
    /// The request may have taken effect, or may still do so.
    Unknown,
}

/// A `branch create` or a `restore`. Each uses a new name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchRequest {
    pub name: String,
    pub parent: String,
    pub target: Target,
    /// The `parent_lsn` of the answer.
    pub fork_lsn: Option<u64>,
    pub interval: Interval,
    pub outcome: Outcome,
}

/// One statement's summary of all tables of a branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub branch: String,
    pub interval: Interval,
    pub counters: Vec<Counter>,
    /// For each counter: the number of its entries, and the XOR of value times transaction ID over them.
    pub entry_digests: Vec<(usize, i64)>,
    /// The slots that are missing, or whose update count does not follow from their counter's value.
    pub wrong_slot_count: i64,
    pub markers: Vec<String>,
}

/// A request to point an endpoint to `branch`. One client makes those of an endpoint, one at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteChange {
    pub branch: String,
    pub interval: Interval,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientError {
    /// A SQLSTATE, a `code` of the command line, `timeout` or `connection`.
    pub code: String,
    pub message: String,
}

impl ClientError {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.to_owned(), message: message.to_string() }
    }

    pub fn is_connection_end(&self) -> bool {
        self.code == "connection" || self.code.starts_with("08") || self.code.starts_with("57P")
    }

    /// Tells whether the error proves that its request committed nothing. As on a stock server, PostgreSQL's own
    /// termination of a backend can follow a commit.
    pub fn is_definite(&self) -> bool {
        match self.code.as_str() {
            "40001" | "25006" => true,
            "57P01" => !self.message.starts_with("terminating connection due to"),
            _ => false,
        }
    }
}

/// Appends events to a file. Its clock is monotonic, and starts at the system time.
pub struct Recorder {
    file: Mutex<LineWriter<File>>,
    start_time: Micros,
    start_instant: Instant,
}

impl Recorder {
    pub fn create_file(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        // A preemption between the two readings would offset the clock, so the closest of several pairs is used.
        let read_clocks = |_| (Instant::now(), jiff::Timestamp::now().as_microsecond(), Instant::now());
        let readings = (0..16).map(read_clocks).min_by_key(|(before, _, after)| *after - *before);
        let (start_instant, start_time, _) = readings.expect("the range is not empty");
        Ok(Self { file: Mutex::new(LineWriter::new(file)), start_time, start_instant })
    }

    pub fn get_time(&self) -> Micros {
        self.start_time + self.start_instant.elapsed().as_micros() as Micros
    }

    pub async fn measure_interval<T>(&self, operation: impl Future<Output = T>) -> (Interval, T) {
        let start = self.get_time();
        let result = operation.await;
        (Interval { start, end: self.get_time() }, result)
    }

    /// Panics if the file cannot be written, because a history with a gap would give false results.
    pub fn record_event(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("events have only string keys");
        writeln!(self.file.lock(), "{line}").expect("writing the history");
    }

    /// `result` is that of the request that commits transaction `id`.
    pub fn record_rejection(&self, id: TransactionId, result: &Result<(), ClientError>) {
        if let Some(error) = result.as_ref().err().filter(|error| error.is_definite()) {
            self.record_event(Event::Rejection { id, error: error.clone() });
        }
    }

    pub fn record_failure(&self, operation: &str, error: ClientError) {
        self.record_event(Event::Failure { operation: operation.to_owned(), error, time: self.get_time() });
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Event>> {
    let read_events = || -> Result<Vec<Event>> {
        BufReader::new(File::open(path)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
    };
    read_events().with_context(|| format!("reading {}", path.display()))
}

pub fn format_time(time: Micros) -> String {
    jiff::Timestamp::from_microsecond(time).map_or_else(|_| time.to_string(), |timestamp| format!("{timestamp:.6}"))
}

pub fn format_lsn(lsn: u64) -> String {
    format!("{:X}/{:X}", lsn >> 32, lsn as u32)
}

pub fn parse_lsn(text: &str) -> Option<u64> {
    let (high, low) = text.split_once('/')?;
    Some(u64::from_str_radix(high, 16).ok()? << 32 | u64::from_str_radix(low, 16).ok()?)
}
