//! Keeps `synchronous_standby_names` nonempty on a pipelined server, whose commits need PostgreSQL's wait for a standby.

use std::ffi::{CStr, c_char, c_void};

use crate::postgres::{read_global, sys};
use crate::server::get_server;

/// A standby with this name would receive only committed WAL, so its replies could not end a wait early.
const DEFAULT_NAME: &CStr = c"branchline_log_servers";

/// The setting must be empty.
pub fn install_hooks() {
    let name = c"synchronous_standby_names".as_ptr();
    // SAFETY: the setting exists, and is a `config_string`. Its source stays, so a reload can still replace the value.
    unsafe {
        let setting = sys::find_option(name, false, false, sys::FATAL);
        setting.byte_add(sys::STRING_CHECK_HOOK_OFFSET).cast::<sys::GucStringCheckHook>().write(Some(check_names));
        setting.byte_add(sys::STRING_ASSIGN_HOOK_OFFSET).cast::<sys::GucStringAssignHook>().write(Some(assign_names));
        let source = sys::config_generic::source.read_value(setting);
        sys::SetConfigOption(name, DEFAULT_NAME.as_ptr(), sys::PGC_POSTMASTER, source);
    }
}

unsafe extern "C" fn check_names(value: *mut *mut c_char, extra: *mut *mut c_void, source: sys::GucSource) -> bool {
    // SAFETY: `*value` is null or from `guc_malloc`, and a check hook may replace it with another such string.
    unsafe {
        if (*value).is_null() || **value == 0 {
            sys::guc_free(value.replace(sys::guc_strdup(sys::FATAL, DEFAULT_NAME.as_ptr())).cast());
        }
        sys::check_synchronous_standby_names(value, extra, source)
    }
}

/// The postmaster assigns before it signals its children, which wakes the commits that wait for a removed standby.
unsafe extern "C" fn assign_names(value: *const c_char, extra: *mut c_void) {
    // SAFETY: `check_names` has made `value` a string.
    unsafe {
        sys::assign_synchronous_standby_names(value, extra);
        if !read_global!(IsUnderPostmaster) {
            get_server().set_has_user_standbys(CStr::from_ptr(value) != DEFAULT_NAME);
        }
    }
}
