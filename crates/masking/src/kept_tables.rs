//! Removes the deleted rows and old values of the tables whose columns are all kept.
//!
//! The invariant: a table keeps sharing its source's pages only if a scan has shown that they hold nothing but visible rows.
//! No scan can show that for an index, whose inner pages keep deleted keys, so every index is built again.

use branchline_compute_shared::{SHARED_DIRECTORY_NAME, SHIM_LIBRARY_NAME};
use branchline_types::{Error, Result, ResultExt};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::Member;
use crate::hash::WORK_SCHEMA;
use crate::plan::TablePlan;
use crate::session::{Session, SessionPool};

/// The scan of a range prefetches its pages. They must still be in the cache when `get_raw_page` reads them one at a time.
const RANGE_BLOCK_COUNT: u64 = 2048;

pub fn build_function_definitions() -> String {
    format!(
        "CREATE FUNCTION {WORK_SCHEMA}.get_raw_page(text, int8) RETURNS bytea STRICT LANGUAGE C \
            AS '$libdir/pageinspect', 'get_raw_page_1_9'; \
        CREATE FUNCTION {WORK_SCHEMA}.count_page_items(bytea) RETURNS int8 STRICT LANGUAGE C \
            AS '../{SHARED_DIRECTORY_NAME}/{SHIM_LIBRARY_NAME}', 'branchline_count_page_items'"
    )
}

/// Returns the queries that count the values in the table's TOAST table, and the references to them in its visible rows.
///
/// `VACUUM FULL` and `CLUSTER` copy a deleted row that a snapshot still sees. Its TOAST chunks then stay visible forever.
/// The condition on `ctid` rules out an index-only scan, whose values are not references.
async fn build_toast_queries(session: &Session<'_>, oid: u32) -> Result<Vec<(String, String)>> {
    let query = format!(
        "SELECT json_build_array(format('SELECT count(DISTINCT chunk_id)::text FROM %s', reltoastrelid::regclass), \
            format('SELECT (%s)::text FROM ONLY %s WHERE ctid >= ''(0,0)''', \
                string_agg(format('count(pg_column_toast_chunk_id(%I))', attname), ' + '), oid::regclass))::text \
        FROM pg_class JOIN pg_attribute ON attrelid = oid AND attlen = -1 AND attgenerated <> 'v' \
        WHERE oid = {oid} AND pg_relation_size(reltoastrelid) > 0 GROUP BY oid, reltoastrelid"
    );
    session.query_json(&query).await
}

/// Returns pairs of queries that agree if a visible row has an added column's stored default, which only a rewrite removes.
/// `format` calls the type's output function, and a cast could be a role's own function. The value stays on the server,
/// because it need not be valid UTF-8.
async fn build_stored_default_queries(session: &Session<'_>, oid: u32) -> Result<Vec<(String, String)>> {
    let query = format!(
        "SELECT json_build_array('SELECT true::text', \
            format('SELECT EXISTS (SELECT FROM ONLY %s WHERE format(''%%s'', %I) COLLATE \"C\" = (SELECT array_to_string(attmissingval, '''') \
                FROM pg_attribute WHERE attrelid = %s AND attnum = %s))::text', attrelid::regclass, attname, attrelid, attnum))::text \
        FROM pg_attribute WHERE attrelid = {oid} AND atthasmissing"
    );
    session.query_json(&query).await
}

/// Returns whether the table, its TOAST table or its stored defaults have a byte of any other row than the visible ones.
async fn has_residue(pool: &SessionPool<'_>, database: &str, Member { oid, .. }: &Member) -> Result<bool> {
    let query = format!(
        "SELECT json_build_array(oid::regclass::text, quote_literal(oid::regclass::text), \
            pg_relation_size(oid) / current_setting('block_size')::int8)::text \
        FROM pg_class WHERE oid IN ({oid}, (SELECT reltoastrelid FROM pg_class WHERE oid = {oid}))"
    );
    let session = pool.open_session(Some(database)).await?;
    let relations: Vec<(String, String, u64)> = session.query_json(&query).await?;
    let mut queries = build_toast_queries(&session, *oid).await?;
    queries.extend(build_stored_default_queries(&session, *oid).await?);
    drop(session);
    for (name, literal, block_count) in relations {
        for start in (0..block_count).step_by(RANGE_BLOCK_COUNT as usize) {
            let end = block_count.min(start + RANGE_BLOCK_COUNT);
            queries.push((
                format!("SELECT count(*)::text FROM ONLY {name} WHERE ctid >= '({start},0)' AND ctid < '({end},0)'"),
                format!(
                    "SELECT (CASE WHEN min(item_count) < 0 THEN -1 ELSE sum(item_count) END)::text \
                    FROM generate_series({start}, {end} - 1) block_number, \
                    {WORK_SCHEMA}.count_page_items({WORK_SCHEMA}.get_raw_page({literal}, block_number)) item_count"
                ),
            ));
        }
    }
    let compare_counts = |(row_query, item_query): (String, String)| async move {
        let session = pool.open_session(Some(database)).await?;
        session.execute_statements("SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0").await?;
        Ok::<_, Error>(session.query_texts(&row_query).await? != session.query_texts(&item_query).await?)
    };
    let results = stream::iter(queries).map(compare_counts).buffer_unordered(pool.max_session_count);
    results.try_any(std::future::ready).await
}

/// Returns whether it has rewritten a member of the table. No session may have a snapshot from before the job's start.
pub async fn remove_deleted_rows(pool: &SessionPool<'_>, plan: &TablePlan<'_>) -> Result<bool> {
    let clean_member = async |member: &Member| {
        let needs_rewrite = !member.is_heap || has_residue(pool, plan.database, member).await?;
        let command = if needs_rewrite { "VACUUM FULL ONLY" } else { "REINDEX TABLE" };
        pool.run_maintenance(plan.database, command, &member.name).await.map(|()| needs_rewrite)
    };
    let members: Vec<_> = plan.iterate_kept_members().collect();
    let results = try_join_all(members.into_iter().map(&clean_member)).await;
    Ok(results.add_context(|| plan.describe_table())?.contains(&true))
}
