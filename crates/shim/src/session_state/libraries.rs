//! Follows the libraries whose functions a session uses.
//!
//! A library's private memory, such as PL/Python's `GD`, is invisible. So any library that is not known to be stateless
//! keeps the connection from moving. The others are loaded again after a move, because they define settings.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};

use branchline_session_protocol::{BlockingReason, StateChange};

use super::blocking::record_permanent_reason;
use crate::postgres::sys::{self, Oid};
use crate::postgres::{get_library_name, get_setting};

/// A final `*` matches any suffix, such as a version number.
const STATELESS_LIBRARIES: &str = include_str!("stateless_libraries.txt");
/// More names for `STATELESS_LIBRARIES`, separated by commas.
const STATELESS_LIBRARIES_SETTING: &str = "branchline.stateless_libraries";
/// The symbols in `STATELESS_LIBRARIES` that do create state.
const STATEFUL_SYMBOLS: &[&CStr] = &[c"dblink_connect"];

static LIBRARY_PATHS: Mutex<BTreeSet<CString>> = Mutex::new(BTreeSet::new());
static HAS_NEW_LIBRARY: AtomicBool = AtomicBool::new(false);
/// The functions in C that `record_function` has classified.
static KNOWN_FUNCTIONS: Mutex<BTreeSet<Oid>> = Mutex::new(BTreeSet::new());
static NEXT_HOOKS: OnceLock<(sys::needs_fmgr_hook_type, sys::fmgr_hook_type)> = OnceLock::new();

pub fn install_hooks() {
    // SAFETY: the process has one thread.
    unsafe {
        NEXT_HOOKS.get_or_init(|| (sys::needs_fmgr_hook, sys::fmgr_hook));
        sys::needs_fmgr_hook = Some(observe_lookup);
        sys::fmgr_hook = Some(observe_wrapped_call);
    }
}

/// Runs for each function that is not built in, unless it is `SECURITY DEFINER` or has a `SET` clause.
unsafe extern "C" fn observe_lookup(function: Oid) -> bool {
    record_function(function);
    // SAFETY: the argument is PostgreSQL's.
    NEXT_HOOKS.get().and_then(|hooks| hooks.0).is_some_and(|next_hook| unsafe { next_hook(function) })
}

/// Runs for the functions that `observe_lookup` misses.
unsafe extern "C" fn observe_wrapped_call(
    event: sys::FmgrHookEventType,
    info: *mut sys::FmgrInfo,
    argument: *mut sys::Datum,
) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        if event == sys::FHET_START {
            record_function(sys::FmgrInfo::fn_oid.read_value(info));
        }
        if let Some((_, Some(next_hook))) = NEXT_HOOKS.get() {
            next_hook(event, info, argument);
        }
    }
}

fn record_function(function: Oid) {
    // SAFETY: PostgreSQL is looking up `function`, so a transaction is open.
    let read_oid = |cache, column, key: Oid| unsafe { sys::GetSysCacheOid(cache, column, key as sys::Datum, 0, 0, 0) };
    let function = match read_oid(sys::PROCOID, sys::Anum_pg_proc_prolang, function) {
        sys::ClanguageId => function,
        // It is zero for SQL and for internal functions.
        language => read_oid(sys::LANGOID, sys::Anum_pg_language_lanplcallfoid, language),
    };
    if function == 0 || KNOWN_FUNCTIONS.lock().expect("a panic aborts").contains(&function) {
        return;
    }
    if read_oid(sys::PROCOID, sys::Anum_pg_proc_prolang, function) != sys::ClanguageId {
        return;
    }
    // SAFETY: the row has just been found, and a function in C has both columns. The strings are copies.
    let [path, symbol] = unsafe {
        let row = sys::SearchSysCache1(sys::PROCOID, function as sys::Datum);
        let read_text = |column| sys::text_to_cstring(sys::SysCacheGetAttrNotNull(sys::PROCOID, row, column) as _);
        let texts =
            [sys::Anum_pg_proc_probin, sys::Anum_pg_proc_prosrc].map(|column| CStr::from_ptr(read_text(column)));
        sys::ReleaseSysCache(row);
        texts
    };
    KNOWN_FUNCTIONS.lock().expect("a panic aborts").insert(function);
    let path_text = path.to_string_lossy();
    let name = get_library_name(&path_text);
    let is_match = |listed: &str| listed.strip_suffix('*').map_or(listed == name, |prefix| name.starts_with(prefix));
    let is_listed = |names: &str| names.split([',', ' ', '\n']).any(is_match);
    if function < sys::FirstNormalObjectId
        || (is_listed(STATELESS_LIBRARIES) && !STATEFUL_SYMBOLS.contains(&symbol))
        || is_listed(&get_setting(STATELESS_LIBRARIES_SETTING))
    {
        record_library(path);
    } else {
        record_permanent_reason(BlockingReason::ExtensionState(name.to_owned()));
    }
}

fn record_library(path: &CStr) {
    HAS_NEW_LIBRARY.fetch_or(LIBRARY_PATHS.lock().expect("a panic aborts").insert(path.into()), Relaxed);
}

pub fn may_have_remote_transaction() -> bool {
    LIBRARY_PATHS.lock().expect("a panic aborts").contains(c"$libdir/postgres_fdw")
}

pub fn read_libraries() -> Option<StateChange> {
    let list_paths = || LIBRARY_PATHS.lock().expect("a panic aborts").iter().cloned().collect();
    HAS_NEW_LIBRARY.swap(false, Relaxed).then(|| StateChange::Libraries(list_paths()))
}

pub fn restore_libraries(paths: &[CString]) {
    for path in paths {
        // SAFETY: the path is that of a function in the previous server's catalog.
        unsafe { sys::load_file(path.as_ptr(), false) };
        record_library(path);
    }
}
