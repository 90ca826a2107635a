//! What the agent and the shim share in order to move unlogged relations to a swap's replacement.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use branchline_postgres_format::RelationPath;
use branchline_types::Lsn;
use zerocopy::FromBytes;

use crate::sync::{AtomicLsn, Notifier};
use crate::{LocalFile, SharedServer};

/// Where a replacement keeps the primary's unlogged files until its promotion, relative to the data directory.
pub const STAGING_DIRECTORY: &str = "../unlogged";
/// Writes the dirty buffers of unlogged relations; see [`UnloggedState::is_flushed`]. It requires a superuser.
pub const FLUSH_UNLOGGED_SQL: &str = "SET branchline.run_task = flush_unlogged";

const FILE_VERSION_COUNT: usize = 4096;

/// Returns the name that the file at `path` has in [`STAGING_DIRECTORY`].
pub fn format_staged_name(path: RelationPath) -> String {
    path.to_string().replace('/', "-")
}

#[derive(FromBytes)]
pub struct UnloggedState {
    /// Increases after a file of an unlogged relation is created. Zero proves that the server never had one.
    list_version: AtomicU64,
    /// Each increases after a write or a truncation of the files with one hash.
    file_versions: [AtomicU64; FILE_VERSION_COUNT],
    /// The sum of `file_versions`.
    change_count: AtomicU64,
    /// One more than `change_count` at a moment of the last flush when no buffer was dirty, or zero if there was none.
    flush_mark: AtomicU64,
    /// An upper bound of the counter from which the copied GiST pages got their LSNs. A scan returns rows repeatedly if
    /// the server's counter is below the LSNs in its index.
    lsn_bound: AtomicLsn,
    is_holding_commits: AtomicU32,
    hold_change: Notifier,
    /// The running vacuums of unlogged relations.
    vacuum_count: AtomicU32,
}

impl UnloggedState {
    pub fn record_new_file(&self) {
        self.list_version.fetch_add(1, SeqCst);
    }

    pub fn get_list_version(&self) -> u64 {
        self.list_version.load(SeqCst)
    }

    pub(crate) fn record_file_change(&self, file: LocalFile) {
        self.change_count.fetch_add(1, SeqCst);
        self.file_versions[file.id as usize % FILE_VERSION_COUNT].fetch_add(1, SeqCst);
    }

    pub fn get_file_version(&self, file: LocalFile) -> u64 {
        self.file_versions[file.id as usize % FILE_VERSION_COUNT].load(SeqCst)
    }

    /// Repeats `flush_buffers`, which returns whether it found a dirty buffer, until a pass finds none.
    ///
    /// If no file changed during that pass either, no buffer was dirty at its start. PostgreSQL locks all pages of an
    /// atomic change until it has marked them dirty, so the files then hold a state that it could crash and recover to.
    pub fn flush_until_clean(&self, max_pass_count: usize, mut flush_buffers: impl FnMut() -> bool) {
        self.flush_mark.store(0, SeqCst);
        for _ in 0..max_pass_count {
            let change_count = self.change_count.load(SeqCst);
            if !flush_buffers() && self.change_count.load(SeqCst) == change_count {
                return self.flush_mark.store(change_count + 1, SeqCst);
            }
        }
    }

    /// Tells whether the files still hold exactly the state of one moment during the last flush.
    pub fn is_flushed(&self) -> bool {
        self.flush_mark.load(SeqCst).checked_sub(1) == Some(self.change_count.load(SeqCst))
    }

    pub fn get_lsn_bound(&self) -> Lsn {
        self.lsn_bound.get_lsn()
    }

    pub fn advance_lsn_bound(&self, lsn: Lsn) {
        self.lsn_bound.advance_to(lsn);
    }

    /// A transaction that does not see the hold has made all of its changes before this call.
    pub fn set_commit_hold(&self, is_holding: bool) {
        self.is_holding_commits.store(is_holding.into(), SeqCst);
        self.hold_change.notify_all();
    }

    /// Returns false, and counts nothing, during the hold. Whoever sets the hold then either is seen, or sees this vacuum.
    pub fn try_begin_vacuum(&self) -> bool {
        self.vacuum_count.fetch_add(1, SeqCst);
        let is_held = self.has_commit_hold();
        if is_held {
            self.finish_vacuum();
        }
        !is_held
    }

    pub fn finish_vacuum(&self) {
        self.vacuum_count.fetch_sub(1, SeqCst);
    }

    pub fn has_running_vacuum(&self) -> bool {
        self.vacuum_count.load(SeqCst) != 0
    }

    pub fn has_commit_hold(&self) -> bool {
        self.is_holding_commits.load(SeqCst) != 0
    }

    /// Without unlogged relations, the hold delays only the creation of replication slots.
    pub fn is_holding_commits(&self) -> bool {
        self.has_commit_hold() && self.get_list_version() != 0
    }
}

impl SharedServer {
    pub fn get_unlogged_state(&self) -> &UnloggedState {
        &self.get_header().unlogged
    }

    /// Returns false if the wait was cancelled or the server was closed first.
    pub fn wait_for_end_of_commit_hold(&self, is_cancelled: impl Fn() -> bool) -> bool {
        let state = self.get_unlogged_state();
        state.hold_change.wait_for(|| match state.has_commit_hold() {
            false => Some(true),
            true => (is_cancelled() || self.get_header().closed.check_open().is_err()).then_some(false),
        })
    }
}
