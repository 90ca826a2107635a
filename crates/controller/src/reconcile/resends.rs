//! Commits the writes that healing waits for, also during etcd's own election.
//!
//! etcd never answers a write that it gets while its leader is lost, as happens when a failure domain fails.

use std::time::Duration;

use branchline_metadata::{Metadata, Revision, Transaction};
use branchline_types::Result;
use futures::FutureExt;
use futures::future::select_ok;
use tokio::time::sleep;

/// An election ends 1 to 2 s after the loss, by etcd's defaults.
const SEND_DELAYS_MILLIS: [u64; 4] = [0, 1000, 1750, 2750];

/// `transaction` must change a record whose revision it requires, so that it applies at most once. `None` can mean that
/// another copy of it has.
pub async fn commit_with_resends(metadata: &Metadata, transaction: Transaction) -> Result<Option<Revision>> {
    let send_copy = |delay_millis| {
        let transaction = transaction.clone();
        Box::pin(sleep(Duration::from_millis(delay_millis)).then(|()| metadata.commit_transaction(transaction)))
    };
    // The client abandons the earlier copies after the election.
    select_ok(SEND_DELAYS_MILLIS.map(send_copy)).await.map(|(revision, _)| revision)
}
