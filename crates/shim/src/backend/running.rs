//! A conservative test for running transactions, which works in any process and performs no I/O.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use branchline_postgres_format::{Xid, is_before_wrapping};

use crate::postgres::read_global;
use crate::postgres::sys::{self, RunningTransactionsData};

/// An old snapshot reports more transactions as running, and a new one takes two contended locks.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_millis(50);

struct Snapshot {
    time: Instant,
    /// This XID and all later ones count as running.
    first_unknown_xid: Xid,
    sorted_xids: Vec<Xid>,
}

fn take_snapshot() -> Snapshot {
    // SAFETY: the server is a primary. The function returns static data, and leaves both locks for us to release.
    unsafe {
        let data = sys::GetRunningTransactionData();
        for index in [sys::PROC_ARRAY_LOCK_INDEX, sys::XID_GEN_LOCK_INDEX] {
            sys::LWLockRelease(read_global!(MainLWLockArray).byte_add(index * sys::LWLOCK_PADDED_SIZE).cast());
        }
        let xid_count =
            RunningTransactionsData::xcnt.read_value(data) + RunningTransactionsData::subxcnt.read_value(data);
        let mut sorted_xids =
            std::slice::from_raw_parts(RunningTransactionsData::xids.read_value(data), xid_count as usize).to_vec();
        sorted_xids.sort_unstable();
        let is_complete = RunningTransactionsData::subxid_status.read_value(data) == sys::SUBXIDS_IN_ARRAY;
        let bound =
            if is_complete { RunningTransactionsData::nextXid } else { RunningTransactionsData::oldestRunningXid };
        Snapshot { time: Instant::now(), first_unknown_xid: bound.read_value(data), sorted_xids }
    }
}

pub(super) fn is_xid_running(xid: Xid) -> bool {
    thread_local!(static SNAPSHOT: RefCell<Option<Snapshot>> = const { RefCell::new(None) });
    let check_snapshot = |cell: &RefCell<Option<Snapshot>>| {
        let snapshot = cell.take().filter(|snapshot| snapshot.time.elapsed() < MAX_SNAPSHOT_AGE);
        let snapshot = snapshot.unwrap_or_else(take_snapshot);
        let is_running =
            !is_before_wrapping(xid, snapshot.first_unknown_xid) || snapshot.sorted_xids.binary_search(&xid).is_ok();
        cell.replace(Some(snapshot));
        is_running
    };
    // The snapshot is gone if the process writes a page while it exits.
    SNAPSHOT.try_with(check_snapshot).unwrap_or(true)
}
