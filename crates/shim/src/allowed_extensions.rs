//! Makes PostgreSQL treat the extensions of [`ALLOWED_EXTENSIONS_SETTING`] as trusted on a token's branch.
//!
//! Only the text that PostgreSQL reads from a control file changes. So its own rules decide who may create, update and drop
//! the extension, also for each dependency of `CASCADE`, and `token_confinement` covers the script like any trusted one.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr;

use branchline_types::ALLOWED_EXTENSIONS_SETTING;
use libc::FILE;

use crate::postgres::{define_setting, get_setting, sys};
use crate::token_confinement::is_token_branch;

/// A session could assign the setting if it stayed a placeholder.
pub fn define_allowed_extensions() {
    let name = CString::new(ALLOWED_EXTENSIONS_SETTING).expect("the name has no NUL");
    let description = c"The extensions that a token can create on its branches, besides the trusted ones.";
    define_setting(Box::leak(name.into()), description, sys::PGC_SIGHUP, 0, (None, None, None));
}

/// Accepts `NAME.control` and `NAME--VERSION.control`.
fn is_allowed_control_file(path: &Path) -> bool {
    let Some(stem) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".control")) else { return false };
    let name = stem.split_once("--").map_or(stem, |(name, _)| name);
    is_token_branch() && get_setting(ALLOWED_EXTENSIONS_SETTING).split(',').any(|allowed| allowed.trim() == name)
}

/// Returns null after an error, as `fopen` does.
pub fn open_memory_stream(contents: &[u8]) -> *mut FILE {
    // SAFETY: the stream owns its buffer, which has room for `contents` and a terminator.
    unsafe {
        let stream = libc::fmemopen(ptr::null_mut(), contents.len() + 1, c"w+".as_ptr());
        if !stream.is_null() {
            libc::fwrite(contents.as_ptr().cast(), 1, contents.len(), stream);
            libc::rewind(stream);
        }
        stream
    }
}

/// # Safety
/// The arguments are those of `fopen`.
pub unsafe fn open_stream(path: *const c_char, mode: *const c_char) -> *mut FILE {
    // SAFETY: both arguments are C strings, and the symbol is libc's `fopen`.
    unsafe {
        let file_path = (!path.is_null()).then(|| Path::new(OsStr::from_bytes(CStr::from_ptr(path).to_bytes())));
        if let Some(file_path) = file_path.filter(|path| is_allowed_control_file(path) && CStr::from_ptr(mode) == c"r")
            && let Ok(mut text) = std::fs::read(file_path)
        {
            // The last assignment of a parameter applies.
            text.extend_from_slice(b"\ntrusted = true\n");
            return open_memory_stream(&text);
        }
        let open_original: unsafe extern "C" fn(*const c_char, *const c_char) -> *mut FILE =
            std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"fopen".as_ptr()));
        open_original(path, mode)
    }
}
