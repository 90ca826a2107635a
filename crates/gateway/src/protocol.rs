//! Encoding and decoding of PostgreSQL protocol messages.
//!
//! Text stays in bytes, because it is in the session's client encoding.

use std::fmt::{self, Display};

use branchline_session_protocol::encode_error;
use branchline_types::{Error, ErrorKind};
use serde::{Deserialize, Serialize};

/// A tag byte and a big-endian `u32` length that counts itself.
pub const HEADER_BYTES: usize = 5;
pub const PROTOCOL_MAJOR_VERSION: u32 = 3;
pub const CANCEL_REQUEST_CODE: u32 = 80_877_102;
pub const SSL_REQUEST_CODE: u32 = 80_877_103;

/// Tags of messages that clients send.
pub mod request {
    pub const BIND: u8 = b'B';
    pub const CLOSE: u8 = b'C';
    pub const COPY_DATA: u8 = b'd';
    pub const COPY_DONE: u8 = b'c';
    pub const COPY_FAIL: u8 = b'f';
    pub const DESCRIBE: u8 = b'D';
    pub const EXECUTE: u8 = b'E';
    pub const FLUSH: u8 = b'H';
    pub const FUNCTION_CALL: u8 = b'F';
    pub const PARSE: u8 = b'P';
    pub const QUERY: u8 = b'Q';
    pub const SASL_RESPONSE: u8 = b'p';
    pub const SYNC: u8 = b'S';
    pub const TERMINATE: u8 = b'X';
}

/// Tags of messages that servers send.
pub mod response {
    pub const AUTHENTICATION: u8 = b'R';
    pub const BACKEND_KEY_DATA: u8 = b'K';
    pub const BIND_COMPLETE: u8 = b'2';
    pub const CLOSE_COMPLETE: u8 = b'3';
    pub const COMMAND_COMPLETE: u8 = b'C';
    pub const COPY_BOTH: u8 = b'W';
    pub const COPY_IN: u8 = b'G';
    pub const COPY_OUT: u8 = b'H';
    pub const DATA_ROW: u8 = b'D';
    pub const EMPTY_QUERY: u8 = b'I';
    pub const ERROR: u8 = b'E';
    pub const NEGOTIATE_PROTOCOL_VERSION: u8 = b'v';
    pub const NO_DATA: u8 = b'n';
    pub const NOTICE: u8 = b'N';
    pub const NOTIFICATION: u8 = b'A';
    pub const PARAMETER_DESCRIPTION: u8 = b't';
    pub const PARAMETER_STATUS: u8 = b'S';
    pub const PARSE_COMPLETE: u8 = b'1';
    pub const PORTAL_SUSPENDED: u8 = b's';
    pub const READY_FOR_QUERY: u8 = b'Z';
    pub const ROW_DESCRIPTION: u8 = b'T';

    /// Tells whether a backend can send this message for a request that it has not executed.
    pub fn precedes_execution(tag: u8) -> bool {
        let descriptions = [PARAMETER_DESCRIPTION, ROW_DESCRIPTION, NO_DATA];
        let asynchronous = [NOTICE, NOTIFICATION, PARAMETER_STATUS];
        [descriptions, asynchronous, [PARSE_COMPLETE, BIND_COMPLETE, CLOSE_COMPLETE]].as_flattened().contains(&tag)
    }
}

/// Codes of the `AUTHENTICATION` message.
pub mod authentication {
    pub const OK: u32 = 0;
    pub const SASL: u32 = 10;
    pub const SASL_CONTINUE: u32 = 11;
    pub const SASL_FINAL: u32 = 12;
}

pub mod sqlstate {
    pub const ADMIN_SHUTDOWN: &str = "57P01";
    pub const CANNOT_CONNECT_NOW: &str = "57P03";
    pub const CONNECTION_FAILURE: &str = "08006";
    pub const CRASH_SHUTDOWN: &str = "57P02";
    pub const FEATURE_NOT_SUPPORTED: &str = "0A000";
    pub const IN_FAILED_TRANSACTION: &str = "25P02";
    pub const INVALID_AUTHORIZATION: &str = "28000";
    pub const INVALID_CATALOG_NAME: &str = "3D000";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const LOCK_NOT_AVAILABLE: &str = "55P03";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
    pub const QUERY_CANCELED: &str = "57014";
    pub const READ_ONLY_TRANSACTION: &str = "25006";
    pub const SERIALIZATION_FAILURE: &str = "40001";
    /// The shim refused to start a transaction, because the backend's route version is superseded.
    pub const STALE_ROUTE: &str = "BL001";
    pub const TOO_MANY_CONNECTIONS: &str = "53300";
    pub const TRANSACTION_RESOLUTION_UNKNOWN: &str = "08007";
}

pub type SqlResult<T> = Result<T, SqlError>;

/// The body of an `ErrorResponse` or a `NoticeResponse`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SqlError(pub Vec<u8>);

impl SqlError {
    pub fn new(severity: &str, code: &str, message: impl Display) -> Self {
        Self(encode_error(severity, code, &message.to_string()))
    }

    pub fn create_fatal(code: &str, message: impl Display) -> Self {
        Self::new("FATAL", code, message)
    }

    pub fn create_protocol_violation(message: impl Display) -> Self {
        Self::create_fatal(sqlstate::PROTOCOL_VIOLATION, message)
    }

    /// For a connection that ends for `reason` while one of its requests may commit.
    pub fn create_unknown_outcome(reason: impl Display) -> Self {
        let message = format!("{reason}, and the outcome of its last request is unknown");
        Self::create_fatal(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message)
    }

    pub fn add_hint(mut self, hint: &str) -> Self {
        self.0.pop();
        self.0.extend(format!("H{}\0\0", hint.replace('\0', " ")).bytes());
        self
    }

    pub fn has_code(&self, code: &str) -> bool {
        has_error_code(&self.0, code)
    }

    /// Tells whether the backend exits outside a commit, and reads no further request. A `PANIC` can interrupt a commit.
    pub fn is_orderly_exit(&self) -> bool {
        find_error_field(&self.0, b'V') == b"FATAL"
    }

    /// Tells whether the error is about the server's availability, so that another attempt can succeed.
    pub fn is_transient(&self) -> bool {
        use sqlstate::*;
        let unavailable = [CONNECTION_FAILURE, ADMIN_SHUTDOWN, CRASH_SHUTDOWN, CANNOT_CONNECT_NOW, STALE_ROUTE];
        // A session's own timeouts also apply to the gateway's statements, which are slow on a cold server.
        unavailable.into_iter().chain([QUERY_CANCELED, LOCK_NOT_AVAILABLE]).any(|code| self.has_code(code))
    }
}

impl Display for SqlError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&String::from_utf8_lossy(find_error_field(&self.0, b'M')))
    }
}

impl From<std::io::Error> for SqlError {
    fn from(error: std::io::Error) -> Self {
        Self::create_fatal(sqlstate::CONNECTION_FAILURE, error)
    }
}

impl From<Error> for SqlError {
    fn from(error: Error) -> Self {
        let code = match error.kind {
            ErrorKind::Unavailable => sqlstate::CANNOT_CONNECT_NOW,
            ErrorKind::NotFound => sqlstate::INVALID_CATALOG_NAME,
            _ => sqlstate::INVALID_AUTHORIZATION,
        };
        Self::create_fatal(code, error)
    }
}

/// Returns an empty value if the field is absent.
pub fn find_error_field(body: &[u8], field_type: u8) -> &[u8] {
    body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[field_type])).unwrap_or_default()
}

pub fn has_error_code(body: &[u8], code: &str) -> bool {
    find_error_field(body, b'C') == code.as_bytes()
}

pub fn is_fatal_error(body: &[u8]) -> bool {
    matches!(find_error_field(body, b'V'), b"FATAL" | b"PANIC")
}

/// Reads the fields of a message body in order.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn take_bytes(&mut self, count: usize) -> SqlResult<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(|| SqlError::create_protocol_violation("a message is truncated"))
    }

    pub fn take_u32(&mut self) -> SqlResult<u32> {
        Ok(u32::from_be_bytes(self.take_bytes(4)?.try_into().expect("the length is 4")))
    }

    /// Takes a NUL-terminated string, and returns it without the terminator.
    pub fn take_string(&mut self) -> SqlResult<&'a [u8]> {
        let length = self.0.iter().position(|&byte| byte == 0).unwrap_or(self.0.len());
        Ok(&self.take_bytes(length + 1)?[..length])
    }
}

/// Encoded messages, ready to send.
#[derive(Default)]
pub struct Messages(pub Vec<u8>);

impl Messages {
    /// Appends a packet without a tag, which only a connection's first packets are.
    pub fn put_packet(&mut self, parts: &[&[u8]]) -> &mut Self {
        let length = 4 + parts.iter().map(|part| part.len()).sum::<usize>();
        self.0.extend((length as u32).to_be_bytes());
        parts.iter().for_each(|part| self.0.extend(*part));
        self
    }

    pub fn put_message(&mut self, tag: u8, parts: &[&[u8]]) -> &mut Self {
        self.0.push(tag);
        self.put_packet(parts)
    }

    pub fn put_authentication(&mut self, code: u32, data: &[u8]) -> &mut Self {
        self.put_message(response::AUTHENTICATION, &[&code.to_be_bytes(), data])
    }

    pub fn put_parameter_status(&mut self, name: &[u8], value: &[u8]) -> &mut Self {
        self.put_message(response::PARAMETER_STATUS, &[name, b"\0", value, b"\0"])
    }

    pub fn put_describe(&mut self, statement: &[u8]) -> &mut Self {
        self.put_message(request::DESCRIBE, &[b"S", statement, b"\0"])
    }

    pub fn put_close(&mut self, statement: &[u8]) -> &mut Self {
        self.put_message(request::CLOSE, &[b"S", statement, b"\0"])
    }

    pub fn put_sync(&mut self) -> &mut Self {
        self.put_message(request::SYNC, &[])
    }
}
