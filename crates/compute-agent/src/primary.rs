//! A read-write server: PostgreSQL together with the branch's log writer.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use branchline_compute_shared::{LOG_FREE_SPACE_SQL, WRITE_STATISTICS_SQL};
use branchline_node::NodeContext;
use branchline_page_protocol::{MAX_SMALL_FILE_BYTES, encode_file_change};
use branchline_postgres_format::{ControlFile, ResourceManager, WalEncoder, build_primary_start};
use branchline_rpc::calls::gateway::SwapReport;
use branchline_types::{BranchId, Error, ErrorKind, LogPosition, Result, ResultExt, Timestamp};
use tokio::time::{sleep, timeout};

use crate::cluster_client::ClusterClient;
use crate::dependencies::{check_host_collations, check_server_collations};
use crate::duties::RoutePolicy;
use crate::fast_shutdown::run_fast_shutdown;
use crate::hot_set::HotSetPublisher;
use crate::metrics::Metrics;
use crate::owner_role::StartLoginCheck;
use crate::poll_timer::wait_for_next_poll;
use crate::records::Records;
use crate::server::Server;
use crate::server_factory::{ServerFactory, ServerSpec, StartPoint};
use crate::state_prefetch::StatePrefetch;
use crate::stopwatch::Stopwatch;
use crate::superuser_password::apply_password_rotation;
use crate::unlogged::{SNAPSHOT_PATH, Snapshot, UnloggedFiles};
use crate::wal_setup::prepare_initial_wal;
use crate::writer::WalWriter;

const STATISTICS_PATH: &str = "pg_stat/pgstat.stat";
pub const XLOG_NOOP: u8 = 0x20;
const FREE_SPACE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_HUGE_PAGE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_HUGE_PAGE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A barrier waits at most this long for the local clock to pass its time.
const MAX_BARRIER_DELAY: Duration = branchline_log::MAX_CLOCK_SKEW.saturating_mul(2);

pub struct Primary {
    pub server: Server,
    pub writer: WalWriter,
    /// Present if a swap promoted this server.
    pub switch_report: Option<SwapReport>,
    /// The backends that finish a read-only transaction here after the handover.
    pub reader_pids: OnceLock<Vec<i32>>,
}

impl Primary {
    /// Takes over the log and starts PostgreSQL at its end, with no recovery.
    pub async fn start(factory: &ServerFactory, spec: &ServerSpec) -> Result<Self> {
        check_host_collations(&factory.cluster, spec)?;
        let mut stopwatch = Stopwatch::start();
        let prefetch = StatePrefetch::start(&factory.cluster, spec.branch);
        let writer = WalWriter::open(&factory.cluster.log, spec.branch, spec.compute.id).await?;
        stopwatch.finish_phase("epoch");
        let started = tokio::select! {
            started = start_server(factory, spec, &writer, prefetch, stopwatch) => started,
            error = writer.wait_for_failure() => Err(error),
        };
        match started {
            Ok(server) => Ok(Self { server, writer, switch_report: None, reader_pids: OnceLock::new() }),
            Err(error) => {
                writer.close_epoch().await;
                Err(error)
            }
        }
    }

    pub async fn wait_for_failure(&self) -> Error {
        tokio::select! {
            biased;
            error = self.writer.wait_for_failure() => error,
            error = self.server.postmaster.wait_for_failure() => error,
        }
    }

    /// Returns once the committed log holds a stamp after `time`.
    pub async fn write_time_barrier(&self, time: Timestamp) -> Result<()> {
        while self.writer.get_committed_position().commit_time <= time {
            let now = Timestamp::now();
            match time.get_duration_since(now) {
                _ if now > time => self.server.admin.write_hedged_time_barrier().await?,
                delay if delay <= MAX_BARRIER_DELAY => sleep(delay).await,
                _ => {
                    // If this host's clock is the wrong one, the log's clock guard fails the writer at this stamp.
                    self.server.admin.write_hedged_time_barrier().await?;
                    return Err(Error::refused(format!(
                        "time {time} is in the future: the server's clock reads {now}"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Returns once the allocation of huge pages has started.
    pub async fn wait_for_huge_pages(&self) {
        self.server.warmer.wait_for_start().await;
        let mut interval = MIN_HUGE_PAGE_POLL_INTERVAL;
        while !self.server.huge_pages.has_started_allocation() {
            wait_for_next_poll(interval, self.server.postmaster.get_pid()).await;
            interval = MAX_HUGE_PAGE_POLL_INTERVAL.min(interval + interval / 4);
            self.server.poll_huge_pages(self.writer.get_committed_position().lsn - self.writer.get_start().lsn);
        }
    }

    pub fn build_hot_set_publisher<'a>(
        &'a self,
        context: &'a NodeContext,
        metrics: &'a Metrics,
        branch: BranchId,
    ) -> HotSetPublisher<'a> {
        let Server { admin, shared, warmer, last_publication, .. } = &self.server;
        HotSetPublisher { context, metrics, branch, admin, shared, warmer, writer: &self.writer, last_publication }
    }

    /// Publishes the state that WAL normally omits, for a replacement to start from.
    pub async fn publish_state(&self, context: &NodeContext, metrics: &Metrics, branch: BranchId) -> Result<()> {
        let statements = format!("{LOG_FREE_SPACE_SQL}; {WRITE_STATISTICS_SQL}");
        let publish_hot_set = async {
            if let Err(error) = self.build_hot_set_publisher(context, metrics, branch).publish_hot_set().await {
                tracing::warn!(%error, "the replacement will load an older hot set");
            }
        };
        tokio::join!(self.server.admin.execute_statements(&statements), publish_hot_set).0
    }

    /// Ends the sessions, writes a shutdown checkpoint, and saves what stock PostgreSQL keeps across a clean restart.
    pub async fn shut_down_cleanly(
        &self,
        context: &NodeContext,
        records: &Records,
        branch: BranchId,
        has_ended_sessions: &AtomicBool,
    ) -> Result<()> {
        let Server { postmaster, directory, .. } = &self.server;
        // Stale free space maps only waste space, so a failure does not prevent the shutdown.
        timeout(FREE_SPACE_TIMEOUT, self.server.admin.execute_statements(LOG_FREE_SPACE_SQL)).await.ok();
        self.server.wal_service.get_archive_queue().begin_shutdown();
        tokio::select! {
            result = run_fast_shutdown(postmaster, directory, has_ended_sessions) => result?,
            error = self.writer.wait_for_failure() => return Err(error),
        }
        self.writer.detach_server().await;
        let control = directory.read_control_file()?;
        let shutdown = self.writer.get_committed_position();
        if control.checkpoint_lsn != shutdown.last_record_lsn {
            return Err(Error::unavailable(format!(
                "the log ends at {}, not with the shutdown checkpoint",
                shutdown.lsn
            )));
        }
        let statistics = directory.read_file_if_present(STATISTICS_PATH)?;
        let mut position = shutdown;
        for main_data in crate::slots::encode_final_states(directory, branch)? {
            position = append_noop_record(&self.writer, &control, position, &main_data)?;
        }
        if let Some(statistics) = statistics.filter(|statistics| statistics.len() <= MAX_SMALL_FILE_BYTES) {
            position = append_file(&self.writer, &control, position, STATISTICS_PATH, &statistics)?;
        }
        // A deleted database's objects are purged at once, and an upload would outlive them.
        let is_needed =
            || records.databases.get_record(&branch.get_database()).is_some_and(|database| database.is_ready);
        let files = UnloggedFiles { shared: self.server.shared.clone(), directory: directory.clone() };
        let upload = Snapshot::upload_files(context, &files, (&control, shutdown.lsn), is_needed);
        let snapshot = tokio::select! {
            snapshot = self.writer.run_without_server(upload) => snapshot?,
            error = self.writer.wait_for_failure() => return Err(error),
        };
        if let Some(snapshot) = snapshot {
            append_file(&self.writer, &control, position, SNAPSHOT_PATH, &snapshot.encode_after(position.lsn, None))?;
        }
        Ok(())
    }

    /// Closes the epoch and ends PostgreSQL, whatever its state.
    pub async fn stop_server(&self) {
        tokio::join!(self.server.postmaster.terminate_processes(), self.writer.close_epoch());
    }
}

/// Appends a new version of a small file at `position`, and returns the position after it.
fn append_file(
    writer: &WalWriter,
    control: &ControlFile,
    position: LogPosition,
    path: &str,
    contents: &[u8],
) -> Result<LogPosition> {
    append_noop_record(writer, control, position, &encode_file_change(path, Some(contents))?)
}

fn append_noop_record(
    writer: &WalWriter,
    control: &ControlFile,
    position: LogPosition,
    main_data: &[u8],
) -> Result<LogPosition> {
    let (wal, end) = encode_noop_record(control, position, main_data);
    writer.append_wal(position.lsn, &wal)?;
    Ok(end)
}

fn encode_noop_record(control: &ControlFile, position: LogPosition, main_data: &[u8]) -> (Vec<u8>, LogPosition) {
    let mut encoder = WalEncoder::new(control.get_wal_identity(), position);
    let end = encoder.append_record(ResourceManager::XLOG, XLOG_NOOP, 0, main_data);
    (encoder.take_bytes(), end)
}

async fn start_server(
    factory: &ServerFactory,
    spec: &ServerSpec,
    writer: &WalWriter,
    prefetch: StatePrefetch,
    mut stopwatch: Stopwatch,
) -> Result<Server> {
    let ClusterClient { context, log, records, .. } = &*factory.cluster;
    let branch = spec.branch;
    let mut position = writer.get_start();
    let (mut state, route_policy) =
        tokio::try_join!(prefetch.fetch_state(position.lsn), RoutePolicy::load(records, branch))?;
    stopwatch.finish_phase("state");
    state.remove_move_targets();
    let snapshot = Snapshot::take_from(&factory.cluster, &mut state, branch, position).await?;
    let database = records.databases.wait_until(|cache| cache.get_record(&branch.get_database())).await;
    let LogPosition { lsn: first_lsn, commit_time: first_commit_time, .. } = position;
    let mut initial_wal = Vec::new();
    let incarnation = writer.get_incarnation();
    if let Some((wal, end)) =
        prepare_initial_wal(&context.metadata, branch, &database.settings, &mut state.cluster, position, incarnation)
            .await?
    {
        initial_wal = wal;
        position = end;
    }
    let (restoration_wal, position) = state.encode_restored_pages(position)?;
    initial_wal.extend(restoration_wal);
    let control = state.cluster.control.clone();
    let mut checkpoint_position = position;
    if let Some(snapshot) = &snapshot {
        let contents = snapshot.encode_after(position.lsn, Some(first_commit_time));
        let (wal, end) = encode_noop_record(&control, position, &encode_file_change(SNAPSHOT_PATH, Some(&contents))?);
        initial_wal.extend(wal);
        checkpoint_position = end;
    }
    let start = build_primary_start(&control, checkpoint_position)?;
    initial_wal.extend_from_slice(&start.wal);
    // A download can be repeated for long, and its attempts must not lengthen the log.
    if snapshot.is_none() {
        writer.append_wal(first_lsn, &initial_wal)?;
    }
    // Storage revalidates a database whose DROP did not commit when it ingests a shutdown checkpoint.
    let read_lsn = if state.has_interrupted_drop && snapshot.is_none() { start.end.lsn } else { position.lsn };
    let start_point =
        StartPoint { state, start_files: start.files, state_lsn: first_lsn, read_lsn, standby_kind: None };
    let prepared = factory.prepare_server(spec, start_point).await?;
    let login_check = StartLoginCheck::begin(records, branch, &prepared.directory)?;
    let mut _snapshot_guard = None;
    if let Some(snapshot) = &snapshot {
        match writer.run_without_server(snapshot.download_files(&context.objects, &prepared.get_unlogged_files())).await
        {
            Err(error) if error.kind != ErrorKind::Corruption => return Err(error),
            result => {
                _snapshot_guard = Some(spec.snapshot_lock.lock().await);
                writer.append_wal(first_lsn, &initial_wal)?;
                if result.is_err() {
                    append_noop_record(writer, &control, start.end, &encode_file_change(SNAPSHOT_PATH, None)?)?;
                }
                result.add_context(|| "the saved unlogged relations are damaged, so the next start empties them")?;
            }
        }
    }
    let start_postgres = async {
        stopwatch.finish_phase("files");
        route_policy.apply_to_server(&prepared.shared)?;
        prepared.shared.set_holds_workers(true)?;
        writer.attach_server(&prepared.shared, start.end).await?;
        let server = prepared.start_postgres(&[]).await?;
        tokio::select! {
            result = check_server_collations(records, branch, &server, Some(first_lsn)) => result,
            error = server.postmaster.wait_for_stopped_start() => Err(error),
        }?;
        server.shared.set_holds_workers(false).map(|()| server)
    };
    let server = start_postgres.await?;
    if snapshot.is_none() {
        server.report_emptied_relations().await?;
    }
    stopwatch.finish_phase("postgres");
    tokio::select! {
        result = prepare_for_clients(records, branch, &server, login_check) => result?,
        error = server.postmaster.wait_for_stopped_start() => {
            server.postmaster.terminate_processes().await;
            return Err(error);
        }
    }
    let committed = writer.get_committed_position();
    // The snapshot stays current if the time barrier has failed.
    if let Some(snapshot) = snapshot.filter(|_| committed.commit_time > first_commit_time) {
        let (log, objects) = (log.clone(), context.objects.clone());
        tokio::spawn(async move {
            // Until then, a recovery from the object store alone could end the log where the snapshot is current.
            log.wait_for_archive_backup(branch, committed.last_record_lsn).await?;
            snapshot.delete_objects(objects).await
        });
    }
    stopwatch.finish_phase("session");
    tracing::info!("started a primary:{stopwatch}");
    Ok(server)
}

/// Call it after a takeover of the log, before the server's address is published.
pub async fn prepare_for_clients(
    records: &Records,
    branch: BranchId,
    server: &Server,
    login_check: StartLoginCheck,
) -> Result<()> {
    // Stock recovery knows nothing of the epoch's time floor, so the WAL needs a stamp after it before any commit.
    let revocation = login_check.admit_clients(records, server);
    let (floor_result, revocation_result) = tokio::join!(server.admin.write_time_barrier(), revocation);
    if let Err(error) = floor_result {
        tracing::warn!(%error, "the time floor was not written to the WAL");
    }
    revocation_result?;
    if let Err(error) = apply_password_rotation(records, branch, &server.admin).await {
        tracing::warn!(%error, "the superuser keeps an earlier password until its first login at a gateway");
    }
    Ok(())
}
