//! Clients that contend for a few rows of `main`, and record each output that reveals a commit.
//!
//! A server may release a commit's locks before the commit is durable, but must withhold all output that depends on it.
//! A correctly withheld reply blocks its connection, so each kind of output has a connection of its own.

use std::sync::atomic::Ordering;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::connection::Connection;
use crate::history::{ClientError, Event, HotOutput, HotRow, HotUpdate, Interval, Micros, OutputKind, TransactionId};

const HOT_ROW_COUNT: usize = 3;
const READ_LAST_IDS: &str = "SELECT transaction_id FROM hot_rows ORDER BY id";
const UNIQUE_VIOLATION_CODE: &str = "23505";
const INVALID_TEXT_CODE: &str = "22P02";

#[derive(Clone, Copy, Debug)]
pub(crate) enum UpdateStyle {
    Autocommit,
    /// BEGIN, the update and COMMIT are separate queries, sent without waiting for replies.
    Pipelined,
    /// One query commits, sleeps and reads, so that the reply to its COMMIT also reveals later commits.
    FollowedByRead,
}

impl Clients {
    pub async fn record_hot_update(
        &self,
        connection: &Connection,
        style: UpdateStyle,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let row_index = random.random_range(0..HOT_ROW_COUNT);
        let update = build_update(row_index, id);
        let commit_update = async {
            match style {
                UpdateStyle::Autocommit => self.record_returned_ids(connection, OutputKind::Returning, &update).await,
                UpdateStyle::Pipelined => {
                    let (begin_result, update_result, commit_result) = tokio::join!(
                        biased;
                        connection.execute_sql("BEGIN"),
                        self.record_returned_ids(connection, OutputKind::Returning, &update),
                        connection.execute_sql("COMMIT")
                    );
                    begin_result.and(update_result).and(commit_result)
                }
                UpdateStyle::FollowedByRead => {
                    let seconds = random.random_range(0.0..0.1);
                    let sql = format!("BEGIN; {update}; COMMIT; SELECT FROM pg_sleep({seconds}); {READ_LAST_IDS}");
                    self.record_returned_ids(connection, OutputKind::ReadAfterCommit, &sql).await
                }
            }
        };
        self.pending_hot_updates.lock().insert(id);
        let (interval, result) = self.recorder.measure_interval(commit_update).await;
        self.pending_hot_updates.lock().remove(&id);
        let update = HotUpdate { id, row_index, interval, is_acknowledged: result.is_ok() };
        self.recorder.record_event(Event::HotUpdate(update));
        self.recorder.record_rejection(id, &result);
        result
    }

    /// Commits nothing.
    pub async fn record_hot_output(
        &self,
        connection: &Connection,
        kind: OutputKind,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let row_index = random.random_range(0..HOT_ROW_COUNT);
        let pending_ids: Vec<TransactionId> = self.pending_hot_updates.lock().iter().copied().collect();
        let pending_array = format!("ARRAY{pending_ids:?}::bigint[]");
        let start = self.recorder.get_time();
        match kind {
            OutputKind::Read => return self.record_returned_ids(connection, kind, READ_LAST_IDS).await,
            OutputKind::ErrorMessage => {
                let sql = format!("SELECT ('#' || transaction_id || '#')::bigint FROM hot_rows WHERE id = {row_index}");
                let message = catch_error(connection.execute_sql(&sql).await, INVALID_TEXT_CODE)?.unwrap_or_default();
                let id = parse_id(message.split('#').nth(1).unwrap_or(&message))?;
                self.record_output(kind, start, vec![id], 1);
                return Ok(());
            }
            OutputKind::ReadWithAdvisoryLock => {
                let sql = "BEGIN; SELECT transaction_id FROM hot_rows, pg_advisory_xact_lock(0, transaction_id::int)";
                self.record_returned_ids(connection, kind, sql).await?;
            }
            OutputKind::AdvisoryLockConflict => {
                let sql = format!(
                    "SELECT id FROM unnest({pending_array}) AS id WHERE NOT pg_try_advisory_xact_lock_shared(0, id::int)"
                );
                return self.record_returned_ids(connection, kind, &sql).await;
            }
            OutputKind::LockingRead => {
                let sql = format!("BEGIN; SELECT transaction_id FROM hot_rows WHERE id = {row_index} FOR SHARE");
                self.record_returned_ids(connection, kind, &sql).await?;
            }
            OutputKind::ReturningBeforeRollback => {
                let update = build_update(row_index, self.next_id.fetch_add(1, Ordering::Relaxed));
                self.record_returned_ids(connection, kind, &format!("BEGIN; {update}")).await?;
            }
            OutputKind::RowCount => {
                let sql = format!("BEGIN; DELETE FROM hot_entries WHERE transaction_id = ANY({pending_array})");
                let row_count = connection.count_affected_rows(&sql).await?;
                self.record_output(kind, start, pending_ids, row_count);
            }
            OutputKind::UniqueViolation => {
                let sql = format!("BEGIN; INSERT INTO hot_entries (transaction_id) SELECT unnest({pending_array})");
                let message = catch_error(connection.execute_sql(&sql).await, UNIQUE_VIOLATION_CODE)?;
                self.record_output(kind, start, pending_ids, message.iter().count());
            }
            OutputKind::Returning | OutputKind::ReadAfterCommit => unreachable!("{kind:?} needs a commit"),
        }
        connection.execute_sql("ROLLBACK").await
    }

    async fn record_returned_ids(
        &self,
        connection: &Connection,
        kind: OutputKind,
        sql: &str,
    ) -> Result<(), ClientError> {
        let start = self.recorder.get_time();
        let rows = connection.query_text_rows(sql).await?;
        let ids: Vec<_> = rows.iter().flatten().map(|text| parse_id(text)).collect::<Result<_, _>>()?;
        let committed_count = ids.len();
        self.record_output(kind, start, ids, committed_count);
        Ok(())
    }

    fn record_output(&self, kind: OutputKind, start: Micros, ids: Vec<TransactionId>, committed_count: usize) {
        if committed_count > 0 {
            let interval = Interval { start, end: self.recorder.get_time() };
            self.recorder.record_event(Event::HotOutput(HotOutput { kind, interval, ids, committed_count }));
        }
    }
}

impl Connection {
    pub async fn create_hot_rows(&self) -> Result<(), ClientError> {
        let sql = format!(
            "CREATE TABLE IF NOT EXISTS hot_rows (id bigint PRIMARY KEY, value bigint, transaction_id bigint)
                 WITH (fillfactor = 10);
             CREATE TABLE IF NOT EXISTS hot_entries (
                 transaction_id bigint PRIMARY KEY, row_id bigint, value bigint, UNIQUE (row_id, value));
             INSERT INTO hot_rows SELECT generate_series(0, {HOT_ROW_COUNT} - 1), 0, 0 ON CONFLICT DO NOTHING"
        );
        self.execute_sql(&sql).await
    }

    pub async fn read_hot_rows(&self) -> Result<Vec<HotRow>, ClientError> {
        let sql = "
            SELECT value, transaction_id,
                ARRAY(SELECT transaction_id FROM hot_entries WHERE row_id = id ORDER BY value)
            FROM hot_rows ORDER BY id";
        let rows = self.scan_tables(sql).await?;
        let parse_row = |row| HotRow { counter: super::connection::parse_counter(row), entries: row.get(2) };
        Ok(rows.iter().map(parse_row).collect())
    }

    /// Calls `function`, such as `pg_cancel_backend`, for each other backend whose last query used the hot rows.
    pub async fn signal_hot_row_backends(&self, function: &str) -> Result<(), ClientError> {
        let sql =
            format!("SELECT {function}(pid) FROM pg_stat_activity WHERE query ~ 'hot_' AND pid <> pg_backend_pid()");
        self.execute_sql(&sql).await
    }
}

/// The statement returns the ID of the row's previous update.
fn build_update(row_index: usize, id: TransactionId) -> String {
    format!(
        "WITH updated AS (
             UPDATE hot_rows SET value = value + 1, transaction_id = {id} WHERE id = {row_index}
             RETURNING value, old.transaction_id
         ), inserted AS (INSERT INTO hot_entries SELECT {id}, {row_index}, value FROM updated)
         SELECT transaction_id FROM updated"
    )
}

/// Returns the message if `result` is an error with `expected_code`.
fn catch_error(result: Result<(), ClientError>, expected_code: &str) -> Result<Option<String>, ClientError> {
    match result {
        Err(error) if error.code == expected_code => Ok(Some(error.message)),
        result => result.map(|()| None),
    }
}

fn parse_id(text: &str) -> Result<TransactionId, ClientError> {
    text.parse().map_err(|_| ClientError::new("output", format!("{text:?} is not a transaction ID")))
}
