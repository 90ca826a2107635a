//! Keeps code from running as a superuser on a token's branch, except in a session that a superuser has opened.
//!
//! PostgreSQL switches to an owner's identity for a `SECURITY DEFINER` function, a foreign key's action, and maintenance
//! such as autovacuum's `ANALYZE`. The token can replace any view, function or type of an ordinary role that such work uses,
//! and can write any table, including a scheduler's list of jobs. So before such work runs a function or a statement, the
//! superuser's identity is replaced by that of the token's role. Whoever switched restores the previous identity afterwards.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::sync::OnceLock;

use branchline_types::TOKEN_ROLE_SETTING;

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::{get_setting, read_global, sys};

static OWNER_ROLE_NAME: OnceLock<CString> = OnceLock::new();

pub fn read_owner_role() {
    let role_name = get_setting(TOKEN_ROLE_SETTING);
    if role_name.is_empty() {
        return;
    }
    OWNER_ROLE_NAME.get_or_init(|| CString::new(role_name).expect("a setting has no NUL"));
}

pub fn is_token_branch() -> bool {
    OWNER_ROLE_NAME.get().is_some()
}

/// The agent must still revoke logins, and autovacuum must still prevent a wraparound.
pub fn exceeds_storage_limit() -> bool {
    is_token_branch()
        && crate::server::get_server().get_routing().is_ok_and(|routing| routing.exceeds_storage_limit())
        && read_global!(MyBackendType) != sys::B_AUTOVAC_WORKER
        && !crate::agent_slots::is_agent_session()
}

/// Returns the token's role if the process has a superuser's identity outside a superuser's session.
fn find_replacement() -> Option<sys::Oid> {
    let owner_name = OWNER_ROLE_NAME.get()?;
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
        Some(sys::get_role_oid(owner_name.as_ptr(), true)).filter(|owner| *owner != 0)
    }
}

/// Returns the new identity if it has replaced a superuser's.
pub fn replace_superuser() -> Option<sys::Oid> {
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
pub fn disable_event_triggers_in_script() {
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

/// Runs when an expression with `function` is initialized. `class` is the OID of `pg_proc`.
pub fn check_function(class: sys::Oid, function: sys::Oid) {
    refuse_token_function_in_script(class, function);
    // PostgreSQL has checked the privilege of the previous identity.
    if let Some(owner) = replace_superuser() {
        // SAFETY: a transaction is open.
        unsafe {
            let result = sys::object_aclcheck(class, function, owner, sys::ACL_EXECUTE);
            sys::aclcheck_error(result, sys::OBJECT_FUNCTION, sys::get_func_name(function));
        }
    }
}
