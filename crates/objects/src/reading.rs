//! Reads an object that a record names, and distinguishes an object that the store cannot read from a store that fails.
//!
//! A store that verifies its own checksums answers each read of a damaged object with 5xx, or aborts the response. Throttling
//! looks the same, so the object counts as damaged only if it fails every time between reads of another that never fails.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use branchline_types::{Error, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::time::{sleep, timeout};

use crate::classify_not_found;

const MAX_LISTED_NAMES: usize = 500;
const MAX_WITNESS_COUNT: usize = 8;
/// Each round reads the object twice and the witness twice. Independent failures pass all with a probability below 1e-6.
const ROUND_COUNT: usize = 5;
/// Precedes each read, so that a rate limit affects the object and the witness alike.
const READ_INTERVAL: Duration = Duration::from_millis(100);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadPriority {
    #[default]
    Foreground,
    /// No client waits for the read.
    Background,
}

/// An extension of a read's request, which connects its caller with `hedging`.
#[derive(Clone, Default)]
pub(crate) struct ReadContext {
    pub priority: ReadPriority,
    /// The client library must not repeat the request after a server error.
    pub is_single_attempt: bool,
    /// The last attempt got status 5xx, or its response was aborted.
    pub has_server_error: Arc<AtomicBool>,
}

impl ReadContext {
    async fn read_bytes(
        &self,
        objects: &dyn ObjectStore,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> object_store::Result<Bytes> {
        let mut options = GetOptions::new().with_range(range);
        options.extensions.insert(self.clone());
        objects.get_opts(path, options).await?.bytes().await
    }
}

/// Returns `Corruption` if the object is lost or the store cannot read it, and `Unavailable` for every other failure. The
/// result is shorter than `range` if the object is truncated.
pub async fn read_object(
    objects: &dyn ObjectStore,
    path: &Path,
    range: Option<Range<u64>>,
    priority: ReadPriority,
) -> Result<Bytes> {
    let context = ReadContext { priority, ..ReadContext::default() };
    let error = match context.read_bytes(objects, path, range.clone()).await {
        Ok(bytes) => return Ok(bytes),
        Err(object_store::Error::NotFound { .. }) => return Err(classify_not_found(objects, path).await),
        Err(error) => error,
    };
    if context.has_server_error.load(Ordering::Relaxed) {
        if confirm_damage(objects, path, range).await.is_some() {
            return Err(Error::create_for_unreadable_object(path, error));
        }
    // A range beyond the end of a truncated object fails with no distinct error, and must not look transient.
    } else if let (object_store::Error::Generic { .. }, Some(range)) = (&error, range)
        && objects.head(path).await.is_ok_and(|object| object.size <= range.start)
    {
        return Ok(Bytes::new());
    }
    Err(Error::unavailable(format!("object store: {error}")))
}

#[derive(PartialEq, Eq)]
enum Outcome {
    Success,
    ServerError,
    OtherError,
}

async fn read_once(objects: &dyn ObjectStore, path: &Path, range: Option<Range<u64>>) -> Outcome {
    sleep(READ_INTERVAL).await;
    let context = ReadContext { is_single_attempt: true, ..ReadContext::default() };
    match timeout(READ_TIMEOUT, context.read_bytes(objects, path, range)).await {
        Ok(Ok(_)) => Outcome::Success,
        Ok(Err(_)) if context.has_server_error.load(Ordering::Relaxed) => Outcome::ServerError,
        _ => Outcome::OtherError,
    }
}

/// Returns the largest objects near `path`. They are of its kind if it has peers, since a fault can depend on size or name.
async fn list_witnesses(objects: &dyn ObjectStore, path: &Path) -> Option<Vec<ObjectMeta>> {
    let (mut prefix, mut witnesses) = (path.clone(), Vec::<ObjectMeta>::new());
    while witnesses.is_empty() {
        prefix = prefix.parent()?;
        witnesses = objects.list(Some(&prefix)).take(MAX_LISTED_NAMES).try_collect().await.ok()?;
        witnesses.retain(|witness| witness.location != *path && witness.size > 0);
    }
    let is_peer = |witness: &ObjectMeta| witness.location.extension() == path.extension();
    if witnesses.iter().any(is_peer) {
        witnesses.retain(is_peer);
    }
    witnesses.sort_by_key(|witness| std::cmp::Reverse(witness.size));
    witnesses.truncate(MAX_WITNESS_COUNT);
    Some(witnesses)
}

/// Returns `None` unless the damage is confirmed.
async fn confirm_damage(objects: &dyn ObjectStore, path: &Path, range: Option<Range<u64>>) -> Option<()> {
    let byte_count = range.as_ref().map_or(u64::MAX, |range| range.end - range.start);
    let read_witness = async |witness: &ObjectMeta| {
        read_once(objects, &witness.location, Some(0..byte_count.min(witness.size))).await == Outcome::Success
    };
    let mut witnesses = list_witnesses(objects, path).await?.into_iter();
    let witness = loop {
        let witness = witnesses.next()?;
        if read_witness(&witness).await {
            break witness;
        }
    };
    for index in 0..4 * ROUND_COUNT {
        let is_expected = match index % 4 {
            0 | 1 => read_once(objects, path, range.clone()).await == Outcome::ServerError,
            _ => read_witness(&witness).await,
        };
        is_expected.then_some(())?;
    }
    Some(())
}
