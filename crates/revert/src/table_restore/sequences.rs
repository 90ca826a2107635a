//! Keeps sequences from issuing the values of restored rows again. No sequence ever moves backwards.

use std::collections::HashMap;

use branchline_postgres_format::Oid;
use serde::Deserialize;
use tokio_postgres::types::Type;

use super::plan::Table;
use crate::session::{Session, SqlResult};

/// The sequence `$1`, if it would still issue `$2`. Without `is_called`, `pg_sequence_last_value` is null, and `last_value` is next.
const LAGGING_SEQUENCE: &str = "pg_sequence WHERE seqrelid = $1
    AND coalesce(sign(seqincrement) * (pg_sequence_last_value(seqrelid)::numeric - $2) >= 0,
        (SELECT sign(seqincrement) * (last_value::numeric - $2) > 0 FROM pg_get_sequence_data(seqrelid))) IS NOT TRUE";

/// For a row of `pg_sequence`, the value that precedes the next one, or null if that is out of bounds. A sequence without
/// `is_called` has a position too: `RESTART WITH` and `setval(..., false)` often follow the values that it has issued.
pub const SEQUENCE_POSITION: &str = "(SELECT CASE WHEN is_called THEN last_value
    WHEN last_value::numeric - seqincrement BETWEEN seqmin AND seqmax THEN last_value - seqincrement END
    FROM pg_get_sequence_data(seqrelid))";

#[derive(Deserialize)]
pub struct Sequence {
    pub oid: Oid,
    pub name: String,
    /// As `history` lists it.
    listed_name: String,
    file: u32,
    /// The history has no position of an unlogged sequence.
    pub is_unlogged: bool,
    /// See `SEQUENCE_POSITION`.
    pub position: Option<i64>,
    /// False before its first use, and after a restart.
    is_called: bool,
    feeds_column: bool,
    /// Each returns the last value of a numeric column that it feeds, in the sequence's order.
    bound_queries: Vec<String>,
}

impl Sequence {
    pub async fn load_column_bounds(&self, session: &Session) -> SqlResult<Vec<i64>> {
        let mut bounds = Vec::new();
        for query in &self.bound_queries {
            bounds.extend(session.query_json::<i64>(query, &[]).await?);
        }
        Ok(bounds)
    }
}

/// Returns all sequences, each with its use by `tables`.
pub async fn load_sequences(session: &Session, tables: &[Table]) -> SqlResult<Vec<Sequence>> {
    let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
    let query = include_str!("sequences.sql").replace("{SEQUENCE_POSITION}", SEQUENCE_POSITION);
    session.query_json(&query, &[(&oids, Type::OID_ARRAY)]).await
}

/// Returns the sequences of `earlier` that a transaction has restarted, or moved backwards with `setval`. `after` follows its commit.
pub async fn list_reset_sequences<'a>(
    earlier: &'a [Sequence],
    after: &Session,
    rewinds: &[(String, i64)],
) -> SqlResult<Vec<&'a Sequence>> {
    let later_files =
        HashMap::<_, _>::from_iter(load_sequences(after, &[]).await?.iter().map(|later| (later.oid, later.file)));
    let is_reset = |sequence: &&Sequence| {
        later_files.get(&sequence.oid).is_some_and(|file| *file != sequence.file)
            || rewinds.iter().any(|(name, _)| *name == sequence.listed_name)
    };
    Ok(earlier.iter().filter(is_reset).collect())
}

/// Tells whether the sequence has no value after `value`.
pub async fn reaches_limit(session: &Session, sequence: Oid, value: i64) -> SqlResult<bool> {
    let query = "SELECT (CASE WHEN seqincrement > 0 THEN $2 > seqmax OR $2 = seqmax AND NOT seqcycle
        ELSE $2 < seqmin OR $2 = seqmin AND NOT seqcycle END)::text FROM pg_sequence WHERE seqrelid = $1";
    Ok(session.query_json(query, &[(&sequence, Type::OID), (&value, Type::INT8)]).await?[0])
}

async fn is_lagging(session: &Session, sequence: Oid, value: i64) -> SqlResult<bool> {
    let query = format!("SELECT EXISTS (SELECT FROM {LAGGING_SEQUENCE})::text");
    Ok(session.query_json(&query, &[(&sequence, Type::OID), (&value, Type::INT8)]).await?[0])
}

/// Stops at the sequence's bounds. No other transaction may be able to call `nextval`.
pub async fn advance_sequence(session: &Session, sequence: Oid, value: i64) -> SqlResult<()> {
    let statement = format!("SELECT setval(seqrelid, least(greatest($2, seqmin), seqmax)) FROM {LAGGING_SEQUENCE}");
    Ok(session.client.query_typed(&statement, &[(&sequence, Type::OID), (&value, Type::INT8)]).await.map(drop)?)
}

/// The values after which sequences must continue once truncated rows are back.
#[derive(Default)]
pub struct Advances {
    values: Vec<(Oid, i64)>,
    pub warnings: Vec<String>,
}

impl Advances {
    /// Covers what the truncating transaction has reset, and each sequence of `tables` that another one has reset.
    pub async fn load(
        [before, after, target]: [&Session; 3],
        tables: &[Table],
        rewinds: &[(String, i64)],
    ) -> SqlResult<Self> {
        let (sequences, mut advances) = (load_sequences(before, tables).await?, Self::default());
        let reset_sequences = list_reset_sequences(&sequences, after, rewinds).await?;
        for sequence @ Sequence { oid, name, position, .. } in &sequences {
            let is_reset = reset_sequences.iter().any(|other| other.oid == *oid);
            if !is_reset && !sequence.feeds_column {
                continue;
            }
            // `setval` is not transactional, so `before` already has its result.
            let own_rewinds = rewinds.iter().filter(|(name, _)| *name == sequence.listed_name);
            let mut values = Vec::from_iter(own_rewinds.map(|(_, value)| *value));
            let has_issued_position = sequence.is_called || !values.is_empty();
            values.extend(*position);
            if sequence.is_unlogged || !has_issued_position {
                values.extend(sequence.load_column_bounds(before).await?);
            }
            if is_reset && sequence.is_unlogged && sequence.bound_queries.is_empty() {
                advances.warnings.push(format!("The history has no position of the unlogged sequence {name}."));
            }
            for value in values {
                if !is_lagging(target, *oid, value).await? {
                    continue;
                }
                // The WAL's position is ahead of the issued values, so an intact sequence can lag behind it too.
                let mut issues_row_value = is_reset || sequence.bound_queries.is_empty();
                if !issues_row_value {
                    for bound in sequence.load_column_bounds(before).await? {
                        issues_row_value |= is_lagging(target, *oid, bound).await?;
                    }
                }
                advances.values.extend(issues_row_value.then_some((*oid, value)));
            }
        }
        Ok(advances)
    }

    /// Tells whether one of the sequences has issued a value since its reset.
    pub async fn has_issued_value(&self, target: &Session) -> SqlResult<bool> {
        let oids = Vec::from_iter(self.values.iter().map(|(oid, _)| *oid));
        let query =
            "SELECT (count(pg_sequence_last_value(seqrelid)) > 0)::text FROM pg_sequence WHERE seqrelid = ANY ($1)";
        Ok(target.query_json(query, &[(&oids, Type::OID_ARRAY)]).await?[0])
    }

    /// `target` has an open transaction. `ALTER SEQUENCE` blocks `nextval` until the commit, and makes the change transactional.
    pub async fn advance_sequences(&self, target: &Session) -> SqlResult<()> {
        let query = format!(
            "SELECT to_json(format('ALTER SEQUENCE %s INCREMENT %s', seqrelid::regclass, seqincrement))::text FROM {LAGGING_SEQUENCE}"
        );
        for (sequence, value) in &self.values {
            for lock in target.query_json::<String>(&query, &[(sequence, Type::OID), (value, Type::INT8)]).await? {
                target.execute_statements(&lock).await?;
                advance_sequence(target, *sequence, *value).await?;
            }
        }
        Ok(())
    }
}
