//! Local files with the objects of flushes that the object store has not accepted yet.
//!
//! They are only a cache. No manifest names such an object, so the log still has its changes.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use branchline_types::{Error, Result, ResultExt};
use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;

use crate::format::object_name::ObjectName;

/// Without a configured capacity, the spool may take this fraction of its file system.
const FILE_SYSTEM_DIVISOR: u64 = 4;

pub(crate) struct Spool {
    directory: PathBuf,
    capacity_bytes: u64,
    object_ids: RwLock<HashSet<u128>>,
    pub used_bytes: Gauge,
}

/// Dropping it deletes the file.
pub(crate) struct SpooledObject {
    spool: Arc<Spool>,
    pub name: ObjectName,
    pub byte_count: usize,
    checksum: u32,
}

impl Spool {
    /// Deletes the files of earlier processes. A full disk must not prevent a start.
    pub fn create_spool(cache_directory: &Path, capacity_bytes: Option<u64>) -> Result<Arc<Self>> {
        let directory = cache_directory.join("spool");
        for entry in fs::read_dir(&directory).into_iter().flatten().flatten() {
            if let Err(error) = fs::remove_file(entry.path()) {
                tracing::warn!(%error, path = %entry.path().display(), "cannot delete an old file of the spool");
            }
        }
        // After a failure, `write_object` creates it.
        fs::create_dir(&directory).ok();
        let file_system = rustix::fs::statvfs(cache_directory).map_err(std::io::Error::from);
        let file_system =
            file_system.add_context(|| format!("cannot read the size of {}", cache_directory.display()))?;
        let capacity_bytes =
            capacity_bytes.unwrap_or(file_system.f_blocks * file_system.f_frsize / FILE_SYSTEM_DIVISOR);
        Ok(Arc::new(Self { directory, capacity_bytes, object_ids: RwLock::default(), used_bytes: Gauge::default() }))
    }

    fn get_path(&self, object_id: u128) -> PathBuf {
        self.directory.join(format!("{object_id:032x}"))
    }

    /// Blocks on the disk. Returns `None` if the spool is full or the disk fails.
    pub fn write_object(self: Arc<Self>, name: ObjectName, bytes: &[u8]) -> Option<SpooledObject> {
        let byte_count = bytes.len();
        let used_bytes = self.used_bytes.inc_by(byte_count as i64) as u64 + byte_count as u64;
        let object = SpooledObject { spool: self.clone(), name, byte_count, checksum: crc_fast::crc32_iscsi(bytes) };
        if used_bytes > self.capacity_bytes {
            return None;
        }
        fs::create_dir_all(&self.directory)
            .and_then(|()| fs::write(self.get_path(name.id), bytes))
            .inspect_err(
                |error| tracing::warn!(%error, "cannot write to the spool; the flush waits for the object store"),
            )
            .ok()?;
        self.object_ids.write().insert(name.id);
        Some(object)
    }

    pub fn has_object(&self, object_id: u128) -> bool {
        self.object_ids.read().contains(&object_id)
    }

    /// The caller verifies the result.
    pub fn read_range(&self, object_id: u128, range: &Range<u32>) -> Option<Vec<u8>> {
        self.has_object(object_id).then(|| read_file_range(&self.get_path(object_id), range))?
    }
}

pub(super) fn read_file_range(path: &Path, range: &Range<u32>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; range.len()];
    File::open(path).ok()?.read_exact_at(&mut bytes, range.start.into()).ok()?;
    Some(bytes)
}

impl SpooledObject {
    /// Fails with `Corruption` unless the file has the bytes that were written.
    pub async fn read_contents(self: Arc<Self>) -> Result<Bytes> {
        let read_file = move || {
            let path = self.spool.get_path(self.name.id);
            match fs::read(&path) {
                Ok(bytes) if crc_fast::crc32_iscsi(&bytes) == self.checksum => Ok(bytes.into()),
                Ok(_) => Err(Error::corruption("the checksum does not match")),
                Err(error) => Err(Error::corruption(error)),
            }
            .add_context(|| path.display())
        };
        tokio::task::spawn_blocking(read_file).await.map_err(Error::unavailable)?
    }
}

impl Drop for SpooledObject {
    fn drop(&mut self) {
        self.spool.object_ids.write().remove(&self.name.id);
        fs::remove_file(self.spool.get_path(self.name.id)).ok();
        self.spool.used_bytes.dec_by(self.byte_count as i64);
    }
}
