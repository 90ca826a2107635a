//! The replacement's side of a swap. The shim installs the staged files at the promotion (`shim/src/files/staging.rs`).
//!
//! Their checksums are recorded under their final paths, at which a standby has no file.

use std::collections::{BTreeSet, HashMap};
use std::io::{IoSlice, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};

use base64::prelude::{BASE64_STANDARD, Engine};
use branchline_compute_shared::{DiskReserve, LocalFile, STAGING_DIRECTORY, format_staged_name};
use branchline_postgres_format::{Page, RelationPath};
use branchline_rpc::calls::unlogged::{CopyRound, StageUnloggedPages};
use branchline_types::{BranchId, Error, PAGE_SIZE, Result};
use parking_lot::Mutex;
use rustix::fs::AtFlags;

use super::files::UnloggedFiles;
use crate::blocking::run_blocking;

const COMPRESSION_LEVEL: i32 = -1;

/// Returns the value of [`StageUnloggedPages::pages`].
pub(super) fn encode_pages(pages: &[Page]) -> Result<String> {
    let mut encoder = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    encoder.write_all(pages.as_flattened())?;
    Ok(BASE64_STANDARD.encode(encoder.finish()?))
}

fn decode_pages(text: &str) -> Result<Vec<u8>> {
    zstd::decode_all(&BASE64_STANDARD.decode(text).map_err(Error::corruption)?[..]).map_err(Error::corruption)
}

/// The host's servers, by branch and postmaster.
#[derive(Default)]
pub struct StagingRegistry(Mutex<HashMap<(BranchId, u32), Weak<Staging>>>);

impl StagingRegistry {
    /// The server accepts pages while the result lives, until it is promoted.
    pub fn register_server(&self, pid: u32, files: UnloggedFiles) -> Result<Arc<Staging>> {
        let branch = files.shared.get_routing()?.branch;
        let staging = Arc::new(Staging { files, contents: Mutex::default() });
        let mut servers = self.0.lock();
        servers.retain(|_, staging| staging.strong_count() > 0);
        servers.insert((branch, pid), Arc::downgrade(&staging));
        Ok(staging)
    }

    pub async fn stage_pages(&self, call: StageUnloggedPages) -> Result<()> {
        let staging = self.0.lock().get(&(call.branch, call.pid)).and_then(Weak::upgrade);
        let staging = staging.ok_or_else(|| Error::unavailable(format!("no replacement has pid={}", call.pid)))?;
        run_blocking(move || staging.apply_batch(&call)).await
    }
}

#[derive(Default)]
struct StagedContents {
    latest_round: CopyRound,
    paths: BTreeSet<RelationPath>,
}

pub struct Staging {
    files: UnloggedFiles,
    contents: Mutex<StagedContents>,
}

impl Staging {
    fn apply_batch(&self, call: &StageUnloggedPages) -> Result<()> {
        let bytes = decode_pages(&call.pages)?;
        let mut pages = bytes.chunks_exact(PAGE_SIZE);
        let mut contents = self.contents.lock();
        if call.round < contents.latest_round || self.files.shared.is_primary() {
            return Err(Error::fenced(format!("{:?} has been superseded", call.round)));
        }
        if call.round.source_start_lsn != contents.latest_round.source_start_lsn {
            contents.paths.iter().try_for_each(|path| self.delete_file(*path))?;
            contents.paths.clear();
        }
        contents.latest_round = call.round;
        self.files.shared.get_unlogged_state().advance_lsn_bound(call.lsn_bound);
        for change in &call.files {
            let path = RelationPath::parse(change.path.as_bytes())
                .ok_or_else(|| Error::invalid_input(format!("{:?} is not a relation file", change.path)))?;
            let Some(block_count) = change.block_count else {
                self.delete_file(path)?;
                contents.paths.remove(&path);
                continue;
            };
            contents.paths.insert(path);
            let file = self.resize_file(path, block_count)?;
            let byte_count = (change.changed_blocks.len() * PAGE_SIZE) as u64;
            if byte_count > 0
                && !DiskReserve::Whole.has_space(file.as_fd(), byte_count).map_err(std::io::Error::from)?
            {
                return Err(Error::refused("the replacement's disk has no space for the unlogged relations"));
            }
            let local_file = LocalFile::for_unlogged_relation(path);
            for &block in &change.changed_blocks {
                let page = (pages.next().filter(|_| block < block_count))
                    .ok_or_else(|| Error::invalid_input(format!("the batch has no valid block {block} of {path}")))?;
                let offset = u64::from(block) * PAGE_SIZE as u64;
                self.files.shared.write_local_pages(local_file, file.as_fd(), &[IoSlice::new(page)], offset)?;
            }
        }
        Ok(())
    }

    /// Creates the file if it is missing.
    fn resize_file(&self, path: RelationPath, block_count: u32) -> Result<std::fs::File> {
        let file =
            self.files.directory.open_for_update(&format!("{STAGING_DIRECTORY}/{}", format_staged_name(path)))?;
        let old_size = file.metadata()?.len();
        let new_size = u64::from(block_count) * PAGE_SIZE as u64;
        if new_size != old_size {
            let set_size = || rustix::fs::ftruncate(&file, new_size);
            self.files.shared.shrink_local_file(
                LocalFile::for_unlogged_relation(path),
                new_size..old_size,
                set_size,
            )?;
        }
        Ok(file)
    }

    fn delete_file(&self, path: RelationPath) -> Result<()> {
        self.resize_file(path, 0)?;
        let directory = self.files.directory.open_file(STAGING_DIRECTORY)?;
        Ok(rustix::fs::unlinkat(directory, format_staged_name(path), AtFlags::empty()).map_err(std::io::Error::from)?)
    }
}
