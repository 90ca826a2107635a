//! The latest version of some relations, in memory.

use std::collections::BTreeMap;

use branchline_postgres_format::{DatabaseDirectory, Event, Page, Record};
use branchline_types::{Fork, Key, PAGE_SIZE, RelationFork, RelationId, Result};

use crate::{ChangeKind, RecordSplitter, apply_delta};

const ZERO_PAGE: Page = [0; PAGE_SIZE];

#[derive(Clone, Default)]
struct ForkPages {
    block_count: u32,
    /// Absent blocks below `block_count` are zero.
    pages: BTreeMap<u32, Box<Page>>,
}

impl ForkPages {
    fn get_page_mut(&mut self, block: u32) -> &mut Page {
        self.block_count = self.block_count.max(block + 1);
        self.pages.entry(block).or_insert_with(|| Box::new(ZERO_PAGE))
    }
}

/// Follows WAL for the relations that it was given and those that the WAL creates, and ignores all others.
#[derive(Default)]
pub struct RelationSet {
    /// The arrays are indexed by fork number.
    relations: BTreeMap<RelationId, [ForkPages; Fork::ALL.len()]>,
    splitter: RecordSplitter,
}

impl RelationSet {
    /// Adds the relation if it is new, and sets the fork's blocks from `first_block` on.
    pub fn load_pages(&mut self, file: RelationFork, first_block: u32, pages: &[Page]) {
        let fork = &mut self.relations.entry(file.relation).or_default()[file.fork as usize];
        (first_block..).zip(pages).for_each(|(block, page)| *fork.get_page_mut(block) = *page);
    }

    pub fn get_page(&self, key: &Key) -> Option<&Page> {
        let file = key.get_relation_fork()?;
        let fork = &self.relations.get(&file.relation)?[file.fork as usize];
        (key.block < fork.block_count).then(|| fork.pages.get(&key.block).map_or(&ZERO_PAGE, |page| page))
    }

    /// Yields every fork that is not empty, with its block count.
    pub fn iterate_forks(&self) -> impl Iterator<Item = (RelationFork, u32)> {
        let forks = self.relations.iter().flat_map(|(&relation, forks)| {
            Fork::ALL.map(|fork| (RelationFork { relation, fork }, forks[fork as usize].block_count))
        });
        forks.filter(|&(_, block_count)| block_count > 0)
    }

    pub fn apply_record(&mut self, record: &Record) -> Result<()> {
        let relations = &mut self.relations;
        self.splitter.split_record(
            record,
            |_| true,
            |change| {
                let file = change.key.get_relation_fork().expect("a page change has a valid fork");
                let Some(forks) = relations.get_mut(&file.relation) else { return Ok(()) };
                let fork = &mut forks[file.fork as usize];
                if change.key.block >= fork.block_count && !change.extends_fork {
                    return Ok(());
                }
                let page = fork.get_page_mut(change.key.block);
                if change.kind == ChangeKind::Image {
                    page.copy_from_slice(change.bytes);
                    return Ok(());
                }
                apply_delta(page, &change.key, record.end_lsn, change.bytes)
            },
        )?;
        self.apply_event(record.decode_event()?);
        Ok(())
    }

    fn apply_event(&mut self, event: Event) {
        match event {
            Event::CreateFork(file) => self.load_pages(file, 0, &[]),
            Event::TruncateRelation(truncation) => {
                for (fork, contents) in
                    Fork::ALL.into_iter().zip(self.relations.get_mut(&truncation.relation).into_iter().flatten())
                {
                    contents.block_count =
                        contents.block_count.min(truncation.get_block_limit(fork).unwrap_or(u32::MAX));
                    contents.pages.split_off(&contents.block_count);
                }
            }
            Event::Completion(completion) => {
                completion.dropped_relations.iter().for_each(|relation| drop(self.relations.remove(&relation)));
            }
            Event::CreateDatabase {
                directory: DatabaseDirectory { tablespace, database },
                copy_from: Some(source),
            } => {
                let originals = self.relations.iter().filter(|(relation, _)| source == (**relation).into());
                let copies: Vec<_> = originals
                    .map(|(relation, forks)| (RelationId { tablespace, database, ..*relation }, forks.clone()))
                    .collect();
                self.relations.extend(copies);
            }
            Event::DropDatabase { database, tablespaces } => self.relations.retain(|relation, _| {
                relation.database != database || tablespaces.iter().all(|tablespace| tablespace != relation.tablespace)
            }),
            _ => {}
        }
    }
}
