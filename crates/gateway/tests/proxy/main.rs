//! Runs the gateway with in-memory metadata and a mock agent and controller. Its PostgreSQL servers have ordinary local
//! files, and use the shim only for session state.

mod connecting;
mod draining;
mod harness;
mod interrupted_sessions;
mod lending;
mod local_gateway;
mod moving;
mod random_requests;
mod random_sessions;
mod raw_client;
mod session_state;
mod swapping;
mod threads;
mod warming;
