//! Keeps an error that invites a retry from reaching a client whose request has already committed a transaction.
//!
//! It filters the messages of every connection, after any change for a gateway. A log hook would miss unlogged errors.

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::ErrorMark;

use super::outcome::{find_field, finish_batch, may_have_committed};
use super::{ROUTINE_NAME, amend_unlogged_io_error};
use crate::admission::explain_read_only;
use crate::session_state::{ERROR_RESPONSE, READY_FOR_QUERY, replace_put_message, sys};

static NEXT_METHOD: OnceLock<sys::PutMessageMethod> = OnceLock::new();
static WAS_FORCED_READ_ONLY: AtomicBool = AtomicBool::new(false);

/// The transaction stays read-only if its fence is lifted before it writes.
pub fn record_forced_read_only() {
    WAS_FORCED_READ_ONLY.store(true, Relaxed);
}

/// Runs in the postmaster.
pub fn install_hook() {
    NEXT_METHOD.get_or_init(|| replace_put_message(Some(put_message)));
}

unsafe extern "C" fn put_message(tag: c_char, body: *const c_char, length: usize) -> c_int {
    let next_method = NEXT_METHOD.get().copied().flatten().expect("the hook is installed");
    if tag as u8 == READY_FOR_QUERY {
        finish_batch();
        WAS_FORCED_READ_ONLY.store(false, Relaxed);
    } else if tag as u8 == ERROR_RESPONSE
        // SAFETY: an error's body is not empty, so the pointer is not null.
        && let Some(error) = amend_error(unsafe { std::slice::from_raw_parts(body.cast(), length) })
    {
        // SAFETY: the length is the buffer's.
        return unsafe { next_method(tag, error.as_ptr().cast(), error.len()) };
    }
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { next_method(tag, body, length) }
}

/// Returns what the client must get in place of the `ErrorResponse` with `body`.
fn amend_error(body: &[u8]) -> Option<Vec<u8>> {
    if ErrorMark::split_from(body).0.is_some() {
        return None;
    }
    let io_error = amend_unlogged_io_error(body);
    let body = io_error.as_deref().unwrap_or(body);
    if may_have_committed() && implies_no_commit(body) { Some(encode_unknown_outcome(body)) } else { io_error }
}

/// Returns false for an error that stock PostgreSQL would raise too, such as its own serialization failure. A termination
/// always counts, because the agent stops a server in the same way.
fn implies_no_commit(body: &[u8]) -> bool {
    // An error that the shim has encoded itself has no routine.
    let is_from_shim = [ROUTINE_NAME.to_bytes(), b""].contains(&find_field(body, b"R"));
    match find_field(body, b"C") {
        b"40001" | b"57014" => is_from_shim,
        b"57P01" => is_from_shim || find_field(body, b"V") == b"FATAL",
        b"25006" => WAS_FORCED_READ_ONLY.load(Relaxed) || explain_read_only().is_some(),
        _ => false,
    }
}

fn encode_unknown_outcome(body: &[u8]) -> Vec<u8> {
    let fields = body.split(|&byte| byte == 0).map(|field| match field.first() {
        Some(b'C') => b"C08007".to_vec(),
        Some(b'M') => [field, b", and the last request may have committed a transaction"].concat(),
        _ => field.to_vec(),
    });
    fields.collect::<Vec<_>>().join(&0)
}
