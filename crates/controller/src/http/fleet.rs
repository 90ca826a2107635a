//! Routes that cover all databases.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use branchline_types::{Error, Result};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, QueryString, Shared};
use crate::api::{Event, EventQuery, NeededRecovery, Server, ServerQuery, Usage, UsageQuery};
use crate::controller::Controller;
use crate::names::{DatabaseNames, select_databases};
use crate::tokens::Caller;
use crate::{events, needed_recoveries, servers, usage};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_servers))
        .routes(routes!(list_usage))
        .routes(routes!(list_events))
        .routes(routes!(list_needed_recoveries))
}

async fn select_reachable_databases(
    controller: &Controller,
    caller: &Caller,
    name: Option<&str>,
) -> Result<DatabaseNames> {
    if let Some(name) = name.filter(|name| !caller.may_reach_database(name)) {
        return Err(Error::refused(format!("the token does not reach database {name}")));
    }
    let mut databases = select_databases(controller, name).await?;
    databases.retain(|_, name| caller.may_reach_database(name));
    Ok(databases)
}

#[utoipa::path(get, path = "/v1/usage", params(UsageQuery), responses((status = OK, body = [Usage])))]
async fn list_usage(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    QueryString(query): QueryString<UsageQuery>,
) -> ApiResult<Vec<Usage>> {
    let databases = select_reachable_databases(&controller, &caller, query.database.as_deref()).await?;
    Ok(Json(usage::list_usage(&controller, &caller, databases, query.by.unwrap_or_default()).await?))
}

#[utoipa::path(get, path = "/v1/servers", params(ServerQuery), responses((status = OK, body = [Server])))]
async fn list_servers(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    QueryString(query): QueryString<ServerQuery>,
) -> ApiResult<Vec<Server>> {
    let databases = select_reachable_databases(&controller, &caller, query.database.as_deref()).await?;
    Ok(Json(servers::list_servers(&controller, &databases).await?))
}

/// It needs the scope `admin`, because a cause can quote PostgreSQL's log.
#[utoipa::path(get, path = "/v1/events", params(EventQuery), responses((status = OK, body = [Event])))]
async fn list_events(State(controller): Shared, QueryString(query): QueryString<EventQuery>) -> ApiResult<Vec<Event>> {
    let databases = select_databases(&controller, query.database.as_deref()).await?;
    Ok(Json(events::list_events(&controller, &databases, &query).await?))
}

#[utoipa::path(get, path = "/v1/recoveries", responses((status = OK, body = [NeededRecovery])))]
async fn list_needed_recoveries(State(controller): Shared) -> ApiResult<Vec<NeededRecovery>> {
    Ok(Json(needed_recoveries::list_branches(&controller).await?))
}
