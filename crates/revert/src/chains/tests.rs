//! Compares the tracker with a simulated heap, in which each row has an explicit identity.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const PARTITIONS: [Oid; 2] = [1, 2];
const TOAST_FILE: u32 = 3;

fn build_file(number: u32) -> RelationId {
    RelationId { tablespace: 0, database: 1, number }
}

enum WalEntry {
    Change(Xid, u32, HeapChange),
    End(Xid, Vec<Xid>, bool),
}

type LiveVersion = Option<(Location, Xid)>;

#[derive(Default)]
struct OpenTransaction {
    xids: Vec<Xid>,
    is_mistake: bool,
    rows: BTreeMap<usize, LiveVersion>,
    locations: Vec<Location>,
}

#[derive(Default)]
struct Heap {
    /// The committed version of each row.
    rows: Vec<LiveVersion>,
    transactions: [OpenTransaction; 3],
    last_xid: Xid,
    wal: Vec<WalEntry>,
    commits: Vec<Commit>,
    states: Vec<Vec<LiveVersion>>,
    /// Each row's location before and after the mistake, and its state.
    expected: BTreeMap<usize, (Option<Location>, Option<Location>, ChainState)>,
}

impl Heap {
    /// Reuses a location as soon as vacuum could.
    fn find_free_location(&self, table: Oid) -> Location {
        let is_free = |location: &Location| {
            self.rows.iter().flatten().all(|version| version.0 != *location)
                && self.transactions.iter().all(|transaction| !transaction.locations.contains(location))
        };
        (1..).map(|offset| Location { table, tid: (0, offset) }).find(is_free).unwrap()
    }

    fn write_row(&mut self, index: usize, random: &mut StdRng) {
        let row = random.random_range(0..=self.rows.len());
        let is_locked = |other: usize| other != index && self.transactions[other].rows.contains_key(&row);
        let old = self.transactions[index].rows.get(&row).or(self.rows.get(row)).copied();
        if (0..self.transactions.len()).any(is_locked) || old == Some(None) {
            return;
        }
        self.rows.resize(self.rows.len().max(row + 1), None);
        let is_subtransaction = random.random_bool(0.3);
        self.last_xid += Xid::from(is_subtransaction);
        let xid = if is_subtransaction { self.last_xid } else { self.transactions[index].xids[0] };
        let target = self.find_free_location(*PARTITIONS.choose(random).unwrap());
        let new = random.random_bool(0.85).then_some(target);
        let insertion = (target.table, HeapChange::Insert(target.tid));
        let changes = match (old.flatten().map(|version| version.0), new) {
            (None, None) => vec![insertion, (target.table, HeapChange::AbortInsert(target.tid))],
            (None, Some(_)) => vec![insertion],
            (Some(old), None) => vec![(old.table, HeapChange::Delete(old.tid))],
            (Some(old), Some(new)) if old.table == new.table => {
                vec![(old.table, HeapChange::Update { old: old.tid, new: new.tid })]
            }
            (Some(old), Some(_)) => {
                vec![(old.table, HeapChange::MoveOut(old.tid)), (TOAST_FILE, insertion.1), insertion]
            }
        };
        self.wal.extend(changes.into_iter().map(|(file, change)| WalEntry::Change(xid, file, change)));
        if is_subtransaction && random.random_bool(0.4) {
            return self.wal.push(WalEntry::End(xid, Vec::new(), false));
        }
        let transaction = &mut self.transactions[index];
        transaction.xids.extend(is_subtransaction.then_some(xid));
        transaction.locations.extend(new);
        transaction.rows.insert(row, new.map(|location| (location, xid)));
    }

    fn end_transaction(&mut self, index: usize, random: &mut StdRng) {
        let OpenTransaction { xids, is_mistake, rows, .. } = std::mem::take(&mut self.transactions[index]);
        let is_commit = is_mistake || random.random_bool(0.7);
        // A crash leaves no abort record.
        if is_commit || random.random_bool(0.5) {
            self.wal.push(WalEntry::End(xids[0], xids[1..].to_vec(), is_commit));
        }
        self.states.extend(is_mistake.then(|| self.rows.clone()));
        for (row, version) in rows.into_iter().filter(|_| is_commit) {
            let [old, new] = [std::mem::replace(&mut self.rows[row], version), version].map(|version| Some(version?.0));
            if is_mistake {
                let (_, after, state) = self.expected.entry(row).or_insert((old, None, ChainState::Clean));
                (*after, *state) = (new, if *state == ChainState::Clean { *state } else { ChainState::Interleaved });
            } else if let Some((.., state @ ChainState::Clean)) = self.expected.get_mut(&row) {
                *state = ChainState::WrittenSince;
            }
        }
        if is_mistake {
            self.states.push(self.rows.clone());
            self.commits.push(Commit { xid: xids[0].into(), subtransactions: xids[1..].to_vec(), ..Commit::default() });
        }
    }
}

fn create_tracker(commits: &[Commit]) -> ChainTracker {
    let roles = PARTITIONS.map(|table| (build_file(table), FileRole::Table { table, root: 9 }));
    ChainTracker::new(
        commits,
        roles.into_iter().chain([(build_file(TOAST_FILE), FileRole::Toast)]).collect(),
        Some("job".into()),
    )
}

#[test]
fn chains_equal_the_rows_of_a_simulated_heap() {
    for seed in 0..300 {
        let (random, mut heap) = (&mut StdRng::seed_from_u64(seed), Heap { last_xid: 100, ..Heap::default() });
        for step in 0..600 {
            let index = random.random_range(0..heap.transactions.len());
            if heap.transactions[index].xids.is_empty() {
                heap.last_xid += 1;
                heap.transactions[index].xids.push(heap.last_xid);
                heap.transactions[index].is_mistake = (400..560).contains(&step) && random.random_bool(0.5);
            } else if random.random_bool(0.15) {
                heap.end_transaction(index, random);
            } else {
                heap.write_row(index, random);
            }
        }
        let mut tracker = create_tracker(&heap.commits);
        for entry in std::mem::take(&mut heap.wal) {
            match entry {
                WalEntry::Change(xid, file, change) => tracker.add_change(xid, build_file(file), change).unwrap(),
                WalEntry::End(xid, children, is_commit) => {
                    tracker.end_transaction(xid, children.into_iter(), is_commit).unwrap()
                }
            }
        }
        heap.expected.retain(|_, (before, after, _)| before.is_some() || after.is_some());
        let find_row = |state: StateIndex, location| {
            heap.states[state as usize]
                .iter()
                .zip(0..)
                .find_map(|(version, row): (_, usize)| Some((row, version.filter(|v| v.0 == location)?)))
        };
        for chain in tracker.chains.iter().filter(|chain| chain.has_net_change()) {
            let mut row = 0;
            for Version { location, first_state, last_state } in [chain.before, chain.after].into_iter().flatten() {
                let expected = find_row(last_state, location);
                assert!(
                    (first_state..=last_state).all(|state| find_row(state, location) == expected),
                    "seed={seed} {chain:?}"
                );
                row = expected.unwrap_or_else(|| panic!("seed={seed} {chain:?}")).0;
            }
            let [before, after] = [chain.before, chain.after].map(|version| Some(version?.location));
            assert_eq!(Some((before, after, chain.state)), heap.expected.remove(&row), "seed={seed} row={row}");
            assert_eq!(chain.live, heap.rows[row], "seed={seed} row={row}");
        }
        assert!(heap.expected.is_empty(), "seed={seed} has no chain for {:?}", heap.expected);
    }
}

/// XID 10 updates a row, 11 deletes it, and 12 reverts `marked_xids`. Returns the state of each chain of `xids`.
fn track_after_reversal(xids: &[u64], marked_xids: &[u64]) -> Vec<ChainState> {
    let mut tracker = create_tracker(&Vec::from_iter(xids.iter().map(|&xid| Commit { xid, ..Commit::default() })));
    let last_location = Location { table: 1, tid: (0, 2) };
    let rows = vec![MarkedRow { first_xid: marked_xids[0], last_xid: 11, last_location, is_merged: false }];
    tracker.add_marker(12, Marker { job: "other".into(), xids: marked_xids.to_vec(), rows });
    let changes =
        [HeapChange::Update { old: (0, 1), new: (0, 2) }, HeapChange::Delete((0, 2)), HeapChange::Insert((0, 1))];
    for (change, xid) in changes.into_iter().zip(10..) {
        tracker.add_change(xid, build_file(1), change).unwrap();
        tracker.end_transaction(xid, std::iter::empty(), true).unwrap();
    }
    tracker.chains.iter().map(|chain| chain.state).collect()
}

#[test]
fn no_overlapping_command_inserts_a_deleted_row_again() {
    let reverted = ChainState::Reverted { is_own_job: false, is_merged: false };
    assert_eq!(track_after_reversal(&[10, 11], &[10, 11]), [reverted]);
    assert_eq!(track_after_reversal(&[10, 11], &[11]), [ChainState::PartlyReverted]);
    assert_eq!(track_after_reversal(&[11], &[10, 11]), [ChainState::PartlyReverted]);
    assert_eq!(track_after_reversal(&[11, 12], &[11]), [ChainState::Clean; 2]);
}
