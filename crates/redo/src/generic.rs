//! Generic WAL, which extensions such as `bloom` and pgvector use. Block data is a list of byte ranges to overwrite.

use branchline_postgres_format::{ByteReader, Page};
use branchline_types::Result;

use crate::delta::Delta;
use crate::field::write_bytes_at;
use crate::page_edit::get_boundaries;
use crate::record_type::{BlockRole::Change, RecordType};

pub const RECORD_TYPES: &[RecordType] =
    &[RecordType::new(0x00, "Generic", &[Change(overwrite_ranges)]).repeat_last_role()];

fn overwrite_ranges(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.block_data);
    while !reader.is_empty() {
        let (offset, length): (u16, u16) = (reader.read_value()?, reader.read_value()?);
        write_bytes_at(page, offset.into(), reader.read_bytes(length.into())?)?;
    }
    // The ranges omit the free space, and the primary zeroes it too.
    let (lower, upper, _) = get_boundaries(page)?;
    page[lower..upper].fill(0);
    Ok(())
}
