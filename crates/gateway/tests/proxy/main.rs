//! Runs the gateway in front of stock PostgreSQL servers, with in-memory metadata and a mock agent and controller.

mod connecting;
mod draining;
mod harness;
mod moving;
mod random_requests;
mod raw_client;
mod swapping;
mod threads;
