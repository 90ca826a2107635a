//! Prefetches the heap pages that a job of the agent announces. A TID scan would otherwise wait for each page in turn.

use branchline_compute_shared::PREFETCH_SETTING;
use branchline_types::Key;

use super::descriptor::get_main_fork;
use crate::agent_slots::is_agent_session;
use crate::backend::CurrentProcess;
use crate::files::use_page_reader;
use crate::postgres::{get_setting, sys};

/// Runs after each `SET`.
pub fn prefetch_announced_blocks() {
    if !is_agent_session() {
        return;
    }
    let Some(Ok(oid)) = get_setting(PREFETCH_SETTING).split_once(' ').map(|(oid, _)| oid.parse()) else { return };
    // SAFETY: a statement is running, and no Rust value needs to be dropped after an error. The relation is used only while it is open.
    let (file, block_count) = unsafe {
        let table = sys::try_relation_open(oid, sys::AccessShareLock);
        if table.is_null() {
            return;
        }
        let is_logged_table = sys::get_rel_relkind(oid) as u8 == b'r' && sys::get_rel_persistence(oid) as u8 == b'p';
        let block_count =
            if is_logged_table { sys::RelationGetNumberOfBlocksInFork(table, sys::MAIN_FORKNUM) } else { 0 };
        let file = get_main_fork(table);
        sys::table_close(table, sys::NoLock);
        (file, block_count)
    };
    let announcement = get_setting(PREFETCH_SETTING);
    let blocks = announcement.split(' ').skip(1).flat_map(str::parse).filter(|&block| block < block_count);
    use_page_reader(|reader| reader.prefetch_pages(blocks.map(|block| Key::for_page(file, block)), &CurrentProcess));
}
