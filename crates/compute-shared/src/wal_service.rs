//! The protocol in which a PostgreSQL process asks its agent for a file of `pg_wal`.
//!
//! Each request has its own connection. It is a file's name or begins with one of the prefixes below, and ends
//! with the stream. The reply is a body and then one byte that tells its kind.

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use branchline_types::{Error, Result};

use crate::SharedServer;

/// Names the agent's socket, beside the server's own.
pub const WAL_SERVICE_PORT: u16 = 2;
/// Asks for the name of the next file to archive. A checksum of the settings that name the destination follows it, then
/// a space, and the name of the last file that was archived, if any.
pub const ARCHIVE_REQUEST: &str = "archive ";
/// Precedes the name of the file that a `TIMELINE_HISTORY` command sends, whose size can differ from the local file's.
pub const HISTORY_REQUEST: &str = "history ";
/// Precedes a timeline that a WAL sender is about to send, the LSN at which it ends, and the connection's endpoint, which can
/// be empty. Spaces separate them. An error forbids the sending.
pub const CLAIM_REQUEST: &str = "claim ";
/// The archiver sets this environment variable to its data directory, so that the agent can find its command's processes.
pub const ARCHIVER_VARIABLE: &str = "BRANCHLINE_ARCHIVER";

const CANCEL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const EMPTY_REPLY: u8 = 1;
const CONTENTS_REPLY: u8 = 2;
const ERROR_REPLY: u8 = 3;

pub fn encode_wal_service_reply(reply: Result<Option<Vec<u8>>>) -> Vec<u8> {
    let (mut body, kind) = match reply {
        Ok(None) => (Vec::new(), EMPTY_REPLY),
        Ok(Some(contents)) => (contents, CONTENTS_REPLY),
        Err(error) => (error.message.into_bytes(), ERROR_REPLY),
    };
    body.push(kind);
    body
}

/// Returns `None` if the local file is the answer, or if nothing is to be archived. The working directory must be the
/// data directory.
pub fn call_wal_service(
    server: &SharedServer,
    request: &str,
    is_cancelled: impl Fn() -> bool,
) -> Result<Option<Vec<u8>>> {
    let permit = server.acquire_socket_permit();
    let mut socket = UnixStream::connect(format!("../socket/.s.PGSQL.{WAL_SERVICE_PORT}"))?;
    drop(permit);
    socket.write_all(request.as_bytes())?;
    socket.shutdown(Shutdown::Write)?;
    socket.set_read_timeout(Some(CANCEL_POLL_INTERVAL))?;
    let mut body = Vec::new();
    while let Err(error) = socket.read_to_end(&mut body) {
        if error.kind() != ErrorKind::WouldBlock {
            return Err(error.into());
        }
        if is_cancelled() {
            return Err(Error::unavailable(format!("the request for WAL file {request} was cancelled")));
        }
    }
    match body.pop() {
        Some(EMPTY_REPLY) if body.is_empty() => Ok(None),
        Some(CONTENTS_REPLY) => Ok(Some(body)),
        Some(ERROR_REPLY) => Err(Error::unavailable(String::from_utf8_lossy(&body))),
        _ => Err(Error::unavailable(format!("the agent did not finish its reply to {request:?}"))),
    }
}
