//! Tells a gateway when a session's state may have changed, and shows it the parts that no catalog view has.
//!
//! `branchline.session_version` is a reported setting, so a new value precedes the `ReadyForQuery` of the transaction
//! that caused it. A gateway that has read the state since then can move the connection without asking this server,
//! which may be dead by that time.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize};
use std::sync::{Mutex, OnceLock};

use crate::postgres::sys::{self, config_generic, dlist_node};
use crate::postgres::{allocate_text, borrow_text, define_setting, read_global};

const VERSION_SETTING: &CStr = c"branchline.session_version";
const SEED_DESCRIPTION: &str = "it has set the random seed";
/// Frequent commands that create no session object by themselves. Any other one counts as a change.
const STATELESS_COMMANDS: &[&str] = &[
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "START TRANSACTION",
    "SAVEPOINT",
    "RELEASE",
    "SET",
    "RESET",
    "SHOW",
    "SET CONSTRAINTS",
    "LOCK TABLE",
    "CALL",
    "DO",
    "EXECUTE",
    "COPY",
    "FETCH",
    "NOTIFY",
];

/// Counts what may have changed prepared statements, `LISTEN`, cursors, temporary objects or advisory locks.
static OBJECT_VERSION: AtomicU64 = AtomicU64::new(0);
static HAS_NEW_OBJECT_VERSION: AtomicBool = AtomicBool::new(false);
/// The number of settings that the session had set when the version was last shown.
static SHOWN_SETTING_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Describes state in this process's memory that no other backend can be given.
static PROCESS_STATE: Mutex<&str> = Mutex::new("");
/// The head of PostgreSQL's circular list of settings with a non-default source.
static LIST_HEAD: AtomicPtr<dlist_node> = AtomicPtr::new(ptr::null_mut());
static NEXT_ACCESS_HOOK: OnceLock<sys::object_access_hook_type> = OnceLock::new();

pub fn install_hooks() {
    let define_shown_setting = |name, description, flags, show: unsafe extern "C" fn() -> *const c_char| {
        define_setting(name, description, sys::PGC_INTERNAL, flags | sys::GUC_NO_SHOW_ALL, (None, None, Some(show)));
    };
    define_shown_setting(VERSION_SETTING, c"Changes with the session's state.", sys::GUC_REPORT, show_version);
    define_shown_setting(c"branchline.hidden_settings", c"Settings that pg_settings omits.", 0, show_hidden_settings);
    define_shown_setting(c"branchline.process_state", c"Why the session cannot move.", 0, show_process_state);
    request_report();
    LIST_HEAD.store(find_list_head(), Relaxed);
    NEXT_ACCESS_HOOK.get_or_init(|| read_global!(object_access_hook));
    // SAFETY: the postmaster has one thread, and the callback ignores its argument.
    unsafe {
        sys::object_access_hook = Some(observe_access);
        sys::RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
    }
}

/// Makes PostgreSQL show the version before the next `ReadyForQuery`, and send it if it differs from the last one.
fn request_report() {
    let (name, source) = (VERSION_SETTING.as_ptr(), sys::PGC_S_OVERRIDE);
    // SAFETY: with this source the change is not transactional, and with this level a failure does not jump.
    unsafe {
        sys::set_config_option(
            name,
            c"".as_ptr(),
            sys::PGC_INTERNAL,
            source,
            sys::GUC_ACTION_SET,
            true,
            sys::LOG,
            false,
        )
    };
}

/// The head is private to PostgreSQL. It is the one node of the list that is not inside a setting.
fn find_list_head() -> *mut dlist_node {
    // SAFETY: the array has `count` settings, and `request_report` has linked the version setting into the list.
    unsafe {
        let mut count = 0;
        let settings = sys::get_guc_variables(&mut count);
        let settings = std::slice::from_raw_parts(settings, count as usize);
        let mut setting = sys::find_option(VERSION_SETTING.as_ptr(), false, false, sys::ERROR);
        while settings.contains(&setting) {
            setting = get_next_node(get_node(setting)).wrapping_byte_sub(sys::NONDEFAULT_LINK_OFFSET).cast();
        }
        get_node(setting)
    }
}

fn get_node(setting: *mut config_generic) -> *mut dlist_node {
    setting.wrapping_byte_add(sys::NONDEFAULT_LINK_OFFSET).cast()
}

/// # Safety
/// `node` is in the list.
unsafe fn get_next_node(node: *mut dlist_node) -> *mut dlist_node {
    // SAFETY: the caller guarantees it.
    unsafe { dlist_node::next.read_value(node) }
}

/// Returns the settings that this session has set, by any means. They are live until a setting changes.
///
/// Every commit calls this with cold caches, and following the list would take one cache miss after another. Checking
/// the links against the last walk lets the misses overlap.
fn list_session_settings() -> Vec<*mut config_generic> {
    /// Begins and ends with the head.
    static LAST_WALK: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    let (head, mut walk) = (LIST_HEAD.load(Relaxed), LAST_WALK.lock().expect("a panic aborts"));
    // SAFETY: the list is circular, and each of its other nodes is inside a live setting. The check stops at the first
    // link that differs, so it reads only nodes that are in the list.
    unsafe {
        if walk.is_empty()
            || !walk.windows(2).all(|link| get_next_node(ptr::with_exposed_provenance_mut(link[0])).addr() == link[1])
        {
            let nodes =
                std::iter::successors(Some(head), |&node| Some(get_next_node(node)).filter(|&next| next != head));
            *walk = nodes.chain([head]).map(|node| node.expose_provenance()).collect();
        }
        (walk[1..walk.len() - 1].iter())
            .map(|&node| ptr::with_exposed_provenance_mut(node - sys::NONDEFAULT_LINK_OFFSET))
            .filter(|&setting| config_generic::source.read_value(setting) == sys::PGC_S_SESSION)
            .collect()
    }
}

fn record_object_change() {
    OBJECT_VERSION.fetch_add(1, Relaxed);
    HAS_NEW_OBJECT_VERSION.store(true, Relaxed);
}

fn record_process_state(description: &'static str) {
    *PROCESS_STATE.lock().expect("a panic aborts") = description;
    record_object_change();
}

pub fn record_command(command: &str) {
    if command == "LOAD" {
        record_process_state("it has loaded a library with LOAD");
    } else if !STATELESS_COMMANDS.contains(&command) {
        record_object_change();
    }
}

unsafe extern "C" fn observe_access(
    access: sys::ObjectAccessType,
    class: sys::Oid,
    object: sys::Oid,
    column: c_int,
    argument: *mut c_void,
) {
    if access == sys::OAT_FUNCTION_EXECUTE {
        crate::admission::admit_function_call();
    }
    match (access, object) {
        (sys::OAT_FUNCTION_EXECUTE, sys::F_SETSEED) => record_process_state(SEED_DESCRIPTION),
        (sys::OAT_FUNCTION_EXECUTE, sys::F_PG_ADVISORY_LOCK_INT8..=sys::F_PG_ADVISORY_UNLOCK_ALL) => {
            record_object_change()
        }
        _ => {}
    }
    if let Some(Some(next_hook)) = NEXT_ACCESS_HOOK.get() {
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { next_hook(access, class, object, column, argument) }
    }
}

/// It runs before the transaction's settings are kept or undone, so it only decides whether to look again after that.
extern "C" fn handle_transaction_event(event: sys::XactEvent, _: *mut c_void) {
    if !matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE) {
        return;
    }
    let (mut count, mut has_changed) = (0, HAS_NEW_OBJECT_VERSION.swap(false, Relaxed));
    for setting in list_session_settings() {
        count += 1;
        // SAFETY: the setting is live. It has a stack of earlier values if this transaction has set it.
        has_changed |= !unsafe { config_generic::stack.read_value(setting) }.is_null();
    }
    if has_changed || count != SHOWN_SETTING_COUNT.load(Relaxed) {
        request_report();
    }
}

/// The settings enter as a hash, so `SET LOCAL` leaves the version as it was.
extern "C" fn show_version() -> *const c_char {
    let (mut count, mut hash) = (0, 0u64);
    for setting in list_session_settings() {
        let mut hasher = DefaultHasher::new();
        // SAFETY: the name is live, and the value is read before the next call.
        unsafe {
            let name = config_generic::name.read_value(setting);
            if borrow_text(name) == b"seed" {
                *PROCESS_STATE.lock().expect("a panic aborts") = SEED_DESCRIPTION;
            }
            (borrow_text(name), borrow_text(sys::GetConfigOption(name, true, false))).hash(&mut hasher);
        }
        (count, hash) = (count + 1, hash ^ hasher.finish());
    }
    SHOWN_SETTING_COUNT.store(count, Relaxed);
    allocate_text(&format!("{}-{hash:x}", OBJECT_VERSION.load(Relaxed)))
}

/// Lists the names, separated by spaces. The role's privileges still decide whether it can read the values.
extern "C" fn show_hidden_settings() -> *const c_char {
    let mut names = Vec::new();
    for setting in list_session_settings() {
        // SAFETY: the setting is live.
        unsafe {
            if config_generic::flags.read_value(setting) & (sys::GUC_NO_SHOW_ALL | sys::GUC_SUPERUSER_ONLY) != 0 {
                names.push(borrow_text(config_generic::name.read_value(setting)));
            }
        }
    }
    names.retain(|name| !name.starts_with(b"branchline.") && *name != b"seed");
    let names = names.join(&b' ');
    // SAFETY: the length is the buffer's.
    unsafe { sys::pnstrdup(names.as_ptr().cast(), names.len()) }
}

extern "C" fn show_process_state() -> *const c_char {
    let description = *PROCESS_STATE.lock().expect("a panic aborts");
    allocate_text(description)
}
