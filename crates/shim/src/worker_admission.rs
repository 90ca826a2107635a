//! Holds a new primary's background and autovacuum workers until the agent has checked its collation versions.

use std::time::Duration;

use crate::postgres::{process_interrupts, read_global, sys};
use crate::server::get_server;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A worker's first transaction only connects it to its database, so it has changed no index and locks no relation.
pub fn handle_transaction_event(event: sys::XactEvent) {
    // A parallel worker can belong to the check.
    let is_worker = || {
        read_global!(MyBackendType) == sys::B_AUTOVAC_WORKER
            || !read_global!(MyBgworkerEntry).is_null() && read_global!(ParallelWorkerNumber) < 0
    };
    if event == sys::XACT_EVENT_PRE_COMMIT && is_worker() {
        while get_server().get_routing().is_ok_and(|routing| routing.holds_workers()) {
            std::thread::sleep(POLL_INTERVAL);
            process_interrupts();
        }
    }
}
