//! Authentication, authorization and auditing of every request, and the routes of tokens and the audit log.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{FromRequest, MatchedPath, Path, Query, RawPathParams, Request, State};
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use branchline_types::{Error, Result, ResultExt};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::databases::BACKUP_TIMEOUT;
use super::{ApiError, ApiResult, Body, Shared};
use crate::api::*;
use crate::controller::Controller;
use crate::request::RequestId;
use crate::request_attempt::Attempt;
use crate::tokens::{Caller, TokenRecord};
use crate::{audit, tokens};

/// The least scope of each route that does not need `admin`. The handlers check who owns a branch.
const ROUTE_SCOPES: &[(Method, &str, TokenScope)] = &[
    (Method::GET, "/v1/nodes", TokenScope::Read),
    (Method::GET, "/v1/databases", TokenScope::Read),
    (Method::GET, "/v1/usage", TokenScope::Read),
    (Method::GET, "/v1/servers", TokenScope::Read),
    (Method::GET, "/v1/databases/{database}", TokenScope::Read),
    (Method::GET, "/v1/databases/{database}/templates", TokenScope::Read),
    (Method::GET, "/v1/databases/{database}/endpoints", TokenScope::Read),
    (Method::GET, "/v1/databases/{database}/branches", TokenScope::Read),
    (Method::GET, "/v1/databases/{database}/branches/{branch}", TokenScope::Read),
    (Method::GET, "/v1/databases/{database}/branches/{branch}/history", TokenScope::Read),
    (Method::POST, "/v1/databases/{database}/branches", TokenScope::Branches),
    (Method::GET, "/v1/databases/{database}/branches/{branch}/uri", TokenScope::Branches),
    (Method::PATCH, "/v1/databases/{database}/branches/{branch}", TokenScope::Branches),
    (Method::DELETE, "/v1/databases/{database}/branches/{branch}", TokenScope::Branches),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/reset", TokenScope::Branches),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/undelete", TokenScope::Branches),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/schema-diff", TokenScope::Branches),
    (Method::GET, "/v1/databases/{database}/branches/{branch}/logs", TokenScope::Branches),
    (Method::GET, "/v1/databases/{database}/endpoints/{endpoint}/uri", TokenScope::Restore),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/protect", TokenScope::Restore),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/restore", TokenScope::Restore),
    (Method::PUT, "/v1/databases/{database}/endpoints/{endpoint}", TokenScope::Restore),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/diff", TokenScope::Restore),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/revert", TokenScope::Restore),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/restore-table", TokenScope::Restore),
    (Method::GET, "/v1/databases/{database}/jobs", TokenScope::Read),
    (Method::DELETE, "/v1/databases/{database}/jobs/{id}", TokenScope::Restore),
    (Method::GET, "/v1/databases/{database}/job-output", TokenScope::Restore),
];

/// These protect or delete data, or revoke access, so they succeed only once the loss of etcd cannot undo them.
const DURABLE_ROUTES: &[(Method, &str)] = &[
    (Method::POST, "/v1/databases/{database}/templates/{template}/refresh"),
    (Method::DELETE, "/v1/databases/{database}/templates/{template}"),
    (Method::DELETE, "/v1/databases/{database}/endpoints/{endpoint}"),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/protect"),
    (Method::POST, "/v1/databases/{database}/branches/{branch}/undelete"),
    (Method::PATCH, "/v1/databases/{database}"),
    (Method::PATCH, "/v1/databases/{database}/branches/{branch}"),
    (Method::POST, "/v1/databases/{database}/rotate-password"),
    (Method::PUT, "/v1/databases/{database}/access-rules"),
    (Method::DELETE, "/v1/tokens/{name}"),
    (Method::DELETE, "/v1/databases/{database}"),
    (Method::DELETE, "/v1/databases/{database}/branches/{branch}"),
    (Method::DELETE, "/v1/imports/{name}"),
];

pub fn build_routes() -> OpenApiRouter<Arc<Controller>> {
    OpenApiRouter::new()
        .routes(routes!(list_tokens, create_token))
        .routes(routes!(delete_token))
        .routes(routes!(list_audit_entries))
}

async fn authenticate_caller(
    controller: &Controller,
    cluster_token_hash: blake3::Hash,
    bearer: &str,
) -> Result<Caller> {
    // `blake3::Hash` compares in constant time.
    if blake3::hash(bearer.as_bytes()) == cluster_token_hash {
        return Ok(Caller(None));
    }
    let build_error =
        || Error::unauthorized("the API token is missing or wrong; check --token-file or BRANCHLINE_TOKEN");
    Ok(Caller(Some(tokens::find_token(controller, bearer).await?.ok_or_else(build_error)?)))
}

pub fn get_required_scope(method: &str, route: &str) -> TokenScope {
    let entry = ROUTE_SCOPES.iter().find(|entry| entry.0 == method && entry.1 == route);
    entry.map_or(TokenScope::Admin, |entry| entry.2)
}

fn authorize_request(caller: &Caller, method: &Method, route: &str, parameters: &RawPathParams) -> Result<()> {
    let Some(Token { name, scope, .. }) = caller.get_limited_token() else { return Ok(()) };
    let required_scope = get_required_scope(method.as_str(), route);
    if *scope < required_scope {
        return Err(Error::refused(format!(
            "this request needs a token with the scope {required_scope}, and token {name} has the scope {scope}"
        )));
    }
    match parameters.iter().find(|&(key, value)| key == "database" && !caller.may_reach_database(value)) {
        Some((_, database)) => Err(Error::refused(format!("token {name} does not reach database {database}"))),
        None => Ok(()),
    }
}

/// A branch's `direct_uri` has the superuser's password if the caller may do everything.
fn can_reveal_password(caller: &Caller, route: &str) -> bool {
    let returns_branches = route.ends_with("/branches") || route.ends_with("/branches/{branch}");
    route.ends_with("/uri") || (returns_branches && caller.get_limited_token().is_none())
}

async fn wait_for_change_backup(controller: &Controller) -> Result<()> {
    // Requests of other tasks can be ahead of this one, each with a timeout of its own.
    let result = tokio::time::timeout(BACKUP_TIMEOUT, controller.metadata.wait_for_backup()).await;
    let result = result.map_err(|_| Error::unavailable(format!("no upload succeeded within {BACKUP_TIMEOUT:?}")));
    result
        .flatten()
        .add_context(|| "the change is in effect, but the metadata backup lacks it, so the loss of etcd would undo it")
}

/// Returns `None` for a request that only reads, or has no idempotency key.
fn derive_request_id(caller: &Caller, parts: &Parts) -> Option<String> {
    let key = parts.headers.get(IDEMPOTENCY_KEY_HEADER).filter(|_| !parts.method.is_safe())?;
    let prefix = format!("{} {} {} ", caller.get_name().unwrap_or_default(), parts.method, parts.uri.path());
    Some(blake3::hash(&[prefix.as_bytes(), key.as_bytes()].concat()).to_hex().to_string())
}

/// Records a final error before the client gets it, because another controller can still have an attempt of the request.
async fn run_attempt(
    controller: &Controller,
    request_id: Option<String>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let Some(request_id) = request_id else { return Ok(next.run(request).await) };
    let attempt = Arc::new(Attempt::begin(&controller.metadata, request_id).await?);
    request.extensions_mut().insert(RequestId::for_attempt(attempt.clone()));
    let mut response = next.run(request).await;
    match response.extensions_mut().remove::<Error>() {
        Some(error) => Err(attempt.record_error(&controller.metadata, error, controller.clock.get_time()).await),
        None => Ok(response),
    }
}

pub async fn serve_request(
    State((controller, cluster_token_hash)): State<(Arc<Controller>, blake3::Hash)>,
    route: MatchedPath,
    path_parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (mut parts, body) = request.into_parts();
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer = header.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default();
    let caller = authenticate_caller(&controller, cluster_token_hash, bearer).await?;
    let body =
        Bytes::from_request(Request::new(body), &()).await.map_err(|error| Error::invalid_input(error.body_text()))?;
    // Serde would accept an array as a request's fields in order, but the audit log needs their names.
    if body.trim_ascii_start().starts_with(b"[") {
        return Err(Error::invalid_input("the request's body must be a JSON object, not an array").into());
    }
    let status_sender = (!parts.method.is_safe() || can_reveal_password(&caller, route.as_str())).then(|| {
        let entry = AuditEntry {
            time: controller.clock.get_time(),
            token: caller.get_name(),
            controller: controller.context.name.to_string(),
            method: parts.method.to_string(),
            path: parts.uri.path().to_owned(),
            parameters: audit::extract_parameters(&body),
            status: None,
            error: None,
        };
        audit::record_request(controller.clone(), entry)
    });
    let authorization = authorize_request(&caller, &parts.method, route.as_str(), &path_parameters);
    let needs_backup = DURABLE_ROUTES.iter().any(|(method, path)| *method == parts.method && *path == route.as_str());
    let request_id = derive_request_id(&caller, &parts);
    parts.extensions.insert(caller);
    // A separate task finishes the operation even if the client disconnects.
    let operation = tokio::spawn(async move {
        let result = match authorization {
            Ok(()) => run_attempt(&controller, request_id, Request::from_parts(parts, body.into()), next).await,
            Err(error) => Err(error),
        };
        let mut response = result.map_err(ApiError).into_response();
        if needs_backup
            && response.status().is_success()
            && let Err(error) = wait_for_change_backup(&controller).await
        {
            response = ApiError(error).into_response();
        }
        status_sender.map(|sender| sender.send(response.status().as_u16()));
        response
    });
    Ok(operation.await.map_err(Error::internal)?)
}

#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = [Token])))]
async fn list_tokens(State(controller): Shared) -> ApiResult<Vec<Token>> {
    let records = controller.metadata.list_known_records::<TokenRecord>(&()).await?;
    Ok(Json(records.into_iter().map(|record| record.value.token).collect()))
}

#[utoipa::path(post, path = "/v1/tokens", request_body = CreateToken, responses((status = OK, body = NewToken)))]
async fn create_token(
    State(controller): Shared,
    request: RequestId,
    Body(options): Body<CreateToken>,
) -> ApiResult<NewToken> {
    Ok(Json(tokens::create_token(&controller, &request, &options).await?))
}

#[utoipa::path(delete, path = "/v1/tokens/{name}", responses((status = OK, body = Deleted)))]
async fn delete_token(State(controller): Shared, request: RequestId, Path(name): Path<String>) -> ApiResult<Deleted> {
    tokens::delete_token(&controller, &request, &name).await?;
    Ok(Json(Deleted { name }))
}

#[utoipa::path(get, path = "/v1/audit", params(AuditQuery), responses((status = OK, body = [AuditEntry])))]
async fn list_audit_entries(
    State(controller): Shared,
    query: Result<Query<AuditQuery>, axum::extract::rejection::QueryRejection>,
) -> ApiResult<Vec<AuditEntry>> {
    let Query(query) = query.map_err(|rejection| Error::invalid_input(rejection.body_text()))?;
    Ok(Json(audit::list_entries(&controller, &query).await?))
}
