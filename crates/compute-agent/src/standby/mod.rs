//! A swap's replacement server: a hot standby that follows the log until it is promoted or abandoned.

mod feed;
mod promotion;
mod replication;

use std::time::{Duration, Instant};

use branchline_compute_shared::LOAD_STATUS_FILES_SQL;
use branchline_metadata::records::ReaderPinRecord;
use branchline_postgres_format::{ServerParameters, build_standby_start};
use branchline_rpc::calls::agent::StandbyStatus;
use branchline_types::{Error, Lsn, Result};
use tokio::time::{sleep, timeout};

use self::feed::{FEED_PORT, FeedSource, WalFeed};
pub use self::promotion::record_promotion;
use crate::agent::Agent;
use crate::compute::Compute;
use crate::directory::SOCKET_DIRECTORY;
use crate::postmaster::DATA_DIRECTORY_ALIAS;
use crate::retirement::record_reader_pin;
use crate::server::{PreparedServer, Server};
use crate::writer::PreparedWalWriter;

const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
/// A standby that lags by less than this is never restarted.
const MIN_RESTART_LAG: Duration = Duration::from_secs(10);
/// Log servers close a connection that stays idle for a minute.
const LOG_CONNECTION_LIFETIME: Duration = Duration::from_secs(20);

const STANDBY_SETTINGS: [(&str, &str); 9] = [
    ("hot_standby", "on"),
    ("primary_slot_name", ""),
    ("recovery_min_apply_delay", "0"),
    ("recovery_target_timeline", "current"),
    // The feed loads pages ahead of replay, in larger batches.
    ("recovery_prefetch", "off"),
    // A new backend's catalog snapshot conflicts with any pruning on the primary. Replay waits for such short readers,
    // unless the WAL is older than this.
    ("max_standby_streaming_delay", "1s"),
    // The feed sends no keepalives.
    ("wal_receiver_timeout", "0"),
    ("wal_receiver_status_interval", "10s"),
    ("wal_receiver_create_temp_slot", "off"),
];

pub struct Standby {
    server: Server,
    feed: WalFeed,
    writer: PreparedWalWriter,
    /// Opened in advance, for the promotion.
    session: tokio_postgres::Client,
    writer_connected_at: Instant,
    started_at: Instant,
    /// From the start until the cache was warm, which is what a restart would cost.
    warming_time: Option<Duration>,
    /// A former head of the log, and when it was reported. It is replaced once replay has passed it.
    lag_marker: (Lsn, Instant),
}

impl Standby {
    /// Starts at the log's current head. Warming continues in the background.
    pub async fn start(agent: &Agent, compute: &Compute) -> Result<Self> {
        let started_at = Instant::now();
        let start = agent.log.get_head(compute.branch).await?;
        let pin = ReaderPinRecord { branch: compute.branch, holder: compute.spec.id, lsn: start.lsn };
        record_reader_pin(&agent.context.metadata, &pin).await?;
        let mut state = agent.fetch_start_state(compute.branch, start.lsn).await?;
        let cluster = &mut state.cluster;
        // A standby refuses limits below those in its control file, but a swap is how a lowered limit takes effect. If
        // the primary really exceeds one, the standby fails and the swap is abandoned.
        cluster.control.parameters = ServerParameters {
            max_connections: 0,
            max_worker_processes: 0,
            max_wal_senders: 0,
            max_prepared_transactions: 0,
            max_locks_per_transaction: 0,
            ..cluster.control.parameters
        };
        let control = cluster.control.clone();
        let files = build_standby_start(&control, start, &state.list_running_xids()?, &state.cluster.standby_locks)?;

        let prepared = PreparedServer::create(agent, compute, state, files, start.lsn).await?;
        let listener = WalFeed::bind_listener(&prepared.directory)?;
        let source = format!("host={DATA_DIRECTORY_ALIAS}/{SOCKET_DIRECTORY} port={FEED_PORT} user=standby");
        let settings = [&STANDBY_SETTINGS[..], &[("primary_conninfo", &source)]].concat();
        let server = prepared.start_postgres(agent, &settings).await?;
        // Replay would end a starting session that conflicts with it, so the feed starts last.
        let session = server.admin.open_session().await?;
        let writer = PreparedWalWriter::connect(agent, compute).await?;
        let (shared, directory) = (server.shared.clone(), server.directory.clone());
        let subscription = agent.log.subscribe_wal(compute.branch, start.lsn);
        let feed = WalFeed::start(listener, FeedSource { subscription, control, start, shared, directory })?;
        if let Err(error) = server.admin.execute_statements(LOAD_STATUS_FILES_SQL).await {
            tracing::warn!(%error, "the standby will fetch its status files on demand");
        }
        let (writer_connected_at, lag_marker) = (Instant::now(), (start.lsn, started_at));
        Ok(Self { server, feed, writer, session, writer_connected_at, started_at, warming_time: None, lag_marker })
    }

    /// Tells whether a new start at the log's head would be current sooner than this server. That bounds the lag when
    /// the primary's backends together write faster than one process can replay.
    pub fn has_fallen_behind(&self) -> bool {
        let (lsn, report_time) = self.lag_marker;
        let is_late = |warming_time: Duration| report_time.elapsed() > MIN_RESTART_LAG.max(2 * warming_time);
        self.feed.get_progress().replay_lsn < lsn && self.warming_time.is_some_and(is_late)
    }

    pub async fn stop_server(&self) {
        self.server.postmaster.terminate_processes().await;
    }

    pub async fn wait_for_failure(&self) -> Error {
        let wait_for_feed = async {
            let result = self.feed.wait_for_replay(Lsn::MAX).await;
            // PostgreSQL's exit also ends the feed, and its log is the better explanation.
            sleep(CATCH_UP_TIMEOUT).await;
            result.expect_err("replay never reaches the maximum LSN")
        };
        tokio::select! {
            error = self.server.postmaster.wait_for_failure() => error,
            error = wait_for_feed => error,
        }
    }

    pub async fn measure_status(&mut self, agent: &Agent, compute: &Compute, head_lsn: Lsn) -> Result<StandbyStatus> {
        if self.writer_connected_at.elapsed() > LOG_CONNECTION_LIFETIME {
            self.writer = PreparedWalWriter::connect(agent, compute).await?;
            self.writer_connected_at = Instant::now();
        }
        if self.feed.get_progress().replay_lsn >= self.lag_marker.0 {
            self.lag_marker = (head_lsn, Instant::now());
        }
        if self.server.warmer.get_progress().is_complete {
            self.warming_time.get_or_insert(self.started_at.elapsed());
        }
        let start_time = Instant::now();
        let replay = timeout(CATCH_UP_TIMEOUT, self.feed.wait_for_replay(head_lsn)).await;
        if let Ok(Err(_)) = replay {
            return Err(Error::internal(format!("the replacement server failed: {}", self.wait_for_failure().await)));
        }
        Ok(StandbyStatus {
            address: self.server.address.clone(),
            pid: self.server.postmaster.get_pid(),
            writer_id: self.writer.get_id(),
            warming: self.server.warmer.get_progress(),
            is_allocating_memory: self.server.poll_huge_pages(0),
            lag_bytes: head_lsn.0.saturating_sub(self.feed.get_progress().replay_lsn.0),
            catch_up_time: replay.is_ok().then(|| start_time.elapsed()),
        })
    }
}
