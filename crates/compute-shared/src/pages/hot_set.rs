//! Ranking of pages by use.
//!
//! The hottest pages stay in `shared_buffers`, are never read again, and so look cold to the page cache. A backend
//! therefore lists the buffers in a file on request: a [`BufferedPage`] for each, and then a CRC of the list.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;
use std::{fs, io};

use branchline_postgres_format::{Packed, Page, PageHeader, compute_crc32c};
use branchline_types::{Fork, Key, PAGE_SIZE, RelationFork, Result, ResultExt};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::cache::{KeyWords, MAX_USAGE, decode_key, encode_key};
use super::local_state::{BTREE_SPECIAL_OFFSET, MAX_BTREE_CYCLE_ID};
use crate::SharedServer;

const BUFFER_LIST_NAME: &str = "buffers";
/// A fork stays in `shared_buffers` if at most one of this many pages does not.
const UNBUFFERED_DIVISOR: usize = 8;
/// PostgreSQL's `BM_MAX_USAGE_COUNT`.
const MAX_BUFFER_USAGE: u8 = 5;
/// Both exceed those of any other page.
const INNER_PAGE_SCORE: u8 = MAX_USAGE + MAX_BUFFER_USAGE + 1;
const INNER_PAGE_READ_LEVEL: u8 = 11;
const BTREE_LEVEL_OFFSET: usize = BTREE_SPECIAL_OFFSET + 8;

/// Returns true for a B-tree's metapage and its pages above the leaves, and for a visibility map's pages. Reads of
/// hundreds of other pages depend on each, and a read's misses are sequential round trips.
pub(super) fn is_inner_page(key: &Key, page: &Page) -> bool {
    let is_btree =
        page.get_special() == BTREE_SPECIAL_OFFSET && u16::unpack(&page[PAGE_SIZE - 2..]) <= MAX_BTREE_CYCLE_ID;
    key.fork == Fork::VisibilityMap as u8
        || is_btree && (key.block == 0 || u32::unpack(&page[BTREE_LEVEL_OFFSET..]) > 0)
}

/// The agent may be root, and the PostgreSQL user can replace any file of its server.
fn read_without_symlinks(path: &Path) -> io::Result<Vec<u8>> {
    let file = openat2(CWD, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::NO_SYMLINKS)?;
    let mut contents = Vec::new();
    fs::File::from(file).read_to_end(&mut contents).map(|_| contents)
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct BufferedPage {
    key: KeyWords,
    usage_count: u32,
}

impl BufferedPage {
    pub fn new(key: &Key, usage_count: u32) -> Self {
        Self { key: encode_key(key), usage_count }
    }

    /// A buffer that was used once ranks with a page that the cache served once, and any other above all cached pages.
    fn compute_score(&self) -> u8 {
        let usage_count = u8::try_from(self.usage_count).unwrap_or(u8::MAX);
        if usage_count > 1 { usage_count.saturating_add(MAX_USAGE) } else { usage_count + 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HotPage {
    pub key: Key,
    /// Zero if read-only endpoints do not use the page's fork. It grows with the logarithm of their reads of the page.
    pub read_level: u8,
}

struct PageUsage {
    block: u32,
    score: u8,
    read_count: u8,
    read_level: u8,
    is_inner: bool,
}

impl PageUsage {
    fn get_rank_score(&self) -> u8 {
        if self.is_inner { INNER_PAGE_SCORE } else { self.score }
    }

    /// Zero unless the page was used repeatedly in `shared_buffers`.
    fn get_buffer_usage(&self) -> u32 {
        self.score.saturating_sub(MAX_USAGE).into()
    }
}

/// Sorts the pages of one relation fork by block, merges their duplicates and sets their `read_level`.
///
/// Most pages have too few reads to predict the next one, so a fork that read-only endpoints use ranks as a whole above
/// those that they do not. Hits in `shared_buffers` have no known endpoint, so a fork that stays there counts as used.
fn rank_fork(pages: &mut Vec<PageUsage>) {
    pages.sort_unstable_by_key(|page| page.block);
    pages.dedup_by(|next, kept| {
        if next.block == kept.block {
            kept.score = kept.score.max(next.score);
            kept.read_count = kept.read_count.max(next.read_count);
            kept.is_inner |= next.is_inner;
        }
        next.block == kept.block
    });
    let unbuffered_count = pages.iter().filter(|page| page.get_buffer_usage() == 0).count();
    if pages.iter().any(|page| page.read_count > 0) || unbuffered_count <= pages.len() / UNBUFFERED_DIVISOR {
        for page in pages {
            let use_count = page.get_buffer_usage() + u32::from(page.read_count);
            let use_level = 1 + (u32::BITS - use_count.leading_zeros()) as u8;
            page.read_level = if page.is_inner { INNER_PAGE_READ_LEVEL } else { use_level };
        }
    }
}

/// A server's pages with their use. A serving primary builds one every few seconds, so it takes only 8 bytes for each
/// page: on a virtual machine, freeing 100 MB can stop the network for 30 ms (journal/swap-stalls.md).
#[derive(Default)]
pub struct PageRanking {
    /// Each list is sorted by block.
    forks: BTreeMap<RelationFork, Vec<PageUsage>>,
}

impl PageRanking {
    fn add_page(&mut self, key: Key, score: u8, read_count: u8, is_inner: bool) {
        if let Some(fork) = key.get_relation_fork() {
            let usage = PageUsage { block: key.block, score, read_count, read_level: 0, is_inner };
            self.forks.entry(fork).or_default().push(usage);
        }
    }

    pub fn get_page_count(&self) -> usize {
        self.forks.values().map(Vec::len).sum()
    }

    pub fn has_page(&self, key: &Key) -> bool {
        let pages = key.get_relation_fork().and_then(|fork| self.forks.get(&fork));
        pages.is_some_and(|pages| pages.binary_search_by_key(&key.block, |page| page.block).is_ok())
    }

    /// Counts the pages that `previous` lacks, or that read-only endpoints have begun or ceased to use since.
    pub fn count_new_pages(&self, previous: &Self) -> usize {
        let count_in_fork = |(fork, pages): (_, &Vec<PageUsage>)| {
            let mut previous_pages = previous.forks.get(fork).into_iter().flatten().peekable();
            let is_new = |page: &&PageUsage| {
                while previous_pages.next_if(|old| old.block < page.block).is_some() {}
                previous_pages
                    .peek()
                    .is_none_or(|old| (old.block, old.read_level > 1) != (page.block, page.read_level > 1))
            };
            pages.iter().filter(is_new).count()
        };
        self.forks.iter().map(count_in_fork).sum()
    }

    /// Yields the pages hottest first, and in key order within one score. There are about a dozen scores.
    pub fn iterate_pages(&self) -> impl Iterator<Item = HotPage> {
        let max_score = self.forks.values().flatten().map(PageUsage::get_rank_score).max().unwrap_or(0);
        (0..=max_score).rev().flat_map(|score| {
            self.forks.iter().flat_map(move |(fork, pages)| {
                let pages = pages.iter().filter(move |page| page.get_rank_score() == score);
                pages.map(|page| HotPage { key: Key::for_page(*fork, page.block), read_level: page.read_level })
            })
        })
    }
}

impl SharedServer {
    pub fn save_buffer_list(&self, buffers: &[BufferedPage]) -> Result<()> {
        let temporary_path = self.directory.join(format!("{BUFFER_LIST_NAME}.{}", std::process::id()));
        let crc = compute_crc32c(buffers.as_bytes());
        fs::write(&temporary_path, [buffers.as_bytes(), crc.as_bytes()].concat())
            .and_then(|()| fs::rename(&temporary_path, self.directory.join(BUFFER_LIST_NAME)))
            .add_context(|| "saving the list of buffers")
    }

    /// The result includes `shared_buffers` as of the last [`LIST_BUFFERS_SQL`](crate::LIST_BUFFERS_SQL).
    pub fn rank_pages(&self) -> Result<PageRanking> {
        let buffer_list = match read_without_symlinks(&self.directory.join(BUFFER_LIST_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.add_context(|| "reading the list of buffers")?,
        };
        // The list only improves the ranking, so a corrupt one is ignored.
        let buffer_list = match buffer_list.split_last_chunk() {
            Some((list, crc)) if compute_crc32c(list) == u32::from_ne_bytes(*crc) => list,
            _ => &[],
        };
        let mut ranking = PageRanking::default();
        for bytes in buffer_list.chunks_exact(size_of::<BufferedPage>()) {
            let buffer = BufferedPage::read_from_bytes(bytes).expect("the chunk has the size of the type");
            ranking.add_page(decode_key(buffer.key), buffer.compute_score(), 0, false);
        }
        self.visit_usages(|key, usage, read_count, is_inner| ranking.add_page(key, usage, read_count, is_inner))?;
        ranking.forks.values_mut().for_each(rank_fork);
        Ok(ranking)
    }
}
