//! What a notable transaction did. These types are part of the WAL and layer formats.

use serde::{Deserialize, Serialize};

/// It holds names, counts and sequence positions, and never a statement's text or values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionSummary {
    /// The PostgreSQL database.
    pub database: String,
    /// The session's role.
    pub role: String,
    pub application_name: String,
    pub changes: Vec<TableChange>,
    /// The transaction made more changes than are listed.
    pub is_incomplete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChange {
    /// A command tag, such as `DROP TABLE` or `UPDATE`.
    pub action: String,
    /// `SCHEMA.NAME` of a relation, without quotes. `None` for DDL on another kind of object.
    pub table: Option<String>,
    /// Exact for `UPDATE` and `DELETE`. For a dropped or truncated table it is the statistics' estimate, if any.
    /// For [`Self::SETVAL_ACTION`] it holds the bits of the sequence's previous position.
    pub row_count: Option<u64>,
}

impl TableChange {
    /// A call of `setval` that moved a sequence backwards.
    pub const SETVAL_ACTION: &str = "SETVAL";
    /// Follows the action of DDL on a partition or an inheritance child, in a change that names a table above it.
    pub const PARTITION_SUFFIX: &str = " (partition)";
    /// Precedes the subcommands in the action of `ALTER TABLE`.
    pub const DETAIL_SEPARATOR: &str = ": ";
    pub const ROW_ACTIONS: [&str; 2] = ["UPDATE", "DELETE"];
    /// The same for the sum of an inheritance parent and its descendants. Other changes count those rows too.
    pub const INHERITED_ACTIONS: [&str; 2] = ["UPDATE (with children)", "DELETE (with children)"];

    pub fn has_exact_count(action: &str) -> bool {
        Self::ROW_ACTIONS.contains(&action) || Self::INHERITED_ACTIONS.contains(&action)
    }

    /// Tells whether `action` loses rows or their values.
    pub fn is_destructive(action: &str) -> bool {
        Self::has_exact_count(action)
            || matches!(action.trim_end_matches(Self::PARTITION_SUFFIX), "DROP TABLE" | "TRUNCATE")
    }
}

impl TransactionSummary {
    /// A transaction, or a run of batches, that updates and deletes this many rows is notable.
    pub const NOTABLE_ROW_COUNT: u64 = 1000;
    /// Any other transaction that updates and deletes this many rows of one table is a batch. Page servers add batches up.
    pub const BATCH_ROW_COUNT: u64 = 20;

    /// `name` may omit the schema, and its case is ignored. An incomplete summary matches every name.
    pub fn may_change_table(&self, name: &str) -> bool {
        let is_match = |table: &str| {
            table.eq_ignore_ascii_case(name)
                || table.split_once('.').is_some_and(|(_, table)| table.eq_ignore_ascii_case(name))
        };
        self.is_incomplete || self.changes.iter().filter_map(|change| change.table.as_deref()).any(is_match)
    }
}

/// A position or a name that a sequence has lost: `setval` moved it backwards, its file was dropped or replaced, or it was
/// renamed. A `sequence_oid` of zero stands for the drop or the renaming of the whole database, and has no position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceRewind {
    pub database_oid: u32,
    pub database_name: String,
    pub sequence_oid: u32,
    /// `hashtextextended` of the quoted, schema-qualified name, with seed 0.
    pub name_hash: i64,
    pub last_value: i64,
    /// `last_value` was issued. Otherwise it was the next value.
    pub is_called: bool,
    /// The direction in which [`Self::is_past`] compares.
    pub is_ascending: bool,
}

/// Why a sequence lost a position. Earlier releases logged only `setval`, and no cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewindCause {
    /// The top-level transaction, or zero if it has no XID.
    pub xid: u32,
    /// The file that the transaction's commit removes. `None` for `setval`.
    pub removed_file: Option<u32>,
    /// The sequence's new file has the same position, or no file is removed and only a name is lost.
    pub is_position_kept: bool,
}

impl RewindCause {
    /// Such a rewind has no position, and stands for no drop.
    pub fn is_rename(self) -> bool {
        self.removed_file.is_none() && self.is_position_kept
    }
}

impl SequenceRewind {
    /// Tells whether this position comes after the given one, in the sequence's direction.
    pub fn is_past(&self, last_value: i64, is_called: bool) -> bool {
        if self.last_value == last_value {
            self.is_called && !is_called
        } else {
            (self.last_value > last_value) == self.is_ascending
        }
    }
}
