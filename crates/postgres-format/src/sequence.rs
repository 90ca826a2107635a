//! The page of a sequence, whose only tuple is a `FormData_pg_sequence_data`.

use branchline_types::{PAGE_SIZE, RelationId};

use crate::{Packed, Page, PageHeader};

/// The contents of a sequence page's special space.
pub const SEQUENCE_MAGIC: u32 = 0x1717;

const SPECIAL_OFFSET: usize = PAGE_SIZE - 8;
const LAST_VALUE_OFFSET: usize = 24;
const LOG_COUNT_OFFSET: usize = 32;
const IS_CALLED_OFFSET: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceTuple {
    pub last_value: i64,
    /// The number of values after `last_value` that `nextval` issues without writing WAL.
    pub log_count: i64,
    pub is_called: bool,
}

impl SequenceTuple {
    /// Returns `None` for a page of another kind of relation.
    pub fn parse(page: &Page) -> Option<Self> {
        if page.get_special() != SPECIAL_OFFSET || u32::unpack(&page[SPECIAL_OFFSET..]) != SEQUENCE_MAGIC {
            return None;
        }
        Self::parse_tuple(page.get_item(1).ok()?)
    }

    /// `main_data` is that of a sequence's WAL record.
    pub fn parse_record(main_data: &[u8]) -> Option<Self> {
        Self::parse_tuple(main_data.get(RelationId::SIZE..)?)
    }

    fn parse_tuple(tuple: &[u8]) -> Option<Self> {
        (tuple.len() > IS_CALLED_OFFSET).then(|| Self {
            last_value: i64::unpack(&tuple[LAST_VALUE_OFFSET..]),
            log_count: i64::unpack(&tuple[LOG_COUNT_OFFSET..]),
            is_called: tuple[IS_CALLED_OFFSET] != 0,
        })
    }

    /// # Panics
    /// If [`Self::parse`] does not accept `page`.
    pub fn write_to_page(&self, page: &mut Page) {
        let tuple = page.get_item_mut(1).expect("a sequence page has a tuple");
        self.last_value.pack(&mut tuple[LAST_VALUE_OFFSET..]);
        self.log_count.pack(&mut tuple[LOG_COUNT_OFFSET..]);
        tuple[IS_CALLED_OFFSET] = self.is_called.into();
    }
}
