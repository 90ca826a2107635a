//! The replicas of all branches on one server, backed by its journal.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use branchline_metadata::TableCache;
use branchline_metadata::records::{ArchiveRecord, LogServerIdentity};
use branchline_types::{BranchId, Error, Lsn, Result, ResultExt};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};
use tokio::sync::oneshot;

use super::decoded::DecodedWal;
use super::journal::{Journal, Origin};
use super::metrics::Metrics;
use super::segment::{Location, read_chunks};
use crate::batch::WalBatch;
use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, EpochKey, ReplicaAddress};
use crate::protocol::replica::{BranchReplicas, Replica, ServerProcess};
use crate::request::clip_bytes;

/// A call that waits until the replica at `address` is readable after `lsn`.
struct WaitingReader {
    address: ReplicaAddress,
    lsn: Lsn,
    recorded_end: Option<Lsn>,
    /// Dropping it wakes the call.
    waker: oneshot::Sender<()>,
}

pub struct Branch {
    pub replicas: Mutex<BranchReplicas<Location>>,
    /// Locked before `replicas`.
    waiting_readers: Mutex<Vec<WaitingReader>>,
    pub decoded: DecodedWal,
    /// WAL below this LSN is archived as soon as it is readable.
    pub requested_archive_lsn: AtomicU64,
}

impl Branch {
    pub fn lock_replica(&self, address: &ReplicaAddress) -> MappedMutexGuard<'_, Replica<Location>> {
        MutexGuard::map(self.replicas.lock(), |replicas| replicas.open_replica(address.epoch, address.base_lsn))
    }

    /// Returns once committed WAL after `lsn` is readable. `recorded_end` is the epoch's end in etcd.
    pub async fn wait_for_wal(&self, address: &ReplicaAddress, lsn: Lsn, recorded_end: Option<Lsn>) {
        let (waker, wakeup) = oneshot::channel();
        self.waiting_readers.lock().push(WaitingReader { address: *address, lsn, recorded_end, waker });
        self.wake_readers();
        wakeup.await.ok();
    }

    /// Wakes only the calls whose WAL is readable, so a heartbeat wakes none. It also forgets the cancelled ones.
    pub fn wake_readers(&self) {
        self.waiting_readers.lock().retain(|WaitingReader { address, lsn, recorded_end, waker }| {
            !waker.is_closed() && self.lock_replica(address).get_readable_lsn(*recorded_end) <= *lsn
        });
    }

    /// Reads the contiguous chunks that overlap `range`, as far as the replica has them.
    pub fn read_chunks(&self, address: &ReplicaAddress, range: Range<Lsn>) -> Result<Vec<Chunk>> {
        let replica = self.lock_replica(address);
        let chunks = replica.iterate_chunks(range.start)?.take_while(|chunk| chunk.range.start < range.end);
        let (lsns, locations): (Vec<_>, Vec<_>) =
            chunks.map(|chunk| (chunk.range.start, chunk.location.clone())).unzip();
        drop(replica);
        let mut chunks = Vec::with_capacity(locations.len());
        read_chunks(&locations, &mut chunks).inspect_err(|error| {
            tracing::error!(branch = %address.epoch.branch, %error, "a journal read failed");
            self.replicas.lock().discard_chunk(address.epoch, lsns[chunks.len()]);
        })?;
        Ok(chunks)
    }

    /// Reads exactly `range`. The caller checks that it is committed.
    pub fn read_wal(&self, address: &ReplicaAddress, range: Range<Lsn>) -> Result<WalBatch> {
        let length = (range.end - range.start) as usize;
        let mut bytes = Vec::with_capacity(length);
        for chunk in self.read_chunks(address, range.clone())? {
            bytes.extend_from_slice(clip_bytes(chunk.start_lsn, &chunk.bytes, &range));
        }
        if bytes.len() != length {
            return Err(Error::not_found(format!(
                "the replica has {} of the {length} bytes in {range:?}",
                bytes.len()
            )));
        }
        Ok(WalBatch { start_lsn: range.start, bytes: bytes.into() })
    }
}

pub struct Store {
    pub journal: Journal,
    pub metrics: Arc<Metrics>,
    process: ServerProcess,
    archives: TableCache<ArchiveRecord>,
    /// Entries are never removed, because a seal must last as long as the process.
    branches: RwLock<BTreeMap<BranchId, Arc<Branch>>>,
}

impl Store {
    /// `archives` must have been loaded after the previous process ended, so that it covers all that was trimmed.
    pub fn open(
        directory: PathBuf,
        max_bytes: Option<u64>,
        archives: TableCache<ArchiveRecord>,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        let context = format!("opening the journal in {}", directory.display());
        let journal = Journal::open(directory, max_bytes, metrics.clone()).add_context(|| &context)?;
        let identity = LogServerIdentity { disk: journal.get_disk_identity(), process: rand::random() };
        let process = ServerProcess { identity, started_at: BootTime::now() };
        let store = Self { journal, metrics, process, archives, branches: RwLock::default() };
        let insert_chunk = |epoch, chunk| store.update_replica(epoch, |replica| replica.insert_chunk(chunk));
        store.journal.replay_segments(insert_chunk).add_context(|| &context)?;
        Ok(store)
    }

    pub fn get_identity(&self) -> LogServerIdentity {
        self.process.identity
    }

    pub fn open_branch(&self, id: BranchId) -> Arc<Branch> {
        if let Some(branch) = self.branches.read().get(&id) {
            return branch.clone();
        }
        let archived = self.archives.get_record(&id).map(|archive| archive.end).unwrap_or_default();
        let replicas = Mutex::new(BranchReplicas::new(self.process, archived));
        let branch = Arc::new(Branch {
            replicas,
            waiting_readers: Mutex::default(),
            decoded: DecodedWal::default(),
            requested_archive_lsn: AtomicU64::new(0),
        });
        self.branches.write().entry(id).or_insert(branch).clone()
    }

    /// Returns the branches that have a replica here.
    pub fn list_branches(&self) -> Vec<(BranchId, Arc<Branch>)> {
        let branches = self.branches.read();
        let populated = branches.iter().filter(|(_, branch)| branch.replicas.lock().has_replicas());
        populated.map(|(id, branch)| (*id, branch.clone())).collect()
    }

    /// Makes chunks durable and adds them to their replicas. After an error, those refuse their writers.
    pub fn store_chunks(&self, chunks: &[(EpochKey, &Chunk)], origin: Origin) -> Result<()> {
        match self.journal.store_chunks(chunks, origin) {
            Ok(stored_chunks) => {
                for ((epoch, _), chunk) in chunks.iter().zip(stored_chunks) {
                    self.update_replica(*epoch, |replica| replica.insert_chunk(chunk));
                }
                Ok(())
            }
            Err(error) => {
                self.metrics.failed_writes.inc();
                for (epoch, _) in chunks {
                    self.update_replica(*epoch, |replica| replica.record_failed_write(error.clone()));
                }
                Err(error)
            }
        }
    }

    fn update_replica(&self, epoch: EpochKey, update: impl FnOnce(&mut Replica<Location>)) {
        update(self.open_branch(epoch.branch).replicas.lock().open_replica(epoch, Lsn::ZERO));
    }
}
