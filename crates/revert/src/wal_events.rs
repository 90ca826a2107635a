//! Reduces a branch's history to the events that a reversal needs. Batches are decoded in parallel, and visited in order.

use std::ops::Range;
use std::pin::pin;

use branchline_compute_shared::{REVERSAL_MARKER_PREFIX, UNLOGGED_WRITES_MAGIC};
use branchline_log::{Lineage, LogClient, WalBatch};
use branchline_postgres_format::{Event, Oid, Record, ResourceManager, SegmentSize, WalDecoder, Xid};
use branchline_types::{BranchId, Error, Fork, Lsn, RelationFork, RelationId, Result};
use futures::TryStreamExt;
use tokio::sync::OnceCell;

use crate::TransactionSet;
use crate::heap_records::{HeapChange, visit_heap_changes};
use crate::marker::Marker;

/// It leaves most of the host's cores to production.
const MAX_DECODING_THREADS: usize = 4;

pub enum WalEvent {
    Change(RelationId, HeapChange),
    CreatedFile(RelationId),
    /// A table that the transaction may have written without heap records.
    UnloggedWrite(Oid),
    Marker(Box<Marker>),
    End {
        is_commit: bool,
        subtransactions: Box<[Xid]>,
        record_lsns: Range<Lsn>,
    },
}

fn decode_record(record: &Record, events: &mut Vec<(Xid, WalEvent)>) -> Result<()> {
    let xid = record.header.xid;
    match record.header.resource_manager {
        ResourceManager::XLOG => {
            let oid_bytes = record.main_data.strip_prefix(UNLOGGED_WRITES_MAGIC).unwrap_or_default();
            let oids = oid_bytes.as_chunks().0.iter().copied().map(Oid::from_le_bytes);
            events.extend(oids.map(|oid| (xid, WalEvent::UnloggedWrite(oid))));
        }
        ResourceManager::XACT | ResourceManager::STORAGE | ResourceManager::LOGICAL_MESSAGE => match record
            .decode_event()?
        {
            Event::Completion(completion) => {
                let (is_commit, subtransactions) = (completion.is_commit, completion.subtransactions.iter().collect());
                let record_lsns = record.start_lsn..record.end_lsn;
                events.push((completion.xid, WalEvent::End { is_commit, subtransactions, record_lsns }));
            }
            Event::CreateFork(RelationFork { relation, fork: Fork::Main }) => {
                events.push((xid, WalEvent::CreatedFile(relation)));
            }
            Event::LogicalMessage { is_transactional: true, prefix, content, .. }
                if prefix == REVERSAL_MARKER_PREFIX.as_bytes() =>
            {
                events.extend(Marker::decode_content(content).map(|marker| (xid, WalEvent::Marker(marker.into()))));
            }
            _ => {}
        },
        _ => visit_heap_changes(record, |file, change| {
            events.push((xid, WalEvent::Change(file, change)));
            Ok(())
        })?,
    }
    Ok(())
}

fn decode_batch(batch: &WalBatch, segment_size: SegmentSize, end_lsn: Lsn) -> Result<(Vec<(Xid, WalEvent)>, Lsn)> {
    let (mut events, mut input, mut lsn) = (Vec::new(), &batch.bytes[..], batch.start_lsn);
    let mut decoder = WalDecoder::new(lsn, segment_size);
    while lsn < end_lsn
        && let Some(record) = decoder.decode_record(&mut input)?
    {
        decode_record(&record, &mut events)?;
        lsn = record.end_lsn;
    }
    Ok((events, lsn))
}

pub struct WalReader {
    log: LogClient,
    lineage: OnceCell<Lineage>,
    logs: Vec<(BranchId, Lsn)>,
    segment_size: SegmentSize,
    lsn: Lsn,
}

impl WalReader {
    pub fn new(log: &LogClient, transactions: &TransactionSet) -> Result<Self> {
        let segment_size = SegmentSize::new(transactions.wal_segment_bytes)?;
        Ok(Self {
            log: log.clone(),
            lineage: OnceCell::new(),
            logs: transactions.logs.clone(),
            segment_size,
            lsn: transactions.start_lsn,
        })
    }

    /// Visits each unread event up to the record boundary `end_lsn`, which it awaits. It reports the LSN after each batch.
    pub async fn read_events(
        &mut self,
        end_lsn: Lsn,
        mut visit: impl FnMut(Xid, WalEvent) -> Result<()>,
        report_progress: impl Fn(Lsn),
    ) -> Result<()> {
        let (source, _) = *self.logs.last().expect("a history ends with its branch's own log");
        let lineage = self.lineage.get_or_try_init(|| self.log.open_lineage(source)).await?;
        for &(branch, log_end_lsn) in &self.logs {
            let (end_lsn, segment_size) = (end_lsn.min(log_end_lsn), self.segment_size);
            let decode = async |batch| {
                let task = tokio::task::spawn_blocking(move || decode_batch(&batch, segment_size, end_lsn));
                task.await.map_err(Error::internal).flatten()
            };
            let batches = lineage.stream_wal(branch, self.lsn..end_lsn)?;
            let mut batches = pin!(batches.map_ok(&decode).try_buffered(MAX_DECODING_THREADS));
            while let Some((events, lsn)) = batches.try_next().await? {
                events.into_iter().try_for_each(|(xid, event)| visit(xid, event))?;
                self.lsn = lsn;
                report_progress(lsn);
            }
        }
        Ok(())
    }
}
