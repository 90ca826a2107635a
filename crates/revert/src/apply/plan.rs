//! Decides what to write for each row.

use std::collections::BTreeMap;

use branchline_postgres_format::Oid;
use foldhash::HashMap;
use tokio_postgres::types::Type;

use super::merge::merge_row;
use super::{Note, Reverter, Verdict};
use crate::catalog::{Table, Tables};
use crate::chains::{Chain, ChainIndex, ChainState};
use crate::session::{Row, Session, SqlError, SqlResult, copy_row};
use crate::values::{is_inexact, read_versions};

const PARTLY_REVERTED_REASON: &str = "partly reverted by a command with other XIDs";

pub struct RowWrite {
    pub index: ChainIndex,
    /// Its `live` is the version that the write replaces.
    pub chain: Chain,
    pub old: Option<Row>,
    pub new: Option<Row>,
    /// `new` is the row from before the mistake, so PostgreSQL must compute its generated columns again exactly.
    pub is_earlier_row: bool,
}

#[derive(Default)]
pub struct Plan {
    pub writes: Vec<RowWrite>,
    pub conflicts: Vec<(ChainIndex, Note)>,
    /// Rows whose live version has ended since the chain was read.
    pub stale_rows: Vec<(ChainIndex, Chain)>,
}

/// Returns the reason for a conflict that does not depend on the values. `roots` is the root table after the mistake, and now.
fn find_conflict(chain: &Chain, should_merge: bool, roots: [&Table; 2]) -> Option<&'static str> {
    Some(match chain.state {
        ChainState::Clean => return None,
        ChainState::WrittenSince if chain.has_unknown_partition => {
            "moved since to a partition that is unlogged or foreign, or was rewritten or removed"
        }
        ChainState::WrittenSince if chain.live.is_none() => "deleted since",
        ChainState::WrittenSince if chain.has_moved_since && roots.iter().any(|root| root.has_unlogged_partition) => {
            "moved to another partition since, beside an unlogged or foreign one"
        }
        ChainState::WrittenSince if !should_merge => "written since",
        ChainState::WrittenSince if chain.has_moved_since && roots.iter().any(|root| root.has_insert_trigger) => {
            "moved to another partition since, beside a BEFORE INSERT trigger"
        }
        ChainState::WrittenSince => return None,
        ChainState::Interleaved => "written between two of the transactions; revert them one at a time, newest first",
        ChainState::PartlyReverted | ChainState::Reverted { .. } => PARTLY_REVERTED_REASON,
        ChainState::Reapplied => "its reversal was reverted; revert the later XID instead",
    })
}

/// The error is the reason for a conflict.
fn require_exact_values(table: &Table, old: Option<&Row>, new: Option<Row>) -> Result<Option<Row>, String> {
    for ((index, value), column) in new.iter().flatten().enumerate().zip(&table.columns) {
        if !column.is_generated
            && value.as_deref().is_some_and(is_inexact)
            && old.is_none_or(|old| old[index] != *value)
        {
            return Err(format!(
                "the text of column {} does not reproduce its earlier value; copy the row from a restored branch, or leave \
                 that column with --merge --keep",
                column.name
            ));
        }
    }
    Ok(new)
}

impl Reverter<'_> {
    /// Omits the clean rows, whose values are known, and those whose version has ended.
    async fn read_live_rows(
        session: &Session,
        tables: &Tables,
        chains: &[(ChainIndex, Chain)],
    ) -> SqlResult<HashMap<ChainIndex, Row>> {
        let mut versions_by_table = BTreeMap::<Oid, Vec<_>>::new();
        for (index, chain) in chains {
            if let Some((location, xmin)) = chain.live.filter(|_| chain.state != ChainState::Clean) {
                versions_by_table.entry(location.table).or_default().push((location.tid, xmin, *index));
            }
        }
        let mut rows = HashMap::default();
        for (oid, versions) in versions_by_table {
            // A row has moved to a partition that the transaction has not locked.
            let table = tables.get(&oid).ok_or(SqlError::Contention)?;
            let store_row = |position: usize, xmin, row: &[Option<&str>]| {
                let (_, expected_xmin, index) = versions[position];
                rows.extend((xmin == expected_xmin).then(|| (index, copy_row(row))));
                Ok(())
            };
            read_versions(session, table, versions.iter().map(|version| version.0), store_row).await?;
        }
        Ok(rows)
    }

    pub(super) async fn plan_writes(&self, session: &Session, tables: &Tables, rows: &[ChainIndex]) -> SqlResult<Plan> {
        let chains: Vec<_> = rows.iter().map(|&index| (index, self.mistake.get_chain(index))).collect();
        let mut live_rows = Self::read_live_rows(session, tables, &chains).await?;
        let (mut plan, mut counters, mut operands) = (Plan::default(), Vec::new(), <[Row; 3]>::default());
        for (index, chain) in chains {
            let [before, mut after] = self.values.read_row(index)?;
            let old = match chain.state {
                // The merge would return `before`.
                ChainState::Clean if self.policies.is_empty() => after.take(),
                ChainState::Clean => after.clone(),
                _ => live_rows.remove(&index),
            };
            if old.is_none() && chain.live.is_some() {
                plan.stale_rows.push((index, chain));
                continue;
            }
            let root = self.mistake.get_root_table(&chain);
            let conflict = match chain.state {
                ChainState::PartlyReverted => Some(PARTLY_REVERTED_REASON),
                _ if !chain.has_net_change() => None,
                _ => find_conflict(&chain, self.options.merge, [root, &tables[&root.oid]]),
            };
            let (mut is_earlier_row, counter_count) = (true, counters.len());
            let new = match (conflict, &after, &old) {
                (Some(reason), ..) => Err(reason.to_owned()),
                (None, Some(after), Some(live)) => {
                    let get_policy = |column| self.policies.get(&(root.oid, column)).copied();
                    merge_row(&root.columns, get_policy, before.as_ref(), after, live).map(|mut row| {
                        is_earlier_row = row.counters.is_empty()
                            && row.values.as_ref().zip(before.as_ref()).is_some_and(|(values, before)| {
                                let mut columns = root.columns.iter().enumerate();
                                columns.all(|(index, column)| column.is_generated || values[index] == before[index])
                            });
                        if is_earlier_row {
                            row.values.clone_from(&before);
                        }
                        for column in row.counters {
                            counters.push((plan.writes.len(), column));
                            for (list, version) in operands.iter_mut().zip([live, after].into_iter().chain(&before)) {
                                list.push(version[column].clone());
                            }
                        }
                        row.values
                    })
                }
                (None, ..) => Ok(before),
            };
            match new.and_then(|new| require_exact_values(root, old.as_ref(), new)) {
                Ok(new) => plan.writes.push(RowWrite { index, chain, old, new, is_earlier_row }),
                Err(reason) => {
                    counters.truncate(counter_count);
                    operands.iter_mut().for_each(|list| list.truncate(counter_count));
                    plan.conflicts.push((index, self.build_note(Verdict::Conflict, &reason, old.as_ref(), &chain)?))
                }
            }
        }
        if !counters.is_empty() {
            let query = "SELECT (live::numeric - after::numeric + before::numeric)::text \
                FROM unnest($1, $2, $3) WITH ORDINALITY d (live, after, before, position) ORDER BY position";
            let parameters = operands.each_ref().map(|list| (list as _, Type::TEXT_ARRAY));
            for ((write, column), sum) in
                counters.into_iter().zip(session.client.query_typed(query, &parameters).await?)
            {
                plan.writes[write].new.as_mut().expect("only an update has counters")[column] = sum.get(0);
            }
        }
        Ok(plan)
    }
}
