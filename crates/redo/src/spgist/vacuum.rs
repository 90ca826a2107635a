//! Vacuuming of SP-GiST pages. In each record, arrays of offset numbers follow the counts in the main data.

use branchline_postgres_format::{ByteReader, Page, PageHeader, define_layout};
use branchline_types::Result;

use super::tuple::{Stub, adjust_stub_counts, expire_redirection, replace_with_stubs, set_next_leaf};
use crate::delta::Delta;
use crate::page_edit::delete_items;

struct LeafVacuum {
    dead_count: u16,
    placeholder_count: u16,
    /// Tuples that replace the removed head of their chain.
    moved_count: u16,
    relinked_count: u16,
}
define_layout!(LeafVacuum, size = 16, { dead_count @ 0, placeholder_count @ 2, moved_count @ 4, relinked_count @ 6 });

struct RootVacuum {
    deleted_count: u16,
}
define_layout!(RootVacuum, size = 12, { deleted_count @ 0 });

struct RedirectionVacuum {
    expired_count: u16,
    /// The first of the placeholders at the page's end, which are removed, or zero.
    first_removed_offset_number: u16,
}
define_layout!(RedirectionVacuum, size = 10, { expired_count @ 0, first_removed_offset_number @ 2 });

pub fn vacuum_leaf_page(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let vacuum: LeafVacuum = reader.read_value()?;
    let mut read_offset_numbers = |count: u16| reader.read_array::<u16>(count.into());
    replace_with_stubs(page, read_offset_numbers(vacuum.dead_count)?, Stub::Dead, Stub::Dead)?;
    replace_with_stubs(page, read_offset_numbers(vacuum.placeholder_count)?, Stub::Placeholder, Stub::Placeholder)?;
    let sources = read_offset_numbers(vacuum.moved_count)?;
    let destinations = read_offset_numbers(vacuum.moved_count)?;
    for (source, destination) in sources.iter().zip(destinations) {
        let removed_head = page.get_line_pointer(destination)?;
        page.set_line_pointer(destination, page.get_line_pointer(source)?)?;
        page.set_line_pointer(source, removed_head)?;
    }
    replace_with_stubs(page, sources, Stub::Placeholder, Stub::Placeholder)?;
    let mut links = read_offset_numbers(vacuum.relinked_count)?.iter().zip(read_offset_numbers(vacuum.relinked_count)?);
    links.try_for_each(|(offset_number, next_offset_number)| set_next_leaf(page, offset_number, next_offset_number))
}

/// Nothing links to the tuples of a root that is a leaf, so they leave no stubs.
pub fn vacuum_leaf_root(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let RootVacuum { deleted_count } = reader.read_value()?;
    delete_items(page, reader.read_array(deleted_count.into())?)
}

pub fn vacuum_redirections(page: &mut Page, delta: &Delta) -> Result<()> {
    let mut reader = ByteReader::new(delta.main_data);
    let RedirectionVacuum { expired_count, first_removed_offset_number } = reader.read_value()?;
    for offset_number in reader.read_array(expired_count.into())? {
        expire_redirection(page, offset_number)?;
    }
    if first_removed_offset_number == 0 {
        return Ok(());
    }
    let removed_offset_numbers = first_removed_offset_number..page.get_item_count() + 1;
    adjust_stub_counts(page, 0, -(removed_offset_numbers.len() as i16))?;
    delete_items(page, removed_offset_numbers)
}
