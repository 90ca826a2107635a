//! Removes the raw values that are outside the tables' own files.

use std::ops::Range;
use std::time::Duration;

use branchline_types::{Error, Result, ResultExt};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::catalog::Database;
use crate::hash::{WORK_SCHEMA, build_function_definition};
use crate::kept_tables;
use crate::rules::{LARGE_OBJECT_COLUMN, Rule, Rules};
use crate::session::SessionPool;

const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);
const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The `FROM` item `(spcname, directory, database_oid)` of every database directory.
const DIRECTORIES: &str = "(SELECT spcname, pg_tablespace.oid AS tablespace_oid, concat(parent, '/', entry) AS directory, \
        entry AS database_oid \
    FROM pg_tablespace, LATERAL (SELECT 'base' WHERE spcname = 'pg_default' UNION ALL \
        SELECT concat('pg_tblspc/', oid, '/', pg_ls_dir('pg_tblspc/' || oid, true, false))) AS parents (parent), \
    pg_ls_dir(parent) AS entry WHERE entry ~ '^[0-9]+$' OFFSET 0) AS directories";

/// Ends prepared transactions, and drops the databases whose creation or drop was interrupted.
pub async fn remove_unfinished_work(pool: &SessionPool<'_>) -> Result<()> {
    let query = "SELECT DISTINCT database::text FROM pg_prepared_xacts";
    let names = pool.open_session(None).await?.query_texts(query).await?;
    for name in names {
        let query =
            "SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database = current_database()";
        pool.open_session(Some(&name)).await?.execute_generated(query).await?;
    }
    // Only `DROP DATABASE` logs the removal of a directory, so a directory without a database gets an invalid one.
    let adoption = format!(
        "INSERT INTO pg_database (oid, datname, datdba, encoding, datlocprovider, datistemplate, datallowconn, \
            dathasloginevt, datconnlimit, datfrozenxid, datminmxid, dattablespace, datcollate, datctype) \
        SELECT DISTINCT database_oid::oid, '{WORK_SCHEMA}_' || database_oid, datdba, encoding, datlocprovider, false, false, \
            false, -2, datfrozenxid, datminmxid, dattablespace, datcollate, datctype \
        FROM {DIRECTORIES}, pg_database \
        WHERE datname = current_database() AND database_oid NOT IN (SELECT oid::text FROM pg_database)"
    );
    let session = pool.open_session(None).await?;
    session.execute_statements(&adoption).await?;
    session
        .execute_generated("SELECT format('DROP DATABASE %I', datname) FROM pg_database WHERE datconnlimit = -2")
        .await
}

/// Empties everything that copies rows' values, so that nothing which is computed later can read them.
pub async fn prepare_database(pool: &SessionPool<'_>, database: &Database, rules: &Rules) -> Result<()> {
    let preparation = async {
        let session = pool.open_session(Some(&database.name)).await?;
        let functions = [build_function_definition(), kept_tables::build_function_definitions()].join("; ");
        session.execute_statements(&format!("CREATE SCHEMA {WORK_SCHEMA}; {functions}")).await?;
        session.execute_statements("DELETE FROM pg_statistic; DELETE FROM pg_statistic_ext_data").await?;
        if rules.find_rule(&database.name, LARGE_OBJECT_COLUMN) != Some(&Rule::Keep) {
            session.execute_statements("TRUNCATE pg_largeobject").await?;
        }
        // The temporary tables are those of the source's sessions. An invalid index may be impossible to rebuild.
        let removals = "SELECT format('DROP TABLE IF EXISTS %s CASCADE', oid::regclass) FROM pg_class \
                WHERE relpersistence = 't' AND relkind IN ('r', 'p') \
            UNION ALL SELECT format('DROP INDEX IF EXISTS %s', oid::regclass) FROM pg_class JOIN pg_index ON indexrelid = oid \
                WHERE relkind = 'i' AND NOT relispartition AND NOT indisvalid \
            UNION ALL SELECT format('REFRESH MATERIALIZED VIEW %s WITH NO DATA', oid::regclass) FROM pg_class WHERE relkind = 'm'";
        session.execute_generated(removals).await
    };
    preparation.await.add_context(|| format!("preparing database {}", database.name))
}

/// A transaction that was open at the fork or at a crash leaves its new files behind. Only the drop of a relation logs the
/// removal of a file, so an empty table adopts each.
async fn drop_orphaned_files(pool: &SessionPool<'_>, database: &Database) -> Result<()> {
    let query = format!(
        "SELECT format('CREATE TABLE {WORK_SCHEMA}.orphan () TABLESPACE %I; \
            UPDATE pg_class SET relfilenode = %s WHERE oid = ''{WORK_SCHEMA}.orphan''::regclass; \
            DROP TABLE {WORK_SCHEMA}.orphan', spcname, file_number) \
        FROM (SELECT DISTINCT spcname, tablespace_oid, substring(file_name FROM '^[0-9]+')::oid AS file_number \
            FROM {DIRECTORIES} JOIN pg_database ON database_oid = oid::text AND datname = current_database(), \
            pg_ls_dir(directory) AS file_name WHERE (pg_stat_file(directory || '/' || file_name, true)).size > 0) AS files \
        WHERE file_number IS NOT NULL AND pg_filenode_relation(tablespace_oid, file_number) IS NULL"
    );
    let session = pool.open_session(Some(&database.name)).await?;
    session.execute_generated(&query).await?;
    let functions = ["hash", "get_raw_page", "count_page_items"].map(|name| format!("{WORK_SCHEMA}.{name}")).join(", ");
    session.execute_statements(&format!("DROP FUNCTION {functions}; DROP SCHEMA {WORK_SCHEMA}")).await
}

/// `VACUUM FULL` copies a deleted row while any snapshot can still see it.
pub async fn wait_for_old_snapshots(pool: &SessionPool<'_>) -> Result<()> {
    let session = pool.open_session(None).await?;
    let xid = session.query_texts("SELECT pg_current_xact_id()::xid::text").await?.remove(0);
    let query = format!(
        "SELECT '' FROM pg_stat_get_activity(NULL) WHERE greatest(age(backend_xid), age(backend_xmin)) >= age('{xid}'::xid)"
    );
    let wait = async {
        while !session.query_texts(&query).await?.is_empty() {
            sleep(SNAPSHOT_POLL_INTERVAL).await;
        }
        Ok(())
    };
    let build_error =
        |_| Error::refused(format!("a background worker kept its snapshot for over {SNAPSHOT_TIMEOUT:?}"));
    timeout(SNAPSHOT_TIMEOUT, wait).await.map_err(build_error)?
}

/// The catalogs' dead rows hold statistics, missing-value defaults and large objects. A catalog that has only its indexes'
/// metapages holds no row's bytes.
async fn rewrite_catalogs(pool: &SessionPool<'_>, database: &Database) -> Result<()> {
    let query = "SELECT 'VACUUM (FULL, ANALYZE) ' || string_agg(oid::regclass::text, ', ') FROM pg_class \
        WHERE relnamespace = 'pg_catalog'::regnamespace AND oid < 16384 AND relkind = 'r' AND NOT relisshared \
        AND pg_total_relation_size(oid) > current_setting('block_size')::int8 \
            * (SELECT count(*) FROM pg_index WHERE indrelid IN (pg_class.oid, reltoastrelid))";
    pool.open_session(Some(&database.name)).await?.execute_generated(query).await
}

/// Returns the number that the next new relation file gets, unless a file has it.
async fn get_next_file_number(pool: &SessionPool<'_>) -> Result<u32> {
    let query = "SELECT pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')::text";
    Ok(pool.open_session(None).await?.query_json(query).await?[0])
}

/// Returns the numbers of the catalogs' new files. By then, the log has committed all of the job's WAL.
pub async fn clean_databases(pool: &SessionPool<'_>, databases: &[Database]) -> Result<Range<u32>> {
    try_join_all(databases.iter().map(|database| drop_orphaned_files(pool, database))).await?;
    wait_for_old_snapshots(pool).await?;
    let first_file_number = get_next_file_number(pool).await?;
    try_join_all(databases.iter().map(|database| rewrite_catalogs(pool, database))).await?;
    let file_numbers = first_file_number..get_next_file_number(pool).await?;
    let flush = "SELECT pg_logical_emit_message(false, 'branchline.flush', '', true)";
    pool.open_session(None).await?.execute_statements(flush).await.map(|()| file_numbers)
}
