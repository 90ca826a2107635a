//! Promotion of a standing standby after its primary's failure.
//!
//! It takes over the log exactly as a start does, and so finds every acknowledged commit and waits out the lease. Only
//! the source of the state at the log's end differs: replay instead of the page servers. After any error the compute
//! starts a server in the ordinary way.

use std::sync::OnceLock;

use branchline_log::LogClient;
use branchline_metadata::records::{
    ComputeRecord, ComputeSpec, ComputeStatusRecord, DatabaseRecord, EventKind, EventRecord, NodeRole,
};
use branchline_rpc::calls::swap_timeouts::PROMOTION_TIMEOUT;
use branchline_types::{BranchId, ComputeId, Error, Result};
use bytes::Bytes;
use rustix::process::Signal;
use tokio::time::timeout;

use super::feed::{INTERRUPTED_DROP_SQL, WalTail};
use super::promotion::end_recovery;
use super::server::Standby;
use crate::admin::query_json;
use crate::dependencies::check_server_collations;
use crate::duties::RoutePolicy;
use crate::owner_role::StartLoginCheck;
use crate::pending_settings::list_pending_settings;
use crate::primary::{Primary, prepare_for_clients};
use crate::records::Records;
use crate::server_factory::StandbyKind;
use crate::settings::write_login_rules;
use crate::stopwatch::Stopwatch;
use crate::writer::WalWriter;

impl Standby {
    /// etcd must name `compute` as the primary.
    pub async fn take_over_log(
        self,
        log: &LogClient,
        records: &Records,
        branch: BranchId,
        compute: ComputeId,
    ) -> Result<Primary> {
        let mut stopwatch = Stopwatch::start();
        tracing::debug!(target: "swap_step", step = "failover_takeover");
        let writer = WalWriter::open(log, branch, compute).await?;
        stopwatch.finish_phase("epoch");
        let Self { server, feed, .. } = &self;
        let end = writer.get_start();
        feed.finish_with(WalTail { end_lsn: end.lsn, bytes: Bytes::new() });
        let promote_postgres = async {
            // Replay can have applied discarded WAL, and only an ordinary start begins an incarnation.
            let incarnation = writer.get_incarnation();
            if incarnation != self.incarnation || incarnation.starts_at(end.lsn) {
                return Err(Error::unavailable(format!(
                    "a forced recovery ended the log at {}",
                    incarnation.start_lsn
                )));
            }
            // This host's cache of the settings can be behind that of the failed primary's host.
            let database_id = branch.get_database();
            let load_database = records.metadata.get_required::<DatabaseRecord>(&database_id);
            let (policy, database, ()) =
                tokio::try_join!(RoutePolicy::load(records, branch), load_database, feed.wait_for_replay(end.lsn))?;
            policy.apply_to_server(&server.shared)?;
            server.reload_settings(&database.settings)?;
            // Replay can have ended the session that the standby opened at its start.
            let session = server.admin.open_session().await?;
            if query_json(&session, INTERRUPTED_DROP_SQL).await? || !self.has_left_first_page() {
                return Err(Error::unavailable("the log ends in a DROP DATABASE, or in the standby's first WAL page"));
            }
            let lacks_timeline = self.kind != StandbyKind::Standing && server.wal_service.has_archiver();
            if lacks_timeline || feed.get_progress().has_unlogged_snapshot {
                return Err(Error::unavailable("a replica has no timeline for an archiver, and no unlogged relations"));
            }
            // A replica outlives the swaps that apply such settings, and could turn archiving or commit timestamps off.
            if let Some(setting) = list_pending_settings(&session).await?.iter().find(|setting| !setting.is_managed) {
                return Err(Error::unavailable(format!("only a new server gets the current {}", setting.name)));
            }
            check_server_collations(records, branch, server, Some(end.lsn)).await?;
            tracing::debug!(target: "swap_step", step = "failover_promotion");
            end_recovery(server, feed, &writer, &session, end, &mut stopwatch).await?;
            server.report_emptied_relations().await?;
            let login_check = StartLoginCheck::begin(records, branch, &server.directory)?;
            prepare_for_clients(records, branch, server, login_check).await?;
            write_login_rules(&server.directory, true)?;
            // The postmaster handles a pending reload before it accepts another connection.
            server.postmaster.send_signal(Signal::HUP);
            Ok(())
        };
        let build_error = |_| Error::unavailable(format!("the promotion took over {PROMOTION_TIMEOUT:?}"));
        let result = tokio::select! {
            result = timeout(PROMOTION_TIMEOUT, promote_postgres) => result.map_err(build_error).flatten(),
            error = server.postmaster.wait_for_failure() => Err(error),
            error = writer.wait_for_failure() => Err(error),
        };
        if let Err(error) = result {
            tokio::join!(self.stop_server(), writer.close_epoch());
            return Err(error);
        }
        stopwatch.finish_phase("session");
        tracing::info!("failed over to the standby:{stopwatch}");
        Ok(Primary { server: self.server, writer, switch_report: None, reader_pids: OnceLock::new() })
    }
}

/// Makes a ready standby the primary in place of `primary`, whose server has crashed and would restart with a cold
/// cache. Returns whether it did.
pub async fn assign_ready_standby(
    records: &Records,
    branch: BranchId,
    primary: ComputeId,
    cause: &str,
) -> Result<bool> {
    let is_current = |record: &ComputeRecord| record.get_primary().id == primary && record.get_replacement().is_none();
    let Some(record) = records.assignments.get_record(&branch).filter(|record| is_current(record)) else {
        return Ok(false);
    };
    let Some(standby) = record.get_standby() else { return Ok(false) };
    let metadata = &records.metadata;
    let node = records.nodes.get_record(&standby.node);
    let status = metadata.get_record::<ComputeStatusRecord>(&(branch, standby.id)).await?;
    if !node.is_some_and(|node| node.is_eligible_for(NodeRole::ComputeAgent))
        || !status.is_some_and(|status| status.state.get_ready_standby_pid().is_some() && !status.is_faulty())
    {
        return Ok(false);
    }
    let get_mismatch = |spec: &ComputeSpec| {
        Some(records.dependencies.get_mismatch(&*records.branches.get_record(&branch)?, &spec.node))
    };
    if get_mismatch(standby) > get_mismatch(record.get_primary()) {
        return Ok(false);
    }
    let promotion = standby.build_promotion(metadata, branch).await?.require_unchanged(&record);
    let description = record.get_primary().describe_replacement(standby);
    let event = EventRecord::new(&records.branches, branch, EventKind::Failover, description, cause);
    Ok(metadata.commit_transaction(promotion.put_record(&event)).await?.is_some())
}
