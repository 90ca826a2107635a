//! Runs the swaps of a compute agent's drain, and keeps their outcomes for the request, which any controller can serve.

use std::collections::BTreeMap;

use branchline_metadata::records::NodeRecord;
use branchline_metadata::{Transaction, define_record};
use branchline_types::{BranchId, NodeName, Result};
use serde::{Deserialize, Serialize};

use crate::api::{SwapCompute, SwapSummary};
use crate::controller::Controller;
use crate::names::format_branch;
use crate::request::RequestId;
use crate::swap;

/// Bounds each list of a record, because etcd limits the size of a value.
const MAX_RECORDED_COUNT: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum DrainSwapState {
    Unfinished { last_error: Option<String> },
    Finished(SwapSummary),
}

/// It is deleted when the node's next drain begins, or with the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainSwapRecord {
    node: NodeName,
    branch: BranchId,
    state: DrainSwapState,
}
define_record!(DrainSwapRecord, "drain-swaps", (NodeName, BranchId), |swap| (swap.node.clone(), swap.branch));

/// Swaps the server of `branch`, which is on the draining `node`.
pub async fn run_swap(controller: &Controller, node: &NodeName, branch: BranchId) -> Result<()> {
    let record_state = async |state| {
        let record = DrainSwapRecord { node: node.clone(), branch, state };
        let transaction = Transaction::new().require_present::<NodeRecord>(node).put_record(&record);
        controller.metadata.commit_transaction(transaction).await.map(drop)
    };
    if controller.metadata.get_record::<DrainSwapRecord>(&(node.clone(), branch)).await?.is_none() {
        record_state(DrainSwapState::Unfinished { last_error: None }).await?;
    }
    match swap::swap_compute(
        controller,
        &RequestId::generate(),
        branch,
        &SwapCompute::default(),
        &format!("the drain of {node}"),
    )
    .await
    {
        Ok(summary) => record_state(DrainSwapState::Finished(limit_summary(summary.unwrap_or_default()))).await,
        Err(error) => {
            record_state(DrainSwapState::Unfinished { last_error: Some(error.message.clone()) }).await.and(Err(error))
        }
    }
}

fn limit_summary(mut summary: SwapSummary) -> SwapSummary {
    for items in [&mut summary.ended_connections, &mut summary.ended_processes, &mut summary.rolled_back_transactions] {
        if let omitted_count @ 1.. = items.len().saturating_sub(MAX_RECORDED_COUNT) {
            items.splice(MAX_RECORDED_COUNT.., [format!("{omitted_count} more")]);
        }
    }
    summary
}

/// Returns why the last swap of each server that is still on `node` has failed.
pub async fn list_errors(controller: &Controller, node: &NodeName) -> Result<BTreeMap<BranchId, String>> {
    let records = controller.metadata.list_records::<DrainSwapRecord>(node).await?;
    let get_error = |record: DrainSwapRecord| match record.state {
        DrainSwapState::Unfinished { last_error } => Some((record.branch, last_error?)),
        DrainSwapState::Finished(_) => None,
    };
    Ok(records.into_iter().filter_map(|record| get_error(record.value)).collect())
}

/// Call it once `node` has no server.
pub async fn list_summaries(controller: &Controller, node: &NodeName) -> Result<BTreeMap<String, SwapSummary>> {
    let mut summaries = BTreeMap::new();
    for record in controller.metadata.list_records::<DrainSwapRecord>(node).await? {
        let DrainSwapRecord { branch, state, .. } = record.value;
        let summary = match (state, controller.computes.get_record(&branch)) {
            (DrainSwapState::Finished(summary), _) => summary,
            // The swap's controller has failed, or has yet to record the outcome.
            (DrainSwapState::Unfinished { .. }, Some(compute)) => {
                swap::complete_summary(controller, branch, compute.get_primary().id, SwapSummary::default()).await?
            }
            (DrainSwapState::Unfinished { .. }, None) => continue,
        };
        summaries.insert(format_branch(controller, branch), summary);
    }
    Ok(summaries)
}
