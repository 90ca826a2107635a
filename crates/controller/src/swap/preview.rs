//! The dry run of a swap. It makes the swap's own checks, up to the start of a replacement.

use branchline_metadata::records::BranchRecord;
use branchline_rpc::calls::agent::PreviewSwitch;
use branchline_types::{ErrorKind, Result};
use tokio::time::Instant;

use super::{PREPARATION_TIMEOUT, choose_spec, list_gateways, wait_for_rebalancing, wait_for_swappable_server};
use crate::api::{SwapCompute, SwapPreview};
use crate::controller::Controller;

async fn fill_preview(
    controller: &Controller,
    branch: &BranchRecord,
    options: &SwapCompute,
    preview: &mut SwapPreview,
) -> Result<()> {
    wait_for_rebalancing(controller, branch.id).await;
    let deadline = Instant::now() + PREPARATION_TIMEOUT;
    let (current, is_serving) = wait_for_swappable_server(controller, branch.id, options.force, deadline).await?;
    let old = current.as_ref().map(|current| current.get_primary());
    preview.would_restart = old.is_some() && !is_serving;
    if let Some(old) = old.filter(|_| is_serving) {
        let call =
            PreviewSwitch { compute: old.id, gateway_addresses: list_gateways(controller).0, is_forced: options.force };
        let report = controller.call_node(&old.node, &call, PREPARATION_TIMEOUT).await?;
        [preview.blockers, preview.ended_connections, preview.ended_processes] =
            [report.blockers, report.unmovable, report.direct_connections]
                .map(|list| list.iter().map(ToString::to_string).collect());
    }
    choose_spec(controller, branch, old, None, is_serving, options).await.map(drop)
}

pub async fn preview_swap(
    controller: &Controller,
    branch: &BranchRecord,
    options: &SwapCompute,
) -> Result<SwapPreview> {
    let mut preview = SwapPreview::default();
    match fill_preview(controller, branch, options, &mut preview).await {
        Err(error) if error.kind == ErrorKind::Refused => Ok(SwapPreview { refusal: Some(error.message), ..preview }),
        result => result.map(|()| preview),
    }
}
