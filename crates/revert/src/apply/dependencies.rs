//! Finds the rows whose reversal violates a constraint once other rows are left out.
//!
//! Writing the remaining rows again exposes only one further row of a linked list, or of shifted unique values. Keys are compared
//! by their texts, so this can miss rows, and the next pass still checks every constraint.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;

use crate::catalog::{KeyCheck, KeyRole};
use crate::chains::ChainIndex;
use crate::collections::{LargeSet, LargeVec, collect_items};
use crate::session::Row;

#[derive(Clone, Copy)]
struct KeyChange {
    /// Of the constraint and the key.
    hash: u64,
    role: KeyRole,
    is_added: bool,
    row: ChainIndex,
}

pub struct KeyDependencies {
    hasher: RandomState,
    changes: LargeVec<KeyChange>,
}

impl Default for KeyDependencies {
    fn default() -> Self {
        Self { hasher: RandomState::default(), changes: collect_items([]) }
    }
}

impl KeyDependencies {
    pub fn add_change(&mut self, row: ChainIndex, check: &KeyCheck, key: &Row, is_added: bool) {
        if !key.contains(&None) {
            let hash = self.hasher.hash_one((&check.name, check.parent.oid, check.child.oid, key));
            self.changes.push(KeyChange { hash, role: check.role, is_added, row });
        }
    }

    /// Returns the sorted pairs of a row and one that needs its write.
    pub fn list_edges(&mut self) -> LargeVec<(ChainIndex, ChainIndex)> {
        self.changes.sort_unstable_by_key(|change| change.hash);
        let mut edges = collect_items([]);
        for group in self.changes.chunk_by(|left, right| left.hash == right.hash) {
            let select_rows = |role, is_added| {
                let changes = group.iter().filter(move |change| (change.role, change.is_added) == (role, is_added));
                changes.map(|change| change.row)
            };
            if let Some(holder) = select_rows(KeyRole::DeferrableUnique, false).next() {
                edges.extend(select_rows(KeyRole::DeferrableUnique, true).map(|row| (holder, row)));
            }
            match [true, false].map(|is_added| select_rows(KeyRole::Parent, is_added).next()) {
                [Some(parent), None] => edges.extend(select_rows(KeyRole::Child, true).map(|child| (parent, child))),
                [None, Some(parent)] => edges.extend(select_rows(KeyRole::Child, false).map(|child| (child, parent))),
                // A key that passes to another row can exist without either write.
                _ => {}
            }
        }
        edges.sort_unstable();
        edges
    }

    /// Returns the other rows that need a write of `excluded_rows`, directly or through each other.
    pub fn find_dependent_rows(&mut self, excluded_rows: &[ChainIndex]) -> Vec<ChainIndex> {
        let edges = self.list_edges();
        let mut visited_rows: LargeSet<_> = excluded_rows.iter().copied().collect();
        let (mut pending_rows, mut dependent_rows) = (excluded_rows.to_vec(), Vec::new());
        while let Some(row) = pending_rows.pop() {
            let first_index = edges.partition_point(|edge| edge.0 < row);
            for &(_, dependent_row) in edges[first_index..].iter().take_while(|edge| edge.0 == row) {
                if visited_rows.insert(dependent_row) {
                    pending_rows.push(dependent_row);
                    dependent_rows.push(dependent_row);
                }
            }
        }
        dependent_rows
    }
}
