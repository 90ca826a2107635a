//! Work that the agent or an operator asks a backend to do, with `SET branchline.run_task = NAME`.
//!
//! A setting needs no catalog entry, so it works in every database and on a standby, and appears in no dump.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_void};

use branchline_compute_shared::BufferedPage;
use branchline_types::{Key, KeyKind};

use crate::postgres::sys::{self, BufferTag};
use crate::postgres::{borrow_text, define_setting, finish_setting_check, read_global};
use crate::startup::get_server;

pub fn define_task_setting() {
    let description = c"Runs a task for the compute agent.";
    define_setting(
        c"branchline.run_task",
        description,
        sys::PGC_SUSET,
        sys::GUC_NO_SHOW_ALL,
        (Some(run_task), None, None),
    );
}

unsafe extern "C" fn run_task(value: *mut *mut c_char, _: *mut *mut c_void, source: sys::GucSource) -> bool {
    if source != sys::PGC_S_SESSION || read_global!(MyBackendType) != sys::B_BACKEND {
        return true;
    }
    // SAFETY: PostgreSQL passes a pointer to the new value.
    finish_setting_check(match unsafe { borrow_text(*value) } {
        b"list_buffers" => get_server().save_buffer_list(&list_buffers()).map_err(|error| error.message),
        b"evict_pages" => get_server().evict_all_pages().map_err(|error| error.message),
        b"write_statistics" => {
            // SAFETY: it writes the statistics file under the locks of the entries, and leaves them in place.
            unsafe { sys::pgstat_before_server_shutdown(0, 0) };
            Ok(())
        }
        name => Err(format!("there is no task \"{}\"", name.escape_ascii())),
    })
}

/// It takes no locks: a torn tag only adds a useless page to the hot set.
fn list_buffers() -> Vec<BufferedPage> {
    const REQUIRED_FLAGS: u32 = sys::BM_VALID | sys::BM_PERMANENT;
    // SAFETY: the array has `NBuffers` descriptors, and lives as long as the process.
    let read_buffer = |index: usize| unsafe {
        let descriptor = read_global!(BufferDescriptors).byte_add(index * sys::BUFFERDESC_PAD_TO_SIZE);
        let state = descriptor.byte_add(sys::BUFFER_STATE_OFFSET).cast::<u32>().read_volatile();
        let tag = descriptor.byte_add(sys::BUFFER_TAG_OFFSET).cast();
        let key = Key {
            kind: KeyKind::RELATION_PAGE,
            tablespace: BufferTag::spcOid.read_value(tag),
            database: BufferTag::dbOid.read_value(tag),
            relation: BufferTag::relNumber.read_value(tag),
            fork: BufferTag::forkNum.read_value(tag) as u8,
            block: BufferTag::blockNum.read_value(tag),
        };
        let usage_count = (state & sys::BUF_USAGECOUNT_MASK) >> sys::BUF_USAGECOUNT_SHIFT;
        let is_listed = state & REQUIRED_FLAGS == REQUIRED_FLAGS && key.get_relation_fork().is_some();
        is_listed.then(|| BufferedPage::new(&key, usage_count))
    };
    (0..read_global!(NBuffers) as usize).filter_map(read_buffer).collect()
}
