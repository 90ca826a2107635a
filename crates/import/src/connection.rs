//! A client of PostgreSQL's streaming replication protocol. With `replication=database` it also runs SQL, and needs no
//! `replication` entry in the source's `pg_hba.conf`.

use std::sync::Arc;
use std::time::Duration;

use branchline_page_protocol::MAX_SMALL_FILE_BYTES;
use branchline_types::{Error, Result, Secret};
use bytes::{Buf, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::escape::escape_literal;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Header, Message};
use postgres_protocol::message::frontend;
use rustls_platform_verifier::ConfigVerifierExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_postgres::config::{Config, Host, SslMode};
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A base backup sends nothing while the source writes its checkpoint.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(3600);
const DEFAULT_PORT: u16 = 5432;
const READ_BUFFER_BYTES: usize = 256 << 10;
const MAX_MESSAGE_BYTES: i32 = 2 * MAX_SMALL_FILE_BYTES as i32;
/// The signature, flags and extension length of a binary COPY, and the first row's column count.
const COPY_PREFIX: &[u8] = b"PGCOPY\n\xFF\r\n\0\0\0\0\0\0\0\0\0\0\x01";
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';
/// Overrides what the source may have set for the role or the database.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c role=none -c statement_timeout=0 \
    -c transaction_timeout=0 -c idle_session_timeout=0 -c temp_file_limit=-1";

pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// The text of each column. A null is empty.
pub type Row = Vec<String>;

pub struct SourceConnection {
    socket: Box<dyn Socket>,
    input: BytesMut,
    pub server_version: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConnectionKind {
    Sql,
    /// It sets no options, because an earlier release refuses the login if it does not know one.
    VersionCheck,
    /// It takes one of the source's WAL senders, of which an import may have only one.
    Replication,
}

pub fn parse_source_uri(uri: &Secret) -> Result<Config> {
    // The parser knows only `require`, which this client treats as `verify-full`.
    let text = uri.expose_value().replace("sslmode=verify-full", "sslmode=require");
    let config: Config = text.parse().map_err(|error: tokio_postgres::Error| {
        let cause = std::error::Error::source(&error).map_or_else(|| error.to_string(), ToString::to_string);
        Error::invalid_input(format!("the source is not a URI such as postgresql://USER@HOST/postgres: {cause}"))
    })?;
    if config.get_hosts().len() != 1 || config.get_user().is_none() {
        return Err(Error::invalid_input("the source URI needs a user and exactly one host"));
    }
    Ok(config)
}

impl SourceConnection {
    pub async fn connect(uri: &Secret) -> Result<Self> {
        Self::connect_with(&parse_source_uri(uri)?, ConnectionKind::Sql).await
    }

    pub async fn connect_for_replication(uri: &Secret) -> Result<Self> {
        Self::connect_with(&parse_source_uri(uri)?, ConnectionKind::Replication).await
    }

    pub async fn connect_with(config: &Config, kind: ConnectionKind) -> Result<Self> {
        let open_session = async {
            let mut connection =
                Self { socket: open_socket(config).await?, input: BytesMut::new(), server_version: String::new() };
            connection.start_session(config, kind).await.map(|()| connection)
        };
        let timeout_error = |_| Error::unavailable(format!("no answer within {CONNECT_TIMEOUT:?}"));
        let result = timeout(CONNECT_TIMEOUT, open_session).await.map_err(timeout_error).flatten();
        result.map_err(|error| error.add_context("cannot connect to the source"))
    }

    async fn start_session(&mut self, config: &Config, kind: ConnectionKind) -> Result<()> {
        let user = config.get_user().unwrap_or_default();
        // A proxy can choose the server by the URI's options.
        let session_options = if kind == ConnectionKind::VersionCheck { "" } else { SESSION_OPTIONS };
        let options = format!("{} {session_options}", config.get_options().unwrap_or_default());
        let parameters = [
            ("user", user),
            ("database", config.get_dbname().unwrap_or("postgres")),
            ("replication", if kind == ConnectionKind::Replication { "database" } else { "off" }),
            ("application_name", "branchline import"),
            ("client_encoding", "UTF8"),
            ("options", &options),
        ];
        self.send_message(|output| frontend::startup_message(parameters, output)).await?;
        let get_password = || {
            config.get_password().ok_or_else(|| Error::invalid_input("it needs a password in the URI or PGPASSWORD"))
        };
        loop {
            match self.receive_message().await? {
                Message::AuthenticationSasl(_) => self.exchange_scram_messages(get_password()?).await?,
                Message::AuthenticationMd5Password(body) => {
                    let hash = md5_hash(user.as_bytes(), get_password()?, body.salt());
                    self.send_message(|output| frontend::password_message(hash.as_bytes(), output)).await?;
                }
                Message::AuthenticationCleartextPassword => {
                    let password = get_password()?;
                    self.send_message(|output| frontend::password_message(password, output)).await?;
                }
                Message::AuthenticationOk | Message::BackendKeyData(_) => {}
                Message::ReadyForQuery(_) => return Ok(()),
                _ => return Err(Error::refused("it requires an authentication method other than a password")),
            }
        }
    }

    async fn exchange_scram_messages(&mut self, password: &[u8]) -> Result<()> {
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        self.send_message(|output| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), output)).await?;
        let Message::AuthenticationSaslContinue(challenge) = self.receive_message().await? else {
            return Err(build_protocol_error("a SCRAM challenge"));
        };
        scram.update(challenge.data())?;
        self.send_message(|output| frontend::sasl_response(scram.message(), output)).await?;
        let Message::AuthenticationSaslFinal(signature) = self.receive_message().await? else {
            return Err(build_protocol_error("a SCRAM signature"));
        };
        Ok(scram.finish(signature.data())?)
    }

    /// Runs SQL or a replication command. Returns the rows that precede its end or, if it has one, its COPY stream.
    pub async fn run_command(&mut self, command: &str) -> Result<Vec<Row>> {
        self.send_message(|output| frontend::query(command, output)).await?;
        self.receive_rows().await
    }

    /// Runs a command that returns one row of at least `N` columns, and returns those.
    pub async fn query_row<const N: usize>(&mut self, command: &str) -> Result<[String; N]> {
        let rows = self.run_command(command).await?;
        rows.first().and_then(|row| row.first_chunk().cloned()).ok_or_else(|| build_protocol_error("a row"))
    }

    /// `path` is relative to the data directory. Returns `None` if the file does not exist.
    pub async fn read_file(&mut self, path: &str) -> Result<Option<Bytes>> {
        self.query_bytes(&format!("pg_read_binary_file({}, true)", escape_literal(path))).await
    }

    /// Like `read_file`. The result is shorter than `length` at the end of the file.
    pub async fn read_file_range(&mut self, path: &str, offset: u64, length: usize) -> Result<Option<Bytes>> {
        self.query_bytes(&format!("pg_read_binary_file({}, {offset}, {length}, true)", escape_literal(path))).await
    }

    /// Evaluates a `bytea` expression. Only COPY gives a simple query binary output.
    async fn query_bytes(&mut self, expression: &str) -> Result<Option<Bytes>> {
        self.run_command(&format!("COPY (SELECT {expression}) TO STDOUT (FORMAT binary)")).await?;
        let malformed = || build_protocol_error("a binary row");
        let mut row =
            self.receive_copy_data().await?.filter(|row| row.starts_with(COPY_PREFIX)).ok_or_else(malformed)?;
        while self.receive_copy_data().await?.is_some() {}
        self.receive_rows().await?;
        row.advance(COPY_PREFIX.len());
        match row.try_get_i32() {
            Ok(-1) => Ok(None),
            Ok(length) if length as usize == row.len() => Ok(Some(row)),
            _ => Err(malformed()),
        }
    }

    pub async fn receive_rows(&mut self) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        loop {
            match self.receive_message().await? {
                Message::DataRow(row) => rows.push(decode_row(&row)?),
                Message::RowDescription(_) | Message::CommandComplete(_) => {}
                Message::ReadyForQuery(_) | Message::CopyOutResponse(_) => return Ok(rows),
                _ => return Err(build_protocol_error("rows")),
            }
        }
    }

    /// Returns `None` at the end of the COPY stream. It is cancel-safe.
    pub async fn receive_copy_data(&mut self) -> Result<Option<Bytes>> {
        match self.receive_message().await? {
            Message::CopyData(data) => Ok(Some(data.into_bytes())),
            // A server that shuts down ends its WAL stream with CommandComplete alone.
            Message::CopyDone | Message::CommandComplete(_) => Ok(None),
            _ => Err(build_protocol_error("COPY data")),
        }
    }

    pub async fn send_copy_data(&mut self, data: &[u8]) -> Result<()> {
        self.send_message(|output| frontend::CopyData::new(data).map(|message| message.write(output))).await
    }

    pub async fn send_copy_done(&mut self) -> Result<()> {
        self.send_message(|output| {
            frontend::copy_done(output);
            Ok(())
        })
        .await
    }

    /// Discards the rest of the current command's output. A keepalive can follow the end of a WAL stream.
    pub async fn skip_results(&mut self) -> Result<()> {
        while !matches!(self.receive_message().await?, Message::ReadyForQuery(_)) {}
        Ok(())
    }

    async fn send_message(&mut self, encode: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Result<()> {
        let mut output = BytesMut::new();
        encode(&mut output).map_err(Error::invalid_input)?;
        self.socket.write_all(&output).await?;
        Ok(self.socket.flush().await?)
    }

    async fn receive_message(&mut self) -> Result<Message> {
        loop {
            match Header::parse(&self.input)? {
                Some(header) if header.len() > MAX_MESSAGE_BYTES => return Err(build_protocol_error("a message")),
                // The parser lacks CopyBothResponse, which has the layout of CopyOutResponse.
                Some(header) if header.tag() == COPY_BOTH_RESPONSE_TAG => self.input[0] = b'H',
                _ => {}
            }
            match Message::parse(&mut self.input)? {
                Some(Message::ErrorResponse(body)) => return Err(convert_server_error(&body)),
                Some(Message::ParameterStatus(body)) if matches!(body.name(), Ok("server_version")) => {
                    self.server_version = body.value()?.to_owned();
                }
                Some(Message::NoticeResponse(_) | Message::ParameterStatus(_)) => {}
                Some(message) => return Ok(message),
                None => {
                    // The parser has reserved the rest of its message, and reserving more would copy the start.
                    if self.input.len() == self.input.capacity() {
                        self.input.reserve(READ_BUFFER_BYTES);
                    }
                    let byte_count = timeout(RECEIVE_TIMEOUT, self.socket.read_buf(&mut self.input)).await;
                    if byte_count.map_err(|_| Error::unavailable("the source stopped answering"))?? == 0 {
                        return Err(Error::unavailable("the source closed the connection"));
                    }
                }
            }
        }
    }
}

pub async fn open_plain_socket(config: &Config) -> std::io::Result<Box<dyn Socket>> {
    let port = config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
    Ok(match &config.get_hosts()[0] {
        Host::Unix(directory) => Box::new(UnixStream::connect(directory.join(format!(".s.PGSQL.{port}"))).await?),
        Host::Tcp(host) => {
            let socket = TcpStream::connect((host.as_str(), port)).await?;
            socket.set_nodelay(true)?;
            Box::new(socket)
        }
    })
}

/// With `sslmode=require`, the certificate is verified against the system's roots, as in libpq's `verify-full`.
async fn open_socket(config: &Config) -> Result<Box<dyn Socket>> {
    let mut socket = open_plain_socket(config).await?;
    let Host::Tcp(host) = &config.get_hosts()[0] else { return Ok(socket) };
    if config.get_ssl_mode() != SslMode::Require {
        return Ok(socket);
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        return Err(Error::refused("it does not offer TLS, which sslmode=require needs"));
    }
    let connector = TlsConnector::from(Arc::new(ClientConfig::with_platform_verifier().map_err(Error::internal)?));
    Ok(Box::new(connector.connect(host.clone().try_into().map_err(Error::invalid_input)?, socket).await?))
}

fn decode_row(row: &DataRowBody) -> Result<Row> {
    let decode_column =
        |range: Option<_>| Ok(String::from_utf8_lossy(&row.buffer()[range.unwrap_or(0..0)]).into_owned());
    Ok(row.ranges().map(decode_column).collect()?)
}

/// The SQLSTATE classes of connection failures, exhausted resources and shutdowns are worth a retry.
fn convert_server_error(body: &ErrorResponseBody) -> Error {
    let find_field = |tag| {
        let field = body.fields().find(|field| Ok(field.type_() == tag)).ok().flatten();
        field.map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned()).unwrap_or_default()
    };
    let code = find_field(b'C');
    let message = format!("the source reported: {}", find_field(b'M'));
    match code.get(..2) {
        Some("08" | "53" | "57") => Error::unavailable(message),
        _ => Error::internal(message),
    }
}

pub fn build_protocol_error(expected: &str) -> Error {
    Error::internal(format!("the source did not send {expected}, as PostgreSQL 18 would"))
}

/// Parses a column of a row that the source sent.
pub fn parse_column<T: std::str::FromStr>(row: Option<&Row>, index: usize) -> Result<T> {
    row.and_then(|row| row.get(index)?.parse().ok()).ok_or_else(|| build_protocol_error("a valid column"))
}
