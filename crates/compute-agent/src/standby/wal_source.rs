//! Where a standby's WAL comes from: the log servers, or for a replica that keeps up, the primary itself.
//!
//! Log servers announce a commit up to 3 ms after the writer, and every read on a replica would wait for that.

use branchline_log::{LogClient, Subscription, WalBatch};
use branchline_metadata::records::Incarnation;
use branchline_types::{BranchId, Error, Lsn, Result};
use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::watch;

use crate::wal_buffer::WalBuffer;

const MAX_BATCH_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct PushedWal {
    /// It ends at a record boundary.
    pub buffer: WalBuffer,
    /// The connected primaries.
    pub writer_count: usize,
}

pub struct WalSource {
    log: LogClient,
    branch: BranchId,
    incarnation: Incarnation,
    pushed: watch::Receiver<PushedWal>,
    /// Absent while the pushed WAL suffices.
    subscription: Option<Subscription<WalBatch>>,
}

impl WalSource {
    pub fn new(log: LogClient, branch: BranchId, incarnation: Incarnation, pushed: watch::Receiver<PushedWal>) -> Self {
        Self { log, branch, incarnation, pushed, subscription: None }
    }

    /// Returns whole records from `lsn`, which is where the previous result ended. Cancellation loses nothing.
    pub async fn receive_wal(&mut self, lsn: Lsn) -> Result<Bytes> {
        loop {
            let (bytes, is_push_expected) = {
                let PushedWal { buffer, writer_count } = &*self.pushed.borrow_and_update();
                let range = buffer.get_range();
                (buffer.read_bytes(lsn..range.end).unwrap_or_default(), *writer_count > 0 && range.start <= lsn)
            };
            if !bytes.is_empty() {
                self.subscription = None;
                return Ok(bytes);
            }
            if is_push_expected && self.pushed.changed().await.is_ok() {
                continue;
            }
            let subscription = self.subscription.get_or_insert_with(|| self.log.subscribe_wal(self.branch, lsn));
            if subscription.get_incarnation() != self.incarnation {
                return Err(Error::unavailable("a forced recovery has changed the log since the standby's start"));
            }
            tokio::select! {
                bytes = receive_batches(subscription) => return bytes,
                Ok(()) = self.pushed.changed() => {}
            }
        }
    }
}

async fn receive_batches(subscription: &mut Subscription<WalBatch>) -> Result<Bytes> {
    let mut wal = subscription.receive_batch().await?.bytes.to_vec();
    while wal.len() < MAX_BATCH_BYTES
        && let Some(batch) = subscription.receive_batch().now_or_never()
    {
        wal.extend_from_slice(&batch?.bytes);
    }
    Ok(wal.into())
}
