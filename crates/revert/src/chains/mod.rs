//! Follows each row that the mistake wrote through the WAL. It performs no I/O.
//!
//! The mistake's writes are known to commit, so they apply at once. Other writes apply at their commit record. That keeps
//! each row's order, because a writer waits for the commit of the previous one.

#[cfg(test)]
mod tests;

use branchline_postgres_format::{Oid, Xid, widen_xid};
use branchline_types::{Error, RelationId, Result};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::collections::{LargeMap, LargeSet, LargeVec, PendingItems, collect_items};
use crate::heap_records::{HeapChange, Tid};
use crate::marker::{MarkedRow, Marker};
use crate::wal::Commit;
use crate::wal_events::WalEvent;

pub type ChainIndex = u32;
/// `2 * n` is the state just before the mistake's commit with index `n`, and `2 * n + 1` is the state just after it.
pub type StateIndex = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub table: Oid,
    pub tid: Tid,
}

#[derive(Clone, Copy, Debug)]
pub enum FileRole {
    /// `root` is the table itself, unless it is a partition.
    Table {
        table: Oid,
        root: Oid,
    },
    Toast,
}

/// It is visible in `last_state`. From `first_state` to there, no other version is visible at its location.
#[derive(Clone, Copy, Debug)]
pub struct Version {
    pub location: Location,
    pub first_state: StateIndex,
    pub last_state: StateIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainState {
    Clean,
    WrittenSince,
    /// Another transaction wrote the row between two of the mistake.
    Interleaved,
    /// The reversal of an overlapping set of transactions has written it.
    PartlyReverted,
    Reverted {
        is_own_job: bool,
        is_merged: bool,
    },
    /// Its reversal was itself reverted.
    Reapplied,
}

#[derive(Clone, Copy, Debug)]
pub struct Chain {
    pub before: Option<Version>,
    pub after: Option<Version>,
    /// The last committed version, and its `xmin`.
    pub live: Option<(Location, Xid)>,
    pub state: ChainState,
    /// The last other transaction that wrote it, or zero.
    pub later_xid: u64,
    /// Another transaction has moved it to another partition.
    pub has_moved_since: bool,
    /// That move has ended the chain.
    pub has_unknown_partition: bool,
    /// Orders the mistake's last writes of the rows.
    pub write_number: u64,
    /// The version that the mistake's last write created, or else deleted.
    pub last_location: Location,
    first_commit: u32,
    last_commit: u32,
}

impl Chain {
    pub fn has_several_commits(&self) -> bool {
        self.first_commit != self.last_commit
    }

    /// It is false for a row that the mistake both inserted and deleted.
    pub fn has_net_change(&self) -> bool {
        self.before.is_some() || self.after.is_some()
    }
}

#[derive(Clone, Copy)]
struct Write {
    number: u64,
    xid: Xid,
    old: Option<Location>,
    new: Option<Location>,
    is_move: bool,
}

pub struct ChainTracker {
    pub chains: LargeVec<Chain>,
    /// The partitioned tables in which the mistake has moved a row.
    pub moved_roots: HashSet<Oid>,
    /// `None` for a diff, in which another transaction's write ends a chain.
    reverting_job: Option<String>,
    files: HashMap<RelationId, FileRole>,
    commit_xids: Vec<u64>,
    /// The commit index of each transaction and subtransaction of the mistake, until its commit record.
    open_xids: HashMap<Xid, u32>,
    committed_count: u32,
    recent_xid: u64,
    write_count: u64,
    live_chains: LargeMap<Location, ChainIndex>,
    /// `first_state` of the versions that other transactions have created between the mistake's commits.
    creation_states: LargeMap<Location, StateIndex>,
    pending_writes: PendingItems<Write>,
    /// Includes each uncommitted successor of a live version.
    pending_locations: LargeSet<Location>,
    /// The rows of reversals of the mistake. The flag marks those of `reverting_job`.
    pending_marked_rows: PendingItems<(MarkedRow, bool)>,
    /// The members of `reversal_xids` that each transaction reverts.
    pending_reverted_reversals: PendingItems<u64>,
    /// The source and the root table of each move that awaits its insertion.
    pending_moves: HashMap<Xid, (Location, Oid)>,
    /// Chains by the XID and location of the mistake's last write. It is built for the first marker.
    chains_by_last_write: Option<LargeMap<(u64, Location), ChainIndex>>,
    reversal_xids: HashSet<u64>,
}

impl ChainTracker {
    pub fn new(commits: &[Commit], files: HashMap<RelationId, FileRole>, reverting_job: Option<String>) -> Self {
        let mut open_xids = HashMap::default();
        for (commit, index) in commits.iter().zip(0..) {
            open_xids.extend(commit.subtransactions.iter().chain([&(commit.xid as Xid)]).map(|&xid| (xid, index)));
        }
        let commit_xids = commits.iter().map(|commit| commit.xid).collect();
        Self {
            reverting_job,
            files,
            commit_xids,
            open_xids,
            recent_xid: commits[0].xid,
            chains: collect_items([]),
            committed_count: 0,
            write_count: 0,
            chains_by_last_write: None,
            moved_roots: Default::default(),
            live_chains: Default::default(),
            creation_states: Default::default(),
            pending_writes: Default::default(),
            pending_locations: Default::default(),
            pending_marked_rows: Default::default(),
            pending_reverted_reversals: Default::default(),
            pending_moves: Default::default(),
            reversal_xids: Default::default(),
        }
    }

    pub fn add_files(&mut self, files: impl Iterator<Item = (RelationId, FileRole)>) {
        self.files.extend(files);
    }

    pub fn add_event(&mut self, xid: Xid, event: WalEvent) -> Result<()> {
        match event {
            WalEvent::Change(file, change) => return self.add_change(xid, file, change),
            WalEvent::End { is_commit, subtransactions, .. } => {
                return self.end_transaction(xid, subtransactions.into_iter(), is_commit);
            }
            WalEvent::Marker(marker) => self.add_marker(xid, *marker),
            WalEvent::CreatedFile(_) | WalEvent::UnloggedWrite(_) => {}
        }
        Ok(())
    }

    /// Treats a row as deleted by the mistake's only transaction. It precedes all records.
    pub fn add_truncated_row(&mut self, location: Location) -> Result<()> {
        self.add_write(self.commit_xids[0] as Xid, Some(location), None)
    }

    pub fn build_marker(&self, rows: impl Iterator<Item = (ChainIndex, bool)>) -> Marker {
        let (mut first_commit, mut last_commit) = (usize::MAX, 0);
        let mark_row = |(index, is_merged)| {
            let chain = &self.chains[index as usize];
            let (first, last) = (chain.first_commit as usize, chain.last_commit as usize);
            (first_commit, last_commit) = (first_commit.min(first), last_commit.max(last));
            let (first_xid, last_xid) = (self.commit_xids[first], self.commit_xids[last]);
            MarkedRow { first_xid, last_xid, last_location: chain.last_location, is_merged }
        };
        let rows = rows.map(mark_row).collect();
        let xids = self.commit_xids.get(first_commit..=last_commit).unwrap_or_default().to_vec();
        Marker { job: self.reverting_job.clone().unwrap_or_default(), xids, rows }
    }

    fn add_marker(&mut self, xid: Xid, marker: Marker) {
        let Some(job) = &self.reverting_job else { return };
        let marked_xids: HashSet<_> = marker.xids.into_iter().collect();
        for &reversal in self.reversal_xids.intersection(&marked_xids) {
            self.pending_reverted_reversals.add_item(xid, reversal);
        }
        if self.commit_xids.iter().any(|xid| marked_xids.contains(xid)) {
            for row in marker.rows {
                self.pending_marked_rows.add_item(xid, (row, marker.job == *job));
            }
        }
    }

    fn add_change(&mut self, xid: Xid, file: RelationId, change: HeapChange) -> Result<()> {
        let role = self.files.get(&file).copied();
        if matches!(role, Some(FileRole::Toast)) {
            return Ok(());
        }
        if let Some((source, source_root)) = self.pending_moves.remove(&xid) {
            if let (Some(FileRole::Table { table, root }), HeapChange::Insert(tid)) = (role, change)
                && root == source_root
                && table != source.table
            {
                return self.add_move(xid, source, Some(Location { table, tid }));
            }
            self.add_move(xid, source, None)?;
        }
        let Some(FileRole::Table { table, root }) = role else { return Ok(()) };
        let locate = |tid| Some(Location { table, tid });
        let is_mistake = self.open_xids.contains_key(&xid);
        match change {
            HeapChange::Insert(new) => self.add_write(xid, None, locate(new)),
            HeapChange::Update { old, new } => self.add_write(xid, locate(old), locate(new)),
            HeapChange::AbortInsert(_) if !is_mistake => Ok(()),
            HeapChange::Delete(old) | HeapChange::AbortInsert(old) => self.add_write(xid, locate(old), None),
            HeapChange::MoveOut(tid) => {
                self.moved_roots.extend(is_mistake.then_some(root));
                self.pending_moves.insert(xid, (Location { table, tid }, root));
                Ok(())
            }
        }
    }

    fn add_write(&mut self, xid: Xid, old: Option<Location>, new: Option<Location>) -> Result<()> {
        self.route_write(Write { number: self.write_count + 1, xid, old, new, is_move: false })
    }

    /// `target` is `None` if the WAL has no insertion into a known partition.
    fn add_move(&mut self, xid: Xid, source: Location, target: Option<Location>) -> Result<()> {
        self.route_write(Write { number: self.write_count + 1, xid, old: Some(source), new: target, is_move: true })
    }

    fn route_write(&mut self, write @ Write { xid, old, new, .. }: Write) -> Result<()> {
        if self.chains.len() >= ChainIndex::MAX as usize {
            return Err(Error::refused(format!("the transactions have changed over {} rows", ChainIndex::MAX)));
        }
        self.write_count += 1;
        if let Some(&commit) = self.open_xids.get(&xid) {
            return self.apply_mistake(commit, write);
        }
        let can_precede_mistake = self.commit_xids.len() > 1 && !self.open_xids.is_empty();
        if can_precede_mistake
            || old.is_some_and(|old| self.live_chains.contains_key(&old) || self.pending_locations.contains(&old))
        {
            self.pending_locations.extend(new);
            self.pending_writes.add_item(xid, write);
        }
        Ok(())
    }

    fn apply_mistake(&mut self, commit: u32, write: Write) -> Result<()> {
        let last_location = write.new.or(write.old).expect("a write has a version");
        let index = write.old.and_then(|old| self.live_chains.remove(&old)).unwrap_or_else(|| {
            let before = write.old.map(|location| {
                let first_state = self.creation_states.remove(&location).unwrap_or(0);
                Version { location, first_state, last_state: 2 * commit }
            });
            self.chains.push(Chain {
                before,
                after: None,
                live: None,
                state: ChainState::Clean,
                later_xid: 0,
                has_moved_since: false,
                has_unknown_partition: false,
                write_number: 0,
                last_location,
                first_commit: commit,
                last_commit: commit,
            });
            self.chains.len() as ChainIndex - 1
        });
        let chain = &mut self.chains[index as usize];
        let last_state = 2 * self.commit_xids.len() as StateIndex - 1;
        chain.after = write.new.map(|location| Version { location, first_state: 2 * commit + 1, last_state });
        (chain.last_commit, chain.last_location, chain.write_number) = (commit, last_location, write.number);
        if chain.state == ChainState::WrittenSince {
            chain.state = ChainState::Interleaved;
        }
        self.chains_by_last_write = None;
        self.set_live_version(index, write)
    }

    fn set_live_version(&mut self, index: ChainIndex, write: Write) -> Result<()> {
        self.chains[index as usize].live = write.new.map(|location| (location, write.xid));
        match write.new.filter(|&location| self.live_chains.insert(location, index).is_some()) {
            Some(location) => Err(Error::internal(format!("XID {} has overwritten the live {location:?}", write.xid))),
            None => Ok(()),
        }
    }

    fn end_transaction(&mut self, xid: Xid, subtransactions: impl Iterator<Item = Xid>, is_commit: bool) -> Result<()> {
        self.recent_xid = widen_xid(xid, self.recent_xid);
        let is_mistake = self.open_xids.contains_key(&xid);
        self.committed_count += u32::from(is_mistake);
        let (mut writes, mut marked_rows, mut reversals) = (collect_items([]), collect_items([]), collect_items([]));
        for xid in subtransactions.chain([xid]) {
            if let Some((source, _)) = self.pending_moves.remove(&xid) {
                self.add_move(xid, source, None)?;
            }
            self.open_xids.remove(&xid);
            self.pending_writes.move_items(xid, &mut writes);
            self.pending_marked_rows.move_items(xid, &mut marked_rows);
            self.pending_reverted_reversals.move_items(xid, &mut reversals);
        }
        for location in writes.iter().filter_map(|write| write.new) {
            self.pending_locations.remove(&location);
        }
        // A reversal that is part of the mistake counts like any other write of it.
        if !is_commit || is_mistake {
            return Ok(());
        }
        if !reversals.is_empty() {
            self.mark_reapplied_chains(&reversals.into_iter().collect());
        }
        let is_reversal = !marked_rows.is_empty();
        if is_reversal {
            self.mark_reverted_chains(&marked_rows);
        }
        writes.sort_unstable_by_key(|write| write.number);
        writes.into_iter().try_for_each(|write| self.apply_other_write(write, is_reversal))
    }

    fn apply_other_write(&mut self, write: Write, is_reversal: bool) -> Result<()> {
        if let Some(index) = write.old.and_then(|old| self.live_chains.remove(&old)) {
            let chain = self.record_later_write(index);
            chain.has_moved_since |= write.is_move;
            chain.has_unknown_partition = write.is_move && write.new.is_none();
            if is_reversal {
                chain.state = ChainState::PartlyReverted;
            } else if chain.state == ChainState::Clean {
                chain.state = ChainState::WrittenSince;
            }
            if self.reverting_job.is_some() {
                return self.set_live_version(index, write);
            }
        }
        if self.committed_count > 0 && !self.open_xids.is_empty() {
            write.old.and_then(|old| self.creation_states.remove(&old));
            self.creation_states.extend(write.new.map(|new| (new, 2 * self.committed_count)));
        }
        Ok(())
    }

    fn record_later_write(&mut self, index: ChainIndex) -> &mut Chain {
        let chain = &mut self.chains[index as usize];
        chain.later_xid = self.recent_xid;
        if let Some(after) = &mut chain.after {
            after.last_state = after.last_state.min((2 * self.committed_count).saturating_sub(1));
        }
        chain
    }

    fn mark_reapplied_chains(&mut self, reversals: &HashSet<u64>) {
        self.reversal_xids.retain(|xid| !reversals.contains(xid));
        for chain in &mut self.chains {
            if matches!(chain.state, ChainState::Reverted { .. }) && reversals.contains(&chain.later_xid) {
                (chain.state, chain.later_xid) = (ChainState::Reapplied, self.recent_xid);
            }
        }
    }

    fn mark_reverted_chains(&mut self, rows: &[(MarkedRow, bool)]) {
        self.reversal_xids.insert(self.recent_xid);
        let chains_by_last_write = self.chains_by_last_write.take().unwrap_or_else(|| {
            let get_key = |chain: &Chain| (self.commit_xids[chain.last_commit as usize], chain.last_location);
            self.chains.iter().map(get_key).zip(0..).collect()
        });
        for &(row, is_own_job) in rows {
            let Some(&index) = chains_by_last_write.get(&(row.last_xid, row.last_location)) else { continue };
            let is_whole = self.commit_xids[self.chains[index as usize].first_commit as usize] == row.first_xid;
            let chain = self.record_later_write(index);
            if !is_whole {
                chain.state = ChainState::PartlyReverted;
                continue;
            }
            chain.state = ChainState::Reverted { is_own_job, is_merged: row.is_merged };
            if let Some((location, _)) = chain.live.take() {
                self.live_chains.remove(&location);
                // The version stays if the reversal had no value to change.
                self.creation_states
                    .extend((!self.open_xids.is_empty()).then_some((location, 2 * self.committed_count)));
            }
        }
        self.chains_by_last_write = Some(chains_by_last_write);
    }
}
