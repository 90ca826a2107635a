//! Keeps a read replica serving, for as long as it is assigned.
//!
//! It follows swaps, failovers and restarts of the primary. Whenever it cannot, it starts again at the log's head.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_compute_shared::SharedServer;
use branchline_metadata::records::{ComputeState, Replica};
use branchline_postgres_format::ServerParameters;
use branchline_rpc::calls::agent::{GetReplicaStatus, ReplicaStatus};
use branchline_types::{Error, Result, Timestamp};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::maintenance::{Restarts, advance_reader_pin, leave_first_page};
use super::server::Standby;
use super::writer_streams::WriterStreams;
use crate::blocking::run_blocking;
use crate::dependencies::check_server_collations;
use crate::duties::follow_access_rules;
use crate::monitor::{follow_settings, wait_for_hang};
use crate::owner_role::wait_for_stale_login;
use crate::server::Server;
use crate::server_factory::{ServerFactory, ServerSpec, StandbyKind};
use crate::status::StatusPublisher;

/// The primary prunes rows about this much later than without replicas.
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that cannot report its `xmin` for this long restarts, because it would delay vacuum without a bound.
const FEEDBACK_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the feedback and the number of clients. Later snapshots have at least the query's own `xmin`. The filter bounds
/// the primary's bloat: replay cancels an older snapshot when it removes a row that the snapshot could see.
const ACTIVITY_SQL: &str = "SELECT json_build_array(
        min(own_xmin) - greatest(0, max(age(backend_xmin) - age(own_xid)) FILTER (
            WHERE age(backend_xmin) < 100000000 AND coalesce(xact_start, backend_start) > now() - interval '1 hour')),
        count(client_addr))
    FROM pg_stat_get_activity(NULL), pg_snapshot_xmin(pg_current_snapshot()) AS full_xid,
        LATERAL (SELECT full_xid::text::bigint, xid(full_xid)) AS own (own_xmin, own_xid)";

/// Lists the settings in the order of `list_limits`.
const LIMITS_SQL: &str = "SELECT to_json(ARRAY(SELECT current_setting(name)::int FROM unnest(ARRAY['max_connections',
    'max_worker_processes', 'max_wal_senders', 'max_prepared_transactions', 'max_locks_per_transaction']) AS name))";

/// Replay pauses where the primary raises one of these above the replica's own.
fn list_limits(parameters: &ServerParameters) -> [u32; 5] {
    [
        parameters.max_connections,
        parameters.max_worker_processes,
        parameters.max_wal_senders,
        parameters.max_prepared_transactions,
        parameters.max_locks_per_transaction,
    ]
}

/// What the handler of `GetReplicaStatus` needs from a replica that serves.
#[derive(Default)]
pub struct ReplicaProbe(Mutex<Option<(Arc<SharedServer>, ReplicaStatus)>>);

impl ReplicaProbe {
    pub async fn measure_status(&self) -> Result<ReplicaStatus> {
        let (server, status) = self.0.lock().clone().ok_or_else(|| Error::unavailable("no replica is serving"))?;
        Ok(ReplicaStatus { wait: measure_wait(server, GetReplicaStatus::WAIT_TIMEOUT).await?, ..status })
    }

    pub fn clear_status(&self) {
        *self.0.lock() = None;
    }
}

/// Waits as a client's request does. Returns `None` after `wait_timeout`.
async fn measure_wait(server: Arc<SharedServer>, wait_timeout: Duration) -> Result<Option<Duration>> {
    run_blocking(move || {
        let (rounds, start_time) = (server.get_read_rounds(), Instant::now());
        let is_admitted = rounds.wait_for_admission(rounds.join_round(), || start_time.elapsed() >= wait_timeout);
        Ok(is_admitted.then(|| start_time.elapsed()))
    })
    .await
}

pub struct ReadReplica<'a> {
    pub factory: &'a ServerFactory,
    pub spec: &'a ServerSpec,
    pub replica: &'a Replica,
    pub probe: &'a ReplicaProbe,
    pub status: &'a StatusPublisher,
}

impl ReadReplica<'_> {
    /// Keeps the running server in `slot`, from which a failover takes it after cancelling this call.
    pub async fn maintain_server(&self, slot: &mut Option<Standby>) -> Infallible {
        let kind = StandbyKind::Replica { cache_bytes: self.replica.cache_bytes };
        let mut restarts = Restarts::new(self.factory, self.spec, kind, self.status);
        loop {
            let Err(reason) = self.serve_clients(restarts.start_server(slot).await).await;
            self.probe.clear_status();
            restarts.stop_server(slot, reason).await;
        }
    }

    /// Returns the reason for a restart.
    async fn serve_clients(&self, standby: &Standby) -> Result<Infallible> {
        let (cluster, branch, server) = (&self.factory.cluster, self.spec.branch, &standby.server);
        let records = &cluster.records;
        let activity = watch::Sender::new(None);
        tokio::select! {
            result = self.follow_writers(standby, activity.subscribe()) => result,
            result = poll_activity(server, &activity) => result,
            error = standby.wait_for_failure() => Err(error),
            error = wait_for_hang(server, self.status) => Err(error),
            error = crate::failed_disk::wait_for_failed_disk(cluster, server) => Err(error),
            error = server.postmaster.wait_for_stop_signal() => Err(error),
            error = follow_access_rules(&records.databases, branch, &server.shared) => Err(error),
            // The primary revokes the login, and only the end of this server ends its sessions here.
            () = wait_for_stale_login(records, branch, server) => Err(Error::unavailable("a token was revoked")),
            (never, ..) = async { tokio::join!(
                advance_reader_pin(&records.metadata, self.spec, standby),
                follow_settings(&records.databases, branch, server),
                leave_first_page(cluster, branch, standby),
            ) } => match never {},
        }
    }

    async fn follow_writers(
        &self,
        standby: &Standby,
        mut activity: watch::Receiver<Option<Activity>>,
    ) -> Result<Infallible> {
        let (cluster, branch, server) = (&self.factory.cluster, self.spec.branch, &standby.server);
        let mut checked_revision = None;
        let own_limits: [u32; 5] = server.admin.query_shared_session(LIMITS_SQL).await?;
        activity.changed().await.expect("the caller holds the sender");
        let get_activity = || activity.borrow().expect("the first poll has ended");
        let credential = cluster.context.issue_node_credential();
        // Each stream begins with the feedback, so the primary has it before the first client is admitted.
        let mut streams = WriterStreams::new(standby, self.spec.compute.id, credential, get_activity().xmin);
        let mut is_serving = false;
        loop {
            let Activity { xmin, client_count } = get_activity();
            streams.set_xmin(xmin);
            streams.update_streams(&cluster.records, branch)?;
            let requirements = cluster.records.branches.get_record(&branch);
            let requirements = requirements.and_then(|record| cluster.records.dependencies.find_requirements(&record));
            let revision = requirements.map(|record| record.revision);
            if std::mem::replace(&mut checked_revision, revision) != revision {
                check_server_collations(&cluster.records, branch, server, None).await?;
            }
            let is_current = measure_wait(server.shared.clone(), CHECK_INTERVAL).await?.is_some();
            let read_index = streams.get_latest_read_index();
            standby.observe_head(read_index);
            self.check_server(standby, own_limits)?;
            server.poll_huge_pages(read_index.0.saturating_sub(standby.start_lsn.0));
            if standby.feed.take_configuration_change() {
                server.postmaster.send_signal(Signal::HUP);
            }
            if is_serving || is_current {
                let lag_bytes = read_index.0.saturating_sub(server.shared.get_committed_lsn().0);
                let status = ReplicaStatus { lag_bytes, wait: None, client_count };
                *self.probe.0.lock() = Some((server.shared.clone(), status));
            }
            if is_current && !std::mem::replace(&mut is_serving, true) {
                tracing::info!(address = server.address, pid = server.postmaster.get_pid(), "the replica is serving");
                self.status.set_state(ComputeState::Replica {
                    address: server.address.clone(),
                    pid: server.postmaster.get_pid(),
                    started_at: Timestamp::now(),
                    postgres_version: server.admin.get_server_version(),
                });
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    fn check_server(&self, standby: &Standby, own_limits: [u32; 5]) -> Result<()> {
        let primary_limits = list_limits(&standby.feed.get_progress().primary_parameters);
        Err(Error::unavailable(if std::iter::zip(primary_limits, own_limits).any(|(primary, own)| primary > own) {
            "the primary has raised a limit, such as max_connections"
        } else if self.factory.cluster.log.get_incarnation(self.spec.branch) != standby.incarnation {
            "a forced recovery has changed the log"
        } else if standby.has_fallen_behind() {
            "replay has fallen behind"
        } else {
            return Ok(());
        }))
    }
}

#[derive(Clone, Copy, serde::Deserialize)]
struct Activity {
    xmin: u64,
    client_count: usize,
}

async fn poll_activity(server: &Server, activity: &watch::Sender<Option<Activity>>) -> Result<Infallible> {
    loop {
        let query = async {
            loop {
                match server.admin.query_shared_session(ACTIVITY_SQL).await {
                    Ok(result) => return result,
                    // Replay can cancel the query.
                    Err(error) => tracing::debug!(%error, "the replica's xmin is unknown"),
                }
                sleep(FEEDBACK_INTERVAL).await;
            }
        };
        let build_error =
            |_| Error::unavailable(format!("the server has not reported its xmin in {FEEDBACK_TIMEOUT:?}"));
        activity.send_replace(Some(timeout(FEEDBACK_TIMEOUT, query).await.map_err(build_error)?));
        sleep(FEEDBACK_INTERVAL).await;
    }
}
