//! Inserts the rows of truncated tables again, beside those that were inserted since.

use branchline_postgres_format::Oid;
use branchline_types::Error;
use serde_json::Value;
use tokio_postgres::types::Type;

use super::copy::{copy_range, verify_generated_columns};
use super::plan::Table;
use crate::session::{Session, SqlResult};

const NEXT_STEP: &str = "`branchline table restore --as` restores the earlier rows as another table";

/// The name, the file and the columns of each table. Another file means that it may have been truncated again.
const LIST_LAYOUTS: &str = "SELECT json_build_array(oid::regclass, relfilenode, ARRAY(
        SELECT (attnum, attname, atttypid, atttypmod, attgenerated) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum
    ))::text FROM pg_class c WHERE oid = ANY ($1) ORDER BY oid";
/// The statements that disable and enable each of the users' insert triggers. Those of constraints stay in force.
const LIST_TRIGGER_SWITCHES: &str = "SELECT json_build_array(
        format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', tgrelid::regclass, tgname),
        format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', tgrelid::regclass, CASE tgenabled WHEN 'A' THEN 'ALWAYS' END, tgname)
    )::text FROM pg_trigger WHERE tgrelid = ANY ($1) AND NOT tgisinternal AND tgtype & 4 <> 0 AND tgenabled IN ('O', 'A')";
/// A transaction and its open subtransactions lock their XIDs.
const IS_OWN_ROW: &str = "xmin = ANY (ARRAY(SELECT transactionid FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'transactionid'))";
const LIST_SEQUENCES: &str = "SELECT json_build_array(oid::int8, relfilenode::int8, pg_sequence_last_value(oid))::text
    FROM pg_class WHERE relkind = 'S' AND relpersistence = 'p'";
/// `ALTER SEQUENCE` blocks `nextval` until the commit, and makes the change transactional.
const BUILD_SEQUENCE_LOCK: &str =
    "SELECT to_json(format('ALTER SEQUENCE %s INCREMENT %s', seqrelid::regclass, seqincrement))::text
    FROM pg_sequence WHERE seqrelid = $1";
const ADVANCE_SEQUENCE: &str = "SELECT setval(seqrelid, $2) FROM pg_sequence
    WHERE seqrelid = $1 AND ((pg_sequence_last_value($1) > $2) = (seqincrement > 0)) IS NOT TRUE";

/// `RESTART IDENTITY` gives a sequence a new file. It would issue the restored rows' values again.
pub async fn advance_restarted_sequences(before: &Session, after: &Session, target: &Session) -> SqlResult<()> {
    let list_sequences =
        async |session: &Session| session.query_json::<(Oid, u32, Option<i64>)>(LIST_SEQUENCES, &[]).await;
    let later_sequences = list_sequences(after).await?;
    for (sequence, file, position) in list_sequences(before).await? {
        if position.is_some() && later_sequences.iter().any(|later| later.0 == sequence && later.1 != file) {
            let lock: Vec<String> = target.query_json(BUILD_SEQUENCE_LOCK, &[(&sequence, Type::OID)]).await?;
            target.execute_statements(&lock.concat()).await?;
            target.client.query_typed(ADVANCE_SEQUENCE, &[(&sequence, Type::OID), (&position, Type::INT8)]).await?;
        }
    }
    Ok(())
}

/// `target` has an open transaction.
pub async fn lock_unchanged_tables(after: &Session, target: &Session, tables: &[Table]) -> SqlResult<()> {
    let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
    let list_layouts =
        async |session: &Session| session.query_json::<Value>(LIST_LAYOUTS, &[(&oids, Type::OID_ARRAY)]).await;
    let require_same_layouts = async || match list_layouts(after).await? == list_layouts(target).await? {
        true => SqlResult::Ok(()),
        false => Err(Error::refused(format!(
            "a table was dropped, renamed, rewritten or truncated since, or its columns have changed; {NEXT_STEP}"
        ))
        .into()),
    };
    require_same_layouts().await?;
    for table in tables {
        target.execute_statements(&format!("LOCK ONLY {} IN ROW EXCLUSIVE MODE", table.final_name)).await?;
    }
    require_same_layouts().await
}

/// `target` has locked the tables. Returns each table's number of rows.
pub async fn insert_truncated_rows(
    before: &Session,
    after: &Session,
    target: &Session,
    tables: &[Table],
) -> SqlResult<Vec<u64>> {
    let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
    let switches: Vec<(String, String)> = target.query_json(LIST_TRIGGER_SWITCHES, &[(&oids, Type::OID_ARRAY)]).await?;
    let (disabling, enabling): (Vec<_>, Vec<_>) = switches.into_iter().unzip();
    target.execute_statements(&disabling.join(";")).await?;
    let mut row_counts = vec![0; tables.len()];
    for index in sort_by_references(target, &oids).await? {
        let table = &tables[index];
        target.execute_statements("SET session_replication_role = origin; SET CONSTRAINTS ALL DEFERRED").await?;
        row_counts[index] = copy_range(before, target, table, &table.final_name, 0..table.block_count).await?;
        verify_generated_columns(before, target, table, &format!("{} WHERE {IS_OWN_ROW}", table.final_name)).await?;
    }
    target.execute_statements("SET CONSTRAINTS ALL IMMEDIATE").await?;
    target.execute_statements(&enabling.join(";")).await?;
    advance_restarted_sequences(before, after, target).await?;
    Ok(row_counts)
}

/// Returns the indexes of `tables`, each after those that it refers to, as far as no cycle prevents that.
async fn sort_by_references(session: &Session, tables: &[Oid]) -> SqlResult<Vec<usize>> {
    let query = "WITH lineage AS (SELECT position - 1 AS position, ancestor FROM unnest($1) WITH ORDINALITY tables (oid, position),
            LATERAL (SELECT oid UNION SELECT relid FROM pg_partition_ancestors(oid)) ancestors (ancestor))
        SELECT json_build_array(child.position, parent.position)::text FROM pg_constraint, lineage child, lineage parent
        WHERE (conrelid, confrelid) = (child.ancestor, parent.ancestor) AND NOT condeferrable AND child.position <> parent.position";
    let mut references: Vec<(usize, usize)> = session.query_json(query, &[(&tables, Type::OID_ARRAY)]).await?;
    let (mut remaining, mut order) = (Vec::from_iter(0..tables.len()), Vec::new());
    while !remaining.is_empty() {
        let position = remaining.iter().position(|index| references.iter().all(|(child, _)| child != index));
        let index = remaining.remove(position.unwrap_or(0));
        references.retain(|&(_, parent)| parent != index);
        order.push(index);
    }
    Ok(order)
}
