//! One transaction of a reversal.

use std::collections::{BTreeMap, BTreeSet};

use branchline_compute_shared::{REVERSAL_MARKER_PREFIX, REVERTED_TABLES_SETTING};
use branchline_postgres_format::Oid;
use branchline_types::Error;
use tokio_postgres::types::Type;

use super::constraints::{ChangedKeys, Keys, filter_keys};
use super::statements::{WriteResult, execute_writes};
use super::{Outcome, Reverter, Target, Verdict};
use crate::catalog::{KeyRole, Tables, load_tables};
use crate::chains::{Chain, ChainIndex, ChainState};
use crate::collections::collect_items;
use crate::session::{Session, SqlError, SqlResult};
use crate::table_restore::mark_reverted_copies;

const ROWS_PER_STATEMENT: usize = 5000;
/// A row that other transactions overwrite in this many passes is a conflict.
const MAX_STALE_PASSES: u32 = 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Locking {
    Rows,
    /// Like `Rows`, but it takes at once the table locks that it can need, because concurrent batches could not upgrade theirs.
    Batch,
    /// Other writers of the tables wait for the commit.
    Tables,
}

/// The state of one attempt.
struct Attempt<'a> {
    session: &'a Session,
    tables: Tables,
    keys: ChangedKeys,
    reverted_roots: BTreeSet<Oid>,
}

impl Reverter<'_> {
    /// Commits the rows that are no conflicts, or rolls back if the options require it. After an error, the caller rolls back.
    pub(super) async fn run_transaction(
        &self,
        session: &Session,
        rows: &[ChainIndex],
        locking: Locking,
    ) -> SqlResult<Outcome> {
        let (mut outcome, mut is_first_pass) = (Outcome::default(), true);
        loop {
            let tables = self.begin_transaction(session, rows, locking).await?;
            let mut attempt =
                Attempt { session, tables, keys: ChangedKeys::default(), reverted_roots: BTreeSet::new() };
            self.write_rows(&mut attempt, rows, &mut outcome).await?;
            let parents = self.truncated_parents.get().expect("revert_rows has set it");
            let orphans = parents.find_orphans(rows.iter().copied().filter(|index| !outcome.notes.contains_key(index)));
            let mut has_violations = false;
            let mut record_violations = async |rows: Vec<ChainIndex>, reason: String| {
                has_violations = true;
                for index in rows {
                    // A merged row's note has its live values, and those of a clean row are the mistake's.
                    let live = match outcome.notes.get(&index) {
                        Some(note) => self.values.spool.read_value::<(String, _)>(note.details)?.1,
                        None => self.values.read_row(index)?[1].take(),
                    };
                    let note =
                        self.build_note(Verdict::Violation, &reason, live.as_ref(), &self.mistake.get_chain(index))?;
                    outcome.notes.insert(index, note);
                }
                Ok(())
            };
            if !orphans.is_empty() {
                record_violations(orphans, "it refers to a truncated row that is a conflict".to_owned()).await?;
            }
            let Attempt { tables, keys, .. } = &mut attempt;
            self.find_violations(session, tables, keys, !is_first_pass, record_violations).await?;
            is_first_pass = false;
            let is_permitted = self.target == Target::Live && (self.options.skip_conflicts || !outcome.has_conflicts());
            if !has_violations && (self.options.batched || is_permitted) && !attempt.reverted_roots.is_empty() {
                self.commit_transaction(&attempt).await?;
                parents.add_committed_rows(rows.iter().copied().filter(|index| !outcome.notes.contains_key(index)));
                return Ok(outcome);
            }
            session.execute_statements("ROLLBACK").await?;
            if !has_violations {
                return Ok(outcome);
            }
            // Other rows can depend on those that are now left out.
            outcome.notes.retain(|_, note| note.verdict != Verdict::Merged);
        }
    }

    async fn commit_transaction(&self, Attempt { session, tables, reverted_roots, .. }: &Attempt<'_>) -> SqlResult<()> {
        let get_name = |root| tables.get(root).unwrap_or(&self.mistake.tables[root]).listed_name.as_str();
        let names: Vec<_> = reverted_roots.iter().map(get_name).collect();
        if self.mistake.transactions.are_reversals && !names.is_empty() {
            mark_reverted_copies(session, &self.mistake.transactions.xids).await?;
        }
        let query = format!("SELECT pg_current_xact_id()::text FROM set_config('{REVERTED_TABLES_SETTING}', $1, true)");
        let xids: Vec<u64> = session.query_json(&query, &[(&names.join("\n"), Type::TEXT)]).await?;
        // After a failed commit, only the log tells the outcome, so the whole job starts again.
        session.execute_statements("COMMIT").await.map_err(Error::from)?;
        self.committed_xids.borrow_mut().extend(xids);
        Ok(())
    }

    /// Returns the tables that the rows can be in. Their definitions cannot change until the transaction ends.
    async fn begin_transaction(&self, session: &Session, rows: &[ChainIndex], locking: Locking) -> SqlResult<Tables> {
        if self.target == Target::Live {
            self.mistake.follow_chains(session.flush_wal().await?).await?;
        }
        let (mut oids, mut routing_roots) = (BTreeSet::new(), BTreeSet::new());
        let mut exclusive_roots = BTreeSet::new();
        for index in rows {
            let chain = self.mistake.get_chain(*index);
            if !chain.has_net_change() {
                continue;
            }
            let root = self.mistake.get_root_table(&chain).oid;
            exclusive_roots.extend(self.replaced_rows.contains(index).then_some(root));
            oids.extend(
                [chain.before, chain.after].iter().flatten().map(|version| version.location.table).chain([root]),
            );
            oids.extend(chain.live.map(|(location, _)| location.table));
            // A move is routed again: to a partition that was created since, or by the merged values of a partition key.
            let has_moved = chain.has_moved_since
                || chain.before.is_some_and(|old| old.location.table != chain.last_location.table);
            routing_roots.extend(has_moved.then_some(root));
        }
        let query = "SELECT relid::oid::text FROM unnest($1) root, pg_partition_tree(root)";
        let partitions: Vec<Oid> =
            session.query_json(query, &[(&Vec::from_iter(routing_roots), Type::OID_ARRAY)]).await?;
        let (locked_oids, mut tables) = (&oids | &BTreeSet::from_iter(partitions), self.recent_tables.borrow().clone());
        let is_cached = tables.keys().eq(&locked_oids);
        if !is_cached {
            tables = load_tables(session, locked_oids).await?;
        }
        for oid in &oids {
            self.mistake.tables[oid].require_same_layout(&tables)?;
        }
        let mut locks = Vec::new();
        for table in tables.values() {
            table.require_uncompressed()?;
            if let Some(obstacle) = table.obstacles.first() {
                return Err(table.build_refusal(obstacle).into());
            }
            let check_owners = table.key_checks.iter().flat_map(|check| [check.parent.owner, check.child.owner]);
            for owner in check_owners.chain([table.owner]) {
                session.prepare_owner(owner).await?;
            }
            let mode = match locking {
                Locking::Tables => "EXCLUSIVE",
                _ if exclusive_roots.contains(&table.root) => "EXCLUSIVE",
                Locking::Batch if table.key_checks.iter().any(|check| check.role == KeyRole::DeferrableUnique) => {
                    "SHARE ROW EXCLUSIVE"
                }
                _ => "ROW EXCLUSIVE",
            };
            locks.push((table.name.as_str(), mode));
        }
        session.execute_statements("BEGIN").await?;
        // A wait ends long before the application's `deadlock_timeout`, so that the reversal gives way.
        match session.lock_tables(&locks, if locking == Locking::Tables { 300 } else { 50 }).await {
            // A table or its schema can have been renamed since the previous transaction.
            Err(SqlError::Other(_)) if is_cached => {
                self.recent_tables.take();
                return Err(SqlError::Contention);
            }
            result => result?,
        }
        let locked_tables = load_tables(session, tables.keys().copied()).await?;
        let is_unchanged = locked_tables == tables;
        self.recent_tables.replace(locked_tables);
        if is_unchanged { Ok(tables) } else { Err(SqlError::Contention) }
    }

    /// Repeats the rows that were stale or violated a constraint, until a pass changes nothing.
    async fn write_rows(&self, attempt: &mut Attempt<'_>, rows: &[ChainIndex], outcome: &mut Outcome) -> SqlResult<()> {
        let mut pending_rows = collect_items(rows.iter().copied().filter(|index| !outcome.notes.contains_key(index)));
        let mut stale_pass_count = 0;
        while !pending_rows.is_empty() {
            let (mut repeated_rows, mut has_written, mut has_stale_rows) = (collect_items([]), false, false);
            let mut remaining_count = pending_rows.len();
            for rows in self.values.split_rows(&pending_rows, ROWS_PER_STATEMENT) {
                if !self.options.batched {
                    self.report_progress(remaining_count);
                }
                remaining_count -= rows.len();
                let (written_count, stale_rows) = self.write_part(attempt, rows, outcome).await?;
                has_written |= written_count > 0;
                let is_violation = |index: &ChainIndex| {
                    outcome.notes.get(index).is_some_and(|note| note.verdict == Verdict::Violation)
                };
                repeated_rows.extend(rows.iter().copied().filter(is_violation));
                if stale_rows.is_empty() {
                    continue;
                }
                self.refresh_chains(attempt, &stale_rows).await?;
                for (index, _) in stale_rows {
                    if stale_pass_count < MAX_STALE_PASSES {
                        has_stale_rows = true;
                        repeated_rows.push(index);
                    } else {
                        let reason = "written since, too often to read its live values";
                        outcome.notes.insert(
                            index,
                            self.build_note(Verdict::Conflict, reason, None, &self.mistake.get_chain(index))?,
                        );
                    }
                }
            }
            if !has_written && !has_stale_rows {
                break;
            }
            stale_pass_count += u32::from(has_stale_rows);
            pending_rows = repeated_rows;
        }
        Ok(())
    }

    /// Returns the number of reverted rows, and the stale rows.
    async fn write_part(
        &self,
        attempt: &mut Attempt<'_>,
        rows: &[ChainIndex],
        outcome: &mut Outcome,
    ) -> SqlResult<(usize, Vec<(ChainIndex, Chain)>)> {
        let Attempt { session, tables, keys, reverted_roots } = attempt;
        for index in rows {
            outcome.notes.remove(index);
        }
        let mut plan = self.plan_writes(session, tables, rows).await?;
        outcome.notes.extend(plan.conflicts);
        let results = execute_writes(session, tables, &mut plan.writes).await?;
        let mut reverted_rows = Vec::new();
        for (write, result) in plan.writes.iter().zip(results) {
            let build_note = |verdict, reason: &str| self.build_note(verdict, reason, write.old.as_ref(), &write.chain);
            match result {
                WriteResult::Written(table) => keys.add_write(tables, write, table)?,
                WriteResult::Unchanged => {}
                WriteResult::Stale => {
                    plan.stale_rows.push((write.index, write.chain));
                    continue;
                }
                WriteResult::Violation(reason) => {
                    outcome.notes.insert(write.index, build_note(Verdict::Violation, &reason)?);
                    continue;
                }
            }
            let is_merged = write.chain.state != ChainState::Clean && write.chain.has_net_change();
            if is_merged {
                outcome.notes.insert(write.index, build_note(Verdict::Merged, "written since")?);
            }
            reverted_roots.insert(self.mistake.get_root_table(&write.chain).oid);
            reverted_rows.push((write.index, is_merged));
        }
        keys.spool_keys(&self.values.spool)?;
        if !reverted_rows.is_empty() {
            let marker = self.mistake.tracker.borrow().build_marker(reverted_rows.iter().copied());
            let query = format!("SELECT FROM pg_logical_emit_message(true, '{REVERSAL_MARKER_PREFIX}', $1)");
            session.client.query_typed(&query, &[(&marker.encode_content(), Type::TEXT)]).await?;
        }
        Ok((reverted_rows.len(), plan.stale_rows))
    }

    /// Follows the stale rows to their new versions.
    async fn refresh_chains(
        &self,
        Attempt { session, tables, .. }: &Attempt<'_>,
        stale_rows: &[(ChainIndex, Chain)],
    ) -> SqlResult<()> {
        // A busy row would be stale in every pass. A lock on the wrong row is harmless, so this one step can use the key.
        let mut keys_by_table = BTreeMap::<Oid, (_, Keys)>::new();
        for (index, chain) in stale_rows.iter().filter(|_| self.options.merge) {
            if let Some(table) = chain.live.map(|(location, _)| &tables[&location.table])
                && let Some(check) = table.key_checks.iter().find(|check| check.role == KeyRole::Primary)
                && let [_, Some(after)] = self.values.read_row(*index)?
            {
                let (_, keys) = keys_by_table.entry(table.oid).or_insert((&check.parent, Keys::new()));
                keys.push((*index, table.extract_key(check, &after)));
            }
        }
        for (lookup, keys) in keys_by_table.into_values() {
            filter_keys(session, lookup, keys, |rows| format!("EXISTS (SELECT {rows} FOR NO KEY UPDATE OF t)")).await?;
        }
        if self.target == Target::Live {
            self.mistake.follow_chains(session.flush_wal().await?).await?;
        }
        match stale_rows.iter().find(|(index, chain)| self.mistake.get_chain(*index).live == chain.live) {
            Some((_, chain)) => Err(Error::internal(format!("the table lacks the live version of {chain:?}")).into()),
            None => Ok(()),
        }
    }
}
