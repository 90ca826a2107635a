//! What a data directory records of its cluster.

use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_metadata::records::{
    BackupConfirmationRecord, BucketLocationRecord, ClusterRecord, HistoryPosition, PeriodRecord,
};
use branchline_metadata::{Revision, TableCache};
use branchline_runtime::write_private_file;
use branchline_types::{ClusterId, Error, Result, ResultExt, Secret};
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const ID_FILE_NAME: &str = "cluster-id";
pub(super) const POSITION_FILE_NAME: &str = "etcd-position";
/// One line for each location of the bucket that a log server has verified.
const LOCATIONS_FILE_NAME: &str = "bucket-locations";
/// Less than a sector, so that an overwrite is atomic and needs no free space.
const POSITION_FILE_BYTES: usize = 384;
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// The latest state of etcd that the node has seen.
#[derive(Clone, Serialize, Deserialize)]
pub struct EtcdPosition {
    pub restore_count: u32,
    pub restore_nonce: u64,
    pub revision: Revision,
    pub period: PeriodRecord,
    /// A hash of the node's `cluster_secret` at that time.
    pub secret_hash: String,
    /// The last revision whose backup etcd has confirmed. Only log servers record it.
    #[serde(default)]
    pub backup_revision: Option<Revision>,
}

impl EtcdPosition {
    /// Returns false if a restore lies between the position and `cluster`.
    pub fn is_in_history_of(&self, cluster: &ClusterRecord) -> bool {
        (self.restore_count, self.restore_nonce) == (cluster.restore_count, cluster.restore_nonce)
    }

    /// A restore takes the bucket's latest backup, so only a copy of the bucket can yield an older one.
    fn has_later_backup_than(&self, cluster: &ClusterRecord) -> bool {
        self.backup_revision.zip(cluster.restored_revision).is_some_and(|(confirmed_revision, restored_revision)| {
            (self.restore_count + 1, confirmed_revision) > (cluster.restore_count, restored_revision)
        })
    }
}

#[derive(Clone)]
pub struct DataDirectory {
    pub path: PathBuf,
    /// `None` until the directory's node has joined a cluster.
    pub cluster_id: Option<ClusterId>,
    pub position: Option<EtcdPosition>,
    /// The file exists, but has no position. Its absence is an operator's consent to any restored etcd.
    has_damaged_position: bool,
    secret_hash: String,
    verified_locations: String,
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(Error::internal).add_context(|| path.display()),
    }
}

impl DataDirectory {
    pub fn read_files(path: &Path, cluster_secret: &Secret) -> Result<Self> {
        let id_path = path.join(ID_FILE_NAME);
        let parse_id = |bytes: Vec<u8>| {
            let result = String::from_utf8_lossy(&bytes).trim().parse();
            result.map_err(|_| Error::corruption(format!("{} does not hold a cluster ID", id_path.display())))
        };
        let cluster_id = read_optional_file(&id_path)?.map(parse_id).transpose()?;
        let contents = read_optional_file(&path.join(POSITION_FILE_NAME))?.filter(|_| cluster_id.is_some());
        let position = contents.as_ref().and_then(|bytes| serde_json::from_slice(bytes).ok());
        let has_damaged_position = contents.is_some() && position.is_none();
        let secret_hash = blake3::derive_key("branchline etcd position", cluster_secret.expose_value().as_bytes());
        let secret_hash = blake3::Hash::from(secret_hash).to_hex()[..16].to_owned();
        let verified_locations = read_optional_file(&path.join(LOCATIONS_FILE_NAME))?.unwrap_or_default();
        let verified_locations = String::from_utf8_lossy(&verified_locations).into_owned();
        Ok(Self { path: path.into(), cluster_id, position, has_damaged_position, secret_hash, verified_locations })
    }

    fn has_verified_location(&self, location: &BucketLocationRecord) -> bool {
        self.verified_locations.lines().any(|line| line == location.to_string())
    }

    /// Refuses a cluster that was restored from a copy of this one's bucket. It has the same ID, and a log server would
    /// discard the WAL that its etcd does not name.
    pub fn check_restored_cluster(
        &self,
        cluster: &ClusterRecord,
        location: &BucketLocationRecord,
        has_journal: bool,
    ) -> Result<()> {
        let evidence = match self.position.as_ref().filter(|position| !position.is_in_history_of(cluster)) {
            None if has_journal && self.has_damaged_position && cluster.restore_count > 0 => {
                format!("{POSITION_FILE_NAME} is damaged")
            }
            Some(position) if position.secret_hash != self.secret_hash => "cluster_secret has changed".into(),
            Some(position) if position.has_later_backup_than(cluster) => {
                "its backup is older than one that this node's bucket had".into()
            }
            Some(_) if !self.verified_locations.is_empty() && !self.has_verified_location(location) => {
                format!("this node has never used {location}")
            }
            _ => return Ok(()),
        };
        Err(Error::refused(format!(
            "etcd has been restored since this node last ran, and {evidence}, so it may belong to a copy of the node's \
             cluster; correct the configuration file or, if the restored cluster replaces the original, delete {}",
            self.path.join(POSITION_FILE_NAME).display()
        )))
    }

    pub fn record_verified_location(&self, location: &BucketLocationRecord) -> Result<()> {
        if !self.has_verified_location(location) {
            write_private_file(
                &self.path.join(LOCATIONS_FILE_NAME),
                &format!("{}{location}\n", self.verified_locations),
            )?;
        }
        Ok(())
    }

    pub fn write_cluster_id(&self, cluster_id: ClusterId) -> Result<()> {
        if self.cluster_id.is_none() {
            write_private_file(&self.path.join(ID_FILE_NAME), &format!("{cluster_id}\n"))?;
        }
        Ok(())
    }

    /// Syncs only the first position, because that delays a log server's commits, and an older position is still true.
    pub async fn record_positions(
        self,
        cluster: ClusterRecord,
        mut positions: watch::Receiver<HistoryPosition>,
        confirmations: Option<TableCache<BackupConfirmationRecord>>,
    ) {
        let ClusterRecord { restore_count, restore_nonce, .. } = cluster;
        let get_backup_revision = || Some(confirmations.as_ref()?.get_record(&())?.included_revision);
        let mut has_failed = false;
        let mut should_sync = true;
        loop {
            let HistoryPosition { period, revision } = *positions.borrow_and_update();
            let secret_hash = self.secret_hash.clone();
            let backup_revision = get_backup_revision();
            let position =
                EtcdPosition { restore_count, restore_nonce, revision, period, secret_hash, backup_revision };
            let json = serde_json::to_string(&position).expect("a position serializes as JSON");
            let path = self.path.join(POSITION_FILE_NAME);
            let write_file = move || {
                let file = std::fs::File::options().write(true).create(true).truncate(false).open(&path)?;
                file.write_all_at(format!("{json:POSITION_FILE_BYTES$}\n").as_bytes(), 0)?;
                if should_sync {
                    file.sync_all()?;
                    std::fs::File::open(path.parent().expect("the file is in a directory"))?.sync_all()?;
                }
                std::io::Result::Ok(())
            };
            let Ok(result) = tokio::task::spawn_blocking(write_file).await else { return };
            should_sync &= result.is_err();
            if let (Err(error), false) = (&result, std::mem::replace(&mut has_failed, result.is_err())) {
                tracing::warn!(%error, directory = %self.path.display(), "cannot write {POSITION_FILE_NAME}");
            }
            tokio::time::sleep(MIN_WRITE_INTERVAL).await;
            let confirmation = confirmations
                .as_ref()
                .map(|cache| cache.wait_until(|_| (get_backup_revision() != backup_revision).then_some(())));
            tokio::select! {
                result = positions.changed() => if result.is_err() { return },
                Some(()) = OptionFuture::from(confirmation) => {}
            }
        }
    }
}
