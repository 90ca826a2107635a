//! Routes of nodes and of their PostgreSQL installation.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use branchline_metadata::records::NodeRecord;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, Shared};
use crate::api::{Deleted, DrainProgress, DrainedNode, Installation, Node};
use crate::controller::Controller;
use crate::drain_progress::describe_remaining_work;
use crate::request::RequestId;
use crate::{drain_swaps, names, nodes, swap, views};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_nodes))
        .routes(routes!(drain_node, get_drain_progress))
        .routes(routes!(undrain_node))
        .routes(routes!(remove_node))
        .routes(routes!(set_installation))
}

#[utoipa::path(get, path = "/v1/nodes", responses((status = OK, body = [Node])))]
async fn list_nodes(State(controller): Shared) -> ApiResult<Vec<Node>> {
    let nodes = controller.metadata.list_known_records::<NodeRecord>(&()).await?;
    Ok(Json(views::build_nodes(&controller, &nodes)))
}

#[utoipa::path(post, path = "/v1/nodes/{node}/drain", responses((status = OK, body = DrainedNode)))]
async fn drain_node(State(controller): Shared, request: RequestId, Path(node): Path<String>) -> ApiResult<DrainedNode> {
    let node = nodes::drain_node(&controller, &request, &node).await?;
    let swaps = drain_swaps::list_summaries(&controller, &node.name).await?;
    Ok(Json(DrainedNode { node: views::build_nodes(&controller, &[node]).remove(0), swaps }))
}

#[utoipa::path(get, path = "/v1/nodes/{node}/drain", responses((status = OK, body = DrainProgress)))]
async fn get_drain_progress(State(controller): Shared, Path(node): Path<String>) -> ApiResult<DrainProgress> {
    let node = names::find_node(&controller, &node).await?;
    let waiting_for = if node.is_draining { describe_remaining_work(&controller, &node).await? } else { Vec::new() };
    Ok(Json(DrainProgress { waiting_for }))
}

#[utoipa::path(post, path = "/v1/nodes/{node}/undrain", responses((status = OK, body = Node)))]
async fn undrain_node(State(controller): Shared, request: RequestId, Path(node): Path<String>) -> ApiResult<Node> {
    let node = nodes::undrain_node(&controller, &request, &node).await?;
    Ok(Json(views::build_nodes(&controller, &[node]).remove(0)))
}

#[utoipa::path(delete, path = "/v1/nodes/{node}", responses((status = OK, body = Deleted)))]
async fn remove_node(State(controller): Shared, request: RequestId, Path(node): Path<String>) -> ApiResult<Deleted> {
    nodes::remove_node(&controller, &request, &node).await?;
    Ok(Json(Deleted { name: node }))
}

#[utoipa::path(put, path = "/v1/postgres", request_body = Installation, responses((status = OK, body = Installation)))]
async fn set_installation(
    State(controller): Shared,
    request: RequestId,
    Body(installation): Body<Installation>,
) -> ApiResult<Installation> {
    swap::set_default_installation(&controller, &request, &installation).await?;
    Ok(Json(installation))
}
