//! Keeps a server from serving under another collation version than the one by which the branch's indexes are sorted.
//!
//! A swap's replacement is checked by its predecessor. Every other server is compared with the `RequirementsRecord`: first by its
//! host's record, and then by its own answers, because a package upgrade outdates that record. It logs in to every database
//! only if those answers leave a doubt.

use std::collections::BTreeSet;

use branchline_metadata::records::BranchRecord;
use branchline_types::dependencies::{Dependency, HostVersions, Requirement};
use branchline_types::{BranchId, Error, Lsn, Result};

use super::catalogs::{FIRST_LOGIN_TIMEOUT, limit_duration, list_collations, list_requirements};
use super::tracker::{has_own_requirements, store_requirements};
use crate::admin::build_text_expression;
use crate::cluster_client::ClusterClient;
use crate::records::Records;
use crate::server::Server;
use crate::server_factory::ServerSpec;

fn refuse_changes(host_name: &str, changes: Vec<String>) -> Result<()> {
    let Some(change) = changes.first() else { return Ok(()) };
    Err(Error::refused(format!(
        "{host_name} {change}; the branch waits for a host with that version, or for `branchline swap --accept-collation-change`"
    )))
}

fn list_changes(requirements: &[Requirement], versions: &HostVersions) -> Vec<String> {
    requirements.iter().filter_map(|requirement| requirement.describe_version_change(versions)).collect()
}

fn list_versions(requirements: &[Requirement]) -> HostVersions {
    requirements
        .iter()
        .map(|requirement| (requirement.dependency.clone(), requirement.server_version.clone()))
        .collect()
}

/// Returns `Refused` before PostgreSQL runs. An inherited record proves no mismatch.
pub fn check_host_collations(cluster: &ClusterClient, spec: &ServerSpec) -> Result<()> {
    let (tables, node) = (&cluster.records.dependencies, &cluster.context.name);
    let (Some(record), Some(host)) = (tables.requirements.get_record(&spec.branch), tables.hosts.get_record(node))
    else {
        return Ok(());
    };
    let installation = host.installations.iter().find(|(directory, _)| *directory == spec.compute.postgres_directory);
    let changes = installation.map(|(_, versions)| list_changes(&record.requirements, versions));
    refuse_changes(&node.to_string(), changes.unwrap_or_default())
}

/// Lists the databases' default collations, and those of one database that have a locale of `recorded`. A sample of its
/// predefined ones shows whether the libraries have changed since `initdb`.
async fn sample_collations(server: &Server, recorded: &[Requirement]) -> Result<Vec<Requirement>> {
    let build_locale = |requirement: &Requirement| match &requirement.dependency {
        Dependency::IcuLocale(locale) | Dependency::LibcLocale(locale) => Some(build_text_expression(locale)),
        Dependency::Library { .. } => None,
    };
    let locales: BTreeSet<_> =
        recorded.iter().filter_map(build_locale).chain(["'und'".into(), "'sv'".into()]).collect();
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_object('is_icu', provider = 'i', 'locale', locale, 'indexes', '[]'::json,
            'catalog_version', catalog_version, 'server_version', server_version)
        FROM (SELECT datlocprovider, coalesce(datlocale, datcollate), datcollversion, pg_database_collation_actual_version(oid)
            FROM pg_database WHERE datlocprovider IN ('c', 'i')
            UNION SELECT collprovider, coalesce(colllocale, collcollate), collversion, pg_collation_actual_version(oid)
            FROM pg_collation WHERE collprovider IN ('c', 'i') AND (coalesce(colllocale, collcollate) IN ({})
                OR oid = (SELECT min(oid) FROM pg_collation WHERE collprovider = 'c' AND collversion IS NOT NULL))
        ) AS collations (provider, locale, catalog_version, server_version)))",
        Vec::from_iter(locales).join(", ")
    );
    list_collations(&server.admin.open_session().await?, "", &query).await
}

/// Tells whether an earlier primary of `branch` can have begun to use a collation, and failed before it recorded that.
/// An import's first server has no such predecessor.
fn may_lack_requirements(records: &Records, branch: &BranchRecord, start_lsn: Lsn) -> bool {
    has_own_requirements(branch)
        && branch.ancestry.first().is_none_or(|fork| fork.position.lsn < start_lsn)
        && records.databases.get_record(&branch.id.get_database()).is_some_and(|database| database.is_ready)
}

/// Returns `Refused` if `server` must get no client. `start_lsn` is the end of the log for a new primary.
pub async fn check_server_collations(
    records: &Records,
    branch: BranchId,
    server: &Server,
    start_lsn: Option<Lsn>,
) -> Result<()> {
    let Some(branch) = records.branches.get_record(&branch) else { return Ok(()) };
    let record = records.dependencies.find_requirements(&branch);
    let is_inherited = record.as_ref().is_none_or(|record| record.branch != branch.id);
    let mut recorded = record.as_ref().map(|record| record.requirements.clone()).unwrap_or_default();
    recorded.retain(|requirement| requirement.catalog_version.is_some());
    let may_lack_requirements = start_lsn.is_some_and(|lsn| may_lack_requirements(records, &branch, lsn));
    if recorded.is_empty() && !may_lack_requirements {
        return Ok(());
    }
    // A prepared transaction can lock any catalog, and only a running server can end it.
    let sample = limit_duration(FIRST_LOGIN_TIMEOUT, sample_collations(server, &recorded)).await;
    let Ok(sample) = sample.inspect_err(|error| tracing::warn!(%error, "only the host's record shows its collations"))
    else {
        return Ok(());
    };
    let mut versions = list_versions(&sample);
    let is_confirmed = |requirement: &Requirement| {
        requirement.find_version(&versions).is_some() && requirement.describe_version_change(&versions).is_none()
    };
    let has_new_libraries = sample.iter().any(|collation| collation.describe_collation_change().is_some());
    if recorded.iter().all(is_confirmed) && !(may_lack_requirements && has_new_libraries) {
        return Ok(());
    }
    let listing = list_requirements(&server.admin, false).await;
    let is_complete =
        listing.as_ref().is_ok_and(|listed| listed.iter().all(|entry| entry.presumption_reason.is_none()));
    let mut listed = listing.unwrap_or_default();
    listed.retain(|requirement| requirement.presumption_reason.is_none());
    versions.extend(list_versions(&listed));
    if !is_inherited || !is_complete {
        refuse_changes("the server", list_changes(&recorded, &versions))?;
    }
    // Where no record has this server's version, the indexes have that of the catalog.
    let mut changes = Vec::new();
    for requirement in &mut listed {
        let is_accepted = match recorded.iter().find(|other| other.dependency == requirement.dependency) {
            Some(other) => other.describe_version_change(&versions).is_none(),
            None => !may_lack_requirements,
        };
        if let Some(change) = requirement.describe_collation_change().filter(|_| !is_accepted) {
            changes.push(change);
            requirement.server_version = requirement.catalog_version.clone();
        }
    }
    if !changes.is_empty() && may_lack_requirements && is_complete {
        // Placement then finds a matching host, and an operator can accept the change.
        store_requirements(records, &branch, listed).await?;
    }
    refuse_changes("the server", changes)
}
