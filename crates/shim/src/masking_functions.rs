//! The SQL functions of a masking job, which declares them in `LANGUAGE C` and drops them afterwards.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

use branchline_keyed_hash::{Format, UNSUPPORTED_VALUE_MESSAGE, hash_value, parse_key};
use branchline_postgres_format::count_items_of_clean_page;
use branchline_types::PAGE_SIZE;

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::{allocate_text, borrow_text, sys};

/// `Pg_magic_struct` of PostgreSQL 18. The server compares it with its own before it resolves a function.
#[repr(C)]
struct ModuleMagic {
    byte_count: c_int,
    /// The major version times 100, `FUNC_MAX_ARGS`, `INDEX_MAX_KEYS`, `NAMEDATALEN` and `FLOAT8PASSBYVAL`.
    abi_values: [c_int; 5],
    abi_name: [u8; 32],
    name_and_version: [usize; 2],
}

static MODULE_MAGIC: ModuleMagic = ModuleMagic {
    byte_count: size_of::<ModuleMagic>() as c_int,
    abi_values: [1800, 100, 32, 64, 1],
    abi_name: *b"PostgreSQL\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0",
    name_and_version: [0; 2],
};

#[unsafe(export_name = "Pg_magic_func")]
extern "C" fn get_module_magic() -> &'static ModuleMagic {
    &MODULE_MAGIC
}

#[unsafe(export_name = "pg_finfo_branchline_hash_value")]
extern "C" fn get_calling_convention() -> &'static c_int {
    &1
}

#[unsafe(export_name = "pg_finfo_branchline_count_page_items")]
extern "C" fn get_item_count_calling_convention() -> &'static c_int {
    &1
}

/// # Safety
/// `call` is a `FunctionCallInfo` with more than `index` arguments.
unsafe fn read_argument(call: *const c_void, index: usize) -> sys::Datum {
    // SAFETY: the caller guarantees it.
    unsafe {
        call.byte_add(sys::FUNCTION_ARGUMENTS_OFFSET + index * sys::FUNCTION_ARGUMENT_SIZE).cast::<sys::Datum>().read()
    }
}

/// Returns [`count_items_of_clean_page`] for a result of `get_raw_page`, or else -1.
#[unsafe(no_mangle)]
unsafe extern "C" fn branchline_count_page_items(call: *const c_void) -> i64 {
    const HEADER_BYTES: usize = size_of::<u32>();
    // SAFETY: the function is declared strict, with one `bytea`. Its header gives its length before the rest is read.
    let page = unsafe {
        let value = std::ptr::with_exposed_provenance::<u8>(read_argument(call, 0));
        let expected_header = (((HEADER_BYTES + PAGE_SIZE) as u32) << 2).to_le_bytes();
        let is_page = (0..HEADER_BYTES).all(|index| value.add(index).read() == expected_header[index]);
        is_page.then(|| &*value.add(HEADER_BYTES).cast::<[u8; PAGE_SIZE]>())
    };
    page.and_then(count_items_of_clean_page).map_or(-1, |count| count as i64)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn branchline_hash_value(call: *const c_void) -> *mut sys::text {
    // SAFETY: the function is declared strict, with the arguments (text, int4, text).
    let (key, format, value) = unsafe {
        let read_text =
            |index| borrow_text(sys::text_to_cstring(std::ptr::with_exposed_provenance(read_argument(call, index))));
        (read_text(0), read_argument(call, 1), read_text(2))
    };
    let compute_hash = || hash_value(&parse_key(key)?, Format::from_code(format)?, str::from_utf8(value).ok()?);
    let Some(result) = compute_hash().map(|result| allocate_text(&result)) else {
        raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, UNSUPPORTED_VALUE_MESSAGE.to_owned())
    };
    // SAFETY: `result` is a C string.
    unsafe { sys::cstring_to_text(result) }
}
