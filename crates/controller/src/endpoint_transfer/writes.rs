//! The two passes of a move of `writes`.
//!
//! The first runs before the route changes. It finds most reasons for a refusal at no cost to clients, and loads the
//! pages that the second needs. The second runs after the source is fenced and while gateways hold the endpoint's
//! requests, so it sees every value that the source has committed, before the target issues any.

use std::time::Duration;

use branchline_metadata::records::{DatabaseRecord, PendingTransfer, Transfer};
use branchline_rpc::calls::endpoint_state::{AdvanceSequences, ReadWriteState, WriteState};
use branchline_types::{BranchId, Error, Result, ResultExt};

use super::logins::transfer_logins;
use super::reader::{BranchReader, call_server};
use super::replaced_sequences::advance_replaced_sequences;
use crate::controller::Controller;
use crate::preconditions::Preconditions;

/// The source reads a page for each sequence, and opens a session in each database.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Bounds the second pass, during which the endpoint serves nothing.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_NAMED_TRANSACTIONS: usize = 50;
const FORCE_HINT: &str = "cannot carry over the logins and sequences (--force moves the endpoint anyway)";

async fn read_source(reader: &BranchReader<'_>) -> Result<WriteState> {
    reader.read_head(HEDGE_DELAY, |branch| ReadWriteState { branch }).await
}

fn describe_prepared_transactions(state: &WriteState) -> Option<String> {
    let names = &state.prepared_transactions;
    let listed_names = names[..names.len().min(MAX_NAMED_TRANSACTIONS)].join(", ");
    (!names.is_empty()).then(|| format!("prepared transactions ({} in all): {listed_names}", names.len()))
}

fn check_prepared_transactions(state: &WriteState) -> Result<()> {
    let Some(description) = describe_prepared_transactions(state) else { return Ok(()) };
    Err(Error::refused(format!(
        "moving the endpoint would strand {description}; commit them or roll them back first, or pass --force"
    )))
}

/// Refuses a move away from `source` that would strand prepared transactions.
pub async fn check_source(controller: &Controller, database: &DatabaseRecord, source: BranchId) -> Result<()> {
    let state = read_source(&BranchReader { controller, database, branch: source }).await;
    check_prepared_transactions(&state.add_context(|| FORCE_HINT)?)
}

pub async fn prepare_transfer(
    controller: &Controller,
    database: &DatabaseRecord,
    transfer: &PendingTransfer,
    target: BranchId,
    preconditions: &Preconditions,
) -> Result<()> {
    let reader = BranchReader { controller, database, branch: transfer.source };
    let preparation = async {
        let state = read_source(&reader).await.add_context(|| FORCE_HINT)?;
        if !transfer.is_forced {
            check_prepared_transactions(&state)?;
        }
        advance_replaced_sequences(&reader, &state.sequences, target, preconditions).await.add_context(|| FORCE_HINT)
    };
    match preparation.await {
        Err(error) if transfer.is_forced => {
            tracing::warn!(%error, "a forced move of an endpoint continues");
            Ok(())
        }
        result => result,
    }
}

/// Returns the endpoint's next `transfer`, which is not `Pending`. `fence_result` tells whether the source is fenced.
///
/// Several controllers can run it at once, so `preconditions` must fail once one of them has recorded its result.
pub async fn complete_transfer(
    controller: &Controller,
    transfer: &PendingTransfer,
    target: BranchId,
    fence_result: &Result<()>,
    preconditions: &Preconditions,
) -> Result<Option<Transfer>> {
    let database = controller.metadata.get_required::<DatabaseRecord>(&target.get_database()).await?;
    let copy_state = async {
        fence_result.clone()?;
        let reader = BranchReader { controller, database: &database, branch: transfer.source };
        let state = read_source(&reader).await?;
        if let Err(error) = check_prepared_transactions(&state)
            && !transfer.is_forced
        {
            return Ok(Some(Transfer::Reverted(error)));
        }
        let stranded = describe_prepared_transactions(&state);
        let advance = preconditions.wrap_call(AdvanceSequences { branch: target, sequences: state.sequences });
        let advance_result = call_server(controller, target, &advance).await;
        // The logins go last, because `reads` may point to the target, and a reverted move must not change its logins.
        if advance_result.is_ok() || transfer.is_forced {
            transfer_logins(&reader, target, transfer.copies_logins.then_some(state.logins), preconditions).await?;
        }
        advance_result?;
        Ok(stranded.map(|description| Transfer::Forced { warning: format!("the previous branch keeps {description}") }))
    };
    let result: Result<_> =
        tokio::time::timeout(COMPLETION_TIMEOUT, copy_state).await.map_err(Error::unavailable).flatten();
    Ok(result.unwrap_or_else(|error| {
        Some(if transfer.is_forced {
            Transfer::Forced { warning: format!("the logins and sequences were not carried over: {error}") }
        } else {
            Transfer::Reverted(Error::internal(format!("{FORCE_HINT}: {error}")))
        })
    }))
}
