//! A swap's replacement server: a hot standby that follows the log until it is promoted or abandoned.

mod feed;
mod replication;

use std::time::{Duration, Instant};

use branchline_log::Handover;
use branchline_metadata::records::{ComputeRecord, ReaderPinRecord};
use branchline_metadata::{Revision, Transaction, Versioned, pins};
use branchline_postgres_format::{ServerParameters, build_standby_start};
use branchline_rpc::calls::agent::{PromoteStandby, StandbyStatus};
use branchline_types::{Error, Lsn, Result};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use self::feed::{FEED_PORT, FeedSource, WalFeed};
use crate::admin::convert_sql_error;
use crate::agent::Agent;
use crate::compute::Compute;
use crate::directory::SOCKET_DIRECTORY;
use crate::duties::RoutePolicy;
use crate::postmaster::DATA_DIRECTORY_ALIAS;
use crate::primary::Primary;
use crate::server::{PreparedServer, Server};
use crate::slots::install_slots;
use crate::writer::PreparedWalWriter;

const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(10);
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
    /// Opened in advance, to observe the promotion.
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
        pin_start_lsn(agent, compute, start.lsn).await?;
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
            warming: self.server.warmer.get_progress(),
            is_allocating_memory: self.server.poll_huge_pages(0),
            lag_bytes: head_lsn.0.saturating_sub(self.feed.get_progress().replay_lsn.0),
            catch_up_time: replay.is_ok().then(|| start_time.elapsed()),
        })
    }

    /// Takes over the log at the handover's end, which commits the swap, and makes PostgreSQL a primary there.
    pub async fn promote_server(self, agent: &Agent, compute: &Compute, call: PromoteStandby) -> Result<Primary> {
        let PromoteStandby { handover, record_revision, .. } = call;
        let handover: Handover = serde_json::from_value(handover.0).map_err(Error::invalid_input)?;
        let Self { server, feed, writer, session, .. } = self;
        let (start_time, end) = (Instant::now(), handover.get_end());
        let open_epoch = async {
            let writer = writer.accept_handover(handover, build_authority(compute, record_revision)).await?;
            let epoch_time = start_time.elapsed();
            Ok::<_, Error>((
                writer,
                epoch_time,
                run_with_timeout(RoutePolicy::load(&agent.context.metadata, compute.branch)).await,
            ))
        };
        // PostgreSQL prepares its new timeline meanwhile. Its first WAL write waits for `attach_server`.
        let request_promotion = async {
            feed.wait_for_replay(end.lsn).await?;
            let progress = feed.get_progress();
            if progress.replay_lsn != end.lsn {
                return Err(Error::fenced(format!("replay is at {}, past the end {}", progress.replay_lsn, end.lsn)));
            }
            install_slots(&server.directory, &session).await?;
            if progress.has_new_configuration {
                server.postmaster.send_signal(Signal::HUP);
            }
            server.directory.write_file("promote", b"")?;
            server.postmaster.send_signal(Signal::USR1);
            Ok(start_time.elapsed())
        };
        let (opened, requested) = tokio::join!(open_epoch, run_with_timeout(request_promotion));
        let (writer, epoch_time, route_policy) = opened?;
        let finish_promotion = async {
            let replay_time = requested?;
            // Recovery cannot end before `attach_server`, so no write precedes the fence.
            route_policy?.apply_to_server(&server.shared)?;
            writer.attach_server(&server.shared, end).await?;
            wait_for_end_of_recovery(&session).await?;
            tracing::info!(?epoch_time, ?replay_time, total_time = ?start_time.elapsed(), "promoted the standby");
            Ok(())
        };
        if let Err(error) = run_with_timeout(finish_promotion).await {
            writer.close_epoch().await;
            return Err(error);
        }
        Ok(Primary { server, writer })
    }
}

async fn run_with_timeout<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    let build_error = |_| Error::unavailable(format!("the promotion took over {PROMOTION_TIMEOUT:?}"));
    timeout(PROMOTION_TIMEOUT, step).await.map_err(build_error)?
}

/// `pg_promote` would poll only every 100 ms. Here the query's own round trip is the interval.
async fn wait_for_end_of_recovery(session: &tokio_postgres::Client) -> Result<()> {
    while session.query_typed("SELECT pg_is_in_recovery()", &[]).await.map_err(convert_sql_error)?[0].get(0) {}
    Ok(())
}

/// Keeps cleanup from passing the LSNs that the standby reads at. A controller deletes an abandoned standby's pin.
async fn pin_start_lsn(agent: &Agent, compute: &Compute, lsn: Lsn) -> Result<()> {
    let (metadata, pin) =
        (&agent.context.metadata, ReaderPinRecord { branch: compute.branch, holder: compute.spec.id, lsn });
    loop {
        let transaction =
            pins::require_retained(metadata, Transaction::new().put_record(&pin), pin.branch, lsn).await?;
        if metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(());
        }
        metadata.get_required::<ComputeRecord>(&pin.branch).await?;
    }
}

/// Returns the transaction that makes this compute the primary, if its record still has `revision`.
fn build_authority(compute: &Compute, revision: Revision) -> Transaction {
    let value = ComputeRecord { branch: compute.branch, primary: compute.spec.clone(), replacement: None };
    Transaction::new()
        .put_record(&value)
        .require_unchanged(&Versioned { value, revision })
        .delete_record::<ReaderPinRecord>(&(compute.branch, compute.spec.id))
}
