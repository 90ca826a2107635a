//! The routes of `diff`, `revert`, `table restore` and jobs.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use branchline_types::{DatabaseId, Result};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, QueryString, Shared};
use crate::api::*;
use crate::controller::Controller;
use crate::names::find_database;
use crate::operation_records::Operation;
use crate::operations::run_operation;
use crate::request::RequestId;
use crate::tokens::Caller;
use crate::{job_cancellation, jobs, reversals};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(diff_transactions))
        .routes(routes!(revert_transactions))
        .routes(routes!(restore_table))
        .routes(routes!(list_jobs))
        .routes(routes!(cancel_job))
        .routes(routes!(read_job_output))
}

async fn authorize_job(
    controller: &Controller,
    request: &RequestId,
    caller: &Caller,
    database: &str,
    branch: &str,
) -> Result<DatabaseId> {
    let database = find_database(controller, database).await?;
    jobs::resolve_branch(controller, request, caller, &database, branch).await.map(|_| database.id)
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/diff",
    request_body = DiffTransactions, responses((status = OK, body = Diff))
)]
async fn diff_transactions(
    State(controller): Shared,
    request: RequestId,
    Extension(caller): Extension<Caller>,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<DiffTransactions>,
) -> ApiResult<Diff> {
    reversals::validate_selection(&options.xids, options.run)?;
    let database = authorize_job(&controller, &request, &caller, &database, &branch).await?;
    Ok(Json(run_operation(&controller, &request, database, Operation::Diff { branch, options }).await?))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/revert",
    request_body = RevertTransactions, responses((status = OK, body = Reversal))
)]
async fn revert_transactions(
    State(controller): Shared,
    request: RequestId,
    Extension(caller): Extension<Caller>,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<RevertTransactions>,
) -> ApiResult<Reversal> {
    reversals::validate_reversal(&options)?;
    let database = authorize_job(&controller, &request, &caller, &database, &branch).await?;
    Ok(Json(run_operation(&controller, &request, database, Operation::Revert { branch, options }).await?))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/restore-table",
    request_body = RestoreTable, responses((status = OK, body = TableRestore))
)]
async fn restore_table(
    State(controller): Shared,
    request: RequestId,
    Extension(caller): Extension<Caller>,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<RestoreTable>,
) -> ApiResult<TableRestore> {
    reversals::validate_job_count(options.job_count)?;
    let database = authorize_job(&controller, &request, &caller, &database, &branch).await?;
    Ok(Json(run_operation(&controller, &request, database, Operation::RestoreTable { branch, options }).await?))
}

#[utoipa::path(get, path = "/v1/databases/{database}/jobs", responses((status = OK, body = [Job])))]
async fn list_jobs(State(controller): Shared, Path(database): Path<String>) -> ApiResult<Vec<Job>> {
    Ok(Json(jobs::list_jobs(&controller, &find_database(&controller, &database).await?.value).await?))
}

#[utoipa::path(delete, path = "/v1/databases/{database}/jobs/{id}", responses((status = OK, body = Deleted)))]
async fn cancel_job(
    State(controller): Shared,
    request: RequestId,
    Path((database, id)): Path<(String, String)>,
) -> ApiResult<Deleted> {
    job_cancellation::cancel_job(&controller, &request, &find_database(&controller, &database).await?.value, &id)
        .await?;
    Ok(Json(Deleted { name: id }))
}

#[utoipa::path(
    get, path = "/v1/databases/{database}/job-output", params(JobOutput), responses((status = OK, body = JobOutputPage))
)]
async fn read_job_output(
    State(controller): Shared,
    Path(database): Path<String>,
    QueryString(output): QueryString<JobOutput>,
) -> ApiResult<JobOutputPage> {
    Ok(Json(jobs::read_output(&controller, &find_database(&controller, &database).await?.value, output).await?))
}
