//! Routes of branches.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use branchline_gateway::RouteName;
use branchline_rpc::calls::agent::BRANCH_OWNER_ROLE;
use branchline_types::Error;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, QueryString, Shared};
use crate::api::*;
use crate::controller::Controller;
use crate::names::{find_branch, find_branch_without_waiting, find_database};
use crate::operation_records::Operation;
use crate::operations::run_operation;
use crate::passwords::select_uri_password;
use crate::request::RequestId;
use crate::tokens::{self, Caller};
use crate::{branches, needed_recoveries, restore, scheduled_jobs, schema_diff, swap, test_branches, uris, views};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_branches, create_branch))
        .routes(routes!(show_branch, update_branch, delete_branch))
        .routes(routes!(undelete_branch))
        .routes(routes!(reset_branch))
        .routes(routes!(diff_schemas))
        .routes(routes!(protect_branch))
        .routes(routes!(unprotect_branch))
        .routes(routes!(restore_branch))
        .routes(routes!(swap_compute, get_swap_progress))
        .routes(routes!(preview_swap))
        .routes(routes!(recover_branch))
        .routes(routes!(get_branch_uri))
}

/// Removes the superuser's credentials, unless the caller may have them.
fn redact_branch(caller: &Caller, mut branch: Branch) -> Branch {
    if let Some(compute) = branch.compute.as_mut().filter(|_| caller.get_limited_token().is_some()) {
        compute.direct_uri = format!("postgresql://{}", compute.direct_uri.rsplit('@').next().unwrap_or_default());
    }
    branch
}

#[utoipa::path(get, path = "/v1/databases/{database}/branches", responses((status = OK, body = [Branch])))]
async fn list_branches(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(database): Path<String>,
) -> ApiResult<Vec<Branch>> {
    let database = find_database(&controller, &database).await?;
    let mut branches = views::list_branches(&controller, &database, &database.id).await?;
    needed_recoveries::mark_branches(&controller, &database, &mut branches).await;
    Ok(Json(branches.into_iter().map(|branch| redact_branch(&caller, branch)).collect()))
}

#[utoipa::path(post, path = "/v1/databases/{database}/branches", request_body = CreateBranch, responses((status = OK, body = Branch)))]
async fn create_branch(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
    Body(options): Body<CreateBranch>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let branch = test_branches::create_branch(&controller, &request, &caller, &database, &options).await?;
    let rollback = restore::roll_back_excluded_transaction(&controller, branch, options.target);
    rollback.await.map_err(|error| error.report_change(format!("created branch {}", options.name)))?;
    Ok(Json(redact_branch(&caller, views::build_branch(&controller, &database, branch).await?)))
}

#[utoipa::path(get, path = "/v1/databases/{database}/branches/{branch}", responses((status = OK, body = Branch)))]
async fn show_branch(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((database, branch)): Path<(String, String)>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let branch = find_branch_without_waiting(&controller, &database, &branch).await?;
    let mut view = views::build_branch(&controller, &database, branch.id).await?;
    needed_recoveries::mark_branches(&controller, &database, std::slice::from_mut(&mut view)).await;
    Ok(Json(redact_branch(&caller, view)))
}

#[utoipa::path(
    patch, path = "/v1/databases/{database}/branches/{branch}",
    request_body = UpdateBranch, responses((status = OK, body = Branch))
)]
async fn update_branch(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<UpdateBranch>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let mut updated = None;
    if options.remove_ttl && options.ttl_seconds.is_some() {
        return Err(Error::invalid_input("ttl_seconds and remove_ttl exclude each other").into());
    }
    if options.remove_ttl || options.ttl_seconds.is_some() {
        updated = Some(
            test_branches::set_ttl(&controller, &request, &caller, &database, &branch, options.ttl_seconds).await?,
        );
    }
    if let Some(is_paused) = options.scheduled_jobs_paused {
        updated = Some(
            scheduled_jobs::set_scheduled_jobs(&controller, &request, &caller, &database, &branch, !is_paused).await?,
        );
    }
    let branch =
        updated.ok_or_else(|| Error::invalid_input("expected scheduled_jobs_paused, ttl_seconds or remove_ttl"))?;
    Ok(Json(redact_branch(&caller, views::build_branch(&controller, &database, branch).await?)))
}

#[utoipa::path(delete, path = "/v1/databases/{database}/branches/{branch}", responses((status = OK, body = Deleted)))]
async fn delete_branch(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
) -> ApiResult<Deleted> {
    branches::delete_branch(&controller, &request, &caller, &database, &branch).await?;
    Ok(Json(Deleted { name: branch }))
}

#[utoipa::path(post, path = "/v1/databases/{database}/branches/{branch}/undelete", params(UndeleteQuery), responses((status = OK, body = Branch)))]
async fn undelete_branch(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
    QueryString(query): QueryString<UndeleteQuery>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let new_name = query.new_name.as_ref().unwrap_or(&branch);
    let branch = test_branches::undelete_branch(&controller, &request, &caller, &database, &branch, new_name).await?;
    Ok(Json(redact_branch(&caller, views::build_branch(&controller, &database, branch).await?)))
}

/// Gives a test branch the data of its parent's latest commit. Its URIs stay valid, and its connections end.
#[utoipa::path(post, path = "/v1/databases/{database}/branches/{branch}/reset", responses((status = OK, body = Branch)))]
async fn reset_branch(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let branch = test_branches::reset_branch(&controller, &request, &caller, &database, &branch).await?;
    Ok(Json(redact_branch(&caller, views::build_branch(&controller, &database, branch).await?)))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/schema-diff",
    request_body = DiffSchemas, responses((status = OK, body = SchemaDiff))
)]
async fn diff_schemas(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<DiffSchemas>,
) -> ApiResult<SchemaDiff> {
    let database = find_database(&controller, &database).await?;
    Ok(Json(schema_diff::diff_schemas(&controller, &caller, &database, &branch, options).await?))
}

#[utoipa::path(post, path = "/v1/databases/{database}/branches/{branch}/protect", responses((status = OK, body = Branch)))]
async fn protect_branch(
    caller: Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
) -> ApiResult<Branch> {
    branches::set_protection(&controller, &request, &database, &branch, true).await?;
    show_branch(State(controller), caller, Path((database, branch))).await
}

#[utoipa::path(post, path = "/v1/databases/{database}/branches/{branch}/unprotect", responses((status = OK, body = Branch)))]
async fn unprotect_branch(
    caller: Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
) -> ApiResult<Branch> {
    branches::set_protection(&controller, &request, &database, &branch, false).await?;
    show_branch(State(controller), caller, Path((database, branch))).await
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/restore",
    request_body = RestoreBranch, responses((status = OK, body = Branch))
)]
async fn restore_branch(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<RestoreBranch>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let operation = Operation::Restore { source: branch, options, is_admin: caller.get_limited_token().is_none() };
    let (branch, left_behind, restored_state) = run_operation(&controller, &request, database.id, operation).await?;
    Ok(Json(redact_branch(
        &caller,
        Branch { left_behind, restored_state, ..views::build_branch(&controller, &database, branch).await? },
    )))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/swap",
    request_body = SwapCompute, responses((status = OK, body = Branch))
)]
async fn swap_compute(
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<SwapCompute>,
) -> ApiResult<Branch> {
    let database = find_database(&controller, &database).await?;
    let branch = find_branch(&controller, &database, &branch).await?.id;
    let swap = run_operation(&controller, &request, database.id, Operation::Swap { branch, options }).await?;
    Ok(Json(Branch { swap, ..views::build_branch(&controller, &database, branch).await? }))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/swap-preview",
    request_body = SwapCompute, responses((status = OK, body = SwapPreview))
)]
async fn preview_swap(
    State(controller): Shared,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<SwapCompute>,
) -> ApiResult<SwapPreview> {
    let branch = find_branch(&controller, &find_database(&controller, &database).await?.value, &branch).await?.value;
    let preview = swap::preview_swap(&controller, &branch, &options).await?;
    Ok(Json(SwapPreview { database, branch: branch.name, ..preview }))
}

/// Returns the branch's `swap_progress` alone. It reveals no password, so polls are not audited.
#[utoipa::path(get, path = "/v1/databases/{database}/branches/{branch}/swap", responses((status = OK, body = Option<String>)))]
async fn get_swap_progress(
    State(controller): Shared,
    Path((database, branch)): Path<(String, String)>,
) -> ApiResult<Option<String>> {
    let database = find_database(&controller, &database).await?;
    let compute =
        controller.computes.get_record(&find_branch_without_waiting(&controller, &database, &branch).await?.id);
    Ok(Json(compute.and_then(|compute| Some(compute.get_replacement()?.progress.clone()))))
}

#[utoipa::path(get, path = "/v1/databases/{database}/branches/{branch}/uri", params(UriQuery), responses((status = OK, body = Uri)))]
async fn get_branch_uri(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((database, branch)): Path<(String, String)>,
    QueryString(options): QueryString<UriQuery>,
) -> ApiResult<Uri> {
    let record = find_database(&controller, &database).await?;
    let branch_record = find_branch(&controller, &record, &branch).await?;
    caller.check_owner(&branch_record)?;
    let login = match caller.get_limited_token() {
        Some(token) => {
            uris::validate_names(&options)?;
            let role = options.role.as_deref().unwrap_or(BRANCH_OWNER_ROLE);
            (role, tokens::issue_login(&controller, token, branch_record.clone(), role).await?)
        }
        None => {
            let endpoints = controller.metadata.list_records(&record.id).await?;
            (record.superuser.as_str(), select_uri_password(&controller, &record, &branch_record, &endpoints).await?)
        }
    };
    let route = RouteName::Branch { database, branch: branch_record.value.name };
    Ok(Json(uris::build_gateway_uri(&controller, login, &route, &options)?))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/branches/{branch}/recover",
    request_body = RecoverBranch, responses((status = OK, body = Branch))
)]
async fn recover_branch(
    State(controller): Shared,
    request: RequestId,
    Path((database, branch)): Path<(String, String)>,
    Body(options): Body<RecoverBranch>,
) -> ApiResult<Branch> {
    let (database, branch) = crate::needed_recoveries::find_listed_branch(&controller, &database, &branch).await?;
    let (recovered_end, disabled_subscriptions) = restore::recover_log(&controller, &request, branch, &options).await?;
    Ok(Json(Branch {
        recovered_end,
        disabled_subscriptions,
        ..views::build_recovered_branch(&controller, &database, branch).await?
    }))
}
