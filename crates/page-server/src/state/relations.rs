//! Database directories and fork sizes, as one shard sees them.

use std::collections::BTreeMap;

use branchline_page_protocol::{DirectoryListing, ForkSize};
use branchline_postgres_format::{DatabaseDirectory, Oid, Xid};
use branchline_types::{Fork, Key, RelationFork, RelationId};
use serde::{Deserialize, Serialize};

use super::document::Document;
use crate::keys::RELATIONS_KEY;

/// Where `DROP DATABASE` marked a `pg_database` row as invalid, and the value that the mark replaced.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Invalidation {
    pub page: Key,
    pub offset_number: u16,
    pub connection_limit: i32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Relations {
    /// Block counts by relation number and fork. The maximum over all shards is the fork's size.
    ///
    /// One shard's count is no bound of its stored blocks. Both halves of a split inherit the counts, and record no block below
    /// them. If a half then ingests earlier WAL again, its narrower filter gives it lower counts, or none.
    directories: BTreeMap<DatabaseDirectory, BTreeMap<(u32, Fork), u32>>,
    /// Directories that are removed when the transaction ends.
    pub pending_drops: BTreeMap<DatabaseDirectory, Xid>,
    /// Held until the database is removed or made valid again, by the shard that stores the page and by any that has
    /// split from it.
    pub invalidations: BTreeMap<Oid, Invalidation>,
}

#[derive(Serialize, Deserialize)]
pub enum RelationChange {
    SetSize(RelationFork, u32),
    DropFork(RelationFork),
    /// Replaces any existing directory.
    CreateDirectory {
        directory: DatabaseDirectory,
        copy_from: Option<DatabaseDirectory>,
    },
    DropDirectory(DatabaseDirectory),
    DeferDrop(DatabaseDirectory, Xid),
    Invalidate(Oid, Invalidation),
    ForgetInvalidation(Oid),
    CancelDrops,
}

fn get_directory(RelationId { tablespace, database, .. }: RelationId) -> DatabaseDirectory {
    DatabaseDirectory { tablespace, database }
}

impl Document for Relations {
    const KEY: Key = RELATIONS_KEY;
    type Change = RelationChange;

    fn apply_change(&mut self, change: RelationChange) {
        match change {
            RelationChange::SetSize(RelationFork { relation, fork }, block_count) => {
                self.directories
                    .entry(get_directory(relation))
                    .or_default()
                    .insert((relation.number, fork), block_count);
            }
            RelationChange::DropFork(RelationFork { relation, fork }) => {
                if let Some(forks) = self.directories.get_mut(&get_directory(relation)) {
                    forks.remove(&(relation.number, fork));
                }
            }
            RelationChange::CreateDirectory { directory, copy_from } => {
                let forks = copy_from.and_then(|source| self.directories.get(&source)).cloned().unwrap_or_default();
                self.directories.insert(directory, forks);
                self.pending_drops.remove(&directory);
            }
            RelationChange::DropDirectory(directory) => {
                self.directories.remove(&directory);
                self.pending_drops.remove(&directory);
            }
            RelationChange::DeferDrop(directory, xid) => _ = self.pending_drops.insert(directory, xid),
            RelationChange::Invalidate(database, invalidation) => {
                self.invalidations.insert(database, invalidation);
            }
            RelationChange::ForgetInvalidation(database) => _ = self.invalidations.remove(&database),
            RelationChange::CancelDrops => {
                self.pending_drops.clear();
                self.invalidations.clear();
            }
        }
    }
}

impl Relations {
    pub fn from_listings(listings: &[DirectoryListing]) -> Self {
        let convert_size = |size: &ForkSize| ((size.relation, size.fork), size.block_count);
        let directories =
            listings.iter().map(|listing| (listing.directory, listing.forks.iter().map(convert_size).collect()));
        Self { directories: directories.collect(), ..Self::default() }
    }

    pub fn get_size(&self, RelationFork { relation, fork }: RelationFork) -> Option<u32> {
        self.directories.get(&get_directory(relation))?.get(&(relation.number, fork)).copied()
    }

    pub fn has_directory(&self, directory: DatabaseDirectory) -> bool {
        self.directories.contains_key(&directory)
    }

    pub fn iterate_directories(&self) -> impl Iterator<Item = DatabaseDirectory> {
        self.directories.keys().copied()
    }

    pub fn list_forks(&self) -> Vec<DirectoryListing> {
        let convert_size = |(&(relation, fork), &block_count)| ForkSize { relation, fork, block_count };
        self.directories
            .iter()
            .map(|(&directory, forks)| DirectoryListing { directory, forks: forks.iter().map(convert_size).collect() })
            .collect()
    }
}
