//! Routes of a database's access rules.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, Shared};
use crate::api::AccessRulesText;
use crate::controller::Controller;
use crate::names::find_database;
use crate::request::RequestId;

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new().routes(routes!(get_access_rules, set_access_rules))
}

#[utoipa::path(get, path = "/v1/databases/{database}/access-rules", responses((status = OK, body = AccessRulesText)))]
async fn get_access_rules(State(controller): Shared, Path(database): Path<String>) -> ApiResult<AccessRulesText> {
    Ok(Json(AccessRulesText { rules: find_database(&controller, &database).await?.value.access_rules }))
}

#[utoipa::path(
    put, path = "/v1/databases/{database}/access-rules",
    request_body = AccessRulesText, responses((status = OK, body = AccessRulesText))
)]
async fn set_access_rules(
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
    Body(body): Body<AccessRulesText>,
) -> ApiResult<AccessRulesText> {
    crate::access_rules::set_access_rules(&controller, &request, &database, body.rules.as_deref()).await?;
    get_access_rules(State(controller), Path(database)).await
}
