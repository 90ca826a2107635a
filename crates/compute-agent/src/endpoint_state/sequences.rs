//! Reads the positions of a branch's sequences, and advances them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use branchline_rpc::calls::endpoint_state::{DatabaseSequences, Sequence, SequenceAdvance, SequenceReadMode};
use branchline_types::{CatalogText, Error, Result};
use futures::{StreamExt, TryStreamExt};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::admin::{AdminSessions, convert_sql_error, query_json};

const MAX_CONCURRENT_SESSIONS: usize = 3;
/// A transaction keeps a lock on each sequence that it has advanced, and the lock table is limited.
const ADVANCES_PER_TRANSACTION: usize = 250;
/// A closed `template0` has no sequences, and a session there would delay `CREATE DATABASE`.
const DATABASES_QUERY: &str = "SELECT to_json(ARRAY(SELECT json_build_array(oid::int8, datname) FROM pg_database WHERE datallowconn OR oid <> 4))";
/// Such a lock, which `ALTER DATABASE ... RENAME` takes, blocks every login to its database. A running statement is
/// omitted, because `DROP DATABASE` releases its lock without any action by its client.
const DATABASE_LOCKS_QUERY: &str = "SELECT to_json(ARRAY(
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted), held AS (
        SELECT * FROM locks WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND mode = 'AccessExclusiveLock')
    SELECT json_build_array(held.objid::int8, format('prepared transaction %L in database %I', gid, prepared.database))
    FROM pg_prepared_xacts prepared JOIN locks own ON own.transactionid = transaction JOIN held USING (virtualtransaction)
    WHERE held.pid IS NULL
    UNION ALL
    SELECT json_build_array(objid::int8, format('open transaction of backend %s', pid))
    FROM held JOIN pg_stat_activity USING (pid) WHERE state = 'idle in transaction'))";
const FUNCTION_USES_QUERY: &str = include_str!("function_uses.sql");
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOCK_CONDITION: &str = "oid IN (SELECT relation FROM pg_locks
    WHERE locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock'))";
/// Clients of the branch can take values meanwhile, so each row reads the position again just before it changes it.
const ADVANCE_STATEMENT: &str = "
    SELECT count(setval(oid, advance.last_value, advance.is_called))
    FROM json_to_recordset($1::json) AS advance (oid oid, last_value int8, is_called bool, is_ascending bool, cycles_from int8),
        pg_get_sequence_data(oid) AS actual
    WHERE CASE WHEN cycles_from IS NOT NULL THEN actual.last_value = cycles_from
        WHEN is_ascending THEN (actual.last_value, actual.is_called) < (advance.last_value, advance.is_called)
        ELSE (advance.last_value, actual.is_called) < (actual.last_value, advance.is_called) END";

/// Hashes the `name` of the columns that use the sequence `seqrelid` in their defaults, or own it by a dependency that meets
/// `ownership_condition`. `OFFSET 0` keeps each step an index look-up, because a join could take quadratic time with
/// outdated statistics.
fn build_column_hashes_query((name, ownership_condition): (&str, &str)) -> String {
    format!(
        "SELECT hashtextextended({name}, 0)
        FROM (
            SELECT refobjid, refobjsubid FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND (refclassid = classid AND {ownership_condition}) IS TRUE
            UNION
            SELECT adrelid, adnum FROM pg_depend, LATERAL (SELECT adrelid, adnum FROM pg_attrdef WHERE oid = objid OFFSET 0)
            WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid AND (classid = 'pg_attrdef'::regclass) IS TRUE
        ), LATERAL (SELECT attrelid, attname FROM pg_attribute WHERE attrelid = refobjid AND attnum = refobjsubid OFFSET 0)"
    )
}

fn build_sequences_query(mode: SequenceReadMode) -> String {
    let persistences = if mode == SequenceReadMode::UnloggedOnly { "'u'" } else { "'u', 'p'" };
    let lock_condition = if mode == SequenceReadMode::SkipLocked { LOCK_CONDITION } else { "false" };
    let (column, table) = ("format('%s.%I', attrelid::regclass, attname)", "attrelid::regclass::text");
    let [columns_query, default_columns_query, default_tables_query] =
        [(column, "true"), (column, "deptype = 'i'"), (table, "deptype = 'i'")].map(build_column_hashes_query);
    format!(
        "WITH definitions AS MATERIALIZED (
            SELECT oid::int8, oid::regclass::text AS name, hashtextextended(oid::regclass::text, 0) AS name_hash,
                ARRAY({columns_query}) AS column_hashes, ARRAY({default_columns_query}) AS default_column_hashes, seqstart AS start_value,
                seqincrement AS increment, seqmin AS min_value, seqmax AS max_value, seqcycle AS is_cyclic,
                relpersistence = 'u' AS is_unlogged,
                ARRAY({default_tables_query}) AS default_table_hashes, {lock_condition} AS is_locked
            FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence IN ({persistences}))
        SELECT to_json(ARRAY(SELECT to_json(sequences) FROM (
            SELECT definitions.*, coalesce(last_value, 0) AS last_value, is_called IS TRUE AS is_called
            FROM definitions LEFT JOIN pg_get_sequence_data(CASE WHEN NOT is_locked THEN oid::regclass END) ON true
            WHERE last_value IS NOT NULL OR is_locked) sequences))"
    )
}

async fn query_sequences(session: &Client, query: &str) -> Result<Vec<Sequence>> {
    let start_time = Instant::now();
    loop {
        let sequences: Vec<Sequence> = query_json(session, query).await?;
        if start_time.elapsed() > LOCK_TIMEOUT || !sequences.iter().any(|sequence| sequence.is_locked) {
            return add_function_hashes(session, sequences).await;
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
}

/// A join in SQL could take quadratic time with outdated statistics.
async fn add_function_hashes(session: &Client, mut sequences: Vec<Sequence>) -> Result<Vec<Sequence>> {
    if sequences.is_empty() {
        return Ok(sequences);
    }
    let mut hashes = BTreeMap::<u32, Vec<i64>>::new();
    for (oid, hash) in query_json::<Vec<(u32, i64)>>(session, FUNCTION_USES_QUERY).await? {
        hashes.entry(oid).or_default().push(hash);
    }
    for sequence in &mut sequences {
        sequence.function_hashes = hashes.remove(&sequence.oid).unwrap_or_default();
    }
    Ok(sequences)
}

/// Returns the transaction of each database that stays locked for `LOCK_TIMEOUT`.
async fn query_database_locks(session: &Client) -> Result<Vec<(u32, CatalogText)>> {
    let start_time = Instant::now();
    loop {
        let locks: Vec<_> = query_json(session, DATABASE_LOCKS_QUERY).await?;
        if locks.is_empty() || start_time.elapsed() > LOCK_TIMEOUT {
            return Ok(locks);
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
}

pub async fn read_sequences(
    admin: &AdminSessions,
    session: &Client,
    mode: SequenceReadMode,
) -> Result<Vec<DatabaseSequences>> {
    let query = &build_sequences_query(mode);
    let database_locks = &BTreeMap::from_iter(match mode {
        SequenceReadMode::SkipLocked => query_database_locks(session).await?,
        _ => Vec::new(),
    });
    let databases: Vec<(u32, CatalogText)> = query_json(session, DATABASES_QUERY).await?;
    let read_database = |(oid, name): (u32, CatalogText)| async move {
        if let locking_transaction @ Some(_) = database_locks.get(&oid).cloned() {
            return Ok(DatabaseSequences { oid, name, locking_transaction, ..Default::default() });
        }
        let sequences = match admin.open_unfenced_session_in(&name).await? {
            Some(session) => Some(query_sequences(&session, query).await?),
            None => None,
        };
        Ok::<_, Error>(DatabaseSequences {
            oid,
            name,
            is_invalid: sequences.is_none(),
            sequences: sequences.unwrap_or_default(),
            locking_transaction: None,
        })
    };
    let reads = futures::stream::iter(databases).map(read_database).buffered(MAX_CONCURRENT_SESSIONS);
    let mut states: Vec<_> = reads.try_collect().await?;
    // A session selects its database by name, so a result counts only if that name has kept its OID.
    let names = BTreeMap::from_iter(query_json::<Vec<(u32, CatalogText)>>(session, DATABASES_QUERY).await?);
    states.retain(|state| names.contains_key(&state.oid));
    match states.iter().find(|state| names[&state.oid] != state.name) {
        Some(state) => {
            Err(Error::unavailable(format!("database {} was renamed while its sequences were read", state.name)))
        }
        None => Ok(states),
    }
}

pub async fn advance_sequences(admin: &AdminSessions, advances: &BTreeMap<u32, Vec<SequenceAdvance>>) -> Result<()> {
    let databases: Vec<(u32, CatalogText)> = query_json(&admin.open_unfenced_session().await?, DATABASES_QUERY).await?;
    for (oid, name) in databases {
        let Some(advances) = advances.get(&oid) else { continue };
        let session = admin.open_unfenced_session_in(&name).await?;
        let session = session.ok_or_else(|| Error::unavailable(format!("database {name} was renamed or dropped")))?;
        for advances in advances.chunks(ADVANCES_PER_TRANSACTION) {
            let rows = serde_json::to_string(advances).map_err(Error::internal)?;
            session.query_typed(ADVANCE_STATEMENT, &[(&rows, Type::TEXT)]).await.map_err(convert_sql_error)?;
        }
    }
    Ok(())
}
