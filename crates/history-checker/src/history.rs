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

pub const COUNTER_COUNT: usize = 16;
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
    Read(Read),
    BranchRequest(BranchRequest),
    Snapshot(Snapshot),
    /// A branch other than `main` acknowledged the insertion of a row that holds its own name.
    Marker {
        branch: String,
        time: Micros,
    },
    RouteChange(RouteChange),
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
    /// Covers only the COMMIT statement.
    pub interval: Interval,
    /// If false, the outcome is unknown.
    pub is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counter {
    pub value: usize,
    pub last_transaction: TransactionId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionPath {
    /// Through a gateway, to `main` or its endpoint `writes`.
    Gateway,
    /// To a process that is or was the server of `main`.
    Direct { node: String, pid: i32 },
    /// Through a gateway, to wherever the endpoint `reads` points.
    ReadsEndpoint,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Succeeded,
    /// Exit code 3: nothing changed.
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
    pub markers: Vec<String>,
}

/// A request to point the endpoint `reads` to `branch`. One client makes these, one at a time.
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
