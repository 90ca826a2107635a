//! Routes and error mapping. Handlers only translate between HTTP and the operations.

mod access;
mod access_rules;
mod branches;
mod databases;
mod endpoints;
mod fleet;
mod history;
mod imports;
mod nodes;
mod openapi;
mod reversals;
mod templates;

use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use branchline_types::{Error, ErrorKind, Result, ResultExt};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;

use crate::api::ErrorBody;
use crate::controller::Controller;
use crate::request::RequestId;

const MIN_TOKEN_BYTES: usize = 16;

type Shared = State<Arc<Controller>>;
type ApiResult<T> = Result<Json<T>, ApiError>;

pub fn build_routes(controller: Arc<Controller>) -> Result<Router> {
    let token_file = &controller.config.token_file;
    let token = std::fs::read_to_string(token_file).add_context(|| format!("token_file {}", token_file.display()))?;
    if token.trim().len() < MIN_TOKEN_BYTES {
        return Err(Error::invalid_input(format!(
            "token_file {} holds fewer than {MIN_TOKEN_BYTES} bytes",
            token_file.display()
        )));
    }
    let (routes, document) = OpenApiRouter::with_openapi(openapi::ApiDocument::openapi())
        .merge(access::build_routes())
        .merge(access_rules::build_routes())
        .merge(databases::build_routes())
        .merge(branches::build_routes())
        .merge(endpoints::build_routes())
        .merge(fleet::build_routes())
        .merge(history::build_routes())
        .merge(imports::build_routes())
        .merge(nodes::build_routes())
        .merge(reversals::build_routes())
        .merge(templates::build_routes())
        .split_for_parts();
    let document = openapi::complete_document(&document);
    let access_state = (controller.clone(), blake3::hash(token.trim().as_bytes()));
    Ok(routes
        .route_layer(middleware::from_fn_with_state(access_state, access::serve_request))
        .route("/v1/openapi.json", get(|| async { Json(document) }))
        .with_state(controller))
}

struct ApiError(Error);

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        Self(Error::invalid_input(rejection.body_text()))
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self(Error::invalid_input(rejection.body_text()))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.0.kind {
            ErrorKind::InvalidInput => StatusCode::BAD_REQUEST,
            ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Refused | ErrorKind::Fenced => StatusCode::CONFLICT,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Corruption | ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        // `serve_request` makes the error final.
        (status, Extension(self.0.clone()), Json(ErrorBody { error: self.0 })).into_response()
    }
}

/// A JSON request body whose rejection has the API's error format.
#[derive(FromRequest)]
#[from_request(via(Json), rejection(ApiError))]
struct Body<T>(T);

/// A query string whose rejection has the API's error format.
#[derive(FromRequestParts)]
#[from_request(via(Query), rejection(ApiError))]
struct QueryString<T>(T);

impl<S: Sync> FromRequestParts<S> for RequestId {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        Ok(parts.extensions.get::<Self>().cloned().unwrap_or_else(Self::generate))
    }
}
