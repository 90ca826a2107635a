//! One TCP connection to a member of etcd. It never reconnects, so all of its replies come from one run of that member.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use branchline_types::{Error, Result};
use branchline_wire::NodeTls;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream, StreamExt, stream};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use prost::Message;
use tonic::codegen::http::uri::{PathAndQuery, Uri};
use tonic::metadata::{Ascii, MetadataValue};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::util::BoxService;
use tower::{BoxError, Service, ServiceExt};

use super::etcd::EtcdConfig;
use super::etcd_guard::{LAST_CHANGE_KEY, WriteBarrier};
use super::etcd_messages::*;
use super::etcd_version::check_version;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// etcd hashes the password for each login, so repeating a slow one would add to its load.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
const CLOSED_MESSAGE: &str = "the connection was closed before the request";
/// etcd closes a connection that pings more often than every 5 s.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(6);
const MAX_RESPONSE_BYTES: usize = 1 << 30;
/// etcd 3.4 to 3.6 send these with generic status codes, or as the reason for canceling a watch.
const TOKEN_ERRORS: [&str; 4] = [
    "etcdserver: invalid auth token",
    "etcdserver: user name is empty",
    // A JWT predates a change of users or roles. Early releases of 3.4 and 3.5 send the second text.
    "etcdserver: revision of auth store is old",
    "auth: revision in header is old",
];

pub type Token = MetadataValue<Ascii>;
type Login = Shared<BoxFuture<'static, Result<Token, Status>>>;

/// For a failed connection, only the innermost error names the cause.
fn describe_cause(status: &Status) -> String {
    let cause = std::iter::successors(std::error::Error::source(status), |&cause| cause.source()).last();
    cause.map_or(status.message().to_owned(), ToString::to_string)
}

pub fn convert_status(status: Status) -> Error {
    let message = format!("etcd request failed: {}", describe_cause(&status));
    match status.code() {
        Code::InvalidArgument | Code::PermissionDenied if !is_token_rejected(&status) => Error::internal(message),
        _ => Error::unavailable(message),
    }
}

/// etcd rejects these requests before it applies them, so repeating one is safe.
fn is_token_rejected(status: &Status) -> bool {
    status.code() == Code::Unauthenticated || TOKEN_ERRORS.iter().any(|text| status.message().contains(text))
}

/// Returns a connector that fails after its first success.
fn limit_to_one_connection<C>(connector: C) -> BoxService<Uri, C::Response, BoxError>
where
    C: Service<Uri, Error: Into<BoxError>, Future: Send> + Clone + Send + 'static,
{
    let has_connected = Arc::new(AtomicBool::new(false));
    BoxService::new(tower::service_fn(move |uri| {
        let (connector, has_connected) = (connector.clone(), has_connected.clone());
        async move {
            if has_connected.load(Ordering::Relaxed) {
                return Err(CLOSED_MESSAGE.into());
            }
            connector.oneshot(uri).await.map_err(Into::into).inspect(|_| has_connected.store(true, Ordering::Relaxed))
        }
    }))
}

pub struct Member {
    config: Arc<EtcdConfig>,
    endpoint: Endpoint,
    tcp_connector: HttpConnector,
    tls_connector: Option<HttpsConnector<HttpConnector>>,
    connection: Mutex<Option<Arc<Connection>>>,
}

impl Member {
    pub fn new(url: &str, config: Arc<EtcdConfig>, tls: Option<&NodeTls>) -> Result<Self> {
        let endpoint = Endpoint::from_shared(url.to_owned())
            .map_err(|error| Error::invalid_input(format!("etcd endpoint {url:?} is not a URL: {error}")))?;
        let endpoint = endpoint.connect_timeout(REQUEST_TIMEOUT).http2_keep_alive_interval(KEEP_ALIVE_INTERVAL);
        let endpoint = endpoint.keep_alive_timeout(REQUEST_TIMEOUT);
        let mut tcp_connector = HttpConnector::new();
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        let tls_connector = match (endpoint.uri().scheme_str(), tls) {
            (Some("https"), Some(tls)) => {
                let builder = HttpsConnectorBuilder::new().with_tls_config(tls.get_client_config().as_ref().clone());
                Some(builder.https_only().enable_http2().wrap_connector(tcp_connector.clone()))
            }
            (Some("http"), _) => None,
            _ => return Err(Error::invalid_input(format!("etcd endpoint {url:?} must be http, or https with [tls]"))),
        };
        Ok(Self { config, endpoint, tcp_connector, tls_connector, connection: Mutex::default() })
    }

    /// The result connects at its first request.
    pub fn get_connection(&self) -> Arc<Connection> {
        let create_connection = || {
            let channel = match &self.tls_connector {
                Some(tls) => self.endpoint.connect_with_connector_lazy(limit_to_one_connection(tls.clone())),
                None => self.endpoint.connect_with_connector_lazy(limit_to_one_connection(self.tcp_connector.clone())),
            };
            let (config, login, write_barrier) = (self.config.clone(), Mutex::default(), WriteBarrier::default());
            Arc::new(Connection { channel, config, login, write_barrier })
        };
        self.connection.lock().get_or_insert_with(create_connection).clone()
    }

    /// Runs `operation` with a valid token. It repeats only a request that etcd has not applied.
    pub async fn run_operation<T, F: Future<Output = Result<T, Status>>>(
        &self,
        operation: impl Fn(Arc<Connection>, Option<Token>) -> F,
    ) -> Result<T, Status> {
        let mut may_repeat = true;
        loop {
            let connection = self.get_connection();
            let login = connection.start_login();
            let result = match login.clone().await {
                Ok(token) => operation(connection.clone(), Some(token)).await,
                Err(status) => Err(status),
            };
            match &result {
                Err(status) if describe_cause(status).contains(CLOSED_MESSAGE) => {
                    self.connection.lock().take_if(|current| Arc::ptr_eq(current, &connection));
                }
                Err(status) if is_token_rejected(status) => {
                    drop(connection.login.lock().take_if(|current| current.ptr_eq(&login)));
                }
                _ => return result,
            }
            if !std::mem::take(&mut may_repeat) {
                return result;
            }
        }
    }
}

pub struct Connection {
    channel: Channel,
    config: Arc<EtcdConfig>,
    /// A token names a Raft index, for which an etcd that has gone back in time would wait. So no other connection uses it.
    login: Mutex<Option<Login>>,
    pub write_barrier: WriteBarrier,
}

impl Connection {
    async fn open_stream<Q: Message + 'static, R: Message + Default + 'static>(
        &self,
        method: &'static str,
        messages: impl Stream<Item = Q> + Send + 'static,
        token: Option<Token>,
    ) -> Result<Streaming<R>, Status> {
        let mut request = Request::new(messages);
        // Without this header, a watch on a partitioned member stalls silently.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        if let Some(token) = token {
            request.metadata_mut().insert("token", token);
        }
        let mut client = tonic::client::Grpc::new(self.channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
        client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(client.streaming(request, PathAndQuery::from_static(method), ProstCodec::default()).await?.into_inner())
    }

    pub async fn send_request<R: Message + Default + 'static>(
        &self,
        method: &'static str,
        message: impl Message + 'static,
        token: Option<Token>,
    ) -> Result<R, Status> {
        let mut responses = self.open_stream(method, stream::iter([message]), token).await?;
        let response = responses.message().await?.ok_or_else(|| Status::unavailable("empty response"))?;
        responses.trailers().await?;
        Ok(response)
    }

    /// Consumes the first response, which confirms the watch and has no events.
    pub async fn open_watch(
        &self,
        request: WatchRequest,
        token: Option<Token>,
    ) -> Result<Streaming<WatchResponse>, Status> {
        let messages = stream::iter([request]).chain(stream::pending());
        let mut responses = self.open_stream("/etcdserverpb.Watch/Watch", messages, token).await?;
        match responses.message().await? {
            // Early releases give this reason for every rejected token.
            Some(WatchResponse { canceled: true, cancel_reason, .. })
                if cancel_reason.contains("permission denied") =>
            {
                Err(Status::unauthenticated(cancel_reason))
            }
            Some(WatchResponse { canceled: true, cancel_reason, .. }) => Err(Status::unavailable(cancel_reason)),
            Some(WatchResponse { events, .. }) if events.is_empty() => Ok(responses),
            _ => Err(Status::unavailable("the watch was not confirmed")),
        }
    }

    pub async fn read_status(&self, token: Option<Token>) -> Result<StatusResponse, Status> {
        self.send_request("/etcdserverpb.Maintenance/Status", Empty {}, token).await
    }

    /// A login is a write, which etcd drops during an election. A read fails then, and otherwise gets as far as its
    /// authorization only once a leader has confirmed it.
    async fn require_leader(&self) -> Result<(), Status> {
        let read = KeyRange::for_key(LAST_CHANGE_KEY.into());
        match self.send_request::<Empty>("/etcdserverpb.KV/Range", read, None).await {
            Err(status) if status.code() == Code::Unavailable => Err(status),
            _ => Ok(()),
        }
    }

    async fn log_in(self: Arc<Self>) -> Result<Token, Status> {
        self.require_leader().await?;
        let request =
            AuthRequest { name: self.config.user.clone(), argument: self.config.password.expose_value().to_owned() };
        let response: AuthenticateResponse =
            self.send_request("/etcdserverpb.Auth/Authenticate", request, None).await?;
        let token: Token = response.token.parse().map_err(|_| Status::internal("malformed token"))?;
        match self.read_status(Some(token.clone())).await {
            // etcd can reserve the status for the role `root`.
            Err(status) if status.code() == Code::PermissionDenied => {}
            status => check_version(&status?.version).map_err(Status::unavailable)?,
        }
        Ok(token)
    }

    /// All requests share one login, which continues after their timeouts.
    pub fn start_login(self: &Arc<Self>) -> Login {
        let spawn_login = || {
            let build_error = |_| Status::unavailable(format!("no response to the login within {LOGIN_TIMEOUT:?}"));
            let login = tokio::time::timeout(LOGIN_TIMEOUT, self.clone().log_in());
            let login = login.map(move |result| result.map_err(build_error).flatten()).boxed().shared();
            tokio::spawn(login.clone());
            login
        };
        let mut login = self.login.lock();
        drop(login.take_if(|login| matches!(login.peek(), Some(Err(_)))));
        login.get_or_insert_with(spawn_login).clone()
    }
}

#[test]
fn rejected_tokens_are_recognized_as_each_release_reports_them() {
    for status in [
        Status::unknown("auth: revision in header is old"),
        Status::invalid_argument("etcdserver: revision of auth store is old"),
        Status::invalid_argument("etcdserver: user name is empty"),
        Status::unavailable("rpc error: code = Unauthenticated desc = etcdserver: invalid auth token"),
    ] {
        assert!(is_token_rejected(&status) && convert_status(status.clone()).is_retryable(), "{status}");
    }
    assert!(!is_token_rejected(&Status::invalid_argument(
        "etcdserver: authentication failed, invalid user ID or password"
    )));
}
