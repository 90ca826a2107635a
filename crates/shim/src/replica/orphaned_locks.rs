//! Releases the locks of the transactions that a crash or a failover of the primary has ended without an abort record.
//!
//! PostgreSQL's replay releases only those below the oldest running XID, which a prepared transaction can hold for any time.

#![allow(unsafe_code)]

use std::sync::OnceLock;

use crate::postgres::sys::{self, RmgrData, TransactionId, XLogReaderState};

static NEXT_METHOD: OnceLock<sys::RedoMethod> = OnceLock::new();

/// Runs in a replica's postmaster.
pub fn install_hook() {
    // SAFETY: the postmaster has one thread, and the table is writable.
    NEXT_METHOD.get_or_init(|| unsafe {
        let manager = (&raw const sys::RmgrTable).byte_add(usize::from(sys::RM_XLOG_ID) * sys::RMGR_DATA_SIZE);
        let next_method = RmgrData::rm_redo.read_value(manager);
        RmgrData::rm_redo.write_value(manager.cast_mut(), Some(replay_record));
        next_method
    });
}

unsafe extern "C" fn replay_record(reader: *mut XLogReaderState) {
    // SAFETY: the reader has a current record.
    unsafe {
        NEXT_METHOD.get().copied().flatten().expect("the resource manager has the method")(reader);
        let info = XLogReaderState::record.read_value(reader).byte_add(sys::RECORD_INFO_OFFSET).cast::<u8>().read();
        if matches!(info & sys::XLR_RMGR_INFO_MASK, sys::XLOG_CHECKPOINT_SHUTDOWN | sys::XLOG_END_OF_RECOVERY) {
            release_orphaned_locks();
        }
    }
}

/// Only prepared transactions outlast their server.
unsafe fn release_orphaned_locks() {
    // SAFETY: replay of a shutdown checkpoint also scans and recovers the prepared transactions. That records each prepared subtransaction's
    // top-level XID as its parent, and `pg_subtrans` covers the XIDs from the oldest running one.
    unsafe {
        let (mut xids, mut xid_count) = (std::ptr::null_mut(), 0);
        let oldest_xid = sys::PrescanPreparedTransactions(&mut xids, &mut xid_count);
        if xid_count == 0 {
            return;
        }
        let next_xid = sys::TransamVariables.byte_add(sys::NEXT_XID_OFFSET).cast::<u64>().read() as TransactionId;
        // `pg_subtrans` ends at the last XID that has had a record. The new primary's first XID would extend it in this way.
        let last_xid = Some(next_xid.wrapping_sub(1)).filter(|&xid| xid > sys::FrozenTransactionId);
        sys::RecordKnownAssignedTransactionIds(last_xid.unwrap_or(TransactionId::MAX));
        sys::StandbyRecoverPreparedTransactions();
        let prepared_xids = std::slice::from_raw_parts_mut(xids, xid_count as usize);
        prepared_xids.sort_unstable();
        let is_prepared = |xid| prepared_xids.binary_search(&xid).is_ok();
        for xid in (0..next_xid.wrapping_sub(oldest_xid)).map(|offset| oldest_xid.wrapping_add(offset)) {
            if xid > sys::FrozenTransactionId && !is_prepared(xid) && !is_prepared(sys::SubTransGetParent(xid)) {
                sys::StandbyReleaseLockTree(xid, 0, std::ptr::null_mut());
            }
        }
        sys::pfree(xids.cast());
    }
}
