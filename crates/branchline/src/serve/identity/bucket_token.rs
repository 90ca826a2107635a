//! Selects one bucket among copies that different hosts reach at one address.
//!
//! etcd names one empty object, the token. **A process uploads only while its bucket has the token, and only such a process
//! replaces it.** It does so at its start and after its uploads, so every earlier copy lacks the token. No token follows the
//! last uploads before a stop or a crash, so the first processes to start again require those objects too.
//!
//! A current copy has the token too. A starting process therefore needs a quorum of the controllers to find its new token, and
//! is refused if a running node does not find it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use branchline_metadata::records::{BucketLocationRecord, BucketTokenRecord, ClusterRecord, NodeRecord, NodeRole};
use branchline_metadata::{Metadata, Revision, Transaction, Versioned};
use branchline_node::{HasObject, IsBucketVerified, NodeContext, has_object};
use branchline_objects::UploadCheck;
use branchline_types::{Error, ErrorKind, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use prometheus_client::metrics::gauge::Gauge;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Membership;
use super::location::{has_confirmed_backup, require_recorded_objects};

const DATABASES_PREFIX: &str = "databases/";
const BACKUP_PREFIX: &str = "metadata/";
const TOKEN_PREFIX: &str = "bucket-checks/";
const RETRY_DELAY: Duration = Duration::from_millis(500);
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A starting process asks this many log servers and page servers, besides all controllers.
const MAX_STORAGE_PEER_COUNT: usize = 16;
const REPLY_TIMEOUT: Duration = Duration::from_secs(15);
/// After a quorum has found the new token, the other nodes have this long to disagree.
const REPLY_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// An upload waits this long for a verification that has no result yet.
const UPLOAD_WAIT_TIMEOUT: Duration = Duration::from_secs(3);

struct TokenCheck {
    /// `ErrorKind::Refused` is evidence of a copy. It fails the write probes too, which reports the node's fault.
    verification: watch::Sender<Result<()>>,
    has_new_upload: AtomicBool,
    /// The backup of an old etcd would replace the latest one, so nothing is stored until this has a value.
    backup_revision: watch::Receiver<Option<Revision>>,
}

fn is_refusal<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind == ErrorKind::Refused)
}

fn generate_token_path() -> String {
    format!("{TOKEN_PREFIX}{:032x}", rand::random::<u128>())
}

/// Stores the first token of a restored cluster, so that no earlier copy of the checked bucket is accepted.
pub async fn store_restore_token(objects: &dyn ObjectStore, restore_count: u32) -> Result<BucketTokenRecord> {
    let path = generate_token_path();
    objects.put(&path.as_str().into(), PutPayload::new()).await.map_err(Error::unavailable)?;
    Ok(BucketTokenRecord { path, restore_count })
}

/// For the nodes whose objects allow the deletion of WAL. `context.objects` is the store of `membership.bucket`.
pub fn start_upload_check(membership: &Membership, context: NodeContext) {
    let check = Arc::new(TokenCheck {
        verification: watch::Sender::new(Err(Error::unavailable("the object store has not answered"))),
        has_new_upload: AtomicBool::new(false),
        backup_revision: membership.backup_revision.subscribe(),
    });
    membership.bucket.set_upload_check(check.clone());
    context.health.set_bucket_verified(false);
    let is_unverified = Gauge::<i64>::default();
    is_unverified.set(1);
    let description = "1 unless this node's bucket is known to be the cluster's";
    context.metrics.lock().register("bucket_unverified", description, is_unverified.clone());
    tokio::spawn(TokenMonitor { context, check, is_unverified }.monitor_token());
}

struct TokenMonitor {
    context: NodeContext,
    check: Arc<TokenCheck>,
    is_unverified: Gauge,
}

impl TokenMonitor {
    /// A failed request revokes neither a verification nor a refusal.
    fn publish_result(&self, result: Result<()>) {
        let previous = self.check.verification.borrow().clone();
        if result.is_err() && !is_refusal(&result) && (previous.is_ok() || is_refusal(&previous)) {
            return;
        }
        if let (Err(error), true) = (&result, is_refusal(&result) && !is_refusal(&previous)) {
            tracing::error!(%error, "this node stores nothing in its bucket");
        } else if let (Err(error), false) = (&result, is_refusal(&result) || result == previous) {
            tracing::info!(%error, "the bucket is not verified yet");
        }
        self.context.health.set_bucket_verified(result.is_ok());
        self.is_unverified.set(result.is_err().into());
        self.check.verification.send_modify(|verification| *verification = result);
    }

    async fn monitor_token(self) {
        if self.check.backup_revision.clone().wait_for(Option::is_some).await.is_err() {
            return;
        }
        let mut next_path = generate_token_path();
        let mut known_path = loop {
            match verify_bucket(&self.context, &mut next_path).await {
                Ok(own_path) => break own_path,
                Err(error) => self.publish_result(Err(error)),
            }
            sleep(RETRY_DELAY).await;
        };
        self.publish_result(Ok(()));
        let mut has_upload_after_token = false;
        loop {
            sleep(TOKEN_CHECK_INTERVAL).await;
            let has_new_upload = self.check.has_new_upload.swap(false, Ordering::Relaxed);
            has_upload_after_token |= has_new_upload;
            let NodeContext { metadata, objects, health, .. } = &self.context;
            let update_token = async {
                let token = metadata.get_required::<BucketTokenRecord>(&()).await?;
                if known_path.as_ref() != Some(&token.path) || !health.is_bucket_verified() {
                    // Another node's token follows this node's earlier uploads too, so the cluster writes one in each interval.
                    require_token(metadata, objects).await?;
                    (known_path, has_upload_after_token) = (Some(token.value.path), has_new_upload);
                } else if has_upload_after_token {
                    objects.put(&next_path.as_str().into(), PutPayload::new()).await.map_err(Error::unavailable)?;
                    if let Some(path) = replace_token(&self.context, &mut next_path, Transaction::new()).await? {
                        (known_path, has_upload_after_token) = (Some(path), false);
                    }
                }
                Ok(())
            };
            self.publish_result(update_token.await);
        }
    }
}

/// Returns etcd's record, or `ErrorKind::Refused` if `objects` lacks its token.
pub async fn require_token(
    metadata: &Metadata,
    objects: &dyn ObjectStore,
) -> Result<Option<Versioned<BucketTokenRecord>>> {
    let cluster = metadata.get_required::<ClusterRecord>(&()).await?;
    let mut missing_path = None;
    loop {
        let record = metadata.get_record::<BucketTokenRecord>(&()).await?;
        let Some(token) = record.as_ref().filter(|token| token.restore_count == cluster.restore_count) else {
            return Ok(record);
        };
        // Release 204a753 named a WAL object or a layer, which cleanup deletes. A backup of that time replaces it.
        if !token.path.starts_with(TOKEN_PREFIX)
            && missing_path.as_ref() == Some(&token.path)
            && has_confirmed_backup(metadata, objects, &cluster, token.revision).await?
        {
            return Ok(record);
        }
        // A replaced token is deleted, so its absence counts only if etcd still names it afterwards.
        if missing_path.as_ref() == Some(&token.path) {
            return Err(Error::refused(format!(
                "this node reaches a copy of the bucket that lacks {}, which the cluster has stored; correct the \
                 [object_store] section or this host's route to it, or stop all nodes and copy all objects",
                token.path
            )));
        }
        if has_object(objects, &token.path).await? {
            return Ok(record);
        }
        missing_path = Some(token.path.clone());
    }
}

/// Makes the stored object `next_path` the token, and returns its path. Returns `None` if etcd's record or one of
/// `conditions` has changed.
///
/// No path is written to etcd twice, so the write renews `next_path`. A write without a reply can have been applied, and
/// the node that replaces that token deletes its object.
async fn replace_token(
    context: &NodeContext,
    next_path: &mut String,
    conditions: Transaction,
) -> Result<Option<String>> {
    let NodeContext { metadata, objects, .. } = context;
    let (previous, cluster) =
        tokio::try_join!(require_token(metadata, objects), metadata.get_required::<ClusterRecord>(&()))?;
    let path = std::mem::replace(next_path, generate_token_path());
    let token = BucketTokenRecord { path: path.clone(), restore_count: cluster.restore_count };
    if metadata
        .commit_transaction(conditions.require_current(&(), previous.as_ref()).put_record(&token))
        .await?
        .is_none()
        // A resent request can conflict with its first copy.
        && metadata.get_record::<BucketTokenRecord>(&()).await?.is_none_or(|token| token.path != path)
    {
        objects.delete(&path.into()).await.ok();
        return Ok(None);
    }
    if let Some(previous) = previous.filter(|token| token.path.starts_with(TOKEN_PREFIX)) {
        let objects = objects.clone();
        tokio::spawn(async move { objects.delete(&previous.path.as_str().into()).await });
    }
    Ok(Some(path))
}

/// Exactly half of the controllers suffice only with one that an earlier quorum has verified. So a minority, or a half that has
/// just started, cannot select a copy while the others are silent.
fn is_quorum(confirmation_count: usize, controller_count: usize, has_verified_controller: bool) -> bool {
    2 * confirmation_count + usize::from(has_verified_controller) > controller_count
}

/// Succeeds if a quorum of the registered controllers finds `path`, and no verified node misses it. Returns whether a
/// verified node has found it.
async fn ask_running_nodes(context: &NodeContext, path: &str) -> Result<bool> {
    let mut nodes = context.metadata.list_known_records::<NodeRecord>(&()).await?;
    nodes.retain(|node| node.name != context.name);
    nodes.shuffle(&mut rand::rng());
    let controllers = nodes.iter().filter(|node| node.role == NodeRole::Controller);
    let storage_nodes = nodes.iter().filter(|node| matches!(node.role, NodeRole::LogServer | NodeRole::PageServer));
    let mut confirmation_count = usize::from(context.role == NodeRole::Controller);
    let controller_count = confirmation_count + controllers.clone().count();
    let request = &HasObject { path: path.to_owned() };
    let mut calls = FuturesUnordered::new();
    for node in controllers.chain(storage_nodes.take(MAX_STORAGE_PEER_COUNT)) {
        calls.push(async move {
            let is_verified =
                context.rpc.send_call(&node.control_address, &IsBucketVerified {}, REPLY_TIMEOUT).await == Ok(true);
            (context.rpc.send_call(&node.control_address, request, REPLY_TIMEOUT).await, node, is_verified)
        });
    }
    let (mut has_verified_controller, mut has_verified_node) = (false, false);
    let mut deadline = Instant::now() + REPLY_TIMEOUT;
    loop {
        let has_quorum = is_quorum(confirmation_count, controller_count, has_verified_controller);
        if has_quorum {
            deadline = deadline.min(Instant::now() + REPLY_GRACE_PERIOD);
        }
        match timeout_at(deadline, calls.next()).await.ok().flatten() {
            Some((Ok(false), node, _)) => {
                return Err(Error::refused(format!(
                    "{} does not find the object {path} of {}, so one of them reaches a copy of the bucket",
                    node.name, context.name
                )));
            }
            Some((Ok(true), node, is_verified)) => {
                has_verified_node |= is_verified;
                if node.role == NodeRole::Controller {
                    confirmation_count += 1;
                    has_verified_controller |= is_verified;
                }
            }
            Some(_) => {}
            None if has_quorum => return Ok(has_verified_node),
            None => {
                return Err(Error::unavailable(format!(
                    "only {confirmation_count} of {controller_count} controllers have confirmed it; start the others and \
                     check their access to the object store, or run `branchline node remove` for retired ones"
                )));
            }
        }
    }
}

/// Returns the token's path if this node has written it.
async fn verify_bucket(context: &NodeContext, next_path: &mut String) -> Result<Option<String>> {
    let NodeContext { metadata, objects, .. } = context;
    let location = metadata.get_record::<BucketLocationRecord>(&()).await?;
    objects.put(&next_path.as_str().into(), PutPayload::new()).await.map_err(Error::unavailable)?;
    let (token, has_verified_node) =
        tokio::try_join!(require_token(metadata, objects), ask_running_nodes(context, next_path))?;
    // Older objects are not required, so that a lost one stops no upload. Neither are those of a restored backup.
    if let Some(token) = token.filter(|_| !has_verified_node)
        && token.restore_count == metadata.get_required::<ClusterRecord>(&()).await?.restore_count
    {
        require_recorded_objects(metadata, objects, token.revision).await?;
    }
    loop {
        let current_location = metadata.get_record::<BucketLocationRecord>(&()).await?;
        if current_location.as_deref() != location.as_deref() {
            return Err(Error::unavailable("a controller has recorded another location of the bucket"));
        }
        // A move has the converse condition, so either it sees this token or this check sees the move.
        let conditions = Transaction::new().require_current(&(), current_location.as_ref());
        if let Some(path) = replace_token(context, next_path, conditions).await? {
            return Ok(Some(path));
        }
        // Nodes that start together share one new token, so that their attempts do not grow with their count.
        require_token(metadata, objects).await?;
        let latest_location = metadata.get_record::<BucketLocationRecord>(&()).await?;
        if latest_location.map(|record| record.revision) == current_location.map(|record| record.revision) {
            return Ok(None);
        }
        objects.put(&next_path.as_str().into(), PutPayload::new()).await.map_err(Error::unavailable)?;
    }
}

#[async_trait]
impl UploadCheck for TokenCheck {
    async fn check_upload(&self, path: &Path) -> Result<()> {
        if path.as_ref().starts_with(BACKUP_PREFIX) && self.backup_revision.borrow().is_none() {
            return Err(Error::unavailable("etcd has not been compared with the latest metadata backup yet"));
        }
        let is_database_object = path.as_ref().starts_with(DATABASES_PREFIX);
        if is_database_object {
            let mut verification = self.verification.subscribe();
            timeout(UPLOAD_WAIT_TIMEOUT, verification.wait_for(|result| result.is_ok() || is_refusal(result)))
                .await
                .ok();
            self.has_new_upload.store(true, Ordering::Relaxed);
        }
        let result = self.verification.borrow().clone();
        if is_database_object || (is_refusal(&result) && !path.as_ref().starts_with(TOKEN_PREFIX)) {
            result.map_err(|error| Error::unavailable(format!("the bucket is not verified yet: {}", error.message)))?;
        }
        Ok(())
    }
}
