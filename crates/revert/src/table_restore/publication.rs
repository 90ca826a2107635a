//! The DDL transactions on the branch's own server.

use std::collections::HashSet;
use std::time::Duration;

use branchline_types::Error;
use serde::{Deserialize, Serialize};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;

use super::archive::Entry;
use super::plan::{Plan, Table};
use crate::session::{Session, SqlError, SqlResult};

/// Other writers queue behind a lock request for this long. It is below their default `deadlock_timeout`.
const MAX_LOCK_TIMEOUT: Duration = Duration::from_millis(400);
/// Something that an optional object needs is absent, or the object exists again.
const OMISSION_CODES: [SqlState; 8] = [
    SqlState::DUPLICATE_FUNCTION,
    SqlState::DUPLICATE_OBJECT,
    SqlState::DUPLICATE_TABLE,
    SqlState::INVALID_SCHEMA_NAME,
    SqlState::UNDEFINED_COLUMN,
    SqlState::UNDEFINED_FUNCTION,
    SqlState::UNDEFINED_OBJECT,
    SqlState::UNDEFINED_TABLE,
];
/// The superuser's default privileges would add grants to the new objects. No other transaction sees these changes.
const HIDE_DEFAULT_PRIVILEGES: &str =
    "UPDATE pg_default_acl SET defaclrole = 0 WHERE defaclrole = quote_ident(user)::regrole";
const RESTORE_DEFAULT_PRIVILEGES: &str =
    "UPDATE pg_default_acl SET defaclrole = quote_ident(user)::regrole WHERE defaclrole = 0";
/// An open subtransaction holds the lock on its XID, and a released one does not.
const LIST_NEW_FOREIGN_KEYS: &str = "SELECT oid::text FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
    AND xmin IN (SELECT transactionid FROM pg_locks WHERE pid = pg_backend_pid())";

/// The result of a restore. It commits with the rows, as the comment of the first table's row type, which `pg_dump` omits.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Marker {
    /// Identifies the request.
    pub branchline_restore: String,
    pub xid: u64,
    /// In the order of the plan's tables.
    pub row_counts: Vec<u64>,
    pub warnings: Vec<String>,
    /// The foreign keys that were added as `NOT VALID`.
    pub foreign_keys: Vec<u32>,
    /// The materialized views that were created without their rows, by their original OIDs.
    pub views: Vec<u32>,
    /// The truncation is reverted row by row, so only the WAL tells which rows are back.
    pub has_row_markers: bool,
}

impl Marker {
    pub async fn find(session: &Session, table_name: &str, request: &str) -> SqlResult<Option<Self>> {
        let query = "SELECT obj_description(reltype, 'pg_type') FROM pg_class WHERE oid = to_regclass($1)";
        let row = session.client.query_typed_opt(query, &[(&table_name, Type::TEXT)]).await?;
        let marker = row.and_then(|row| serde_json::from_str::<Self>(row.get::<_, Option<&str>>(0)?).ok());
        Ok(marker.filter(|marker| marker.branchline_restore == request))
    }

    pub async fn save(mut self, session: &Session, table_name: &str) -> SqlResult<Self> {
        self.xid = session.query_json("SELECT pg_current_xact_id()::text", &[]).await?[0];
        let text = serde_json::to_string(&self).map_err(Error::internal)?.replace('\'', "''");
        session.execute_statements(&format!("COMMENT ON TYPE {table_name} IS '{text}'")).await?;
        Ok(self)
    }
}

/// Runs `steps` in a transaction that ends with `ending`, and repeats it until it gets its locks in time.
pub async fn run_transaction<T>(
    session: &Session,
    ending: &str,
    steps: impl AsyncFn() -> SqlResult<T>,
) -> SqlResult<T> {
    let mut timeout = MAX_LOCK_TIMEOUT / 8;
    loop {
        // Autovacuum gives way only after `deadlock_timeout`.
        let settings = format!("SET LOCAL lock_timeout = {}; SET LOCAL deadlock_timeout = 10", timeout.as_millis());
        let attempt = async {
            session.execute_statements(&format!("BEGIN; {settings}; {HIDE_DEFAULT_PRIVILEGES}")).await?;
            let value = steps().await?;
            session.execute_statements(&format!("{RESTORE_DEFAULT_PRIVILEGES}; {ending}")).await.map(|()| value)
        };
        let error = match attempt.await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        session.execute_statements("ROLLBACK").await?;
        if !matches!(error, SqlError::Contention) {
            return Err(error);
        }
        tokio::time::sleep(timeout).await;
        timeout = MAX_LOCK_TIMEOUT.min(2 * timeout);
    }
}

/// Logical decoding omits a table with `relrewrite`. A subscriber would stop at a row of a schema that it lacks.
async fn set_rewrite_flag(session: &Session, plan: &Plan, is_set: bool) -> SqlResult<()> {
    let names = Vec::from_iter(plan.tables.iter().map(|table| &table.staged_name));
    let statement = "UPDATE pg_class SET relrewrite = CASE WHEN $2 THEN oid ELSE 0 END
        WHERE oid IN (SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE oid = ANY ($1::regclass[]))";
    Ok(session.client.query_typed(statement, &[(&names, Type::TEXT_ARRAY), (&is_set, Type::BOOL)]).await.map(drop)?)
}

pub async fn create_tables(session: &Session, plan: &Plan) -> SqlResult<()> {
    for schema in HashSet::<_>::from_iter(plan.tables.iter().map(|table| &table.staging_schema)) {
        // PostgreSQL checks foreign keys as the tables' owners. Other roles get their privileges only with the publication.
        session
            .execute_statements(&format!("CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC"))
            .await?;
    }
    for entry in &plan.creation {
        session.execute_statements(&entry.build_statements()).await?;
    }
    set_rewrite_flag(session, plan, true).await
}

/// `ALTER TABLE ... INHERIT` leaves every column and constraint local, so the parent's `DROP COLUMN` would not remove it.
async fn restore_inheritance(session: &Session, table: &Table) -> SqlResult<()> {
    for parent in &table.other_parents {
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

/// Returns why an optional object is omitted. Otherwise the savepoint `entry` stays open.
async fn try_create_object(
    session: &Session,
    plan: &Plan,
    entry: &Entry,
    statements: &str,
) -> SqlResult<Option<String>> {
    let Err(error) = session.client.batch_execute(&format!("SAVEPOINT entry; {statements}")).await else {
        return Ok(None);
    };
    // Without its privileges a function is public, and without its rule a view is `pg_dump`'s placeholder.
    let completes_object = entry.has_kind(&["ACL"]) || entry.object.tag.ends_with(" _RETURN");
    match error.as_db_error() {
        Some(cause) if plan.is_optional(entry) && !completes_object && OMISSION_CODES.contains(cause.code()) => {
            session.execute_statements("ROLLBACK TO entry; RELEASE entry").await?;
            Ok(Some(plan.replace_staging_schemas(cause.message())))
        }
        _ => Err(error.into()),
    }
}

/// Adds the tables' remaining objects, and gives the tables their names. It scans no table to check a new foreign key.
pub async fn publish_tables(session: &Session, plan: &Plan) -> SqlResult<Marker> {
    let (mut marker, mut omitted_ids) = (Marker::default(), HashSet::new());
    set_rewrite_flag(session, plan, false).await?;
    session.execute_statements(&plan.sequence_positions.join(";")).await?;
    for entry in &plan.publication {
        let mut statements = entry.build_statements();
        let definition = statements.trim_end().trim_end_matches(';');
        let needs_validation = entry.has_kind(&["FK CONSTRAINT"])
            && !definition.ends_with(" NOT VALID")
            && !definition.ends_with(" NOT ENFORCED");
        if needs_validation {
            statements = format!("{definition} NOT VALID");
        }
        let lacks_dependency = entry.dependencies.iter().any(|id| omitted_ids.contains(id));
        if lacks_dependency && entry.has_kind(&["ACL", "COMMENT", "SECURITY LABEL"]) {
            continue;
        }
        let omission = if lacks_dependency && plan.is_optional(entry) {
            Some("it depends on an object that was not restored".to_owned())
        } else {
            try_create_object(session, plan, entry, &statements).await?
        };
        if let Some(reason) = omission {
            omitted_ids.insert(entry.id);
            marker.warnings.push(format!("{} was not restored: {reason}.", plan.describe_entry(entry)));
            continue;
        }
        if needs_validation {
            marker.foreign_keys.extend(session.query_json::<u32>(LIST_NEW_FOREIGN_KEYS, &[]).await?);
        }
        marker.views.extend(entry.has_kind(&["MATERIALIZED VIEW"]).then_some(entry.object.oid));
        session.execute_statements("RELEASE entry").await?;
    }
    for table @ Table { staged_name, other_parents, final_schema, .. } in &plan.tables {
        if !other_parents.is_empty() {
            restore_inheritance(session, table).await?;
        }
        session.execute_statements(&format!("ALTER TABLE {staged_name} SET SCHEMA {final_schema}")).await?;
    }
    for schema in HashSet::<_>::from_iter(plan.tables.iter().map(|table| &table.staging_schema)) {
        session.execute_statements(&format!("DROP SCHEMA {schema}")).await?;
    }
    Ok(marker)
}

/// Validates the foreign keys and fills the materialized views, which blocks no writer. Returns the failures.
pub async fn finish_dependents(session: &Session, plan: &Plan, marker: &Marker) -> SqlResult<Vec<String>> {
    let views = plan.populated_views.iter().filter(|(oid, _)| marker.views.contains(oid));
    let views = Vec::from_iter(views.map(|(_, name)| name));
    let query = "SELECT to_json(format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname))::text
        FROM pg_constraint WHERE oid = ANY ($1) AND contype = 'f'";
    let mut statements: Vec<String> = session.query_json(query, &[(&marker.foreign_keys, Type::OID_ARRAY)]).await?;
    let query = "SELECT to_json('REFRESH MATERIALIZED VIEW ' || name)::text FROM unnest($1) WITH ORDINALITY views (name, position)
        JOIN pg_class ON oid = to_regclass(name) WHERE NOT relispopulated ORDER BY position";
    statements.extend(session.query_json(query, &[(&views, Type::TEXT_ARRAY)]).await?);
    let mut failures = Vec::new();
    for statement in statements {
        // A view's query runs as its owner, who may be subject to policies.
        match session
            .execute_statements(&format!("SET LOCAL row_security = on; {statement}"))
            .await
            .map_err(Error::from)
        {
            Err(error) if !error.is_retryable() => failures.push(format!("`{statement}` failed: {}", error.message)),
            result => result?,
        }
    }
    Ok(failures)
}
