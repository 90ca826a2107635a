//! Routes of databases and endpoints.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use branchline_gateway::RouteName;
use branchline_metadata::records::{DatabaseRecord, EndpointRecord};
use futures::future::try_join_all;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, QueryString, Shared};
use crate::api::*;
use crate::controller::Controller;
use crate::names::find_database;
use crate::operation_records::Operation;
use crate::operations::run_operation;
use crate::reconcile;
use crate::request::RequestId;
use crate::tokens::Caller;
use crate::{database_deletion, databases, names, passwords, uris, views};

pub const BACKUP_TIMEOUT: Duration = Duration::from_secs(20);

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_databases, create_database))
        .routes(routes!(show_database, update_database, delete_database))
        .routes(routes!(undelete_database))
        .routes(routes!(rotate_password))
        .routes(routes!(collect_garbage))
        .routes(routes!(verify_database))
        .routes(routes!(list_endpoints))
        .routes(routes!(set_endpoint))
        .routes(routes!(get_endpoint_uri))
}

/// A command line, such as `archive_command`, often holds a key.
fn redact_settings(caller: &Caller, database: &mut DatabaseSummary) {
    for (name, value) in &mut database.settings {
        if caller.get_limited_token().is_some() && name.to_ascii_lowercase().ends_with("_command") {
            *value = "(hidden)".to_owned();
        }
    }
}

#[utoipa::path(get, path = "/v1/databases", responses((status = OK, body = [DatabaseSummary])))]
async fn list_databases(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Vec<DatabaseSummary>> {
    let mut records = controller.metadata.list_known_records::<DatabaseRecord>(&()).await?;
    records.retain(|database| {
        database.is_ready && database.deleted_at.is_none() && caller.may_reach_database(&database.name)
    });
    records.sort_by(|left, right| left.name.cmp(&right.name));
    let databases: Vec<_> = records.iter().map(|record| &record.value).collect();
    let mut summaries = views::build_database_summaries(&controller, &databases, &()).await?;
    summaries.iter_mut().for_each(|summary| redact_settings(&caller, summary));
    Ok(Json(summaries))
}

#[utoipa::path(post, path = "/v1/databases", request_body = CreateDatabase, responses((status = OK, body = Database)))]
async fn create_database(
    State(controller): Shared,
    request: RequestId,
    Body(options): Body<CreateDatabase>,
) -> ApiResult<Database> {
    databases::create_database(&controller, &request, &options).await?;
    views::wait_for_database_backup(&controller, &options.name, BACKUP_TIMEOUT).await?;
    describe_database(&controller, &options.name).await
}

#[utoipa::path(get, path = "/v1/databases/{database}", responses((status = OK, body = Database)))]
async fn show_database(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(database): Path<String>,
) -> ApiResult<Database> {
    let mut database = describe_database(&controller, &database).await?;
    redact_settings(&caller, &mut database.summary);
    Ok(database)
}

async fn describe_database(controller: &Controller, name: &str) -> ApiResult<Database> {
    let database = find_database(controller, name).await?;
    Ok(Json(views::build_database(controller, &database).await?))
}

#[utoipa::path(patch, path = "/v1/databases/{database}", request_body = UpdateDatabase, responses((status = OK, body = Database)))]
async fn update_database(
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
    Body(changes): Body<UpdateDatabase>,
) -> ApiResult<Database> {
    databases::update_database(&controller, &request, &database, &changes).await?;
    describe_database(&controller, &database).await
}

#[utoipa::path(delete, path = "/v1/databases/{database}", responses((status = OK, body = Deleted)))]
async fn delete_database(
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
) -> ApiResult<Deleted> {
    database_deletion::delete_database(&controller, &request, &database).await?;
    Ok(Json(Deleted { name: database }))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/undelete",
    request_body = UndeleteDatabase, responses((status = OK, body = Database))
)]
async fn undelete_database(
    caller: Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
    Body(options): Body<UndeleteDatabase>,
) -> ApiResult<Database> {
    let new_name = options.name.unwrap_or_else(|| database.clone());
    database_deletion::undelete_database(&controller, &request, &database, &new_name).await?;
    views::wait_for_database_backup(&controller, &new_name, BACKUP_TIMEOUT).await?;
    show_database(State(controller), caller, Path(new_name)).await
}

#[utoipa::path(post, path = "/v1/databases/{database}/rotate-password", responses((status = OK, body = Database)))]
async fn rotate_password(
    caller: Extension<Caller>,
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
) -> ApiResult<Database> {
    passwords::rotate_password(&controller, &request, &database).await?;
    show_database(State(controller), caller, Path(database)).await
}

#[utoipa::path(post, path = "/v1/databases/{database}/gc", responses((status = OK, body = Database)))]
async fn collect_garbage(State(controller): Shared, Path(database): Path<String>) -> ApiResult<Database> {
    let record = find_database(&controller, &database).await?;
    reconcile::collect_garbage(&controller, &record).await?;
    crate::storage_size::measure_storage_size(&controller, record.id).await?;
    crate::token_limits::refresh_storage_limits(&controller).await?;
    describe_database(&controller, &database).await
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/verify",
    request_body = VerifyDatabase, responses((status = OK, body = Verification))
)]
async fn verify_database(
    State(controller): Shared,
    Path(database): Path<String>,
    Body(options): Body<VerifyDatabase>,
) -> ApiResult<Verification> {
    let database = find_database(&controller, &database).await?;
    Ok(Json(crate::verification::verify_database(&controller, database.id, options.repair).await?))
}

#[utoipa::path(get, path = "/v1/databases/{database}/endpoints", responses((status = OK, body = [Endpoint])))]
async fn list_endpoints(State(controller): Shared, Path(database): Path<String>) -> ApiResult<Vec<Endpoint>> {
    let database = find_database(&controller, &database).await?;
    let records = controller.metadata.list_records::<EndpointRecord>(&database.id).await?;
    Ok(Json(try_join_all(records.iter().map(|endpoint| views::build_endpoint(&controller, endpoint))).await?))
}

#[utoipa::path(
    put, path = "/v1/databases/{database}/endpoints/{endpoint}",
    request_body = SetEndpoint, responses((status = OK, body = Endpoint))
)]
async fn set_endpoint(
    State(controller): Shared,
    request: RequestId,
    Path((database, endpoint)): Path<(String, String)>,
    Body(options): Body<SetEndpoint>,
) -> ApiResult<Endpoint> {
    let database = find_database(&controller, &database).await?;
    Ok(Json(run_operation(&controller, &request, database.id, Operation::SetEndpoint { endpoint, options }).await?))
}

#[utoipa::path(get, path = "/v1/databases/{database}/endpoints/{endpoint}/uri", params(UriQuery), responses((status = OK, body = Uri)))]
async fn get_endpoint_uri(
    axum::Extension(caller): axum::Extension<crate::tokens::Caller>,
    State(controller): Shared,
    Path((database, endpoint)): Path<(String, String)>,
    QueryString(options): QueryString<UriQuery>,
) -> ApiResult<Uri> {
    let record = find_database(&controller, &database).await?;
    if let Some(token) = caller.get_limited_token()
        && options.role.as_ref().is_none_or(|role| *role == record.superuser)
    {
        return Err(branchline_types::Error::refused(format!(
            "token {} cannot get the superuser's password; pass --role with a role whose password you know, or connect \
             to a copy from `branchline branch create {database}/NAME --from BRANCH`",
            token.name
        ))
        .into());
    }
    names::find_endpoint(&controller, &record, &endpoint).await?;
    Ok(Json(uris::build_gateway_uri(
        &controller,
        uris::get_superuser_login(&record),
        &RouteName::Endpoint { database, endpoint },
        &options,
    )?))
}
