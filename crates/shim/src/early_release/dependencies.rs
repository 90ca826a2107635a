//! The early commits that this process may have seen, and for which its output waits.
//!
//! A snapshot's dependencies are fixed when it is taken. An update, a row lock or a constraint check also sees later
//! commits, so it runs in a scope. While any scope is open, each early commit on the scopes' tables is a dependency.

use std::cell::Cell;
use std::ffi::c_int;

use branchline_types::Lsn;

use super::{suspension, sys};
use crate::postgres::{is_client_socket, read_global, wait_for_commit};
use crate::startup::get_server;

/// Scopes with more tables depend on all.
const MAX_SCOPE_TABLES: usize = 16;

#[derive(Clone, Copy)]
struct Scopes {
    /// An error skips `close_scope`, which leaves the scopes open until the transaction ends.
    open_count: u32,
    has_all_tables: bool,
    /// Unused entries are zero.
    table_oids: [sys::Oid; MAX_SCOPE_TABLES],
    has_delayed_output: bool,
}

impl Scopes {
    const CLOSED: Self =
        Self { open_count: 0, has_all_tables: false, table_oids: [0; MAX_SCOPE_TABLES], has_delayed_output: false };

    fn get_visible_lsn(&self) -> Lsn {
        if self.has_all_tables {
            return get_server().get_visible_lsn();
        }
        let table_oids = self.table_oids.iter().take_while(|&&oid| oid != 0);
        table_oids.map(|&oid| get_server().get_table_visible_lsn(oid)).max().unwrap_or(Lsn::ZERO)
    }
}

thread_local! {
    /// It outlives transactions, as buffered output, settings and cursors do.
    static OBSERVED_LSN: Cell<Lsn> = const { Cell::new(Lsn::ZERO) };
    static SCOPES: Cell<Scopes> = const { Cell::new(Scopes::CLOSED) };
}

pub fn add_dependency(lsn: Lsn) {
    OBSERVED_LSN.set(OBSERVED_LSN.get().max(lsn));
    // A parallel worker's rows reach its leader through shared memory.
    if read_global!(MyBackendType) == sys::B_BG_WORKER {
        wait_until_durable(lsn);
    }
}

/// `None` stands for all tables.
pub fn open_scope(table_oid: Option<sys::Oid>) {
    let mut scopes = SCOPES.get();
    scopes.open_count += 1;
    let entry = scopes.table_oids.iter_mut().find(|entry| **entry == 0 || Some(**entry) == table_oid);
    match entry.zip(table_oid) {
        Some((entry, table_oid)) => *entry = table_oid,
        None => scopes.has_all_tables = true,
    }
    SCOPES.set(scopes);
}

pub fn close_scope() {
    match SCOPES.get() {
        Scopes { open_count: 0 | 1, .. } => close_all_scopes(),
        scopes => SCOPES.set(Scopes { open_count: scopes.open_count - 1, ..scopes }),
    }
}

pub fn close_all_scopes() {
    add_dependency(SCOPES.replace(Scopes::CLOSED).get_visible_lsn());
    suspension::resume_after_scopes();
}

pub fn get_dependency_lsn() -> Lsn {
    match read_global!(MyBackendType) {
        // These also read tables without a statement.
        sys::B_AUTOVAC_WORKER | sys::B_BG_WORKER => get_server().get_visible_lsn(),
        _ => OBSERVED_LSN.get().max(SCOPES.get().get_visible_lsn()),
    }
}

pub fn has_undurable_dependency() -> bool {
    super::IS_ENABLED.get() && get_dependency_lsn() > get_server().get_committed_lsn()
}

fn run_with_wait_event<T>(wait: impl FnOnce() -> T) -> T {
    // SAFETY: the pointer leads to a static variable or to this process's entry in shared memory.
    let replace_event = |event| unsafe { read_global!(my_wait_event_info).replace(event) };
    let previous_event = replace_event(sys::WAIT_EVENT_SYNC_REP);
    let result = wait();
    replace_event(previous_event);
    result
}

/// Stops the server if it loses its log.
pub fn wait_until_durable(lsn: Lsn) {
    if lsn > get_server().get_committed_lsn() {
        run_with_wait_event(|| wait_for_commit(lsn));
    }
}

/// Returns false if the server has lost its log, and the pending output must be discarded.
pub fn wait_for_dependencies() -> bool {
    !has_undurable_dependency() || run_with_wait_event(|| get_server().wait_for_commit(get_dependency_lsn())).is_ok()
}

/// Like `wait_for_dependencies`. Any socket other than the client's leads to a page server, or needs a suspension.
pub fn wait_before_send(socket: c_int) -> bool {
    if !is_client_socket(socket) || !has_undurable_dependency() {
        return true;
    }
    let scopes = SCOPES.get();
    if scopes.has_delayed_output {
        // A long result would otherwise get one buffer through in each round trip to the log servers.
        suspension::suspend_for_scopes();
    }
    SCOPES.set(Scopes { has_delayed_output: scopes.open_count > 0, ..scopes });
    wait_for_dependencies()
}
