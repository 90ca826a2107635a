//! Logs the names that sequences and databases are about to lose, because a move of `writes` matches them by name.
//!
//! The sequences of a dropped database cannot be read from here, so a move reads them from the state before the drop.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use branchline_types::SequenceRewind;

use super::sys::{self, Oid};
use super::{SequenceName, log_rewind};
use crate::catalog_scan::{read_leading_oids, scan_catalog};
use crate::postgres::{borrow_text, read_global};

static NEXT_ACCESS_HOOK: OnceLock<sys::object_access_hook_type> = OnceLock::new();

pub fn install_hook() {
    NEXT_ACCESS_HOOK.get_or_init(|| read_global!(object_access_hook));
    // SAFETY: the postmaster has one thread.
    unsafe { sys::object_access_hook = Some(observe_access) };
}

/// The catalog cache still has the object's old row. PostgreSQL does not say what has changed, and a name that stays is
/// harmless in the log.
unsafe extern "C" fn observe_access(
    access: sys::ObjectAccessType,
    class: Oid,
    object: Oid,
    column: c_int,
    argument: *mut c_void,
) {
    // SAFETY: the arguments are PostgreSQL's. It reports these changes in a writing transaction.
    unsafe {
        if let Some(Some(next_hook)) = NEXT_ACCESS_HOOK.get() {
            next_hook(access, class, object, column, argument);
        }
        match (access, class) {
            (sys::OAT_DROP, sys::DatabaseRelationId) => log_database_name(object, false),
            (sys::OAT_POST_ALTER, sys::DatabaseRelationId) => log_database_name(object, true),
            (sys::OAT_POST_ALTER, sys::NamespaceRelationId) => log_names_in_schema(object),
            (sys::OAT_POST_ALTER, sys::RelationRelationId) => log_sequence_name(object),
            _ => {}
        }
    }
}

unsafe fn log_database_name(database_oid: Oid, is_kept: bool) {
    // SAFETY: the caller's transaction can write.
    unsafe {
        sys::GetTopTransactionId();
        let database_name = String::from_utf8_lossy(borrow_text(sys::get_database_name(database_oid))).into_owned();
        log_rewind(&SequenceRewind { database_oid, database_name, ..Default::default() }, None, is_kept);
    }
}

/// Does nothing for another kind of relation. It needs no lock on `relation`.
unsafe fn log_sequence_name(relation: Oid) {
    // SAFETY: the caller's transaction can write. A look-up of a dropped object returns null or zero.
    unsafe {
        if sys::get_rel_relkind(relation) as u8 != b'S' {
            return;
        }
        let schema = sys::get_rel_namespace(relation);
        let name = sys::get_rel_name(relation);
        if !name.is_null() && !sys::isAnyTempNamespace(schema) {
            let name = SequenceName::new(relation, sys::get_namespace_name(schema), name);
            log_rewind(&name.build_rewind(0, false, true), None, true);
        }
    }
}

unsafe fn log_names_in_schema(schema: Oid) {
    let conditions =
        [(sys::Anum_pg_depend_refclassid, sys::NamespaceRelationId), (sys::Anum_pg_depend_refobjid, schema)];
    // SAFETY: the caller's transaction can write. A row of `pg_depend` begins with `classid` and `objid`.
    unsafe {
        scan_catalog(sys::DependRelationId, sys::DependReferenceIndexId, ptr::null_mut(), &conditions, |row| {
            if let [sys::RelationRelationId, relation] = read_leading_oids(row) {
                log_sequence_name(relation);
            }
        });
    }
}
