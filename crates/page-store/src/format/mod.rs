//! Stored formats. This module performs no I/O, and no input makes a decoder panic.
//!
//! ```text
//! registry -> manifest -> run directory -> index -> block -> history of one key
//!             (object)    (object)         (sections of a layer object)
//! ```
//!
//! A **run** holds every change of one branch and shard in a key range and an LSN range, sorted by (key, LSN). It is
//! divided into **partitions**, each of which is a sequence of blocks followed by their index. A **layer** is an object
//! that holds whole partitions. Manifests, directories, indexes and blocks are all wrapped in a [`section`].
//!
//! An **index copy** is an object with the index sections of consecutive layers of a directory, unchanged and in order. It
//! loads many indexes with one request, and tells which keys a lost layer did not have. A last section can hold
//! copies of blocks, which `block_copies` selects.

pub(crate) mod block;
pub(crate) mod directory;
pub(crate) mod history;
pub(crate) mod index;
pub(crate) mod manifest;
pub(crate) mod object_name;
pub(crate) mod section;
#[cfg(test)]
mod tests;
mod varint;
