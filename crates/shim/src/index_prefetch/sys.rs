//! [`crate::warming::sys`], and the Rust declarations generated from this module's `declarations.rs`.

#![allow(non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::upper_case_acronyms)]

use std::ffi::{c_char, c_int, c_void};
use std::marker::PhantomData;

pub use crate::warming::sys::*;

/// It is returned by value, so it cannot be opaque.
#[repr(C)]
pub struct PrefetchBufferResult {
    /// Zero unless the page is in shared buffers.
    pub recent_buffer: c_int,
    initiated_io: bool,
}

const _: () = assert!(size_of::<PrefetchBufferResult>() == PREFETCH_RESULT_SIZE);
const _: () = assert!(std::mem::offset_of!(PrefetchBufferResult, recent_buffer) == RECENT_BUFFER_OFFSET);

include!("declarations.rs");
