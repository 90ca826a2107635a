//! Decides which commits end the catalog lease of replaced servers, and so fail the statements that still run there.
//!
//! Every commit that invalidates a catalog cache does, with two exceptions that routine work needs: one that has changed
//! only the statistics or the files of relations, and one that has changed only temporary relations. A commit that
//! mixes the two ends the lease, because its messages equal those of `ALTER TABLE` beside a temporary table.

use std::cell::Cell;
use std::ffi::c_int;
use std::{ptr, thread};

use crate::postgres::locks::list_write_locks;
use crate::postgres::{has_transaction_id, read_global, sys};
use crate::server::get_server;
use crate::utility_commands::may_have_effects;

/// What the transaction's commands can have defined.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DefinitionScope {
    Nothing,
    /// Only relations that the invalidation messages name, and the objects that belong to them.
    Relations,
    Anything,
}

thread_local!(static SCOPE: Cell<DefinitionScope> = const { Cell::new(DefinitionScope::Nothing) });

/// Runs before each utility `command`, also one in a function or in another command.
pub fn record_command(command: &[u8], is_subcommand: bool) {
    let scope = match command {
        b"COMMIT PREPARED" => {
            if get_server().get_granted_catalog_lease().get_state().may_have_prepared_change {
                end_lease();
            }
            DefinitionScope::Nothing
        }
        b"ANALYZE" | b"LISTEN" | b"NOTIFY" | b"SET CONSTRAINTS" | b"TRUNCATE TABLE" | b"UNLISTEN" | b"VACUUM" => {
            DefinitionScope::Nothing
        }
        b"CHECKPOINT" | b"DISCARD PLANS" | b"DISCARD SEQUENCES" | b"PREPARE TRANSACTION" => DefinitionScope::Nothing,
        _ if !may_have_effects(command) => DefinitionScope::Nothing,
        b"ALTER SEQUENCE" | b"ALTER TABLE" | b"CREATE INDEX" | b"CREATE SEQUENCE" | b"CREATE TABLE"
        | b"CREATE TABLE AS" | b"CREATE VIEW" | b"DISCARD ALL" | b"DISCARD TEMP" | b"DROP INDEX" | b"DROP SEQUENCE"
        | b"DROP TABLE" | b"DROP VIEW" | b"SELECT INTO" => DefinitionScope::Relations,
        // `CREATE TABLE (LIKE ...)` and `ALTER TABLE` generate these for their own relation.
        b"COMMENT" | b"CREATE STATISTICS" if is_subcommand => DefinitionScope::Relations,
        _ => DefinitionScope::Anything,
    };
    SCOPE.set(SCOPE.get().max(scope));
}

/// Runs in PostgreSQL's hook for object accesses. At the commit, a dropped relation's schema is no longer known.
pub fn record_access(access: sys::ObjectAccessType, class: sys::Oid, object: sys::Oid) {
    if matches!((access, class), (sys::OAT_DROP | sys::OAT_POST_ALTER, sys::RelationRelationId)) && is_permanent(object)
    {
        SCOPE.set(DefinitionScope::Anything);
    }
}

/// Returns false for a temporary relation and for an absent one. A transaction is open.
fn is_permanent(relation: sys::Oid) -> bool {
    // SAFETY: both functions accept an absent object.
    unsafe {
        let schema = sys::get_rel_namespace(relation);
        schema != 0 && !sys::isAnyTempNamespace(schema)
    }
}

/// A statement such as `UPDATE pg_class` keeps its lock, which DDL and `ANALYZE` do not. `COMMENT` does, but
/// only queries read `pg_description`, under their own snapshots.
fn has_updated_catalog_directly() -> bool {
    // SAFETY: a transaction is open.
    let is_table = |relation| unsafe { sys::get_rel_relkind(relation) } as u8 == b'r';
    list_write_locks()
        .into_iter()
        .filter(|&relation| relation != sys::DescriptionRelationId)
        .any(|relation| relation < sys::FirstNormalObjectId && is_table(relation))
}

/// The transaction is about to commit or to be prepared.
fn has_changed_catalogs() -> bool {
    let (mut has_statistics, mut has_definitions, mut relations) = (false, false, Vec::new());
    // SAFETY: the subtransactions have ended. The function copies the messages into the transaction's memory, and the first
    // byte of each is its kind.
    unsafe {
        let mut messages = ptr::null_mut();
        for index in 0..sys::xactGetCommittedInvalidationMessages(&mut messages, &mut false) as usize {
            let message = messages.byte_add(index * sys::INVALIDATION_SIZE);
            match c_int::from(message.cast::<i8>().read()) {
                sys::SHAREDINVALSNAPSHOT_ID => {}
                sys::SHAREDINVALRELCACHE_ID => {
                    relations.push(message.byte_add(sys::INVALIDATED_RELATION_OFFSET).cast::<sys::Oid>().read())
                }
                sys::RELNAMENSP | sys::RELOID | sys::STATEXTDATASTXOID | sys::STATRELATTINH => has_statistics = true,
                _ => has_definitions = true,
            }
        }
    }
    let is_exempt = match SCOPE.get() {
        // A change of a catalog without a cache, such as `pg_largeobject_metadata`, has no message.
        DefinitionScope::Anything => false,
        _ if !has_statistics && !has_definitions && relations.is_empty() => return false,
        DefinitionScope::Nothing if !has_definitions => true,
        // Zero stands for all relations.
        _ => !relations.is_empty() && relations.iter().all(|&relation| relation != 0 && !is_permanent(relation)),
    };
    !is_exempt || has_updated_catalog_directly()
}

fn end_lease() {
    thread::sleep(get_server().get_granted_catalog_lease().record_change());
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    let is_change = || has_transaction_id() && has_changed_catalogs();
    match event {
        sys::XACT_EVENT_PRE_COMMIT if is_change() => end_lease(),
        sys::XACT_EVENT_PRE_PREPARE if is_change() => get_server().get_granted_catalog_lease().record_prepared_change(),
        // A command such as `CREATE INDEX CONCURRENTLY` continues in another transaction.
        sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE
            if read_global!(ActivePortal).is_null() =>
        {
            SCOPE.set(DefinitionScope::Nothing)
        }
        _ => {}
    }
}
