//! Relation files that have no placeholder until something needs it.
//!
//! A database of 40 TB has at least 40,000 relation files. Creating them would take seconds, and every start and
//! promotion would list them. So a table in shared memory lists the forks that existed at the server's start, and each
//! passes through these stages:
//!
//! |Stage|Placeholders|Next stage at|
//! |---|---|---|
//! |[`VIRTUAL`]|None|The first use of any of the fork's paths|
//! |[`HAS_OUTER_SEGMENTS`]|The first and last segment. One shared placeholder of 1 GB stands in for all others|A truncation, a removal or a directory listing, which visit every segment anyway|
//! |[`MATERIALIZED`]|All|Never, so a removed file stays removed|

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, DatabaseDirectory, RelationPath};
use branchline_types::{Fork, RelationFork, RelationId, Result};
use zerocopy::FromBytes;

use crate::sync::Lock;
use crate::{SharedServer, SizeKey};

const FULL_SEGMENT_NAME: &str = "full-segment";

const VIRTUAL: u32 = 0;
const HAS_OUTER_SEGMENTS: u32 = 1;
const MATERIALIZED: u32 = 2;

type ForkWords = [u32; 4];

fn encode_fork(RelationFork { relation, fork }: RelationFork) -> ForkWords {
    [relation.tablespace, relation.database, relation.number, fork as u32]
}

/// The table is sorted by `file`. Only `stage` changes after the server's start, under `lock`.
#[derive(FromBytes)]
pub(crate) struct VirtualFork {
    file: [AtomicU32; 4],
    block_count: AtomicU32,
    stage: AtomicU32,
    lock: Lock,
}

impl VirtualFork {
    fn get_words(&self) -> ForkWords {
        self.file.each_ref().map(|word| word.load(Relaxed))
    }

    fn get_last_segment(&self) -> u32 {
        self.block_count.load(Relaxed).saturating_sub(1) / BLOCKS_PER_SEGMENT_FILE
    }

    fn create_segment(&self, server: &SharedServer, segment: u32) -> Result<()> {
        let [tablespace, database, number, fork] = self.get_words();
        let fork = Fork::from_number(fork as u8).expect("the table holds valid fork numbers");
        let file = RelationFork { relation: RelationId { tablespace, database, number }, fork };
        let remaining_block_count = self.block_count.load(Relaxed) - segment * BLOCKS_PER_SEGMENT_FILE;
        let (path, page_count) = (RelationPath { file, segment }, remaining_block_count.min(BLOCKS_PER_SEGMENT_FILE));
        server.create_placeholder(Path::new(&path.to_string()), SizeKey::for_relation(path), page_count)
    }
}

/// Placeholders are created relative to the working directory.
impl SharedServer {
    pub(crate) fn initialize_virtual_forks(&self, mut forks: Vec<(RelationFork, u32)>) -> Result<()> {
        forks.sort_unstable_by_key(|(file, _)| encode_fork(*file));
        for (entry, (file, block_count)) in self.get_virtual_forks().iter().zip(forks) {
            entry.file.iter().zip(encode_fork(file)).for_each(|(word, value)| word.store(value, Relaxed));
            entry.block_count.store(block_count, Relaxed);
        }
        if self.get_virtual_forks().iter().all(|fork| fork.get_last_segment() < 2) {
            return Ok(());
        }
        let path = self.directory.join(FULL_SEGMENT_NAME);
        self.create_placeholder(&path, SizeKey::for_virtual_segment(), BLOCKS_PER_SEGMENT_FILE)
    }

    fn find_virtual_fork(&self, file: RelationFork) -> Option<&VirtualFork> {
        let forks = self.get_virtual_forks();
        Some(&forks[forks.binary_search_by_key(&encode_fork(file), VirtualFork::get_words).ok()?])
    }

    /// A failure leaves the fork in its stage, and the next call repeats the step.
    fn advance_stage(&self, fork: &VirtualFork, target_stage: u32) -> Result<()> {
        if fork.stage.load(Acquire) >= target_stage {
            return Ok(());
        }
        let _guard = fork.lock.acquire_guard(&self.get_header().closed)?;
        let last_segment = fork.get_last_segment();
        if fork.stage.load(Relaxed) == VIRTUAL {
            fork.create_segment(self, 0)?;
            if last_segment > 0 {
                fork.create_segment(self, last_segment)?;
            }
            fork.stage.store(HAS_OUTER_SEGMENTS, Release);
        }
        if fork.stage.load(Relaxed) < target_stage {
            (1..last_segment).try_for_each(|segment| fork.create_segment(self, segment))?;
            fork.stage.store(MATERIALIZED, Release);
        }
        Ok(())
    }

    /// Returns the placeholder that stands in for `path`, if that segment stays virtual. Otherwise a later look-up of
    /// `path` itself gives the right answer.
    pub fn resolve_relation_path(&self, path: RelationPath) -> Result<Option<PathBuf>> {
        let Some(fork) = self.find_virtual_fork(path.file) else { return Ok(None) };
        self.advance_stage(fork, HAS_OUTER_SEGMENTS)?;
        let is_virtual =
            (1..fork.get_last_segment()).contains(&path.segment) && fork.stage.load(Acquire) < MATERIALIZED;
        Ok(is_virtual.then(|| self.directory.join(FULL_SEGMENT_NAME)))
    }

    pub fn materialize_fork(&self, file: RelationFork) -> Result<()> {
        self.find_virtual_fork(file).map_or(Ok(()), |fork| self.advance_stage(fork, MATERIALIZED))
    }

    pub fn materialize_directory(&self, DatabaseDirectory { tablespace, database }: DatabaseDirectory) -> Result<()> {
        let forks = self.get_virtual_forks();
        let first_index = forks.partition_point(|fork| fork.get_words() < [tablespace, database, 0, 0]);
        (forks[first_index..].iter())
            .take_while(|fork| fork.get_words().starts_with(&[tablespace, database]))
            .try_for_each(|fork| self.advance_stage(fork, MATERIALIZED))
    }
}
