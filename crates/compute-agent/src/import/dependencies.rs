//! The shared libraries and locales that the source's catalogs refer to. A base backup does not contain them.

use std::collections::BTreeSet;
use std::path::Path;

use branchline_rpc::calls::import::{CheckDependencies, SourceDependencies};
use branchline_runtime::{PostgresInstallation, run_command};
use branchline_types::{Error, NodeName, Result, Secret};

use super::closed_databases;
use super::connection::{ConnectionKind, SourceConnection, build_protocol_error, parse_source_uri};
use crate::blocking::run_blocking;
use crate::confinement::DATA_DIRECTORY_ALIAS;
use crate::directory::ServerDirectory;

/// A connection limit of -2 marks a database whose `DROP DATABASE` was interrupted. OID 4 is the `template0` of `initdb`.
const DATABASES_QUERY: &str = "SELECT oid, datname, datallowconn, datcollate, datctype FROM pg_database \
    WHERE (datallowconn OR oid <> 4) AND datconnlimit <> -2";
const LIBRARIES_QUERY: &str = r#"
    SELECT probin FROM pg_proc JOIN pg_language language ON language.oid = prolang WHERE lanname = 'c'
    UNION SELECT btrim(string_to_table(substring(setting FROM '^session_preload_libraries=(.*)'), ','), ' "')
    FROM pg_db_role_setting, unnest(setconfig) setting"#;

pub async fn list_dependencies(uri: &Secret) -> Result<SourceDependencies> {
    let list_databases = || async { SourceConnection::connect(uri).await?.run_command(DATABASES_QUERY).await };
    let mut pending_rows = list_databases().await?;
    let mut inspected_oids = BTreeSet::new();
    let mut dependencies = SourceDependencies::default();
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
            Ok(connection.run_command(LIBRARIES_QUERY).await?.concat())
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
        for library in libraries.filter(|library| !library.is_empty()) {
            dependencies.libraries.insert(library, database.clone());
        }
        dependencies.locales.extend(locales.iter().cloned());
        inspected_oids.insert(oid.clone());
    }
    Ok(dependencies)
}

/// Returns `Refused` with all that this host lacks. `directory` is scratch space.
pub async fn check_dependencies(
    node: &NodeName,
    installation: PostgresInstallation,
    directory: ServerDirectory,
    call: CheckDependencies,
) -> Result<()> {
    let CheckDependencies { dependencies, library_path } = call;
    let list_missing = move || {
        let library_directory = run_command(installation.build_command("pg_config").arg("--pkglibdir"))?;
        let mut missing = BTreeSet::new();
        for (library, database) in &dependencies.libraries {
            if !has_library(library, library_path.as_deref().unwrap_or("$libdir"), library_directory.trim_end()) {
                missing.insert(format!("the library {library:?} (used in database {database:?})"));
            }
        }
        directory.write_file("postgresql.conf", b"")?;
        for locale in &dependencies.locales {
            // PostgreSQL validates this setting with `setlocale`.
            let mut command = installation.build_command("postgres");
            command.args(["-C", "port", "-D", DATA_DIRECTORY_ALIAS]).arg(format!("--lc_monetary={locale}"));
            if directory.run_program(command).is_err() {
                missing.insert(format!("the locale {locale:?}"));
            }
        }
        Ok(Vec::from_iter(missing).join(", "))
    };
    match run_blocking(list_missing).await? {
        missing if missing.is_empty() => Ok(()),
        missing => Err(Error::refused(format!(
            "{node} lacks {missing}; install each on every compute host, or remove its use from the source"
        ))),
    }
}

/// Searches as PostgreSQL 18 does for a C function's library. `library_path` is `dynamic_library_path`.
fn has_library(name: &str, library_path: &str, library_directory: &str) -> bool {
    let exists = |path: &str| {
        let path = path.strip_prefix("$libdir").map_or(path.to_owned(), |rest| format!("{library_directory}{rest}"));
        Path::new(&path).is_file() || Path::new(&format!("{path}.so")).is_file()
    };
    match name.strip_prefix("$libdir/").unwrap_or(name) {
        file_name if file_name.contains('/') => exists(name),
        file_name => library_path.split(':').any(|directory| exists(&format!("{directory}/{file_name}"))),
    }
}
