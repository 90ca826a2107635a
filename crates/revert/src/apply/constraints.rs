//! Foreign keys and deferrable unique constraints. PostgreSQL checks them with triggers, which a reversal disables.

use std::collections::BTreeMap;

use branchline_postgres_format::Oid;
use branchline_types::Result;

use super::plan::RowWrite;
use crate::catalog::{KeyLookup, KeyRole, Tables};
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
}

impl ChangedKeys {
    pub fn add_write(&mut self, tables: &Tables, write: &RowWrite, new_table: Oid) -> SqlResult<()> {
        let old = write.chain.live.map(|(location, _)| location.table).zip(write.old.as_ref());
        let new = write.new.as_ref().map(|row| (new_table, row));
        for (version, other_version, roles) in
            [(old, new, &[KeyRole::Parent][..]), (new, old, &[KeyRole::Child, KeyRole::DeferrableUnique])]
        {
            let Some((oid, row)) = version else { continue };
            let table = tables.get(&oid).ok_or(SqlError::Contention)?;
            for (index, check) in table.key_checks.iter().enumerate().filter(|(_, check)| roles.contains(&check.role)) {
                let key = table.extract_key(check, row);
                let is_unchanged =
                    other_version.is_some_and(|other| other.0 == oid && table.extract_key(check, other.1) == key);
                if !is_unchanged && key.iter().any(Option::is_some) {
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

    /// Reports each row whose spooled key violates a constraint. For the other rows, its locks keep the constraints satisfied.
    pub async fn find_violations(
        &self,
        session: &Session,
        tables: &Tables,
        spool: &Spool,
        mut report: impl AsyncFnMut(Vec<ChainIndex>, String) -> SqlResult<()>,
    ) -> SqlResult<()> {
        for &((oid, index), entry) in &self.spooled {
            let (table, keys): (_, Keys) = (&tables[&oid], spool.read_value(entry)?);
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
                let used_keys =
                    filter_keys(session, &check.child, absent_keys, |rows| format!("EXISTS (SELECT {rows})")).await?;
                [partial_keys, used_keys].concat()
            };
            if !violating_keys.is_empty() {
                let rows = violating_keys.into_iter().map(|(row, _)| row).collect();
                report(rows, format!("its reversal violates constraint {:?}", check.name)).await?;
            }
        }
        Ok(())
    }
}
