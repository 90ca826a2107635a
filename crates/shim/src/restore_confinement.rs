//! Keeps ordinary roles' code from running as the superuser who restores their table.
//!
//! Such code could undo `SET ROLE`, and no `SECURITY DEFINER` function can run `COPY FROM STDIN`. So once a session has set
//! [`COPY_ROLE_SETTING`], its `COPY` runs as that role, and any other statement calls an ordinary role's function as its owner.
//! Both are security-restricted operations. After an error, PostgreSQL restores the identity.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::OnceLock;

use branchline_compute_shared::COPY_ROLE_SETTING;

use crate::postgres::{get_setting, sys};

/// It is set once the session is confined, so no later change of the setting ends that.
static NEXT_NEEDS_HOOK: OnceLock<sys::needs_fmgr_hook_type> = OnceLock::new();

thread_local! {
    /// The superuser who has called a confined function, and the number of nested calls that have not returned.
    static CALLER: Cell<Option<(sys::Oid, u32)>> = const { Cell::new(None) };
}

/// Returns the previous identity, if that is a superuser's to which PostgreSQL has not switched by itself.
fn switch_role(role: sys::Oid) -> Option<sys::Oid> {
    let (mut previous_role, mut flags) = (0, 0);
    // SAFETY: a statement is running, so a transaction is open.
    unsafe {
        sys::GetUserIdAndSecContext(&mut previous_role, &mut flags);
        if role == 0 || flags != 0 || !sys::superuser() || sys::superuser_arg(role) {
            return None;
        }
        sys::SetUserIdAndSecContext(role, sys::SECURITY_RESTRICTED_OPERATION | sys::SECURITY_NOFORCE_RLS);
    }
    Some(previous_role)
}

fn restore_role(role: sys::Oid) {
    // SAFETY: it only sets variables.
    unsafe { sys::SetUserIdAndSecContext(role, 0) };
}

pub fn wrap_utility_statement(command: &[u8], run_statement: impl FnOnce()) {
    let is_confined = NEXT_NEEDS_HOOK.get().is_some();
    let copy_role = if is_confined && command == b"COPY" { get_setting(COPY_ROLE_SETTING).parse().ok() } else { None };
    let previous_role = copy_role.and_then(switch_role);
    run_statement();
    if let Some(role) = previous_role {
        restore_role(role);
    }
    if !is_confined && command == b"SET" && !get_setting(COPY_ROLE_SETTING).is_empty() {
        // SAFETY: the process has one thread.
        NEXT_NEEDS_HOOK.get_or_init(|| unsafe { (&raw mut sys::needs_fmgr_hook).replace(Some(needs_function_hook)) });
    }
}

/// It also prevents the function's inlining.
unsafe extern "C" fn needs_function_hook(function: sys::Oid) -> bool {
    // SAFETY: the argument is PostgreSQL's.
    NEXT_NEEDS_HOOK.get().copied().flatten().is_some_and(|next_hook| unsafe { next_hook(function) })
        || function >= sys::FirstNormalObjectId
}

pub fn observe_function(event: sys::FmgrHookEventType, function: sys::Oid) {
    if NEXT_NEEDS_HOOK.get().is_none() {
        return;
    }
    CALLER.set(match (CALLER.get(), event == sys::FHET_START) {
        (None, true) => {
            // SAFETY: a function is being called, so a transaction is open.
            let owner =
                unsafe { sys::GetSysCacheOid(sys::PROCOID, sys::Anum_pg_proc_proowner, function as _, 0, 0, 0) };
            switch_role(owner).map(|role| (role, 0))
        }
        (None, false) => None,
        (Some((role, call_count)), true) => Some((role, call_count + 1)),
        (Some((role, 0)), false) => {
            restore_role(role);
            None
        }
        (Some((role, call_count)), false) => Some((role, call_count - 1)),
    });
}
