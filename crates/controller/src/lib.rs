//! The HTTP API, placement, healing and cleanup policy.

pub mod api;
