//! The shim's part in moving unlogged relations to a swap's replacement.

#![allow(unsafe_code)]

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use branchline_compute_shared::Backend;
use branchline_types::{Error, Lsn, Result};

use crate::admission::is_reading_session_state;
use crate::agent_slots::is_agent_session;
use crate::backend::CurrentProcess;
use crate::errors::{SERIALIZATION_FAILURE, raise_error};
use crate::interception::{Call, Interception, define_interceptions, intercept_method};
use crate::postgres::{has_transaction_id, iterate_buffers, read_global, sys};
use crate::route::is_gateway_connection;
use crate::server::{find_server, get_server};
use crate::without_xid::{has_writes, was_writable};

/// An idle server needs two passes. A busy one never has a clean pass, and the agent copies what was written.
const MAX_FLUSH_PASS_COUNT: usize = 3;
/// Far more changes of GiST pages than a server can make from the start of a flush until its pages are sent.
const MAX_LSNS_PER_ROUND: u64 = 1 << 36;

static VACUUM_METHOD: &[Interception] = define_interceptions!(run_vacuum => [heap_vacuum_rel]);
/// In `TableAmRoutine`, only `relation_copy_data` and `relation_copy_for_cluster` are between the two.
const VACUUM_METHOD_OFFSET: usize = sys::RELATION_TRUNCATE_METHOD_OFFSET + 3 * size_of::<usize>();
/// This process counts among the running vacuums.
static IS_VACUUMING: AtomicBool = AtomicBool::new(false);

/// `RelFileLocator`, which the declarations cannot pass by value.
#[repr(C)]
struct RelationLocator([sys::Oid; 3]);

unsafe extern "C" {
    fn ReadRecentBuffer(relation: RelationLocator, fork: sys::ForkNumber, block: sys::BlockNumber, buffer: i32)
    -> bool;
}

pub fn install_hooks() -> Result<()> {
    // SAFETY: the table is a constant, and has a function at the offset.
    unsafe {
        let address = sys::GetHeapamTableAmRoutine().expose_provenance() + VACUUM_METHOD_OFFSET;
        Ok(intercept_method(address, &VACUUM_METHOD[0])?)
    }
}

/// A vacuum updates `relfrozenxid` in place, which needs no commit. After the final copy, that would reach the replacement
/// without the frozen and pruned pages.
fn run_vacuum(call: Call) -> usize {
    let relation = std::ptr::with_exposed_provenance_mut(call.arguments[0]);
    // SAFETY: the first argument is an open relation, and a transaction is open.
    let is_unlogged = unsafe { sys::get_rel_persistence(sys::RelationData::rd_id.read_value(relation)) } as u8 == b'u';
    if let Some(server) = find_server().filter(|_| is_unlogged) {
        while !server.get_unlogged_state().try_begin_vacuum() {
            if !server.wait_for_end_of_commit_hold(|| CurrentProcess.is_cancelled() || server.is_released()) {
                let message = "cannot vacuum an unlogged table: the server is being replaced";
                raise_error(sys::ERROR, SERIALIZATION_FAILURE, message.to_owned());
            }
        }
        IS_VACUUMING.store(true, Relaxed);
    }
    let result = call.run_original();
    finish_vacuum();
    result
}

/// Also runs at the end of each transaction, because an error skips the rest of `run_vacuum`.
pub fn finish_vacuum() {
    if IS_VACUUMING.load(Relaxed) && IS_VACUUMING.swap(false, Relaxed) {
        get_server().get_unlogged_state().finish_vacuum();
    }
}

pub fn flush_buffers() {
    // SAFETY: it only increments a counter.
    let lsn = Lsn(unsafe { sys::GetFakeLSNForUnloggedRel() });
    get_server().get_unlogged_state().advance_lsn_bound(lsn + MAX_LSNS_PER_ROUND);
    get_server().get_unlogged_state().flush_until_clean(MAX_FLUSH_PASS_COUNT, || {
        let mut has_dirty_buffer = false;
        for buffer in iterate_buffers(sys::BM_DIRTY | sys::BM_PERMANENT, sys::BM_DIRTY) {
            has_dirty_buffer = true;
            let relation = RelationLocator([buffer.key.tablespace, buffer.key.database, buffer.key.relation]);
            // SAFETY: the first call pins the buffer only if it still holds the page. The statement has a resource owner.
            unsafe {
                if ReadRecentBuffer(relation, buffer.key.fork.into(), buffer.key.block, buffer.number) {
                    sys::LockBuffer(buffer.number, sys::BUFFER_LOCK_SHARE);
                    sys::FlushOneBuffer(buffer.number);
                    sys::UnlockReleaseBuffer(buffer.number);
                }
            }
        }
        has_dirty_buffer
    });
}

/// Raises the counter for unlogged GiST pages, which PostgreSQL resets in a recovery, above the old server's.
///
/// The counter is a field of a private structure. It is the one word there that follows the results of the function
/// that increments it, which no other process calls during recovery.
pub fn restore_lsn_counter() -> Result<()> {
    const SEARCHED_WORD_COUNT: usize = 64;
    static RESULT: std::sync::OnceLock<Result<()>> = std::sync::OnceLock::new();
    let restore_counter = || {
        let first_lsn = get_server().get_unlogged_state().get_lsn_bound();
        // SAFETY: the allocation exists with this size, is aligned, and includes the WAL buffers.
        let words = unsafe {
            let structure = sys::ShmemInitStruct(c"XLOG Ctl".as_ptr(), sys::XLOGShmemSize(), &mut false);
            std::slice::from_raw_parts(structure.cast::<AtomicU64>(), SEARCHED_WORD_COUNT)
        };
        let mut candidates: Vec<_> = words.iter().collect();
        for _ in 0..3 {
            // SAFETY: it only increments the counter.
            let next_lsn = unsafe { sys::GetFakeLSNForUnloggedRel() } + 1;
            candidates.retain(|word| word.load(SeqCst) == next_lsn);
        }
        let [counter] = candidates[..] else {
            return Err(Error::internal(format!("{} words match unloggedLSN, expected 1", candidates.len())));
        };
        counter.fetch_max(first_lsn.0, SeqCst);
        Ok(())
    };
    RESULT.get_or_init(restore_counter).clone()
}

/// Runs before a commit. A change of an unlogged relation after the final copy would be lost, so it must not commit.
pub fn wait_for_copy() {
    if !get_server().get_unlogged_state().is_holding_commits()
        || is_agent_session()
        || read_global!(proc_exit_inprogress)
    {
        return;
    }
    // An unlogged sequence advances without an XID. A gateway holds its own clients unless it is unreachable, and still reads
    // their state. Its readers can outlast the release, which the hold does too.
    let is_gateway_without_xid = !has_transaction_id() && is_gateway_connection();
    let must_wait = match is_gateway_without_xid {
        true => !is_reading_session_state() && has_writes(),
        false => has_transaction_id() || (read_global!(MyBackendType) == sys::B_BACKEND && was_writable()),
    };
    let is_left_to_release = || is_gateway_without_xid && get_server().is_released();
    // After the release, the next check of the commit refuses any write.
    if must_wait
        && !get_server().wait_for_end_of_commit_hold(|| CurrentProcess.is_cancelled() || is_left_to_release())
        && !is_left_to_release()
    {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, "cannot commit: the server is being replaced".to_owned());
    }
}
