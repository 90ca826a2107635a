//! What a report needs to know about this process's locks. A scan for each report would make the latency of every statement
//! grow with their number.
//!
//! Between two reports of one transaction, a lock on a relation ends or changes its owner only at a command that discards
//! the summary. So with the same number of entries, the transaction still has the same locks, provided that every entry was
//! held: any later request can reuse or remove the entry of a failed one.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::c_int;
use std::num::NonZeroU32;

use branchline_session_protocol::ShareLocks;

use super::locks::{iterate_owners, list_transaction_owners};
use crate::postgres::get_local_transaction_id;
use crate::postgres::locks::{LOCAL_LOCKS, is_held, read_lock};
use crate::postgres::sys::{self, LOCALLOCKTAG, ResourceOwnerData};

thread_local!(static SUMMARY: RefCell<Option<LockSummary>> = const { RefCell::new(None) });

/// A `LOCKTAG` and a mode.
type LockKey = ([u32; 4], c_int);

enum LockSummary {
    /// One of the locks that are not on a relation. Any statement can release it.
    Advisory(LockKey),
    Relations {
        transaction: Option<NonZeroU32>,
        /// `None` if an entry is not held, so that the summary is never reused.
        entry_count: Option<usize>,
        /// The most savepoints that precede a lock.
        max_savepoint_count: u32,
        /// `None` if a lock has a stronger mode.
        share_locks: Option<ShareLocks>,
    },
}

impl LockSummary {
    fn scan_locks() -> Self {
        // SAFETY: an entry is live, and starts with a `LOCKTAG`.
        let read_key = |entry: *mut LOCALLOCKTAG| unsafe {
            (entry.cast::<[u32; 4]>().read(), LOCALLOCKTAG::mode.read_value(entry))
        };
        let levels: HashMap<_, _> = list_transaction_owners().into_iter().zip(0..).collect();
        let (mut locks, mut has_stronger_lock) = (Vec::new(), false);
        for entry in LOCAL_LOCKS.list_entries() {
            if !is_held(entry) {
                continue;
            }
            let Some((lock, mode)) = read_lock(entry) else { return Self::Advisory(read_key(entry)) };
            // SAFETY: a held lock has an owner, and the first is the outermost. It can be a portal's, or null for the session.
            let owner = unsafe { **entry.byte_add(sys::LOCK_OWNERS_OFFSET).cast::<*const *mut ResourceOwnerData>() };
            locks.push((lock, iterate_owners(owner).find_map(|owner| levels.get(&owner).copied()).unwrap_or(0)));
            has_stronger_lock |= mode != sys::AccessShareLock;
        }
        Self::Relations {
            transaction: get_local_transaction_id(),
            entry_count: (LOCAL_LOCKS.count_entries() == locks.len()).then_some(locks.len()),
            max_savepoint_count: locks.iter().map(|(_, savepoint_count)| *savepoint_count).max().unwrap_or(0),
            share_locks: (!has_stronger_lock).then(|| locks.into()),
        }
    }

    fn is_current(&self) -> bool {
        match self {
            // SAFETY: the function copies the tag.
            Self::Advisory((tag, mode)) => unsafe { sys::LockHeldByMe(tag.as_ptr().cast(), *mode, false) },
            Self::Relations { transaction, entry_count, .. } => {
                transaction.is_some()
                    && (*transaction, *entry_count) == (get_local_transaction_id(), Some(LOCAL_LOCKS.count_entries()))
            }
        }
    }
}

fn read_summary<T>(read_field: impl FnOnce(&LockSummary) -> T) -> T {
    SUMMARY.with_borrow_mut(|summary| {
        summary.take_if(|summary| !summary.is_current());
        read_field(summary.get_or_insert_with(LockSummary::scan_locks))
    })
}

pub fn discard_summary() {
    SUMMARY.take();
}

/// Runs after the `RELEASE` or the `ROLLBACK TO` of the savepoint at `index`, where the outermost has zero.
pub fn record_savepoint_end(index: usize) {
    let is_affected = |summary: &mut LockSummary| matches!(summary, LockSummary::Relations { max_savepoint_count, .. } if *max_savepoint_count as usize > index);
    SUMMARY.with_borrow_mut(|summary| summary.take_if(is_affected));
}

/// Returns `None` if the process has a lock of any other kind.
pub fn list_share_locks() -> Option<ShareLocks> {
    read_summary(|summary| match summary {
        LockSummary::Advisory(_) => None,
        LockSummary::Relations { share_locks, .. } => share_locks.clone(),
    })
}

/// No transaction that has written may be open.
pub fn has_advisory_locks() -> bool {
    LOCAL_LOCKS.count_entries() > 0 && read_summary(|summary| matches!(summary, LockSummary::Advisory(_)))
}
