//! Ranking of pages by use.
//!
//! The hottest pages stay in `shared_buffers`, are never read again, and so look cold to the page cache. A backend
//! therefore lists the buffers in a file on request: for each, the five words of its key and its usage count. A CRC
//! of the list follows.

use std::cmp::Reverse;
use std::io::Read;
use std::path::Path;
use std::{fs, io};

use branchline_postgres_format::compute_crc32c;
use branchline_types::{Key, Result, ResultExt};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::cache::{KeyWords, MAX_USAGE, decode_key, encode_key};
use crate::SharedServer;

const BUFFER_LIST_NAME: &str = "buffers";
/// A fork stays in `shared_buffers` if at most one of this many pages does not.
const UNBUFFERED_DIVISOR: usize = 8;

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
    fn compute_score(&self) -> u32 {
        if self.usage_count > 1 { self.usage_count.saturating_add(MAX_USAGE.into()) } else { self.usage_count + 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HotPage {
    pub key: Key,
    /// Zero if read-only endpoints do not use the page's fork. It grows with the logarithm of their reads of the page.
    pub read_level: u8,
}

struct PageUsage {
    key: Key,
    score: u32,
    read_count: u8,
}

impl PageUsage {
    /// Zero unless the page was used repeatedly in `shared_buffers`.
    fn get_buffer_usage(&self) -> u32 {
        self.score.saturating_sub(MAX_USAGE.into())
    }
}

/// Returns each page of one relation fork with its score.
///
/// Most pages have too few reads to predict the next one, so a fork that read-only endpoints use ranks as a whole above
/// those that they do not. Hits in `shared_buffers` have no known endpoint, so a fork that stays there counts as used.
fn rank_fork(pages: &[PageUsage]) -> impl Iterator<Item = (u32, HotPage)> {
    let unbuffered_count = pages.iter().filter(|page| page.get_buffer_usage() == 0).count();
    let is_read = pages.iter().any(|page| page.read_count > 0) || unbuffered_count <= pages.len() / UNBUFFERED_DIVISOR;
    pages.iter().map(move |page| {
        let use_count = page.get_buffer_usage().saturating_add(page.read_count.into());
        let read_level = if is_read { 1 + (u32::BITS - use_count.leading_zeros()) as u8 } else { 0 };
        (page.score, HotPage { key: page.key, read_level })
    })
}

impl SharedServer {
    pub fn save_buffer_list(&self, buffers: &[BufferedPage]) -> Result<()> {
        let temporary_path = self.directory.join(format!("{BUFFER_LIST_NAME}.{}", std::process::id()));
        let crc = compute_crc32c(buffers.as_bytes());
        fs::write(&temporary_path, [buffers.as_bytes(), crc.as_bytes()].concat())
            .and_then(|()| fs::rename(&temporary_path, self.directory.join(BUFFER_LIST_NAME)))
            .add_context(|| "saving the list of buffers")
    }

    /// Returns pages hottest first, and in key order within one rank. It includes `shared_buffers` as of the last
    /// [`LIST_BUFFERS_SQL`](crate::LIST_BUFFERS_SQL).
    pub fn list_hot_pages(&self, max_page_count: usize) -> Result<Vec<HotPage>> {
        let buffer_list = match read_without_symlinks(&self.directory.join(BUFFER_LIST_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.add_context(|| "reading the list of buffers")?,
        };
        // The list only improves the ranking, so a corrupt one is ignored.
        let buffer_list = match buffer_list.split_last_chunk() {
            Some((list, crc)) if compute_crc32c(list) == u32::from_ne_bytes(*crc) => list,
            _ => &[],
        };
        let mut pages: Vec<_> = (buffer_list.chunks_exact(size_of::<BufferedPage>()))
            .map(|bytes| BufferedPage::read_from_bytes(bytes).expect("the chunk has the size of the type"))
            .map(|buffer| PageUsage { key: decode_key(buffer.key), score: buffer.compute_score(), read_count: 0 })
            .collect();
        self.visit_usages(|key, usage, read_count| pages.push(PageUsage { key, score: usage.into(), read_count }))?;
        pages.sort_unstable_by_key(|page| (page.key, Reverse(page.score)));
        pages.dedup_by(|next, kept| {
            if next.key == kept.key {
                kept.read_count = kept.read_count.max(next.read_count);
            }
            next.key == kept.key
        });
        let forks = pages.chunk_by(|left, right| left.key.get_relation_fork() == right.key.get_relation_fork());
        let mut pages: Vec<_> = forks.flat_map(rank_fork).collect();
        pages.sort_by_key(|(score, _)| Reverse(*score));
        Ok(pages.into_iter().map(|(_, page)| page).take(max_page_count).collect())
    }
}
