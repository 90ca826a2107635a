//! Gives a table new files that hold only its masked rows.
//!
//! The table exchanges its files with an empty staging table, and then gets the staging table's rows back through its
//! rules. Its definition never changes, so its views, policies, triggers and grants need no handling, and PostgreSQL
//! itself checks constraints, computes generated columns and routes rows to partitions.

use branchline_types::{Error, Result, ResultExt, Secret};
use futures::future::try_join_all;
use tokio_postgres::types::Type;

use crate::catalog::{Database, Member};
use crate::hash::WORK_SCHEMA;
use crate::plan::TablePlan;
use crate::rules::Rule;
use crate::session::{Session, SessionPool, redact_error};

/// Sessions copy a table in ranges of this many blocks.
const RANGE_BLOCK_COUNT: u64 = 4096;

fn format_oids<'a>(members: impl IntoIterator<Item = &'a Member>) -> String {
    members.into_iter().map(|member| member.oid.to_string()).collect::<Vec<_>>().join(", ")
}

fn format_staging_name(member: &Member) -> String {
    format!("{WORK_SCHEMA}.raw_{}", member.oid)
}

/// Refuses if the open transaction has read a table of `database` that lacks rows during the rewrites.
/// `includes_parents` also refuses a partitioned one, whose partitions only a plan locks, but which an insertion can lock too.
async fn refuse_incomplete_reads(
    session: &Session<'_>,
    tables: &[TablePlan<'_>],
    database: &str,
    includes_parents: bool,
) -> Result<()> {
    // An aborted subtransaction releases its locks, but keeps its counts of scans. A function can have changed `search_path`.
    let query = "SELECT relation::pg_catalog.text FROM pg_catalog.pg_lock_status() WHERE relation IS NOT NULL
        AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND mode OPERATOR(pg_catalog.<>) 'RowExclusiveLock'
        UNION SELECT coalesce(indrelid, oid)::pg_catalog.text FROM pg_catalog.pg_class
        LEFT JOIN pg_catalog.pg_index ON indexrelid OPERATOR(pg_catalog.=) oid
        WHERE pg_catalog.pg_stat_get_xact_numscans(oid) OPERATOR(pg_catalog.>) 0";
    let read_oids = session.query_json::<u32>(query).await?;
    let mut members = tables.iter().filter(|plan| plan.database == database && plan.is_rewritten()).flat_map(|plan| {
        let parents = plan.table.members.iter().filter(move |member| includes_parents && !member.has_rows);
        parents.chain(plan.rewritten_members.iter().copied())
    });
    match members.find(|member| read_oids.contains(&member.oid)) {
        Some(Member { name, .. }) => Err(Error::refused(format!(
            "an expression or a check reads {name}, which is incomplete meanwhile, because it is unlogged or has a masked or a dropped column"
        ))),
        None => Ok(()),
    }
}

/// Refuses an invalid expression before any table is rewritten. It reads no row, so PostgreSQL's message is safe to show.
pub async fn check_statements(pool: &SessionPool<'_>, database: &Database, tables: &[TablePlan<'_>]) -> Result<()> {
    let plans = Vec::from_iter(tables.iter().filter(|plan| plan.database == database.name && plan.is_rewritten()));
    let convert_error = |error: tokio_postgres::Error| match error.as_db_error() {
        Some(cause) if ["0A", "22", "3F", "42"].contains(&&cause.code().code()[..2]) => Error::refused(cause.message()),
        _ => redact_error(error),
    };
    let check_table = async |plan: &TablePlan<'_>| {
        let session = pool.open_session(Some(&database.name)).await?;
        let prepare_statement =
            async |text: String| session.client.prepare_typed(&text, &[Type::TEXT]).await.map_err(convert_error);
        session.apply_owner_settings(&plan.table.name).await?;
        if prepare_statement(plan.build_insertion(&plan.table.name)).await?.params().len() > 1 {
            return Err(Error::refused("an expression has a parameter"));
        }
        session.execute_statements("BEGIN").await?;
        prepare_statement(plan.build_expression_check()).await?;
        refuse_incomplete_reads(&session, tables, &database.name, true).await?;
        session.execute_statements("ROLLBACK").await
    };
    for plan in plans.iter().copied() {
        check_table(plan).await.add_context(|| plan.describe_table())?;
    }
    Ok(())
}

/// No rule can change a foreign table's rows, which a masked ancestor and its statistics would show. Returns the warnings.
pub async fn drop_foreign_descendants(pool: &SessionPool<'_>, tables: &[TablePlan<'_>]) -> Result<Vec<String>> {
    let mut warnings = Vec::new();
    for plan in tables.iter().filter(|plan| plan.iterate_masked_columns().next().is_some()) {
        let Some(first_name) = plan.table.foreign_descendants.first() else { continue };
        let description = format!(
            "the foreign partitions and children of {}, such as {first_name}, cannot be masked",
            plan.describe_table()
        );
        let statement = format!("DROP FOREIGN TABLE IF EXISTS {}", plan.table.foreign_descendants.join(", "));
        let result = pool.execute_statements(plan.database, &statement).await;
        result.add_context(|| format!("{description}, and can be dropped only if no view or table depends on them"))?;
        warnings.push(format!("{description}, so the template lacks them"));
    }
    Ok(warnings)
}

/// A table whose rows to rewrite, if it has any, are in staging tables.
pub struct DetachedTable<'a> {
    plan: &'a TablePlan<'a>,
    /// The statements that end the suspension of its indexes and triggers.
    restoration: Option<String>,
}

pub async fn detach_table<'a>(pool: &SessionPool<'_>, plan: &'a TablePlan<'a>) -> Result<DetachedTable<'a>> {
    if !plan.is_rewritten() {
        return Ok(DetachedTable { plan, restoration: None });
    }
    let session = pool.open_session(Some(plan.database)).await?;
    let restoration = Some(suspend_side_effects(&session, plan).await?);
    exchange_files(&session, plan).await.add_context(|| plan.describe_table())?;
    Ok(DetachedTable { plan, restoration })
}

impl DetachedTable<'_> {
    /// Inserts the masked rows, and collects the statistics of the members without children. Returns the number of inserted rows.
    pub async fn mask_rows(self, pool: &SessionPool<'_>, tables: &[TablePlan<'_>], key: &Secret) -> Result<u64> {
        let Self { plan, restoration } = self;
        let masking = async {
            let row_count = match restoration {
                Some(restoration) => rewrite_table(pool, tables, plan, key, &restoration).await?,
                None => 0,
            };
            for member in plan.table.members.iter().filter(|member| !member.has_children) {
                pool.run_maintenance(plan.database, "ANALYZE ONLY", &member.name).await?;
            }
            Ok::<_, Error>(row_count)
        };
        masking.await.add_context(|| plan.describe_table())
    }
}

async fn rewrite_table(
    pool: &SessionPool<'_>,
    tables: &[TablePlan<'_>],
    plan: &TablePlan<'_>,
    key: &Secret,
    restoration: &str,
) -> Result<u64> {
    let open_session = || pool.open_session(Some(plan.database));
    let row_counts = try_join_all(plan.rewritten_members.iter().map(async |member| {
        let block_count = count_blocks(&open_session().await?, member).await?;
        let insertion = &plan.build_insertion(&format_staging_name(member));
        try_join_all((0..block_count).step_by(RANGE_BLOCK_COUNT as usize).map(async |start| {
            let end = block_count.min(start + RANGE_BLOCK_COUNT);
            let condition = format!("WHERE ctid >= '({start},0)' AND ctid < '({end},0)'");
            let session = open_session().await?;
            session.execute_statements("SET enable_seqscan = off").await?;
            let count_query = format!("SELECT count(*)::text FROM {} {condition}", format_staging_name(member));
            let expected_count: u64 = session.query_json(&count_query).await?[0];
            session.apply_owner_settings(&plan.table.name).await?;
            let statement = format!("{insertion} {condition}");
            let statement = session.client.prepare_typed(&statement, &[Type::TEXT]).await.map_err(redact_error)?;
            session.execute_statements("BEGIN; SET LOCAL track_counts = on").await?;
            let row_count = session.client.execute(&statement, &[&key.expose_value()]).await.map_err(redact_error)?;
            // Only a run shows what a function reads, and which children a query of their parent does.
            if plan.iterate_masked_columns().any(|(_, rule)| matches!(rule, Rule::Expression(_))) {
                refuse_incomplete_reads(&session, tables, plan.database, false).await?;
            }
            session.execute_statements("COMMIT").await?;
            if row_count != expected_count {
                return Err(Error::refused(format!("the rules turn {expected_count} rows into {row_count}")));
            }
            Ok(row_count)
        }))
        .await
    }))
    .await?;

    let oids = format_oids(plan.rewritten_members.iter().copied());
    let session = open_session().await?;
    session.execute_statements(restoration).await?;
    for (member @ Member { name, .. }, counts) in plan.rewritten_members.iter().copied().zip(&row_counts) {
        let count_rows = async || session.query_json::<u64>(&format!("SELECT count(*)::text FROM ONLY {name}")).await;
        if member.is_unlogged && count_rows().await?[0] > counts.iter().sum() {
            return Err(Error::refused(format!(
                "masked rows would move to {name}, which is unlogged and so empty on each branch"
            )));
        }
        session.execute_statements(&format!("DROP TABLE {}", format_staging_name(member))).await?;
    }
    let toast_renaming = format!(
        "UPDATE pg_class SET relname = concat('pg_toast_', owner.oid, CASE pg_class.relkind WHEN 'i' THEN '_index' END) \
        FROM pg_class owner JOIN pg_index ON indrelid = owner.reltoastrelid \
        WHERE owner.oid IN ({oids}) AND pg_class.oid = ANY (ARRAY[indrelid, indexrelid])"
    );
    session.execute_statements(&toast_renaming).await?;
    let query = format!("SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid IN ({oids})");
    let indexes = session.query_texts(&query).await?;
    drop(session);
    try_join_all(indexes.iter().map(|index| pool.run_maintenance(plan.database, "REINDEX INDEX", index))).await?;
    Ok(row_counts.iter().flatten().sum())
}

/// Makes insertions skip indexes, triggers, rules and `NOT VALID` constraints. Returns the statements that undo that.
async fn suspend_side_effects(session: &Session<'_>, plan: &TablePlan<'_>) -> Result<String> {
    let oids = format_oids(&plan.table.members);
    let unvalidated = format!("conrelid IN ({oids}) AND NOT convalidated");
    let suspensions = [
        ("pg_constraint", "oid", "conenforced", format!("contype = 'c' AND {unvalidated}")),
        (
            "pg_attribute",
            "attrelid, attnum",
            "attnotnull",
            format!(
                "(attrelid, attnum) IN (SELECT conrelid, conkey[1] FROM pg_constraint WHERE contype = 'n' AND {unvalidated})"
            ),
        ),
        ("pg_class", "oid", "relhasindex", format!("oid IN ({oids})")),
        ("pg_class", "oid", "relhasrules", format!("oid IN ({oids})")),
        ("pg_class", "oid", "relhastriggers", format!("oid IN ({oids})")),
    ];
    let mut restoration = Vec::new();
    for (catalog, key, flag, condition) in suspensions {
        let statement = format!(
            "UPDATE {catalog} SET {flag} = false WHERE {flag} AND {condition} \
            RETURNING 'UPDATE {catalog} SET {flag} = true WHERE ({key}) = ' || ROW({key})::text"
        );
        restoration.extend(session.query_texts(&statement).await?);
    }
    Ok(restoration.join("; "))
}

async fn count_blocks(session: &Session<'_>, member: &Member) -> Result<u64> {
    let staging = format_staging_name(member);
    let query = format!("SELECT (pg_relation_size('{staging}') / current_setting('block_size')::int8)::text");
    Ok(session.query_json(&query).await?[0])
}

/// Moves the table's files to staging tables, and leaves it empty. Its indexes are stale until they are rebuilt.
async fn exchange_files(session: &Session<'_>, plan: &TablePlan<'_>) -> Result<()> {
    for member @ Member { oid, .. } in plan.rewritten_members.iter().copied() {
        let staging = format_staging_name(member);
        let creation = format!(
            "SELECT format('CREATE %s TABLE {staging} (%s) USING heap %s; ALTER TABLE {staging} OWNER TO %s', \
                CASE relpersistence WHEN 'u' THEN 'UNLOGGED' END, \
                (SELECT string_agg(concat_ws(' ', quote_ident(attname), CASE WHEN attisdropped THEN 'int4' \
                    ELSE concat(format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation) END, \
                    CASE attgenerated WHEN 'v' THEN 'GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || ') VIRTUAL' END), \
                    ', ' ORDER BY attnum) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) \
                    WHERE attrelid = {oid} AND attnum > 0), \
                (SELECT 'TABLESPACE ' || quote_ident(spcname) FROM pg_tablespace WHERE oid = reltablespace), \
                relowner::regrole) \
            FROM pg_class WHERE oid = {oid}"
        );
        session.execute_generated(&creation).await?;
        let pair = format!("ARRAY[{oid}::oid, '{staging}'::regclass::oid]");
        let exchange = format!(
            "UPDATE pg_attribute staged SET attisdropped = raw.attisdropped, atttypid = raw.atttypid, attlen = raw.attlen, \
                attalign = raw.attalign, attbyval = raw.attbyval, atthasmissing = raw.atthasmissing, attmissingval = raw.attmissingval \
            FROM pg_attribute raw WHERE staged.attrelid = '{staging}'::regclass AND raw.attrelid = {oid} \
                AND raw.attnum = staged.attnum AND (raw.attisdropped OR raw.atthasmissing); \
            UPDATE pg_attribute SET atthasmissing = false, attmissingval = NULL WHERE attrelid = {oid} AND attmissingval IS NOT NULL; \
            UPDATE pg_class SET reloptions = (SELECT toast.reloptions FROM pg_class toast \
                JOIN pg_class owner ON toast.oid = owner.reltoastrelid WHERE owner.oid = {oid}) \
            WHERE oid = (SELECT reltoastrelid FROM pg_class WHERE oid = '{staging}'::regclass); \
            UPDATE pg_class SET relfilenode = other.relfilenode, reltoastrelid = other.reltoastrelid, \
                relfrozenxid = other.relfrozenxid, relminmxid = other.relminmxid, relpages = other.relpages, \
                reltuples = other.reltuples, relallvisible = 0, relallfrozen = 0 \
            FROM pg_class other WHERE pg_class.oid = ANY ({pair}) AND other.oid = ANY ({pair}) AND other.oid <> pg_class.oid; \
            UPDATE pg_depend SET refobjid = oid FROM pg_class \
            WHERE oid = ANY ({pair}) AND classid = 'pg_class'::regclass AND objid = reltoastrelid"
        );
        session.execute_statements(&exchange).await?;
    }
    Ok(())
}
