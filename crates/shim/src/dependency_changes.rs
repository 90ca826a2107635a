//! Tells the agent when to list the libraries and collations in use again.

#![allow(unsafe_code)]

use std::ffi::c_char;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::postgres::{borrow_text, sys};
use crate::server::get_server;

/// A statement needs one of these to begin the use of a library or collation. Other DDL can run at any rate, and a swap
/// would have to list the catalogs again during its pause.
const KEYWORD_STEMS: [&[u8]; 5] = [b"collat", b"database", b"extension", b"language", b"librar"];

static HAS_CHANGE: AtomicBool = AtomicBool::new(false);

/// # Safety
/// `statement` is a utility statement that is about to run, and `text` is the query string that contains it.
pub unsafe fn record_statement(statement: *mut sys::PlannedStmt, text: *const c_char) {
    // SAFETY: the caller guarantees it, and a command's name is static.
    let text = unsafe {
        let tag = sys::CreateCommandTag(sys::PlannedStmt::utilityStmt.read_value(statement));
        let command = borrow_text(sys::GetCommandTagName(tag));
        if command == b"COMMIT PREPARED" {
            HAS_CHANGE.fetch_or(get_server().get_granted_catalog_lease().get_state().may_have_prepared_change, Relaxed);
        }
        if !["CREATE", "ALTER", "DROP", "SELECT"].iter().any(|verb| command.starts_with(verb.as_bytes())) {
            return;
        }
        let offset = sys::PlannedStmt::stmt_location.read_value(statement).max(0) as usize;
        let rest = borrow_text(text).get(offset..).unwrap_or_default();
        // A length of 0 means the rest of the string.
        rest.get(..sys::PlannedStmt::stmt_len.read_value(statement) as usize)
            .filter(|text| !text.is_empty())
            .unwrap_or(rest)
    };
    let contains_stem = |stem: &&[u8]| text.windows(stem.len()).any(|window| window.eq_ignore_ascii_case(stem));
    HAS_CHANGE.fetch_or(KEYWORD_STEMS.iter().any(contains_stem), Relaxed);
}

/// Runs once the transaction has ended, before its client learns of that.
pub fn finish_transaction() {
    if HAS_CHANGE.load(Relaxed) {
        HAS_CHANGE.store(false, Relaxed);
        get_server().record_dependency_change();
    }
}
