//! The controller's side.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use branchline_metadata::Metadata;
use branchline_metadata::store::{Event, EventStream};
use branchline_rpc::RpcRouter;
use branchline_types::{Error, Result, Secret};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::*;

const MAX_BATCHES_PER_POLL: usize = 1024;

struct Relay {
    metadata: Metadata,
    /// The watches that are between two polls.
    watches: Mutex<HashMap<WatchCursor, EventStream>>,
}

impl Relay {
    /// The watch ends unless it is polled within `CALL_TIMEOUT`.
    fn store_watch(self: Arc<Self>, events: EventStream) -> WatchCursor {
        let cursor = WatchCursor(rand::random());
        self.watches.lock().insert(cursor, events);
        tokio::spawn(async move {
            sleep(CALL_TIMEOUT).await;
            self.watches.lock().remove(&cursor);
        });
        cursor
    }

    async fn poll_watch(self: Arc<Self>, cursor: WatchCursor) -> Result<(Vec<Event>, WatchCursor)> {
        let build_error = || Error::unavailable("the relayed watch has ended");
        let mut stream = self.watches.lock().remove(&cursor).ok_or_else(build_error)?;
        let batches = match timeout(POLL_DURATION, (&mut stream).ready_chunks(MAX_BATCHES_PER_POLL).next()).await {
            Ok(batches) => batches.ok_or_else(build_error)?.into_iter().collect::<Result<_>>()?,
            Err(_) => Vec::new(),
        };
        Ok((batches.concat(), self.store_watch(stream)))
    }
}

pub fn build_routes(metadata: Metadata, cluster_secret: &Secret) -> Router {
    RpcRouter::new(Arc::new(Relay { metadata, watches: Mutex::default() }))
        .add_handler(|relay, GetMetadataEntry { key }| async move { relay.metadata.get_store().get_entry(&key).await })
        .add_handler(|relay, ListMetadataEntries { prefix }| async move {
            relay.metadata.get_store().list_entries(&prefix).await
        })
        .add_handler(|relay, CommitMetadataTransaction { conditions, operations }| async move {
            relay.metadata.get_store().commit_transaction(conditions, operations).await
        })
        .add_handler(|relay, OpenMetadataWatch { prefix, first_revision }| async move {
            let events = relay.metadata.get_store().watch_entries(&prefix, first_revision).await?;
            Ok(relay.store_watch(events))
        })
        .add_handler(|relay, PollMetadataWatch { cursor }| relay.poll_watch(cursor))
        .into_routes(cluster_secret)
}
