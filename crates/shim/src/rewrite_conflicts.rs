//! Logs a snapshot conflict for the rows that a table's rewrite or an index build omits.
//!
//! A replica's snapshot that the primary does not hold relies on replay to cancel it before one of its rows disappears.
//! Pruning logs its horizon for that. `VACUUM FULL`, `CLUSTER` and index builds omit the same rows, and log none.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use branchline_types::Result;

use crate::interception::{Call, Function, Interception, define_checks, intercept_method};
use crate::postgres::is_in_recovery;
use crate::postgres::sys::{self, BlockNumber, RelationData, TransactionId};

/// `index_build_range_scan`, which has too many arguments for a [`Call`].
type BuildScanMethod = unsafe extern "C" fn(
    *mut RelationData,
    *mut RelationData,
    *mut sys::IndexInfo,
    bool,
    bool,
    bool,
    BlockNumber,
    BlockNumber,
    *mut c_void,
    *mut c_void,
    *mut c_void,
) -> f64;

static COPY_METHODS: &[Interception] = define_checks!(log_rewrite_conflict => [relation_copy_for_cluster]);
static BUILD_SCAN_ADDRESS: AtomicUsize = AtomicUsize::new(0);

/// Runs in the postmaster.
pub fn install_hooks() -> Result<()> {
    // SAFETY: the table is a constant, and has a function at each offset. PostgreSQL calls each with its own signature.
    unsafe {
        let wrapper = std::mem::transmute::<BuildScanMethod, Function>(scan_for_index_build);
        let build_scan =
            Interception { symbol: c"index_build_range_scan", original_address: &BUILD_SCAN_ADDRESS, wrapper };
        let methods_address = sys::GetHeapamTableAmRoutine().expose_provenance();
        intercept_method(methods_address + sys::INDEX_BUILD_SCAN_METHOD_OFFSET, &build_scan)?;
        intercept_method(methods_address + sys::RELATION_COPY_METHOD_OFFSET, &COPY_METHODS[0])?;
    }
    Ok(())
}

fn log_rewrite_conflict(call: &Call) {
    let table = std::ptr::with_exposed_provenance_mut(call.arguments[0]);
    // SAFETY: the arguments are the open `OldTable`, and `OldestXmin`.
    unsafe {
        if has_replicated_rows(table) {
            log_conflict(table, widen_xid(call.arguments[4] as TransactionId));
        }
    }
}

/// The scan computes its own horizon at its start. Feedback that expires or returns moves the horizon in either direction, so
/// the conflict has the later of those before and after the scan. A concurrent build scans with a snapshot instead, and
/// `replica::indexes` keeps older snapshots from its index.
unsafe extern "C" fn scan_for_index_build(
    table: *mut RelationData,
    index: *mut RelationData,
    index_info: *mut sys::IndexInfo,
    may_synchronize: bool,
    accepts_any_visible: bool,
    reports_progress: bool,
    start_block: BlockNumber,
    block_count: BlockNumber,
    callback: *mut c_void,
    callback_state: *mut c_void,
    scan: *mut c_void,
) -> f64 {
    // SAFETY: the arguments are PostgreSQL's, and the address is that of the heap's method.
    unsafe {
        let compute_horizon = || widen_xid(sys::GetOldestNonRemovableTransactionId(table));
        let is_concurrent = sys::IndexInfo::ii_Concurrent.read_value(index_info);
        let start_horizon = (!is_concurrent && has_replicated_rows(table)).then(compute_horizon);
        let row_count = std::mem::transmute::<usize, BuildScanMethod>(BUILD_SCAN_ADDRESS.load(Relaxed))(
            table,
            index,
            index_info,
            may_synchronize,
            accepts_any_visible,
            reports_progress,
            start_block,
            block_count,
            callback,
            callback_state,
            scan,
        );
        if let Some(start_horizon) = start_horizon {
            log_conflict(table, start_horizon.max(compute_horizon()));
        }
        row_count
    }
}

/// No other snapshot sees a table that this transaction has created, so its horizon ignores all of them, also the held ones.
unsafe fn has_replicated_rows(table: *mut RelationData) -> bool {
    // SAFETY: the caller has opened `table`.
    unsafe {
        !is_in_recovery()
            && RelationData::rd_createSubid.read_value(table) == 0
            && sys::FormData_pg_class::relpersistence.read_value(RelationData::rd_rel.read_value(table)) as u8 == b'p'
            && sys::RelationGetNumberOfBlocksInFork(table, sys::MAIN_FORKNUM) > 0
    }
}

/// Adds the epoch to `xid`, which does not follow the next XID.
fn widen_xid(xid: TransactionId) -> u64 {
    // SAFETY: shared memory exists, and the field is aligned.
    let next_xid = unsafe { sys::TransamVariables.byte_add(sys::NEXT_XID_OFFSET).cast::<u64>().read_volatile() };
    next_xid.saturating_sub((next_xid as TransactionId).wrapping_sub(xid).into())
}

/// Replay of the record cancels the snapshots in the table's database whose `xmin` precedes `horizon`. A B-tree's
/// `REUSE_PAGE` has no other effect, and refers to no page.
unsafe fn log_conflict(table: *mut RelationData, horizon: u64) {
    let is_normal = |xid: &u64| *xid as TransactionId > sys::FrozenTransactionId;
    let Some(last_removed_xid) = (0..horizon).rev().find(is_normal) else { return };
    let mut record = [0_u8; sys::REUSE_RECORD_SIZE];
    record[sys::REUSE_HORIZON_OFFSET..][..size_of::<u64>()].copy_from_slice(&last_removed_xid.to_ne_bytes());
    // SAFETY: the server is a primary, the record starts with a locator, and it outlives the insertion.
    unsafe {
        record.as_mut_ptr().copy_from(table.byte_add(sys::RELATION_LOCATOR_OFFSET).cast(), sys::LOCATOR_SIZE);
        sys::XLogBeginInsert();
        sys::XLogRegisterData(record.as_ptr().cast(), record.len() as u32);
        sys::XLogInsert(sys::RM_BTREE_ID, sys::XLOG_BTREE_REUSE_PAGE);
    }
}
