//! Makes `DROP DATABASE` and `ALTER DATABASE SET TABLESPACE` transactional.
//!
//! PostgreSQL marks the `pg_database` row as invalid in place, then removes the directories, and only then commits. A
//! branch that excludes the commit must still have the database. So the removal waits for the end of the transaction,
//! and the next shutdown checkpoint, with which every read-write start begins, undoes the mark. Until then the mark is
//! stored as logged, because the running server has discarded that database's dirty buffers and must not use it.
//!
//! A server that outlives the transaction may discard what that database needs, so the mark then stays, as in stock
//! PostgreSQL. The shim gives both commands an XID before their first record; a stock server's may have none.

use branchline_page_store::ValueKind;
use branchline_postgres_format::{CheckPoint, DatabaseDirectory, Event, Oid, Page, PageHeader, Record, Xid};
use branchline_redo::ChangeKind;
use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result};

use super::Ingester;
use crate::keys::convert_to_page;
use crate::state::database_commands::DatabaseCommand;
use crate::state::relations::{Invalidation, RelationChange};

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

    /// A promoted standby has replayed the commands' records, and continues as if their transactions had aborted.
    pub(super) fn abort_commands(&mut self, lsn: Lsn) {
        let xids: Vec<_> = self.commands.0.keys().chain(self.relations.pending_drops.values()).copied().collect();
        xids.into_iter().for_each(|xid| self.finish_command(xid, false, lsn));
    }

    pub(super) async fn cancel_drops(&mut self, lsn: Lsn) -> Result<()> {
        self.restore_database_rows(lsn).await?;
        self.abort_commands(lsn);
        Ok(())
    }

    async fn restore_database_rows(&mut self, lsn: Lsn) -> Result<()> {
        if self.relations.pending_drops.is_empty() && self.relations.invalidations.is_empty() {
            return Ok(());
        }
        // Every page is read before any is written, because a read stores the batch.
        let mut invalidations = self.relations.invalidations.clone();
        // Both halves of a split inherit every invalidation.
        invalidations.retain(|_, invalidation| self.filter.contains_page(&invalidation.page));
        let mut pages = std::collections::BTreeMap::new();
        for invalidation in invalidations.values() {
            pages.insert(invalidation.page, self.read_page(&invalidation.page).await?);
        }
        for (key, mut value) in pages {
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
            if is_changed {
                self.batch.put_value(key, lsn, ValueKind::Image, page);
            }
        }
        self.relations.record_change(RelationChange::CancelDrops);
        Ok(())
    }
}
