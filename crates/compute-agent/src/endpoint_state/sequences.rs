//! Reads the positions of a branch's sequences, and advances those of another branch to them.

use std::collections::HashMap;

use branchline_rpc::calls::endpoint_state::{DatabaseSequences, Sequence};
use branchline_types::{CatalogText, Result};
use futures::{StreamExt, TryStreamExt};
use tokio_postgres::Client;

use crate::admin::{AdminSessions, convert_sql_error, query_json};

const MAX_CONCURRENT_SESSIONS: usize = 3;
const DATABASES_QUERY: &str =
    "SELECT to_json(ARRAY(SELECT json_build_array(oid::int8, datname) FROM pg_database WHERE datallowconn))::text";
const SEQUENCES_QUERY: &str = "
    WITH definitions AS MATERIALIZED (
        SELECT oid::int8, hashtextextended(oid::regclass::text, 0) AS name_hash, relfilenode::int8 AS file_number,
            seqincrement > 0 AS is_ascending, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS limit
        FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence <> 't')
    SELECT to_json(ARRAY(SELECT to_json(sequences) FROM (
        SELECT * FROM definitions, pg_get_sequence_data(oid::regclass) WHERE last_value IS NOT NULL) sequences))::text";
/// Serializes repeated calls. A late one could otherwise set a position that clients have passed since it was read.
const LOCK_STATEMENT: &str = "SELECT pg_advisory_lock(hashtextextended('branchline sequences', 0))";

pub async fn read_sequences(admin: &AdminSessions, session: &Client) -> Result<Vec<DatabaseSequences>> {
    let databases: Vec<(u32, CatalogText)> = query_json(session, DATABASES_QUERY).await?;
    let read_database = |(oid, name): (u32, CatalogText)| async move {
        let sequences = match admin.open_unfenced_session_in(&name).await? {
            Some(session) => query_json(&session, SEQUENCES_QUERY).await?,
            None => Vec::new(),
        };
        Ok(DatabaseSequences { oid, name: name.decode_latin1(), sequences })
    };
    futures::stream::iter(databases).map(read_database).buffered(MAX_CONCURRENT_SESSIONS).try_collect().await
}

/// A database or a sequence corresponds to the one with its name, or else, as after a rename, with its OID.
pub async fn advance_sequences(admin: &AdminSessions, sources: &[DatabaseSequences]) -> Result<()> {
    let databases: Vec<(u32, CatalogText)> = query_json(&admin.open_unfenced_session().await?, DATABASES_QUERY).await?;
    for source in sources {
        let database = databases.iter().find(|(_, name)| name.decode_latin1() == source.name);
        if let Some((_, name)) = database.or_else(|| databases.iter().find(|(oid, _)| *oid == source.oid))
            && !source.sequences.is_empty()
            && let Some(session) = admin.open_unfenced_session_in(name).await?
        {
            apply_advances(&session, &source.sequences).await?;
        }
    }
    Ok(())
}

async fn apply_advances(session: &Client, sources: &[Sequence]) -> Result<()> {
    session.batch_execute(LOCK_STATEMENT).await.map_err(convert_sql_error)?;
    let statements = build_advances(query_json(session, SEQUENCES_QUERY).await?, sources);
    session.batch_execute(&statements.join(";")).await.map_err(convert_sql_error)
}

fn build_advances(mut targets: Vec<Sequence>, sources: &[Sequence]) -> Vec<String> {
    let indexes_by_name: HashMap<_, _> = targets.iter().map(|target| target.name_hash).zip(0..).collect();
    let indexes_by_oid: HashMap<_, usize> = targets.iter().map(|target| target.oid).zip(0..).collect();
    let build_advance = |source: &Sequence| {
        let target = &mut targets[*indexes_by_name.get(&source.name_hash).or(indexes_by_oid.get(&source.oid))?];
        let direction = if target.is_ascending { 1 } else { -1 };
        let get_progress = |&(value, is_called): &(i64, bool)| (direction * i128::from(value), is_called);
        let position = std::cmp::min_by_key((source.last_value, source.is_called), (target.limit, true), get_progress);
        if get_progress(&position) <= get_progress(&(target.last_value, target.is_called)) {
            return None;
        }
        (target.last_value, target.is_called) = position;
        Some(format!("SELECT setval({}, '{}', {})", target.oid, target.last_value, target.is_called))
    };
    sources.iter().filter_map(build_advance).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequence_moves_only_forward_and_stops_at_its_limit() {
        for (is_ascending, (last_value, is_called), expected) in [
            (true, (10, false), None),
            (true, (10, true), Some("'10', true")),
            (true, (9, true), None),
            (true, (50, false), Some("'50', false")),
            (true, (101, false), Some("'100', true")),
            (false, (11, true), None),
            (false, (i64::MIN, true), Some("'-100', true")),
        ] {
            let limit = if is_ascending { 100 } else { -100 };
            let target = Sequence { oid: 1, last_value: 10, is_ascending, limit, ..Default::default() };
            let expected = expected.map(|position| format!("SELECT setval(1, {position})"));
            assert_eq!(build_advances(vec![target], &[Sequence { last_value, is_called, ..target }]).pop(), expected);
        }
    }
}
