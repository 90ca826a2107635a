//! Changes a database's access rules, which gateways enforce.

use std::time::Duration;

use branchline_gateway::AccessRules;
use branchline_metadata::Transaction;
use branchline_metadata::records::{DatabaseRecord, NodeRole};
use branchline_rpc::calls::access::WaitForAccessRules;
use branchline_types::{Result, ResultExt};
use futures::future::try_join_all;

use crate::controller::Controller;
use crate::names::find_database;
use crate::request::RequestId;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns once every reachable gateway applies `rules` to new logins.
pub async fn set_access_rules(
    controller: &Controller,
    request: &RequestId,
    name: &str,
    rules: Option<&str>,
) -> Result<()> {
    rules.map(str::parse::<AccessRules>).transpose()?;
    let build_transaction = || async {
        let current = find_database(controller, name).await?;
        let database = DatabaseRecord { access_rules: rules.map(str::to_owned), ..current.value.clone() };
        Ok((Transaction::new().require_unchanged(&current).put_record(&database), ()))
    };
    request.commit_once(controller, "access-rules", build_transaction).await?;
    let database = find_database(controller, name).await?;
    let call = &WaitForAccessRules { database: database.id, revision: database.revision };
    let mut gateways = controller.nodes.list_records(&());
    gateways.retain(|node| node.role == NodeRole::Gateway && node.is_reachable);
    let confirmations = gateways.iter().map(|gateway| async move {
        let result = controller.call_node(&gateway.name, call, CONFIRMATION_TIMEOUT).await;
        result.add_context(|| format!("the access rules are stored, but {} has not confirmed them", gateway.name))
    });
    try_join_all(confirmations).await.map(drop)
}
