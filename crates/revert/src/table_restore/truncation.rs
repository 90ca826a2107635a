//! Inserts the rows of truncated tables again, beside those that were inserted since.

use branchline_postgres_format::Oid;
use branchline_types::Error;
use serde_json::Value;
use tokio_postgres::types::Type;

use super::comparison::TypeDefinitions;
use super::copy::{copy_range, verify_generated_columns};
use super::plan::Table;
use crate::session::{Session, SqlResult};

const NEXT_STEP: &str = "`branchline table restore --as` restores the earlier rows as another table";

/// The name, the root, the file and the columns of each table. Another file means that it may have been truncated again.
const LIST_LAYOUTS: &str = "SELECT json_build_array(oid::regclass, pg_partition_root(oid)::oid, relfilenode, ARRAY(
        SELECT (attnum, attname, atttypid, atttypmod, attgenerated) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum
    ))::text FROM pg_class c WHERE oid = ANY ($1) ORDER BY oid";
/// The table, and the statements that disable and enable each of the users' insert triggers. Those of constraints stay in force.
const LIST_TRIGGER_SWITCHES: &str = "SELECT json_build_array(tgrelid::regclass,
        format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', tgrelid::regclass, tgname),
        format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', tgrelid::regclass, CASE tgenabled WHEN 'A' THEN 'ALWAYS' END, tgname)
    )::text FROM pg_trigger WHERE tgrelid = ANY ($1) AND NOT tgisinternal AND tgtype & 4 <> 0 AND tgenabled IN ('O', 'A')";
/// A transaction and its open subtransactions lock their XIDs.
const IS_OWN_ROW: &str = "xmin = ANY (ARRAY(SELECT transactionid FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'transactionid'))";

/// The tables as the truncation left them.
pub struct Layouts<'a> {
    tables: &'a [Table],
    layouts: Vec<Value>,
    types: TypeDefinitions,
}

async fn list_layouts(session: &Session, tables: &[Table]) -> SqlResult<Vec<Value>> {
    let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
    session.query_json(LIST_LAYOUTS, &[(&oids, Type::OID_ARRAY)]).await
}

impl<'a> Layouts<'a> {
    pub async fn load(after: &Session, tables: &'a [Table]) -> SqlResult<Self> {
        let types =
            TypeDefinitions::load(after, &Vec::from_iter(tables.iter().map(|table| &table.final_name)), true).await?;
        Ok(Self { tables, layouts: list_layouts(after, tables).await?, types })
    }

    pub async fn require_unchanged(&self, target: &Session) -> SqlResult<()> {
        if list_layouts(target, self.tables).await? != self.layouts {
            return Err(Error::refused(format!(
                "a table was dropped, renamed, attached, detached, rewritten or truncated since, or its columns have changed; {NEXT_STEP}"
            ))
            .into());
        }
        let names = Vec::from_iter(self.tables.iter().map(|table| &table.final_name));
        let Some(name) = self.types.find_changed_type(target, &names).await? else { return Ok(()) };
        let problem = format!("type {name} has another definition than at the truncation, so values would change");
        Err(Error::refused(format!("{problem}; copy the rows from a restored branch")).into())
    }

    /// `target` has an open transaction.
    pub async fn lock_unchanged_tables(&self, target: &Session, timeout_millis: u32) -> SqlResult<()> {
        self.require_unchanged(target).await?;
        let locks = Vec::from_iter(self.tables.iter().map(|table| (&*table.final_name, "ROW EXCLUSIVE")));
        target.lock_tables(&locks, timeout_millis).await?;
        self.require_unchanged(target).await
    }
}

/// `target` has locked the tables. Returns each table's number of rows.
pub async fn insert_truncated_rows(
    before: &Session,
    target: &Session,
    tables: &[Table],
    timeout_millis: u32,
) -> SqlResult<Vec<u64>> {
    let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
    let switches: Vec<(String, String, String)> =
        target.query_json(LIST_TRIGGER_SWITCHES, &[(&oids, Type::OID_ARRAY)]).await?;
    let locks = Vec::from_iter(switches.iter().map(|(name, ..)| (&**name, "SHARE ROW EXCLUSIVE")));
    target.lock_tables(&locks, timeout_millis).await?;
    let (disabling, enabling): (Vec<_>, Vec<_>) =
        switches.into_iter().map(|(_, disabling, enabling)| (disabling, enabling)).unzip();
    // No writer queues behind a wait for a row.
    target.execute_statements(&format!("{}; SET LOCAL lock_timeout = 0", disabling.join(";"))).await?;
    // An ordinary owner's `COPY` cannot leave a deferred check behind, so only a cycle defers them.
    let (order, timing) = match sort_by_references(target, &oids, true).await? {
        (order, false) => (order, "IMMEDIATE"),
        (_, true) => (sort_by_references(target, &oids, false).await?.0, "DEFERRED"),
    };
    let mut row_counts = vec![0; tables.len()];
    for index in order {
        let table = &tables[index];
        target
            .execute_statements(&format!("SET session_replication_role = origin; SET CONSTRAINTS ALL {timing}"))
            .await?;
        row_counts[index] = copy_range(before, target, table, &table.final_name, 0..table.block_count).await?;
        verify_generated_columns(before, target, table, &format!("{} WHERE {IS_OWN_ROW}", table.final_name)).await?;
    }
    target.execute_statements("SET CONSTRAINTS ALL IMMEDIATE").await?;
    target.execute_statements(&format!("SET LOCAL lock_timeout = {timeout_millis}; {}", enabling.join(";"))).await?;
    Ok(row_counts)
}

/// Returns the indexes of `tables`, each after those that it refers to, and whether a cycle has prevented that.
async fn sort_by_references(
    session: &Session,
    tables: &[Oid],
    includes_deferrable: bool,
) -> SqlResult<(Vec<usize>, bool)> {
    let query = "WITH lineage AS (SELECT position - 1 AS position, ancestor FROM unnest($1) WITH ORDINALITY tables (oid, position),
            LATERAL (SELECT oid UNION SELECT relid FROM pg_partition_ancestors(oid)) ancestors (ancestor))
        SELECT json_build_array(child.position, parent.position)::text FROM pg_constraint, lineage child, lineage parent
        WHERE (conrelid, confrelid) = (child.ancestor, parent.ancestor) AND ($2 OR NOT condeferrable) AND child.position <> parent.position";
    let mut references: Vec<(usize, usize)> =
        session.query_json(query, &[(&tables, Type::OID_ARRAY), (&includes_deferrable, Type::BOOL)]).await?;
    let (mut remaining, mut order, mut has_cycle) = (Vec::from_iter(0..tables.len()), Vec::new(), false);
    while !remaining.is_empty() {
        let position = remaining.iter().position(|index| references.iter().all(|(child, _)| child != index));
        has_cycle |= position.is_none();
        let index = remaining.remove(position.unwrap_or(0));
        references.retain(|&(_, parent)| parent != index);
        order.push(index);
    }
    Ok((order, has_cycle))
}

/// Returns a warning for each publication that sends the rows of `tables` again, although it did not send their truncation.
/// One that publishes through a root sends only that root's own truncation, which `listed_names` then has.
pub async fn list_unsent_truncations(
    later: &Session,
    tables: &[Oid],
    listed_names: &[String],
) -> SqlResult<Vec<String>> {
    let query = "SELECT to_json(format('Publication %I did not send the truncation of %s, so its subscribers still have the rows \
            that the reversal sends. Delete those there, or they are duplicated or stop the subscription.',
            pubname, string_agg(leaf::regclass::text, ', ' ORDER BY leaf)))::text
        FROM pg_publication, pg_get_publication_tables(pubname) published, unnest($1) leaf, pg_class c, pg_namespace n
        WHERE pubinsert AND (c.oid, n.oid) = (published.relid, relnamespace)
            AND (c.oid = leaf OR c.oid IN (SELECT pg_partition_ancestors(leaf)))
            AND NOT (pubtruncate AND (c.oid = leaf OR nspname || '.' || relname = ANY ($2)))
        GROUP BY pubname ORDER BY pubname";
    later.query_json(query, &[(&tables, Type::OID_ARRAY), (&listed_names, Type::TEXT_ARRAY)]).await
}
