//! The library that attaches an unmodified PostgreSQL 18 to Branchline's storage.
//!
//! `LD_PRELOAD` loads it, so that [`files`] can replace libc's file functions. It then installs the hooks of an
//! extension by itself, so one half cannot be active without the other, and `shared_preload_libraries` stays the
//! user's. The storage logic is in `branchline-compute-shared`.
//!
//! - No commit is acknowledged or visible before a quorum of log servers has it, whatever the settings or signals.
//! - A client's request is served only if the writer's lease was valid after the request arrived.
//! - On a read replica, it is served only after replay has passed a read index from such a writer.
//! - An I/O path that the shim does not intercept fails; it never reads zeros.
//!
//! ```text
//! SELECT -> preadv("base/5/16384") -> page cache -> page server
//! COMMIT -> pwrite("pg_wal/...") -> WAL ring -> agent -> log servers, whose acknowledgement ends the wait
//! ```
//!
//! [`hooks`] lists the order in which the modules run. They import each other without a cycle.
//!
//! PostgreSQL raises errors with `longjmp`, so no value with a destructor may be live across a call that can raise one.

// The library links only inside PostgreSQL, and `cargo test NAME` builds it as a test although `test = false`.
#![cfg(not(test))]

mod admission;
mod advisory_locks;
mod agent_login;
mod agent_slots;
mod allowed_extensions;
mod backend;
mod branch_password;
mod bulk_writes;
mod catalog_scan;
mod client_address;
mod commit;
mod commit_exposure;
mod database_copy;
mod dependency_changes;
mod direct_reads;
mod early_release;
mod error_reports;
mod errors;
mod explicit_flush;
mod exported_snapshots;
mod files;
mod history;
mod hooks;
mod huge_pages;
mod index_prefetch;
mod inheritance;
mod init_forks;
mod interception;
mod job_gate;
mod late_cancellation;
mod lease;
mod library_loading;
mod login_origin;
mod masking_functions;
mod outbound;
mod outbound_sockets;
mod outcome;
mod partial_requests;
mod pipeline;
mod postgres;
mod process_creation;
mod promotion;
mod promotion_mark;
mod protocol_messages;
mod read_only;
mod relation_names;
mod release;
mod replica;
mod replica_horizon;
mod replication_commands;
mod replies;
mod reply_filter;
mod restore_confinement;
mod restrictions;
mod retransmission;
mod reversal_markers;
mod rewrite_conflicts;
mod route;
mod scheduled_jobs;
mod sequences;
mod server;
mod session_state;
mod setval;
mod slots;
mod slru_waits;
mod snapshot_calls;
mod socket_creation;
mod socket_loan;
mod startup;
mod statement_start;
mod statement_statistics;
mod system_v_memory;
mod tasks;
mod termination;
mod time_barrier;
mod token_confinement;
mod unlogged;
mod utility_commands;
mod wal_receiver;
mod wal_sender;
mod warming;
mod without_xid;
mod worker_admission;
