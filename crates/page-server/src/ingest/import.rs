//! Loading one shard's part of a data directory as a root branch's first state.

use std::collections::BTreeMap;

use branchline_page_protocol::{FileChange, ImportId, ImportItem, SLRU_SEGMENT_PAGES, get_slru_key};
use branchline_page_store::{Branch, BulkLoad, BulkWriter};
use branchline_postgres_format::{CheckPoint, FIRST_NORMAL_XID, Page, Prepare, Slru, Xid};
use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result, ResultExt, ShardFilter};

use crate::keys::{IMPORT_ID_KEY, is_key_in_shard};
use crate::state::document::Document;
use crate::state::files::{Files, FilesChange};
use crate::state::relations::{RelationChange, Relations};
use crate::state::slru_patch::{get_entries_per_page, has_final_status};
use crate::state::transactions::{ORIGINS_PATH, TransactionChange, Transactions, decode_origins};

const TWO_PHASE_CRC_BYTES: usize = 4;

/// Dropping it before `finish_import` leaves the branch empty.
pub struct ShardImport {
    filter: ShardFilter,
    load: BulkLoad,
    writer: BulkWriter,
    relations: Relations,
    files: Files,
    /// They show which XIDs are running, but only the control file, which may come last, says which of them to read.
    /// PostgreSQL keeps at most 512 MB of them.
    status_pages: BTreeMap<u32, Box<Page>>,
}

/// Tells whether an attempt of the import `id` has stored the branch's first state, which may not be published yet.
pub async fn is_imported(branch: &Branch, id: ImportId) -> Result<bool> {
    let value = branch.read_value(&IMPORT_ID_KEY, branch.get_last_lsn()).await?;
    Ok(value.is_some_and(|value| value.bytes == id.0.to_le_bytes()))
}

impl ShardImport {
    pub fn begin_import(branch: &Branch, filter: ShardFilter, lsn: Lsn) -> Result<Self> {
        let last_lsn = branch.get_last_lsn();
        if last_lsn != Lsn::ZERO || lsn == Lsn::ZERO {
            return Err(Error::refused(format!("cannot import at {lsn} into a branch whose last LSN is {last_lsn}")));
        }
        let load = branch.begin_bulk_load(lsn);
        let (relations, files, status_pages) = Default::default();
        Ok(Self { filter, writer: load.create_writer(), load, relations, files, status_pages })
    }

    pub async fn add_item(&mut self, item: ImportItem<'_>) -> Result<()> {
        match item {
            ImportItem::ForkSize { file, block_count } => {
                let block_count = block_count.max(self.relations.get_size(file).unwrap_or(0));
                self.relations.apply_change(RelationChange::SetSize(file, block_count));
            }
            ImportItem::Pages { file, first_block, contents } => {
                self.add_pages(Key::for_page(file, first_block), contents.0).await?
            }
            ImportItem::SlruSegment { slru, number, contents } => {
                let first_page = number.checked_mul(SLRU_SEGMENT_PAGES);
                let Some(first_page) =
                    first_page.filter(|_| contents.0.len() <= SLRU_SEGMENT_PAGES as usize * PAGE_SIZE)
                else {
                    return Err(Error::invalid_input(format!(
                        "{slru:?} segment {number} has {} bytes",
                        contents.0.len()
                    )));
                };
                self.add_pages(get_slru_key(slru, first_page), contents.0).await?;
                for (page, page_number) in contents.0.as_chunks::<PAGE_SIZE>().0.iter().zip(first_page..=u32::MAX) {
                    self.files.apply_change(FilesChange::AddSlruPage(slru, page_number));
                    if slru == Slru::Xact {
                        self.status_pages.insert(page_number, Box::new(*page));
                    }
                }
            }
            ImportItem::File { path, contents } => {
                let change = FilesChange::WriteFile(path.to_owned(), contents.0.to_vec());
                FileChange { path, contents: Some(contents) }.check_limits()?;
                self.files.apply_change(change);
            }
        }
        Ok(())
    }

    async fn add_pages(&mut self, first_key: Key, contents: &[u8]) -> Result<()> {
        let (pages, []) = contents.as_chunks::<PAGE_SIZE>() else {
            return Err(Error::invalid_input(format!("{} bytes at {first_key:?} are not whole pages", contents.len())));
        };
        for (page, block) in pages.iter().zip(first_key.block..u32::MAX) {
            let key = Key { block, ..first_key };
            if !is_key_in_shard(&key, &self.filter) {
                return Err(Error::invalid_input(format!("page {key:?} is not in shard {:?}", self.filter.range)));
            }
            if *page != [0; PAGE_SIZE] {
                self.writer.put_image(key, page).await?;
            }
        }
        Ok(())
    }

    fn build_transactions(&mut self) -> Result<Transactions> {
        let control = self.files.parse_control_file()?;
        let checkpoint = control.checkpoint;
        let mut transactions = Transactions::default();
        transactions.counters = CheckPoint { previous_timeline: checkpoint.timeline, ..checkpoint };
        transactions.has_commit_timestamps = control.parameters.track_commit_timestamp;
        if let Some(contents) = self.files.contents.remove(ORIGINS_PATH) {
            transactions.origins = decode_origins(&contents)?;
        }
        for (path, contents) in self.files.contents.iter().filter(|(path, _)| path.starts_with(Prepare::PATH_PREFIX)) {
            let state = &contents[..contents.len().saturating_sub(TWO_PHASE_CRC_BYTES)];
            let Prepare { xid, subtransactions, .. } = Prepare::parse(state).add_context(|| path)?;
            transactions
                .apply_change(TransactionChange::Prepare { xid, subtransactions: subtransactions.iter().collect() });
        }
        // A shutdown checkpoint names no oldest active XID: only prepared transactions outlive it.
        if checkpoint.oldest_active_xid == 0 {
            transactions.apply_change(TransactionChange::AbortUnprepared);
            return Ok(transactions);
        }
        for full_xid in transactions.widen_xid(checkpoint.oldest_active_xid)..checkpoint.next_xid {
            let xid = full_xid as Xid;
            let page = self.status_pages.get(&(xid / get_entries_per_page(Slru::Xact)));
            if xid >= FIRST_NORMAL_XID && !page.is_some_and(|page| has_final_status(page, xid)) {
                transactions.running.append_range(full_xid..full_xid + 1);
            }
        }
        Ok(transactions)
    }

    /// Returns once the manifest is published.
    pub async fn finish_import(mut self, id: ImportId) -> Result<()> {
        self.writer.put_image(IMPORT_ID_KEY, &id.0.to_le_bytes()).await?;
        self.relations.encode_snapshot().add_to_load(&mut self.writer).await?;
        if self.filter.is_first_shard() {
            let transactions = self.build_transactions()?;
            self.files.tablespaces.extend(self.relations.iterate_directories().map(|directory| directory.tablespace));
            transactions.encode_snapshot().add_to_load(&mut self.writer).await?;
            self.files.encode_snapshot().add_to_load(&mut self.writer).await?;
        }
        self.writer.finish_writing().await?;
        self.load.commit_load().await
    }
}
