//! Page servers and log servers in one process, with stock PostgreSQL as the source of WAL and as the judge of the
//! stored state: a branch is checked by writing out its data directory and starting an unmodified server on it.

mod branch_points;
mod harness;
mod ownership;
mod reads;
mod rebuilds;
mod server;
mod start_state;
mod wraparound_fixture;
