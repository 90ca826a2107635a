//! The shared libraries and locales that the source's catalogs refer to. A base backup does not contain them.

use std::collections::{BTreeMap, BTreeSet};

use branchline_types::dependencies::{Dependency, Requirement};
use branchline_types::{Result, Secret};

use crate::closed_databases;
use crate::connection::{ConnectionKind, SourceConnection, build_protocol_error, parse_source_uri};

/// A connection limit of -2 marks a database whose `DROP DATABASE` was interrupted. OID 4 is the `template0` of `initdb`.
/// A login needs a name's stored bytes, which `SQL_ASCII` returns unconverted.
const DATABASES_QUERY: &str = "SET client_encoding = SQL_ASCII; \
    SELECT oid, datname, datallowconn, datcollate, datctype FROM pg_database \
    WHERE (datallowconn OR oid <> 4) AND datconnlimit <> -2";

/// Returns the collations that `query` lists as JSON, each of which needs the version that the source has.
async fn list_collations(connection: &mut SourceConnection, database: &str, query: &str) -> Result<Vec<Requirement>> {
    let query = format!(
        "SELECT is_icu, locale, server_version, array_to_string(indexes[:20], ', ') FROM json_to_recordset(({query}))
        AS collations (is_icu bool, locale text, server_version text, indexes text[]) WHERE server_version IS NOT NULL"
    );
    let build_requirement = |row: &Vec<String>| {
        let [is_icu, locale, version, indexes] = row.first_chunk()?.clone();
        let dependency =
            if is_icu == "t" { Dependency::IcuLocale(locale) } else { Dependency::from_libc_locale(&locale)? };
        let indexes = Vec::from_iter((!indexes.is_empty()).then_some(indexes));
        Some(Requirement {
            catalog_version: Some(version.clone()),
            indexes,
            ..Requirement::new(dependency, database, Some(version))
        })
    };
    Ok(connection.run_command(&query).await?.iter().filter_map(build_requirement).collect())
}

/// Lists each library and each database's locale once, with the default `dynamic_library_path`. `library_query` and
/// `collation_query` run in each database, the second only in those that allow connections.
pub async fn list_dependencies(
    uri: &Secret,
    library_query: &str,
    collation_query: Option<&str>,
) -> Result<Vec<Requirement>> {
    let mut collations = Vec::new();
    let list_databases = || async { SourceConnection::connect(uri).await?.run_command(DATABASES_QUERY).await };
    let mut pending_rows = list_databases().await?;
    let mut inspected_oids = BTreeSet::new();
    let mut databases = BTreeMap::new();
    let mut config = parse_source_uri(uri)?;
    while let Some(row) = pending_rows.pop() {
        let [oid, database, allows_connections, locales @ ..] = &row[..] else {
            return Err(build_protocol_error("its databases"));
        };
        if inspected_oids.contains(oid) {
            continue;
        }
        let list_libraries = async {
            // This client cannot send a name that is not UTF-8.
            if allows_connections != "t" || database.contains(char::REPLACEMENT_CHARACTER) {
                return closed_databases::list_libraries(uri, oid).await;
            }
            let mut connection = SourceConnection::connect_with(config.dbname(database), ConnectionKind::Sql).await?;
            if let Some(query) = collation_query {
                collations.extend(list_collations(&mut connection, database, query).await?);
            }
            Ok(connection.run_command(library_query).await?.concat())
        };
        let libraries = match list_libraries.await {
            Ok(libraries) => libraries.into_iter(),
            Err(error) => {
                // The source keeps running, so the database may have been dropped or renamed since the listing.
                pending_rows = list_databases().await?;
                if pending_rows.contains(&row) {
                    return Err(error.add_context(format!("listing the libraries of database {database:?}")));
                }
                continue;
            }
        };
        let libraries = libraries.map(|name| Dependency::Library { name, search_path: "$libdir".into() });
        let locales = locales.iter().filter_map(|locale| Dependency::from_libc_locale(locale));
        databases.extend(libraries.chain(locales).map(|dependency| (dependency, database.clone())));
        inspected_oids.insert(oid.clone());
    }
    Ok(databases
        .into_iter()
        .map(|(dependency, database)| Requirement::new(dependency, database, Some(String::new())))
        .chain(collations)
        .collect())
}
