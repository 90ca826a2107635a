//! [`crate::session_state::sys`], and the Rust declarations generated from this module's `declarations.rs`.

#![allow(non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::upper_case_acronyms)]

use std::ffi::{c_char, c_int};

pub use crate::session_state::sys::*;

include!("declarations.rs");
