//! Keeps a truncated row from referring to a new row that has its parent's key, as after `RESTART IDENTITY`.
//!
//! The foreign key would accept that. So the row is reverted only with or after the truncated row to which it referred.

use std::cell::RefCell;

use branchline_types::Result;

use super::dependencies::KeyDependencies;
use crate::catalog::KeyRole;
use crate::chains::ChainIndex;
use crate::collections::{LargeSet, LargeVec, collect_items};
use crate::mistake::Mistake;
use crate::values::RowValues;

pub struct TruncatedParents {
    /// Sorted pairs of a child and its parent, neither of which an earlier command has reverted.
    references: LargeVec<(ChainIndex, ChainIndex)>,
    committed_rows: RefCell<LargeSet<ChainIndex>>,
}

impl TruncatedParents {
    pub fn load(mistake: &Mistake, values: &RowValues, rows: &[ChainIndex]) -> Result<Self> {
        let mut keys = KeyDependencies::default();
        for &index in rows.iter().filter(|_| !mistake.truncated_tables.is_empty()) {
            let table = &mistake.tables[&mistake.get_chain(index).last_location.table];
            let [Some(row), _] = values.read_row(index)? else { continue };
            for check in table.key_checks.iter().filter(|check| matches!(check.role, KeyRole::Parent | KeyRole::Child))
            {
                keys.add_change(index, check, &table.extract_key(check, &row), true);
            }
        }
        let mut references = collect_items(keys.list_edges().iter().map(|&(parent, child)| (child, parent)));
        references.sort_unstable();
        Ok(Self { references, committed_rows: RefCell::default() })
    }

    /// `written_rows` are those of an open transaction. Returns the ones whose parent is not back.
    pub fn find_orphans(&self, written_rows: impl Iterator<Item = ChainIndex> + Clone) -> Vec<ChainIndex> {
        if self.references.is_empty() {
            return Vec::new();
        }
        let (open_rows, committed_rows) = (LargeSet::from_iter(written_rows.clone()), self.committed_rows.borrow());
        let lacks_parent = |row: &ChainIndex| {
            let first_index = self.references.partition_point(|(child, _)| child < row);
            let mut references = self.references[first_index..].iter().take_while(|(child, _)| child == row);
            references.any(|(_, parent)| !open_rows.contains(parent) && !committed_rows.contains(parent))
        };
        written_rows.filter(lacks_parent).collect()
    }

    pub fn add_committed_rows(&self, rows: impl Iterator<Item = ChainIndex>) {
        self.committed_rows.borrow_mut().extend(rows.filter(|_| !self.references.is_empty()));
    }
}
