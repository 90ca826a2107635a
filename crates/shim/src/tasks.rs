//! Work that the agent or an operator asks a backend to do, with `SET branchline.run_task = NAME`.
//!
//! A setting needs no catalog entry, so it works in every database and on a standby, and appears in no dump.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_void};

use branchline_compute_shared::{Backend, BufferedPage};
use branchline_types::Fork;

use crate::backend::CurrentProcess;
use crate::postgres::{Buffer, borrow_text, define_setting, finish_setting_check, iterate_buffers, read_global, sys};
use crate::server::get_server;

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
        b"load_status_files" => crate::warming::load_status_files().map_err(|error| error.to_string()),
        b"use_huge_pages" => crate::huge_pages::collapse_shared_memory(),
        b"flush_unlogged" => {
            crate::unlogged::flush_buffers();
            Ok(())
        }
        b"flush_wal" => {
            CurrentProcess.flush_wal(CurrentProcess.get_wal_position());
            Ok(())
        }
        b"ignore_signals" => {
            crate::termination::ignore_signals();
            Ok(())
        }
        b"log_free_space" => {
            log_free_space_maps();
            Ok(())
        }
        b"write_statistics" => {
            // SAFETY: it writes the statistics file under the locks of the entries, and leaves them in place.
            unsafe { sys::pgstat_before_server_shutdown(0, 0) };
            Ok(())
        }
        b"write_statement_statistics" => {
            crate::statement_statistics::write_file();
            Ok(())
        }
        b"fill_wal_page" => {
            crate::backend::log_noop_record(&[0; branchline_types::PAGE_SIZE]);
            Ok(())
        }
        b"save_slots" => {
            crate::slots::save_slots();
            Ok(())
        }
        name => match name.strip_prefix(b"restore_slot ") {
            Some(state) => crate::slots::restore_slot(state),
            None => Err(format!("there is no task \"{}\"", name.escape_ascii())),
        },
    })
}

fn iterate_logged_buffers() -> impl Iterator<Item = Buffer> {
    iterate_buffers(sys::BM_PERMANENT, sys::BM_PERMANENT).filter(|buffer| buffer.key.get_relation_fork().is_some())
}

fn list_buffers() -> Vec<BufferedPage> {
    let get_usage_count = |state| (state & sys::BUF_USAGECOUNT_MASK) >> sys::BUF_USAGECOUNT_SHIFT;
    iterate_logged_buffers().map(|buffer| BufferedPage::new(&buffer.key, get_usage_count(buffer.state))).collect()
}

/// The shim logs a page of a free-space map whenever PostgreSQL writes it.
fn log_free_space_maps() {
    let is_selected =
        |buffer: &Buffer| buffer.key.fork == Fork::FreeSpaceMap as u8 && buffer.state & sys::BM_DIRTY != 0;
    for buffer in iterate_logged_buffers().filter(is_selected) {
        // SAFETY: evicting any unpinned buffer is harmless, and the statement has a resource owner.
        unsafe { sys::EvictUnpinnedBuffer(buffer.number, &mut false) };
    }
    CurrentProcess.flush_wal(CurrentProcess.get_wal_position());
}
