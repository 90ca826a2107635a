//! The agent's access to a server's unlogged files. All functions block.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::sync::Arc;

use branchline_compute_shared::{LocalFile, SharedServer, SizeKey};
use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, Page, RelationPath};
use branchline_types::{Fork, PAGE_SIZE, Result};

use crate::directory::ServerDirectory;

/// Its header is invalid, so PostgreSQL reports the page instead of reading it.
const INVALID_PAGE: Page = [0xFF; PAGE_SIZE];

#[derive(Clone)]
pub struct UnloggedFiles {
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
}

impl UnloggedFiles {
    /// Returns every segment of the unlogged relations, apart from their init forks, which are in storage.
    pub(super) fn list_paths(&self) -> Result<Vec<RelationPath>> {
        let paths = self.directory.list_relation_files()?;
        let is_init_fork = |path: &&RelationPath| path.file.fork == Fork::Init;
        let relations: HashSet<_> = paths.iter().filter(is_init_fork).map(|path| path.file.relation).collect();
        Ok(paths.into_iter().filter(|path| !is_init_fork(&path) && relations.contains(&path.file.relation)).collect())
    }

    /// Counts tables, indexes and sequences.
    pub fn count_relations(&self) -> Result<usize> {
        if self.shared.get_unlogged_state().get_list_version() == 0 {
            return Ok(0);
        }
        Ok(self.directory.list_relation_files()?.iter().filter(|path| path.file.fork == Fork::Init).count())
    }

    /// Returns `None` if the file was deleted.
    pub(super) fn count_blocks(&self, path: RelationPath) -> Result<Option<u32>> {
        let min_size = self.shared.get_min_file_size(SizeKey::for_relation(path))?;
        match self.directory.get_data_path().join(path.to_string()).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            metadata => {
                // The pages that a shortened file has lost fail their checksums.
                let size = metadata?.len().max(min_size);
                Ok(Some((size / PAGE_SIZE as u64).min(BLOCKS_PER_SEGMENT_FILE.into()) as u32))
            }
        }
    }

    /// A corrupt page becomes `INVALID_PAGE`: it stays an error on the next server, and the other pages still get there.
    pub(super) fn read_pages(&self, path: RelationPath, blocks: &[u32]) -> Result<Vec<Page>> {
        let local_file = LocalFile::for_unlogged_relation(path);
        let mut pages = vec![[0; PAGE_SIZE]; blocks.len()];
        // A file that holds only zeros can still be a placeholder, which cannot be opened for reading.
        let file = std::cell::LazyCell::new(|| self.directory.open_file(&path.to_string()));
        for (&block, page) in blocks.iter().zip(&mut pages) {
            if self.shared.list_page_checksums(local_file, block..block + 1)? == [0] {
                continue;
            }
            let is_intact = match &*file {
                Ok(file) => self.shared.read_local_page(local_file, file.as_fd(), block, page)?,
                Err(_) if self.count_blocks(path)?.is_none() => false,
                Err(error) => return Err(error.clone()),
            };
            if !is_intact {
                *page = INVALID_PAGE;
                if self.count_blocks(path)? > Some(block) {
                    tracing::error!(%path, block, "a page of an unlogged relation fails its checksum");
                }
            }
        }
        Ok(pages)
    }
}
