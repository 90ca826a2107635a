//! Makes statistics, foreign keys, sequences and materialized views agree with the masked rows.

use branchline_types::{Result, ResultExt};
use futures::future::join_all;

use crate::catalog::{Database, ForeignKey};
use crate::hash::{TypeFamily, find_type_family};
use crate::plan::TablePlan;
use crate::session::{SessionPool, redact_error};
use tokio_postgres::types::Type;

/// For the tables `$1` and their column `$2`. A sequence is the column's identity, is owned by it, or is in its default or
/// in that of its domain.
const SEQUENCE_ADVANCES_QUERY: &str = "SELECT format('SELECT setval(%1$s, %2$s(%3$s(%4$I), %5$s)::int8) FROM %6$s \
        HAVING %3$s(%4$I) %7$s (SELECT last_value FROM %8$s)', \
        seqrelid, bound_function, aggregate, attname, bound, attrelid::regclass, operator, seqrelid::regclass) \
    FROM pg_attribute, pg_sequence, \
        LATERAL (VALUES (1, 'least', 'max', seqmax, '>='), (-1, 'greatest', 'min', seqmin, '<=')) \
        AS direction (step_sign, bound_function, aggregate, bound, operator) \
    WHERE attrelid = ANY ($1) AND attname = $2 AND step_sign = sign(seqincrement) AND seqrelid IN ( \
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid \
            AND refobjid = attrelid AND refobjsubid = attnum \
        UNION SELECT refobjid FROM pg_depend JOIN pg_attrdef ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid \
            WHERE refclassid = 'pg_class'::regclass AND adrelid = attrelid AND adnum = attnum \
        UNION SELECT refobjid FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = atttypid \
            AND refclassid = 'pg_class'::regclass)";

/// A parent's statistics sample its descendants, so this follows every rewrite. Returns the warnings.
pub async fn analyze_parents(pool: &SessionPool<'_>, plan: &TablePlan<'_>) -> Result<Option<String>> {
    let mut warning = None;
    for member in plan.table.members.iter().filter(|member| member.has_children) {
        match pool.run_maintenance(plan.database, "ANALYZE ONLY", &member.name).await {
            // A kept table still has its foreign descendants, which the copy may be unable to read.
            Err(error) if !error.is_retryable() && !plan.table.foreign_descendants.is_empty() => {
                warning = Some(format!("{} has no statistics of its whole tree: {error}", plan.describe_table()));
            }
            result => result.add_context(|| plan.describe_table())?,
        }
    }
    Ok(warning)
}

/// One at a time, because each check locks two tables.
pub async fn check_foreign_keys(pool: &SessionPool<'_>, keys: &[(&str, &ForeignKey)]) -> Result<()> {
    for (database, ForeignKey { name, table_name, definition, .. }) in keys {
        let statements = format!("BEGIN; ALTER TABLE {table_name} ADD {definition}; ROLLBACK");
        let result = pool.execute_statements(database, &statements).await;
        result.add_context(|| format!("checking foreign key {name} of {database}.{table_name} for the masked rows"))?;
    }
    Ok(())
}

/// Moves each sequence past the masked values of its column, which it would otherwise issue again.
pub async fn advance_sequences(pool: &SessionPool<'_>, tables: &[TablePlan<'_>]) -> Result<()> {
    for plan in tables {
        let oids = Vec::from_iter(plan.table.members.iter().map(|member| member.oid));
        let columns = plan.iterate_masked_columns();
        for (column, _) in columns.filter(|(column, _)| find_type_family(column) == Some(TypeFamily::Number)) {
            let session = pool.open_session(Some(plan.database)).await?;
            let parameters = [(&oids as _, Type::OID_ARRAY), (&column.name as _, Type::TEXT)];
            for row in session.client.query_typed(SEQUENCE_ADVANCES_QUERY, &parameters).await.map_err(redact_error)? {
                session.execute_statements(row.get(0)).await.add_context(|| plan.describe_table())?;
            }
        }
    }
    Ok(())
}

/// Returns a warning for each view that stays empty, such as one that reads a foreign table.
///
/// A view can read another through a function, which no catalog shows. Such a refresh fails until the other view is filled,
/// so the failed ones are repeated while any succeeds.
pub async fn fill_materialized_views(pool: &SessionPool<'_>, database: &Database) -> Result<Vec<String>> {
    let mut views: Vec<_> = database.populated_views.iter().collect();
    loop {
        let results = join_all(views.iter().map(async |view| {
            let refresh = async {
                let session = pool.open_session(Some(&database.name)).await?;
                session.apply_owner_settings(view).await?;
                // The view's query runs as its owner, who may be subject to policies.
                let statements = format!("SET row_security = on; REFRESH MATERIALIZED VIEW {view}; ANALYZE {view}");
                session.execute_statements(&statements).await
            };
            Some((*view, refresh.await.err()?))
        }));
        let failures: Vec<_> = results.await.into_iter().flatten().collect();
        if let Some((view, error)) = failures.iter().find(|(_, error)| error.is_retryable()) {
            return Err(error.clone()).add_context(|| format!("materialized view {}.{view}", database.name));
        }
        if failures.len() == views.len() {
            let describe_failure =
                |(view, error)| format!("materialized view {}.{view} is not populated: {error}", database.name);
            return Ok(failures.into_iter().map(describe_failure).collect());
        }
        views = failures.into_iter().map(|(view, _)| view).collect();
    }
}
