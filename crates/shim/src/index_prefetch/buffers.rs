//! Access to shared buffers on behalf of the lookahead. No pin or lock outlives a call.

use branchline_postgres_format::Page;
use branchline_types::PAGE_SIZE;

use crate::files::ignore_advice_during;
use crate::postgres::read_global;
use crate::postgres::sys::{self, RelationData};

/// PostgreSQL reads the attributes of its tuples in place.
#[repr(align(8))]
pub struct PageCopy(pub Page);

/// # Safety
/// `relation` is open and permanent, has `block`, and the process holds no buffer lock.
pub unsafe fn copy_page(relation: *mut RelationData, block: u32) -> PageCopy {
    // SAFETY: a permanent relation uses shared buffers, whose numbers start at 1.
    unsafe {
        let buffer = sys::ReadBuffer(relation, block);
        assert!(buffer > 0, "buffer={buffer} is not shared");
        sys::LockBuffer(buffer, sys::BUFFER_LOCK_SHARE);
        let page = sys::BufferBlocks.add((buffer as usize - 1) * PAGE_SIZE).cast::<PageCopy>().read();
        sys::UnlockReleaseBuffer(buffer);
        page
    }
}

/// Returns whether the page is in shared buffers, where it then survives the next clock sweep.
///
/// # Safety
/// As for `copy_page`.
pub unsafe fn retain_buffer(relation: *mut RelationData, block: u32) -> bool {
    // SAFETY: a positive number identifies a descriptor. An outdated usage count only costs a read.
    unsafe {
        // PostgreSQL's advice would become a request for this page alone.
        let buffer = ignore_advice_during(|| sys::PrefetchBuffer(relation, sys::MAIN_FORKNUM, block)).recent_buffer;
        if buffer <= 0 {
            return false;
        }
        let descriptor = read_global!(BufferDescriptors).byte_add((buffer as usize - 1) * sys::BUFFERDESC_PAD_TO_SIZE);
        if descriptor.byte_add(sys::BUFFER_STATE_OFFSET).cast::<u32>().read_volatile() & sys::BUF_USAGECOUNT_MASK == 0 {
            sys::ReleaseBuffer(sys::ReadBuffer(relation, block));
        }
        true
    }
}

/// # Safety
/// As for `copy_page`.
pub unsafe fn is_all_visible(table: *mut RelationData, block: u32) -> bool {
    let mut map_buffer = 0;
    // SAFETY: the function pins `map_buffer` if the map covers `block`.
    unsafe {
        let status = sys::visibilitymap_get_status(table, block, &mut map_buffer);
        if map_buffer != 0 {
            sys::ReleaseBuffer(map_buffer);
        }
        status & sys::VISIBILITYMAP_ALL_VISIBLE != 0
    }
}

/// Returns the root's block and level, unless the index is empty.
///
/// # Safety
/// `index` is an open B-tree, and the process holds no buffer lock.
pub unsafe fn find_root(index: *mut RelationData) -> Option<(u32, u32)> {
    // SAFETY: the function returns a locked buffer, or zero for an empty index.
    unsafe {
        let buffer = Some(sys::_bt_getroot(index, std::ptr::null_mut(), sys::BT_READ)).filter(|buffer| *buffer != 0)?;
        let block = sys::BufferGetBlockNumber(buffer);
        sys::UnlockReleaseBuffer(buffer);
        Some((block, sys::_bt_getrootheight(index) as u32))
    }
}
