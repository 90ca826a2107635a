//! The part of a page server that the model needs: it ingests the reference logs into one shard.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use branchline_page_store::{Branch, WriteBatch};
use branchline_types::{BranchId, Error, Lsn, Result, ShardFilter, ShardId};

use super::reference::{BranchLog, LogRecord};
use crate::support::Node;

pub struct Server {
    pub id: ShardId,
    pub filter: ShardFilter,
    pub node: Node,
}

impl Server {
    /// Ingests the branch up to `lsn`, and its ancestors up to their fork points. Fails if the node crashes meanwhile.
    pub async fn ingest_lineage(&self, logs: &BTreeMap<BranchId, BranchLog>, id: BranchId, lsn: Lsn) -> Result<Branch> {
        let ingest = async {
            // The descendant goes first, so that its flushes meet ancestors that lag.
            let branch = self.ingest_branch(id, &logs[&id], lsn).await?;
            for fork in &logs[&id].ancestry {
                self.ingest_branch(fork.branch, &logs[&fork.branch], fork.position.lsn).await?;
            }
            branch.wait_for_lsn(lsn).await.map(|()| branch)
        };
        tokio::select! {
            result = ingest => result,
            () = self.node.link.wait_for_crash() => Err(Error::unavailable("the node crashed")),
        }
    }

    async fn ingest_branch(&self, id: BranchId, log: &BranchLog, end_lsn: Lsn) -> Result<Branch> {
        let branch = self.node.shard.open_branch(id, &log.ancestry).await?;
        self.ingest_records(&branch, log, end_lsn).await.map(|()| branch)
    }

    pub async fn ingest_records(&self, branch: &Branch, log: &BranchLog, end_lsn: Lsn) -> Result<()> {
        let last_lsn = branch.get_last_lsn();
        let mut batch = WriteBatch::default();
        let mut records = log.records.range((Excluded(last_lsn), Included(end_lsn.max(last_lsn)))).peekable();
        while let Some((&lsn, record)) = records.next() {
            if record.is_bulk_load {
                self.load_record(branch, lsn, record).await?;
                continue;
            }
            self.add_changes(&mut batch, lsn, record);
            if lsn.0.is_multiple_of(3) || records.peek().is_none_or(|(_, next)| next.is_bulk_load) {
                branch.wait_for_capacity().await?;
                branch.write_batch(&batch, lsn)?;
                batch.clear();
            }
        }
        Ok(())
    }

    fn add_changes(&self, batch: &mut WriteBatch, lsn: Lsn, record: &LogRecord) {
        for (key, change) in record.changes.iter().filter(|(key, _)| self.filter.contains_page(key)) {
            match change {
                Some((kind, bytes)) => batch.put_value(*key, lsn, *kind, bytes),
                None => batch.delete_key(*key, lsn),
            }
        }
        record.deleted_range.iter().for_each(|range| batch.delete_range(range.clone(), lsn));
    }

    /// Ingests the branch and its ancestors into the replica, each up to its head or its next bulk load. Then it adopts
    /// their manifests, which are therefore behind or ahead of it.
    pub async fn update_replica(&self, logs: &BTreeMap<BranchId, BranchLog>, id: BranchId) -> Result<Branch> {
        for id in logs[&id].ancestry.iter().map(|fork| fork.branch).chain([id]).collect::<Vec<_>>() {
            let branch = self.node.replica.open_branch(id, &logs[&id].ancestry).await?;
            let records = logs[&id].records.range(branch.get_last_lsn() + 1..);
            for (&lsn, record) in records.take_while(|(_, record)| !record.is_bulk_load) {
                let mut batch = WriteBatch::default();
                self.add_changes(&mut batch, lsn, record);
                branch.write_batch(&batch, lsn)?;
            }
            branch.adopt_manifest().await?;
        }
        self.node.replica.open_branch(id, &logs[&id].ancestry).await
    }

    async fn load_record(&self, branch: &Branch, lsn: Lsn, record: &LogRecord) -> Result<()> {
        if record.deleted_range.is_some() {
            let mut batch = WriteBatch::default();
            self.add_changes(&mut batch, lsn, record);
            return branch.load_sorted_batches(lsn, 0, futures::stream::iter([Ok(batch)])).await;
        }
        let load = branch.begin_bulk_load(lsn);
        let writes = record.changes.chunks(50).map(|changes| async {
            let mut writer = load.create_writer();
            for (key, change) in changes.iter().filter(|(key, _)| self.filter.contains_page(key)) {
                writer.put_image(*key, &change.as_ref().unwrap().1).await?;
            }
            writer.finish_writing().await
        });
        futures::future::try_join_all(writes).await?;
        load.commit_load().await
    }
}
