//! Uploads the mirror's state, and deletes the backups that it replaces.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use branchline_metadata::store::PrefixFollower;
use branchline_metadata::{KEY_ROOT, Metadata, Revision};
use branchline_types::{ClusterId, ErrorKind, Result};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::format::{list_backups, parse_cluster_id};
use crate::mirror::Mirror;

const MIN_UPLOAD_INTERVAL: Duration = Duration::from_millis(200);
/// Applies instead while a command or a new branch's first client waits.
const MIN_REQUESTED_UPLOAD_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each upload repeats all changes since the last full backup, so these bound its size and the age of its base.
const MAX_CHANGED_KEYS: usize = 1000;
const MAX_BASE_AGE: Duration = Duration::from_secs(600);
/// The objects of other processes are deleted once they are this much older than a full backup.
const FOREIGN_BACKUP_RETENTION: Duration = Duration::from_secs(3600);
/// A backup that is not queued, or whose deletion fails, expires after `FOREIGN_BACKUP_RETENTION`.
const MAX_QUEUED_DELETIONS: usize = 10_000;
/// A fallback uploader leaves a request to the controllers for a random time in this range, so that few upload at once.
const FALLBACK_DELAY: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(6);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UploadTrigger {
    EachChange,
    /// Uploads only when etcd becomes unreachable, or no other node answers a request for a backup.
    Fallback,
}

/// This process's objects.
#[derive(Default)]
struct Uploader {
    /// The full backup that `Mirror::changed_keys` refer to, and when it began.
    base: Option<(Path, Instant)>,
    /// Deleted after the next upload that does not need them.
    uploaded: Vec<Path>,
    /// The revision that the last successful upload includes.
    included_revision: Revision,
}

impl Uploader {
    async fn upload_state(&mut self, objects: &dyn ObjectStore, mirror: &Mutex<Mirror>) -> Result<Path> {
        let (backup, sequence, cluster_id) = {
            let mut mirror = mirror.lock();
            self.base
                .take_if(|(_, time)| time.elapsed() > MAX_BASE_AGE || mirror.changed_keys.len() > MAX_CHANGED_KEYS);
            (mirror.build_backup(self.base.as_ref().map(|(path, _)| path)), mirror.sequence, mirror.get_cluster_id())
        };
        let path = backup.write_object(objects, sequence, cluster_id).await?;
        self.included_revision = sequence.revision;
        self.base.get_or_insert((path.clone(), Instant::now()));
        self.uploaded.push(path.clone());
        Ok(path)
    }

    async fn confirm_request(&self, metadata: &Metadata, mirror: &Mutex<Mirror>) -> Result<()> {
        let Some(confirmation) = mirror.lock().build_confirmation(self.included_revision) else { return Ok(()) };
        metadata.commit_transaction(confirmation).await.map(drop)
    }

    /// `path` is the last upload.
    async fn take_replaced_backups(
        &mut self,
        objects: &dyn ObjectStore,
        path: Path,
        cluster_id: Option<ClusterId>,
    ) -> Result<Vec<Path>> {
        let (base, _) = self.base.as_ref().expect("an upload sets the base");
        let mut obsolete: Vec<_> = self.uploaded.extract_if(.., |old| old != base && *old != path).collect();
        if *base == path {
            let mut backups = list_backups(objects).await?;
            backups.retain(|backup| parse_cluster_id(backup).is_none_or(|id| Some(id) == cluster_id));
            // Backups without an ID precede the upgrade that assigned it.
            backups.sort_by_key(parse_cluster_id);
            // A process that missed later states deletes nothing, because they can have an old base.
            let latest = backups.last().filter(|latest| latest.location == path);
            let limit = latest.map(|latest| latest.last_modified - FOREIGN_BACKUP_RETENTION);
            let expired = backups.into_iter().filter(|backup| Some(backup.last_modified) < limit);
            obsolete.extend(
                expired.map(|backup| backup.location).filter(|old| !obsolete.contains(old)).collect::<Vec<_>>(),
            );
        }
        Ok(obsolete)
    }
}

pub async fn back_up_metadata(metadata: &Metadata, objects: &dyn ObjectStore, trigger: UploadTrigger) -> Infallible {
    let mirror = Mutex::<Mirror>::default();
    let upload_request = Notify::new();
    let pending_request = Notify::new();
    let mirror_change = Notify::new();
    let handle_update = |update| {
        let mut mirror = mirror.lock();
        mirror.apply_update(update)?;
        if trigger == UploadTrigger::EachChange {
            mirror_change.notify_one();
            upload_request.notify_one();
        } else if mirror.get_pending_request().is_some() {
            pending_request.notify_one();
        }
        Ok(())
    };
    let follow_changes = async {
        let mut follower = PrefixFollower::new(KEY_ROOT.into(), None);
        loop {
            let error = follower.follow_updates(metadata.get_store(), &handle_update).await;
            match error.is_retryable() || error.kind == ErrorKind::NotFound {
                true => tracing::debug!(%error, "restarting the watch of the metadata backup"),
                false => tracing::error!(%error, "cannot follow etcd for its backup"),
            }
            upload_request.notify_one();
            sleep(RETRY_DELAY).await;
        }
    };
    let answer_overdue_requests = async {
        loop {
            pending_request.notified().await;
            let Some(revision) = mirror.lock().get_pending_request() else { continue };
            sleep(rand::random_range(FALLBACK_DELAY)).await;
            if !mirror.lock().is_confirmed(revision) {
                upload_request.notify_one();
            }
        }
    };
    let (deletion_sender, mut deletion_receiver) = mpsc::channel::<Path>(MAX_QUEUED_DELETIONS);
    // Commands wait for uploads, so a slow deletion must not delay the next one.
    let delete_backups = async {
        loop {
            let path = deletion_receiver.recv().await.expect("this function owns the sender");
            if let Err(error) = objects.delete(&path).await {
                tracing::warn!(%error, %path, "cannot delete a replaced metadata backup");
            }
        }
    };
    let upload_changes = async {
        let mut uploader = Uploader::default();
        loop {
            upload_request.notified().await;
            let has_changed = mirror.lock().has_changed;
            let mut uploaded_path = None;
            while has_changed && uploaded_path.is_none() {
                match uploader.upload_state(objects, &mirror).await {
                    Ok(path) => uploaded_path = Some(path),
                    Err(error) => {
                        tracing::warn!(%error, "cannot back up the metadata");
                        sleep(RETRY_DELAY).await;
                    }
                }
            }
            // The requester repeats a request that gets no confirmation.
            if let Err(error) = uploader.confirm_request(metadata, &mirror).await {
                tracing::debug!(%error, "cannot confirm a metadata backup");
            }
            if let Some(path) = uploaded_path {
                let cluster_id = mirror.lock().get_cluster_id();
                let included_revision = uploader.included_revision;
                let wait_for_request = async {
                    sleep(MIN_REQUESTED_UPLOAD_INTERVAL).await;
                    while mirror.lock().get_pending_request().is_none_or(|revision| revision <= included_revision) {
                        mirror_change.notified().await;
                    }
                };
                let listing = uploader.take_replaced_backups(objects, path, cluster_id);
                match tokio::join!(listing, timeout(MIN_UPLOAD_INTERVAL, wait_for_request)).0 {
                    Ok(paths) => paths.into_iter().for_each(|path| _ = deletion_sender.try_send(path)),
                    Err(error) => tracing::warn!(%error, "cannot list replaced metadata backups"),
                }
            }
        }
    };
    tokio::select! {
        never = follow_changes => never,
        never = answer_overdue_requests => never,
        never = upload_changes => never,
        never = delete_backups => never,
    }
}
