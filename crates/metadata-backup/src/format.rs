//! The objects of a metadata backup.
//!
//! An object is one zstd frame with a checksum, which holds a [`Backup`] as JSON. Its name is
//! `metadata/RESTORE_COUNT-REVISION-DELETE_COUNT-NONCE_PERIOD_NUMBER_PERIOD_NONCE.CLUSTER_ID` in fixed-width hexadecimal,
//! so a cluster's greatest name is its latest state, whichever node wrote it. Earlier releases omitted the period, and
//! `.CLUSTER_ID`.

use std::collections::BTreeMap;
use std::io::Write;

use branchline_metadata::Revision;
use branchline_metadata::records::PeriodRecord;
use branchline_types::{ClusterId, Error, Result, ResultExt, Timestamp};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

const PREFIX: &str = "metadata";
/// Version 1 had no `StoredValue::Bytes`.
pub const FORMAT_VERSION: u32 = 2;

/// Orders the states of etcd.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sequence {
    pub restore_count: u32,
    pub revision: Revision,
    /// Deletions, and other programs' writes, after `revision`.
    pub delete_count: u32,
    /// The period at `revision`. It tells two histories with that revision apart.
    pub period: Option<PeriodRecord>,
}

#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub format_version: u32,
    pub restore_count: u32,
    pub created_at: Timestamp,
    /// The full backup that `entries` modify, or `None` if this is one.
    pub base: Option<String>,
    /// etcd's keys and values. `None` deletes a key of the base.
    pub entries: BTreeMap<String, Option<StoredValue>>,
}

/// The exact bytes of a value in etcd.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum StoredValue {
    Text(String),
    Bytes(Vec<u8>),
}

impl StoredValue {
    pub fn new(bytes: Vec<u8>) -> Self {
        String::from_utf8(bytes).map_or_else(|error| Self::Bytes(error.into_bytes()), Self::Text)
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Bytes(bytes) => bytes,
        }
    }
}

impl Backup {
    pub async fn write_object(
        self,
        objects: &dyn ObjectStore,
        sequence: Sequence,
        cluster_id: Option<ClusterId>,
    ) -> Result<Path> {
        let encode_json = move || {
            let mut encoder = zstd::Encoder::new(Vec::new(), 1)?;
            encoder.include_checksum(true)?;
            encoder.write_all(&serde_json::to_vec(&self)?)?;
            encoder.finish()
        };
        let bytes = tokio::task::spawn_blocking(encode_json).await.map_err(Error::internal)??;
        let (Sequence { restore_count, revision, delete_count, period }, nonce) = (sequence, rand::random::<u64>());
        let period = period.map(|period| format!("_{:016x}_{:016x}", period.number, period.nonce)).unwrap_or_default();
        let suffix = cluster_id.map(|id| format!(".{id}")).unwrap_or_default();
        let name = format!("{restore_count:08x}-{revision:016x}-{delete_count:08x}-{nonce:016x}{period}{suffix}");
        let path = Path::from(format!("{PREFIX}/{name}"));
        objects.put(&path, bytes.into()).await.map_err(Error::unavailable)?;
        Ok(path)
    }

    pub async fn read_object(objects: &dyn ObjectStore, path: &Path) -> Result<Self> {
        let read_backup = async {
            let object = objects.get(path).await.map_err(Error::unavailable)?;
            let json =
                zstd::decode_all(&object.bytes().await.map_err(Error::unavailable)?[..]).map_err(Error::corruption)?;
            match serde_json::from_slice::<Self>(&json).map_err(Error::corruption)? {
                backup if backup.format_version <= FORMAT_VERSION => Ok(backup),
                Self { format_version, .. } => {
                    Err(Error::refused(format!("format_version={format_version} exceeds {FORMAT_VERSION}")))
                }
            }
        };
        read_backup.await.add_context(|| format!("reading the backup {path}"))
    }
}

/// Returns the backups of all clusters, oldest state first.
pub async fn list_backups(objects: &dyn ObjectStore) -> Result<Vec<ObjectMeta>> {
    let mut backups: Vec<_> = objects.list(Some(&PREFIX.into())).try_collect().await.map_err(Error::unavailable)?;
    backups.sort_by(|left, right| left.location.cmp(&right.location));
    Ok(backups)
}

pub fn parse_cluster_id(backup: &ObjectMeta) -> Option<ClusterId> {
    backup.location.extension()?.parse().ok()
}

fn parse_period(backup: &ObjectMeta) -> Option<PeriodRecord> {
    let mut parts = backup.location.filename()?.split(['_', '.']).skip(1);
    let mut parse_part = || u64::from_str_radix(parts.next()?, 16).ok();
    Some(PeriodRecord { number: parse_part()?, nonce: parse_part()? })
}

pub fn parse_sequence(backup: &ObjectMeta) -> Result<Sequence> {
    let mut parts = backup.location.filename().unwrap_or_default().split('-');
    let mut parse_part = || i64::from_str_radix(parts.next()?, 16).ok();
    let mut parse_name = || {
        let (restore_count, revision, delete_count) = (parse_part()?, parse_part()?, parse_part()?);
        Some(Sequence {
            restore_count: restore_count as u32,
            revision,
            delete_count: delete_count as u32,
            period: parse_period(backup),
        })
    };
    parse_name().ok_or_else(|| Error::corruption(format!("{} is not the name of a backup", backup.location)))
}

/// Returns the sequence of the cluster's latest backup. Its `revision` is one that `LAST_CHANGE_KEY` has had.
pub async fn find_latest_sequence(objects: &dyn ObjectStore, cluster_id: ClusterId) -> Result<Option<Sequence>> {
    let backups = list_backups(objects).await?;
    backups.iter().rfind(|backup| parse_cluster_id(backup) == Some(cluster_id)).map(parse_sequence).transpose()
}

pub async fn has_backups(objects: &dyn ObjectStore) -> Result<bool> {
    Ok(!list_backups(objects).await?.is_empty())
}

/// True if the two backups hold the same state of etcd.
pub fn have_equal_sequences(left: &ObjectMeta, right: &ObjectMeta) -> bool {
    let [left, right] =
        [left, right].map(|backup| backup.location.as_ref().rsplit_once('-').map(|(sequence, _)| sequence));
    left == right
}
