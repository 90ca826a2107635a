//! Logs the names that sequences and databases are about to lose, because a move of `writes` matches them by name.
//!
//! Each column that owns a sequence, or uses it in its default, gives it the further name `SCHEMA.TABLE.COLUMN`.
//!
//! The sequences of a dropped database cannot be read from here, so a move reads them from the state before the drop.

use std::ptr;

use branchline_types::SequenceRewind;

use super::{SequenceName, log_rewind};
use crate::catalog_scan::{read_leading_oids, scan_catalog};
use crate::postgres::borrow_text;
use crate::postgres::sys::{self, Oid};

/// The catalog cache still has the object's old row. PostgreSQL does not say what has changed, and a name that stays is
/// harmless in the log.
pub fn observe_access(access: sys::ObjectAccessType, class: Oid, object: Oid) {
    // SAFETY: PostgreSQL reports these changes in a writing transaction.
    unsafe {
        match (access, class) {
            (sys::OAT_DROP, sys::DatabaseRelationId) => log_database_name(object, false),
            (sys::OAT_POST_ALTER, sys::DatabaseRelationId) => log_database_name(object, true),
            (sys::OAT_POST_ALTER, sys::NamespaceRelationId) => log_names_in_schema(object),
            (sys::OAT_POST_ALTER, sys::RelationRelationId) => log_relation_names(object),
            // PostgreSQL drops both before their column.
            (sys::OAT_DROP, sys::RelationRelationId | sys::AttrDefaultRelationId) => log_column_names(class, object),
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

/// Logs the name of `relation`, or of its `column`, as a name of `sequence`. It needs no lock on either.
unsafe fn log_name(sequence: Oid, relation: Oid, column: Option<sys::AttrNumber>) {
    // SAFETY: the caller's transaction can write. A look-up of a dropped object returns null or zero.
    unsafe {
        let schema = sys::get_rel_namespace(relation);
        let name = sys::get_rel_name(relation);
        if is_sequence(sequence) && !name.is_null() && !sys::isAnyTempNamespace(schema) {
            let column_name = column.map_or(ptr::null(), |column| sys::get_attname(relation, column, true));
            let name = SequenceName::new(sequence, &[sys::get_namespace_name(schema), name, column_name]);
            log_rewind(&name.build_rewind(0, false, true), None, true);
        }
    }
}

unsafe fn is_sequence(relation: Oid) -> bool {
    // SAFETY: the caller's transaction is in progress.
    unsafe { sys::get_rel_relkind(relation) as u8 == b'S' }
}

/// Logs the names of a sequence, or those that a table's columns give to sequences.
unsafe fn log_relation_names(relation: Oid) {
    // SAFETY: the caller's transaction can write.
    unsafe {
        if is_sequence(relation) {
            log_name(relation, relation, None);
            log_column_names(sys::RelationRelationId, relation);
        } else {
            scan_dependents(sys::RelationRelationId, relation, |class, object| log_column_names(class, object));
        }
    }
}

/// Logs the column of an owned sequence, or the column of a default for each sequence in it. It ignores other objects.
unsafe fn log_column_names(class: Oid, object: Oid) {
    // SAFETY: the caller's transaction can write.
    unsafe {
        let log_column = |sequence| {
            scan_referenced_relations(class, object, |table, column| {
                if column != 0 {
                    log_name(sequence, table, Some(column));
                }
            })
        };
        match class {
            sys::RelationRelationId if is_sequence(object) => log_column(object),
            sys::AttrDefaultRelationId => scan_referenced_relations(class, object, |relation, column| {
                if column == 0 {
                    log_column(relation);
                }
            }),
            _ => {}
        }
    }
}

unsafe fn log_names_in_schema(schema: Oid) {
    // SAFETY: the caller's transaction can write.
    unsafe {
        scan_dependents(sys::NamespaceRelationId, schema, |class, object| {
            if class == sys::RelationRelationId {
                log_relation_names(object);
            }
        });
    }
}

/// Passes the class and OID of each object that depends on `object` to `visit_dependent`.
unsafe fn scan_dependents(class: Oid, object: Oid, visit_dependent: impl Fn(Oid, Oid)) {
    let conditions = [(sys::Anum_pg_depend_refclassid, class), (sys::Anum_pg_depend_refobjid, object)];
    // SAFETY: the caller's transaction is in progress. A row of `pg_depend` begins with `classid` and `objid`.
    unsafe {
        scan_catalog(sys::DependRelationId, sys::DependReferenceIndexId, ptr::null_mut(), &conditions, |row| {
            let [class, object] = read_leading_oids(row);
            visit_dependent(class, object);
        });
    }
}

/// Passes each relation on which `object` depends to `visit_relation`, with the column number or zero.
unsafe fn scan_referenced_relations(class: Oid, object: Oid, visit_relation: impl Fn(Oid, sys::AttrNumber)) {
    let conditions = [(sys::Anum_pg_depend_classid, class), (sys::Anum_pg_depend_objid, object)];
    // SAFETY: the caller's transaction is in progress. Columns 4 to 6 of `pg_depend` name the referenced object.
    unsafe {
        scan_catalog(sys::DependRelationId, sys::DependDependerIndexId, ptr::null_mut(), &conditions, |row| {
            if let [_, _, _, sys::RelationRelationId, relation, column] = read_leading_oids(row) {
                visit_relation(relation, column as sys::AttrNumber);
            }
        });
    }
}
