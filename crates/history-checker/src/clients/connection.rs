//! The schema, and the statements that the clients run on it.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::task::JoinHandle;
use tokio_postgres::config::LoadBalanceHosts;
use tokio_postgres::{Client, Row, SimpleQueryMessage, Statement};

use super::tls::TlsSettings;
use crate::history::{ClientError, Counter, Interval, SessionState, Snapshot, TransactionId};

/// After this time without a TCP connection, the driver tries the next gateway of the URI.
const HOST_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a fault lasts, so that a paused server gets to answer the requests that waited for it.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(30);
const SCAN_TIMEOUT: Duration = Duration::from_secs(120);

/// Each value of a counter updates one of its slots, in rotation. The slots are scattered over their table, so these
/// updates reach pages outside the cache, and an update of a stale page leaves a wrong count for ever.
const INCREMENT_COUNTER: &str = "
    WITH updated AS (
        UPDATE counters SET value = value + 1, transaction_id = $2 WHERE id = $1 RETURNING value, slot_count
    ), updated_slot AS (
        UPDATE slots SET update_count = update_count + 1
        WHERE counter_id = $1 AND slot_index = (SELECT (value - 1) % slot_count FROM updated)
    )
    INSERT INTO entries SELECT $1, value, $2, md5(value::text) FROM updated
    RETURNING value, pg_current_xact_id()::text::bigint, (pg_current_wal_insert_lsn() - '0/0')::bigint";
const READ_POSTMASTER_PID: &str = r"SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)::int";
/// `pg_is_in_recovery()` is true on every read-only endpoint, so it does not identify a replica.
const READ_COUNTERS: &str =
    "SELECT value, transaction_id, (pg_stat_file('standby.signal', true)).size IS NOT NULL FROM counters ORDER BY id";
const READ_SNAPSHOT: &str = "
    SELECT value, transaction_id, coalesce(entry_count, 0), coalesce(checksum, 0), ARRAY(SELECT branch FROM markers),
        abs(slot_count - coalesce(correct_slot_count, 0))
    FROM counters LEFT JOIN (
        SELECT counter_id AS id, count(*) AS entry_count, bit_xor(value * transaction_id) AS checksum FROM entries
        WHERE payload = md5(value::text) GROUP BY counter_id
    ) AS digests USING (id) LEFT JOIN (
        SELECT id, count(*) AS correct_slot_count FROM slots JOIN counters ON counter_id = id
        WHERE update_count = (value + slot_count - 1 - slot_index) / slot_count AND padding = repeat('x', 960)
        GROUP BY id
    ) AS correct_slots USING (id)
    ORDER BY id";
const READ_SESSION_STATE: &str = "
    SELECT current_setting('checker.value', true), (SELECT setting FROM pg_settings WHERE name = 'work_mem'),
        current_user <> session_user,
        EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()), pg_backend_pid();
    EXECUTE read_value";
const READ_ENTRIES: &str = "
    SELECT coalesce(transaction_ids, '{}') FROM counters LEFT JOIN (
        SELECT counter_id AS id, array_agg(transaction_id ORDER BY value) AS transaction_ids FROM entries
        WHERE counter_id = ANY(ARRAY(SELECT id FROM counters)) GROUP BY counter_id
    ) AS entry_lists USING (id)
    ORDER BY id";
/// Finds each entry through the index, but reads each table page once. In index order, every counter would read the
/// whole table again from the page servers. A lossy bitmap would hide missing index entries, hence `work_mem`.
const FORCE_BITMAP_SCANS: &str = "SET enable_seqscan = off; SET enable_indexscan = off; SET work_mem = '1GB'";
/// A bitmap hides duplicate and misordered index entries.
const CHECK_ENTRY_INDEX: &str = "SELECT bt_index_check('entries_pkey', false, true)";

/// Dropping it closes the socket, also during a statement.
pub(crate) struct Connection {
    client: Client,
    task: JoinHandle<Result<(), tokio_postgres::Error>>,
}

/// A connection with prepared statements, which gateways must carry across swaps and route changes.
pub(crate) struct Session {
    pub connection: Connection,
    increment_counter: Statement,
    read_counters: Statement,
}

impl Connection {
    pub async fn connect_to_uri(uri: &str, tls: &TlsSettings) -> Result<Self, ClientError> {
        let mut config = tls.parse_uri(uri).map_err(convert_error)?;
        config.load_balance_hosts(LoadBalanceHosts::Random).connect_timeout(HOST_TIMEOUT);
        let (client, connection) = run_with_timeout(CONNECT_TIMEOUT, config.connect(tls.connector.clone())).await?;
        Ok(Self { client, task: tokio::spawn(connection) })
    }

    pub fn is_closed(&self) -> bool {
        self.client.is_closed()
    }

    pub async fn execute_sql(&self, sql: &str) -> Result<(), ClientError> {
        run_with_timeout(STATEMENT_TIMEOUT, self.client.batch_execute(sql)).await
    }

    /// Uses the simple protocol. NULL reads as the empty string.
    pub async fn query_text_rows(&self, sql: &str) -> Result<Vec<Vec<String>>, ClientError> {
        let messages = run_with_timeout(STATEMENT_TIMEOUT, self.client.simple_query(sql)).await?;
        Ok(messages.iter().filter_map(parse_text_row).collect())
    }

    /// Like `query_text_rows`. Sets `server_pid` to the postmaster that ran `sql`, also if `sql` fails.
    pub async fn query_and_identify_server(
        &self,
        sql: &str,
        server_pid: &mut Option<i32>,
    ) -> Result<Vec<Vec<String>>, ClientError> {
        let mut rows = Vec::new();
        let receive_rows = async {
            let mut messages = pin!(self.client.simple_query_raw(&format!("{READ_POSTMASTER_PID}; {sql}")).await?);
            while let Some(message) = messages.try_next().await? {
                rows.extend(parse_text_row(&message));
            }
            Ok(())
        };
        let result = run_with_timeout(STATEMENT_TIMEOUT, receive_rows).await;
        let mut rows = rows.into_iter();
        *server_pid = rows.next().and_then(|row| row[0].parse().ok());
        result.map(|()| rows.collect())
    }

    /// Returns the row count in the command tag of the last statement of `sql`.
    pub async fn count_affected_rows(&self, sql: &str) -> Result<usize, ClientError> {
        match run_with_timeout(STATEMENT_TIMEOUT, self.client.simple_query(sql)).await?.last() {
            Some(SimpleQueryMessage::CommandComplete(row_count)) => Ok(*row_count as usize),
            _ => Err(ClientError::new("output", format!("{sql} returned no command tag"))),
        }
    }

    pub async fn scan_tables(&self, sql: &str) -> Result<Vec<Row>, ClientError> {
        run_with_timeout(SCAN_TIMEOUT, self.client.query(sql, &[])).await
    }

    pub async fn query_integer(&self, sql: &str) -> Result<i64, ClientError> {
        let text = self.query_text_rows(sql).await?.concat().join(",");
        text.parse().map_err(|_| ClientError::new("output", format!("{sql} returned {text:?}")))
    }

    /// A slot takes about 1 kB.
    pub async fn create_schema(&self, counter_count: usize, slots_per_counter: usize) -> Result<(), ClientError> {
        let sql = format!(
            "CREATE TABLE IF NOT EXISTS counters (
                 id bigint PRIMARY KEY, value bigint, transaction_id bigint, slot_count bigint) WITH (fillfactor = 10);
             CREATE TABLE IF NOT EXISTS entries (
                 counter_id bigint, value bigint, transaction_id bigint, payload text, PRIMARY KEY (counter_id, value));
             CREATE TABLE IF NOT EXISTS slots (
                 counter_id bigint, slot_index bigint, update_count bigint, padding text,
                 PRIMARY KEY (counter_id, slot_index)) WITH (fillfactor = 90);
             CREATE EXTENSION IF NOT EXISTS amcheck;
             CREATE TABLE IF NOT EXISTS markers (branch text);
             CREATE TABLE IF NOT EXISTS appends (id bigint);
             CREATE TABLE IF NOT EXISTS generated_ids (id bigserial PRIMARY KEY);
             INSERT INTO counters SELECT generate_series(0, {counter_count} - 1), 0, 0, {slots_per_counter}
                 ON CONFLICT DO NOTHING;
             INSERT INTO slots SELECT id, slot_index, 0, repeat('x', 960)
                 FROM (SELECT id, generate_series(0, slot_count - 1) AS slot_index FROM counters ORDER BY random())
                 ON CONFLICT DO NOTHING;
             ANALYZE counters, slots"
        );
        run_with_timeout(SCAN_TIMEOUT, self.client.batch_execute(&sql)).await
    }

    pub async fn read_appends(&self) -> Result<Vec<TransactionId>, ClientError> {
        let sql = "SELECT ARRAY(SELECT id FROM appends ORDER BY id)";
        Ok(run_with_timeout(SCAN_TIMEOUT, self.client.query_one(sql, &[])).await?.get(0))
    }

    /// Also returns the backend's process ID. A setting that is absent reads as -1.
    pub async fn read_session_state(&self) -> Result<(SessionState, i32), ClientError> {
        let rows = self.query_text_rows(READ_SESSION_STATE).await?;
        let values: Vec<&str> = rows.iter().flatten().map(String::as_str).collect();
        let [custom_setting, work_mem, has_role, has_lock, pid, prepared_value] = values[..] else {
            return Err(ClientError::new("output", format!("the session state is {values:?}")));
        };
        let [custom_setting, work_mem, prepared_value, pid] =
            [custom_setting, work_mem, prepared_value, pid].map(|text| text.parse().unwrap_or(-1));
        let has_role = has_role == "t";
        let has_lock = has_lock == "t";
        Ok((SessionState { custom_setting, work_mem, prepared_value, has_role, has_lock }, pid))
    }

    pub async fn insert_marker(&self, branch: &str) -> Result<(), ClientError> {
        let sql = "INSERT INTO markers VALUES ($1)";
        run_with_timeout(STATEMENT_TIMEOUT, self.client.execute(sql, &[&branch])).await.map(drop)
    }

    pub async fn read_postmaster_pid(&self) -> Result<i32, ClientError> {
        Ok(run_with_timeout(STATEMENT_TIMEOUT, self.client.query_one(READ_POSTMASTER_PID, &[])).await?.get(0))
    }

    /// `get_time` is the recorder's clock.
    pub async fn read_snapshot(&self, branch: &str, get_time: impl Fn() -> i64) -> Result<Snapshot, ClientError> {
        let start = get_time();
        let rows = self.scan_tables(READ_SNAPSHOT).await?;
        Ok(Snapshot {
            branch: branch.to_owned(),
            interval: Interval { start, end: get_time() },
            counters: rows.iter().map(parse_counter).collect(),
            entry_digests: rows.iter().map(|row| (row.get::<_, i64>(2) as usize, row.get(3))).collect(),
            wrong_slot_count: rows.iter().map(|row| row.get::<_, i64>(5)).sum(),
            markers: rows.first().map(|row| row.get(4)).unwrap_or_default(),
        })
    }

    pub async fn read_entries(&self) -> Result<Vec<Vec<TransactionId>>, ClientError> {
        run_with_timeout(SCAN_TIMEOUT, self.client.batch_execute(CHECK_ENTRY_INDEX)).await?;
        self.execute_sql(FORCE_BITMAP_SCANS).await?;
        let rows = self.scan_tables(READ_ENTRIES).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    pub async fn prepare_session(self) -> Result<Session, ClientError> {
        let statements =
            async { tokio::try_join!(self.client.prepare(INCREMENT_COUNTER), self.client.prepare(READ_COUNTERS)) };
        let (increment_counter, read_counters) = run_with_timeout(STATEMENT_TIMEOUT, statements).await?;
        Ok(Session { connection: self, increment_counter, read_counters })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Session {
    /// Returns the counter's new value, the transaction's XID and the end of the WAL.
    pub async fn increment_counter(&self, index: usize, id: TransactionId) -> Result<(usize, i64, u64), ClientError> {
        let client = &self.connection.client;
        let index = index as i64;
        let row =
            run_with_timeout(STATEMENT_TIMEOUT, client.query_one(&self.increment_counter, &[&index, &id])).await?;
        Ok((row.get::<_, i64>(0) as usize, row.get(1), row.get::<_, i64>(2) as u64))
    }

    pub async fn read_counters(&self) -> Result<Vec<Counter>, ClientError> {
        Ok(self.read_counters_and_role().await?.0)
    }

    /// Also returns whether a replica has answered.
    pub async fn read_counters_and_role(&self) -> Result<(Vec<Counter>, bool), ClientError> {
        let rows = run_with_timeout(STATEMENT_TIMEOUT, self.connection.client.query(&self.read_counters, &[])).await?;
        Ok((rows.iter().map(parse_counter).collect(), rows.iter().any(|row| row.get(2))))
    }
}

fn parse_text_row(message: &SimpleQueryMessage) -> Option<Vec<String>> {
    let SimpleQueryMessage::Row(row) = message else { return None };
    Some((0..row.len()).map(|index| row.get(index).unwrap_or("").to_owned()).collect())
}

pub(super) fn parse_counter(row: &Row) -> Counter {
    Counter { value: row.get::<_, i64>(0) as usize, last_transaction: row.get(1) }
}

async fn run_with_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, ClientError> {
    let result = tokio::time::timeout(timeout, request).await.map_err(|error| ClientError::new("timeout", error))?;
    result.map_err(convert_error)
}

fn convert_error(error: tokio_postgres::Error) -> ClientError {
    match error.as_db_error() {
        Some(error) => ClientError::new(error.code().code(), error.message()),
        None => ClientError::new("connection", format!("{:#}", anyhow::Error::new(error))),
    }
}
