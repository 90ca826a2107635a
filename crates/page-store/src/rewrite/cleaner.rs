//! Drops the changes that no retained LSN can see.
//!
//! Below the horizon, the changes of a key between two retained LSNs are only ever read together. The cleaner holds
//! them back, forgets those that a later base or range deletion supersedes, and folds the rest into one image.

use branchline_types::{Key, Lsn, Result};

use super::imager::Imager;
use crate::Materializer;
use crate::deletions::DeletionSet;
use crate::format::history::{Change, ChangeKind, HistoryBuffer};
use crate::retention::Retention;

pub(super) struct Cleaner<'a> {
    materializer: &'a dyn Materializer,
    retention: &'a Retention,
    deletions: &'a DeletionSet,
    /// No earlier run or ancestor exists, so a deletion matters only if it hides something in the output.
    is_oldest: bool,
    key: Option<Key>,
    has_output: bool,
    /// Changes that are first visible at `retained_lsn`. Only the first can be a base.
    held_changes: HistoryBuffer,
    retained_lsn: Lsn,
    /// The key's last range deletion at or before `retained_lsn`.
    deletion_lsn: Option<Lsn>,
    image: Vec<u8>,
}

impl<'a> Cleaner<'a> {
    pub fn new(
        materializer: &'a dyn Materializer,
        retention: &'a Retention,
        deletions: &'a DeletionSet,
        is_oldest: bool,
    ) -> Self {
        Self {
            materializer,
            retention,
            deletions,
            is_oldest,
            key: None,
            has_output: false,
            held_changes: HistoryBuffer::default(),
            retained_lsn: Lsn::ZERO,
            deletion_lsn: None,
            image: Vec::new(),
        }
    }

    pub fn start_key(&mut self, key: Key) {
        (self.key, self.has_output, self.retained_lsn) = (Some(key), false, Lsn::ZERO);
    }

    #[inline]
    pub fn push_change(&mut self, change: Change<'_>, output: &mut Imager) -> Result<()> {
        if change.lsn > self.retained_lsn {
            self.release_changes(output)?;
            if change.lsn > self.retention.horizon {
                return output.push_change(change);
            }
            self.retained_lsn = self.retention.find_next_retained_lsn(change.lsn);
            self.deletion_lsn = self.key.and_then(|key| self.deletions.find_last_deletion(&key, self.retained_lsn));
        }
        if self.deletion_lsn.is_none_or(|deletion_lsn| deletion_lsn <= change.lsn) {
            if change.is_base() {
                self.held_changes.clear();
            }
            self.held_changes.push_change(change);
        }
        Ok(())
    }

    /// Passes on what remains of the held changes.
    #[inline]
    pub fn release_changes(&mut self, output: &mut Imager) -> Result<()> {
        let mut changes = self.held_changes.get_history();
        let (Some(key), Some(first)) = (self.key, changes.next()) else { return Ok(()) };
        let mut history = self.held_changes.get_history();
        match changes.last() {
            None if first.kind == ChangeKind::Deletion && self.is_oldest && !self.has_output => {}
            // A delta that fails stays in the history, where reads of this key report it.
            Some(last)
                if first.is_base() && history.apply_changes(self.materializer, &key, &mut self.image).is_ok() =>
            {
                self.has_output = true;
                output.push_change(Change::for_image(last.lsn, &self.image))?;
            }
            _ => {
                self.has_output = true;
                history.try_for_each(|change| output.push_change(change))?;
            }
        }
        self.held_changes.clear();
        Ok(())
    }
}

/// Returns the range deletions that the output keeps.
pub(super) fn select_needed_deletions(deletions: &DeletionSet, retention: &Retention, is_oldest: bool) -> DeletionSet {
    let first_retained_lsn = retention.find_next_retained_lsn(Lsn::ZERO);
    let deletions = deletions.get_deletions().iter().copied();
    deletions.filter(|deletion| !is_oldest || deletion.lsn > first_retained_lsn).collect()
}
