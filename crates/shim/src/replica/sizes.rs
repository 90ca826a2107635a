//! A replica has no pages of unlogged and temporary relations, so a size that would include one fails.

#![allow(unsafe_code)]

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_types::Fork;

use super::restrictions::refuse_action;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys;

pub static BUILTINS: &[Interception] = define_interceptions!(
    measure_relation => [pg_relation_size, pg_table_size, pg_indexes_size, pg_total_relation_size],
    measure_directory => [pg_database_size_oid, pg_database_size_name, pg_tablespace_size_oid, pg_tablespace_size_name],
);

/// Only an unlogged relation has an init fork.
static HAS_SEEN_INIT_FORK: AtomicBool = AtomicBool::new(false);

/// Runs when PostgreSQL looks up a relation's file by its path.
pub fn observe_fork(fork: Fork) {
    if fork == Fork::Init {
        HAS_SEEN_INIT_FORK.store(true, Relaxed);
    }
}

fn measure_relation(call: Call) -> usize {
    // SAFETY: the functions are strict, and their first argument is an OID. They run in a transaction.
    let is_local = unsafe {
        let relation = call.locate_sql_argument(0).read() as sys::Oid;
        sys::get_rel_relkind(relation) != 0 && sys::get_rel_persistence(relation) as u8 != b'p'
    };
    if is_local {
        refuse_action("measure an unlogged or temporary relation");
    }
    call.run_original()
}

fn measure_directory(call: Call) -> usize {
    HAS_SEEN_INIT_FORK.store(false, Relaxed);
    let size = call.run_original();
    if HAS_SEEN_INIT_FORK.load(Relaxed) {
        refuse_action("measure a database or tablespace that has an unlogged relation");
    }
    size
}
