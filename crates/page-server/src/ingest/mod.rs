//! Turning one shard's records of one branch into page store writes.
//!
//! The readable values are a deterministic function of the records, so ingest can resume from any published manifest, on any
//! server, and a record takes effect whole or not at all.

mod cluster;
mod database_drop;
mod flush_trigger;
pub mod import;
mod relations;
mod slru;
mod state_copies;
pub mod task;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use branchline_log::ShardRecord;
use branchline_page_store::{Branch, WriteBatch};
use branchline_postgres_format::{Event, Record, RecordHeader, SegmentSize};
use branchline_redo::{RecordSplitter, is_database_row_update};
use branchline_types::{Lsn, PAGE_SIZE, RelationId, Result, ResultExt, ShardFilter};

use self::cluster::ClusterIngester;
pub use self::database_drop::list_restored_pages;
use self::state_copies::StateCopies;
use crate::blocking::poll_computation;
use crate::partial::Coverage;
use crate::state::database_commands::DatabaseCommands;
use crate::state::document::VersionedDocument;
use crate::state::relations::Relations;

/// The only writer of a branch in a shard. Its documents reflect exactly the records up to `last_lsn`.
pub struct Ingester {
    branch: Branch,
    filter: ShardFilter,
    /// The changes between the branch's last LSN and `last_lsn`.
    batch: WriteBatch,
    last_lsn: Lsn,
    splitter: RecordSplitter,
    relations: VersionedDocument<Relations>,
    /// The live relations whose records have all passed this ingester, and so this filter.
    created_relations: BTreeSet<RelationId>,
    commands: VersionedDocument<DatabaseCommands>,
    /// Present on the first shard.
    cluster: Option<ClusterIngester>,
    /// Present in a partial store, which holds only these pages.
    coverage: Option<Arc<Coverage>>,
    /// Present if the branch writes layers to the object store.
    state_copies: Option<StateCopies>,
}

/// Returns the end LSN of the record before the one at `start_lsn`. A page header may lie between them.
fn find_previous_end(start_lsn: Lsn, segment_size: SegmentSize) -> Lsn {
    let page_start = Lsn(start_lsn.0 - start_lsn.0 % PAGE_SIZE as u64);
    if segment_size.skip_page_header(page_start) == start_lsn { page_start } else { start_lsn }
}

impl Ingester {
    /// Resumes at the branch's last LSN, which its ancestors must have reached.
    pub async fn load_state(branch: Branch, filter: ShardFilter) -> Result<Self> {
        Self::load_documents(branch, filter, None).await
    }

    pub async fn load_partial_state(branch: Branch, coverage: Arc<Coverage>) -> Result<Self> {
        Self::load_documents(branch, ShardFilter::ALL, Some(coverage)).await
    }

    async fn load_documents(branch: Branch, filter: ShardFilter, coverage: Option<Arc<Coverage>>) -> Result<Self> {
        let last_lsn = branch.get_last_lsn();
        let load_cluster = async {
            match filter.is_first_shard() && coverage.is_none() {
                true => ClusterIngester::load_state(&branch, last_lsn).await.map(Some),
                false => Ok(None),
            }
        };
        let (relations, commands, cluster) = tokio::try_join!(
            VersionedDocument::load_document(&branch, last_lsn),
            VersionedDocument::load_document(&branch, last_lsn),
            load_cluster
        )?;
        let (batch, splitter, created_relations) = Default::default();
        let state_copies = (coverage.is_none() && !branch.is_replica()).then(|| StateCopies::new(last_lsn));
        Ok(Self {
            branch,
            filter,
            batch,
            last_lsn,
            splitter,
            relations,
            created_relations,
            commands,
            cluster,
            coverage,
            state_copies,
        })
    }

    pub fn get_last_lsn(&self) -> Lsn {
        self.last_lsn
    }

    /// Makes the branch readable up to `end_lsn`. `records` holds all of this shard's records up to there.
    ///
    /// If a record fails, the branch becomes readable up to the one before it.
    pub async fn ingest_records(
        self,
        records: &[ShardRecord<'_>],
        end_lsn: Lsn,
        segment_size: SegmentSize,
    ) -> Result<Self> {
        // Even a short record can scan a whole document, or cause its snapshot.
        let input_bytes = records.iter().map(|record| record.bytes.len()).sum::<usize>()
            + self.relations.get_stored_bytes()
            + self.cluster.as_ref().map_or(0, ClusterIngester::get_document_bytes);
        poll_computation(input_bytes, self.store_records(records, end_lsn, segment_size)).await
    }

    async fn store_records(
        mut self,
        records: &[ShardRecord<'_>],
        end_lsn: Lsn,
        segment_size: SegmentSize,
    ) -> Result<Self> {
        if let Err(error) = self.apply_records(records).await {
            // The batch and the documents may hold a part of the failed record, so start again from the stored state.
            let count_records = |lsn| records.partition_point(|record| record.end_lsn <= lsn);
            let failed_index = count_records(self.last_lsn);
            let mut ingester = Self::load_documents(self.branch, self.filter, self.coverage).await?;
            if let Some(good_records) = records.get(count_records(ingester.last_lsn)..failed_index) {
                ingester.apply_records(good_records).await?;
                ingester.last_lsn = find_previous_end(records[failed_index].start_lsn, segment_size);
                ingester.write_batch()?;
            }
            return Err(error);
        }
        self.last_lsn = end_lsn;
        self.write_batch()?;
        Ok(self)
    }

    fn write_batch(&mut self) -> Result<()> {
        if let Some(copies) = &mut self.state_copies {
            copies.add_copies_if_due(&self.branch, &self.filter, &mut self.batch, self.last_lsn);
        }
        self.branch.write_batch(&self.batch, self.last_lsn)?;
        self.batch.clear();
        Ok(())
    }

    async fn apply_records(&mut self, records: &[ShardRecord<'_>]) -> Result<()> {
        for record in records {
            self.apply_record(record).await.add_context(|| format!("WAL record at {}", record.start_lsn))?;
            self.relations.write_changes(&mut self.batch, record.end_lsn);
            self.commands.write_changes(&mut self.batch, record.end_lsn);
            if let Some(cluster) = &mut self.cluster {
                cluster.write_changes(&mut self.batch, record.end_lsn);
            }
            self.last_lsn = record.end_lsn;
        }
        Ok(())
    }

    async fn apply_record(&mut self, record: &ShardRecord<'_>) -> Result<()> {
        if record.is_header_only {
            if let Some(cluster) = &mut self.cluster {
                cluster.observe_xid(RecordHeader::parse(record.bytes)?.xid);
            }
            return Ok(());
        }
        let record = Record::parse(record.bytes, record.start_lsn, record.end_lsn)?;
        let mut event = record.decode_event()?;
        if self.commands.has_drop() {
            event = self.omit_status_truncation(event);
        }
        // These rare steps read stored pages. Boxing keeps the future of the common path small.
        match event {
            Event::CreateDatabase { directory, copy_from: Some(source) } => {
                self.begin_move(source, directory, record.header.xid);
                return Box::pin(self.copy_directory(source, directory, record.end_lsn)).await;
            }
            Event::Checkpoint { is_shutdown: true, .. } => Box::pin(self.cancel_drops(record.end_lsn)).await?,
            Event::EndOfRecovery { .. } => self.abort_moves(record.end_lsn),
            _ if record.is_promotion_mark() => self.abort_drops(record.end_lsn),
            _ if is_database_row_update(&record) => Box::pin(self.track_invalidation(&record)).await?,
            _ => {}
        }
        self.apply_page_changes(&record)?;
        self.apply_relation_event(&record, &event);
        match &mut self.cluster {
            Some(cluster) => cluster.apply_event(&record, event, &mut self.batch),
            None => Ok(()),
        }
    }
}
