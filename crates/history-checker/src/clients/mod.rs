//! The clients. They use only a PostgreSQL driver and the command line, and record without judging.

pub(crate) mod appends;
pub(crate) mod branches;
pub(crate) mod command_line;
pub(crate) mod commit_times;
pub(crate) mod connection;
pub(crate) mod direct;
pub(crate) mod hot_rows;
pub(crate) mod local_gateway;
pub(crate) mod long_reads;
pub(crate) mod operator;
pub(crate) mod replicas;
pub(crate) mod sequences;
pub(crate) mod session_state;
pub(crate) mod slots;
pub(crate) mod tls;
pub(crate) mod traffic;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::command_line::CommandLine;
use self::commit_times::RecentCommits;
use self::tls::TlsSettings;
use crate::history::{ClientError, Event, Micros, Recorder, TransactionId, format_time};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What the clients of one run share.
pub(crate) struct Clients {
    pub command_line: CommandLine,
    pub recorder: Recorder,
    pub gateway_ca_file: Option<PathBuf>,
    pub gateway_tls: TlsSettings,
    pub local_gateway_port: Option<u16>,
    /// Servers have self-signed certificates.
    pub direct_tls: TlsSettings,
    pub database: String,
    /// The database whose endpoint `writes` moves.
    pub move_database: String,
    pub group_count: usize,
    pub retention_micros: Micros,
    pub recovery_timeout: Duration,
    /// When the schema was committed. No target is earlier.
    pub setup_time: AtomicI64,
    pub next_id: AtomicI64,
    pub recent_commits: watch::Sender<RecentCommits>,
    /// The updates of hot rows that were sent and have no reply yet.
    pub pending_hot_updates: Mutex<BTreeSet<TransactionId>>,
    /// The times that were used as targets.
    pub target_times: Mutex<Vec<Micros>>,
    /// Held during each change of the endpoint `reads`, and while it must stay on `main`.
    pub reads_route_lock: tokio::sync::Mutex<()>,
    pub stop: CancellationToken,
    /// The run has failed, so nothing is retried any more.
    pub has_hung: AtomicBool,
}

impl Clients {
    /// Repeats `attempt` until it succeeds. After the recovery timeout it records a hang and stops the run.
    pub async fn retry_until_success<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        operation: &str,
        mut attempt: impl FnMut() -> F,
    ) -> Option<T> {
        let deadline = Instant::now() + self.recovery_timeout;
        loop {
            let error = match attempt().await {
                Ok(value) => return Some(value),
                Err(error) => error,
            };
            self.recorder.record_failure(operation, error.clone());
            if self.has_hung.load(Ordering::Relaxed) {
                return None;
            }
            if Instant::now() > deadline {
                self.record_hang(format!("{operation} keeps failing with {}: {}", error.code, error.message));
                return None;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Waits until a COMMIT that is sent after this call has been acknowledged, or the run has stopped. Returns false
    /// after the recovery timeout.
    pub async fn receive_new_commit(&self) -> bool {
        let time = self.recorder.get_time();
        let mut commits = self.recent_commits.subscribe();
        let new_commit =
            commits.wait_for(|commits| commits.get_last().is_some_and(|commit| commit.interval.start > time));
        tokio::time::timeout(self.recovery_timeout, self.stop.run_until_cancelled(new_commit)).await.is_ok()
    }

    /// Records a hang unless a new commit arrives.
    pub async fn wait_for_new_commit(&self, situation: &str) {
        if !self.receive_new_commit().await {
            self.record_hang(format!("no commit was acknowledged for {:?} {situation}", self.recovery_timeout));
        }
    }

    pub fn record_fault(&self, description: String) {
        let time = self.recorder.get_time();
        eprintln!("{} {description}", format_time(time));
        self.recorder.record_event(Event::Fault { description, time });
    }

    pub fn record_hang(&self, operation: String) {
        self.recorder.record_event(Event::Hang { operation, time: self.recorder.get_time() });
        self.has_hung.store(true, Ordering::Relaxed);
        self.stop.cancel();
    }

    /// Returns false if the run has stopped.
    pub async fn sleep_randomly(&self, random: &mut StdRng, millis: Range<u64>) -> bool {
        let duration = Duration::from_millis(random.random_range(millis));
        self.stop.run_until_cancelled(tokio::time::sleep(duration)).await.is_some()
    }

    pub fn qualify_branch(&self, branch: &str) -> String {
        format!("{}/{branch}", self.database)
    }
}
