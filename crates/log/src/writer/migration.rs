//! Moves a writer off the shared I/O thread while it is busy.
//!
//! For the protocol, a move is a reconnection to each server: the writer resends what is not acknowledged.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Error, Lsn, Result};
use futures::future::try_join_all;

use super::link::Link;
use super::threads::ThreadHandle;
use super::transport::Transport;
use crate::LogClient;
use crate::clock::BootTime;

/// A writer is busy once it has appended this many batches or bytes within `LOAD_WINDOW`, and for `BUSY_DURATION` after.
const BUSY_BATCH_COUNT: u32 = 200;
const BUSY_BYTES: u64 = 1 << 20;
const LOAD_WINDOW: Duration = Duration::from_secs(1);
const BUSY_DURATION: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct LoadMeter {
    window_end: BootTime,
    batch_count: u32,
    byte_count: u64,
    end_lsn: Option<Lsn>,
    busy_until: BootTime,
}

impl LoadMeter {
    /// Records the end of the appended WAL, and returns true if the writer is busy.
    pub fn record_end(&mut self, end_lsn: Lsn, now: BootTime) -> bool {
        if let Some(previous_lsn) = self.end_lsn.replace(end_lsn).filter(|lsn| *lsn < end_lsn) {
            if now >= self.window_end {
                (self.window_end, self.batch_count, self.byte_count) = (now + LOAD_WINDOW, 0, 0);
            }
            self.batch_count += 1;
            self.byte_count += end_lsn - previous_lsn;
            if self.batch_count >= BUSY_BATCH_COUNT || self.byte_count >= BUSY_BYTES {
                self.busy_until = now + BUSY_DURATION;
            }
        }
        now < self.busy_until
    }
}

/// A thread with its links to a writer's servers.
pub struct Destination {
    pub thread: Arc<ThreadHandle>,
    pub links: Vec<Arc<Link>>,
}

async fn prepare_destination(client: &LogClient, transport: &Transport) -> Result<Destination> {
    let (is_busy, nodes) = {
        let state = transport.state.lock();
        (state.is_busy, state.links.keys().cloned().collect::<Vec<_>>())
    };
    let thread = client.get_writer_threads().select_thread(is_busy)?;
    let credential = client.get_context().issue_node_credential();
    let mut attempts = Vec::new();
    for node in nodes {
        let server = client.get_nodes().get_record(&node);
        let server = server.ok_or_else(|| Error::unavailable(format!("log server {node} is not registered")))?;
        attempts.push(thread.reach_server(&server, &credential));
    }
    Ok(Destination { links: try_join_all(attempts).await?, thread })
}

/// Connects the thread on which the writer belongs. The writer's current thread then passes it on.
pub async fn migrate_writer(client: &LogClient, transport: &Transport) -> Infallible {
    loop {
        transport.misplaced.notified().await;
        if !transport.state.lock().is_misplaced() {
            continue;
        }
        match prepare_destination(client, transport).await {
            Ok(destination) => transport.update_state(|state| state.destination = Some(destination)),
            Err(error) => tracing::debug!(%error, "a log writer stays on its thread"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
