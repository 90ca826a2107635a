//! Completes the WAL of `CREATE DATABASE`, whose page images do not reproduce two kinds of page:
//!
//! - A sequence's image has a `log_count` that only the template's WAL covers.
//! - Each image omits the page's free space, which is where BRIN range maps and visibility maps keep their contents.
//!
//! Whichever process writes such a page logs it again. A marker file tells it that the database is being created. The
//! transaction writes all remaining pages before it commits, and until then no session can change one.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io, ptr};

use branchline_postgres_format::{PAGE_HEADER_SIZE, Page, PageHeader, SequenceTuple};
use branchline_types::{Error, Key, Result};

use crate::errors::raise_storage_error;
use crate::postgres::{insert_page_image, read_global, sys};
use crate::startup::get_server;

/// The database that the current transaction creates, or zero.
static NEW_DATABASE: AtomicU32 = AtomicU32::new(0);
static NEXT_ACCESS_HOOK: OnceLock<sys::object_access_hook_type> = OnceLock::new();

pub fn install_hooks() {
    NEXT_ACCESS_HOOK.get_or_init(|| read_global!(object_access_hook));
    // SAFETY: the postmaster has one thread, and the callback ignores its argument.
    unsafe {
        sys::object_access_hook = Some(observe_access);
        sys::RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
    }
}

fn get_marker_path(database: sys::Oid) -> PathBuf {
    get_server().get_directory().join(format!("creating-database-{database}"))
}

fn raise_marker_error(result: io::Result<()>) {
    if let Err(error) = result.map_err(Error::from) {
        raise_storage_error(sys::ERROR, &error.add_context("updating the marker file of a new database"));
    }
}

/// PostgreSQL reports a new database before it copies the template.
unsafe extern "C" fn observe_access(
    access: sys::ObjectAccessType,
    class: sys::Oid,
    object: sys::Oid,
    column: c_int,
    argument: *mut c_void,
) {
    if let Some(Some(next_hook)) = NEXT_ACCESS_HOOK.get() {
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { next_hook(access, class, object, column, argument) };
    }
    if access == sys::OAT_POST_CREATE && class == sys::DatabaseRelationId {
        NEW_DATABASE.store(object, Relaxed);
        let result = fs::write(get_marker_path(object), []);
        raise_marker_error(result);
    }
}

extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    let database = NEW_DATABASE.load(Relaxed);
    if database == 0 || !matches!(event, sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_ABORT) {
        return;
    }
    let is_commit = event == sys::XACT_EVENT_PRE_COMMIT;
    if is_commit {
        // SAFETY: no other session can use the database. Its next reads return the pages as they were logged.
        unsafe {
            sys::FlushDatabaseBuffers(database);
            sys::DropDatabaseBuffers(database);
        }
        crate::init_forks::log_missing_forks_of_copy(database);
    }
    let result = fs::remove_file(get_marker_path(database));
    if is_commit {
        raise_marker_error(result);
    }
    NEW_DATABASE.store(0, Relaxed);
}

/// A page without line pointers is the only kind whose free space can hold data.
fn has_data_in_free_space(page: &Page) -> bool {
    page.get_lower() == PAGE_HEADER_SIZE
        && page.get(PAGE_HEADER_SIZE..page.get_upper()).is_some_and(|bytes| bytes.iter().any(|byte| *byte != 0))
}

/// Logs `page` again if it is a copy that its image does not reproduce. Returns the contents to store in that case.
pub fn log_copied_page(key: &Key, page: &Page) -> Result<Option<Box<Page>>> {
    let sequence = SequenceTuple::parse(page).filter(|tuple| tuple.log_count > 0);
    if sequence.is_none() && !has_data_in_free_space(page) || !fs::exists(get_marker_path(key.database))? {
        return Ok(None);
    }
    let mut copy = Box::new(*page);
    if let Some(tuple) = sequence {
        SequenceTuple { log_count: 0, ..tuple }.write_to_page(&mut copy);
    }
    // SAFETY: the creating transaction is still open, so the server is a primary whose shutdown checkpoint has not begun.
    unsafe { insert_page_image(key, &copy) };
    Ok(Some(copy))
}
