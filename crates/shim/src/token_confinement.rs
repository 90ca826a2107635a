//! Keeps code from running as a superuser on a token's branch, except in a session that a superuser has opened.
//!
//! PostgreSQL switches to an owner's identity for a `SECURITY DEFINER` function, a foreign key's action, and maintenance
//! such as autovacuum's `ANALYZE`. The token can replace any view, function or type of an ordinary role that such work uses,
//! and can write any table, including a scheduler's list of jobs. So before such work runs a function or a statement, the
//! superuser's identity is replaced by that of the token's role. Whoever switched restores the previous identity afterwards.

#![allow(unsafe_code)]

use std::ffi::{CString, c_char, c_int, c_void};
use std::sync::OnceLock;

use branchline_types::TOKEN_ROLE_SETTING;

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::{get_setting, read_global};
use crate::warming::sys;

struct Hooks {
    access: sys::object_access_hook_type,
    function: sys::fmgr_hook_type,
    executor: sys::ExecutorStart_hook_type,
    utility: sys::ProcessUtility_hook_type,
}

static OWNER_ROLE_NAME: OnceLock<CString> = OnceLock::new();
static NEXT_HOOKS: OnceLock<Hooks> = OnceLock::new();

pub fn install_hooks() {
    let role_name = get_setting(TOKEN_ROLE_SETTING);
    if role_name.is_empty() {
        return;
    }
    OWNER_ROLE_NAME.get_or_init(|| CString::new(role_name).expect("a setting has no NUL"));
    NEXT_HOOKS.get_or_init(|| Hooks {
        access: read_global!(object_access_hook),
        // SAFETY: the postmaster has one thread.
        function: unsafe { sys::fmgr_hook },
        executor: read_global!(ExecutorStart_hook),
        utility: read_global!(ProcessUtility_hook),
    });
    // SAFETY: the postmaster has one thread.
    unsafe {
        sys::object_access_hook = Some(observe_access);
        sys::fmgr_hook = Some(observe_function);
        sys::ExecutorStart_hook = Some(start_executor);
        sys::ProcessUtility_hook = Some(process_utility);
    }
}

fn get_next_hooks() -> &'static Hooks {
    NEXT_HOOKS.get().expect("the previous hooks are saved first")
}

/// Returns the token's role if the process has a superuser's identity outside a superuser's session.
fn find_replacement() -> Option<sys::Oid> {
    // SAFETY: the catalogs are read only inside a transaction, in which the identities are set.
    unsafe {
        if !sys::IsTransactionState() || !sys::superuser() {
            return None;
        }
        // A parallel worker has its leader's identities.
        let has_client = !read_global!(MyProcPort).is_null() || read_global!(ParallelWorkerNumber) >= 0;
        if has_client && sys::superuser_arg(sys::GetAuthenticatedUserId()) {
            return None;
        }
        // The role exists from the first login of a token, which can neither rename nor drop it.
        Some(sys::get_role_oid(OWNER_ROLE_NAME.get()?.as_ptr(), true)).filter(|owner| *owner != 0)
    }
}

/// Returns the new identity if it has replaced a superuser's.
fn replace_superuser() -> Option<sys::Oid> {
    // The script of a trusted extension runs as a superuser, and only the host's administrator can install one.
    let owner = find_replacement().filter(|_| !read_global!(creating_extension))?;
    let (mut role, mut flags) = (0, 0);
    // SAFETY: they only access variables.
    unsafe {
        sys::GetUserIdAndSecContext(&mut role, &mut flags);
        sys::SetUserIdAndSecContext(owner, flags);
    }
    Some(owner)
}

/// An event trigger would run with the script's identity, and can use the token's objects. PostgreSQL restores the setting
/// at the end of the script.
fn disable_event_triggers_in_script() {
    if read_global!(creating_extension) && find_replacement().is_some() {
        let (name, value) = (c"event_triggers".as_ptr(), c"off".as_ptr());
        // SAFETY: both are C strings.
        unsafe {
            sys::set_config_option(
                name,
                value,
                sys::PGC_SUSET,
                sys::PGC_S_SESSION,
                sys::GUC_ACTION_SAVE,
                true,
                0,
                false,
            )
        };
    }
}

/// A script can resolve a name to a function that the token has created in the extension's schema.
fn refuse_token_function_in_script(class: sys::Oid, function: sys::Oid) {
    // An owner, and each role that inherits from it, always has the grant option.
    const EXECUTE_GRANT_OPTION: sys::AclMode = sys::ACL_EXECUTE << 32;
    if read_global!(creating_extension)
        && let Some(owner) = find_replacement()
        // SAFETY: a transaction is open.
        && unsafe { sys::object_aclcheck(class, function, owner, EXECUTE_GRANT_OPTION) } == sys::ACLCHECK_OK
    {
        let message =
            format!("an extension's script cannot run function {function} of an ordinary role on a token's branch");
        raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, message);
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
        refuse_token_function_in_script(class, object);
    }
    // SAFETY: the arguments are PostgreSQL's, and a transaction is open.
    unsafe {
        // PostgreSQL has checked the privilege of the previous identity.
        if access == sys::OAT_FUNCTION_EXECUTE
            && let Some(owner) = replace_superuser()
        {
            let result = sys::object_aclcheck(class, object, owner, sys::ACL_EXECUTE);
            sys::aclcheck_error(result, sys::OBJECT_FUNCTION, sys::get_func_name(object));
        }
        if let Some(next_hook) = get_next_hooks().access {
            next_hook(access, class, object, column, argument)
        }
    }
}

/// Runs for each call of a `SECURITY DEFINER` function, whose expressions can be cached and then pass no other hook.
unsafe extern "C" fn observe_function(
    event: sys::FmgrHookEventType,
    function: *mut sys::FmgrInfo,
    argument: *mut sys::Datum,
) {
    if event == sys::FHET_START {
        replace_superuser();
    }
    if let Some(next_hook) = get_next_hooks().function {
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { next_hook(event, function, argument) }
    }
}

unsafe extern "C" fn start_executor(query: *mut sys::QueryDesc, flags: c_int) {
    replace_superuser();
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { get_next_hooks().executor.unwrap_or(sys::standard_ExecutorStart)(query, flags) }
}

unsafe extern "C" fn process_utility(
    statement: *mut sys::PlannedStmt,
    text: *const c_char,
    is_tree_read_only: bool,
    context: sys::ProcessUtilityContext,
    parameters: *mut sys::ParamListInfoData,
    environment: *mut sys::QueryEnvironment,
    destination: *mut sys::DestReceiver,
    completion: *mut sys::QueryCompletion,
) {
    replace_superuser();
    disable_event_triggers_in_script();
    let next_hook = get_next_hooks().utility.unwrap_or(sys::standard_ProcessUtility);
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { next_hook(statement, text, is_tree_read_only, context, parameters, environment, destination, completion) }
}
