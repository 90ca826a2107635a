//! The successor's side of a switch.

use std::sync::OnceLock;
use std::time::Duration;

use branchline_metadata::records::{ComputeRecord, ComputeSpec, ReaderPinRecord};
use branchline_rpc::calls::agent::PromoteStandby;
use branchline_rpc::calls::swap_timeouts::{BUSY_PROMOTION_TIMEOUT, PROMOTION_TIMEOUT};
use branchline_types::{BranchId, Error, LogPosition, Result};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::feed::{WalFeed, WalTail};
use super::server::Standby;
use crate::blocking::run_blocking;
use crate::handover::ServerHandover;
use crate::primary::Primary;
use crate::processes::{is_stopped, list_child_pids, read_process_file};
use crate::records::Records;
use crate::role::Assignment;
use crate::server::Server;
use crate::slots::install_slots;
use crate::stopwatch::Stopwatch;
use crate::writer::WalWriter;

const RECORDING_RETRY_DELAY: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Standby {
    /// Continues the log at the handover's end, and makes PostgreSQL a primary there.
    pub async fn promote_server(self, call: PromoteStandby) -> Result<Primary> {
        let handover = ServerHandover::decode_message(&call.handover)?;
        let Self { server, feed, writer, session, .. } = self;
        let mut stopwatch = Stopwatch::start();
        let end = handover.log.get_end();
        feed.finish_with(WalTail { end_lsn: end.lsn, bytes: handover.wal_tail });
        // The request for the first lease travels during the promotion.
        let writer = writer.accept_handover(handover.log)?;
        let promote_postgres = async {
            server.shared.get_lock_transfers().expect_transfers(call.report.lock_transfer_count);
            server.shared.inherit_route_state(handover.routes)?;
            server.shared.get_granted_catalog_lease().set_state(handover.catalog);
            end_recovery(&server, &feed, &writer, &session, end, &mut stopwatch).await
        };
        let result = tokio::select! {
            result = promote_postgres => result,
            error = wait_for_promotion_timeout(server.postmaster.get_pid()) => Err(error),
            error = server.postmaster.wait_for_failure() => Err(error),
            error = server.postmaster.wait_for_stop_signal() => Err(error),
            error = writer.wait_for_failure() => Err(error),
        };
        if let Err(error) = result {
            writer.close_epoch().await;
            return Err(error);
        }
        tracing::info!("promoted the standby:{stopwatch}");
        Ok(Primary { server, writer, switch_report: Some(call.report), reader_pids: OnceLock::new() })
    }
}

/// A wait for a core, a disk or storage is no hang. The old server's restart would need them too, and empties unlogged relations.
async fn wait_for_promotion_timeout(postmaster_pid: u32) -> Error {
    let is_startup_process =
        |pid: &u32| read_process_file(*pid, "cmdline").split([' ', '\0']).any(|word| word == "startup");
    let (start_time, mut stopped_duration) = (Instant::now(), Duration::ZERO);
    while stopped_duration < PROMOTION_TIMEOUT && start_time.elapsed() < BUSY_PROMOTION_TIMEOUT {
        sleep(POLL_INTERVAL).await;
        let startup_pid = list_child_pids(postmaster_pid).into_iter().find(is_startup_process);
        if startup_pid.is_some_and(is_stopped) {
            stopped_duration += POLL_INTERVAL;
        }
    }
    Error::unavailable(format!("the promotion took over {:.1?}", start_time.elapsed()))
}

/// Returns once `server` has replayed the log up to its `end`, and accepts writes through `writer`.
pub(super) async fn end_recovery(
    server: &Server,
    feed: &WalFeed,
    writer: &WalWriter,
    session: &tokio_postgres::Client,
    end: LogPosition,
    stopwatch: &mut Stopwatch,
) -> Result<()> {
    feed.wait_for_replay(end.lsn).await?;
    stopwatch.finish_phase("replay");
    let progress = feed.get_progress();
    if progress.replay_lsn != end.lsn {
        return Err(Error::fenced(format!("replay is at {}, past the end {}", progress.replay_lsn, end.lsn)));
    }
    install_slots(&server.directory, &server.admin, session).await?;
    if progress.has_new_configuration {
        server.postmaster.send_signal(Signal::HUP);
    }
    server.directory.write_file("promote", b"")?;
    server.postmaster.send_signal(Signal::USR1);
    writer.attach_server(&server.shared, end).await?;
    let shared = server.shared.clone();
    run_blocking(move || shared.wait_for_end_of_recovery(|| false)).await?;
    stopwatch.finish_phase("recovery_end");
    let shared = server.shared.clone();
    run_blocking(move || shared.wait_for_lease(BUSY_PROMOTION_TIMEOUT, || false)).await?;
    stopwatch.finish_phase("lease");
    Ok(())
}

/// Returns once etcd names `spec` as the primary, or no longer as the replacement. The server keeps serving meanwhile,
/// also through an outage of etcd.
pub async fn record_promotion(records: &Records, branch: BranchId, spec: &ComputeSpec, writer: &WalWriter) {
    let metadata = &records.metadata;
    let commit_record = || async {
        let record = metadata.get_record::<ComputeRecord>(&branch).await?;
        if Assignment::from_record(record.as_deref(), spec.id) != Assignment::Standby {
            return Ok(true);
        }
        let mut transaction = spec.build_promotion(metadata, branch).await?.require_current(&branch, record.as_ref());
        if let Some(record) = &record
            && let Some(replacement) = record.get_replacement()
        {
            transaction = transaction.put_record(&record.describe_swap(&records.branches, spec, &replacement.cause));
        }
        // A handover can arrive after the predecessor has restarted, and must not displace it then.
        writer.commit_while_open(transaction.delete_record::<ReaderPinRecord>(&(branch, spec.id))).await
    };
    while commit_record().await != Ok(true) {
        sleep(RECORDING_RETRY_DELAY).await;
    }
}
