//! The start of a standby, and the measurement of its lag.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use branchline_compute_shared::LOAD_STATUS_FILES_SQL;
use branchline_log::LogClient;
use branchline_metadata::records::{ComputeState, Incarnation, ReaderPinRecord};
use branchline_postgres_format::{ServerParameters, build_standby_start};
use branchline_rpc::calls::agent::StandbyStatus;
use branchline_types::{BranchId, Error, Lsn, PAGE_SIZE, Result};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::feed::{FEED_PORT, FeedSource, WalFeed};
use super::host_checks::{ClockSample, check_free_space};
use super::wal_source::{PushedWal, WalSource};
use crate::admin::FIRST_NORMAL_OID;
use crate::confinement::DATA_DIRECTORY_ALIAS;
use crate::directory::SOCKET_DIRECTORY;
use crate::hot_set::follow_hot_sets;
use crate::retirement::record_reader_pin;
use crate::server::Server;
use crate::server_factory::{ServerFactory, ServerSpec, StandbyKind, StartPoint};
use crate::settings::write_login_rules;
use crate::writer::PreparedWalWriter;

const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
/// A standby that lags by less than this is never restarted.
const MIN_RESTART_LAG: Duration = Duration::from_secs(10);
/// While replay lags, it ends every login that conflicts with it.
const LOGIN_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const LOGIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const LOG_CONNECTION_LIFETIME: Duration = Duration::from_secs(branchline_log::IDLE_TIMEOUT.as_secs() / 3);

/// They outlast a promotion, so none may affect a primary. The shim sets the walreceiver's timers, which subscriptions share.
const STANDBY_SETTINGS: [(&str, &str); 15] = [
    // A stock primary never runs these commands. Here they would act on production's archive, also from a test branch.
    ("archive_cleanup_command", ""),
    ("recovery_end_command", ""),
    ("restore_command", ""),
    // `ALTER SYSTEM` or an imported configuration can have a target, at which replay would stop.
    ("recovery_target", ""),
    ("recovery_target_lsn", ""),
    ("recovery_target_name", ""),
    ("recovery_target_time", ""),
    ("recovery_target_xid", ""),
    ("hot_standby", "on"),
    ("primary_slot_name", ""),
    ("recovery_min_apply_delay", "0"),
    ("recovery_target_timeline", "current"),
    // The feed loads pages ahead of replay, in larger batches.
    ("recovery_prefetch", "off"),
    // A new backend's catalog snapshot conflicts with any pruning on the primary. Replay waits for such short readers,
    // unless the WAL is older than this.
    ("max_standby_streaming_delay", "1s"),
    ("wal_receiver_create_temp_slot", "off"),
];

/// They override `STANDBY_SETTINGS`.
const REPLICA_SETTINGS: [(&str, &str); 3] = [
    ("recovery_target_timeline", "latest"),
    // Every new request waits while replay waits for a conflicting reader.
    ("max_standby_streaming_delay", "100ms"),
    // This one applies to the last records before a timeline switch.
    ("max_standby_archive_delay", "100ms"),
];

/// A former head of the log, and when it was reported.
pub(super) struct LagMarker {
    lsn: Lsn,
    report_time: Instant,
}

impl LagMarker {
    pub(super) fn new(head_lsn: Lsn) -> Self {
        Self { lsn: head_lsn, report_time: Instant::now() }
    }

    /// The marker moves only once the follower, which is at `follower_lsn`, has passed it.
    pub(super) fn observe_head(&mut self, follower_lsn: Lsn, head_lsn: Lsn) {
        if follower_lsn >= self.lsn {
            *self = Self::new(head_lsn);
        }
    }

    pub(super) fn get_lag(&self, follower_lsn: Lsn) -> Duration {
        if follower_lsn < self.lsn { self.report_time.elapsed() } else { Duration::ZERO }
    }
}

pub struct Standby {
    pub server: Server,
    pub(super) feed: WalFeed,
    pub(super) writer: PreparedWalWriter,
    /// Opened in advance, for the promotion.
    pub(super) session: tokio_postgres::Client,
    capacities: Vec<i64>,
    /// Only a replacement has one, and only if the log servers agree on the time.
    clock_sample: Option<ClockSample>,
    writer_connected_at: Instant,
    _hot_set_task: Option<AbortOnDropHandle<()>>,
    started_at: Instant,
    /// From the start until the cache was warm, which is what a restart would cost.
    pub(super) warming_time: OnceLock<Duration>,
    pub(super) start_lsn: Lsn,
    /// Of the log at `start_lsn`, or an earlier one.
    pub(super) incarnation: Incarnation,
    pub(super) lag_marker: Mutex<LagMarker>,
    pub(super) kind: StandbyKind,
    /// Only a replica gets any.
    pub(super) pushed_wal: watch::Sender<PushedWal>,
}

/// Also returns the server's capacities.
async fn open_promotion_session(server: &Server) -> Result<(tokio_postgres::Client, Vec<i64>)> {
    let session = server.admin.open_session().await?;
    let capacities = crate::state_limits::read_capacities(&session).await?;
    Ok((session, capacities))
}

async fn open_session_during_replay(server: &Server, feed: &WalFeed) -> Result<(tokio_postgres::Client, Vec<i64>)> {
    let deadline = Instant::now() + LOGIN_RETRY_TIMEOUT;
    let retry_login = async {
        loop {
            match open_promotion_session(server).await {
                Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(LOGIN_RETRY_DELAY).await,
                result => return result,
            }
        }
    };
    tokio::select! {
        result = retry_login => result,
        error = server.postmaster.wait_for_failure() => Err(error),
        Err(error) = feed.wait_for_replay(Lsn::MAX) => Err(error),
    }
}

impl Standby {
    /// Starts at the log's current head. Warming continues in the background.
    pub async fn start(factory: &ServerFactory, spec: &ServerSpec, kind: StandbyKind) -> Result<Self> {
        let started_at = Instant::now();
        let cluster = &factory.cluster;
        // The predecessor checks a replacement, whose swap may accept a change.
        if kind != StandbyKind::Replacement {
            crate::dependencies::check_host_collations(cluster, spec)?;
        }
        let incarnation = cluster.log.get_incarnation(spec.branch);
        let start = cluster.log.get_head(spec.branch).await?;
        let pin = ReaderPinRecord { branch: spec.branch, holder: spec.compute.id, lsn: start.lsn };
        record_reader_pin(&cluster.context.metadata, &pin).await?;
        let mut state = cluster.fetch_start_state(spec.branch, start.lsn).await?;
        // A standby refuses limits below those in its control file, but a swap is how a lowered limit takes effect. If
        // the primary really exceeds one, the swap is abandoned before the handover (`state_limits`).
        state.cluster.control.parameters = ServerParameters {
            max_connections: 0,
            max_worker_processes: 0,
            max_wal_senders: 0,
            max_prepared_transactions: 0,
            max_locks_per_transaction: 0,
            ..state.cluster.control.parameters
        };
        let control = state.cluster.control.clone();
        let files = build_standby_start(&control, start, &state.list_running_xids()?, &state.cluster.standby_locks)?;
        let has_catalog_lock = state.cluster.standby_locks.iter().any(|lock| lock.relation < FIRST_NORMAL_OID);

        let start_point = StartPoint {
            state,
            start_files: files,
            state_lsn: start.lsn,
            read_lsn: start.lsn,
            standby_kind: Some(kind),
        };
        let prepared = factory.prepare_server(spec, start_point).await?;
        if kind == StandbyKind::Standing {
            // It can have the port of an earlier primary, whose former clients would read stale data.
            write_login_rules(&prepared.directory, false)?;
        }
        if kind == StandbyKind::Replacement {
            crate::statement_statistics::copy_from_primary(cluster, spec.branch, &prepared.directory).await;
        }
        let listener = WalFeed::bind_listener(&prepared.directory)?;
        let source = format!("host={DATA_DIRECTORY_ALIAS}/{SOCKET_DIRECTORY} port={FEED_PORT} user=standby");
        let overrides: &[_] = if matches!(kind, StandbyKind::Replica { .. }) { &REPLICA_SETTINGS } else { &[] };
        let settings = [&STANDBY_SETTINGS[..], overrides, &[("primary_conninfo", &source)]].concat();
        let server = prepared.start_postgres(&settings).await?;
        // Replay would end a starting session that conflicts with it, so the feed starts last if it can. But a login can
        // wait for a catalog's lock, which only replay releases.
        let early_session = if has_catalog_lock { None } else { Some(open_promotion_session(&server).await?) };
        let writer = PreparedWalWriter::connect(&cluster.log, spec.branch).await?;
        let shared = server.shared.clone();
        let directory = server.directory.clone();
        if cluster.log.get_incarnation(spec.branch) != incarnation {
            return Err(Error::unavailable("a forced recovery changed the log while the standby was starting"));
        }
        let pushed_wal = watch::Sender::default();
        let wal = WalSource::new(cluster.log.clone(), spec.branch, incarnation, pushed_wal.subscribe());
        let admin = server.admin.clone();
        let feed = WalFeed::start(listener, FeedSource { wal, control, start, shared, directory, admin, kind })?;
        let (session, capacities) = match early_session {
            Some(session) => session,
            None => open_session_during_replay(&server, &feed).await?,
        };
        if let Err(error) = server.admin.execute_statements(LOAD_STATUS_FILES_SQL).await {
            tracing::warn!(%error, "the standby will fetch its status files on demand");
        }
        let _hot_set_task = (kind == StandbyKind::Replacement).then(|| {
            let warming = server.warmer.wait_for_loaded_publication();
            let task = follow_hot_sets(cluster.context.clone(), spec.branch, server.shared.clone(), warming);
            AbortOnDropHandle::new(tokio::spawn(task.in_current_span()))
        });
        Ok(Self {
            _hot_set_task,
            server,
            feed,
            writer,
            session,
            capacities,
            clock_sample: if kind == StandbyKind::Replacement {
                ClockSample::fetch_sample(&cluster.log).await
            } else {
                None
            },
            writer_connected_at: Instant::now(),
            started_at,
            warming_time: OnceLock::new(),
            start_lsn: start.lsn,
            incarnation,
            lag_marker: Mutex::new(LagMarker::new(start.lsn)),
            kind,
            pushed_wal,
        })
    }

    /// Tells whether a new start at the log's head would be current sooner than this server. That bounds the lag when
    /// the primary's backends together write faster than one process can replay.
    pub fn has_fallen_behind(&self) -> bool {
        let lag = self.lag_marker.lock().get_lag(self.get_replay_lsn());
        self.warming_time.get().is_some_and(|&warming_time| lag > MIN_RESTART_LAG.max(2 * warming_time))
    }

    /// A replica's walreceiver replies only when replay runs out of WAL, but its startup process publishes each page.
    fn get_replay_lsn(&self) -> Lsn {
        let shared = &self.server.shared;
        if shared.is_replica() { shared.get_committed_lsn() } else { self.feed.get_progress().replay_lsn }
    }

    /// The first WAL page is partly fabricated. After a promotion in it, WAL senders would read it from the WAL buffers.
    pub(super) fn has_left_first_page(&self) -> bool {
        self.feed.get_progress().replay_lsn.0 >= self.start_lsn.0.next_multiple_of(PAGE_SIZE as u64)
    }

    pub(super) fn observe_head(&self, head_lsn: Lsn) {
        self.lag_marker.lock().observe_head(self.get_replay_lsn(), head_lsn);
        if self.server.warmer.get_progress().is_complete {
            self.warming_time.get_or_init(|| self.started_at.elapsed());
        }
    }

    pub fn build_state(&self, is_ready: bool) -> ComputeState {
        let Server { postmaster, admin, .. } = &self.server;
        ComputeState::Standby { pid: postmaster.get_pid(), is_ready, postgres_version: admin.get_server_version() }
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

    pub fn get_user_settings(&self) -> &crate::settings::Settings {
        &self.server.user_settings
    }

    pub async fn measure_status(&mut self, log: &LogClient, branch: BranchId, head_lsn: Lsn) -> Result<StandbyStatus> {
        if self.writer_connected_at.elapsed() > LOG_CONNECTION_LIFETIME {
            self.writer = PreparedWalWriter::connect(log, branch).await?;
            self.writer_connected_at = Instant::now();
        }
        if head_lsn != Lsn::ZERO {
            self.observe_head(head_lsn);
        }
        let start_time = Instant::now();
        let replay = timeout(CATCH_UP_TIMEOUT, self.feed.wait_for_replay(head_lsn)).await;
        if let Ok(Err(_)) = replay {
            return Err(Error::internal(format!("the replacement server failed: {}", self.wait_for_failure().await)));
        }
        // Replay continues without the postmaster, but a promotion does not.
        if self.server.postmaster.is_stopped() {
            return Err(Error::internal("the replacement's postmaster was stopped by a signal"));
        }
        self.clock_sample.map_or(Ok(()), ClockSample::check_clock)?;
        check_free_space(&self.server.directory)?;
        Ok(StandbyStatus {
            settings: Some(self.server.user_settings.clone()),
            missing_settings: crate::ignored_settings::list_missing_settings(&self.server)?,
            capacities: self.capacities.clone(),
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
