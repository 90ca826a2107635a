//! Keeps a process from storing layers or WAL until most controllers have found one of its objects.
//!
//! This host may reach a copy of the bucket at the recorded address, or a controller may be about to move the cluster.
//! Journals are trimmed only for objects that etcd names, and so only for uploads to a verified bucket.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use branchline_metadata::Transaction;
use branchline_metadata::records::{BucketLocationRecord, ClusterRecord, FirstUploadRecord, NodeRecord, NodeRole};
use branchline_node::{HasObject, NodeContext};
use branchline_objects::{ClusterBucket, UploadCheck};
use branchline_types::{Error, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const DATABASES_PREFIX: &str = "databases/";
const CHALLENGE_PREFIX: &str = "bucket-checks/";
const RETRY_DELAY: Duration = Duration::from_millis(500);
const REPLY_TIMEOUT: Duration = Duration::from_secs(15);
/// After a majority of the controllers has found the object, the others have this long to disagree.
const REPLY_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// An upload waits this long for a verification that has no result yet.
const UPLOAD_WAIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, PartialEq)]
enum CheckState {
    Pending(Error),
    /// The write probes fail too, which reports the node's fault.
    Refused(Error),
    /// The state is final.
    Verified,
}

struct FirstUploadCheck(watch::Receiver<CheckState>);

/// For the nodes whose objects replace the journals' WAL. `context.objects` is the store of `bucket`.
pub fn start_upload_check(bucket: &ClusterBucket, context: NodeContext) {
    let (state, receiver) =
        watch::channel(CheckState::Pending(Error::unavailable("the object store has not answered")));
    bucket.set_upload_check(Arc::new(FirstUploadCheck(receiver)));
    context.health.set_bucket_verified(false);
    let is_unverified = Gauge::<i64>::default();
    is_unverified.set(1);
    context.metrics.lock().register(
        "bucket_unverified",
        "1 until the controllers confirm this node's bucket",
        is_unverified.clone(),
    );
    tokio::spawn(async move {
        let path = format!("{CHALLENGE_PREFIX}{:032x}", rand::random::<u128>());
        loop {
            let next_state = run_check(&context, &path).await.unwrap_or_else(CheckState::Pending);
            let is_refused = matches!(*state.borrow(), CheckState::Refused(_));
            if let CheckState::Refused(error) = &next_state
                && !is_refused
            {
                tracing::error!(%error, "this node stores nothing in its bucket");
            }
            if !(is_refused && matches!(next_state, CheckState::Pending(_))) {
                state.send_replace(next_state);
            }
            if *state.borrow() == CheckState::Verified {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        context.health.set_bucket_verified(true);
        is_unverified.set(0);
    });
}

/// More than half of the registered controllers must find `path`, so any two verified nodes share a controller's bucket.
///
/// One controller that lacks it suffices for a refusal, because either side can be the one with the copy.
async fn ask_controllers(context: &NodeContext, path: &str) -> Result<CheckState> {
    let mut controllers = context.metadata.list_known_records::<NodeRecord>(&()).await?;
    controllers.retain(|node| node.role == NodeRole::Controller);
    let request = &HasObject { path: path.to_owned() };
    let mut calls = FuturesUnordered::new();
    for node in &controllers {
        calls.push(async move { (context.rpc.send_call(&node.control_address, request, REPLY_TIMEOUT).await, node) });
    }
    let mut unconfirmed_names: Vec<_> = controllers.iter().map(|node| node.name.0.as_str()).collect();
    let has_majority = |unconfirmed_count: usize| unconfirmed_count * 2 < controllers.len();
    let mut deadline = Instant::now() + REPLY_TIMEOUT;
    while let Ok(Some((reply, node))) = timeout_at(deadline, calls.next()).await {
        match reply {
            Ok(true) => unconfirmed_names.retain(|name| *name != node.name.0),
            Ok(false) => {
                return Ok(CheckState::Refused(Error::unavailable(format!(
                    "{} does not find the object {path} of {}, so one of them reaches a copy of the bucket",
                    node.name, context.name
                ))));
            }
            Err(_) => {}
        }
        if has_majority(unconfirmed_names.len()) {
            deadline = deadline.min(Instant::now() + REPLY_GRACE_PERIOD);
        }
    }
    if has_majority(unconfirmed_names.len()) {
        return Ok(CheckState::Verified);
    }
    Err(Error::unavailable(format!(
        "more than half of the controllers must confirm it, and {unconfirmed_names:?} have not; restore them and their \
         access to the object store, or run `branchline node remove` for retired ones"
    )))
}

async fn run_check(context: &NodeContext, path: &str) -> Result<CheckState> {
    let NodeContext { metadata, objects, .. } = context;
    let location = metadata.get_record::<BucketLocationRecord>(&()).await?;
    objects.put(&path.into(), PutPayload::new()).await.map_err(Error::unavailable)?;
    let state = ask_controllers(context, path).await?;
    if state != CheckState::Verified {
        return Ok(state);
    }
    loop {
        let (current_location, cluster, previous) = tokio::try_join!(
            metadata.get_record::<BucketLocationRecord>(&()),
            metadata.get_required::<ClusterRecord>(&()),
            metadata.get_record::<FirstUploadRecord>(&()),
        )?;
        if current_location.as_deref() != location.as_deref() {
            return Err(Error::unavailable("a controller has recorded another location of the bucket"));
        }
        // A move has the converse condition, so either it sees this record or this check sees the move.
        let transaction = Transaction::new()
            .require_current(&(), current_location.as_ref())
            .require_current(&(), previous.as_ref())
            .put_record(&FirstUploadRecord { path: path.to_owned(), restore_count: cluster.restore_count });
        if metadata.commit_transaction(transaction).await?.is_some() {
            if let Some(previous) = previous.filter(|old| old.path.starts_with(CHALLENGE_PREFIX) && old.path != path) {
                let objects = objects.clone();
                tokio::spawn(async move { objects.delete(&previous.path.as_str().into()).await });
            }
            return Ok(state);
        }
    }
}

#[async_trait]
impl UploadCheck for FirstUploadCheck {
    async fn check_upload(&self, path: &Path) -> Result<()> {
        let mut state = self.0.clone();
        let is_database_object = path.as_ref().starts_with(DATABASES_PREFIX);
        if is_database_object {
            timeout(UPLOAD_WAIT_TIMEOUT, state.wait_for(|state| !matches!(state, CheckState::Pending(_)))).await.ok();
        }
        match state.borrow().clone() {
            CheckState::Pending(error) if is_database_object => {
                Err(error.add_context("the bucket is not verified yet"))
            }
            CheckState::Refused(error) if !path.as_ref().starts_with(CHALLENGE_PREFIX) => Err(error),
            _ => Ok(()),
        }
    }
}
