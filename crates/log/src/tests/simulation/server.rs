//! A log server whose disk is a list of fsynced chunks.

use branchline_metadata::records::{LogCursor, LogServerIdentity};
use branchline_types::{Lsn, NodeName, Result};

use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, EpochKey, ReplicaAddress};
use crate::protocol::replica::{BranchReplicas, ServerProcess, StoredChunk};

pub struct Server {
    pub name: NodeName,
    pub identity: LogServerIdentity,
    /// Counts restarts, even when a defect keeps `identity`.
    pub boot_count: u64,
    pub replicas: BranchReplicas<Chunk>,
    pub disk: Vec<(EpochKey, Chunk)>,
    pub unreachable_until: BootTime,
    pub fsync_millis: u64,
    pub clock_offset_micros: i64,
}

impl Server {
    pub fn new(name: NodeName) -> Self {
        let identity = LogServerIdentity { disk: 0, process: 0 };
        let replicas =
            BranchReplicas::new(ServerProcess { identity, started_at: BootTime::ZERO }, LogCursor::default());
        let unreachable_until = BootTime::ZERO;
        Self {
            name,
            identity,
            boot_count: 0,
            replicas,
            disk: Vec::new(),
            unreachable_until,
            fsync_millis: 2,
            clock_offset_micros: 0,
        }
    }

    /// Rebuilds the replicas from the disk. Writes that are in progress are lost.
    pub fn restart_process(&mut self, process: u64, archived: LogCursor, now: BootTime) {
        (self.identity.process, self.boot_count) = (process, self.boot_count + 1);
        self.replicas = BranchReplicas::new(ServerProcess { identity: self.identity, started_at: now }, archived);
        for (epoch, chunk) in std::mem::take(&mut self.disk) {
            self.store_chunk(epoch, chunk);
        }
    }

    pub fn store_chunk(&mut self, epoch: EpochKey, chunk: Chunk) {
        self.disk.push((epoch, chunk.clone()));
        let stored = StoredChunk { range: chunk.start_lsn..chunk.get_end_lsn(), cursor: chunk.cursor, location: chunk };
        self.replicas.open_replica(epoch, Lsn::ZERO).insert_chunk(stored);
    }

    pub fn read_chunks(&mut self, address: &ReplicaAddress, from: Lsn) -> Result<Vec<Chunk>> {
        let replica = self.replicas.open_replica(address.epoch, address.base_lsn);
        Ok(replica.iterate_chunks(from)?.map(|chunk| chunk.location.clone()).collect())
    }

    pub fn trim_journal(&mut self, archived: LogCursor) {
        self.replicas.trim_replicas(archived);
        self.disk.retain(|(_, chunk)| chunk.get_end_lsn() > archived.get_lsn());
    }
}
