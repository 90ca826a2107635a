//! Uploads the mirror's state, and deletes the backups that it replaces.

use std::convert::Infallible;
use std::time::Duration;

use branchline_metadata::Metadata;
use branchline_types::{Error, Result};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::format::list_backups;
use crate::mirror::{Mirror, follow_etcd};

const MIN_UPLOAD_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each upload repeats all changes since the last full backup, so these bound its size and the age of its base.
const MAX_CHANGED_KEYS: usize = 1000;
const MAX_BASE_AGE: Duration = Duration::from_secs(600);
/// The objects of other processes are deleted once they are this much older than a full backup.
const FOREIGN_BACKUP_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UploadTrigger {
    EachChange,
    /// Costs no upload while etcd is reachable.
    LostConnection,
}

/// This process's objects.
#[derive(Default)]
struct Uploader {
    /// The full backup that `Mirror::changed_keys` refer to, and when it began.
    base: Option<(Path, Instant)>,
    /// Deleted after the next upload that does not need them.
    uploaded: Vec<Path>,
}

impl Uploader {
    async fn upload_state(&mut self, objects: &dyn ObjectStore, mirror: &Mutex<Mirror>) -> Result<()> {
        let (backup, sequence) = {
            let mut mirror = mirror.lock();
            self.base
                .take_if(|(_, time)| time.elapsed() > MAX_BASE_AGE || mirror.changed_keys.len() > MAX_CHANGED_KEYS);
            (mirror.build_backup(self.base.as_ref().map(|(path, _)| path)), mirror.sequence)
        };
        let path = backup.write_object(objects, sequence).await?;
        let (base, _) = self.base.get_or_insert((path.clone(), Instant::now()));
        self.uploaded.push(path.clone());
        let mut obsolete: Vec<_> = self.uploaded.extract_if(.., |old| old != base && *old != path).collect();
        if *base == path {
            let backups = list_backups(objects).await?;
            // A process that missed later states deletes nothing, because they can have an old base.
            let latest = backups.last().filter(|latest| latest.location == path);
            let limit = latest.map(|latest| latest.last_modified - FOREIGN_BACKUP_RETENTION);
            let expired = backups.into_iter().filter(|backup| Some(backup.last_modified) < limit);
            obsolete.extend(
                expired.map(|backup| backup.location).filter(|old| !obsolete.contains(old)).collect::<Vec<_>>(),
            );
        }
        for path in obsolete {
            objects.delete(&path).await.map_err(Error::unavailable)?;
        }
        Ok(())
    }
}

pub async fn back_up_metadata(metadata: &Metadata, objects: &dyn ObjectStore, trigger: UploadTrigger) -> Infallible {
    let (mirror, upload_request) = (Mutex::<Mirror>::default(), Notify::new());
    let request_upload_on = |event| {
        if event == trigger {
            upload_request.notify_one();
        }
    };
    let follow_changes = async {
        loop {
            match follow_etcd(metadata, &mirror, || request_upload_on(UploadTrigger::EachChange)).await {
                Err(error) if !error.is_retryable() => tracing::error!(%error, "cannot follow etcd for its backup"),
                result => tracing::debug!(?result, "restarting the watch of the metadata backup"),
            }
            request_upload_on(UploadTrigger::LostConnection);
            sleep(RETRY_DELAY).await;
        }
    };
    let upload_changes = async {
        let mut uploader = Uploader::default();
        loop {
            upload_request.notified().await;
            if !mirror.lock().has_changed {
                continue;
            }
            while let Err(error) = uploader.upload_state(objects, &mirror).await {
                tracing::warn!(%error, "cannot back up the metadata");
                sleep(RETRY_DELAY).await;
            }
            sleep(MIN_UPLOAD_INTERVAL).await;
        }
    };
    tokio::select! {
        never = follow_changes => never,
        never = upload_changes => never,
    }
}
