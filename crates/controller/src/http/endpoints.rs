//! Routes of created endpoints and of replicas.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use branchline_metadata::records::DatabaseRecord;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, Shared};
use crate::api::{CreateEndpoint, Deleted, Endpoint, ReplaceReplicas, UpdateEndpoint};
use crate::controller::Controller;
use crate::names::{find_database, find_endpoint};
use crate::operation_records::Operation;
use crate::operations::run_operation;
use crate::request::RequestId;
use crate::{replicas, views};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(create_endpoint))
        .routes(routes!(update_endpoint, delete_endpoint))
        .routes(routes!(replace_replicas))
}

async fn describe_ready_endpoint(
    controller: &Controller,
    database: &DatabaseRecord,
    name: &str,
) -> ApiResult<Endpoint> {
    replicas::wait_for_replicas(controller, &(database.id, name.to_owned())).await?;
    let endpoint = find_endpoint(controller, database, name).await?;
    Ok(Json(views::build_endpoint(controller, &endpoint).await?))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/endpoints",
    request_body = CreateEndpoint, responses((status = OK, body = Endpoint))
)]
async fn create_endpoint(
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
    Body(options): Body<CreateEndpoint>,
) -> ApiResult<Endpoint> {
    let (database, name) = (find_database(&controller, &database).await?, options.name.clone());
    run_operation::<()>(&controller, &request, database.id, Operation::CreateEndpoint { options }).await?;
    describe_ready_endpoint(&controller, &database, &name).await
}

#[utoipa::path(
    patch, path = "/v1/databases/{database}/endpoints/{endpoint}",
    request_body = UpdateEndpoint, responses((status = OK, body = Endpoint))
)]
async fn update_endpoint(
    State(controller): Shared,
    request: RequestId,
    Path((database, endpoint)): Path<(String, String)>,
    Body(changes): Body<UpdateEndpoint>,
) -> ApiResult<Endpoint> {
    let database = find_database(&controller, &database).await?;
    let operation = Operation::UpdateEndpoint { endpoint: endpoint.clone(), changes };
    run_operation::<()>(&controller, &request, database.id, operation).await?;
    describe_ready_endpoint(&controller, &database, &endpoint).await
}

#[utoipa::path(delete, path = "/v1/databases/{database}/endpoints/{endpoint}", responses((status = OK, body = Deleted)))]
async fn delete_endpoint(
    State(controller): Shared,
    request: RequestId,
    Path((database, name)): Path<(String, String)>,
) -> ApiResult<Deleted> {
    let database = find_database(&controller, &database).await?;
    run_operation::<()>(&controller, &request, database.id, Operation::DeleteEndpoint { endpoint: name.clone() })
        .await?;
    Ok(Json(Deleted { name }))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/endpoints/{endpoint}/replace-replicas",
    request_body = ReplaceReplicas, responses((status = OK, body = Endpoint))
)]
async fn replace_replicas(
    State(controller): Shared,
    request: RequestId,
    Path((database, name)): Path<(String, String)>,
    Body(options): Body<ReplaceReplicas>,
) -> ApiResult<Endpoint> {
    let database = find_database(&controller, &database).await?;
    let endpoint = find_endpoint(&controller, &database, &name).await?;
    replicas::request_replacement(&controller, &request, &endpoint, options.started_before).await?;
    describe_ready_endpoint(&controller, &database, &name).await
}
