//! Runs jobs, such as a reversal, on this host's servers.

use std::sync::Arc;

use axum::Router;
use branchline_jobs::{JobContext, JobHost, JobKind, JobRegistry, JobStatus, JobTask, RunJob, SessionSource};
use branchline_rpc::RpcRouter;
use branchline_types::{BranchId, Error, Result};
use serde::de::DeserializeOwned;
use serde_json::{Value, to_value};
use tokio_postgres::Client;

use crate::agent::Agent;

#[async_trait::async_trait]
impl SessionSource for Agent {
    async fn open_session(&self, branch: BranchId, database: Option<&str>) -> Result<Client> {
        let admin = &self.get_unreleased_primary(branch).await?.server.admin;
        let Some(name) = database else { return admin.open_session().await };
        let session = admin.open_session_in(name).await?;
        session.ok_or_else(|| Error::not_found(format!("the PostgreSQL database {name} does not exist")))
    }

    async fn dump_schema(&self, branch: BranchId, database: &str) -> Result<Vec<u8>> {
        let admin = self.get_unreleased_primary(branch).await?.server.admin.clone();
        admin.dump_schema(&self.servers.installations.default, database).await
    }
}

fn decode_parameters<T: DeserializeOwned>(task: JobTask) -> Result<T> {
    serde_json::from_value(task.parameters).map_err(Error::internal)
}

async fn execute_task(context: &JobContext, task: JobTask) -> Result<Value> {
    let result = match task.kind {
        JobKind::Diff => to_value(branchline_revert::run_diff(context, decode_parameters(task)?).await?),
        JobKind::Revert => to_value(branchline_revert::run_reversal(context, decode_parameters(task)?).await?),
        JobKind::ListMaskingRules => {
            to_value(branchline_masking::run_rule_listing(context, decode_parameters(task)?).await?)
        }
        JobKind::Mask => to_value(branchline_masking::run_masking(context, decode_parameters(task)?).await?),
        JobKind::RevertTables => {
            to_value(branchline_revert::run_table_reversal(context, decode_parameters(task)?).await?)
        }
        JobKind::RestoreTable => {
            to_value(branchline_revert::run_table_restore(context, decode_parameters(task)?).await?)
        }
    };
    result.map_err(Error::internal)
}

async fn run_job((agent, registry): (Arc<Agent>, JobRegistry), call: RunJob) -> Result<JobStatus> {
    for &branch in call.snapshots.values().chain([&call.branch]) {
        let agent = agent.clone();
        tokio::spawn(
            async move { agent.get_primary(branch).await.map(|primary| primary.server.admin.defer_idle_stop()) },
        );
    }
    let cluster = &agent.cluster;
    let host = JobHost {
        sessions: agent.clone(),
        log: cluster.log.clone(),
        directory: cluster.context.data_directory.clone(),
    };
    registry.run_job(call, host, execute_task).await
}

pub fn build_routes(agent: &Arc<Agent>) -> Router {
    RpcRouter::new((agent.clone(), JobRegistry::default()))
        .add_handler(run_job)
        .add_handler(|(_, registry), call| async move { Ok(registry.get_progress(call)) })
        .add_handler(|(_, registry), call| async move { registry.cancel_job(call).await })
        .add_handler(|(_, registry), call| async move { registry.read_output(call).await })
        .into_routes(&agent.cluster.context.cluster_secret)
}
