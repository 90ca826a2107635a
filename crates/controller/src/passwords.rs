//! The superuser's passwords: the one that all branches of a database share, and one for each branch that derives from it.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, ComputeRecord, DatabaseRecord, EndpointRecord, PasswordRotation};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::endpoint_state::ApplyPasswordRotation;
use branchline_types::{BranchId, Result, ResultExt, Secret};
use futures::StreamExt;

use crate::controller::{Controller, retry_until_timeout};
use crate::request::RequestId;
use crate::{computes, names};

const AGENT_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_CONCURRENT_CALLS: usize = 64;

pub fn generate_password() -> Secret {
    Secret::new(format!("{:032x}", rand::random::<u128>()))
}

/// Returns the superuser's password for a URI of `branch`. Only a branch that has had `writes` reveals the one of production.
pub async fn select_uri_password(
    controller: &Controller,
    database: &DatabaseRecord,
    branch: &BranchRecord,
    endpoints: &[Versioned<EndpointRecord>],
) -> Result<Secret> {
    let has_had_writes = |endpoint: &Versioned<EndpointRecord>| {
        !endpoint.is_read_only && (endpoint.branch == branch.id || endpoint.read_only_branches.contains(&branch.id))
    };
    // The agents and gateways of release 0.2.0 know only one password.
    if endpoints.iter().any(has_had_writes) || !controller.metadata.is_latest_format_in_force().await? {
        return Ok(branch.get_superuser_password(database));
    }
    Ok(branch.derive_branch_password(database))
}

/// Returns once no running server accepts the previous password. Every other server applies the rotation as it starts.
pub async fn rotate_password(controller: &Controller, request: &RequestId, name: &str) -> Result<()> {
    let build_transaction = || async {
        let current = names::find_database(controller, name).await?;
        let password = generate_password();
        let number = current.get_rotation_number() + 1;
        let rotation = PasswordRotation {
            verifier: Secret::new(postgres_protocol::password::scram_sha_256(password.expose_value().as_bytes())),
            number,
            id: Some(rand::random()),
        };
        let database =
            DatabaseRecord { superuser_password: password, password_rotation: Some(rotation), ..current.value.clone() };
        Ok((Transaction::new().require_unchanged(&current).put_record(&database), (current.id, number)))
    };
    let (database, min_number) = request.commit_once(controller, "rotate", build_transaction).await?;
    let apply_rotation = |branch: BranchId| async move {
        let call = ApplyPasswordRotation { branch, min_number };
        let result =
            retry_until_timeout(AGENT_TIMEOUT, || computes::call_agent(controller, branch, &call, AGENT_TIMEOUT));
        result.await.map(drop).add_context(|| {
            let branch =
                controller.branches.get_record(&branch).map_or(branch.to_string(), |record| record.name.clone());
            format!(
                "the password was rotated, but the server of {name}/{branch} keeps the previous one until it restarts"
            )
        })
    };
    let computes = controller.metadata.list_records::<ComputeRecord>(&database).await?;
    let branches: Vec<_> = computes.iter().map(|compute| compute.branch).collect();
    let results = futures::stream::iter(branches).map(apply_rotation).buffer_unordered(MAX_CONCURRENT_CALLS);
    let result: Result<()> = results.collect::<Vec<_>>().await.into_iter().collect();
    result.map_err(|error| error.report_change("stored the new password"))
}
