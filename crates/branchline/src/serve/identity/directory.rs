//! What a data directory records of its cluster.

use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_metadata::Revision;
use branchline_metadata::records::{ClusterRecord, HistoryPosition, PeriodRecord};
use branchline_runtime::write_private_file;
use branchline_types::{ClusterId, Error, Result, ResultExt, Secret};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const ID_FILE_NAME: &str = "cluster-id";
pub(super) const POSITION_FILE_NAME: &str = "etcd-position";
/// Less than a sector, so that an overwrite is atomic and needs no free space.
const POSITION_FILE_BYTES: usize = 256;
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// The latest state of etcd that the node has seen.
#[derive(Serialize, Deserialize)]
pub struct EtcdPosition {
    pub restore_count: u32,
    pub restore_nonce: u64,
    pub revision: Revision,
    pub period: PeriodRecord,
    /// A hash of the node's `cluster_secret` at that time.
    pub secret_hash: String,
}

impl EtcdPosition {
    /// Returns false if a restore lies between the position and `cluster`.
    pub fn is_in_history_of(&self, cluster: &ClusterRecord) -> bool {
        (self.restore_count, self.restore_nonce) == (cluster.restore_count, cluster.restore_nonce)
    }
}

pub struct DataDirectory {
    pub path: PathBuf,
    /// `None` until the directory's node has joined a cluster.
    pub cluster_id: Option<ClusterId>,
    pub position: Option<EtcdPosition>,
    secret_hash: String,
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
        // The file is not synced, so a power failure can leave it empty.
        let position = read_optional_file(&path.join(POSITION_FILE_NAME))?.filter(|_| cluster_id.is_some());
        let position = position.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let secret_hash = blake3::derive_key("branchline etcd position", cluster_secret.expose_value().as_bytes());
        let secret_hash = blake3::Hash::from(secret_hash).to_hex()[..16].to_owned();
        Ok(Self { path: path.into(), cluster_id, position, secret_hash })
    }

    /// Refuses a cluster that was restored from a copy of this one's bucket. It has the same ID, but its own secret.
    pub fn check_restored_cluster(&self, cluster: &ClusterRecord) -> Result<()> {
        let Some(position) = self.position.as_ref().filter(|position| !position.is_in_history_of(cluster)) else {
            return Ok(());
        };
        if position.secret_hash == self.secret_hash {
            return Ok(());
        }
        Err(Error::refused(format!(
            "both etcd and cluster_secret have been replaced since this node last ran, so they may belong to a copy of its \
             cluster; correct the configuration file or, if the cluster was restored with a new secret, delete {}",
            self.path.join(POSITION_FILE_NAME).display()
        )))
    }

    pub fn write_cluster_id(&self, cluster_id: ClusterId) -> Result<()> {
        if self.cluster_id.is_none() {
            write_private_file(&self.path.join(ID_FILE_NAME), &format!("{cluster_id}\n"))?;
        }
        Ok(())
    }

    /// Never syncs, because that would delay a log server's commits, and an older position is still true.
    pub async fn record_positions(self, cluster: ClusterRecord, mut positions: watch::Receiver<HistoryPosition>) {
        let ClusterRecord { restore_count, restore_nonce, .. } = cluster;
        let mut has_failed = false;
        loop {
            let HistoryPosition { period, revision } = *positions.borrow_and_update();
            let secret_hash = self.secret_hash.clone();
            let position = EtcdPosition { restore_count, restore_nonce, revision, period, secret_hash };
            let json = serde_json::to_string(&position).expect("a position serializes as JSON");
            let path = self.path.join(POSITION_FILE_NAME);
            let write_file = move || {
                let file = std::fs::File::options().write(true).create(true).truncate(false).open(path)?;
                file.write_all_at(format!("{json:POSITION_FILE_BYTES$}\n").as_bytes(), 0)
            };
            let Ok(result) = tokio::task::spawn_blocking(write_file).await else { return };
            if let (Err(error), false) = (&result, std::mem::replace(&mut has_failed, result.is_err())) {
                tracing::warn!(%error, directory = %self.path.display(), "cannot write {POSITION_FILE_NAME}");
            }
            tokio::time::sleep(MIN_WRITE_INTERVAL).await;
            if positions.changed().await.is_err() {
                return;
            }
        }
    }
}
