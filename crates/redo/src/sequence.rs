//! Sequences. Each record holds the page's only tuple.

use branchline_postgres_format::{ByteReader, Page, SEQUENCE_MAGIC};
use branchline_types::{RelationId, Result};

use crate::delta::Delta;
use crate::page_edit::{append_item, initialize_with_special};
use crate::record_type::{BlockRole::Change, RecordType};

pub const RECORD_TYPES: &[RecordType] = &[RecordType::new(0x00, "LOG", &[Change(rebuild_page)])];

fn rebuild_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    reader.read_value::<RelationId>()?;
    initialize_with_special(page, SEQUENCE_MAGIC);
    append_item(page, reader.get_remaining())
}
