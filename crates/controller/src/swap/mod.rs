//! Replaces a branch's server: the new one fences the old one's epoch, and starts at its end.

use branchline_metadata::Transaction;
use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRole};
use branchline_types::{BranchId, ComputeId, Error, NodeName, Result};

use crate::api::SwapCompute;
use crate::controller::Controller;
use crate::placement::{self, Priority};
use crate::request::RequestId;
use crate::{computes, names, nodes};

pub async fn swap_compute(
    controller: &Controller,
    request: &RequestId,
    branch: BranchId,
    options: &SwapCompute,
) -> Result<()> {
    let build_transaction = || async {
        let branch = names::get_live_branch(controller, branch).await?;
        let current = controller.metadata.get_record::<ComputeRecord>(&branch.id).await?;
        let old_spec = current.as_ref().map(|current| &current.primary);
        let node = match &options.node {
            Some(name) => check_agent(controller, name).await?,
            None => placement::choose_compute_agent(controller, Priority::Production, old_spec.map(|spec| &spec.node))?,
        };
        let postgres_directory = options.postgres_directory.clone().or_else(|| old_spec?.postgres_directory.clone());
        let primary = ComputeSpec { id: ComputeId(rand::random()), node, postgres_directory };
        let transaction = Transaction::new()
            .require_unchanged(&branch)
            .require_current(&branch.id, current.as_ref())
            .put_record(&ComputeRecord { branch: branch.id, primary, replacement: None });
        Ok((transaction, ()))
    };
    request.commit_once(controller, "swap", build_transaction).await?;
    computes::wait_for_compute(controller, branch).await.map(drop)
}

async fn check_agent(controller: &Controller, name: &str) -> Result<NodeName> {
    let node = nodes::find_node(controller, name).await?;
    if !node.is_eligible_for(NodeRole::ComputeAgent) {
        return Err(Error::refused(format!(
            "node {name} is not a reachable, undrained compute agent; see `branchline node list`"
        )));
    }
    Ok(node.value.name)
}
