//! The routes of a branch's history and of its PostgreSQL log.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, QueryString, Shared};
use crate::api::{History, HistoryQuery, ServerLog, ServerLogQuery, WRITES_BRANCH};
use crate::controller::Controller;
use crate::names::{find_branch_without_waiting, find_database};
use crate::tokens::Caller;
use crate::{history, production_history, server_logs, sources};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new().routes(routes!(search_history)).routes(routes!(read_server_log))
}

#[utoipa::path(
    get, path = "/v1/databases/{database}/branches/{branch}/history",
    params(HistoryQuery), responses((status = OK, body = History))
)]
async fn search_history(
    State(controller): Shared,
    axum::Extension(caller): axum::Extension<crate::tokens::Caller>,
    Path((database, branch)): Path<(String, String)>,
    QueryString(query): QueryString<HistoryQuery>,
) -> ApiResult<History> {
    let database = find_database(&controller, &database).await?;
    if caller.get_template().is_some() {
        caller.check_source(&*find_branch_without_waiting(&controller, &database, &branch).await?)?;
    }
    if branch == WRITES_BRANCH {
        return Ok(Json(production_history::search_history(&controller, &database, query).await?));
    }
    let branch = sources::find_branch_with_history(&controller, &database, &branch).await?;
    caller.check_source(&branch)?;
    Ok(Json(history::search_history(&controller, &database, &branch, query).await?))
}

#[utoipa::path(
    get, path = "/v1/databases/{database}/branches/{branch}/logs",
    params(ServerLogQuery), responses((status = OK, body = ServerLog))
)]
async fn read_server_log(
    Extension(caller): Extension<Caller>,
    State(controller): Shared,
    Path((database, branch)): Path<(String, String)>,
    QueryString(query): QueryString<ServerLogQuery>,
) -> ApiResult<ServerLog> {
    let database = find_database(&controller, &database).await?;
    let branch = find_branch_without_waiting(&controller, &database, &branch).await?;
    caller.check_owner(&branch)?;
    Ok(Json(server_logs::read_server_log(&controller, branch.id, query.cursor.as_deref()).await?))
}
