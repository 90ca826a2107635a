//! Finds out which libraries and collation versions a new server on this host would have.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_metadata::records::HostVersionsRecord;
use branchline_runtime::{PostgresInstallation, run_command};
use branchline_types::dependencies::{Dependency, HostVersion, HostVersions, Requirement, list_dependencies};
use branchline_types::{BranchId, ErrorKind, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::catalogs::presume_requirements;
use crate::admin::{build_text_expression, convert_sql_error, query_json};
use crate::blocking::run_blocking;
use crate::records::Records;
use crate::server_factory::ServerFactory;
use crate::trial_server::{TrialServer, VALIDATION_BUFFER_BYTES};

const SEGMENT_BYTES: u32 = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A package upgrade changes the host under a running agent.
const REPROBE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct DependencyProber {
    /// It is kept, because `initdb` takes most of a probe's time.
    trial_server: Mutex<Option<TrialServer>>,
}

impl DependencyProber {
    /// It caches no result, and starts an empty server only for locales.
    pub async fn probe_host(
        &self,
        factory: &ServerFactory,
        directory: Option<&Path>,
        dependencies: &BTreeSet<Dependency>,
    ) -> Result<HostVersions> {
        let installation = open_installation(factory, directory)?;
        let mut command = installation.build_command_without_fork("pg_config");
        let library_directory = run_blocking(move || run_command(command.arg("--pkglibdir"))).await?;
        let (mut versions, mut locales) = (HostVersions::new(), Vec::new());
        for dependency in dependencies {
            match dependency {
                Dependency::Library { name, search_path } => {
                    let is_present = has_library(name, search_path, library_directory.trim_end());
                    versions.push((dependency.clone(), is_present.then(String::new)));
                }
                Dependency::LibcLocale(locale) => locales.push((dependency, 'c', locale)),
                Dependency::IcuLocale(locale) => locales.push((dependency, 'i', locale)),
            }
        }
        if locales.is_empty() {
            return Ok(versions);
        }
        self.query_empty_server(factory, installation, async |session| {
            for (dependency, provider, locale) in locales {
                versions.push((dependency.clone(), read_collation_version(&session, provider, locale).await?));
            }
            Ok(versions)
        })
        .await
    }

    pub async fn presume_requirements(
        &self,
        factory: &ServerFactory,
        directory: Option<&Path>,
        reason: &str,
    ) -> Result<Vec<Requirement>> {
        let list_provided = async |session| presume_requirements(&session, reason).await;
        self.query_empty_server(factory, open_installation(factory, directory)?, list_provided).await
    }

    async fn query_empty_server<T>(
        &self,
        factory: &ServerFactory,
        installation: PostgresInstallation,
        query: impl AsyncFnOnce(Client) -> Result<T>,
    ) -> Result<T> {
        let mut kept_server = self.trial_server.lock().await;
        let server = match kept_server.take() {
            Some(server) => server.replace_installation(installation),
            None => {
                TrialServer::create(&factory.directories, installation, VALIDATION_BUFFER_BYTES, SEGMENT_BYTES).await?
            }
        };
        let result = server.run_check(b"", |admin| async move { query(admin.open_session().await?).await }).await??;
        *kept_server = Some(server);
        Ok(result)
    }
}

fn open_installation(factory: &ServerFactory, directory: Option<&Path>) -> Result<PostgresInstallation> {
    directory.map_or_else(|| Ok(factory.installations.default.clone()), PostgresInstallation::open_directory)
}

/// `provider` is a value of `collprovider`.
async fn read_collation_version(session: &Client, provider: char, locale: &str) -> Result<HostVersion> {
    // `CREATE COLLATION` would refuse a locale for another encoding than this database's.
    let update = format!(
        "UPDATE pg_collation SET collprovider = '{provider}', collcollate = {0}, colllocale = {0} WHERE collname = 'unicode'",
        build_text_expression(locale)
    );
    session.batch_execute(&update).await.map_err(convert_sql_error)?;
    let query =
        "SELECT json_build_array(pg_collation_actual_version(oid)) FROM pg_collation WHERE collname = 'unicode'";
    let (version,): (HostVersion,) = query_json(session, query).await?;
    Ok(if provider == 'i' {
        version
    } else {
        has_libc_locale(session, locale).await?.then(|| version.unwrap_or_default())
    })
}

pub async fn has_libc_locale(session: &Client, locale: &str) -> Result<bool> {
    // PostgreSQL validates this setting with `setlocale`.
    match session
        .batch_execute(&format!("SELECT set_config('lc_monetary', {}, true)", build_text_expression(locale)))
        .await
    {
        Err(error) if error.code() == Some(&SqlState::INVALID_PARAMETER_VALUE) => Ok(false),
        result => result.map(|()| true).map_err(convert_sql_error),
    }
}

/// Returns the names of the libraries in the directories of `library_path`, which is `dynamic_library_path`.
pub fn list_library_files(library_path: &str, library_directory: &str) -> Result<BTreeSet<String>> {
    let directories =
        library_path.split(':').map(|entry| PathBuf::from(entry.replacen("$libdir", library_directory, 1)));
    let mut names = BTreeSet::new();
    for directory in directories.filter(|directory| directory.is_dir()) {
        for entry in std::fs::read_dir(directory)? {
            names.extend(entry?.file_name().to_string_lossy().strip_suffix(".so").map(str::to_owned));
        }
    }
    names.retain(|name| has_library(name, library_path, library_directory));
    Ok(names)
}

/// Searches as PostgreSQL 18 does for a C function's library. `library_path` is `dynamic_library_path`.
pub fn has_library(name: &str, library_path: &str, library_directory: &str) -> bool {
    let exists = |path: &str| {
        let path = path.strip_prefix("$libdir").map_or(path.to_owned(), |rest| format!("{library_directory}{rest}"));
        Path::new(&path).is_file() || Path::new(&format!("{path}.so")).is_file()
    };
    match name.strip_prefix("$libdir/").unwrap_or(name) {
        file_name if file_name.contains('/') => exists(name),
        file_name => library_path.split(':').any(|directory| exists(&format!("{directory}/{file_name}"))),
    }
}

/// The dependencies of all branches, by their installation.
type UsedDependencies = BTreeMap<Option<PathBuf>, BTreeSet<Dependency>>;

/// Omits what only a token's branch uses, because a token must not choose what every host probes. That branch's own server
/// still checks its collations.
fn list_used_dependencies(records: &Records) -> UsedDependencies {
    let has_no_owner = |id: &BranchId| records.branches.get_record(id).is_none_or(|branch| branch.owner.is_none());
    let (mut used, mut visited) = (UsedDependencies::new(), BTreeSet::new());
    for branch in records.branches.list_records(&()) {
        let lineage = std::iter::once(branch.id).chain(branch.ancestry.iter().map(|fork| fork.branch));
        if let Some(record) =
            lineage.filter(has_no_owner).find_map(|id| records.dependencies.requirements.get_record(&id))
            && visited.insert((record.branch, branch.postgres_directory.clone()))
        {
            used.entry(branch.postgres_directory.clone()).or_default().extend(list_dependencies(&record.requirements));
        }
    }
    used
}

async fn record_host_versions(factory: &ServerFactory, used: &UsedDependencies) -> Result<()> {
    let mut installations = Vec::new();
    for (directory, dependencies) in used {
        let versions = match factory.dependency_prober.probe_host(factory, directory.as_deref(), dependencies).await {
            // The host lacks the installation.
            Err(error) if error.kind == ErrorKind::InvalidInput => {
                dependencies.iter().map(|dependency| (dependency.clone(), None)).collect()
            }
            result => result?,
        };
        installations.push((directory.clone(), versions));
    }
    let (records, node) = (&factory.cluster.records, factory.cluster.context.name.clone());
    let stored = records.dependencies.hosts.get_record(&node);
    if stored.map_or(installations.is_empty(), |stored| stored.installations == installations) {
        return Ok(());
    }
    records.metadata.put_record(&HostVersionsRecord { node, installations }).await
}

/// Keeps this host's `HostVersionsRecord` current.
pub async fn publish_host_versions(factory: &ServerFactory) -> Infallible {
    let records = &factory.cluster.records;
    let (mut probed, mut reprobe_time) = (UsedDependencies::new(), Instant::now());
    let (mut branch_changes, mut requirement_changes) =
        (records.branches.subscribe_changes(), records.dependencies.requirements.subscribe_changes());
    loop {
        while branch_changes.try_recv().is_ok() || requirement_changes.try_recv().is_ok() {}
        let used = list_used_dependencies(records);
        if used != probed || Instant::now() >= reprobe_time {
            if let Err(error) = record_host_versions(factory, &used).await {
                tracing::warn!(%error, "this host's libraries and collation versions were not recorded");
            }
            (probed, reprobe_time) = (used, Instant::now() + REPROBE_INTERVAL);
        }
        sleep(POLL_INTERVAL).await;
        tokio::select! {
            _ = branch_changes.recv() => {}
            _ = requirement_changes.recv() => {}
            () = tokio::time::sleep_until(reprobe_time) => {}
        }
    }
}
