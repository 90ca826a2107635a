//! The division of a record into independent changes of single pages.

use branchline_postgres_format::{
    BlockImage, BlockReference, Event, Page, Record, build_corruption_error, ensure_valid,
};
use branchline_types::{Key, PAGE_SIZE, Result};

use crate::delta::{decode_delta, encode_delta};
use crate::heap;
use crate::image::restore_image;
use crate::record_type::{BlockRole, RecordType, find_record_type, is_access_method};
use crate::visibility_map::{MapChange, MapOperation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// The whole page, with its LSN.
    Image,
    /// An argument of [`apply_delta`](crate::apply_delta) that needs no earlier version of the page.
    InitializingDelta,
    /// An argument of [`apply_delta`](crate::apply_delta).
    Delta,
}

/// A page's new version at the end LSN of a record.
#[derive(Clone, Copy, Debug)]
pub struct PageChange<'a> {
    pub key: Key,
    pub kind: ChangeKind,
    pub bytes: &'a [u8],
    /// Whether the fork grows to include the page. Only a truncation's change to the visibility map does not.
    pub extends_fork: bool,
}

/// Holds the buffers that changes borrow, so that splitting does not allocate.
pub struct RecordSplitter {
    delta: Vec<u8>,
    image: Box<Page>,
}

impl Default for RecordSplitter {
    fn default() -> Self {
        Self { delta: Vec::new(), image: Box::new([0; PAGE_SIZE]) }
    }
}

impl RecordSplitter {
    /// Calls `emit` once for each page that `record` changes and `is_selected` accepts, including visibility map pages
    /// that it does not reference. Returns an error for an unknown record type, even if it references no page.
    /// [`Record::decode_event`] gives the record's other effects.
    #[inline]
    pub fn split_record(
        &mut self,
        record: &Record,
        mut is_selected: impl FnMut(&Key) -> bool,
        mut emit: impl FnMut(PageChange<'_>) -> Result<()>,
    ) -> Result<()> {
        let manager = record.header.resource_manager;
        let map_change = match find_record_type(manager, record.header.info) {
            Some(record_type) => {
                let map_change = heap::find_map_change(record).map_err(|error| error.add_context(record))?;
                for reference in record.iterate_blocks() {
                    if is_selected(&get_key(&reference)) {
                        let change = self.build_change(record, record_type, &reference, map_change.as_ref());
                        change
                            .map_err(|error| error.add_context(format_args!("block ID {} of {record}", reference.id)))?
                            .map_or(Ok(()), &mut emit)?;
                    }
                }
                map_change
            }
            None if record.has_blocks() || is_access_method(manager) => return Err(record.build_unsupported_error()),
            None => match record.decode_event()? {
                Event::TruncateRelation(truncation) => MapChange::for_truncation(&truncation),
                _ => None,
            },
        };
        let Some(map_change) = map_change else { return Ok(()) };
        for key in map_change.iterate_pages() {
            if record.iterate_blocks().all(|reference| get_key(&reference) != key) && is_selected(&key) {
                map_change.encode_delta(key.block, false, &mut self.delta);
                let extends_fork = map_change.operation != MapOperation::ClearTail;
                emit(PageChange { key, kind: ChangeKind::Delta, bytes: &self.delta, extends_fork })?;
            }
        }
        Ok(())
    }

    /// Returns the page after `record`, from the image in `reference`.
    pub(crate) fn restore_block(
        &mut self,
        record: &Record,
        record_type: &RecordType,
        reference: &BlockReference,
        image: &BlockImage,
    ) -> Result<&Page> {
        restore_image(&mut self.image, image, record.end_lsn)?;
        if let Some(BlockRole::ChangeAfterImage(redo)) = record_type.get_role(reference.id) {
            encode_delta(record, record_type, reference, &mut self.delta)?;
            redo(&mut self.image, &decode_delta(&self.delta, reference.block, record.end_lsn)?.1)?;
        }
        Ok(&self.image)
    }

    #[inline]
    fn build_change(
        &mut self,
        record: &Record,
        record_type: &RecordType,
        reference: &BlockReference,
        map_change: Option<&MapChange>,
    ) -> Result<Option<PageChange<'_>>> {
        let key = get_key(reference);
        let role = record_type.get_role(reference.id);
        let role = role.ok_or_else(|| build_corruption_error(format_args!("the record type has no such block")))?;
        // A page has one version at each LSN.
        ensure_valid!(
            record.get_block_count() == 1 || record.iterate_blocks().filter(|other| get_key(other) == key).count() == 1,
            "the record references {key:?} twice"
        );
        if let Some(image) = reference.image.filter(|image| image.is_for_redo) {
            let bytes = self.restore_block(record, record_type, reference, &image)?;
            return Ok(Some(PageChange { key, kind: ChangeKind::Image, bytes, extends_fork: true }));
        }
        let kind = match role {
            BlockRole::Unchanged => return Ok(None),
            BlockRole::ChangeIf(is_changed, _) if !is_changed(record.main_data)? => return Ok(None),
            BlockRole::Image => return Err(build_corruption_error(format_args!("the image is absent"))),
            BlockRole::VisibilityMap => {
                let map_change = map_change.filter(|change| change.iterate_pages().any(|page| page == key));
                let map_change =
                    map_change.ok_or_else(|| build_corruption_error(format_args!("no flag refers to {key:?}")))?;
                map_change.encode_delta(key.block, true, &mut self.delta);
                ChangeKind::Delta
            }
            BlockRole::Change(_)
            | BlockRole::ChangeWithoutLsn(_)
            | BlockRole::ChangeAfterImage(_)
            | BlockRole::ChangeIf(..) => {
                encode_delta(record, record_type, reference, &mut self.delta)?;
                if reference.will_initialize { ChangeKind::InitializingDelta } else { ChangeKind::Delta }
            }
        };
        Ok(Some(PageChange { key, kind, bytes: &self.delta, extends_fork: true }))
    }
}

#[inline]
fn get_key(reference: &BlockReference) -> Key {
    Key::for_page(reference.file, reference.block)
}
