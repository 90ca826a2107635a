//! Logs the name of each dropped database. Its sequences cannot be read from here, so a move of `writes` reads them from the
//! state before the drop, if its target has a database of that name.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;

use branchline_types::SequenceRewind;

use super::{log_rewind, sys};
use crate::postgres::{borrow_text, read_global};

static NEXT_ACCESS_HOOK: OnceLock<sys::object_access_hook_type> = OnceLock::new();

pub fn install_hook() {
    NEXT_ACCESS_HOOK.get_or_init(|| read_global!(object_access_hook));
    // SAFETY: the postmaster has one thread.
    unsafe { sys::object_access_hook = Some(observe_access) };
}

unsafe extern "C" fn observe_access(
    access: sys::ObjectAccessType,
    class: sys::Oid,
    object: sys::Oid,
    column: c_int,
    argument: *mut c_void,
) {
    // SAFETY: the arguments are PostgreSQL's. It reports a drop in a writing transaction, before it deletes the row.
    unsafe {
        if let Some(Some(next_hook)) = NEXT_ACCESS_HOOK.get() {
            next_hook(access, class, object, column, argument);
        }
        if access == sys::OAT_DROP && class == sys::DatabaseRelationId {
            sys::GetTopTransactionId();
            let database_name = String::from_utf8_lossy(borrow_text(sys::get_database_name(object))).into_owned();
            log_rewind(&SequenceRewind { database_oid: object, database_name, ..Default::default() }, None, false);
        }
    }
}
