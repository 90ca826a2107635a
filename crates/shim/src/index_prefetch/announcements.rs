//! Prefetches the pages that a job of the agent announces. A TID scan would otherwise wait for each page in turn.
//!
//! PostgreSQL can raise an error at any step, so all memory is in the statement's context.

use branchline_compute_shared::{PREFETCH_BLOCKS_SETTING, PREFETCH_KEYS_SETTING};
use branchline_types::Key;

use super::buffers::retain_buffer;
use super::descriptor::get_main_fork;
use super::key_batch::prefetch_keys;
use crate::agent_slots::is_agent_session;
use crate::backend::CurrentProcess;
use crate::files::{limit_readahead_to_adjacent_pages, use_page_reader};
use crate::postgres::sys::{self, RelationData};
use crate::postgres::{allocate_text, borrow_text};
use crate::server::get_server;

/// Several requests fit in the reader's limit of pending pages, so the link does not become idle between them.
const REQUESTS_IN_FLIGHT: usize = 4;

/// Returns zeroed items, which live as long as the current memory context.
///
/// # Safety
/// Zero bytes are a valid `T`, whose alignment is at most 8.
pub unsafe fn allocate_items<'a, T: Copy>(count: usize) -> &'a mut [T] {
    // SAFETY: the caller guarantees it.
    unsafe { std::slice::from_raw_parts_mut(sys::palloc0(count * size_of::<T>()).cast(), count) }
}

pub fn parse_number<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// Requests the `blocks` that exist and are not local. It overwrites `blocks`, and returns whether any was not in shared buffers.
///
/// # Safety
/// `relation` is open, permanent and has storage.
pub unsafe fn request_blocks(relation: *mut RelationData, blocks: &mut [u32]) -> bool {
    limit_readahead_to_adjacent_pages();
    blocks.sort_unstable();
    // SAFETY: the caller guarantees it.
    let (file, block_count) =
        unsafe { (get_main_fork(relation), sys::RelationGetNumberOfBlocksInFork(relation, sys::MAIN_FORKNUM)) };
    let (mut missing_count, mut previous_block) = (0, None);
    for index in 0..blocks.len() {
        let block = blocks[index];
        let is_new = previous_block.replace(block) != Some(block) && block < block_count;
        // SAFETY: the relation has the block.
        if is_new && !unsafe { retain_buffer(relation, block) } {
            blocks[missing_count] = block;
            missing_count += 1;
        }
    }
    // More pages would evict each other before their use.
    let missing_count = missing_count.min(get_server().get_statistics().capacity_pages as usize / 2);
    use_page_reader(|reader| {
        for part in blocks[..missing_count].chunks((reader.get_prefetch_limit() as usize / REQUESTS_IN_FLIGHT).max(1)) {
            reader.prefetch_pages(part.iter().map(|&block| Key::for_page(file, block)), &CurrentProcess);
        }
    });
    missing_count > 0
}

/// Calls `visit` if `setting` starts with the OID of a permanent relation of `kind` and a space. It passes the remaining text.
fn visit_announcement(setting: &str, kind: u8, visit: impl FnOnce(*mut RelationData, &[u8])) {
    // SAFETY: a statement is running, and does not change the setting again. The relation is used only while it is open.
    unsafe {
        let announcement = borrow_text(sys::GetConfigOption(allocate_text(setting), true, false));
        let mut parts = announcement.splitn(2, |&byte| byte == b' ');
        let (Some(oid), Some(text)) = (parts.next().and_then(parse_number), parts.next()) else { return };
        // An ordinary role's check function also runs in the job's session.
        if !sys::superuser() {
            return;
        }
        let relation = sys::try_relation_open(oid, sys::AccessShareLock);
        if relation.is_null() {
            return;
        }
        if sys::get_rel_relkind(oid) as u8 == kind && sys::get_rel_persistence(oid) as u8 == b'p' {
            visit(relation, text);
        }
        sys::table_close(relation, sys::AccessShareLock);
    }
}

/// Runs after each `SET`.
pub fn prefetch_announced_pages() {
    if !is_agent_session() {
        return;
    }
    // SAFETY: the relation is an open, permanent table.
    visit_announcement(PREFETCH_BLOCKS_SETTING, b'r', |table, text| unsafe {
        let words = text.split(|&byte| byte == b' ');
        let blocks = allocate_items(words.clone().count());
        for (block, word) in blocks.iter_mut().zip(words) {
            *block = parse_number(word).unwrap_or(sys::InvalidBlockNumber);
        }
        request_blocks(table, blocks);
    });
    // SAFETY: the relation is an open, permanent index.
    visit_announcement(PREFETCH_KEYS_SETTING, b'i', |index, text| unsafe { prefetch_keys(index, text) });
}
