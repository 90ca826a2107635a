//! Refuses the functions that tell whether a large object exists now, regardless of the statement's snapshot.
//!
//! Applications create and delete large objects like rows, so those commits do not end the catalog lease.

use branchline_types::Result;

use super::{refuse_statement, refuses_new_snapshots};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::{borrow_text, has_fixed_snapshot, read_global, sys};
use crate::server::get_server;

static BUILTINS: &[Interception] = define_interceptions! {
    look_up_large_object => [has_largeobject_privilege_id, has_largeobject_privilege_id_id, has_largeobject_privilege_name_id],
    look_up_by_class => [pg_describe_object, pg_get_acl, pg_identify_object, pg_identify_object_as_address],
    look_up_by_type_name => [pg_get_object_address],
};

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn look_up_large_object(call: Call) -> usize {
    let check_release = || {
        let is_released_worker = read_global!(ParallelWorkerNumber) >= 0 && get_server().is_released();
        if refuses_new_snapshots() || (is_released_worker && !has_fixed_snapshot()) {
            refuse_statement();
        }
    };
    // The call can report an absent object as an error, and the release can fall within it.
    check_release();
    let result = call.run_original();
    check_release();
    result
}

fn look_up_by_class(call: Call) -> usize {
    // SAFETY: the functions are strict, and their first argument is a catalog's OID.
    let class = unsafe { *call.locate_sql_argument(0) } as sys::Oid;
    let is_large_object = [sys::LargeObjectRelationId, sys::LargeObjectMetadataRelationId].contains(&class);
    if is_large_object { look_up_large_object(call) } else { call.run_original() }
}

fn look_up_by_type_name(call: Call) -> usize {
    // SAFETY: the function is strict, and its first argument is a text.
    let name =
        unsafe { borrow_text(sys::text_to_cstring(std::ptr::with_exposed_provenance(*call.locate_sql_argument(0)))) };
    if name == b"large object" { look_up_large_object(call) } else { call.run_original() }
}
