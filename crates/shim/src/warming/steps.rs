//! Runs each step of a warming in a read-only transaction of its own, and discards its errors.
//!
//! A step holds its locks and its snapshot for well under a millisecond of work, so replay hardly waits for it. It is not
//! a subtransaction, in which a conflict with recovery would end the process.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::time::{Duration, Instant};

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::sys;

/// A connection that moves during its spare backend's warming waits for the end.
const WARMING_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT_MILLISECONDS: c_int = 1;

pub struct StepRunner {
    deadline: Instant,
}

impl StepRunner {
    pub fn start() -> Self {
        Self { deadline: Instant::now() + WARMING_TIMEOUT }
    }

    /// `step` may replace `planner_hook`, and must own no value with a destructor.
    pub fn run_step(&self, mut step: impl FnMut()) {
        if Instant::now() > self.deadline {
            return;
        }
        // SAFETY: no transaction is open. This is the sequence of `PG_TRY`, and of the main loop's error recovery.
        unsafe {
            let lookup_hook = (&raw mut sys::needs_fmgr_hook).replace(Some(refuse_function_lookup));
            let access_hook = (&raw mut sys::object_access_hook).replace(Some(refuse_user_function));
            let executor_hook = (&raw mut sys::ExecutorStart_hook).replace(Some(refuse_execution));
            let lock_timeout = (&raw mut sys::LockTimeout).replace(LOCK_TIMEOUT_MILLISECONDS);
            let was_exiting_on_error = (&raw mut sys::ExitOnAnyError).replace(false);
            // The gateway would deliver a step's notices to the client.
            let message_level = (&raw mut sys::client_min_messages).replace(sys::ERROR);
            let planner_hook = sys::planner_hook;
            let exception_stack = sys::PG_exception_stack;
            let context_stack = sys::error_context_stack;
            let step = &mut step;
            cee_scape::call_with_sigsetjmp(false, |jump_buffer| {
                sys::PG_exception_stack = ptr::from_ref(jump_buffer).cast_mut().cast();
                sys::StartTransactionCommand();
                sys::disable_timeout(sys::TRANSACTION_TIMEOUT, false);
                sys::XactReadOnly = true;
                // A standby refuses a serializable snapshot.
                sys::XactIsoLevel = sys::XACT_READ_COMMITTED;
                sys::PushActiveSnapshot(sys::GetTransactionSnapshot());
                step();
                0
            });
            sys::PG_exception_stack = exception_stack;
            sys::error_context_stack = context_stack;
            sys::planner_hook = planner_hook;
            sys::client_min_messages = message_level;
            sys::ExitOnAnyError = was_exiting_on_error;
            sys::LockTimeout = lock_timeout;
            sys::ExecutorStart_hook = executor_hook;
            sys::object_access_hook = access_hook;
            sys::needs_fmgr_hook = lookup_hook;
            sys::AbortCurrentTransaction();
            sys::FlushErrorState();
            // `pg_stat_database` must not show a burst of rollbacks after each swap.
            let statistics = sys::pgstat_prep_database_pending(sys::MyDatabaseId);
            let rollback_count = sys::PgStat_StatDBEntry::xact_rollback.read_value(statistics);
            sys::PgStat_StatDBEntry::xact_rollback.write_value(statistics, rollback_count - 1);
        }
    }
}

/// Returns control to `run_step`. PostgreSQL's caches keep what the step has added.
pub fn abort_step() -> ! {
    raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, "warming executes nothing".to_owned())
}

/// The planner evaluates a function that is declared `IMMUTABLE`, whatever it really does.
extern "C" fn refuse_user_function(
    access: sys::ObjectAccessType,
    _: sys::Oid,
    object: sys::Oid,
    _: c_int,
    _: *mut c_void,
) {
    if access == sys::OAT_FUNCTION_EXECUTE && object >= sys::FirstNormalObjectId {
        abort_step();
    }
}

/// Runs before the planner inlines a function, as in an index's expression or a partition key, which the relation cache
/// then keeps. Inlining checks the current role's privilege, and analyzes the function's text.
extern "C" fn refuse_function_lookup(_: sys::Oid) -> bool {
    abort_step()
}

extern "C" fn refuse_execution(_: *mut sys::QueryDesc, _: c_int) {
    abort_step();
}
