//! A connection to a PostgreSQL backend, and the requests that the gateway itself sends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::time::Duration;

use branchline_session_protocol::{
    BlockingReason, ErrorMark, INTERNAL_STATEMENT, LOGIN_IDENTITY_PARAMETER, REPORT_TAG, REPORT_TOKEN_SETTING,
    STANDBY_LOGIN_SETTING, SessionKey, SessionState, StateChange, decode_message,
};
use branchline_socket_loan::{ANNOUNCEMENT_TAG, Announcement, Lender};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::directory::Target;
use crate::peer::{Peer, configure_socket, split_message};
use crate::protocol::{
    CANCEL_REQUEST_CODE, Fields, Messages, PROTOCOL_MAJOR_VERSION, SqlError, SqlResult, authentication, is_fatal_error,
    request, response, sqlstate,
};
use crate::route::StartupParameters;
use crate::scram::{ClientExchange, RoleKeys};
use crate::tls::BackendTls;
use crate::upstream::{BackendGrant, Upstream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const INPUT_TIMEOUT: Duration = Duration::from_millis(100);
/// Bounds the responses of one internal exchange, which can repeat a connection's whole state.
const MAX_RESULT_BYTES: usize = 256 << 20;

/// What the gateway needs to connect to any server.
#[derive(Clone)]
pub struct BackendConnector {
    pub tls: BackendTls,
    pub upstream: Upstream,
}

/// What opens a backend for one client.
pub struct Login {
    pub parameters: StartupParameters,
    pub keys: RoleKeys,
    pub connector: BackendConnector,
}

#[derive(Clone, Default)]
pub struct CancelTarget {
    pub address: String,
    /// The body of `BackendKeyData`: the process ID and the secret.
    pub key: Vec<u8>,
}

impl CancelTarget {
    pub fn get_pid(&self) -> i32 {
        Fields(&self.key).take_u32().unwrap_or_default() as i32
    }

    /// Returns once the server has signalled the backend, which it shows by closing the connection.
    pub async fn send_cancel(&self) -> SqlResult<()> {
        let mut socket = connect_socket(&self.address).await?;
        socket.write_all(&Messages::default().put_packet(&[&CANCEL_REQUEST_CODE.to_be_bytes(), &self.key]).0).await?;
        Ok(socket.read(&mut [0]).await.map(drop)?)
    }
}

pub async fn connect_socket(address: &str) -> SqlResult<TcpStream> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.unwrap_or_else(|error| Err(error.into()));
    let build_error = |error| format!("the connection to the server at {address} failed: {error}");
    let socket = socket.map_err(|error| SqlError::create_fatal(sqlstate::CONNECTION_FAILURE, build_error(error)))?;
    configure_socket(&socket)?;
    Ok(socket)
}

/// Batches of the gateway's own requests.
#[derive(Default)]
pub struct InternalRequests {
    pub messages: Messages,
    pub batch_count: usize,
    pub may_open_transaction: bool,
    /// `messages` start with one more `Sync`, which ends a batch of the client's that has failed.
    pub ends_failed_batch: bool,
}

impl InternalRequests {
    pub fn create_noop() -> Self {
        let mut requests = Self::default();
        requests.messages.put_close(INTERNAL_STATEMENT);
        requests.end_batch();
        requests
    }

    pub fn end_batch(&mut self) {
        self.messages.put_sync();
        self.batch_count += 1;
    }

    /// It removes the backend's unnamed statement.
    pub fn put_query(&mut self, text: &[u8]) {
        self.messages.put_message(request::QUERY, &[text, b"\0"]);
        self.batch_count += 1;
    }
}

#[derive(Default)]
pub struct InternalResult {
    /// The values of rows that have one column.
    pub values: Vec<String>,
    /// The bodies of the `ParameterDescription` and `RowDescription` messages.
    pub descriptions: Vec<u8>,
    pub errors: Vec<SqlError>,
    pub has_executed: bool,
    /// How many of `errors` have [`ErrorMark::RefusedUnexecuted`].
    pub refusal_count: usize,
    /// The server has stated that the batch of the last error has committed nothing.
    pub is_uncommitted: bool,
    pub is_in_failed_transaction: bool,
    /// A `Sync` of the client's own has been answered meanwhile.
    pub has_answered_client: bool,
}

impl InternalResult {
    pub fn check_success(self) -> SqlResult<()> {
        self.errors.into_iter().next().map_or(Ok(()), Err)
    }
}

/// The start of an open batch, which has only prepared and described statements, and whose responses the client gets before it
/// sends the rest. Another backend can repeat it without answering the client.
#[derive(Clone, Copy)]
pub struct DescribedPrefix {
    /// Its end in the client's stream.
    pub request_position: u64,
    /// The end of its responses in the backend's stream.
    pub response_position: u64,
    /// Its part of [`crate::tracker::RequestTracker::named_descriptions`].
    pub description_length: usize,
}

pub struct Backend {
    pub peer: Peer,
    pub target: Target,
    pub cancel_target: CancelTarget,
    /// The last value of each `ParameterStatus`.
    pub parameters: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Messages, such as notifications, that arrived while the gateway was reading, and that the client must get.
    pub undelivered: Messages,
    pub session_key: Option<SessionKey>,
    /// The backend's state at its last `ReadyForQuery`.
    pub state: SessionState,
    /// The bodies of the report messages since then.
    pub partial_report: Vec<u8>,
    /// Where the responses to the oldest pending batch start in this backend's stream.
    pub ready_position: u64,
    /// That of the oldest pending batch, until a response other than a portal's binding or description follows it.
    pub described_prefix: Option<DescribedPrefix>,
    /// The prepared statements that refused requests have changed, which `state` does not show.
    pub changed_statements: BTreeSet<CString>,
    /// Its last error has [`ErrorMark::Terminated`], so the session must not continue elsewhere.
    pub was_terminated: bool,
    /// Present if the backend can borrow its client's socket.
    pub lender: Option<Lender>,
}

/// A backend that waits for the SCRAM proof. Opening it needs no secret.
pub struct ChallengedBackend {
    backend: Backend,
    exchange: ClientExchange,
    server_first: Vec<u8>,
}

impl ChallengedBackend {
    /// Without `accepts_standby`, a server refuses a login that begins before its promotion, with SQLSTATE 57P03.
    pub async fn open(
        target: Target,
        parameters: &StartupParameters,
        connector: &BackendConnector,
        accepts_standby: bool,
    ) -> SqlResult<Self> {
        let address = target.server.address.clone();
        let grant = connector.upstream.authorize_backend(&target, parameters).await?;
        let startup_packet = encode_startup_packet(parameters, &grant, accepts_standby);
        let socket = match connector.upstream.find_cluster() {
            Some(cluster) => cluster.failed_addresses.observe_attempt(&address, connect_socket(&address)).await?,
            None => connect_socket(&address).await?,
        };
        let (stream, channel_binding) = connector.tls.negotiate_stream(socket).await?;
        let mut backend = Backend {
            peer: Peer::new(stream),
            target,
            cancel_target: CancelTarget { address, key: Vec::new() },
            parameters: BTreeMap::new(),
            undelivered: Messages::default(),
            session_key: grant.session_key,
            state: SessionState { blocking_reason: Some(BlockingReason::UnreportedState), ..Default::default() },
            partial_report: Vec::new(),
            ready_position: 0,
            described_prefix: None,
            changed_statements: BTreeSet::new(),
            was_terminated: false,
            lender: None,
        };
        backend.peer.send_messages(&startup_packet).await?;
        backend.receive_authentication(authentication::SASL).await?;
        let (exchange, mechanism, first) = ClientExchange::start(channel_binding.as_deref());
        let parts = [mechanism.as_bytes(), b"\0", &(first.len() as u32).to_be_bytes(), first.as_bytes()];
        backend.peer.send_messages(Messages::default().put_message(request::SASL_RESPONSE, &parts)).await?;
        let server_first = backend.receive_authentication(authentication::SASL_CONTINUE).await?;
        Ok(Self { backend, exchange, server_first })
    }

    pub fn get_target(&self) -> &Target {
        &self.backend.target
    }

    pub async fn complete_login(self, keys: &RoleKeys) -> SqlResult<Backend> {
        let Self { mut backend, mut exchange, server_first } = self;
        let proof = exchange.compute_proof(keys, &server_first)?;
        backend
            .peer
            .send_messages(Messages::default().put_message(request::SASL_RESPONSE, &[proof.as_bytes()]))
            .await?;
        if !exchange.is_server_authentic(&backend.receive_authentication(authentication::SASL_FINAL).await?) {
            return Err(SqlError::create_protocol_violation("the server's SCRAM signature is wrong"));
        }
        backend.receive_authentication(authentication::OK).await?;
        loop {
            match backend.receive_login_message().await? {
                (response::READY_FOR_QUERY, _) => return backend.apply_report().map(|_| backend),
                (response::BACKEND_KEY_DATA, key) => backend.cancel_target.key = key,
                (ANNOUNCEMENT_TAG, body) => backend.lender = backend.connect_lender(&body),
                (response::NOTICE, body) => drop(backend.undelivered.put_message(response::NOTICE, &[&body])),
                (tag, body) => backend.record_asynchronous_message(tag, &body)?,
            }
        }
    }
}

impl Backend {
    /// Its login has read the catalogs of a primary.
    pub async fn open(target: Target, login: &Login) -> SqlResult<Self> {
        match Self::log_in(target.clone(), login, false).await {
            // A standby delays this answer until its promotion.
            Err(error) if error.has_code(sqlstate::CANNOT_CONNECT_NOW) => Self::log_in(target, login, false).await,
            result => result,
        }
    }

    /// For a client that has already logged in. A restoration must wait for the promotion before any of its requests.
    pub async fn open_spare(target: Target, login: &Login) -> SqlResult<Self> {
        Self::log_in(target, login, true).await
    }

    async fn log_in(target: Target, login: &Login, accepts_standby: bool) -> SqlResult<Self> {
        let backend = ChallengedBackend::open(target, &login.parameters, &login.connector, accepts_standby).await?;
        backend.complete_login(&login.keys).await
    }

    /// Returns `None` unless the backend is on this host, with neither TLS nor a proxy in between.
    fn connect_lender(&self, announcement: &[u8]) -> Option<Lender> {
        let announcement: Announcement = decode_message(announcement).ok()?;
        let own_address = SockRef::from(&self.peer.get_descriptor().ok()?).local_addr().ok()?.as_socket()?;
        let is_adjacent = announcement.peer_address == own_address && !self.peer.is_encrypted();
        is_adjacent.then(|| Lender::connect_to(&announcement).ok())?
    }

    async fn receive_login_message(&mut self) -> SqlResult<(u8, Vec<u8>)> {
        match self.peer.receive_message(MAX_RESULT_BYTES).await? {
            (response::ERROR, body) => Err(SqlError(body)),
            message => Ok(message),
        }
    }

    async fn receive_authentication(&mut self, expected_code: u32) -> SqlResult<Vec<u8>> {
        let (tag, body) = self.receive_login_message().await?;
        let data = body.strip_prefix(&expected_code.to_be_bytes()).filter(|_| tag == response::AUTHENTICATION);
        let build_error = || SqlError::create_protocol_violation("the server does not authenticate with SCRAM");
        data.map(<[u8]>::to_vec).ok_or_else(build_error)
    }

    pub fn record_asynchronous_message(&mut self, tag: u8, body: &[u8]) -> SqlResult<()> {
        match tag {
            response::PARAMETER_STATUS => {
                let mut fields = Fields(body);
                self.parameters.insert(fields.take_string()?.to_vec(), fields.take_string()?.to_vec());
            }
            response::NOTIFICATION => drop(self.undelivered.put_message(tag, &[body])),
            REPORT_TAG => self.partial_report.extend(body),
            _ => {}
        }
        Ok(())
    }

    /// Returns where the responses start that another backend can give instead, if the client has none of them.
    pub fn find_unanswered_position(&self) -> Option<u64> {
        let positions = [Some(self.ready_position), self.described_prefix.map(|prefix| prefix.response_position)];
        positions.into_iter().flatten().find(|position| self.peer.get_forwarded_position() <= *position)
    }

    pub fn iterate_client_parameters(&self) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.parameters.iter().filter(|(name, _)| *name != LOGIN_IDENTITY_PARAMETER)
    }

    /// Must run at each `ReadyForQuery`. Returns whether the `LISTEN` registrations, the blocking reason or the settings have
    /// changed.
    #[inline]
    pub fn apply_report(&mut self) -> SqlResult<bool> {
        let mut affects_moves = false;
        (self.ready_position, self.described_prefix) = (self.peer.get_accepted_position(), None);
        if !self.partial_report.is_empty() {
            let changes: Vec<StateChange> = decode_message(&std::mem::take(&mut self.partial_report))
                .map_err(SqlError::create_protocol_violation)?;
            for change in changes {
                affects_moves |= matches!(
                    change,
                    StateChange::Channels(_) | StateChange::BlockingReason(_) | StateChange::Settings(_)
                );
                self.state.apply_change(change);
            }
        }
        Ok(affects_moves)
    }

    /// Sends `requests`, and reads the responses to `requests.batch_count` batches. An `Err` leaves the backend unusable.
    pub async fn run_requests(&mut self, requests: &InternalRequests) -> SqlResult<InternalResult> {
        let mut result = InternalResult::default();
        let mut remaining_batches = requests.batch_count;
        let mut remaining_bytes = MAX_RESULT_BYTES;
        let mut sent_bytes = 0;
        let mut is_unanswered = !requests.messages.0.is_empty();
        let may_be_in_transaction = requests.may_open_transaction || self.state.has_restartable_transaction();
        let mut is_ending_batch = requests.ends_failed_batch;
        let mut last_error = None;
        while remaining_batches > 0 {
            let message = self.peer.exchange_message(&requests.messages, &mut sent_bytes, remaining_bytes).await;
            // A backend exits after the error of a restoration.
            let (tag, mut body) = message.map_err(|error| last_error.take().unwrap_or(error))?;
            if tag == response::ERROR {
                let (mark, fields) = ErrorMark::split_from(&body);
                result.refusal_count += usize::from(mark == Some(ErrorMark::RefusedUnexecuted));
                result.is_uncommitted = mark.is_some_and(|mark| mark != ErrorMark::RefusedAfterCommit);
                self.was_terminated = mark == Some(ErrorMark::Terminated);
                body = fields.to_vec();
            }
            if matches!(tag, response::ERROR | response::READY_FOR_QUERY) {
                last_error = (tag == response::ERROR).then(|| SqlError(body.clone()));
            }
            if tag == response::READY_FOR_QUERY {
                self.apply_report()?;
                result.is_in_failed_transaction = body == b"E";
            }
            remaining_bytes -= body.len();
            is_unanswered &= matches!(tag, response::READY_FOR_QUERY | response::NOTIFICATION | REPORT_TAG);
            match tag {
                response::READY_FOR_QUERY if is_ending_batch => is_ending_batch = false,
                // This is for the client's `Sync` in a failed copy, because each internal batch has another response first.
                response::READY_FOR_QUERY if is_unanswered => {
                    result.has_answered_client = true;
                    self.undelivered.put_message(tag, &[&body]);
                }
                response::READY_FOR_QUERY if body == b"I" || may_be_in_transaction => remaining_batches -= 1,
                response::READY_FOR_QUERY => return Err(SqlError::create_protocol_violation("a transaction is open")),
                response::ERROR if is_fatal_error(&body) => return Err(SqlError(body)),
                response::ERROR => result.errors.push(SqlError(body)),
                _ => {
                    if let (response::DATA_ROW, [0, 1, _, _, _, _, value @ ..]) = (tag, &body[..]) {
                        result.values.push(String::from_utf8_lossy(value).into_owned());
                    }
                    if matches!(tag, response::PARAMETER_DESCRIPTION | response::ROW_DESCRIPTION) {
                        result.descriptions.extend(&body);
                    }
                    result.has_executed |= tag != REPORT_TAG && !response::precedes_execution(tag);
                    self.record_asynchronous_message(tag, &body)?;
                }
            }
        }
        Ok(result)
    }

    /// Returns once the backend has sent a last error with [`ErrorMark::Terminated`], or has closed its connection without
    /// one. It consumes no message.
    pub async fn wait_for_exit(&mut self) {
        while !self.find_termination() && self.peer.receive_bytes().await.is_ok() {}
    }

    /// Tells whether the backend was terminated, also if that error has only reached the socket.
    pub async fn poll_termination(&mut self) -> bool {
        let receive_input = async {
            while !self.find_termination() && self.peer.is_socket_readable() && self.peer.receive_bytes().await.is_ok()
            {
            }
        };
        // The buffer can be full, or a TLS record incomplete.
        drop(timeout(INPUT_TIMEOUT, receive_input).await);
        self.was_terminated
    }

    fn find_termination(&mut self) -> bool {
        let mut bytes = self.peer.get_unaccepted_bytes();
        while let Ok(Some(message)) = split_message(bytes) {
            self.was_terminated |=
                message.tag == response::ERROR && ErrorMark::split_from(message.body).0 == Some(ErrorMark::Terminated);
            bytes = bytes.get(message.size..).unwrap_or_default();
        }
        self.was_terminated
    }

    /// Makes the backend ignore every request up to the next `Sync`, as after any error in a batch.
    pub async fn fail_batch(&mut self) -> SqlResult<()> {
        let mut messages = Messages::default();
        messages.put_describe(INTERNAL_STATEMENT);
        self.peer.send_messages(&messages).await?;
        loop {
            match self.peer.receive_message(MAX_RESULT_BYTES).await? {
                (response::ERROR, body) if is_fatal_error(&body) => return Err(SqlError(body)),
                (response::ERROR, _) => return Ok(()),
                (tag, body) => self.record_asynchronous_message(tag, &body)?,
            }
        }
    }

    /// Ends the backend, and reads until it states that it has sent every notification.
    pub async fn drain_notifications(&mut self) -> SqlResult<()> {
        // A server that has released its lease does not process any further byte.
        self.peer.shut_down_writes()?;
        loop {
            match self.peer.receive_message(MAX_RESULT_BYTES).await? {
                (REPORT_TAG, body) if body.is_empty() => return Ok(()),
                (tag, body) => self.record_asynchronous_message(tag, &body)?,
            }
        }
    }
}

/// PostgreSQL applies `options` first and then the parameters in order, so the route's settings come last.
fn encode_startup_packet(parameters: &StartupParameters, grant: &BackendGrant, accepts_standby: bool) -> Messages {
    let pairs = (parameters.iter().map(|(name, value)| (&name[..], &value[..])))
        .chain([(STANDBY_LOGIN_SETTING.to_bytes(), if accepts_standby { &b"on"[..] } else { b"off" })])
        .chain(grant.settings.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes())))
        .chain([(REPORT_TOKEN_SETTING.to_bytes(), grant.proof.as_bytes())]);
    let fields = pairs.flat_map(|(name, value)| [name, b"\0", value, b"\0"]).collect::<Vec<_>>().concat();
    let mut packet = Messages::default();
    packet.put_packet(&[&(PROTOCOL_MAJOR_VERSION << 16).to_be_bytes(), &fields, b"\0"]);
    packet
}
