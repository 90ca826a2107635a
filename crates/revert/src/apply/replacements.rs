//! Finds the rows whose reversal passes a key from one row to another.
//!
//! A statement that waits for a row lock follows only that row, so it would miss the key's new row and change nothing. One that
//! waits for a table lock takes its snapshot afterwards. So these rows are written in one transaction that locks their tables.

use std::hash::BuildHasher;

use branchline_types::Result;

use crate::chains::ChainIndex;
use crate::collections::{LargeSet, collect_items};
use crate::mistake::Mistake;
use crate::values::RowValues;

/// An application can find a row by any columns, so each deletion is paired with every insertion of its table.
pub fn find_replaced_rows(mistake: &Mistake, values: &RowValues, rows: &[ChainIndex]) -> Result<LargeSet<ChainIndex>> {
    let (hasher, mut key_changes) = (foldhash::quality::RandomState::default(), collect_items([]));
    for &index in rows {
        let chain = mistake.get_chain(index);
        let table = mistake.get_root_table(&chain);
        // A partition can have a primary key that its root lacks.
        let [before, after] = values.map_row(index, |is_after, row| {
            let version = if is_after { chain.after } else { chain.before };
            let partition = &mistake.tables[&version.expect("the version has values").location.table];
            hasher.hash_one(partition.extract_primary_key(row))
        })?;
        if before == after {
            continue;
        }
        // The flag tells whether the mistake added the key. All insertions add the key `None`, and all deletions remove it.
        key_changes.push(((table.oid, before), before.is_none(), index));
        key_changes.push(((table.oid, after), after.is_some(), index));
    }
    key_changes.sort_unstable();
    let groups = key_changes.chunk_by(|left, right| left.0 == right.0);
    Ok(groups.filter(|group| group[0].1 != group[group.len() - 1].1).flatten().map(|change| change.2).collect())
}
