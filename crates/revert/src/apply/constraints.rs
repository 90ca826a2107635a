//! Foreign keys and deferrable unique constraints. PostgreSQL checks them with triggers, which a reversal disables.

use std::collections::BTreeMap;

use branchline_postgres_format::Oid;
use branchline_types::Result;
use itertools::Itertools;

use super::dependencies::KeyDependencies;
use super::plan::RowWrite;
use super::{Reverter, Target};
use crate::catalog::{KeyCheck, KeyLookup, KeyRole, Tables};
use crate::chains::ChainIndex;
use crate::prefetch::prefetch_keys;
use crate::session::{InputRows, Row, Session, SqlError, SqlResult, parse_position};
use crate::spool::{Spool, SpoolEntry};

pub type Keys = Vec<(ChainIndex, Row)>;

/// Keeps the keys that satisfy a condition. `build_condition` receives the `FROM` and `WHERE` clauses that find a key's rows.
pub async fn filter_keys(
    session: &Session,
    lookup: &KeyLookup,
    keys: Keys,
    build_condition: impl FnOnce(String) -> String,
) -> SqlResult<Keys> {
    let Some((_, first_key)) = keys.first() else { return Ok(keys) };
    prefetch_keys(session, lookup.oid, &lookup.column_numbers, keys.iter().map(|(_, key)| (None, key))).await?;
    let InputRows { source, values } =
        InputRows::new(keys.len(), first_key.len(), |row, column| keys[row].1[column].as_deref());
    let condition = build_condition(format!("FROM {} t WHERE {}", lookup.table, lookup.condition));
    let query = format!("SELECT ARRAY[d.position::text] FROM {source} WHERE {condition}");
    let rows = session.query_as_owner(lookup.owner, &query, &values).await?;
    rows.iter().map(|row| Ok(keys[parse_position(row)?].clone())).collect()
}

/// The keys that a transaction has added or removed.
#[derive(Default)]
pub struct ChangedKeys {
    /// By table and index in its `key_checks`.
    buffered: BTreeMap<(Oid, usize), Keys>,
    spooled: Vec<((Oid, usize), SpoolEntry)>,
    dependencies: KeyDependencies,
}

impl ChangedKeys {
    pub fn add_write(&mut self, tables: &Tables, write: &RowWrite, new_table: Oid) -> SqlResult<()> {
        let old = write.chain.live.map(|(location, _)| location.table).zip(write.old.as_ref());
        let new = write.new.as_ref().map(|row| (new_table, row));
        for (version, other_version, is_added) in [(old, new, false), (new, old, true)] {
            let Some((oid, row)) = version else { continue };
            let table = tables.get(&oid).ok_or(SqlError::Contention)?;
            for (index, check) in
                table.key_checks.iter().enumerate().filter(|(_, check)| check.role != KeyRole::Primary)
            {
                let key = table.extract_key(check, row);
                let is_unchanged =
                    other_version.is_some_and(|other| other.0 == oid && table.extract_key(check, other.1) == key);
                if is_unchanged || key.iter().all(Option::is_none) {
                    continue;
                }
                self.dependencies.add_change(write.index, check, &key, is_added);
                // Only the removal of a parent's key, and the addition of any other, can violate the constraint.
                if is_added != (check.role == KeyRole::Parent) {
                    self.buffered.entry((oid, index)).or_default().push((write.index, key));
                }
            }
        }
        Ok(())
    }

    pub fn spool_keys(&mut self, spool: &Spool) -> Result<()> {
        for (check, keys) in std::mem::take(&mut self.buffered) {
            self.spooled.push((check, spool.append_value(&keys)?));
        }
        Ok(())
    }
}

impl Reverter<'_> {
    /// Keeps the keys to which a row of an unlogged table refers. A rehearsal's branch has no such rows, so it reads production's.
    async fn filter_unlogged_references(&self, check: &KeyCheck, keys: &Keys) -> SqlResult<Keys> {
        if self.target == Target::Live || check.unlogged_children.is_empty() || keys.is_empty() {
            return Ok(Keys::new());
        }
        let (session, oids) = (self.mistake.open_live_session().await?, check.unlogged_children.iter().join(","));
        session.prepare_owner(check.child.owner).await?;
        let build_condition = |rows| format!("EXISTS (SELECT {rows} AND t.tableoid = ANY ('{{{oids}}}'))");
        filter_keys(&session, &check.child, keys.clone(), build_condition).await
    }

    /// Reports each row whose spooled key violates a constraint. For the other rows, its locks keep the constraints satisfied.
    pub(super) async fn find_violations(
        &self,
        session: &Session,
        tables: &Tables,
        changed_keys: &mut ChangedKeys,
        includes_dependent_rows: bool,
        mut report: impl AsyncFnMut(Vec<ChainIndex>, String) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut violating_rows = Vec::new();
        for &((oid, index), entry) in &changed_keys.spooled {
            let (table, keys): (_, Keys) = (&tables[&oid], self.values.spool.read_value(entry)?);
            let check = &table.key_checks[index];
            let violating_keys = if check.role == KeyRole::DeferrableUnique {
                // No query sees the duplicate of an open transaction.
                session.execute_statements(&format!("LOCK ONLY {} IN SHARE ROW EXCLUSIVE MODE", table.name)).await?;
                filter_keys(session, &check.parent, keys, |rows| format!("(SELECT pg_catalog.count(*) {rows}) > 1"))
                    .await?
            } else {
                let (mut partial_keys, keys): (Keys, Keys) = keys.into_iter().partition(|(_, key)| key.contains(&None));
                partial_keys.retain(|_| check.is_match_full && check.role == KeyRole::Child);
                let absent_keys = filter_keys(session, &check.parent, keys, |rows| {
                    format!("NOT EXISTS (SELECT {rows} FOR KEY SHARE OF t)")
                })
                .await?;
                let unlogged_keys = self.filter_unlogged_references(check, &absent_keys).await?;
                let used_keys =
                    filter_keys(session, &check.child, absent_keys, |rows| format!("EXISTS (SELECT {rows})")).await?;
                [partial_keys, unlogged_keys, used_keys].concat()
            };
            if !violating_keys.is_empty() {
                let rows: Vec<_> = violating_keys.into_iter().map(|(row, _)| row).collect();
                violating_rows.extend(&rows);
                report(rows, format!("its reversal violates constraint {:?}", check.name)).await?;
            }
        }
        if includes_dependent_rows && !violating_rows.is_empty() {
            let rows = changed_keys.dependencies.find_dependent_rows(&violating_rows);
            report(rows, "its reversal violates a constraint, because another row is a conflict".to_owned()).await?;
        }
        Ok(())
    }
}
