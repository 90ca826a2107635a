//! The DDL transactions on the branch's own server.

use std::collections::HashSet;
use std::time::Duration;

use branchline_postgres_format::Oid;
use branchline_types::Error;
use serde::{Deserialize, Serialize};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;

use super::dependents::{create_dependents, describe_refusal};
use super::parents::{BOUNDS_CONSTRAINT, prepare_attachment, restore_inheritance};
use super::plan::{Plan, Subscription, Table};
use super::sequences::{advance_sequence, reaches_limit};
use crate::session::{Session, SqlError, SqlResult};

/// Other writers queue behind a lock request for this long. It is below their default `deadlock_timeout`.
const MAX_LOCK_TIMEOUT_MILLIS: u32 = 400;
/// The superuser's default privileges would add grants to the new objects, and an owner's to its identity sequences, which it creates
/// in a staging schema. No role has OID 0, and no schema has OID 1. No other transaction sees these changes.
const HIDE_DEFAULT_PRIVILEGES: &str =
    "UPDATE pg_default_acl SET defaclrole = 0 WHERE defaclrole = quote_ident(user)::regrole;
    UPDATE pg_default_acl SET defaclnamespace = 1 WHERE defaclnamespace = 0 AND defaclobjtype = 'S'";
const RESTORE_DEFAULT_PRIVILEGES: &str = "UPDATE pg_default_acl SET defaclnamespace = 0 WHERE defaclnamespace = 1;
    UPDATE pg_default_acl SET defaclrole = quote_ident(user)::regrole WHERE defaclrole = 0";
/// Concurrent publications do not see each other's tables, so both would omit an object that needs a table of each.
const LOCK_PUBLICATION: &str = "SELECT pg_advisory_xact_lock(hashtextextended('branchline table restore', 0))";

/// The result of a restore. It commits with the rows, as the comment of the first table's row type, which `pg_dump` omits.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Marker {
    /// Identifies the request.
    pub branchline_restore: String,
    pub xid: u64,
    /// In the order of the plan's tables.
    pub row_counts: Vec<u64>,
    pub warnings: Vec<String>,
    /// The statements of the tables' own triggers and rules that failed.
    #[serde(default)]
    pub failures: Vec<String>,
    /// The foreign keys that were added as `NOT VALID`.
    pub foreign_keys: Vec<u32>,
    /// The materialized views that were created without their rows, by their original OIDs.
    pub views: Vec<u32>,
    /// The truncation is reverted row by row, so only the WAL tells which rows are back.
    pub has_row_markers: bool,
    /// A later reversal has deleted rows of the transaction `xid` again.
    #[serde(default, skip_serializing)]
    pub is_reverted: bool,
}

/// Sets [`Marker::is_reverted`] for the transactions `xids`, in the open transaction that reverts them.
pub async fn mark_reverted_copies(session: &Session, xids: &[u64]) -> SqlResult<()> {
    let patterns = Vec::from_iter(xids.iter().map(|xid| format!(r#"{{"branchline_restore":%,"xid":{xid},%false}}"#)));
    let statement = r#"UPDATE pg_description SET description = left(description, -1) || ',"is_reverted":true}'
        WHERE classoid = 'pg_type'::regclass AND description LIKE ANY ($1)"#;
    Ok(session.client.query_typed(statement, &[(&patterns, Type::TEXT_ARRAY)]).await.map(drop)?)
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
/// `steps` gets the lock timeout in milliseconds.
pub async fn run_transaction<T>(
    session: &Session,
    ending: &str,
    steps: impl AsyncFn(u32) -> SqlResult<T>,
) -> SqlResult<T> {
    let mut timeout_millis = MAX_LOCK_TIMEOUT_MILLIS / 8;
    loop {
        let attempt = async {
            session.execute_statements("BEGIN").await?;
            session.lock_tables(&[], timeout_millis).await?;
            let value = steps(timeout_millis).await?;
            session.execute_statements(ending).await.map(|()| value)
        };
        let error = match attempt.await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        session.execute_statements("ROLLBACK").await?;
        if !matches!(error, SqlError::Contention) {
            return Err(error);
        }
        tokio::time::sleep(Duration::from_millis(timeout_millis.into())).await;
        timeout_millis = MAX_LOCK_TIMEOUT_MILLIS.min(2 * timeout_millis);
    }
}

/// [`run_transaction`] for steps that create objects.
pub async fn run_definitions<T>(
    session: &Session,
    ending: &str,
    steps: impl AsyncFn(u32) -> SqlResult<T>,
) -> SqlResult<T> {
    let run_steps = async |timeout_millis| {
        session.execute_statements(HIDE_DEFAULT_PRIVILEGES).await?;
        steps(timeout_millis).await
    };
    run_transaction(session, &format!("{RESTORE_DEFAULT_PRIVILEGES}; {ending}"), run_steps).await
}

/// Logical decoding omits a table with `relrewrite`. A subscriber would stop at a row of a schema that it lacks.
async fn set_rewrite_flag(session: &Session, plan: &Plan, is_set: bool) -> SqlResult<()> {
    let names = Vec::from_iter(plan.tables.iter().map(|table| &table.staged_name));
    let statement = "UPDATE pg_class SET relrewrite = CASE WHEN $2 THEN oid ELSE 0 END
        WHERE oid IN (SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE oid = ANY ($1::regclass[]))";
    Ok(session.client.query_typed(statement, &[(&names, Type::TEXT_ARRAY), (&is_set, Type::BOOL)]).await.map(drop)?)
}

/// Returns a warning for each function of the tables that exists again.
pub async fn create_tables(session: &Session, plan: &Plan) -> SqlResult<Vec<String>> {
    for schema in HashSet::<_>::from_iter(plan.tables.iter().map(|table| &table.staging_schema)) {
        // PostgreSQL checks foreign keys as the tables' owners. Other roles get their privileges only with the publication.
        session
            .execute_statements(&format!("CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC"))
            .await?;
    }
    let (mut warnings, mut omitted_ids) = (Vec::new(), HashSet::new());
    for entry in &plan.creation {
        if !plan.is_optional(entry) {
            session.execute_statements(&plan.build_statements(entry)).await?;
        } else if !(entry.is_attribute() && entry.depends_on_any(&omitted_ids)) {
            let statements = format!("SAVEPOINT entry; {}; RELEASE entry", plan.build_statements(entry));
            match session.client.batch_execute(&statements).await {
                Err(error) if error.code() == Some(&SqlState::DUPLICATE_FUNCTION) => {
                    session.execute_statements("ROLLBACK TO entry; RELEASE entry").await?;
                    omitted_ids.insert(entry.id);
                    warnings.push(format!("{} was not restored: it exists.", plan.describe_entry(entry)));
                }
                result => result?,
            }
        }
    }
    let names = Vec::from_iter(plan.tables.iter().map(|table| &table.staged_name));
    if let Some(name) = plan.types.find_changed_type(session, &names).await? {
        return Err(Error::refused(format!(
            "type {} has another definition than at the target, so values would change; give it that definition again, \
            or copy the rows from a restored branch",
            plan.replace_staging_schemas(&name)
        ))
        .into());
    }
    set_rewrite_flag(session, plan, true).await.map(|()| warnings)
}

/// It follows the indexes.
pub async fn complete_tables(session: &Session, plan: &Plan) -> SqlResult<()> {
    for entry in &plan.completion {
        session.execute_statements(&plan.build_statements(entry)).await?;
    }
    // `pg_dump` omits a default name, which PostgreSQL avoids if a child in the schema already has it.
    let renaming = "UPDATE pg_constraint SET conname = name FROM unnest($2, $3) names (column_name, name), pg_attribute
        WHERE conrelid = $1::regclass AND contype = 'n' AND conname <> name AND (attrelid, attnum, attname) = (conrelid, conkey[1], column_name)";
    for Table { staged_name, not_null_names, .. } in &plan.tables {
        let (columns, names): (Vec<_>, Vec<_>) = not_null_names.iter().unzip();
        let parameters =
            [(staged_name as _, Type::TEXT), (&columns as _, Type::TEXT_ARRAY), (&names as _, Type::TEXT_ARRAY)];
        session.client.query_typed(renaming, &parameters).await?;
    }
    for table in plan.tables.iter().filter(|table| !table.has_other_parent) {
        restore_inheritance(session, table).await?;
    }
    Ok(())
}

/// A subscription stops at a change of an absent table, but discards that of a table without this row. Returns the warnings.
async fn restore_subscriptions(session: &Session, table: &Table) -> SqlResult<Vec<String>> {
    let statement = "INSERT INTO pg_subscription_rel SELECT oid, $2::regclass, 'r', $3::pg_lsn FROM pg_subscription
        WHERE oid = $1 RETURNING srsubid::text";
    let (mut warnings, table_name) = (Vec::new(), &table.final_name);
    for Subscription { oid, name, is_ready, lsn } in &table.subscriptions {
        let parameters = [(oid as _, Type::OID), (&table.staged_name as _, Type::TEXT), (lsn as _, Type::TEXT)];
        if !is_ready || session.query_json::<Oid>(statement, &parameters).await?.is_empty() {
            warnings.push(format!(
                "{table_name} gets no changes from subscription {name}, which was dropped or had not finished its first copy. \
                To subscribe, truncate the table and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."
            ));
        }
    }
    Ok(warnings)
}

/// It skips a key that was left out, also if another one has its name.
async fn restore_trigger_states(session: &Session, plan: &Plan) -> SqlResult<()> {
    let query = "SELECT to_json(format('ALTER TABLE ONLY %s %s TRIGGER %I', tgrelid::regclass,
            CASE state WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END, tgname))::text
        FROM json_to_record($1::json) states (table_name text, constrained_table text, constraint_name text, function_oid oid, state text)
        JOIN pg_constraint c ON (conrelid, conname) = (to_regclass(constrained_table), constraint_name)
        JOIN pg_trigger t ON (tgconstraint, tgrelid, tgfoid) = (c.oid, to_regclass(table_name), function_oid)
        WHERE $2::regclass[]::oid[] && ARRAY[conrelid, confrelid]";
    let names = Vec::from_iter(plan.tables.iter().map(|table| &table.staged_name));
    for state in &plan.trigger_states {
        let parameters = [(&state.to_string() as _, Type::TEXT), (&names as _, Type::TEXT_ARRAY)];
        session.execute_statements(&session.query_json::<String>(query, &parameters).await?.join(";")).await?;
    }
    Ok(())
}

/// Adds the tables' remaining objects, and gives the tables their names. It scans no table to check a foreign key.
pub async fn publish_tables(session: &Session, plan: &Plan, timeout_millis: u32) -> SqlResult<Marker> {
    session.execute_statements(LOCK_PUBLICATION).await?;
    let (names, modes): (Vec<_>, Vec<_>) = plan.locks.iter().cloned().unzip();
    let query = "SELECT json_build_array(name, mode)::text FROM unnest($1, $2) locks (name, mode)
        JOIN pg_class ON oid = to_regclass(name) WHERE relkind IN ('r', 'p')";
    let locks: Vec<(String, String)> =
        session.query_json(query, &[(&names, Type::TEXT_ARRAY), (&modes, Type::TEXT_ARRAY)]).await?;
    session.lock_tables(&Vec::from_iter(locks.iter().map(|(name, mode)| (&**name, &**mode))), timeout_millis).await?;

    set_rewrite_flag(session, plan, false).await?;
    session.execute_statements(&plan.sequence_positions.join(";")).await?;
    let mut warnings = Vec::new();
    for sequence in &plan.sequences {
        for value in &sequence.issued_values {
            let oid = session.query_json("SELECT $1::regclass::oid::text", &[(&sequence.name, Type::TEXT)]).await?[0];
            advance_sequence(session, oid, *value).await?;
            if reaches_limit(session, oid, *value).await? {
                warnings.push(format!(
                    "Sequence {} has no value left, because it had reached {value} before the drop. Widen it and its column, \
                    and restart it after that value.",
                    plan.replace_staging_schemas(&sequence.name)
                ));
                break;
            }
        }
    }
    let mut parent_keys = Vec::new();
    for table in &plan.tables {
        parent_keys.extend(prepare_attachment(session, table).await?);
    }
    let mut marker = create_dependents(session, plan).await?;
    marker.foreign_keys.extend(parent_keys);
    marker.warnings.extend(warnings);
    plan.calls.verify_new_objects(session).await?;
    restore_trigger_states(session, plan).await?;
    for table @ Table { staged_name, .. } in &plan.tables {
        if table.has_other_parent {
            restore_inheritance(session, table).await?;
        }
        if table.other_partition_parent.is_some() && table.partition_bounds.is_some() {
            session
                .execute_statements(&format!("ALTER TABLE {staged_name} DROP CONSTRAINT {BOUNDS_CONSTRAINT}"))
                .await?;
        }
        marker.warnings.extend(restore_subscriptions(session, table).await?);
    }
    for Table { staged_name, final_schema, .. } in &plan.tables {
        session.execute_statements(&format!("ALTER TABLE {staged_name} SET SCHEMA {final_schema}")).await?;
    }
    for schema in HashSet::<_>::from_iter(plan.tables.iter().map(|table| &table.staging_schema)) {
        session.execute_statements(&format!("DROP SCHEMA {schema}")).await?;
    }
    Ok(marker)
}

/// Validates the foreign keys, and fills the materialized views and the extended statistics, which blocks no writer.
/// Returns the failures.
pub async fn finish_dependents(session: &Session, plan: &Plan, marker: &Marker) -> SqlResult<Vec<String>> {
    let views = plan.populated_views.iter().filter(|(oid, _)| marker.views.contains(oid));
    let views = Vec::from_iter(views.map(|(_, name)| name));
    let has_statistics = plan.publication.iter().any(|entry| entry.has_kind(&["STATISTICS"]));
    let tables = plan.tables.iter().filter(|table| has_statistics && !table.has_foreign_rows);
    let tables = Vec::from_iter(tables.map(|table| &table.final_name));
    let query = "SELECT json_build_array(statement, relowner::int8)::text FROM (
            SELECT 1, 0, conrelid, format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname)
            FROM pg_constraint WHERE oid = ANY ($1) AND contype = 'f'
            UNION ALL SELECT 2, 0, stxrelid, 'ANALYZE ONLY ' || name FROM unnest($2) name
                JOIN pg_statistic_ext ON stxrelid = to_regclass(name) GROUP BY name, stxrelid
            UNION ALL SELECT 3, position, oid, 'REFRESH MATERIALIZED VIEW ' || name FROM unnest($3) WITH ORDINALITY views (name, position)
                JOIN pg_class ON oid = to_regclass(name) WHERE NOT relispopulated
        ) statements (step, position, oid, statement) JOIN pg_class USING (oid) ORDER BY step, position";
    let parameters = [
        (&marker.foreign_keys as _, Type::OID_ARRAY),
        (&tables as _, Type::TEXT_ARRAY),
        (&views as _, Type::TEXT_ARRAY),
    ];
    let mut failures = marker.failures.clone();
    for (statement, owner) in session.query_json::<(String, Oid)>(query, &parameters).await? {
        session.apply_owner_settings(owner).await?;
        // A view's query runs as its owner, who may be subject to policies.
        if let Err(error) = session.client.batch_execute(&format!("SET LOCAL row_security = on; {statement}")).await {
            failures.push(format!("`{statement}` failed: {}", describe_refusal(error)?));
        }
        session.restore_settings().await?;
    }
    Ok(failures)
}
