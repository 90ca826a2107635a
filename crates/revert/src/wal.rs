//! Reads a branch's history, and finds the mistake's commits in it.

use branchline_compute_shared::UNLOGGED_WRITES_MAGIC;
use branchline_log::{LogClient, Subscription, WalBatch};
use branchline_postgres_format::{Completion, Event, Oid, Record, ResourceManager, SegmentSize, WalDecoder, Xid};
use branchline_types::{BranchId, Error, Fork, Lsn, RelationFork, RelationId, Result};
use foldhash::{HashMap, HashSet};

use crate::TransactionSet;
use crate::heap_records::visit_heap_changes;

pub struct WalReader {
    log: LogClient,
    logs: Vec<(BranchId, Lsn)>,
    segment_size: SegmentSize,
    lsn: Lsn,
}

impl WalReader {
    pub fn new(log: &LogClient, transactions: &TransactionSet) -> Result<Self> {
        let segment_size = SegmentSize::new(transactions.wal_segment_bytes)?;
        Ok(Self { log: log.clone(), logs: transactions.logs.clone(), segment_size, lsn: transactions.start_lsn })
    }

    /// Visits each unread record up to the record boundary `end_lsn`, which it awaits.
    pub async fn read_records(&mut self, end_lsn: Lsn, mut visit: impl FnMut(&Record) -> Result<()>) -> Result<()> {
        for &(branch, log_end_lsn) in &self.logs {
            let end_lsn = end_lsn.min(log_end_lsn);
            if self.lsn >= end_lsn {
                continue;
            }
            let mut batches: Subscription<WalBatch> = self.log.subscribe_wal(branch, self.lsn);
            let mut decoder = WalDecoder::new(self.lsn, self.segment_size);
            while self.lsn < end_lsn {
                let batch = batches.receive_batch().await?;
                let mut input = &batch.bytes[..];
                while self.lsn < end_lsn
                    && let Some(record) = decoder.decode_record(&mut input)?
                {
                    visit(&record)?;
                    self.lsn = record.end_lsn;
                }
            }
        }
        Ok(())
    }
}

pub fn decode_completion<'a>(record: &Record<'a>) -> Result<Option<Completion<'a>>> {
    if record.header.resource_manager == ResourceManager::XACT
        && let Event::Completion(completion) = record.decode_event()?
    {
        return Ok(Some(completion));
    }
    Ok(None)
}

/// A transaction of the mistake.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    pub xid: u64,
    /// Those that have committed.
    pub subtransactions: Vec<Xid>,
    pub record_start_lsn: Lsn,
    pub record_end_lsn: Lsn,
}

/// The files of the mistake's commits.
#[derive(Default)]
pub struct Files {
    /// Those with its heap records.
    pub written: HashSet<RelationId>,
    pub created: HashSet<RelationId>,
    /// The tables that it may have written without heap records.
    pub unlogged_tables: HashSet<Oid>,
}

/// Returns the mistake's commits in the log's order.
pub async fn find_commits(log: &LogClient, transactions: &TransactionSet) -> Result<(Vec<Commit>, Files)> {
    let mut missing_xids: HashMap<_, _> = transactions.xids.iter().map(|&xid| (xid as Xid, xid)).collect();
    let mut files_by_xid = HashMap::<Xid, Files>::default();
    let (mut commits, mut files) = (Vec::new(), Files::default());
    let visit_record = |record: &Record| {
        if record.header.resource_manager == ResourceManager::STORAGE
            && let Event::CreateFork(RelationFork { relation, fork: Fork::Main }) = record.decode_event()?
        {
            files_by_xid.entry(record.header.xid).or_default().created.insert(relation);
        }
        if record.header.resource_manager == ResourceManager::XLOG
            && let Some(oid_bytes) = record.main_data.strip_prefix(UNLOGGED_WRITES_MAGIC)
        {
            let oids = oid_bytes.as_chunks().0.iter().copied().map(Oid::from_le_bytes);
            files_by_xid.entry(record.header.xid).or_default().unlogged_tables.extend(oids);
        }
        let Some(completion) = decode_completion(record)? else {
            return visit_heap_changes(record, |file, _| {
                files_by_xid.entry(record.header.xid).or_default().written.insert(file);
                Ok(())
            });
        };
        let named_xid = missing_xids.remove(&completion.xid);
        for xid in completion.subtransactions.iter().chain([completion.xid]) {
            if let Some(subtransaction) = missing_xids.get(&xid) {
                let parent = branchline_postgres_format::widen_xid(completion.xid, *subtransaction);
                return Err(Error::refused(format!("XID {subtransaction} is a subtransaction; pass --xid {parent}")));
            }
            if let Some(Files { written, created, unlogged_tables }) =
                files_by_xid.remove(&xid).filter(|_| named_xid.is_some())
            {
                files.written.extend(written);
                files.created.extend(created);
                files.unlogged_tables.extend(unlogged_tables);
            }
        }
        commits.extend(named_xid.filter(|_| completion.is_commit).map(|xid| Commit {
            xid,
            subtransactions: completion.subtransactions.iter().collect(),
            record_start_lsn: record.start_lsn,
            record_end_lsn: record.end_lsn,
        }));
        Ok(())
    };
    WalReader::new(log, transactions)?.read_records(transactions.end_lsn, visit_record).await?;
    if commits.len() != transactions.xids.len() {
        return Err(Error::internal(format!(
            "the WAL has {} commits, expected {}",
            commits.len(),
            transactions.xids.len()
        )));
    }
    Ok((commits, files))
}
