//! Starts, paces and stops the clients. Each has its own thread, because a sleep is then accurate to microseconds.

use std::net::{Shutdown, TcpStream};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use branchline_types::{Error, Result, Timestamp, parse_size};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::clients::{Client, ClientRecords, ClientRole};
use crate::orders::{Dataset, MAX_WRITER_COUNT, generate_run_ids, get_writer_ids};
use crate::{Counters, ServerUri, TrafficHistory};

/// How long `stop` waits for open transactions before it closes their connections.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum ClientMode {
    /// One round trip for a transaction.
    Pipelined,
    /// One round trip for each of a transaction's six statements.
    Statement,
}

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct TrafficConfig {
    /// Offered write transactions per second; 0 runs them as fast as possible.
    #[arg(long, default_value_t = Self::default().write_rate)]
    pub write_rate: u32,
    /// Connections that write.
    #[arg(long = "writers", default_value_t = Self::default().writer_count)]
    pub writer_count: usize,
    /// How writers send a transaction.
    #[arg(long, value_enum, default_value_t = Self::default().mode)]
    pub mode: ClientMode,
    /// More connections that each run 3 s transactions, with a gap of 1 s.
    #[arg(long = "long-writers", default_value_t = 0)]
    pub long_writer_count: usize,
    /// Offered reads per second; 0 runs them as fast as possible.
    #[arg(long, default_value_t = 0)]
    pub read_rate: u32,
    /// Connections that read.
    #[arg(long = "readers", default_value_t = 0)]
    pub reader_count: usize,
    /// Read only the orders that a load of this size has, which bounds the hot set. The default is all loaded orders.
    #[arg(long = "read-size", value_name = "SIZE", value_parser = parse_size)]
    #[serde(skip)]
    pub read_bytes: Option<u64>,
    /// Make every second read require the latest acknowledged order. Use it only while readers and writers are on one
    /// branch.
    #[arg(long)]
    pub check_freshness: bool,
}

impl Default for TrafficConfig {
    fn default() -> Self {
        Self {
            write_rate: 12_000,
            writer_count: 64,
            mode: ClientMode::Pipelined,
            long_writer_count: 0,
            read_rate: 0,
            reader_count: 0,
            read_bytes: None,
            check_freshness: false,
        }
    }
}

/// Evenly spaced start times. A free client takes the next one, as with a connection pool.
pub(crate) struct Schedule {
    rate: u32,
    next_index: AtomicU64,
}

#[derive(Default)]
pub(crate) struct SharedCounters {
    pub commit_count: AtomicU64,
    pub read_count: AtomicU64,
    pub error_count: AtomicU64,
    pub disconnect_count: AtomicU64,
    pub wrong_answer_count: AtomicU64,
}

pub(crate) struct SharedState {
    pub config: TrafficConfig,
    pub dataset: Dataset,
    pub write_schedule: Schedule,
    pub read_schedule: Schedule,
    pub counters: SharedCounters,
    /// The latest acknowledged order, or else a loaded one.
    pub latest_order_id: AtomicI64,
    /// Each client's current socket, which `stop` shuts down.
    pub sockets: Vec<Mutex<Option<TcpStream>>>,
    /// Set once every client has connected.
    pub origin: OnceLock<Instant>,
    is_stopping: AtomicBool,
}

impl SharedState {
    /// Returns false if the traffic stops first.
    pub fn sleep_until(&self, deadline: Instant) -> bool {
        while !self.is_stopping.load(Ordering::Relaxed) {
            match deadline.checked_duration_since(Instant::now()) {
                Some(remaining) => std::thread::park_timeout(remaining),
                None => return true,
            }
        }
        false
    }

    /// Waits for the schedule's next start time and returns it, or `None` if the traffic stops first.
    pub fn wait_for_start_time(&self, schedule: &Schedule) -> Option<Timestamp> {
        let due = match schedule.rate {
            0 => Instant::now(),
            rate => {
                let index = schedule.next_index.fetch_add(1, Ordering::Relaxed);
                *self.origin.wait() + Duration::from_secs(index) / rate
            }
        };
        self.sleep_until(due).then(|| Timestamp::now() - due.elapsed())
    }
}

/// Running clients. They reconnect after a failure, and stop when this is dropped.
pub struct Traffic {
    shared: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
    finished_clients: mpsc::UnboundedReceiver<ClientRecords>,
    order_ids: Range<i64>,
    started_at: Timestamp,
}

impl Traffic {
    /// Returns once every client is connected.
    pub async fn start(write_uri: &str, read_uri: &str, config: &TrafficConfig) -> Result<Self> {
        let all_writer_count = config.writer_count + config.long_writer_count;
        if all_writer_count > MAX_WRITER_COUNT {
            return Err(Error::invalid_input(format!(
                "{all_writer_count} writers exceed the limit of {MAX_WRITER_COUNT}"
            )));
        }
        let write_uri = &ServerUri::parse(write_uri)?;
        let read_uri = &ServerUri::parse(read_uri)?;
        let client = if all_writer_count > 0 { write_uri } else { read_uri }.connect_client().await?;
        let client_count = all_writer_count + config.reader_count;
        let shared = Arc::new(SharedState {
            config: config.clone(),
            dataset: Dataset::read_from(&client).await?.limit_reads(config.read_bytes.unwrap_or(u64::MAX)),
            write_schedule: Schedule { rate: config.write_rate, next_index: AtomicU64::new(0) },
            read_schedule: Schedule { rate: config.read_rate, next_index: AtomicU64::new(0) },
            counters: SharedCounters::default(),
            latest_order_id: AtomicI64::new(0),
            sockets: (0..client_count).map(|_| Mutex::default()).collect(),
            origin: OnceLock::new(),
            is_stopping: AtomicBool::new(false),
        });
        let (records_sender, finished_clients) = mpsc::unbounded_channel();
        let (connected_sender, mut connected_clients) = mpsc::unbounded_channel();
        let order_ids = generate_run_ids();
        let started_at = Timestamp::now();
        let mut traffic = Self { shared, threads: Vec::new(), finished_clients, order_ids, started_at };
        for index in 0..client_count {
            let order_ids = get_writer_ids(&traffic.order_ids, index);
            let (role, uri) = match index {
                _ if index < config.writer_count => (ClientRole::Writer, write_uri),
                _ if index < all_writer_count => (ClientRole::LongWriter, write_uri),
                _ => (ClientRole::Reader, read_uri),
            };
            let client = Client::new(traffic.shared.clone(), index, role, uri.clone(), order_ids);
            let records_sender = records_sender.clone();
            let connected_sender = connected_sender.clone();
            let run_client = move || {
                let connection = client.open_connection();
                drop(connected_sender.send(connection.as_ref().map(drop).map_err(Error::unavailable)));
                drop(records_sender.send(client.run_until_stopped(connection.ok())));
            };
            traffic.threads.push(std::thread::Builder::new().name("order-client".to_owned()).spawn(run_client)?);
        }
        for _ in 0..client_count {
            connected_clients.recv().await.expect("this function holds a sender")?;
        }
        traffic.started_at = Timestamp::now();
        traffic.shared.origin.get_or_init(Instant::now);
        Ok(traffic)
    }

    pub fn get_counters(&self) -> Counters {
        let counters = &self.shared.counters;
        Counters {
            commit_count: counters.commit_count.load(Ordering::Relaxed),
            read_count: counters.read_count.load(Ordering::Relaxed),
            error_count: counters.error_count.load(Ordering::Relaxed),
            disconnect_count: counters.disconnect_count.load(Ordering::Relaxed),
            wrong_answer_count: counters.wrong_answer_count.load(Ordering::Relaxed),
        }
    }

    fn request_stop(&self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.shared.origin.get_or_init(Instant::now);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
    }

    fn close_connections(&self) {
        for socket in self.shared.sockets.iter().filter_map(|socket| socket.lock().take()) {
            drop(socket.shutdown(Shutdown::Both));
        }
    }

    pub async fn stop(mut self) -> TrafficHistory {
        let stopped_at = Timestamp::now();
        self.request_stop();
        let mut writes = Vec::new();
        let mut reads = Vec::new();
        let mut failures = Vec::new();
        loop {
            match tokio::time::timeout(STOP_TIMEOUT, self.finished_clients.recv()).await {
                Ok(Some(records)) => {
                    writes.extend(records.writes);
                    reads.extend(records.reads);
                    failures.extend(records.failures);
                }
                Ok(None) => break,
                Err(_) => self.close_connections(),
            }
        }
        writes.sort_by_key(|write| write.finished_at);
        reads.sort_by_key(|read| read.finished_at);
        failures.sort_by_key(|failure| failure.time);
        let config = self.shared.config.clone();
        let order_ids = self.order_ids.clone();
        let counters = self.get_counters();
        TrafficHistory { config, order_ids, started_at: self.started_at, stopped_at, writes, reads, failures, counters }
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.request_stop();
        self.close_connections();
    }
}
