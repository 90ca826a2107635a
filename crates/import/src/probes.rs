//! Tells without a login whether the source runs, and whether it has run since its shutdown.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use branchline_types::Secret;
use bytes::BytesMut;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::connection::{open_plain_socket, parse_source_uri};

const CANNOT_CONNECT_NOW_FIELD: &[u8] = b"\0C57P03\0";
const MAX_RESPONSE_BYTES: u64 = 8192;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A server needs longer than this to start, commit and stop.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Each probe of a server that is still stopping adds a line to its log.
const STOPPING_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A longer gap between two answers, as in a partition or a pause of the agent, can hide a run.
const MAX_PROBE_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum SourceState {
    /// It can be taking commits, even if it refuses this client.
    Running,
    StartingOrStopping,
    /// Its host, or a proxy, has answered that nothing listens.
    Stopped,
    Unreachable,
}

/// The probe names no real role, so it needs no TLS, whose failure would hide the server.
async fn probe_source(uri: &Secret) -> SourceState {
    let Ok(config) = parse_source_uri(uri) else { return SourceState::Unreachable };
    let send_probe = async {
        let mut socket = open_plain_socket(&config).await?;
        let mut request = BytesMut::new();
        frontend::startup_message([("user", "branchline import probe")], &mut request)?;
        socket.write_all(&request).await?;
        let mut response = Vec::new();
        if socket.read_u8().await? == b'E' {
            socket.take(MAX_RESPONSE_BYTES).read_to_end(&mut response).await.ok();
        }
        Ok::<_, std::io::Error>(response)
    };
    match timeout(PROBE_TIMEOUT, send_probe).await.map(|result| result.map_err(|error| error.kind())) {
        Ok(Ok(response))
            if response.windows(CANNOT_CONNECT_NOW_FIELD.len()).any(|field| field == CANNOT_CONNECT_NOW_FIELD) =>
        {
            SourceState::StartingOrStopping
        }
        Ok(Ok(_)) => SourceState::Running,
        Ok(Err(
            ErrorKind::ConnectionRefused
            | ErrorKind::NotFound
            | ErrorKind::ConnectionReset
            | ErrorKind::BrokenPipe
            | ErrorKind::UnexpectedEof,
        )) => SourceState::Stopped,
        _ => SourceState::Unreachable,
    }
}

pub async fn is_source_running(uri: &Secret) -> bool {
    probe_source(uri).await == SourceState::Running
}

/// Call it at the source's shutdown checkpoint. It returns once the source may have run again.
pub async fn wait_for_possible_restart(uri: Secret) {
    let (mut has_stopped, mut answer_time) = (false, Instant::now());
    loop {
        let state = probe_source(&uri).await;
        let has_gap = std::mem::replace(&mut answer_time, Instant::now()).elapsed() > MAX_PROBE_GAP;
        match state {
            SourceState::Stopped if !has_gap => has_stopped = true,
            SourceState::StartingOrStopping if !has_gap && !has_stopped => {}
            _ => return,
        }
        sleep(if has_stopped { PROBE_INTERVAL } else { STOPPING_PROBE_INTERVAL }).await;
    }
}
