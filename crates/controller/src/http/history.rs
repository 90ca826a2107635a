//! The route of a branch's history.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, QueryString, Shared};
use crate::api::{History, HistoryQuery};
use crate::controller::Controller;
use crate::history;
use crate::names::{find_branch, find_database};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new().routes(routes!(search_history))
}

#[utoipa::path(
    get, path = "/v1/databases/{database}/branches/{branch}/history",
    params(HistoryQuery), responses((status = OK, body = History))
)]
async fn search_history(
    State(controller): Shared,
    Path((database, branch)): Path<(String, String)>,
    QueryString(query): QueryString<HistoryQuery>,
) -> ApiResult<History> {
    let database = find_database(&controller, &database).await?;
    let branch = find_branch(&controller, &database, &branch).await?;
    Ok(Json(history::search_history(&controller, &database, &branch, query).await?))
}
