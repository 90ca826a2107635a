//! The stored form of everything but relation pages. A start reads it in four look-ups, at any LSN.

pub mod database_commands;
pub mod document;
pub mod files;
pub mod relations;
pub mod slru_patch;
pub mod subtransactions;
pub mod transactions;
pub mod xid_set;
