//! Lists the source's files, and divides its relations into chunks.
//!
//! Any listing after the start of the backup is sufficient, because the WAL has every later file and page.

use std::collections::{BTreeMap, HashSet};

use branchline_page_protocol::is_stored_file;
use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, CONTROL_FILE_PATH, RelationPath};
use branchline_types::{Error, Fork, PAGE_SIZE, RelationFork, Result};

use crate::connection::{SourceConnection, parse_column};

/// One request reads this many pages.
pub const CHUNK_BLOCKS: u32 = 256;
/// A bulk write, such as an index build, logs up to this many pages before it appends them to the file.
const MAX_PENDING_BLOCKS: u64 = 32;
/// It omits `postgresql.auto.conf`, whose paths, archiving and replication describe the source's machine.
const FILES_QUERY: &str = r#"WITH directories (directory) AS (
        SELECT unnest('{global,pg_commit_ts,pg_logical,pg_multixact/members,pg_multixact/offsets,pg_twophase,pg_xact}'::text[])
        UNION ALL SELECT 'base/' || name FROM pg_ls_dir('base') name WHERE name ~ '^[0-9]+$'
    ), paths (path) AS (
        SELECT directory || '/' || name FROM directories, pg_ls_dir(directory, true, false) name
        WHERE name COLLATE "C" ~ '^[[:alnum:]_.]+$' UNION ALL SELECT 'PG_VERSION'
    ) SELECT path, size FROM paths, pg_stat_file(path, true) WHERE NOT isdir"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub file: RelationFork,
    pub first_block: u32,
    /// Its size at the time of the listing.
    pub byte_count: u64,
}

pub struct Listing {
    /// The files that storage keeps, apart from relations and the control file.
    pub other_paths: Vec<String>,
    /// In bytes, by fork and segment number.
    segment_sizes: BTreeMap<(RelationFork, u32), u64>,
    pub unlogged_relation_count: u64,
}

impl Listing {
    pub async fn fetch(connection: &mut SourceConnection) -> Result<Self> {
        let query = "SELECT name FROM pg_ls_dir('pg_tblspc') name WHERE name ~ '^[0-9]+$'";
        if !connection.run_command(query).await?.is_empty() {
            return Err(Error::refused("the source has a tablespace, which cannot be imported"));
        }
        let rows = connection.run_command(FILES_QUERY).await?;
        let files = rows.iter().map(|row| Ok((parse_column(Some(row), 0)?, parse_column(Some(row), 1)?)));
        Ok(Self::from_files(files.collect::<Result<_>>()?))
    }

    fn from_files(files: Vec<(String, u64)>) -> Self {
        let (mut other_paths, mut segment_sizes) = (Vec::new(), BTreeMap::new());
        for (path, byte_count) in files {
            if let Some(RelationPath { file, segment }) = RelationPath::parse(path.as_bytes()) {
                segment_sizes.insert((file, segment), byte_count);
            } else if is_stored_file(&path) && path != CONTROL_FILE_PATH {
                other_paths.push(path);
            }
        }
        let init_forks = segment_sizes.keys().filter(|(file, _)| file.fork == Fork::Init);
        let unlogged_relations: HashSet<_> = init_forks.map(|(file, _)| file.relation).collect();
        segment_sizes.retain(|(file, _), _| file.fork == Fork::Init || !unlogged_relations.contains(&file.relation));
        Self { other_paths, segment_sizes, unlogged_relation_count: unlogged_relations.len() as u64 }
    }

    /// Yields them in the order of their keys, so one position describes a checkpoint, and layers do not overlap.
    pub fn iterate_chunks(&self) -> impl Iterator<Item = Chunk> + Send + use<> {
        const CHUNK_BYTES: u64 = CHUNK_BLOCKS as u64 * PAGE_SIZE as u64;
        self.segment_sizes.clone().into_iter().flat_map(|((file, segment), file_bytes)| {
            let block_count = (file_bytes / PAGE_SIZE as u64 + MAX_PENDING_BLOCKS).min(BLOCKS_PER_SEGMENT_FILE.into());
            (0..block_count as u32).step_by(CHUNK_BLOCKS as usize).map(move |block| Chunk {
                file,
                first_block: segment * BLOCKS_PER_SEGMENT_FILE + block,
                byte_count: file_bytes.saturating_sub(u64::from(block) * PAGE_SIZE as u64).min(CHUNK_BYTES),
            })
        })
    }
}

#[test]
fn listing_orders_segments_and_omits_unlogged_and_temporary_data() {
    let files = [
        ("base/5/20.1", 8192),
        ("base/5/20", 1 << 30),
        ("base/5/100", 8192),
        ("base/5/100_init", 0),
        ("base/5/t3_7", 8192),
        ("base/5/pg_internal.init", 9),
        ("pg_xact/0000", 8192),
    ];
    let listing = Listing::from_files(files.map(|(path, byte_count)| (path.to_owned(), byte_count)).into());
    let describe_chunk =
        |chunk: Chunk| (chunk.file.relation.number, chunk.file.fork, chunk.first_block, chunk.byte_count);
    let mut expected: Vec<_> = (0..512).map(|index| (20, Fork::Main, index * 256, 2 << 20)).collect();
    expected.extend([(20, Fork::Main, 131_072, 8192), (100, Fork::Init, 0, 0)]);
    assert_eq!(Vec::from_iter(listing.iterate_chunks().map(describe_chunk)), expected);
    assert_eq!((listing.other_paths, listing.unlogged_relation_count), (vec!["pg_xact/0000".to_owned()], 1));
}
