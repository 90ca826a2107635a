//! Routes of masked templates.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use branchline_types::Error;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, QueryString, Shared};
use crate::api::*;
use crate::controller::Controller;
use crate::names::{find_database, validate_name};
use crate::operation_records::Operation;
use crate::operations::run_operation;
use crate::request::RequestId;
use crate::template_records::TemplateRecord;
use crate::templates;

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_templates, create_template))
        .routes(routes!(refresh_template))
        .routes(routes!(delete_template))
        .routes(routes!(list_template_rules))
}

#[utoipa::path(get, path = "/v1/databases/{database}/templates", responses((status = OK, body = [Template])))]
async fn list_templates(State(controller): Shared, Path(database): Path<String>) -> ApiResult<Vec<Template>> {
    let database = find_database(&controller, &database).await?;
    let records = controller.metadata.list_records::<TemplateRecord>(&database.id).await?;
    Ok(Json(records.into_iter().map(|record| templates::build_view(&database, record.value)).collect()))
}

#[utoipa::path(post, path = "/v1/databases/{database}/templates", request_body = CreateTemplate, responses((status = OK, body = Template)))]
async fn create_template(
    State(controller): Shared,
    request: RequestId,
    Path(database): Path<String>,
    Body(options): Body<CreateTemplate>,
) -> ApiResult<Template> {
    let CreateTemplate { name, settings } = options;
    validate_name("template", &name)?;
    templates::validate_settings(&settings)?;
    if settings.rules_file.is_none() {
        return Err(Error::invalid_input("a new template needs settings.rules_file").into());
    }
    let database = find_database(&controller, &database).await?.id;
    Ok(Json(
        run_operation(&controller, &request, database, Operation::MaskTemplate { name, settings, is_new: true })
            .await?,
    ))
}

#[utoipa::path(
    post, path = "/v1/databases/{database}/templates/{template}/refresh",
    request_body = TemplateSettings, responses((status = OK, body = Template))
)]
async fn refresh_template(
    State(controller): Shared,
    request: RequestId,
    Path((database, template)): Path<(String, String)>,
    Body(settings): Body<TemplateSettings>,
) -> ApiResult<Template> {
    validate_name("template", &template)?;
    templates::validate_settings(&settings)?;
    let database = find_database(&controller, &database).await?.id;
    let operation = Operation::MaskTemplate { name: template, settings, is_new: false };
    Ok(Json(run_operation(&controller, &request, database, operation).await?))
}

#[utoipa::path(delete, path = "/v1/databases/{database}/templates/{template}", responses((status = OK, body = Deleted)))]
async fn delete_template(
    State(controller): Shared,
    request: RequestId,
    Path((database, template)): Path<(String, String)>,
) -> ApiResult<Deleted> {
    templates::delete_template(&controller, &request, &*find_database(&controller, &database).await?, &template)
        .await?;
    Ok(Json(Deleted { name: template }))
}

#[utoipa::path(
    get, path = "/v1/databases/{database}/template-rules",
    params(TemplateRulesQuery), responses((status = OK, body = TemplateRules))
)]
async fn list_template_rules(
    State(controller): Shared,
    Path(database): Path<String>,
    QueryString(query): QueryString<TemplateRulesQuery>,
) -> ApiResult<TemplateRules> {
    let database = find_database(&controller, &database).await?;
    Ok(Json(TemplateRules { rules_file: templates::list_rules(&controller, &database, query).await? }))
}
