//! Makes `DROP DATABASE` and `ALTER DATABASE SET TABLESPACE` transactional.
//!
//! PostgreSQL marks the `pg_database` row as invalid in place, then removes the directories, and only then commits. A
//! branch that excludes the commit must still have the database. So the removal waits for the end of the transaction,
//! and the next shutdown checkpoint, with which every read-write start begins, undoes the mark. Until then the mark is
//! stored as logged, because the running server has discarded that database's dirty buffers and must not use it.
//!
//! A server that outlives the transaction may discard what that database needs, so the mark then stays, as in stock
//! PostgreSQL. The shim gives both commands an XID before their first record; a stock server's may have none.

use std::collections::{BTreeMap, BTreeSet};

use branchline_page_store::{Branch, ValueKind};
use branchline_postgres_format::{CheckPoint, DatabaseDirectory, Event, Oid, Page, PageHeader, Record, Xid};
use branchline_redo::ChangeKind;
use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result, ShardFilter};

use super::Ingester;
use crate::keys::convert_to_page;
use crate::state::database_commands::DatabaseCommand;
use crate::state::relations::{Invalidation, RelationChange, Relations};

/// Of `t_hoff` in a heap tuple.
const HEADER_LENGTH_OFFSET: usize = 22;
/// Of `datconnlimit` in a `pg_database` row, which begins with the OID.
const CONNECTION_LIMIT_OFFSET: usize = 80;
const INVALID_CONNECTION_LIMIT: i32 = -2;

/// Returns the OID and the bytes of `datconnlimit`, or `None` if the item is not such a row.
fn find_database_row(page: &mut Page, offset_number: u16) -> Option<(Oid, &mut [u8; 4])> {
    let tuple = page.get_item_mut(offset_number).ok()?;
    let header_length = usize::from(*tuple.get(HEADER_LENGTH_OFFSET)?);
    parse_database_row(tuple.get_mut(header_length..)?)
}

fn parse_database_row(row: &mut [u8]) -> Option<(Oid, &mut [u8; 4])> {
    Some((Oid::from_le_bytes(*row.first_chunk()?), row.get_mut(CONNECTION_LIMIT_OFFSET..)?.first_chunk_mut()?))
}

impl Ingester {
    /// Returns the page before the current record.
    async fn read_page(&mut self, key: &Key) -> Result<Vec<u8>> {
        self.write_batch()?;
        Ok(self.branch.read_value(key, self.last_lsn).await?.map_or_else(|| vec![0; PAGE_SIZE], |value| value.bytes))
    }

    /// Records the row's connection limit if `record` replaces it with the mark.
    pub(super) async fn track_invalidation(&mut self, record: &Record<'_>) -> Result<()> {
        let (Some(block), Some(&offset_bytes)) = (record.iterate_blocks().next(), record.main_data.first_chunk())
        else {
            return Err(Error::corruption("an in-place update has no block or offset number"));
        };
        let key = Key::for_page(block.file, block.block);
        let offset_number = u16::from_le_bytes(offset_bytes);
        let decode_row = |(oid, limit): (Oid, &mut [u8; 4])| (oid, i32::from_le_bytes(*limit));
        // The record holds either the new row or an image of its page.
        let mut new_row = parse_database_row(&mut block.data.to_vec()).map(decode_row);
        self.splitter.split_record(
            record,
            |changed_key| *changed_key == key,
            |change| {
                if change.kind == ChangeKind::Image {
                    let mut image = change.bytes.to_vec();
                    new_row = find_database_row(convert_to_page(&key, &mut image)?, offset_number).map(decode_row);
                }
                Ok(())
            },
        )?;
        let Some((database, INVALID_CONNECTION_LIMIT)) = new_row.filter(|_| self.coverage.is_none()) else {
            return Ok(());
        };
        let mut old_row = None;
        if self.filter.contains_page(&key) {
            let mut value = self.read_page(&key).await?;
            old_row = find_database_row(convert_to_page(&key, &mut value)?, offset_number).map(decode_row);
        }
        if record.header.xid != 0 {
            self.commands.record_change((record.header.xid, Some(DatabaseCommand::Drop(database))));
        }
        if let Some((_, connection_limit)) = old_row.filter(|(_, limit)| *limit != INVALID_CONNECTION_LIMIT) {
            let invalidation = Invalidation { page: key, offset_number, connection_limit };
            self.relations.record_change(RelationChange::Invalidate(database, invalidation));
        }
        Ok(())
    }

    /// `VACUUM` ignores a marked database when it discards old transaction status, but that database may return. The
    /// next truncation and the next checkpoint make up for the omitted ones.
    pub(super) fn omit_status_truncation<'a>(&self, event: Event<'a>) -> Event<'a> {
        match (event, &self.cluster) {
            (
                Event::TruncateXact { .. } | Event::TruncateCommitTimestamps { .. } | Event::TruncateMultixacts { .. },
                _,
            ) => Event::None,
            (Event::Checkpoint { checkpoint, is_shutdown: false }, Some(cluster)) => {
                let counters = &cluster.transactions.counters;
                let checkpoint = CheckPoint {
                    oldest_xid: counters.oldest_xid,
                    oldest_multixact: counters.oldest_multixact,
                    oldest_commit_timestamp_xid: counters.oldest_commit_timestamp_xid,
                    ..checkpoint
                };
                Event::Checkpoint { checkpoint, is_shutdown: false }
            }
            (event, _) => event,
        }
    }

    /// Call it for every file copy. Only a move keeps the database's OID.
    pub(super) fn begin_move(&mut self, source: DatabaseDirectory, target: DatabaseDirectory, xid: Xid) {
        if source.database == target.database && xid != 0 {
            self.commands.record_change((xid, Some(DatabaseCommand::Move { source, target })));
        }
    }

    /// `xid` is zero when `ALTER DATABASE SET TABLESPACE` removes the old directory after its commit.
    pub(super) fn begin_drop(&mut self, directory: DatabaseDirectory, xid: Xid, lsn: Lsn) {
        match xid {
            0 => self.drop_directory(directory, lsn),
            _ => self.relations.record_change(RelationChange::DeferDrop(directory, xid)),
        }
    }

    /// An abort removes the directories too: it ends a failed `CREATE DATABASE`, or leaves the database invalid.
    pub(super) fn finish_command(&mut self, xid: Xid, is_commit: bool, lsn: Lsn) {
        if let Some(&command) = self.commands.0.get(&xid) {
            self.commands.record_change((xid, None));
            match command {
                DatabaseCommand::Drop(database) => {
                    self.relations.record_change(RelationChange::ForgetInvalidation(database))
                }
                // PostgreSQL logs the removal of `source` only after the commit, and never that of `target`.
                DatabaseCommand::Move { source, target } => {
                    self.drop_directory(if is_commit { source } else { target }, lsn)
                }
            }
        }
        while let Some((&directory, _)) = self.relations.pending_drops.iter().find(|(_, owner)| **owner == xid) {
            self.drop_directory(directory, lsn);
            self.relations.record_change(RelationChange::ForgetInvalidation(directory.database));
        }
    }

    pub(super) fn abort_moves(&mut self, lsn: Lsn) {
        let moves = self.commands.0.iter().filter(|(_, command)| matches!(command, DatabaseCommand::Move { .. }));
        let xids: Vec<_> = moves.map(|(xid, _)| *xid).collect();
        xids.into_iter().for_each(|xid| self.finish_command(xid, false, lsn));
    }

    /// A promoted standby has replayed the drops' records, and continues as if their transactions had aborted.
    /// `END_OF_RECOVERY` does not prove that, because an ordinary start on a new timeline begins with one too.
    pub(super) fn abort_drops(&mut self, lsn: Lsn) {
        let drops = self.commands.0.iter().filter(|(_, command)| matches!(command, DatabaseCommand::Drop(_)));
        let xids: Vec<_> = drops.map(|(xid, _)| xid).chain(self.relations.pending_drops.values()).copied().collect();
        xids.into_iter().for_each(|xid| self.finish_command(xid, false, lsn));
    }

    pub(super) async fn cancel_drops(&mut self, lsn: Lsn) -> Result<()> {
        if !self.relations.pending_drops.is_empty() || !self.relations.invalidations.is_empty() {
            self.write_batch()?;
            let invalidations = self.relations.invalidations.clone();
            for (key, page) in restore_database_rows(&self.branch, &self.filter, self.last_lsn, invalidations).await? {
                self.batch.put_value(key, lsn, ValueKind::Image, &page);
            }
            self.relations.record_change(RelationChange::CancelDrops);
        }
        self.abort_moves(lsn);
        self.abort_drops(lsn);
        Ok(())
    }
}

/// Returns the pages that a start logs, so that stock recovery undoes the marks too. If the WAL has removed a database's
/// files, only storage still has them, and the mark stays there.
pub async fn list_restored_pages(
    branch: &Branch,
    filter: &ShardFilter,
    lsn: Lsn,
    relations: &Relations,
) -> Result<Vec<(Key, Vec<u8>)>> {
    let mut invalidations = relations.invalidations.clone();
    invalidations.retain(|database, _| relations.pending_drops.keys().all(|directory| directory.database != *database));
    restore_database_rows(branch, filter, lsn, invalidations).await
}

/// Returns the shard's pages that have one of `invalidations` at `lsn`, without those marks.
async fn restore_database_rows(
    branch: &Branch,
    filter: &ShardFilter,
    lsn: Lsn,
    invalidations: BTreeMap<Oid, Invalidation>,
) -> Result<Vec<(Key, Vec<u8>)>> {
    let mut pages = Vec::new();
    // Both halves of a split inherit every invalidation.
    let keys = invalidations.values().map(|invalidation| invalidation.page).filter(|key| filter.contains_page(key));
    for key in BTreeSet::from_iter(keys) {
        let Some(mut value) = branch.read_value(&key, lsn).await?.map(|value| value.bytes) else { continue };
        let page = convert_to_page(&key, &mut value)?;
        let mut is_changed = false;
        for (&database, invalidation) in invalidations.iter().filter(|(_, invalidation)| invalidation.page == key) {
            if let Some((oid, limit)) = find_database_row(page, invalidation.offset_number)
                && (oid, i32::from_le_bytes(*limit)) == (database, INVALID_CONNECTION_LIMIT)
            {
                *limit = invalidation.connection_limit.to_le_bytes();
                is_changed = true;
            }
        }
        pages.extend(is_changed.then_some((key, value)));
    }
    Ok(pages)
}
