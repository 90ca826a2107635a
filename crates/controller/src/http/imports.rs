//! Routes of imports.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use branchline_metadata::records::ImportRecord;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiResult, Body, Shared};
use crate::api::*;
use crate::controller::Controller;
use crate::request::RequestId;
use crate::{imports, names, views};

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_imports, start_import))
        .routes(routes!(show_import, cancel_import))
        .routes(routes!(cut_over))
}

#[utoipa::path(get, path = "/v1/imports", responses((status = OK, body = [Import])))]
async fn list_imports(State(controller): Shared) -> ApiResult<Vec<Import>> {
    let records = controller.metadata.list_known_records::<ImportRecord>(&()).await?;
    Ok(Json(records.iter().map(|import| imports::describe_import(&controller, import)).collect()))
}

#[utoipa::path(post, path = "/v1/imports", request_body = StartImport, responses((status = OK, body = Import)))]
async fn start_import(
    State(controller): Shared,
    request: RequestId,
    Body(options): Body<StartImport>,
) -> ApiResult<Import> {
    imports::start_import(&controller, &request, &options).await?;
    show_import(State(controller), Path(options.database.name)).await
}

#[utoipa::path(get, path = "/v1/imports/{name}", responses((status = OK, body = Import)))]
async fn show_import(State(controller): Shared, Path(name): Path<String>) -> ApiResult<Import> {
    let import = imports::find_import(&controller, &name).await?;
    Ok(Json(imports::describe_import(&controller, &import)))
}

#[utoipa::path(delete, path = "/v1/imports/{name}", responses((status = OK, body = Deleted)))]
async fn cancel_import(State(controller): Shared, request: RequestId, Path(name): Path<String>) -> ApiResult<Deleted> {
    imports::cancel_import(&controller, &request, &name).await?;
    Ok(Json(Deleted { name }))
}

#[utoipa::path(post, path = "/v1/imports/{name}/cutover", request_body = CutOver, responses((status = OK, body = ImportedDatabase)))]
async fn cut_over(
    State(controller): Shared,
    request: RequestId,
    Path(name): Path<String>,
    Body(options): Body<CutOver>,
) -> ApiResult<ImportedDatabase> {
    let warning = imports::cut_over(&controller, &request, &name, &options).await?;
    views::wait_for_database_backup(&controller, &name, super::databases::BACKUP_TIMEOUT).await?;
    let database = names::find_database(&controller, &name).await?;
    let database = views::build_database(&controller, &database).await?;
    Ok(Json(ImportedDatabase { database, warnings: Vec::from_iter(warning) }))
}
