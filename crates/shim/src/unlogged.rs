//! The shim's part in moving unlogged relations to a swap's replacement.

#![allow(unsafe_code)]

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use branchline_compute_shared::Backend;
use branchline_types::{Error, Lsn, Result};

use crate::agent_slots::is_agent_session;
use crate::backend::CurrentProcess;
use crate::errors::{SERIALIZATION_FAILURE, raise_error};
use crate::postgres::{has_transaction_id, iterate_buffers, read_global, sys};
use crate::route::is_gateway_connection;
use crate::server::get_server;
use crate::without_xid::was_writable;

/// An idle server needs two passes. A busy one never has a clean pass, and the agent copies what was written.
const MAX_FLUSH_PASS_COUNT: usize = 3;
/// Far more changes of GiST pages than a server can make from the start of a flush until its pages are sent.
const MAX_LSNS_PER_ROUND: u64 = 1 << 36;

/// `RelFileLocator`, which the declarations cannot pass by value.
#[repr(C)]
struct RelationLocator([sys::Oid; 3]);

unsafe extern "C" {
    fn ReadRecentBuffer(relation: RelationLocator, fork: sys::ForkNumber, block: sys::BlockNumber, buffer: i32)
    -> bool;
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
    // An unlogged sequence advances without an XID. A gateway holds its own clients, and still reads their state.
    let may_advance_sequence =
        read_global!(MyBackendType) == sys::B_BACKEND && !is_gateway_connection() && was_writable();
    if (has_transaction_id() || may_advance_sequence)
        && !get_server().wait_for_end_of_commit_hold(|| CurrentProcess.is_cancelled())
    {
        raise_error(sys::ERROR, SERIALIZATION_FAILURE, "cannot commit: the server is being replaced".to_owned());
    }
}
