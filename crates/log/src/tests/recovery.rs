//! A takeover's exchanges, with log servers that answer in a fixed order.

use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica, LogCursor, LogServerIdentity};
use branchline_types::{BranchId, ComputeId, DatabaseId, EpochNumber, Error, LogPosition, Lsn, NodeName, Result};
use bytes::Bytes;

use super::cluster::format_server_name;
use super::workload::START;
use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use crate::protocol::recoverer::{Network, Recoverer};

const IDENTITY: LogServerIdentity = LogServerIdentity { disk: 1, process: 1 };
const WAL_BYTES: u64 = 64;

fn build_cursor(offset: u64) -> LogCursor {
    LogCursor { position: LogPosition { lsn: START.lsn + offset, ..START }, last_completion: START }
}

fn build_status(offset: u64) -> ReplicaStatus {
    let cursor = build_cursor(offset);
    ReplicaStatus {
        identity: IDENTITY,
        has_lost_chunks: false,
        durable_lsn: cursor.get_lsn(),
        cursor,
        commit_lsn: START.lsn,
        remaining_lease: Duration::ZERO,
        uptime: Duration::ZERO,
    }
}

/// Only server 0 has the WAL. Server 1 cannot write, and server 2 answers last.
struct FailedDiskNetwork {
    is_last_disk_writable: bool,
}

impl Network for FailedDiskNetwork {
    fn get_time(&self) -> BootTime {
        BootTime::ZERO
    }

    async fn get_status(&self, node: &NodeName, _: ReplicaAddress, should_seal: bool) -> Result<ReplicaStatus> {
        assert!(should_seal, "node={node} was not sealed");
        if *node == format_server_name(2) {
            tokio::task::yield_now().await;
        }
        Ok(build_status(if *node == format_server_name(0) { WAL_BYTES } else { 0 }))
    }

    async fn read_chunks(&self, _: &NodeName, _: ReplicaAddress, start_lsn: Lsn) -> Result<Vec<Chunk>> {
        let bytes = Bytes::from(vec![0; WAL_BYTES as usize]).into();
        Ok(vec![Chunk { start_lsn, cursor: build_cursor(WAL_BYTES), bytes }])
    }

    async fn write_chunks(&self, node: &NodeName, _: ReplicaAddress, _: Vec<Chunk>) -> Result<ReplicaStatus> {
        let is_writable = *node == format_server_name(2) && self.is_last_disk_writable;
        is_writable.then(|| build_status(WAL_BYTES)).ok_or_else(|| Error::unavailable("Input/output error"))
    }
}

#[tokio::test]
async fn takeover_copies_to_the_third_server_after_a_failed_write() {
    let replicas = (0..3).map(|index| EpochReplica { node: format_server_name(index), identity: IDENTITY }).collect();
    let epoch =
        Epoch { number: EpochNumber(1), nonce: 1, writer: ComputeId(1), replicas, start: build_cursor(0), end: None };
    for is_last_disk_writable in [true, false] {
        let network = &FailedDiskNetwork { is_last_disk_writable };
        let branch = BranchId::new(DatabaseId(1), 1);
        let end = Recoverer { network, branch, epoch: &epoch, archived: LogCursor::default() }.recover_epoch().await;
        assert_eq!(end.ok(), is_last_disk_writable.then(|| build_cursor(WAL_BYTES)));
    }
}
