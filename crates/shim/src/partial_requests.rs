//! Keeps an error that invites a retry from reaching a client whose request has already committed a transaction.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::admission::explain_read_only;
use crate::errors::{find_field, is_raised_by_shim};
use crate::outcome::{finish_batch, may_have_committed};

static WAS_FORCED_READ_ONLY: AtomicBool = AtomicBool::new(false);

/// The transaction stays read-only if its fence is lifted before it writes.
pub fn record_forced_read_only() {
    WAS_FORCED_READ_ONLY.store(true, Relaxed);
}

/// Runs at each `ReadyForQuery`.
pub fn finish_request() {
    finish_batch();
    WAS_FORCED_READ_ONLY.store(false, Relaxed);
}

/// Returns what the client must get in place of the `ErrorResponse` with `body`.
pub fn amend_error(body: &[u8]) -> Option<Vec<u8>> {
    (may_have_committed() && implies_no_commit(body)).then(|| encode_unknown_outcome(body))
}

/// Returns false for an error that stock PostgreSQL would raise too, such as its own serialization failure. A termination
/// always counts, because the agent stops a server in the same way.
fn implies_no_commit(body: &[u8]) -> bool {
    // An error that the shim has encoded itself has no routine.
    let is_from_shim = is_raised_by_shim(body) || find_field(body, b"R").is_empty();
    let severity = find_field(body, b"V");
    match find_field(body, b"C") {
        b"08007" => false,
        // The log can have a commit whose write to the local disk has failed.
        _ if severity == b"PANIC" || (severity == b"FATAL" && is_from_shim) => true,
        b"40001" => is_from_shim,
        // The shim raises this code for a refusal, and encodes it only for the client's own timeout or cancel request.
        b"57014" => is_raised_by_shim(body),
        // A termination ends a wait for storage with PostgreSQL's own I/O error, of severity `ERROR`.
        b"57P01" => true,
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
