//! The shared libraries and locales that the source's catalogs refer to. A base backup does not contain them.

use std::collections::{BTreeMap, BTreeSet};

use branchline_types::dependencies::{Dependency, Requirement};
use branchline_types::{Result, Secret};

use crate::closed_databases;
use crate::connection::{ConnectionKind, SourceConnection, build_protocol_error, parse_source_uri};

/// A connection limit of -2 marks a database whose `DROP DATABASE` was interrupted. OID 4 is the `template0` of `initdb`.
const DATABASES_QUERY: &str = "SELECT oid, datname, datallowconn, datcollate, datctype FROM pg_database \
    WHERE (datallowconn OR oid <> 4) AND datconnlimit <> -2";

/// Lists each dependency once, with no collation version, and with the default `dynamic_library_path`.
/// `library_query` lists the libraries of one database.
pub async fn list_dependencies(uri: &Secret, library_query: &str) -> Result<Vec<Requirement>> {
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
            if allows_connections != "t" {
                return closed_databases::list_libraries(uri, oid).await;
            }
            let mut connection = SourceConnection::connect_with(config.dbname(database), ConnectionKind::Sql).await?;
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
        .collect())
}
