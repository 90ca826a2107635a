//! Writes the earlier values back. `plan` decides on each row, `statements` writes it, `constraints` replaces the checks
//! that triggers would make, and `transaction` repeats those steps until they agree. This module divides the rows into
//! transactions.

mod constraints;
mod dependencies;
mod merge;
mod plan;
mod replacements;
mod statements;
mod transaction;
mod truncated_parents;

use std::cell::{Cell, OnceCell, RefCell};
use std::time::Duration;

use branchline_types::{Error, Result};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

pub use self::merge::{Policies, load_policies};
pub use self::replacements::find_replaced_rows;
use self::transaction::Locking;
use self::truncated_parents::TruncatedParents;
use crate::RevertTransactions;
use crate::catalog::Tables;
use crate::chains::{Chain, ChainIndex};
use crate::collections::{LargeMap, LargeSet, collect_items};
use crate::mistake::Mistake;
use crate::session::{Row, Session, SqlError};
use crate::spool::SpoolEntry;
use crate::values::RowValues;

const ROWS_PER_BATCH: usize = 2000;
/// How long a transaction is repeated while it does not get its locks.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const ROW_LOCK_ATTEMPTS: u32 = 2;
/// Each round reverts one more level of tables with foreign keys, but only one more batch of a linked list.
const MAX_BATCH_ROUNDS: usize = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    Live,
    /// A private copy of the state up to which the chains were followed.
    Rehearsal,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Merged,
    Conflict,
    /// A conflict with a constraint, which the reversal of other rows can resolve.
    Violation,
}

#[derive(Clone, Copy)]
pub struct Note {
    pub verdict: Verdict,
    /// The reason, the live row and the later XID.
    pub details: SpoolEntry,
}

#[derive(Default)]
pub struct Outcome {
    /// Has each row that is not clean.
    pub notes: LargeMap<ChainIndex, Note>,
}

impl Outcome {
    pub fn has_conflicts(&self) -> bool {
        self.notes.values().any(|note| note.verdict != Verdict::Merged)
    }
}

pub struct Reverter<'a> {
    mistake: &'a Mistake<'a>,
    values: &'a RowValues,
    options: &'a RevertTransactions,
    policies: &'a Policies,
    replaced_rows: &'a LargeSet<ChainIndex>,
    target: Target,
    /// The definitions that the last transaction locked, which the next one is likely to find again.
    recent_tables: RefCell<Tables>,
    committed_xids: RefCell<Vec<u64>>,
    /// `revert_rows` sets it.
    truncated_parents: OnceCell<TruncatedParents>,
}

impl<'a> Reverter<'a> {
    pub fn new(
        mistake: &'a Mistake,
        values: &'a RowValues,
        options: &'a RevertTransactions,
        policies: &'a Policies,
        replaced_rows: &'a LargeSet<ChainIndex>,
        target: Target,
    ) -> Self {
        let (recent_tables, committed_xids, truncated_parents) = Default::default();
        Self {
            mistake,
            values,
            options,
            policies,
            replaced_rows,
            target,
            recent_tables,
            committed_xids,
            truncated_parents,
        }
    }

    pub fn take_committed_xids(&self) -> Vec<u64> {
        self.committed_xids.take()
    }

    pub async fn revert_rows(&self, sessions: &[Session], rows: &[ChainIndex]) -> Result<Outcome> {
        _ = self.truncated_parents.set(TruncatedParents::load(self.mistake, self.values, rows)?);
        if !self.options.batched {
            return self.revert_together(&sessions[0], rows).await;
        }
        let (outcome, mut pending_rows) = (RefCell::new(Outcome::default()), collect_items(rows.iter().copied()));
        pending_rows.retain(|index| !self.replaced_rows.contains(index));
        for _ in 0..MAX_BATCH_ROUNDS {
            self.revert_batches(sessions, &pending_rows, &outcome).await?;
            let previous_count = pending_rows.len();
            let notes = &mut outcome.borrow_mut().notes;
            pending_rows.retain(|index| notes.get(index).is_some_and(|note| note.verdict == Verdict::Violation));
            notes.retain(|_, note| note.verdict != Verdict::Violation);
            if pending_rows.len() == previous_count {
                break;
            }
        }
        // The remaining rows can need each other, as after a cascaded change of keys.
        let mut outcome = outcome.into_inner();
        pending_rows.extend(self.replaced_rows.iter().copied());
        self.mistake.sort_for_reversal(&mut pending_rows);
        outcome.notes.extend(self.revert_together(&sessions[0], &pending_rows).await?.notes);
        Ok(outcome)
    }

    async fn revert_batches(
        &self,
        sessions: &[Session],
        rows: &[ChainIndex],
        outcome: &RefCell<Outcome>,
    ) -> Result<()> {
        let batches = RefCell::new(self.values.split_rows(rows, ROWS_PER_BATCH));
        let remaining_count = Cell::new(rows.len());
        let run_worker = async |session| {
            let (mut parts, mut backoff) = (Vec::new(), Backoff::default());
            while let Some(rows) = parts.pop().or_else(|| batches.borrow_mut().next()) {
                self.report_progress(remaining_count.get());
                match self.run_transaction(session, rows, Locking::Batch).await {
                    Err(SqlError::Contention) => {
                        backoff.wait_before_retry(session).await?;
                        parts.extend(rows.chunks(rows.len().div_ceil(2)).rev());
                    }
                    result => {
                        outcome.borrow_mut().notes.extend(result?.notes);
                        remaining_count.update(|count| count - rows.len());
                        backoff = Backoff::default();
                    }
                }
            }
            Ok::<_, Error>(())
        };
        try_join_all(sessions.iter().map(run_worker)).await.map(drop)
    }

    /// Among transactions that lock several rows, a large one would always be in a deadlock. So it falls back to table locks.
    async fn revert_together(&self, session: &Session, rows: &[ChainIndex]) -> Result<Outcome> {
        if rows.is_empty() {
            return Ok(Outcome::default());
        }
        let mut backoff = Backoff::default();
        loop {
            let locking = if backoff.attempt_count < ROW_LOCK_ATTEMPTS { Locking::Rows } else { Locking::Tables };
            match self.run_transaction(session, rows, locking).await {
                Err(SqlError::Contention) => {
                    self.mistake.context.report_progress("waiting for another transaction's locks".into());
                    backoff.wait_before_retry(session).await?;
                }
                result => return Ok(result?),
            }
        }
    }

    fn report_progress(&self, remaining_count: usize) {
        let action = if self.target == Target::Live { "reverting" } else { "rehearsing" };
        self.mistake.context.report_progress(format!("{action}, {remaining_count} rows left"));
    }

    fn build_note(&self, verdict: Verdict, reason: &str, live: Option<&Row>, chain: &Chain) -> Result<Note> {
        Ok(Note { verdict, details: self.values.spool.append_value(&(reason, live, chain.later_xid))? })
    }
}

#[derive(Default)]
struct Backoff {
    attempt_count: u32,
    first_failure_time: Option<Instant>,
}

impl Backoff {
    async fn wait_before_retry(&mut self, session: &Session) -> Result<()> {
        session.execute_statements("ROLLBACK").await?;
        if self.first_failure_time.get_or_insert_with(Instant::now).elapsed() > CONTENTION_TIMEOUT
            && self.attempt_count > 2 * ROW_LOCK_ATTEMPTS
        {
            return Err(Error::refused(format!(
                "other transactions have locked the rows or their tables for {CONTENTION_TIMEOUT:?}; end those that \
                 pg_stat_activity or pg_prepared_xacts shows, and repeat the command"
            )));
        }
        let max_delay = Duration::from_millis(5 << self.attempt_count.min(10)).min(MAX_RETRY_DELAY);
        self.attempt_count += 1;
        sleep(max_delay.mul_f64(rand::random())).await;
        Ok(())
    }
}
