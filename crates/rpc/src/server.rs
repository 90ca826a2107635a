//! The serving side.

use std::collections::HashMap;

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use branchline_types::{Error, Result, Secret};
use branchline_wire::Scope;
use futures::future::{BoxFuture, Either};
use serde_json::Value;

use crate::{Call, isolate_panic};

/// A request extension: the client uses TLS without a certificate, so it is not a node.
#[derive(Clone)]
pub struct UncertifiedClient;

pub(crate) type JsonHandler = Box<dyn Fn(Value) -> BoxFuture<'static, Result<Value>> + Send + Sync>;

/// Maps calls to handlers that each receive a clone of the state.
pub struct RpcRouter<S> {
    state: S,
    router: Router,
    /// The same handlers by method, for a [`Link`](crate::Link).
    pub(crate) json_handlers: HashMap<&'static str, JsonHandler>,
    should_isolate_panics: bool,
}

impl<S: Clone + Send + Sync + 'static> RpcRouter<S> {
    pub fn new(state: S) -> Self {
        Self { state, router: Router::new(), json_handlers: HashMap::new(), should_isolate_panics: false }
    }

    /// Runs the handlers that are added afterwards in [`isolate_panic`].
    pub fn isolate_panics(self) -> Self {
        Self { should_isolate_panics: true, ..self }
    }

    pub fn add_handler<C, H, F>(mut self, handler: H) -> Self
    where
        C: Call,
        H: Fn(S, C) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Result<C::Response>> + Send + 'static,
    {
        let should_isolate_panics = self.should_isolate_panics;
        let handler = move |state, request| {
            let response = handler(state, request);
            if should_isolate_panics { Either::Left(isolate_panic(response)) } else { Either::Right(response) }
        };
        let state = self.state.clone();
        let link_handler = handler.clone();
        let handle_json = move |request| -> BoxFuture<'static, _> {
            let response = serde_json::from_value(request).map(|request| link_handler(state.clone(), request));
            Box::pin(async {
                serde_json::to_value(response.map_err(Error::invalid_input)?.await?).map_err(Error::internal)
            })
        };
        self.json_handlers.insert(C::METHOD, Box::new(handle_json));
        let state = self.state.clone();
        let handle_request = move |Json(request): Json<C>| async move {
            let result = tokio::spawn(handler(state, request)).await;
            Json(result.unwrap_or_else(|error| Err(Error::internal(format!("{} failed: {error}", C::METHOD)))))
        };
        Self { router: self.router.route(&format!("/rpc/{}", C::METHOD), post(handle_request)), ..self }
    }

    /// Returns routes that require a node credential.
    pub fn into_routes(self, cluster_secret: &Secret) -> Router {
        self.router.route_layer(middleware::from_fn_with_state(cluster_secret.clone(), authenticate_request))
    }
}

async fn authenticate_request(State(cluster_secret): State<Secret>, request: Request, next: Next) -> Response {
    if request.extensions().get::<UncertifiedClient>().is_some() {
        let error = Error::unauthorized("a control call requires a certificate of the cluster's authority");
        return Json(Err::<(), _>(error)).into_response();
    }
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = Secret::new(header.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default());
    match Scope::Node.verify_token(&token, &cluster_secret) {
        Ok(()) => next.run(request).await,
        Err(error) => Json(Err::<(), _>(error)).into_response(),
    }
}
