//! A query on a replica uses an index only if that has every row of its snapshot, and checks each row in the heap.
//!
//! On a primary, concurrent index commands wait for older snapshots and for lock holders, and vacuum waits for a scan's pin on
//! every leaf. None of them waits for a replica, and their WAL causes no conflict. The planner therefore omits an index that
//! became valid after its snapshot. A cached plan can meet another snapshot, so the executor checks again.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::restrictions::needs_snapshot_checks;
use crate::catalog_scan::{locate_columns, scan_catalog, sees_insertion};
use crate::errors::{INDEX_CONFLICT, INTERNAL_ERROR, SERIALIZATION_FAILURE, raise_error};
use crate::postgres::sys::{self, ErrorData, FormData_pg_index, List, PlanState, RelOptInfo, SnapshotData};
use crate::postgres::{allocate_text, borrow_text};

static NEXT_HOOKS: OnceLock<(sys::planner_hook_type, sys::get_relation_info_hook_type)> = OnceLock::new();
/// A plan of this transaction lacks an index that later snapshots can use.
static HAS_OMITTED_INDEX: AtomicBool = AtomicBool::new(false);

/// The steps of a query that open indexes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Planning,
    StartingExecutor,
}

thread_local!(static CURRENT_STEP: Cell<Option<Step>> = const { Cell::new(None) });

struct IndexState {
    is_valid: bool,
    /// Writers maintain it.
    is_ready: bool,
    /// The snapshot sees the transaction that gave it this state, or an earlier state that was valid too.
    is_visible: bool,
}

/// Runs in a replica's postmaster.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    NEXT_HOOKS.get_or_init(|| unsafe {
        (
            (&raw mut sys::planner_hook).replace(Some(plan_query)),
            (&raw mut sys::get_relation_info_hook).replace(Some(omit_later_indexes)),
        )
    });
}

/// Returns `None` if the index has been dropped.
///
/// # Safety
/// A transaction is open, and `snapshot` is an MVCC snapshot.
unsafe fn read_index_state(index: sys::Oid, snapshot: *mut SnapshotData) -> Option<IndexState> {
    // SAFETY: the row is pinned until its release, and its columns of fixed size follow its header.
    unsafe {
        let row = sys::SearchSysCache1(sys::INDEXRELID, index as sys::Datum);
        if row.is_null() {
            return None;
        }
        let mut state = IndexState {
            is_valid: FormData_pg_index::indisvalid.read_value(locate_columns(row)),
            is_ready: FormData_pg_index::indisready.read_value(locate_columns(row)),
            is_visible: sees_insertion(snapshot, row),
        };
        sys::ReleaseSysCache(row);
        // Commands such as `CLUSTER ON` change only other columns.
        if state.is_valid && !state.is_visible {
            let conditions = [(sys::Anum_pg_index_indexrelid, index)];
            scan_catalog(sys::IndexRelationId, sys::IndexRelidIndexId, snapshot, &conditions, |row| {
                state.is_visible = FormData_pg_index::indisvalid.read_value(locate_columns(row));
            });
        }
        Some(state)
    }
}

pub fn run_step<T>(step: Step, run: impl FnOnce() -> T) -> T {
    let outer_step = CURRENT_STEP.replace(Some(step));
    let result = run();
    CURRENT_STEP.set(outer_step);
    result
}

pub fn is_planning() -> bool {
    CURRENT_STEP.get() == Some(Step::Planning)
}

/// Runs when a transaction or a subtransaction aborts.
pub fn abandon_step() {
    CURRENT_STEP.set(None);
}

/// A query locks an index only after it has found it in a cached list or plan. Replay can drop it in between, because a
/// concurrent drop has waited only for the primary's readers of the table.
///
/// # Safety
/// `report` is PostgreSQL's current report.
pub unsafe fn amend_report(report: *mut ErrorData) {
    // SAFETY: PostgreSQL has switched to the memory context of the report's strings.
    unsafe {
        let message = ErrorData::message.read_value(report);
        if CURRENT_STEP.get().is_some()
            && needs_snapshot_checks()
            && ErrorData::sqlerrcode.read_value(report) == INTERNAL_ERROR.0
            && borrow_text(message).starts_with(b"could not open relation with OID")
        {
            ErrorData::sqlerrcode.write_value(report, SERIALIZATION_FAILURE.0);
            ErrorData::detail.write_value(report, message);
            ErrorData::message.write_value(report, allocate_text(INDEX_CONFLICT));
        }
    }
}

/// An index-only scan trusts the visibility map for entries that it has copied from a leaf. Replay waits for its pin only if
/// that leaf loses entries, and a split can have moved them.
unsafe extern "C" fn plan_query(
    query: *mut sys::Query,
    text: *const c_char,
    cursor_options: c_int,
    parameters: *mut sys::ParamListInfoData,
) -> *mut sys::PlannedStmt {
    let next_hook = NEXT_HOOKS.get().and_then(|hooks| hooks.0).unwrap_or(sys::standard_planner);
    // SAFETY: this is the sequence of a function's `SET` clause, which an abort also ends.
    unsafe {
        if !needs_snapshot_checks() {
            return next_hook(query, text, cursor_options, parameters);
        }
        super::restrictions::make_sequence_read_prunable();
        let nesting_level = sys::NewGUCNestLevel();
        let (name, value) = (c"enable_indexonlyscan".as_ptr(), c"off".as_ptr());
        let (context, source) = (sys::PGC_USERSET, sys::PGC_S_SESSION);
        sys::set_config_option(name, value, context, source, sys::GUC_ACTION_SAVE, true, sys::ERROR, false);
        let plan = run_step(Step::Planning, || next_hook(query, text, cursor_options, parameters));
        sys::AtEOXact_GUC(true, nesting_level);
        plan
    }
}

unsafe extern "C" fn omit_later_indexes(
    root: *mut sys::PlannerInfo,
    table: sys::Oid,
    is_parent: bool,
    relation: *mut RelOptInfo,
) {
    // SAFETY: the arguments are PostgreSQL's, and `indexlist` is null or a list of pointers.
    unsafe {
        let mut list = RelOptInfo::indexlist.read_value(relation);
        if needs_snapshot_checks() && !list.is_null() && sys::ActiveSnapshotSet() {
            for position in (0..List::length.read_value(list)).rev() {
                let index = *List::elements.read_value(list).cast::<*mut sys::IndexOptInfo>().add(position as usize);
                let state = read_index_state(sys::IndexOptInfo::indexoid.read_value(index), sys::GetActiveSnapshot());
                if state.is_some_and(|state| !state.is_visible) {
                    list = sys::list_delete_nth_cell(list, position);
                    HAS_OMITTED_INDEX.store(true, Relaxed);
                }
            }
            RelOptInfo::indexlist.write_value(relation, list);
        }
        if let Some(next_hook) = NEXT_HOOKS.get().and_then(|hooks| hooks.1) {
            next_hook(root, table, is_parent, relation);
        }
    }
}

/// Runs for each input of a client. A transaction that has its locks would otherwise keep its cached plans, and get a conflict.
pub fn request_invalidations() {
    // SAFETY: a signal handler sets the same flag, which PostgreSQL serves after it has read from its client.
    unsafe {
        if sys::IsTransactionOrTransactionBlock() {
            (&raw mut sys::catchupInterruptPending).write_volatile(1);
        }
    }
}

/// # Safety
/// The executor has started `query`, which has `snapshot`.
pub unsafe fn check_indexes(query: *mut sys::QueryDesc, snapshot: *mut SnapshotData) {
    // SAFETY: the query is live. Writers stop maintaining an index only after the commit that tells them, and replay has
    // sent that commit's invalidations before a snapshot can see their rows.
    unsafe {
        sys::AcceptInvalidationMessages();
        check_node(sys::QueryDesc::planstate.read_value(query), snapshot.cast());
    }
}

unsafe extern "C" fn check_node(node: *mut PlanState, snapshot: *mut c_void) -> bool {
    // SAFETY: the node is live, and its plan starts with its tag.
    unsafe {
        let plan = PlanState::plan.read_value(node);
        let index = match plan.cast::<sys::NodeTag>().read() {
            sys::T_IndexScan => sys::IndexScan::indexid.read_value(plan.cast()),
            sys::T_BitmapIndexScan => sys::BitmapIndexScan::indexid.read_value(plan.cast()),
            _ => return sys::planstate_tree_walker_impl(node, Some(check_node), snapshot),
        };
        // An index that is ready but no longer valid is complete until its next state. A hypothetical one has no state.
        let state = read_index_state(index, snapshot.cast());
        if state.is_some_and(|state| !state.is_ready || (state.is_valid && !state.is_visible)) {
            sys::ResetPlanCache();
            raise_error(sys::ERROR, SERIALIZATION_FAILURE, INDEX_CONFLICT.to_owned());
        }
        sys::planstate_tree_walker_impl(node, Some(check_node), snapshot)
    }
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    if event == sys::XACT_EVENT_ABORT {
        abandon_step();
    }
    if matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT) && HAS_OMITTED_INDEX.swap(false, Relaxed) {
        // SAFETY: it only marks the cached plans as invalid, as an invalidation does.
        unsafe { sys::ResetPlanCache() };
    }
}
