//! Segment files that have no placeholder until something needs their directory entries.
//!
//! A fork of 40 TB has 40,000 segment files, and creating them would take seconds. All but the first and the last
//! are full, so they are *virtual*: opening or measuring one uses a single shared placeholder of 1 GB. The real
//! placeholders are created before a truncation or a directory listing, which take time in proportion to them anyway.
//!
//! `virtual/TABLESPACE.DATABASE/RELATION.FORK` in the shared directory marks a fork whose segments from 1 up to the
//! marker's size are virtual. The marker is removed only after all of them exist.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use branchline_postgres_format::{BLOCKS_PER_SEGMENT_FILE, DatabaseDirectory, RelationPath};
use branchline_types::{Error, Fork, RelationFork, RelationId, Result, ResultExt};

use crate::SharedServer;
use crate::placeholder::{create_placeholder, lock_file};

const FULL_SEGMENT_NAME: &str = "full-segment";

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl SharedServer {
    fn get_marker_directory(&self, DatabaseDirectory { tablespace, database }: DatabaseDirectory) -> PathBuf {
        self.directory.join(format!("virtual/{tablespace}.{database}"))
    }

    fn get_marker_path(&self, RelationFork { relation, fork }: RelationFork) -> PathBuf {
        self.get_marker_directory(relation.into()).join(format!("{}.{}", relation.number, fork as u8))
    }

    /// Makes the segments from 1 to `last_segment` virtual.
    pub(crate) fn create_virtual_segments(&self, file: RelationFork, last_segment: u32) -> Result<()> {
        let full_segment_path = self.directory.join(FULL_SEGMENT_NAME);
        if !full_segment_path.exists() {
            create_placeholder(&full_segment_path, BLOCKS_PER_SEGMENT_FILE)?;
        }
        let marker_path = self.get_marker_path(file);
        fs::create_dir_all(self.get_marker_directory(file.relation.into()))
            .and_then(|()| File::create_new(&marker_path)?.set_len(last_segment.into()))
            .add_context(|| format!("creating {}", marker_path.display()))
    }

    /// Returns the placeholder that stands in for `path`, if that segment is virtual. Otherwise a later look-up of
    /// `path` itself gives the right answer.
    pub fn find_virtual_segment(&self, path: RelationPath) -> Result<Option<PathBuf>> {
        if path.segment == 0 {
            return Ok(None);
        }
        let marker = ignore_absence(fs::metadata(self.get_marker_path(path.file))).add_context(|| path)?;
        Ok(marker
            .filter(|marker| u64::from(path.segment) <= marker.len())
            .map(|_| self.directory.join(FULL_SEGMENT_NAME)))
    }

    /// Creates the placeholders of the fork's virtual segments, relative to the working directory.
    pub fn materialize_fork(&self, file: RelationFork) -> Result<()> {
        let marker_path = self.get_marker_path(file);
        let create_segments = || -> Result<()> {
            let Some(marker) = ignore_absence(File::open(&marker_path))? else { return Ok(()) };
            lock_file(&marker)?;
            // Another process may have finished while this one waited, and an earlier attempt may have failed midway.
            if fs::exists(&marker_path)? {
                for segment in 1..=marker.metadata()?.len() as u32 {
                    let path = RelationPath { file, segment }.to_string();
                    ignore_absence(rustix::fs::unlink(&path).map_err(io::Error::from))?;
                    create_placeholder(Path::new(&path), BLOCKS_PER_SEGMENT_FILE)?;
                }
                fs::remove_file(&marker_path)?;
            }
            Ok(())
        };
        create_segments().add_context(|| format!("creating the segments of {}", marker_path.display()))
    }

    pub fn materialize_directory(&self, directory: DatabaseDirectory) -> Result<()> {
        let DatabaseDirectory { tablespace, database } = directory;
        let parse_marker_name = |name: &str| {
            let (number, fork) = name.split_once('.')?;
            let relation = RelationId { tablespace, database, number: number.parse().ok()? };
            Some(RelationFork { relation, fork: Fork::from_number(fork.parse().ok()?)? })
        };
        for entry in ignore_absence(fs::read_dir(self.get_marker_directory(directory)))?.into_iter().flatten() {
            let name = entry?.file_name();
            let file = name.to_str().and_then(parse_marker_name);
            self.materialize_fork(file.ok_or_else(|| Error::corruption(format!("{name:?} is not a fork's marker")))?)?;
        }
        Ok(())
    }
}
