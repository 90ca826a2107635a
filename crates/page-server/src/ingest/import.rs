//! Loading one shard's part of a data directory as a root branch's first state.
//!
//! A long import publishes parts at the LSNs 1, 2, 3 and so on. They precede all WAL, so nothing reads them before the
//! last load takes the branch to the start of its log.

use std::collections::BTreeMap;

use branchline_page_protocol::{FileChange, ImportId, ImportItem, SLRU_SEGMENT_PAGES, get_slru_key};
use branchline_page_store::{Branch, BulkLoad, BulkWriter};
use branchline_postgres_format::{CONTROL_FILE_PATH, CheckPoint, FIRST_NORMAL_XID, Page, Prepare, Slru, Xid};
use branchline_types::{Error, Key, Lsn, PAGE_SIZE, Result, ResultExt, ShardFilter};

use crate::keys::{IMPORT_ID_KEY, is_key_in_shard};
use crate::state::document::{Document, VersionedDocument};
use crate::state::files::{Files, FilesChange};
use crate::state::relations::{RelationChange, Relations};
use crate::state::slru_patch::{get_entries_per_page, has_final_status};
use crate::state::transactions::{ORIGINS_PATH, TransactionChange, Transactions, decode_origins};

const TWO_PHASE_CRC_BYTES: usize = 4;

/// Dropping it before `finish_import` leaves the branch unchanged.
pub struct ShardImport {
    branch: Branch,
    /// The branch's last LSN when this load began.
    base_lsn: Lsn,
    filter: ShardFilter,
    load: BulkLoad,
    writer: BulkWriter,
    relations: Relations,
    files: Files,
    /// They show which XIDs are running, but only the control file, which may come last, says which of them to read.
    /// PostgreSQL keeps at most 512 MB of them.
    status_pages: BTreeMap<u32, Box<Page>>,
    /// An earlier part has stored the `Transactions`, and this load has no newer control file.
    has_stored_transactions: bool,
}

/// An abandoned attempt can still commit its part. The current attempt must then be repeated on top of it.
fn check_last_lsn(branch: &Branch, base_lsn: Lsn) -> Result<()> {
    match branch.get_last_lsn() {
        last_lsn if last_lsn == base_lsn => Ok(()),
        last_lsn => {
            Err(Error::unavailable(format!("the branch went from LSN {base_lsn} to {last_lsn} during an import")))
        }
    }
}

async fn has_import_id(branch: &Branch, id: ImportId) -> Result<bool> {
    let value = branch.read_value(&IMPORT_ID_KEY, branch.get_last_lsn()).await?;
    Ok(value.is_some_and(|value| value.bytes == id.0.to_le_bytes()))
}

/// Tells whether an attempt of the import `id` has stored the branch's first state at `lsn`. It may not be published yet.
pub async fn is_imported(branch: &Branch, lsn: Lsn, id: ImportId) -> Result<bool> {
    Ok(branch.get_last_lsn() >= lsn && has_import_id(branch, id).await?)
}

impl ShardImport {
    /// Continues from the parts that the import `id` has stored. `lsn` is the start of the branch's log.
    pub async fn begin_import(
        branch: &Branch,
        filter: ShardFilter,
        lsn: Lsn,
        id: ImportId,
        is_part: bool,
    ) -> Result<Self> {
        let base_lsn = branch.get_last_lsn();
        let has_parts = base_lsn != Lsn::ZERO;
        if base_lsn + u64::from(is_part) >= lsn || (has_parts && !has_import_id(branch, id).await?) {
            return Err(Error::refused(format!("cannot import at {lsn} into a branch whose last LSN is {base_lsn}")));
        }
        let (mut relations, mut files) = Default::default();
        if has_parts {
            relations = VersionedDocument::<Relations>::load_document(branch, base_lsn).await?.into_document();
        }
        if has_parts && filter.is_first_shard() {
            files = VersionedDocument::<Files>::load_document(branch, base_lsn).await?.into_document();
        }
        let load = if is_part { branch.begin_bulk_load(base_lsn + 1) } else { branch.begin_base_load(lsn) };
        let import = Self {
            branch: branch.clone(),
            base_lsn,
            filter,
            writer: load.create_writer(),
            load,
            relations,
            files,
            status_pages: BTreeMap::new(),
            has_stored_transactions: has_parts,
        };
        check_last_lsn(branch, base_lsn).map(|()| import)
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
                self.has_stored_transactions &= path != CONTROL_FILE_PATH;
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
            if !self.has_stored_transactions {
                self.build_transactions()?.encode_snapshot().add_to_load(&mut self.writer).await?;
            }
            self.files.tablespaces.extend(self.relations.iterate_directories().map(|directory| directory.tablespace));
            self.files.encode_snapshot().add_to_load(&mut self.writer).await?;
        }
        self.writer.finish_writing().await?;
        self.load.commit_load().await.or_else(|error| check_last_lsn(&self.branch, self.base_lsn).and(Err(error)))
    }
}
