//! Logs the init forks of unlogged relations that stock PostgreSQL leaves to its data directory.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::{fs, io};

use branchline_compute_shared::{FileClass, resolve_file_class};
use branchline_postgres_format::{DEFAULT_TABLESPACE, DatabaseDirectory, PageHeader, RelationPath};
use branchline_types::{Fork, Lsn, PAGE_SIZE, RelationFork, RelationId, Result};

use crate::backend::CurrentProcess;
use crate::errors::raise_storage_error;
use crate::postgres::{LockedBuffer, has_transaction_id, is_in_recovery, iterate_removed_files, read_global, sys};

thread_local! {
    /// The relations whose init forks the current transaction has extended. Exit callbacks can commit, so it has no destructor.
    static EXTENDED_RELATIONS: ManuallyDrop<RefCell<Vec<RelationId>>> = const { ManuallyDrop::new(RefCell::new(Vec::new())) };
}

pub fn record_extension(relation: RelationId) {
    // `CREATE INDEX CONCURRENTLY` has no XID yet.
    if !is_in_recovery() {
        EXTENDED_RELATIONS.with(|relations| {
            let mut relations = relations.borrow_mut();
            if relations.last() != Some(&relation) {
                relations.push(relation);
            }
        });
    }
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    match event {
        sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE => {
            while let Some(relation) = EXTENDED_RELATIONS.with(|relations| relations.borrow_mut().pop()) {
                log_unlogged_pages(relation);
            }
            if has_transaction_id() {
                iterate_removed_files(false).for_each(log_missing_fork);
            }
        }
        sys::XACT_EVENT_ABORT => EXTENDED_RELATIONS.with(|relations| relations.borrow_mut().clear()),
        _ => {}
    }
}

/// Returns `None` if the relation has no init fork.
fn count_blocks(relation: RelationId) -> Option<u32> {
    let path = RelationPath { file: RelationFork { relation, fork: Fork::Init }, segment: 0 };
    fs::metadata(path.to_string()).ok().map(|metadata| (metadata.len() / PAGE_SIZE as u64) as u32)
}

/// Generic WAL, which `bloom` uses, logs nothing for an unlogged relation, not even its init fork.
fn log_unlogged_pages(relation: RelationId) {
    // `CREATE DATABASE` logs all that it copies.
    if relation.database != read_global!(MyDatabaseId) {
        return;
    }
    for block in 0..count_blocks(relation).unwrap_or(0) {
        // SAFETY: the block exists, and this transaction has created its file.
        let mut buffer = unsafe { LockedBuffer::lock_block(RelationFork { relation, fork: Fork::Init }, block, true) };
        if !buffer.get_page().is_new() && buffer.get_page().get_lsn() == Lsn(0) {
            buffer.change_page(false, |_| {});
        }
        buffer.release_buffer();
    }
}

/// `CREATE INDEX CONCURRENTLY` commits an index before it builds the init fork. If the build never ends, only an init fork
/// in the WAL makes the next server create the index's file.
fn log_missing_fork(relation: RelationId) {
    // SAFETY: the transaction is in progress.
    unsafe {
        let oid = sys::RelidByRelfilenumber(relation.tablespace, relation.number);
        if sys::get_rel_relkind(oid) as u8 == b'i'
            && sys::get_rel_persistence(oid) as u8 == b'u'
            && count_blocks(relation).is_none()
        {
            log_empty_fork(relation);
        }
    }
}

fn log_empty_fork(relation: RelationId) {
    let locator = [relation.tablespace, relation.database, relation.number];
    // SAFETY: the transaction can write, and a `RelFileLocator` is these three OIDs.
    unsafe { sys::log_smgrcreate(locator.as_ptr().cast(), Fork::Init as sys::ForkNumber) };
}

/// The forks that [`log_missing_fork`] has logged are not in this server's directory, so `CREATE DATABASE` does not copy them.
pub fn log_missing_forks_of_copy(database: sys::Oid) {
    let relations = match list_relations_without_fork(database) {
        Ok(relations) => ManuallyDrop::new(relations),
        Err(error) => raise_storage_error(sys::ERROR, &error.add_context("listing the files of a new database")),
    };
    relations.iter().copied().for_each(log_empty_fork);
    drop(ManuallyDrop::into_inner(relations));
}

/// Returns the unlogged relations of `database` that have no init fork.
fn list_relations_without_fork(database: sys::Oid) -> Result<Vec<RelationId>> {
    let mut tablespaces = vec![DEFAULT_TABLESPACE];
    for entry in fs::read_dir("pg_tblspc")? {
        tablespaces.extend(entry?.file_name().to_str().and_then(|name| name.parse::<sys::Oid>().ok()));
    }
    let mut relations = Vec::new();
    for tablespace in tablespaces {
        let entries = match fs::read_dir(DatabaseDirectory { tablespace, database }.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        for entry in entries {
            if let Some(RelationPath { file: RelationFork { relation, fork: Fork::Main }, segment: 0 }) =
                RelationPath::parse(entry?.path().as_os_str().as_encoded_bytes())
                && count_blocks(relation).is_none()
                && resolve_file_class(relation, &CurrentProcess)? == FileClass::Local
            {
                relations.push(relation);
            }
        }
    }
    Ok(relations)
}
