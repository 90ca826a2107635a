//! The WAL about sequences that PostgreSQL omits, and without which a later server would issue a value again.

#![allow(unsafe_code)]

mod buffer;
mod files;
mod sys;

pub use self::files::install_callback;
