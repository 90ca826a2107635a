//! The two passes of a move of `writes`.
//!
//! The first runs before the route changes. It finds most reasons for a refusal at no cost to clients, searches the
//! history, and reads the endpoint's earlier branches. The second runs after the source is fenced and while gateways
//! hold the endpoint's requests, so it sees every value that the source has committed, before the target issues any.

use std::fmt::Display;
use std::time::Duration;

use branchline_metadata::records::{
    BranchRecord, DatabaseRecord, EndpointRecord, PendingTransfer, ShardMapRecord, SlotPinRecord, Transfer,
    TransferReport,
};
use branchline_rpc::calls::endpoint_state::{DropLogicalSlots, WriteState};
use branchline_types::{BranchId, Error, ErrorKind, Result, ResultExt};
use futures::future::try_join_all;

use super::archiving::prepare_archiver;
use super::logins::{check_role_matches, transfer_logins};
use super::reader::{BranchReader, call_server};
use super::sequences::{SequenceTransfer, read_target_sequences, read_write_state};
use crate::controller::Controller;
use crate::preconditions::Preconditions;

/// Bounds the second pass, during which the endpoint serves nothing.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(20);
/// Extends that bound if the second pass of a forced move has failed.
const SLOT_DROP_TIMEOUT: Duration = Duration::from_secs(5);
/// Extends that bound after a second pass that has succeeded.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_NAMED_TRANSACTIONS: usize = 50;
const MAX_NAMED_SEQUENCES: usize = 1000;
const FORCE_HINT: &str = "cannot carry over the logins and sequences (--force moves the endpoint anyway)";

fn describe_prepared_transactions(state: &WriteState) -> Option<String> {
    let names = &state.prepared_transactions;
    let listed_names = names[..names.len().min(MAX_NAMED_TRANSACTIONS)].join(", ");
    (!names.is_empty()).then(|| format!("prepared transactions ({} in all): {listed_names}", names.len()))
}

fn check_prepared_transactions(state: &WriteState) -> Result<()> {
    let Some(description) = describe_prepared_transactions(state) else { return Ok(()) };
    Err(Error::refused(format!(
        "moving the endpoint would strand {description}; commit them or roll them back first, with their coordinator \
         paused if it keeps preparing more, or pass --force"
    )))
}

/// Refuses a move that needs `--force`. Both passes call it, because `state` can change between them.
async fn check_source_state(
    source: &BranchReader<'_>,
    state: &WriteState,
    transfer: &PendingTransfer,
    target: BranchId,
) -> Result<()> {
    if !transfer.is_forced {
        check_prepared_transactions(state)?;
        if transfer.copies_logins {
            check_role_matches(source, target, &state.logins).await?;
        }
    }
    Ok(())
}

/// Refuses a move away from `source` that would strand prepared transactions.
pub async fn check_source(controller: &Controller, database: &DatabaseRecord, source: BranchId) -> Result<()> {
    let state = read_write_state(&BranchReader { controller, database, branch: source }).await;
    check_prepared_transactions(&state.add_context(|| FORCE_HINT)?)
}

/// The database's settings worked when they were set, so the target's host lacks something, such as a library. A fatal
/// `ALTER SYSTEM` value is part of the branch's history, and must not prevent its restore.
async fn check_target_settings(controller: &Controller, database: &DatabaseRecord, target: BranchId) -> Result<()> {
    let server = crate::computes::ensure_production_server(controller, target).await?;
    let mut names = server.missing_settings;
    names.retain(|name| database.settings.contains_key(name));
    if names.is_empty() {
        return Ok(());
    }
    Err(Error::refused(format!(
        "the branch's server on {} could start only without {}; see `branchline logs`, correct the host or the setting and \
        swap the branch, or pass --force",
        server.node,
        names.join(", ")
    )))
}

/// Runs the first pass, and stores in `transfer` what the second needs from it. `endpoint` has not changed yet.
pub async fn prepare_transfer(
    controller: &Controller,
    database: &DatabaseRecord,
    endpoint: &EndpointRecord,
    transfer: &mut PendingTransfer,
    target: BranchId,
    preconditions: &Preconditions,
) -> Result<()> {
    if !transfer.is_forced {
        check_target_settings(controller, database, target).await?;
    }
    transfer.warning = prepare_archiver(controller, transfer.source, target, transfer.is_forced).await?;
    let reader = BranchReader { controller, database, branch: transfer.source };
    let preparation = async {
        transfer.searched_lsn = Some(controller.log.get_head(transfer.source).await.add_context(|| FORCE_HINT)?.lsn);
        let state = read_write_state(&reader).await.add_context(|| FORCE_HINT)?;
        check_source_state(&reader, &state, transfer, target).await?;
        carry_over_history(&reader, state, endpoint, transfer.is_forced, target, preconditions)
            .await
            .add_context(|| FORCE_HINT)
    };
    match preparation.await {
        Err(error) if transfer.is_forced => {
            tracing::warn!(%error, "a forced move of an endpoint continues");
            let reason = error.message.trim_start_matches(FORCE_HINT).trim_start_matches(": ");
            transfer.warning = join_warnings([transfer.warning.take(), Some(describe_sequence_error(reason))]);
            Ok(())
        }
        result => result,
    }
}

fn join_warnings(warnings: impl IntoIterator<Item = Option<String>>) -> Option<String> {
    warnings.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
}

fn describe_sequence_error(reason: impl Display) -> String {
    format!("sequences may issue values again: {reason}")
}

/// Changes nothing if a position is unknown, unless the move is forced.
async fn carry_over_history(
    source: &BranchReader<'_>,
    state: WriteState,
    endpoint: &EndpointRecord,
    is_forced: bool,
    target: BranchId,
    preconditions: &Preconditions,
) -> Result<()> {
    let target_sequences = read_target_sequences(source.controller, target).await?;
    let mut sequences = SequenceTransfer::new(source, target, &target_sequences, is_forced);
    sequences.add_source(source.branch, state.sequences, state.is_temporary, None).await;
    sequences.add_earlier_sources(endpoint).await?;
    // A branch that the endpoint has left has issued no value since.
    let was_production = endpoint.read_only_branches.contains(&target);
    let initial_sequences = if was_production { None } else { sequences.read_initial_sequences(source.branch).await };
    let follows_cycle = |key| {
        was_production
            || initial_sequences
                .as_ref()
                .is_some_and(|initial| initial.get_position(key) == target_sequences.get_position(key))
    };
    if is_forced || sequences.first_error.is_none() {
        sequences.advance_target(follows_cycle, preconditions).await?;
    }
    sequences.first_error.map_or(Ok(()), Err)
}

/// Drops the target's logical slots whose names a later target of the endpoint has too. Their consumers would resume them
/// at an LSN of that branch, and skip the commits before it. `names` are those that the source's server has reported.
///
/// An earlier release recorded no names, in a pin or for a purged branch. Any slot can then be stale, so all are dropped.
async fn drop_stale_slots(
    controller: &Controller,
    transfer: &PendingTransfer,
    target: BranchId,
    mut names: Vec<String>,
    preconditions: &Preconditions,
) -> Result<()> {
    // On a branch that was never the target, every slot was created for this move.
    if !transfer.previous_read_only_branches.contains(&target) {
        return Ok(());
    }
    let later_branches = transfer.previous_read_only_branches.iter().skip_while(|branch| **branch != target).skip(1);
    let mut has_all_names = true;
    for branch in later_branches.chain([&transfer.source]) {
        // A purge writes the pin, so the pin is read second.
        let is_purged = controller.metadata.get_record::<BranchRecord>(branch).await?.is_none();
        let pin = controller.metadata.get_record::<SlotPinRecord>(branch).await?;
        has_all_names &= pin.as_ref().map_or(!is_purged, |pin| pin.logical_slots.is_some());
        names.extend(pin.and_then(|pin| pin.value.logical_slots).unwrap_or_default());
    }
    if has_all_names && names.is_empty() {
        return Ok(());
    }
    let names = has_all_names.then_some(names);
    call_server(controller, target, &preconditions.wrap_call(DropLogicalSlots { branch: target, names })).await
}

/// Returns `Unavailable` if only this controller is cut off from a node of `branches`. Another one then decides the outcome.
async fn check_own_links(controller: &Controller, branches: [BranchId; 2]) -> Result<()> {
    let servers = branches.iter().filter_map(|branch| controller.computes.get_record(branch));
    let mut nodes: Vec<_> = servers.map(|compute| compute.get_primary().node.clone()).collect();
    let shard_map = controller.metadata.get_required::<ShardMapRecord>(&branches[0].get_database()).await?;
    nodes.extend(shard_map.shards.first().map(|shard| shard.node.clone()));
    try_join_all(nodes.iter().map(|node| crate::observer::check_own_link(controller, node))).await.map(drop)
}

/// The metadata backup must not have the move without the logins and sequences, which are ordinary WAL of `target`. A log
/// that cannot be archived does not stop production.
async fn archive_transfer(controller: &Controller, target: BranchId, mut report: TransferReport) -> TransferReport {
    let archival = async { controller.log.archive_wal_up_to(target, controller.log.get_head(target).await?.lsn).await };
    if let Err(error) = tokio::time::timeout(ARCHIVE_TIMEOUT, archival).await.map_err(Error::unavailable).flatten() {
        let warning = format!(
            "the logins and sequences have not reached the object store yet, so a recovery from it alone would undo them: {error}"
        );
        report.warning = join_warnings([report.warning, Some(warning)]);
    }
    report
}

/// Returns the endpoint's next `transfer`, which is not `Pending`. `fence_result` tells whether the source is fenced.
///
/// Several controllers can run it at once, so `preconditions` must fail once one of them has recorded its result.
pub async fn complete_transfer(
    controller: &Controller,
    transfer: &PendingTransfer,
    endpoint: &EndpointRecord,
    fence_result: &Result<()>,
    preconditions: &Preconditions,
) -> Result<Option<Transfer>> {
    let target = endpoint.branch;
    // The fence ends before the deadline only if every open transaction has finished.
    let has_timed_out = endpoint.commit_deadline.is_some_and(|deadline| controller.clock.get_time() >= deadline);
    let database = controller.metadata.get_required::<DatabaseRecord>(&target.get_database()).await?;
    let copy_state = async {
        fence_result.clone()?;
        let reader = BranchReader { controller, database: &database, branch: transfer.source };
        let (state, target_sequences) =
            tokio::join!(read_write_state(&reader), read_target_sequences(controller, target));
        let state = state?;
        if let Err(error) = check_source_state(&reader, &state, transfer, target).await {
            if error.kind != ErrorKind::Refused {
                return Err(error);
            }
            return Ok(Some(Transfer::Reverted(match has_timed_out {
                true => {
                    error.report_change("transactions that outlasted --timeout may have failed with SQLSTATE 40001")
                }
                false => error,
            })));
        }
        let stranded = describe_prepared_transactions(&state).map(|names| format!("the previous branch keeps {names}"));
        let mut unmatched_sequences = Vec::new();
        let advance_result = async {
            let target_sequences = target_sequences?;
            let mut sequences = SequenceTransfer::new(&reader, target, &target_sequences, transfer.is_forced);
            unmatched_sequences =
                sequences.add_source(transfer.source, state.sequences, state.is_temporary, transfer.searched_lsn).await;
            sequences.advance_target(|_| false, preconditions).await?;
            sequences.first_error.map_or(Ok(()), Err)
        };
        let sequence_warning = match advance_result.await {
            Ok(()) => None,
            Err(error) if transfer.is_forced => Some(describe_sequence_error(error)),
            Err(error) => return Err(error),
        };
        drop_stale_slots(controller, transfer, target, state.logical_slots, preconditions).await?;
        // The logins go last, because `reads` may point to the target, and a reverted move must not change its logins.
        transfer_logins(&reader, target, transfer.copies_logins.then_some(state.logins), preconditions).await?;
        let warning = join_warnings([stranded, transfer.warning.clone(), sequence_warning]);
        let unmatched_sequence_count = unmatched_sequences.len();
        unmatched_sequences.truncate(MAX_NAMED_SEQUENCES);
        Ok(Some(Transfer::Completed(TransferReport { warning, unmatched_sequences, unmatched_sequence_count })))
    };
    let result: Result<_> =
        tokio::time::timeout(COMPLETION_TIMEOUT, copy_state).await.map_err(Error::unavailable).flatten();
    let error = match result {
        Ok(Some(Transfer::Completed(report))) => {
            return Ok(Some(Transfer::Completed(archive_transfer(controller, target, report).await)));
        }
        Ok(outcome) => return Ok(outcome),
        Err(error) => error,
    };
    check_own_links(controller, [transfer.source, target]).await?;
    if !transfer.is_forced {
        return Ok(Some(Transfer::Reverted(Error::internal(format!("{FORCE_HINT}: {error}")))));
    }
    let mut warning = format!("the logins and sequences were not carried over: {error}");
    let slot_drop = drop_stale_slots(controller, transfer, target, Vec::new(), preconditions);
    if let Err(error) = tokio::time::timeout(SLOT_DROP_TIMEOUT, slot_drop).await.map_err(Error::unavailable).flatten() {
        warning += &format!("; a logical slot's consumer that has followed another branch may skip commits: {error}");
    }
    let warning = join_warnings([Some(warning), transfer.warning.clone()]);
    Ok(Some(Transfer::Completed(TransferReport { warning, ..Default::default() })))
}
