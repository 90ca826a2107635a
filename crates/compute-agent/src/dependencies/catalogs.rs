//! Lists the requirements of a running server.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_types::dependencies::{Dependency, Requirement};
use branchline_types::{CatalogText, Error, Result, ResultExt};
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use super::host::{has_libc_locale, has_library};
use crate::admin::{AdminSessions, FIRST_NORMAL_OID, query_json};

/// A client's lock on a catalog can block both the login and the queries.
const DATABASE_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LISTED_INDEX_COUNT: usize = 20;
/// OID 4 is the `template0` of `initdb`. The limit -2 marks a database whose `DROP` has begun.
const DATABASES_QUERY: &str = "SELECT to_json(ARRAY(SELECT json_build_array(datname, ARRAY[datcollate, datctype]) \
    FROM pg_database WHERE (datallowconn OR oid <> 4) AND datconnlimit <> -2 ORDER BY oid))";
/// The libraries that no catalog names. The agent's sessions override `session_preload_libraries`, so it is read from the files.
const SERVER_LIBRARIES_QUERY: &str = r#"SELECT plugin::text FROM pg_replication_slots WHERE database = current_database()
    UNION SELECT btrim(string_to_table(setting, ','), ' "') FROM pg_file_settings
    WHERE lower(name) = 'session_preload_libraries' AND applied EXCEPT SELECT ''"#;

#[derive(Deserialize)]
struct Collation {
    is_icu: bool,
    locale: CatalogText,
    catalog_version: Option<String>,
    server_version: Option<String>,
    indexes: Vec<CatalogText>,
}

/// Returns a query for the libraries of the current database's logins, and of its C functions from `min_function_oid`.
pub fn build_library_query(min_function_oid: u32) -> String {
    format!(
        r#"SELECT probin FROM pg_proc WHERE prolang = 13 AND oid >= {min_function_oid}
        UNION SELECT btrim(string_to_table(split_part(setting, '=', 2), ','), ' "')
        FROM pg_db_role_setting, unnest(setconfig) setting WHERE starts_with(setting, 'session_preload_libraries=')
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        EXCEPT SELECT '' ORDER BY 1"#
    )
}

async fn limit_duration<T>(listing: impl Future<Output = Result<T>>) -> Result<T> {
    let build_error = |_| Error::unavailable(format!("the catalogs did not answer within {DATABASE_TIMEOUT:?}"));
    timeout(DATABASE_TIMEOUT, listing).await.map_err(build_error)?
}

/// Waits until no lock would block a login to `database`, because an abandoned login keeps its connection slot until then.
/// Returns false at once if a prepared transaction has locked the database itself, which can last for any time.
async fn wait_until_unlocked(admin: &AdminSessions, database: &CatalogText) -> Result<bool> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(datname, locktype = 'object' AND pid IS NULL)
        FROM pg_locks, pg_database WHERE mode = 'AccessExclusiveLock' AND CASE locktype
            WHEN 'object' THEN classid = 'pg_database'::regclass AND objid = oid
            WHEN 'relation' THEN database = oid AND relation < {FIRST_NORMAL_OID} END))"
    );
    let session = admin.open_session().await?;
    loop {
        let locks: Vec<(CatalogText, bool)> = query_json(&session, &query).await?;
        match locks.into_iter().filter(|(name, _)| name == database).map(|(_, is_prepared)| is_prepared).max() {
            Some(false) => sleep(LOCK_POLL_INTERVAL).await,
            lock => return Ok(lock.is_none()),
        }
    }
}

/// It also reads the databases that allow no connections. One that a prepared transaction has locked keeps its entries
/// of `previous`. The second result is false in that case.
pub async fn list_requirements(admin: &AdminSessions, previous: &[Requirement]) -> Result<(Vec<Requirement>, bool)> {
    let (mut requirements, mut is_complete) = (Vec::new(), true);
    for database in limit_duration(add_database_locales(admin, &mut requirements)).await? {
        let list_database = async {
            if !wait_until_unlocked(admin, &database).await? {
                is_complete = false;
                return Ok(previous.iter().filter(|entry| entry.database == database.to_string()).cloned().collect());
            }
            let Some(session) = admin.open_unfenced_session_in(&database).await? else { return Ok(Vec::new()) };
            Ok([list_libraries(&session, &database).await?, list_collations(&session, &database).await?].concat())
        };
        let result = limit_duration(list_database).await;
        requirements
            .extend(result.add_context(|| format!("listing the libraries and collations of database {database}"))?);
    }
    Ok((requirements, is_complete))
}

/// Returns the databases whose locales the server has. The others refuse every login.
async fn add_database_locales(admin: &AdminSessions, requirements: &mut Vec<Requirement>) -> Result<Vec<CatalogText>> {
    let session = admin.open_session().await?;
    let mut usable_databases = Vec::new();
    for (database, locales) in query_json::<Vec<(CatalogText, BTreeSet<String>)>>(&session, DATABASES_QUERY).await? {
        let mut is_usable = true;
        for locale in locales {
            let Some(dependency) = Dependency::from_libc_locale(&locale) else { continue };
            let is_present = has_libc_locale(&session, &locale).await?;
            is_usable &= is_present;
            requirements.push(Requirement::new(dependency, &database, is_present.then(String::new)));
        }
        usable_databases.extend(is_usable.then_some(database));
    }
    Ok(usable_databases)
}

async fn list_libraries(session: &Client, database: &CatalogText) -> Result<Vec<Requirement>> {
    let query = format!(
        "SELECT json_build_array(ARRAY(({}) UNION ({SERVER_LIBRARIES_QUERY}) ORDER BY 1), \
        current_setting('dynamic_library_path'), setting) FROM pg_config() WHERE name = 'PKGLIBDIR'",
        build_library_query(FIRST_NORMAL_OID)
    );
    let (names, search_path, directory): (Vec<CatalogText>, CatalogText, CatalogText) =
        query_json(session, &query).await?;
    let describe_library = |name: &CatalogText| {
        let (name, search_path) = (name.to_string(), search_path.to_string());
        let server_version = has_library(&name, &search_path, &directory.to_string()).then(String::new);
        Requirement::new(Dependency::Library { name, search_path }, database, server_version)
    };
    Ok(names.iter().map(describe_library).collect())
}

async fn list_collations(session: &Client, database: &CatalogText) -> Result<Vec<Requirement>> {
    let mut requirements = Vec::new();
    for collation in query_json::<Vec<Collation>>(session, include_str!("collations.sql")).await? {
        let Collation { is_icu, locale, catalog_version, server_version, indexes } = collation;
        let locale = locale.to_string();
        let (dependency, is_present) = match Dependency::from_libc_locale(&locale) {
            _ if is_icu => (Dependency::IcuLocale(locale), server_version.is_some()),
            Some(dependency) => (dependency, has_libc_locale(session, &locale).await?),
            None => continue,
        };
        let mut indexes: Vec<_> = indexes.iter().map(ToString::to_string).collect();
        if let omitted_count @ 1.. = indexes.len().saturating_sub(MAX_LISTED_INDEX_COUNT) {
            indexes.splice(MAX_LISTED_INDEX_COUNT.., [format!("{omitted_count} more")]);
        }
        // A catalog can lack the version, and its indexes still depend on it.
        let catalog_version = catalog_version.or_else(|| server_version.clone());
        let server_version = is_present.then(|| server_version.unwrap_or_default());
        requirements.push(Requirement {
            catalog_version,
            indexes,
            ..Requirement::new(dependency, database, server_version)
        });
    }
    Ok(requirements)
}
