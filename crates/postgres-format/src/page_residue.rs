//! Finds the bytes that deleted tuples leave in a heap page.

use branchline_types::PAGE_SIZE;

use crate::page::{LINE_POINTER_SIZE, PAGE_HEADER_SIZE};

const LOWER_OFFSET: usize = 12;
const LP_NORMAL: usize = 1;

/// Returns the number of tuples, if all bytes outside those, the header and the line pointers are zero.
pub fn count_items_of_clean_page(page: &[u8; PAGE_SIZE]) -> Option<usize> {
    let lower = usize::from(u16::from_le_bytes([page[LOWER_OFFSET], page[LOWER_OFFSET + 1]])).max(PAGE_HEADER_SIZE);
    let pointers = page.get(PAGE_HEADER_SIZE..lower)?.as_chunks::<LINE_POINTER_SIZE>().0;
    let mut unused_bytes = *page;
    unused_bytes[..lower].fill(0);
    let mut item_count = 0;
    for pointer in pointers.iter().map(|bytes| u32::from_le_bytes(*bytes) as usize) {
        let (offset, state, length) = (pointer & 0x7fff, pointer >> 15 & 3, pointer >> 17);
        if state == LP_NORMAL {
            unused_bytes.get_mut(offset..offset + length)?.fill(0);
            item_count += 1;
        }
    }
    (unused_bytes == [0; PAGE_SIZE]).then_some(item_count)
}

#[test]
fn any_byte_outside_the_tuples_is_residue() {
    let mut page = [0; PAGE_SIZE];
    assert_eq!(count_items_of_clean_page(&page), Some(0));
    let (lower, tuple) = (PAGE_HEADER_SIZE + LINE_POINTER_SIZE, 8160..8189);
    page[LOWER_OFFSET] = lower as u8;
    page[tuple.clone()].fill(7);
    let set_pointer = |page: &mut [u8], state: usize| {
        let pointer = (tuple.start | state << 15 | tuple.len() << 17) as u32;
        page[PAGE_HEADER_SIZE..lower].copy_from_slice(&pointer.to_le_bytes());
    };
    for state in [0, 2, 3, LP_NORMAL] {
        set_pointer(&mut page, state);
        assert_eq!(count_items_of_clean_page(&page), (state == LP_NORMAL).then_some(1));
    }
    for index in lower..PAGE_SIZE {
        let mut changed_page = page;
        changed_page[index] = 1;
        assert_eq!(count_items_of_clean_page(&changed_page), tuple.contains(&index).then_some(1), "index={index}");
    }
}
