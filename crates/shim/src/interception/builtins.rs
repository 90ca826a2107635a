//! Interception of built-in SQL functions.
//!
//! PostgreSQL's hook for functions runs when an expression is initialized, also for a branch that is never evaluated.
//! A wrapper in `fmgr_builtins` runs at the call, sees the result, and covers aliases in `LANGUAGE internal`.

use std::ffi::{CStr, c_int};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_types::{Error, Result};

use super::libraries::list_loaded_objects;
use super::{Call, Interception};
use crate::postgres::sys::{self, FmgrBuiltin};
use crate::postgres::{borrow_text, read_global};

unsafe extern "C" {
    static fmgr_nbuiltins: c_int;
}

static INTERCEPTED_SYMBOLS: Mutex<Vec<&CStr>> = Mutex::new(Vec::new());
/// This process has started a plan whose expressions PostgreSQL may compile.
static HAS_JIT_PLAN: AtomicBool = AtomicBool::new(false);

/// Runs in the postmaster. A function that is intercepted twice calls the later handler first.
pub fn intercept_builtins(interceptions: &'static [Interception]) -> Result<()> {
    let mut replacements = Vec::new();
    // SAFETY: the table has `fmgr_nbuiltins` entries, whose names are static.
    unsafe {
        for index in 0..fmgr_nbuiltins as usize {
            let entry = (&raw const sys::fmgr_builtins).byte_add(index * sys::BUILTIN_SIZE);
            let symbol = CStr::from_ptr(FmgrBuiltin::funcName.read_value(entry));
            if let Some(interception) = interceptions.iter().find(|interception| interception.symbol == symbol) {
                let pointer = entry.byte_add(sys::BUILTIN_FUNCTION_OFFSET).cast::<usize>();
                interception.original_address.store(pointer.read_volatile(), Relaxed);
                replacements.push((pointer.expose_provenance(), interception));
            }
        }
    }
    if let Some(missing) = interceptions.iter().find(|interception| interception.original_address.load(Relaxed) == 0) {
        return Err(Error::refused(format!("PostgreSQL has no built-in function {:?}", missing.symbol)));
    }
    INTERCEPTED_SYMBOLS.lock().expect("a panic aborts").extend(interceptions.iter().map(|entry| entry.symbol));
    Ok(list_loaded_objects()[0].install_wrappers(&replacements)?)
}

/// # Safety
/// `plan` is about to be executed.
pub unsafe fn record_plan(plan: *const sys::PlannedStmt) {
    // SAFETY: the plan is live.
    if unsafe { sys::PlannedStmt::jitFlags.read_value(plan) } != 0 {
        HAS_JIT_PLAN.store(true, Relaxed);
    }
}

/// Compiled expressions call a function by its symbol, and would bypass its wrapper.
pub fn disable_jit_if_intercepted(function: sys::Oid) {
    // SAFETY: the caller is initializing an expression, so a transaction is open. The names are in its memory context.
    unsafe {
        if !read_global!(jit_enabled) || !HAS_JIT_PLAN.load(Relaxed) {
            return;
        }
        let mut library = std::ptr::null_mut();
        let mut symbol = std::ptr::null_mut();
        sys::fmgr_symbol(function, &mut library, &mut symbol);
        let symbol = borrow_text(symbol);
        if INTERCEPTED_SYMBOLS.lock().expect("a panic aborts").iter().any(|known| known.to_bytes() == symbol) {
            let name = c"jit".as_ptr();
            let value = c"off".as_ptr();
            let context = sys::PGC_SUSET;
            let source = sys::PGC_S_SESSION;
            // Unlike SET LOCAL, this action is allowed in a parallel worker. It also ends with the transaction.
            sys::set_config_option(name, value, context, source, sys::GUC_ACTION_SAVE, true, sys::ERROR, false);
        }
    }
}

impl Call {
    /// Returns the location of argument `index` of an intercepted SQL function.
    pub fn locate_sql_argument(self, index: usize) -> *mut sys::Datum {
        let offset = sys::FUNCTION_ARGUMENTS_OFFSET + index * sys::FUNCTION_ARGUMENT_SIZE;
        std::ptr::with_exposed_provenance_mut(self.arguments[0] + offset)
    }
}
