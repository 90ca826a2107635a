//! A minimal blocking client for the measured traffic.
//!
//! A general driver allocates for each statement and passes it between tasks. This one costs a transaction one write and
//! one read, which leaves the machine's CPU to the server, and it reads the clock right beside both.

use std::io::{self, BufReader, Read, Write};
use std::net::TcpStream;

use bytes::BytesMut;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tokio_postgres::Config;

use crate::orders::Value;
use crate::server_uri::{ServerUri, Stream};

const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// A prepared statement. Its parameters and results are binary.
pub struct Statement {
    pub name: &'static str,
    pub text: &'static str,
}

/// The responses up to a `ReadyForQuery`.
#[derive(Default)]
pub struct Response {
    /// The bodies of the `DataRow` messages, one after the other.
    pub rows: Vec<u8>,
    /// The command tags, each with its NUL.
    pub tags: Vec<u8>,
    pub error: Option<String>,
    pub is_in_transaction: bool,
    /// The connection was ended with SQLSTATE 57P01 before any `BindComplete`, so no statement of the batch has run.
    pub is_unexecuted: bool,
}

pub struct Connection {
    reader: BufReader<Box<dyn Stream>>,
    socket: TcpStream,
    output: Vec<u8>,
    body: Vec<u8>,
    pub response: Response,
}

fn format_error(body: &[u8]) -> String {
    let find_field = |field_type| body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[field_type]));
    let [code, message] = [b'C', b'M'].map(|field| String::from_utf8_lossy(find_field(field).unwrap_or_default()));
    format!("{code}: {message}")
}

impl Connection {
    /// Uses the first host that accepts the login, so it passes over a draining gateway.
    pub fn open(uri: &ServerUri, statements: &[Statement]) -> io::Result<Self> {
        let mut opened = Err(io::Error::other("the URI names no TCP host"));
        for (host, port) in uri.list_hosts() {
            opened = opened.or_else(|_| Self::open_at(uri, host, port, statements));
        }
        opened
    }

    fn open_at(uri: &ServerUri, host: &str, port: u16, statements: &[Statement]) -> io::Result<Self> {
        let (stream, socket) = uri.open_stream(host, port)?;
        let (output, body, response) = Default::default();
        let mut connection = Self { reader: BufReader::new(stream), socket, output, body, response };
        connection.authenticate_user(&uri.config)?;
        connection.receive_response()?;
        for Statement { name, text } in statements {
            connection.put_encoded(|output| frontend::parse(name, text, [], output))?;
        }
        connection.send_batch()?;
        connection.response.error.take().map_or(Ok(connection), |error| Err(io::Error::other(error)))
    }

    pub fn clone_socket(&self) -> io::Result<TcpStream> {
        self.socket.try_clone()
    }

    fn put_encoded(&mut self, encode: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> io::Result<()> {
        let mut message = BytesMut::new();
        encode(&mut message)?;
        self.output.extend(message);
        Ok(())
    }

    fn authenticate_user(&mut self, config: &Config) -> io::Result<()> {
        let application_name = config.get_application_name().or(Some("order-workload"));
        let parameters = [
            ("user", config.get_user()),
            ("database", config.get_dbname()),
            ("options", config.get_options()),
            ("application_name", application_name),
        ];
        let parameters = parameters.into_iter().filter_map(|(name, value)| Some((name, value?)));
        self.put_encoded(|output| frontend::startup_message(parameters, output))?;
        let mut scram = ScramSha256::new(config.get_password().unwrap_or_default(), ChannelBinding::unsupported());
        loop {
            self.flush_output()?;
            let tag = self.receive_message()?;
            match (tag, &std::mem::take(&mut self.body)[..]) {
                (b'R', [0, 0, 0, 0]) => return Ok(()),
                (b'R', [0, 0, 0, 10, ..]) => {
                    self.put_encoded(|output| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), output))?
                }
                (b'R', [0, 0, 0, 11, data @ ..]) => {
                    scram.update(data)?;
                    self.put_encoded(|output| frontend::sasl_response(scram.message(), output))?;
                }
                (b'R', [0, 0, 0, 12, data @ ..]) => scram.finish(data)?,
                (b'E', body) => return Err(io::Error::other(format_error(body))),
                _ => return Err(io::Error::other("the server's authentication method is neither SCRAM nor trust")),
            }
        }
    }

    /// Queues a `Bind` and an `Execute`.
    pub fn put_execution(&mut self, statement: &Statement, parameters: &[Value<'_>]) {
        const ALL_BINARY: [u8; 4] = [0, 1, 0, 1];
        let start = self.output.len();
        self.output.extend(b"B\0\0\0\0\0");
        self.output.extend(statement.name.as_bytes());
        self.output.push(0);
        self.output.extend(ALL_BINARY);
        Value::encode_row(parameters, &mut self.output);
        self.output.extend(ALL_BINARY);
        let length = (self.output.len() - start - 1) as u32;
        self.output[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
        self.output.extend(b"E\0\0\0\x09\0\0\0\0\0");
    }

    /// Sends the queued requests with a `Sync`, and replaces `response`.
    pub fn send_batch(&mut self) -> io::Result<()> {
        self.output.extend(b"S\0\0\0\x04");
        self.flush_output()?;
        self.receive_response()
    }

    fn flush_output(&mut self) -> io::Result<()> {
        self.reader.get_mut().write_all(&self.output)?;
        self.output.clear();
        self.reader.get_mut().flush()
    }

    /// Returns the tag, and replaces `body`.
    fn receive_message(&mut self) -> io::Result<u8> {
        let mut header = [0; 5];
        self.reader.read_exact(&mut header)?;
        let [tag, length @ ..] = header;
        let body_length = (u32::from_be_bytes(length) as usize).checked_sub(4).filter(|&n| n <= MAX_MESSAGE_BYTES);
        self.body.resize(body_length.ok_or_else(|| io::Error::other("the server sent an invalid length"))?, 0);
        self.reader.read_exact(&mut self.body).map(|()| tag)
    }

    fn receive_response(&mut self) -> io::Result<()> {
        self.response.rows.clear();
        self.response.tags.clear();
        self.response.error = None;
        let mut has_bound = false;
        loop {
            match self.receive_message().map_err(|error| self.response.error.take().map_or(error, io::Error::other))? {
                b'D' => self.response.rows.extend(&self.body),
                b'C' => self.response.tags.extend(&self.body),
                b'2' => has_bound = true,
                b'E' => {
                    let error = self.response.error.insert(format_error(&self.body));
                    self.response.is_unexecuted = !has_bound && error.starts_with("57P01");
                }
                b'Z' => {
                    self.response.is_in_transaction = self.body != b"I";
                    return Ok(());
                }
                _ => {}
            }
        }
    }
}
