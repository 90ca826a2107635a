//! Makes `DROP DATABASE` transactional.
//!
//! PostgreSQL marks the `pg_database` row as invalid in place, then removes the directories, and only then commits. A
//! branch that excludes the commit must still have the database. So the removal waits for the end of the transaction,
//! and the next shutdown checkpoint, with which every read-write start begins, undoes the mark. Until then the mark is
//! stored as logged, because the running server has discarded that database's dirty buffers and must not use it.

use branchline_page_store::ValueKind;
use branchline_postgres_format::{
    DatabaseDirectory, GLOBAL_TABLESPACE, Oid, Page, PageHeader, Record, ResourceManager, Xid,
};
use branchline_redo::{ChangeKind, apply_delta};
use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result};

use super::Ingester;
use crate::keys::convert_to_page;
use crate::state::relations::{Invalidation, RelationChange};

const HEAP_OPCODE_MASK: u8 = 0x70;
const HEAP_INPLACE_OPCODE: u8 = 0x70;
/// Of `t_hoff` in a heap tuple.
const HEADER_LENGTH_OFFSET: usize = 22;
/// Of `datconnlimit` in a `pg_database` row, which begins with the OID.
const CONNECTION_LIMIT_OFFSET: usize = 80;
const INVALID_CONNECTION_LIMIT: i32 = -2;

/// `pg_database` is the only shared catalog that PostgreSQL updates in place.
pub(super) fn is_database_row_update(record: &Record) -> bool {
    record.header.resource_manager == ResourceManager::HEAP
        && record.header.info & HEAP_OPCODE_MASK == HEAP_INPLACE_OPCODE
        && record.iterate_blocks().any(|block| block.file.relation.tablespace == GLOBAL_TABLESPACE)
}

/// Returns the OID and the bytes of `datconnlimit`, or `None` if the item is not such a row.
fn find_database_row(page: &mut Page, offset_number: u16) -> Option<(Oid, &mut [u8; 4])> {
    let tuple = page.get_item_mut(offset_number).ok()?;
    let header_length = usize::from(*tuple.get(HEADER_LENGTH_OFFSET)?);
    let row = tuple.get_mut(header_length..)?;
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
        if !self.filter.contains_page(&key) || self.coverage.is_some() {
            return Ok(());
        }
        let mut value = self.read_page(&key).await?;
        let page = convert_to_page(&key, &mut value)?;
        let read_row = |page: &mut Page| {
            find_database_row(page, offset_number).map(|(oid, limit)| (oid, i32::from_le_bytes(*limit)))
        };
        let old_row = read_row(page);
        self.splitter.split_record(
            record,
            |changed_key| *changed_key == key,
            |change| match change.kind {
                ChangeKind::Image => {
                    page.copy_from_slice(change.bytes);
                    Ok(())
                }
                _ => apply_delta(page, &key, record.end_lsn, change.bytes),
            },
        )?;
        if let (Some((database, connection_limit)), Some((_, INVALID_CONNECTION_LIMIT))) = (old_row, read_row(page))
            && connection_limit != INVALID_CONNECTION_LIMIT
        {
            let invalidation = Invalidation { page: key, offset_number, connection_limit };
            self.relations.record_change(RelationChange::Invalidate(database, invalidation));
        }
        Ok(())
    }

    /// `xid` is zero when `ALTER DATABASE SET TABLESPACE` removes the old directory after its commit.
    pub(super) fn begin_drop(&mut self, directory: DatabaseDirectory, xid: Xid, lsn: Lsn) {
        match xid {
            0 => self.drop_directory(directory, lsn),
            _ => self.relations.record_change(RelationChange::DeferDrop(directory, xid)),
        }
    }

    /// An abort removes the directories too: it ends a failed `CREATE DATABASE`, or leaves the database invalid.
    pub(super) fn finish_drops(&mut self, xid: Xid, lsn: Lsn) {
        while let Some((&directory, _)) = self.relations.pending_drops.iter().find(|(_, owner)| **owner == xid) {
            self.drop_directory(directory, lsn);
            self.relations.record_change(RelationChange::ForgetInvalidation(directory.database));
        }
    }

    pub(super) async fn cancel_drops(&mut self, lsn: Lsn) -> Result<()> {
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
