//! Lists the requirements of a running server.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_types::dependencies::{Dependency, Requirement};
use branchline_types::{CatalogText, Error, Result, ResultExt};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use super::host::{has_libc_locale, has_library, list_library_files};
use crate::admin::{AdminSessions, FIRST_NORMAL_OID, query_json};

/// A client's lock on a catalog can block both a login and the queries.
pub(super) const FIRST_LOGIN_TIMEOUT: Duration = Duration::from_secs(3);
const DATABASE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_CONCURRENT_DATABASES: usize = 2;
const LIBRARY_PATH_COLUMNS: &str =
    "current_setting('dynamic_library_path'), (SELECT setting FROM pg_config() WHERE name = 'PKGLIBDIR')";
/// ICU's root locale has the version of the algorithm, and a tailored one adds that of the locale data.
const PROVIDED_COLLATIONS_QUERY: &str =
    "SELECT to_json(ARRAY(SELECT DISTINCT ON (collcollate, colllocale) json_build_object(
    'is_icu', collprovider = 'i', 'locale', coalesce(colllocale, collcollate), 'indexes', '[]'::json,
    'server_version', pg_collation_actual_version(oid))
    FROM pg_collation WHERE collprovider = 'c' OR collname IN ('und-x-icu', 'sv-x-icu')))";
pub const COLLATIONS_QUERY: &str = include_str!("collations.sql");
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

pub(super) async fn limit_duration<T>(duration: Duration, listing: impl Future<Output = Result<T>>) -> Result<T> {
    let build_error = |_| Error::unavailable(format!("the catalogs did not answer within {duration:?}"));
    timeout(duration, listing).await.map_err(build_error)?
}

/// Waits until no transaction has locked `database` itself, because a blocked login keeps a connection slot.
async fn wait_until_unlocked(session: &Client, database: &CatalogText) -> Result<()> {
    let query = "SELECT to_json(ARRAY(SELECT json_build_array(datname, pid IS NULL) FROM pg_locks JOIN pg_database ON objid = oid
        WHERE mode = 'AccessExclusiveLock' AND locktype = 'object' AND classid = 'pg_database'::regclass))";
    loop {
        let locks: Vec<(CatalogText, bool)> = query_json(session, query).await?;
        match locks.into_iter().filter(|(name, _)| name == database).map(|(_, is_prepared)| is_prepared).max() {
            None => return Ok(()),
            Some(false) => sleep(LOCK_POLL_INTERVAL).await,
            Some(true) => return Err(Error::unavailable("a prepared transaction has locked it")),
        }
    }
}

/// It also reads the databases that allow no connections. If one is unreadable, or `may_have_prepared_ddl` and a transaction
/// is prepared, the list includes presumed requirements. Their `database` is an unreadable one, or else empty.
pub async fn list_requirements(admin: &AdminSessions, may_have_prepared_ddl: bool) -> Result<Vec<Requirement>> {
    let session = &limit_duration(FIRST_LOGIN_TIMEOUT, admin.open_session()).await?;
    let mut requirements = Vec::new();
    // This precedes the catalogs, which show a transaction that commits in between.
    let mut presumption_reason = match may_have_prepared_ddl {
        true => limit_duration(DATABASE_TIMEOUT, describe_prepared_transaction(session)).await?,
        false => None,
    };
    let databases = limit_duration(DATABASE_TIMEOUT, add_database_locales(session, &mut requirements)).await?;
    let list_database = |database: CatalogText| async move {
        let listing = async {
            wait_until_unlocked(session, &database).await?;
            let Some(session) = admin.open_unfenced_session_in(&database).await? else { return Ok(Vec::new()) };
            Ok([
                list_libraries(&session, &database).await?,
                list_collations(&session, &database.to_string(), COLLATIONS_QUERY).await?,
            ]
            .concat())
        };
        let result = limit_duration(DATABASE_TIMEOUT, listing).await;
        (result.add_context(|| format!("database {database} is unreadable")), database)
    };
    let mut unreadable_database = String::new();
    let mut listings = stream::iter(databases).map(list_database).buffered(MAX_CONCURRENT_DATABASES);
    while let Some((listing, database)) = listings.next().await {
        match listing {
            Ok(listed) => requirements.extend(listed),
            Err(error) => (presumption_reason, unreadable_database) = (Some(error.message), database.to_string()),
        }
    }
    if let Some(reason) = presumption_reason {
        let presumed = limit_duration(DATABASE_TIMEOUT, presume_requirements(session, &reason)).await?;
        requirements
            .extend(presumed.into_iter().map(|entry| Requirement { database: unreadable_database.clone(), ..entry }));
    }
    Ok(requirements)
}

async fn describe_prepared_transaction(session: &Client) -> Result<Option<String>> {
    let query = "SELECT to_json(ARRAY(SELECT gid FROM pg_prepared_xact() ORDER BY prepared LIMIT 1))";
    let identifiers: Vec<CatalogText> = query_json(session, query).await?;
    Ok(identifiers.first().map(|identifier| format!("the prepared transaction '{identifier}' may contain DDL")))
}

/// Returns every library and collation that the server of `session` could use.
pub async fn presume_requirements(session: &Client, reason: &str) -> Result<Vec<Requirement>> {
    let paths: [CatalogText; 2] =
        query_json(session, &format!("SELECT json_build_array({LIBRARY_PATH_COLUMNS})")).await?;
    let [search_path, library_directory] = paths.map(|path| path.to_string());
    let mut requirements = list_collations(session, "", PROVIDED_COLLATIONS_QUERY).await?;
    for name in list_library_files(&search_path, &library_directory)? {
        let library = Dependency::Library { name, search_path: search_path.clone() };
        requirements.push(Requirement::new(library, "", Some(String::new())));
    }
    requirements.iter_mut().for_each(|requirement| requirement.presumption_reason = Some(reason.to_owned()));
    Ok(requirements)
}

/// Returns the databases whose locales the server has. The others refuse every login.
async fn add_database_locales(session: &Client, requirements: &mut Vec<Requirement>) -> Result<Vec<CatalogText>> {
    let mut usable_databases = Vec::new();
    for (database, locales) in query_json::<Vec<(CatalogText, BTreeSet<String>)>>(session, DATABASES_QUERY).await? {
        let mut is_usable = true;
        for locale in locales {
            let Some(dependency) = Dependency::from_libc_locale(&locale) else { continue };
            let is_present = has_libc_locale(session, &locale).await?;
            is_usable &= is_present;
            requirements.push(Requirement::new(dependency, &database, is_present.then(String::new)));
        }
        usable_databases.extend(is_usable.then_some(database));
    }
    Ok(usable_databases)
}

async fn list_libraries(session: &Client, database: &CatalogText) -> Result<Vec<Requirement>> {
    let query = format!(
        "SELECT json_build_array(ARRAY(({}) UNION ({SERVER_LIBRARIES_QUERY}) ORDER BY 1), {LIBRARY_PATH_COLUMNS})",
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

pub(super) async fn list_collations(session: &Client, database: &str, query: &str) -> Result<Vec<Requirement>> {
    let mut requirements = Vec::new();
    for collation in query_json::<Vec<Collation>>(session, query).await? {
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
