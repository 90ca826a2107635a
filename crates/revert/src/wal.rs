//! Finds the mistake's commits in a branch's history.

use branchline_log::LogClient;
use branchline_postgres_format::{Oid, Xid, widen_xid};
use branchline_types::{Error, Lsn, RelationId, Result};
use foldhash::{HashMap, HashSet};

use crate::TransactionSet;
use crate::wal_events::{WalEvent, WalReader};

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
    let visit_event = |xid, event| {
        match event {
            WalEvent::Change(file, _) => _ = files_by_xid.entry(xid).or_default().written.insert(file),
            WalEvent::CreatedFile(file) => _ = files_by_xid.entry(xid).or_default().created.insert(file),
            WalEvent::UnloggedWrite(table) => _ = files_by_xid.entry(xid).or_default().unlogged_tables.insert(table),
            WalEvent::Marker(_) => {}
            WalEvent::End { is_commit, subtransactions, record_lsns } => {
                let named_xid = missing_xids.remove(&xid);
                for member in subtransactions.iter().chain([&xid]) {
                    if let Some(subtransaction) = missing_xids.get(member) {
                        let parent = widen_xid(xid, *subtransaction);
                        return Err(Error::refused(format!(
                            "XID {subtransaction} is a subtransaction; pass --xid {parent}"
                        )));
                    }
                    if let Some(member_files) = files_by_xid.remove(member).filter(|_| named_xid.is_some()) {
                        files.written.extend(member_files.written);
                        files.created.extend(member_files.created);
                        files.unlogged_tables.extend(member_files.unlogged_tables);
                    }
                }
                commits.extend(named_xid.filter(|_| is_commit).map(|xid| Commit {
                    xid,
                    subtransactions: subtransactions.into(),
                    record_start_lsn: record_lsns.start,
                    record_end_lsn: record_lsns.end,
                }));
            }
        }
        Ok(())
    };
    WalReader::new(log, transactions)?.read_events(transactions.end_lsn, visit_event, |_| {}).await?;
    if commits.len() != transactions.xids.len() {
        return Err(Error::internal(format!(
            "the WAL has {} commits, expected {}",
            commits.len(),
            transactions.xids.len()
        )));
    }
    Ok((commits, files))
}
