//! [`crate::warming::sys`], and the Rust declarations generated from this module's `declarations.rs`.

#![allow(non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::upper_case_acronyms)]

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::marker::PhantomData;

pub use crate::warming::sys::*;

include!("declarations.rs");
