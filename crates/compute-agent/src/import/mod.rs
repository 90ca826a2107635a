//! Serves a controller's calls about an import, which `branchline_import` runs.

mod password;
mod repair;
pub mod settings;

use std::sync::Arc;

use axum::Router;
use branchline_import::{find_cutover_lsn, inspect_source, list_dependencies, read_access_rules};
use branchline_metadata::records::ImportRecord;
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::import::*;

use crate::agent::Agent;
use crate::dependencies::{COLLATIONS_QUERY, build_library_query};

pub fn build_routes(agent: &Arc<Agent>) -> Router {
    RpcRouter::new(agent.clone())
        .isolate_panics()
        .add_handler(|_, InspectSource { uri }| async move { inspect_source(&uri).await })
        .add_handler(|_, ReadAccessRules { uri }| async move { read_access_rules(&uri).await })
        .add_handler(|_, ListDependencies { uri, includes_collations }| async move {
            let collation_query = includes_collations.then_some(COLLATIONS_QUERY);
            list_dependencies(&uri, &build_library_query(0), collation_query).await
        })
        .add_handler(|agent, FindCutoverLsn { name, is_forced }| async move {
            find_cutover_lsn(&agent.cluster, &name, is_forced).await
        })
        .add_handler(|agent, RepairImport { name, skips_locked_objects }| async move {
            let import = agent.cluster.records.metadata.get_required::<ImportRecord>(&name).await?;
            let admin = agent.get_primary(import.branch).await?.server.admin.clone();
            settings::reset_source_settings(&admin).await?;
            repair::apply_repairs(&admin, &import, skips_locked_objects).await
        })
        .add_handler(|agent, CheckRolePassword { branch, role, password }| async move {
            password::check_role_password(&agent.get_primary(branch).await?.server.admin, &role, &password).await
        })
        .add_handler(|agent, call: SetRolePassword| async move {
            password::set_role_password(&agent.get_primary(call.branch).await?.server.admin, &call).await
        })
        .into_routes(&agent.cluster.context.cluster_secret)
}
