//! The main job: branch at a target, start and warm a server, and move traffic to it.

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_types::{BranchId, Error, Result};

use crate::api::{CreateBranch, LeftBehind, RecoverBranch, RestoreBranch, SetEndpoint};
use crate::controller::Controller;
use crate::placement::Priority;
use crate::request::RequestId;
use crate::{branches, computes, endpoints, names};

/// After this time, correct answers from a cold server are better than wrong ones from a warm server.
const DEFAULT_WARMING_WAIT: Duration = Duration::from_secs(3);
const MAX_WARMING_WAIT: Duration = Duration::from_secs(60);

pub async fn restore_branch(
    controller: &Controller,
    request: &RequestId,
    database: &DatabaseRecord,
    source_name: &str,
    options: &RestoreBranch,
) -> Result<(BranchId, Option<LeftBehind>)> {
    let warming_wait = options.max_warming_wait_millis.map_or(DEFAULT_WARMING_WAIT, Duration::from_millis);
    if warming_wait > MAX_WARMING_WAIT {
        return Err(Error::invalid_input(format!("the warming wait of {warming_wait:?} exceeds {MAX_WARMING_WAIT:?}")));
    }
    for endpoint in &options.endpoints {
        endpoints::find_endpoint(controller, database, endpoint).await?;
    }
    let build_transaction = || async {
        let name = options.name.clone().unwrap_or_else(|| generate_name(controller));
        let creation =
            CreateBranch { name, parent: Some(source_name.into()), target: options.target, ..CreateBranch::default() };
        let (transaction, branch) = branches::build_creation(controller, database, &creation, None).await?;
        let source = names::find_branch(controller, database, source_name).await?.value;
        // Warming would compete with the source's traffic for that host's cores and network.
        let source_node = controller.computes.get_record(&source.id).map(|compute| compute.primary.node.clone());
        let assignment = computes::build_assignment(
            controller,
            branch,
            source.postgres_directory,
            Priority::Production,
            source_node.as_ref(),
        )?;
        Ok((transaction.put_record(&assignment), branch))
    };
    let branch = request.commit_once(controller, "create", build_transaction).await?;
    computes::wait_for_compute(controller, branch).await?;
    if computes::wait_for_state(controller, branch, warming_wait, |compute| compute.is_warm).await.is_err() {
        tracing::info!(%branch, "completing a restore while its server is still warming");
    }
    let name = controller.metadata.get_required::<BranchRecord>(&branch).await?.value.name;
    let route = SetEndpoint { branch: name, timeout_millis: None };
    let mut endpoints = options.endpoints.clone();
    // Moving the writes waits for open transactions, which must not delay the reads.
    endpoints.sort_by_key(|endpoint| endpoint == endpoints::WRITES_ENDPOINT);
    let mut left_behind = None;
    for endpoint in &endpoints {
        left_behind = endpoints::set_endpoint(controller, request, database, endpoint, &route).await?.or(left_behind);
    }
    Ok((branch, left_behind))
}

/// Makes a branch writable again after more log disks were lost than a takeover tolerates.
pub async fn recover_log(
    controller: &Controller,
    request: &RequestId,
    branch: BranchId,
    options: &RecoverBranch,
) -> Result<()> {
    if !options.accept_data_loss {
        return Err(Error::refused("a forced recovery can lose acknowledged commits; pass --accept-data-loss"));
    }
    let force_recovery = || async {
        let end = controller.log.force_recovery(branch).await?;
        tracing::warn!(%branch, ?end, "an operator forced the recovery of a log");
        Ok((Transaction::new(), ()))
    };
    request.commit_once(controller, "recover", force_recovery).await?;
    computes::assign_compute(controller, branch, Priority::Production).await?;
    computes::wait_for_compute(controller, branch).await.map(drop)
}

/// Returns a name such as `restore-20270106-140307-123`, which ends with milliseconds.
fn generate_name(controller: &Controller) -> String {
    let digits: String = controller.clock.get_time().to_string().chars().filter(char::is_ascii_digit).collect();
    format!("restore-{}-{}-{}", &digits[..8], &digits[8..14], &digits[14..17])
}
