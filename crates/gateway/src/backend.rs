//! A connection to a PostgreSQL backend, and the requests that the gateway itself sends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::directory::Target;
use crate::peer::{Peer, configure_socket};
use crate::protocol::{
    CANCEL_REQUEST_CODE, Fields, Messages, PROTOCOL_MAJOR_VERSION, SqlError, SqlResult, authentication, is_fatal_error,
    request, response, sqlstate,
};
use crate::route::{ENDPOINT_SETTING, StartupParameters};
use crate::scram::{ClientExchange, RoleKeys};
use crate::state::SessionState;
use crate::tls::BackendTls;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the rows of one internal exchange, and therefore a connection's state.
const MAX_RESULT_BYTES: usize = 64 << 20;
const INTERNAL_STATEMENT: &[u8] = b"branchline.internal";
/// The shim runs a statement with this prefix even for a superseded route version, as a read-only transaction.
const INTERNAL_PREFIX: &[u8] = b"/* branchline session state */ ";
/// The shim changes this reported parameter whenever a transaction may have changed the session state.
pub const SESSION_VERSION_PARAMETER: &[u8] = b"branchline.session_version";

/// What opens a backend for one client.
pub struct Login {
    pub parameters: StartupParameters,
    pub keys: RoleKeys,
    pub tls: BackendTls,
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

async fn connect_socket(address: &str) -> SqlResult<TcpStream> {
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
}

impl InternalRequests {
    pub fn end_batch(&mut self) {
        self.messages.put_sync();
        self.batch_count += 1;
    }

    /// Runs one statement for each parameter list. It uses a named statement, so the client's unnamed one survives.
    pub fn put_statement(&mut self, text: &[u8], parameter_lists: &[&[&[u8]]]) {
        self.messages.put_parse(INTERNAL_STATEMENT, &[INTERNAL_PREFIX, text].concat(), &[]);
        for parameters in parameter_lists {
            self.messages.put_execution(INTERNAL_STATEMENT, parameters);
        }
        self.end_batch();
        self.messages.put_close(INTERNAL_STATEMENT);
        self.end_batch();
    }

    pub fn put_command(&mut self, text: &[u8]) {
        self.put_statement(text, &[&[]]);
    }
}

#[derive(Default)]
pub struct InternalResult {
    /// Bodies of `DataRow` messages.
    pub rows: Vec<Vec<u8>>,
    /// Bodies of `ParameterDescription` and `RowDescription` messages, one after the other.
    pub descriptions: Vec<u8>,
    pub errors: Vec<SqlError>,
    pub has_executed: bool,
}

impl InternalResult {
    pub fn into_rows(self) -> SqlResult<Vec<Vec<u8>>> {
        self.errors.into_iter().next().map_or(Ok(self.rows), Err)
    }
}

pub struct Backend {
    pub peer: Peer,
    pub target: Target,
    pub cancel_target: CancelTarget,
    /// The last value of each `ParameterStatus`.
    pub parameters: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Messages, such as notifications, that arrived while the gateway was reading, and that the client must get.
    pub undelivered: Messages,
    /// What the gateway has restored on this backend before the client first uses it.
    pub restored_state: SessionState,
}

/// A backend that waits for the SCRAM proof. Opening it needs no secret.
pub struct ChallengedBackend {
    backend: Backend,
    exchange: ClientExchange,
    server_first: Vec<u8>,
}

impl ChallengedBackend {
    pub async fn open(target: Target, parameters: &StartupParameters, tls: &BackendTls) -> SqlResult<Self> {
        let (address, startup_packet) = (target.server.address.clone(), encode_startup_packet(&target, parameters));
        let (stream, channel_binding) = tls.negotiate_stream(connect_socket(&address).await?).await?;
        let mut backend = Backend {
            peer: Peer::new(stream),
            target,
            cancel_target: CancelTarget { address, key: Vec::new() },
            parameters: BTreeMap::new(),
            undelivered: Messages::default(),
            restored_state: SessionState::default(),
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
                (response::READY_FOR_QUERY, _) => return Ok(backend),
                (response::BACKEND_KEY_DATA, key) => backend.cancel_target.key = key,
                (response::NOTICE, body) => drop(backend.undelivered.put_message(response::NOTICE, &[&body])),
                (tag, body) => backend.record_asynchronous_message(tag, &body)?,
            }
        }
    }
}

impl Backend {
    pub async fn open(target: Target, login: &Login) -> SqlResult<Self> {
        ChallengedBackend::open(target, &login.parameters, &login.tls).await?.complete_login(&login.keys).await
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

    fn record_asynchronous_message(&mut self, tag: u8, body: &[u8]) -> SqlResult<()> {
        match tag {
            response::PARAMETER_STATUS => {
                let mut fields = Fields(body);
                self.parameters.insert(fields.take_string()?.to_vec(), fields.take_string()?.to_vec());
            }
            response::NOTIFICATION => drop(self.undelivered.put_message(tag, &[body])),
            _ => {}
        }
        Ok(())
    }

    /// Sends `requests`, and reads the responses to `requests.batch_count` batches. An `Err` leaves the backend unusable.
    pub async fn run_requests(&mut self, requests: &InternalRequests) -> SqlResult<InternalResult> {
        let mut result = InternalResult::default();
        let (mut remaining_batches, mut remaining_bytes, mut sent_bytes) = (requests.batch_count, MAX_RESULT_BYTES, 0);
        let mut is_unanswered = !requests.messages.0.is_empty();
        while remaining_batches > 0 {
            let (tag, body) = self.peer.exchange_message(&requests.messages, &mut sent_bytes, remaining_bytes).await?;
            remaining_bytes -= body.len();
            is_unanswered &= matches!(tag, response::READY_FOR_QUERY | response::NOTIFICATION);
            match tag {
                // This is for the client's `Sync` in a failed copy, because each internal batch has another response first.
                response::READY_FOR_QUERY if is_unanswered => drop(self.undelivered.put_message(tag, &[&body])),
                response::READY_FOR_QUERY if body == b"I" => remaining_batches -= 1,
                response::READY_FOR_QUERY => return Err(SqlError::create_protocol_violation("a transaction is open")),
                response::ERROR if is_fatal_error(&body) => return Err(SqlError(body)),
                response::ERROR => result.errors.push(SqlError(body)),
                response::DATA_ROW => result.rows.push(body),
                response::PARAMETER_DESCRIPTION | response::ROW_DESCRIPTION => result.descriptions.extend(body),
                _ => {
                    result.has_executed |= !response::precedes_execution(tag);
                    self.record_asynchronous_message(tag, &body)?;
                }
            }
        }
        Ok(result)
    }

    /// Ends the backend, and reads until it has exited. Before that, it sends every notification that was signalled.
    pub async fn drain_notifications(&mut self) -> SqlResult<()> {
        // A server that has given up its lease does not process any further byte.
        self.peer.shut_down_writes()?;
        while let Ok((tag, body)) = self.peer.receive_message(MAX_RESULT_BYTES).await {
            self.record_asynchronous_message(tag, &body)?;
        }
        Ok(())
    }
}

/// PostgreSQL applies `options` first and then the parameters in order, so the route's settings come last.
fn encode_startup_packet(target: &Target, parameters: &StartupParameters) -> Messages {
    let mut settings = vec![("branchline.branch_id", target.branch.to_string())];
    if let Some(endpoint) = &target.endpoint {
        settings.push((ENDPOINT_SETTING, endpoint.name.clone()));
        settings.push(("branchline.route_version", endpoint.version.to_string()));
        settings.push(("branchline.read_only", if endpoint.is_read_only { "on" } else { "off" }.to_owned()));
    }
    let client_pairs = parameters.iter().map(|(name, value)| (&name[..], &value[..]));
    let pairs = client_pairs.chain(settings.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes())));
    let fields = pairs.flat_map(|(name, value)| [name, b"\0", value, b"\0"]).collect::<Vec<_>>().concat();
    let mut packet = Messages::default();
    packet.put_packet(&[&(PROTOCOL_MAJOR_VERSION << 16).to_be_bytes(), &fields, b"\0"]);
    packet
}
