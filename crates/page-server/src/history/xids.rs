//! Answers questions about the 32-bit XIDs of WAL records, from the transaction state that is stored for every LSN.

use std::sync::Arc;

use branchline_postgres_format::widen_xid;
use branchline_rpc::calls::history::{FindPreparedXid, GetNextXid, LoggedXid, WidenXids};
use branchline_types::{BranchId, Lsn, Result};
use futures::{StreamExt, TryStreamExt};

use super::open_branch_at;
use crate::attachment::Attachments;
use crate::state::document::VersionedDocument;
use crate::state::transactions::Transactions;

const MAX_CONCURRENT_READS: usize = 32;

pub async fn widen_xids(attachments: Arc<Attachments>, WidenXids { xids }: WidenXids) -> Result<Vec<u64>> {
    let attachments = &*attachments;
    let get_lsn = |logged: &&LoggedXid| logged.lsn;
    let Some((&oldest, &newest)) = xids.iter().min_by_key(get_lsn).zip(xids.iter().max_by_key(get_lsn)) else {
        return Ok(Vec::new());
    };
    let (min_counter, max_counter) = tokio::try_join!(
        read_next_xid(attachments, oldest.branch, oldest.lsn),
        read_next_xid(attachments, newest.branch, newest.lsn)
    )?;
    let widen_logged_xid = |logged: LoggedXid| async move {
        // `widen_xid` is monotonic in the counter, so a result that both bounds give holds at every LSN between them.
        let full_xid = widen_xid(logged.xid, min_counter);
        if full_xid == widen_xid(logged.xid, max_counter) {
            return Ok(full_xid);
        }
        Ok(widen_xid(logged.xid, read_next_xid(attachments, logged.branch, logged.lsn).await?))
    };
    futures::stream::iter(xids).map(widen_logged_xid).buffered(MAX_CONCURRENT_READS).try_collect().await
}

pub async fn get_next_xid(attachments: Arc<Attachments>, GetNextXid { branch, lsn }: GetNextXid) -> Result<u64> {
    read_next_xid(&attachments, branch, lsn).await
}

async fn read_next_xid(attachments: &Attachments, branch: BranchId, lsn: Lsn) -> Result<u64> {
    let branch = open_branch_at(attachments, branch, lsn).await?;
    Ok(VersionedDocument::<Transactions>::load_document(&branch, lsn).await?.counters.next_xid)
}

pub async fn find_prepared_xid(
    attachments: Arc<Attachments>,
    FindPreparedXid(logged): FindPreparedXid,
) -> Result<Option<u32>> {
    let branch = open_branch_at(&attachments, logged.branch, logged.lsn).await?;
    let transactions = VersionedDocument::<Transactions>::load_document(&branch, logged.lsn).await?;
    let mut prepared = transactions.prepared.iter();
    Ok(prepared.find(|(xid, children)| **xid == logged.xid || children.contains(&logged.xid)).map(|(xid, _)| *xid))
}
