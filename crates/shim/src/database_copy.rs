//! Completes the WAL of `CREATE DATABASE`, whose page images do not reproduce two kinds of page:
//!
//! - A sequence's image has a `log_count` that only the template's WAL covers.
//! - Each image omits the page's free space, which is where BRIN range maps and visibility maps keep their contents.
//!
//! Whichever process writes such a page logs it again. A marker file tells it that the database is being created. The
//! transaction writes all remaining pages before it commits, and until then no session can change one.

#![allow(unsafe_code)]

use std::path::PathBuf;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use branchline_postgres_format::{PAGE_HEADER_SIZE, Page, PageHeader, SequenceTuple};
use branchline_types::{Error, Key, Result};

use crate::errors::raise_storage_error;
use crate::postgres::{insert_page_image, sys};
use crate::server::get_server;

/// The database that the current transaction creates, or zero.
static NEW_DATABASE: AtomicU32 = AtomicU32::new(0);

fn get_marker_path(database: sys::Oid) -> PathBuf {
    get_server().get_directory().join(format!("creating-database-{database}"))
}

fn raise_marker_error(result: io::Result<()>) {
    if let Err(error) = result.map_err(Error::from) {
        raise_storage_error(sys::ERROR, &error.add_context("updating the marker file of a new database"));
    }
}

/// PostgreSQL reports a new database before it copies the template.
pub fn observe_access(access: sys::ObjectAccessType, class: sys::Oid, object: sys::Oid) {
    if access == sys::OAT_POST_CREATE && class == sys::DatabaseRelationId {
        NEW_DATABASE.store(object, Relaxed);
        let result = fs::write(get_marker_path(object), []);
        raise_marker_error(result);
    }
}

pub fn handle_transaction_event(event: sys::XactEvent) {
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
