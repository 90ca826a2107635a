//! Changes of relation pages, fork sizes and database directories. Every shard applies them to its own pages.

use branchline_page_store::{KeyRange, ReadClass, ValueKind, WriteBatch};
use branchline_postgres_format::{DatabaseDirectory, Event, Record, Truncation};
use branchline_redo::ChangeKind;
use branchline_types::{Error, Fork, Key, Lsn, PAGE_SIZE, RelationFork, RelationId, Result};
use futures::{StreamExt, stream};

use super::Ingester;
use crate::keys::{get_directory_range, get_fork_range, get_relation_range};
use crate::state::relations::RelationChange;

const COPY_BATCH_PAGES: usize = 2048;

impl Ingester {
    pub(super) fn apply_page_changes(&mut self, record: &Record) -> Result<()> {
        let Self { splitter, filter, relations, created_relations, batch, coverage, .. } = self;
        splitter.split_record(
            record,
            |key| filter.contains_page(key),
            |change| {
                let key = change.key;
                let (Some(file), Some(min_block_count)) = (key.get_relation_fork(), key.block.checked_add(1)) else {
                    return Err(Error::corruption(format!("{key:?} is not a valid page")));
                };
                if relations.get_size(file).is_none_or(|block_count| block_count < min_block_count) {
                    // The server logs a free-space page when it writes it, which can follow the commit of a drop.
                    let main_file = RelationFork { fork: Fork::Main, ..file };
                    if file.fork == Fork::FreeSpaceMap && relations.get_size(main_file).is_none() {
                        return Ok(());
                    }
                    if change.extends_fork {
                        relations.record_change(RelationChange::SetSize(file, min_block_count));
                    } else if coverage.is_some() || created_relations.contains(&file.relation) {
                        return Ok(());
                    }
                }
                let kind = match change.kind {
                    ChangeKind::Image => ValueKind::Image,
                    ChangeKind::InitializingDelta => ValueKind::InitializingDelta,
                    ChangeKind::Delta => ValueKind::Delta,
                };
                let is_whole_page = kind != ValueKind::Delta;
                if coverage.as_ref().is_none_or(|coverage| coverage.admit_change(key, record.end_lsn, is_whole_page)) {
                    batch.put_value(key, record.end_lsn, kind, change.bytes);
                }
                Ok(())
            },
        )
    }

    pub(super) fn apply_relation_event(&mut self, record: &Record, event: &Event) {
        let lsn = record.end_lsn;
        match *event {
            Event::CreateFork(file) if self.relations.get_size(file).is_none() => {
                self.relations.record_change(RelationChange::SetSize(file, 0));
                self.created_relations.extend((file.fork == Fork::Main).then_some(file.relation));
            }
            Event::TruncateRelation(ref truncation) => self.truncate_relation(truncation, lsn),
            Event::Completion(ref completion) => {
                completion.dropped_relations.iter().for_each(|relation| self.drop_relation(relation, lsn));
                self.finish_command(completion.xid, completion.is_commit, lsn);
            }
            Event::CreateDatabase { directory, copy_from: None } => {
                if self.relations.has_directory(directory) {
                    self.drop_directory(directory, lsn);
                }
                self.relations.record_change(RelationChange::CreateDirectory { directory, copy_from: None });
            }
            Event::DropDatabase { database, tablespaces } => {
                for tablespace in tablespaces {
                    self.begin_drop(DatabaseDirectory { tablespace, database }, record.header.xid, lsn);
                }
            }
            Event::DropTablespace(tablespace) => {
                let directories = self.relations.iterate_directories();
                let directories: Vec<_> = directories.filter(|directory| directory.tablespace == tablespace).collect();
                directories.into_iter().for_each(|directory| self.drop_directory(directory, lsn));
            }
            _ => {}
        }
    }

    /// Tells whether the counts of `relation` exceed every block that the shard stores. A partial store has no filter.
    fn has_exact_counts(&self, relation: RelationId) -> bool {
        self.coverage.is_some() || self.created_relations.contains(&relation)
    }

    fn truncate_relation(&mut self, truncation: &Truncation, lsn: Lsn) {
        for fork in Fork::ALL {
            let file = RelationFork { relation: truncation.relation, fork };
            let Some(block_limit) = truncation.get_block_limit(fork) else { continue };
            let is_shortened = self.relations.get_size(file).is_some_and(|block_count| block_count > block_limit);
            if is_shortened || !self.has_exact_counts(file.relation) {
                self.batch.delete_range(get_fork_range(file, block_limit), lsn);
            }
            // The main fork now has exactly this size, but the limit of another fork is only an upper bound.
            if is_shortened || fork == Fork::Main {
                self.relations.record_change(RelationChange::SetSize(file, block_limit));
            }
        }
    }

    fn drop_relation(&mut self, relation: RelationId, lsn: Lsn) {
        let mut may_have_pages = !self.has_exact_counts(relation);
        for file in Fork::ALL.map(|fork| RelationFork { relation, fork }) {
            let Some(block_count) = self.relations.get_size(file) else { continue };
            may_have_pages |= block_count > 0;
            self.relations.record_change(RelationChange::DropFork(file));
        }
        if may_have_pages {
            self.batch.delete_range(get_relation_range(relation), lsn);
        }
        self.created_relations.remove(&relation);
    }

    /// Must run when the relations of `directory` are removed or replaced.
    fn forget_created_relations(&mut self, DatabaseDirectory { tablespace, database }: DatabaseDirectory) {
        self.created_relations.retain(|relation| (relation.tablespace, relation.database) != (tablespace, database));
    }

    pub(super) fn drop_directory(&mut self, directory: DatabaseDirectory, lsn: Lsn) {
        self.forget_created_relations(directory);
        self.batch.delete_range(get_directory_range(directory), lsn);
        self.relations.record_change(RelationChange::DropDirectory(directory));
        if let Some(cluster) = &mut self.cluster {
            cluster.drop_directory(directory);
        }
    }

    /// Applies a whole `CREATE DATABASE` record of the file copy strategy, in bounded memory. The stripe hash omits the
    /// directory, so each copy belongs to the shard of its source.
    pub(super) async fn copy_directory(
        &mut self,
        source: DatabaseDirectory,
        target: DatabaseDirectory,
        lsn: Lsn,
    ) -> Result<()> {
        self.forget_created_relations(target);
        if let Some(coverage) = &self.coverage {
            // The copies are seeded like any other pages, if they become hot.
            coverage.remove_range(get_directory_range(target));
            self.relations
                .record_change(RelationChange::CreateDirectory { directory: target, copy_from: Some(source) });
            return Ok(());
        }
        if self.branch.is_replica() {
            return Err(Error::unavailable(format!("a replica gets the copy of {source} from the owner's manifest")));
        }
        self.write_batch()?;
        let (first, last) = get_directory_range(source).into_inner();
        let last_blocks = self.branch.find_last_blocks(KeyRange { first, last }, self.last_lsn).await?;
        let mut last_batch = WriteBatch::default();
        if self.relations.has_directory(target) {
            last_batch.delete_range(get_directory_range(target), lsn);
        }
        self.relations.record_change(RelationChange::CreateDirectory { directory: target, copy_from: Some(source) });
        self.relations.take_snapshot().add_to_batch(&mut last_batch, lsn);
        self.commands.take_snapshot().add_to_batch(&mut last_batch, lsn);
        if let Some(cluster) = &mut self.cluster {
            cluster.copy_directory(source, target).add_to_batch(&mut last_batch, lsn);
        }
        let (branch, filter, source_lsn) = (&self.branch, self.filter, self.last_lsn);
        // Stripes are spread evenly over the 2^32 hashes.
        let shard_fraction = (f64::from(filter.range.last - filter.range.first) + 1.0) / 2f64.powi(32);
        let page_count = last_blocks.values().map(|&block| f64::from(block) + 1.0).sum::<f64>() * shard_fraction;
        let mut source_keys = (last_blocks.into_iter())
            .flat_map(|(first_key, last_block)| (0..=last_block).map(move |block| Key { block, ..first_key }))
            .filter(move |key| filter.contains_page(key));
        let next_keys =
            move || Some(Vec::from_iter(source_keys.by_ref().take(COPY_BATCH_PAGES))).filter(|keys| !keys.is_empty());
        let copy_pages = move |keys: Vec<Key>| async move {
            // Absent pages cause no I/O, and a long run of them must not keep the thread or prevent a detachment.
            tokio::task::yield_now().await;
            let mut batch = WriteBatch::default();
            for (key, page) in keys.iter().zip(branch.read_values(&keys, source_lsn, ReadClass::Scan).await?) {
                let key = Key { tablespace: target.tablespace, database: target.database, ..*key };
                page.inspect(|page| batch.put_value(key, lsn, ValueKind::Image, &page.bytes));
            }
            Ok(batch)
        };
        // The keys of documents follow those of pages.
        let batches =
            stream::iter(std::iter::from_fn(next_keys)).then(copy_pages).chain(stream::iter([Ok(last_batch)]));
        branch.load_sorted_batches(lsn, page_count as u64 * PAGE_SIZE as u64, batches.boxed()).await
    }
}
