//! The store on a real etcd cluster.

use std::sync::Arc;

use async_trait::async_trait;
use branchline_types::{Error, Result, Secret};
use branchline_wire::NodeTls;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::etcd_connection::{Connection, Member, REQUEST_TIMEOUT, Token, convert_status};
use super::etcd_guard::{EtcdGuard, LAST_CHANGE_KEY, Verdict, build_period_end};
use super::etcd_messages::*;
use super::etcd_selection::MemberSelector;
use super::{Condition, Entry, Event, EventStream, Operation, Store};
use crate::records::{HistoryPosition, PeriodRecord};
use crate::{Revision, format_key};

const KEYS_PER_PAGE: i64 = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EtcdConfig {
    /// Client URLs, such as `http://127.0.0.1:2379`.
    pub endpoints: Vec<String>,
    pub user: String,
    pub password: Secret,
}

pub struct EtcdStatus {
    /// The size of the member's database file, which its quota limits.
    pub database_bytes: u64,
    /// etcd refuses writes until an operator clears the alarm.
    pub has_alarm: bool,
}

pub struct EtcdStore {
    config: Arc<EtcdConfig>,
    members: Vec<Member>,
    selector: MemberSelector,
    guard: Arc<EtcdGuard>,
}

fn build_prefix_range(prefix: &str) -> KeyRange {
    let stem = prefix.strip_suffix('/').unwrap_or_else(|| panic!("prefix={prefix} does not end with a slash"));
    KeyRange { key: prefix.to_owned(), range_end: format!("{stem}0"), ..KeyRange::default() }
}

fn convert_key_value(pair: KeyValue) -> Entry {
    Entry { key: pair.key, value: pair.value, revision: pair.mod_revision }
}

fn build_read(range: KeyRange) -> TxnRequest {
    let success = [range, KeyRange::for_key(LAST_CHANGE_KEY.into())].map(RequestOp::read_range).into();
    TxnRequest { success, ..TxnRequest::default() }
}

/// Returns the revision of `LAST_CHANGE_KEY` in the period that `request` required, if `response` shows it.
fn find_last_change(request: &TxnRequest, response: &TxnResponse) -> Option<Revision> {
    if !response.succeeded || begins_period(request) {
        None
    } else if request.has_put(LAST_CHANGE_KEY) {
        Some(response.header.revision)
    } else {
        Some(response.responses.last()?.range.as_ref()?.kvs.first()?.mod_revision)
    }
}

fn begins_period(request: &TxnRequest) -> bool {
    request.has_put(&format_key::<PeriodRecord>(&()))
}

impl EtcdStore {
    /// Members with `https` URLs are verified against the authorities of `tls`, and are shown its certificate.
    pub fn new(config: EtcdConfig, tls: Option<&NodeTls>) -> Result<Self> {
        if config.endpoints.is_empty() {
            return Err(Error::invalid_input("no etcd endpoint is configured"));
        }
        let config = Arc::new(config);
        let members =
            config.endpoints.iter().map(|url| Member::new(url, config.clone(), tls)).collect::<Result<_>>()?;
        Ok(Self { selector: MemberSelector::new(config.endpoints.len()), config, members, guard: Arc::default() })
    }

    pub fn get_guard(&self) -> Arc<EtcdGuard> {
        self.guard.clone()
    }

    /// Creates the configured user with etcd's `root` role on a new cluster, and makes credentials mandatory. It is
    /// idempotent. etcd requires that the user is named `root`.
    pub async fn enable_authentication(&self) -> Result<()> {
        if self.members[0].run_operation(|_, _| async { Ok(()) }).await.is_ok() {
            return Ok(());
        }
        let connection = self.members[0].get_connection();
        let user = self.config.user.as_str();
        let password = self.config.password.expose_value();
        for (method, name, argument) in [
            ("/etcdserverpb.Auth/RoleAdd", "root", ""),
            ("/etcdserverpb.Auth/UserAdd", user, password),
            ("/etcdserverpb.Auth/UserGrantRole", user, "root"),
            ("/etcdserverpb.Auth/AuthEnable", "", ""),
        ] {
            let request = AuthRequest { name: name.to_owned(), argument: argument.to_owned() };
            match connection.send_request::<Empty>(method, request, None).await {
                Err(status) if !status.message().contains("already exists") => return Err(convert_status(status)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Runs `operation` on the current member with a valid token. A failure selects the next member.
    async fn call_member<T, F: Future<Output = Result<T, Status>>>(
        &self,
        operation: impl Fn(Arc<Connection>, Option<Token>) -> F,
    ) -> Result<T> {
        let index = self.selector.get_member_index();
        let result = tokio::select! {
            biased;
            result = self.members[index].run_operation(operation) => result,
            () = tokio::time::sleep(REQUEST_TIMEOUT) => Err(Status::unavailable(format!("no response within {REQUEST_TIMEOUT:?}"))),
            () = self.selector.wait_for_abandonment(|index| self.probe_member(index).boxed()) => {
                return Err(convert_status(Status::unavailable("the leader changed or the member stalled")));
            }
        };
        result.map_err(|status| {
            self.selector.record_failure(index);
            convert_status(status).add_context(&self.config.endpoints[index])
        })
    }

    async fn probe_member(&self, index: usize) -> bool {
        let read = &build_read(KeyRange::for_key(LAST_CHANGE_KEY.into()));
        let send_read =
            |connection: Arc<Connection>, token| async move { self.send_guarded(&connection, &token, read).await };
        matches!(tokio::time::timeout(REQUEST_TIMEOUT, self.members[index].run_operation(send_read)).await, Ok(Ok(_)))
    }

    pub async fn read_status(&self) -> Result<EtcdStatus> {
        let status = self.call_member(|connection, token| async move { connection.read_status(token).await }).await?;
        let has_alarm = status.errors.iter().any(|error| error.contains("alarm:"));
        Ok(EtcdStatus { database_bytes: status.database_bytes, has_alarm })
    }

    /// Adds the guard's conditions. A member that violates them has failed.
    async fn send_guarded(
        &self,
        connection: &Connection,
        token: &Option<Token>,
        request: &TxnRequest,
    ) -> Result<TxnResponse, Status> {
        const METHOD: &str = "/etcdserverpb.KV/Txn";
        loop {
            let Some(requirement) = self.guard.get_requirement() else {
                return connection.send_request(METHOD, request.clone(), token.clone()).await;
            };
            let mut guarded_request = request.clone();
            requirement.add_conditions(&mut guarded_request);
            let response = connection.send_request(METHOD, guarded_request, token.clone()).await?;
            match requirement.check_response(&response) {
                Verdict::Satisfied => {
                    let period = requirement.get_period();
                    self.guard.record_result(None);
                    self.selector.record_reply(response.header.raft_term);
                    connection.write_barrier.observe_period(response.header.raft_term, period);
                    if let Some(revision) = find_last_change(request, &response) {
                        self.guard.advance_position(HistoryPosition { period, revision });
                    }
                    return Ok(response);
                }
                Verdict::LaterPeriod(position) => self.guard.advance_position(position),
                Verdict::Violated(violation) => {
                    self.guard.record_result(Some(&violation));
                    if let Some(mark) = violation.rollback_mark {
                        connection.send_request::<TxnResponse>(METHOD, mark, token.clone()).await?;
                    }
                    return Err(Status::unavailable(violation.message));
                }
            }
        }
    }

    /// Returns once the first period that `connection` has seen has ended.
    async fn pass_write_barrier(&self, connection: &Connection, token: &Option<Token>) -> Result<(), Status> {
        let barrier = &connection.write_barrier;
        let _lock = barrier.lock.lock().await;
        let mut has_exact_end = true;
        while !barrier.is_open() {
            self.send_guarded(connection, token, &build_read(KeyRange::for_key(LAST_CHANGE_KEY.into()))).await?;
            if !barrier.is_open() {
                let position = *self.guard.subscribe_position().borrow();
                let request = build_period_end(position, std::mem::take(&mut has_exact_end));
                self.send_guarded(connection, token, &request).await?;
            }
        }
        Ok(())
    }

    async fn send_transaction(&self, request: &TxnRequest) -> Result<TxnResponse> {
        self.call_member(|connection, token| async move {
            if request.has_put(LAST_CHANGE_KEY) && !begins_period(request) && self.guard.get_requirement().is_some() {
                self.pass_write_barrier(&connection, &token).await?;
            }
            self.send_guarded(&connection, &token, request).await
        })
        .await
    }

    /// A read is idempotent, so a failed one is repeated on each other member.
    async fn read_range(&self, range: KeyRange) -> Result<RangeResponse> {
        let request = build_read(range);
        let mut remaining_attempts = self.members.len();
        let response = loop {
            remaining_attempts -= 1;
            match self.send_transaction(&request).await {
                Err(error) if error.is_retryable() && remaining_attempts > 0 => {}
                result => break result?,
            }
        };
        let range = response.responses.into_iter().find_map(|response| response.range);
        range.filter(|_| response.succeeded).ok_or_else(|| Error::unavailable("etcd did not return the requested keys"))
    }
}

#[async_trait]
impl Store for EtcdStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        Ok(self.read_range(KeyRange::for_key(key.to_owned())).await?.kvs.pop().map(convert_key_value))
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        let mut range = KeyRange { limit: KEYS_PER_PAGE, ..build_prefix_range(prefix) };
        let mut entries: Vec<Entry> = Vec::new();
        loop {
            let page = self.read_range(range.clone()).await?;
            if range.revision == 0 {
                range.revision = page.header.revision;
            }
            entries.extend(page.kvs.into_iter().map(convert_key_value));
            match entries.last() {
                Some(last) if page.has_more => range.key = format!("{}\0", last.key),
                _ => return Ok((entries, range.revision)),
            }
        }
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
        let request = TxnRequest {
            compare: conditions.into_iter().map(convert_condition).collect(),
            success: operations.into_iter().map(convert_operation).chain(last_change).collect(),
            failure: Vec::new(),
        };
        let response = self.send_transaction(&request).await?;
        Ok(response.succeeded.then_some(response.header.revision))
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        let KeyRange { key, range_end, .. } = build_prefix_range(prefix);
        let request = WatchRequest { create: WatchCreateRequest { key, range_end, start_revision: first_revision } };
        let (request, read) = (&request, &build_read(KeyRange::for_key(LAST_CHANGE_KEY.into())));
        let open_watch = |connection: Arc<Connection>, token| async move {
            // The member can have been replaced since the caller's last read.
            let revision = self.send_guarded(&connection, &token, read).await?.header.revision;
            Ok((revision, connection.open_watch(request.clone(), token).await?))
        };
        let (revision, responses) = self.call_member(open_watch).await?;
        if revision + 1 < first_revision {
            return Err(Error::not_found(format!("etcd is at revision {revision}, before {first_revision}")));
        }
        let guard = self.get_guard();
        let convert_event = move |event: WatchEvent| {
            if event.is_delete {
                return Event::Delete { key: event.kv.key, revision: event.kv.mod_revision };
            }
            guard.observe_put(&event.kv);
            Event::Put(convert_key_value(event.kv))
        };
        let convert_response = move |response: Result<WatchResponse, Status>| match response.map_err(convert_status)? {
            WatchResponse { compact_revision: 1.., .. } => {
                Err(Error::not_found("etcd has compacted the next revision of the watch"))
            }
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
