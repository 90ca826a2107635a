//! The store on a real etcd cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use branchline_types::{Error, Result, Secret};
use branchline_wire::NodeTls;
use futures::{Stream, StreamExt, stream};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use prost::Message;
use serde::{Deserialize, Serialize};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::{Ascii, MetadataValue};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::etcd_guard::{EtcdGuard, LAST_CHANGE_KEY, Verdict};
use super::etcd_messages::*;
use super::{Condition, Entry, Event, EventStream, Operation, Store};
use crate::records::{HistoryPosition, PeriodRecord};
use crate::{Revision, format_key};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EtcdConfig {
    /// Client URLs, such as `http://127.0.0.1:2379`.
    pub endpoints: Vec<String>,
    pub user: String,
    pub password: Secret,
}

struct Member {
    channel: Channel,
    token: Mutex<Option<MetadataValue<Ascii>>>,
}

pub struct EtcdStore {
    config: EtcdConfig,
    members: Vec<Member>,
    /// The member that receives requests. It advances when that member fails.
    member_index: AtomicUsize,
    guard: Arc<EtcdGuard>,
}

fn convert_status(status: Status) -> Error {
    // For a failed connection, only the innermost error names the cause.
    let cause = std::iter::successors(std::error::Error::source(&status), |&cause| cause.source()).last();
    let message = format!("etcd request failed: {}", cause.map_or(status.message().to_owned(), ToString::to_string));
    match status.code() {
        Code::InvalidArgument | Code::PermissionDenied if !is_token_rejected(&status) => Error::internal(message),
        _ => Error::unavailable(message),
    }
}

/// etcd rejects these requests before it applies them, so repeating one is safe.
fn is_token_rejected(status: &Status) -> bool {
    status.code() == Code::Unauthenticated || TOKEN_ERRORS.iter().any(|text| status.message().contains(text))
}

fn build_prefix_range(prefix: &str) -> KeyRange {
    let stem = prefix.strip_suffix('/').unwrap_or_else(|| panic!("prefix={prefix} does not end with a slash"));
    KeyRange { key: prefix.to_owned(), range_end: format!("{stem}0") }
}

fn convert_key_value(pair: KeyValue) -> Entry {
    Entry { key: pair.key, value: pair.value, revision: pair.mod_revision }
}

impl Member {
    async fn open_stream<Q: Message + 'static, R: Message + Default + 'static>(
        &self,
        method: &'static str,
        messages: impl Stream<Item = Q> + Send + 'static,
        token: Option<MetadataValue<Ascii>>,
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

    async fn send_request<R: Message + Default + 'static>(
        &self,
        method: &'static str,
        message: impl Message + 'static,
        token: Option<MetadataValue<Ascii>>,
    ) -> Result<R, Status> {
        let mut responses = self.open_stream(method, stream::iter([message]), token).await?;
        let response = responses.message().await?.ok_or_else(|| Status::unavailable("empty response"))?;
        responses.trailers().await?;
        Ok(response)
    }

    /// Consumes the first response, which confirms the watch and has no events.
    async fn open_watch(
        &self,
        request: WatchRequest,
        token: Option<MetadataValue<Ascii>>,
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

    async fn get_token(&self, config: &EtcdConfig) -> Result<MetadataValue<Ascii>, Status> {
        if let Some(token) = self.token.lock().clone() {
            return Ok(token);
        }
        let request = AuthRequest { name: config.user.clone(), argument: config.password.expose_value().to_owned() };
        let response: AuthenticateResponse =
            self.send_request("/etcdserverpb.Auth/Authenticate", request, None).await?;
        let token: MetadataValue<Ascii> = response.token.parse().map_err(|_| Status::internal("malformed token"))?;
        Ok(self.token.lock().insert(token).clone())
    }
}

fn build_tls_connector(tls: &NodeTls) -> HttpsConnector<HttpConnector> {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    let builder = HttpsConnectorBuilder::new().with_tls_config(tls.get_client_config().as_ref().clone());
    builder.https_only().enable_http2().wrap_connector(connector)
}

impl EtcdStore {
    /// Members with `https` URLs are verified against the authorities of `tls`, and are shown its certificate.
    pub fn new(config: EtcdConfig, tls: Option<&NodeTls>) -> Result<Self> {
        if config.endpoints.is_empty() {
            return Err(Error::invalid_input("no etcd endpoint is configured"));
        }
        let create_member = |url: &String| {
            let endpoint = Endpoint::from_shared(url.clone())
                .map_err(|error| Error::invalid_input(format!("etcd endpoint {url:?} is not a URL: {error}")))?;
            let endpoint = endpoint.connect_timeout(REQUEST_TIMEOUT).http2_keep_alive_interval(KEEP_ALIVE_INTERVAL);
            let endpoint = endpoint.keep_alive_timeout(REQUEST_TIMEOUT);
            let channel = match (endpoint.uri().scheme_str(), tls) {
                (Some("https"), Some(tls)) => endpoint.connect_with_connector_lazy(build_tls_connector(tls)),
                (Some("http"), _) => endpoint.connect_lazy(),
                _ => {
                    return Err(Error::invalid_input(format!(
                        "etcd endpoint {url:?} must be http, or https with [tls]"
                    )));
                }
            };
            Ok(Member { channel, token: Mutex::new(None) })
        };
        let members = config.endpoints.iter().map(create_member).collect::<Result<_>>()?;
        Ok(Self { config, members, member_index: AtomicUsize::new(0), guard: Arc::default() })
    }

    pub fn get_guard(&self) -> Arc<EtcdGuard> {
        self.guard.clone()
    }

    /// Creates the configured user with etcd's `root` role on a new cluster, and makes credentials mandatory. It is
    /// idempotent. etcd requires that the user is named `root`.
    pub async fn enable_authentication(&self) -> Result<()> {
        let member = &self.members[0];
        if member.get_token(&self.config).await.is_ok() {
            return Ok(());
        }
        let user = self.config.user.as_str();
        let password = self.config.password.expose_value();
        for (method, name, argument) in [
            ("/etcdserverpb.Auth/RoleAdd", "root", ""),
            ("/etcdserverpb.Auth/UserAdd", user, password),
            ("/etcdserverpb.Auth/UserGrantRole", user, "root"),
            ("/etcdserverpb.Auth/AuthEnable", "", ""),
        ] {
            let request = AuthRequest { name: name.to_owned(), argument: argument.to_owned() };
            match member.send_request::<Empty>(method, request, None).await {
                Err(status) if !status.message().contains("already exists") => return Err(convert_status(status)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Runs `operation` on the current member with a valid token. A failure selects the next member.
    async fn call_member<'a, T, F: Future<Output = Result<T, Status>>>(
        &'a self,
        operation: impl Fn(&'a Member, Option<MetadataValue<Ascii>>) -> F,
    ) -> Result<T> {
        let index = self.member_index.load(Ordering::Relaxed);
        let member = &self.members[index];
        let attempt = async {
            match operation(member, Some(member.get_token(&self.config).await?)).await {
                Err(status) if is_token_rejected(&status) => {
                    member.token.lock().take();
                    operation(member, Some(member.get_token(&self.config).await?)).await
                }
                result => result,
            }
        };
        let timeout_status = |_| {
            // A token names a Raft index. An etcd that has gone back in time waits for that index, and does not reject it.
            member.token.lock().take();
            Status::unavailable(format!("no response within {REQUEST_TIMEOUT:?}"))
        };
        tokio::time::timeout(REQUEST_TIMEOUT, attempt).await.map_err(timeout_status).flatten().map_err(|status| {
            self.member_index.store((index + 1) % self.members.len(), Ordering::Relaxed);
            convert_status(status).add_context(&self.config.endpoints[index])
        })
    }

    /// Adds the guard's conditions. A member that violates them has failed. `find_last_change` returns the revision of
    /// `LAST_CHANGE_KEY` if a successful response shows it.
    async fn send_transaction(
        &self,
        request: TxnRequest,
        find_last_change: impl Fn(&TxnResponse) -> Option<Revision> + Sync,
    ) -> Result<TxnResponse> {
        const METHOD: &str = "/etcdserverpb.KV/Txn";
        let (request, find_last_change) = (&request, &find_last_change);
        self.call_member(|member, token| async move {
            loop {
                let (mut request, requirement) = (request.clone(), self.guard.get_requirement());
                requirement.iter().for_each(|requirement| requirement.add_conditions(&mut request));
                let response = member.send_request(METHOD, request, token.clone()).await?;
                let Some(requirement) = requirement else { return Ok(response) };
                match requirement.check_response(&response) {
                    Verdict::Satisfied => {
                        self.guard.record_result(None);
                        if let Some(revision) = find_last_change(&response).filter(|_| response.succeeded) {
                            self.guard.advance_position(HistoryPosition { period: requirement.get_period(), revision });
                        }
                        return Ok(response);
                    }
                    Verdict::LaterPeriod(position) => self.guard.advance_position(position),
                    Verdict::Violated(violation) => {
                        self.guard.record_result(Some(&violation));
                        if let Some(mark) = violation.rollback_mark {
                            member.send_request::<TxnResponse>(METHOD, mark, token).await?;
                        }
                        return Err(Status::unavailable(violation.message));
                    }
                }
            }
        })
        .await
    }

    /// Returns the entries and the revision of their snapshot. A read is idempotent, so a failed one is repeated on each
    /// other member.
    async fn read_range(&self, range: KeyRange) -> Result<(Vec<Entry>, Revision)> {
        let success = [range, KeyRange::for_key(LAST_CHANGE_KEY.into())].map(RequestOp::read_range).into();
        let request = TxnRequest { success, ..TxnRequest::default() };
        let find_last_change =
            |response: &TxnResponse| Some(response.responses.get(1)?.range.as_ref()?.kvs.first()?.mod_revision);
        let mut remaining_attempts = self.members.len();
        let response = loop {
            remaining_attempts -= 1;
            match self.send_transaction(request.clone(), find_last_change).await {
                Err(error) if error.is_retryable() && remaining_attempts > 0 => {}
                result => break result?,
            }
        };
        let ranges: Vec<_> = response.responses.into_iter().filter_map(|response| response.range).collect();
        let (true, Ok([range, _])) = (response.succeeded, <[_; 2]>::try_from(ranges)) else {
            return Err(Error::unavailable("etcd did not return the requested keys"));
        };
        Ok((range.kvs.into_iter().map(convert_key_value).collect(), range.header.revision))
    }
}

#[async_trait]
impl Store for EtcdStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        Ok(self.read_range(KeyRange::for_key(key.to_owned())).await?.0.pop())
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        self.read_range(build_prefix_range(prefix)).await
    }

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        let convert_condition = |condition| match condition {
            Condition::HasRevision { key, revision } => Compare::for_revision(key, COMPARE_EQUAL, revision),
            Condition::Exists { key } => Compare::for_revision(key, COMPARE_GREATER, 0),
        };
        let convert_operation = |operation| match operation {
            Operation::Put { key, value } => RequestOp::put_value(key, value),
            Operation::DeletePrefix { prefix } => {
                RequestOp { delete_range: Some(build_prefix_range(&prefix)), ..RequestOp::default() }
            }
        };
        // etcd refuses a transaction that both deletes and writes a key.
        let deletes_last_change = operations.iter().any(
            |operation| matches!(operation, Operation::DeletePrefix { prefix } if LAST_CHANGE_KEY.starts_with(prefix)),
        );
        let last_change = (!operations.is_empty() && !deletes_last_change)
            .then(|| RequestOp::put_value(LAST_CHANGE_KEY.into(), Vec::new()));
        // A controller relays other nodes' starts, whose revision is not in the period that the request required.
        let period_key = format_key::<PeriodRecord>(&());
        let is_change_in_period = last_change.is_some()
            && !operations
                .iter()
                .any(|operation| matches!(operation, Operation::Put { key, .. } if *key == period_key));
        let request = TxnRequest {
            compare: conditions.into_iter().map(convert_condition).collect(),
            success: operations.into_iter().map(convert_operation).chain(last_change).collect(),
            failure: Vec::new(),
        };
        let response =
            self.send_transaction(request, |response| is_change_in_period.then_some(response.header.revision)).await?;
        Ok(response.succeeded.then_some(response.header.revision))
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let KeyRange { key, range_end } = build_prefix_range(prefix);
        let request = WatchRequest { create: WatchCreateRequest { key, range_end, start_revision: first_revision } };
        let responses = self.call_member(|member, token| member.open_watch(request.clone(), token)).await?;
        // The member can have been replaced since the caller's last read.
        self.read_range(KeyRange::for_key(LAST_CHANGE_KEY.into())).await?;
        let guard = self.get_guard();
        let convert_event = move |event: WatchEvent| {
            if event.is_delete {
                return Event::Delete { key: event.kv.key };
            }
            guard.observe_put(&event.kv);
            Event::Put(convert_key_value(event.kv))
        };
        let convert_response = move |response: Result<WatchResponse, Status>| match response.map_err(convert_status)? {
            WatchResponse { canceled: true, cancel_reason, .. } => {
                Err(Error::unavailable(format!("etcd canceled the watch: {cancel_reason}")))
            }
            WatchResponse { events, .. } => Ok(events.into_iter().map(&convert_event).collect()),
        };
        Ok(responses.map(convert_response).boxed())
    }

    fn has_wrong_contents(&self) -> bool {
        self.guard.is_violated()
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
