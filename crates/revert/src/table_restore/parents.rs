//! Joins the restored tables to their parents, without a scan.

use branchline_postgres_format::Oid;
use tokio_postgres::types::Type;

use super::plan::Table;
use crate::session::{Session, SqlResult};

pub const BOUNDS_CONSTRAINT: &str = "branchline_restore_bounds";
/// Without those that PostgreSQL derives for the partitions of a referenced table.
const LIST_PARENT_KEYS: &str = "SELECT json_build_array(oid::int8, format('ADD CONSTRAINT %I %s NOT VALID', conname, pg_get_constraintdef(oid)))::text
    FROM pg_constraint child WHERE conrelid = to_regclass($1) AND contype = 'f' AND conenforced
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = child.conparentid AND conrelid = child.conrelid)";
/// `pg_dump` lists these only for the parent `$1`, and the table `$2` cannot be attached without them.
const LIST_UNVALIDATED_CHECKS: &str =
    "SELECT to_json(format('ADD CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)))::text
    FROM pg_constraint parent WHERE conrelid = to_regclass($1) AND NOT convalidated AND CASE contype
        WHEN 'c' THEN conname NOT IN (SELECT conname FROM pg_constraint WHERE conrelid = $2::regclass)
        WHEN 'n' THEN (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (conrelid, conkey[1]))
            NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = $2::regclass AND attnotnull) END";
/// Returns the topmost of the key `$1` and its ancestors that was valid.
const INVALIDATE_KEY: &str = "WITH RECURSIVE lineage (oid, depth) AS (
        SELECT $1, 0 UNION ALL SELECT conparentid, depth + 1 FROM lineage JOIN pg_constraint USING (oid)
    ), invalidated AS (
        UPDATE pg_constraint SET convalidated = false FROM lineage WHERE pg_constraint.oid = lineage.oid AND convalidated RETURNING lineage.*
    ) SELECT oid::text FROM invalidated ORDER BY depth DESC LIMIT 1";

/// `ALTER TABLE ... INHERIT` leaves every column and constraint local, so the parent's `DROP COLUMN` would not remove it.
pub async fn restore_inheritance(session: &Session, table: &Table) -> SqlResult<()> {
    if table.parents.is_empty() {
        return Ok(());
    }
    for parent in &table.parents {
        session.execute_statements(&format!("ALTER TABLE {} INHERIT {parent}", table.staged_name)).await?;
    }
    for (statement, names) in [
        (
            "UPDATE pg_attribute SET attislocal = attinhcount = 0 WHERE attrelid = $1::regclass AND attname = ANY ($2)",
            &table.inherited_columns,
        ),
        (
            "UPDATE pg_constraint SET conislocal = coninhcount = 0 WHERE conrelid = $1::regclass AND conname = ANY ($2)",
            &table.inherited_constraints,
        ),
    ] {
        session.client.query_typed(statement, &[(&table.staged_name, Type::TEXT), (names, Type::TEXT_ARRAY)]).await?;
    }
    Ok(())
}

/// Sets `assignment` for the checks that satisfy `condition`, and makes all sessions load their tables' definitions again.
pub async fn update_checks(session: &Session, assignment: &str, condition: &str) -> SqlResult<Vec<Oid>> {
    let statement = format!(
        "WITH checks AS (UPDATE pg_constraint SET {assignment} WHERE contype = 'c' AND {condition} RETURNING oid, conrelid),
            invalidation AS (UPDATE pg_class SET relchecks = relchecks WHERE oid IN (SELECT conrelid FROM checks))
        SELECT oid::text FROM checks"
    );
    session.query_json(&statement, &[]).await
}

/// `ATTACH PARTITION` checks the bounds and the parent's foreign keys while it blocks writers, unless the table has those.
/// Returns the keys that are `NOT VALID` until their later validation. The rows were within the bounds at the target.
pub async fn prepare_attachment(session: &Session, table: &Table) -> SqlResult<Vec<Oid>> {
    let (name, mut keys) = (&table.staged_name, Vec::new());
    let Some(parent) = &table.other_partition_parent else { return Ok(keys) };
    if let Some(bounds) = &table.partition_bounds {
        let statement = format!("ALTER TABLE {name} ADD CONSTRAINT {BOUNDS_CONSTRAINT} CHECK ({bounds}) NOT VALID");
        session.execute_statements(&statement).await?;
        update_checks(session, "convalidated = true", &format!("conname = '{BOUNDS_CONSTRAINT}'")).await?;
    }
    for addition in
        session.query_json::<String>(LIST_UNVALIDATED_CHECKS, &[(parent, Type::TEXT), (name, Type::TEXT)]).await?
    {
        session.execute_statements(&format!("ALTER TABLE {name} {addition}")).await?;
    }
    for (key, addition) in session.query_json::<(Oid, String)>(LIST_PARENT_KEYS, &[(parent, Type::TEXT)]).await? {
        session.execute_statements(&format!("ALTER TABLE {name} {addition}")).await?;
        keys.extend(session.query_json::<Oid>(INVALIDATE_KEY, &[(&key, Type::OID)]).await?);
    }
    Ok(keys)
}
