//! What a branch's catalogs need from a host and its PostgreSQL installation, and the rule that compares the two.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Bounds a refusal's message.
const MAX_DESCRIBED_COUNT: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dependency {
    /// `search_path` is `dynamic_library_path`.
    Library {
        name: String,
        search_path: String,
    },
    LibcLocale(String),
    IcuLocale(String),
}

impl Dependency {
    /// Returns `None` for a locale that every host has, and that has no version.
    pub fn from_libc_locale(name: &str) -> Option<Self> {
        (!["C", "POSIX", "C.UTF-8", "C.utf8"].contains(&name)).then(|| Self::LibcLocale(name.to_owned()))
    }
}

impl fmt::Display for Dependency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Library { name, .. } => write!(formatter, "the library {name:?}"),
            Self::LibcLocale(name) => write!(formatter, "the locale {name:?}"),
            Self::IcuLocale(name) => write!(formatter, "the ICU locale {name:?}"),
        }
    }
}

/// A collation's version, which is empty for a library. It is `None` if the host lacks the dependency.
pub type HostVersion = Option<String>;
/// What one installation on one host provides.
pub type HostVersions = Vec<(Dependency, HostVersion)>;

/// One PostgreSQL database's use of a dependency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requirement {
    pub dependency: Dependency,
    pub database: String,
    /// The collation version in the catalog. With `None`, any version suffices.
    pub catalog_version: Option<String>,
    /// What the server that listed the requirement had.
    pub server_version: HostVersion,
    /// The indexes and partitioned tables that depend on the version. The last entry of a long list counts the others.
    pub indexes: Vec<String>,
    /// Why the catalogs were not read. They are then presumed to use everything that their current host provides.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub presumption_reason: Option<String>,
}

/// How a host compares with a requirement, from the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mismatch {
    #[default]
    None,
    /// The host differs from the catalog exactly as the branch's last server did, so a switch changes nothing.
    Unchanged,
    CollationVersion,
    Missing,
}

impl Requirement {
    /// Returns a requirement that any version satisfies.
    pub fn new(dependency: Dependency, database: impl ToString, server_version: HostVersion) -> Self {
        let database = database.to_string();
        Self {
            dependency,
            database,
            catalog_version: None,
            server_version,
            indexes: Vec::new(),
            presumption_reason: None,
        }
    }

    /// Returns `None` unless the server that listed it has another collation version than the catalog.
    pub fn describe_collation_change(&self) -> Option<String> {
        (self.catalog_version.as_ref()? != self.server_version.as_ref()?)
            .then(|| self.describe_mismatch(&self.server_version))
    }

    /// Returns `None` unless `host` is known to sort by another version than the branch's last server did.
    pub fn describe_version_change(&self, host: &HostVersions) -> Option<String> {
        let version = self.find_version(host)?;
        (self.compare_version(version) == Mismatch::CollationVersion).then(|| self.describe_mismatch(version))
    }

    /// Makes the collation version of `host` the one that later servers need.
    pub fn accept_version(&mut self, host: &HostVersions) {
        if self.describe_version_change(host).is_some() {
            self.server_version = self.find_version(host).cloned().flatten();
        }
    }

    /// Returns `None` if `host` was not probed for the dependency.
    pub fn find_version<'a>(&self, host: &'a HostVersions) -> Option<&'a HostVersion> {
        host.iter().find(|(dependency, _)| *dependency == self.dependency).map(|(_, version)| version)
    }

    /// The server has sorted new index entries by its own version, whatever the catalog records.
    fn get_required_version(&self) -> Option<&String> {
        self.catalog_version.as_ref().map(|catalog_version| self.server_version.as_ref().unwrap_or(catalog_version))
    }

    fn compare_version(&self, host_version: &HostVersion) -> Mismatch {
        match host_version {
            Some(version) if self.get_required_version().is_some_and(|required| required != version) => {
                Mismatch::CollationVersion
            }
            Some(_) if self.catalog_version.is_none() || self.catalog_version == *host_version => Mismatch::None,
            _ if self.server_version == *host_version => Mismatch::Unchanged,
            Some(_) => Mismatch::CollationVersion,
            None => Mismatch::Missing,
        }
    }

    fn describe_mismatch(&self, host_version: &HostVersion) -> String {
        let Self { dependency, database, indexes, .. } = self;
        let required_version = self.get_required_version().filter(|&version| Some(version) != host_version.as_ref());
        if let Some(reason) = &self.presumption_reason {
            let difference = if host_version.is_some() { "has another version of" } else { "lacks" };
            return format!("{difference} {dependency} (possibly in use: {reason})");
        }
        let (Some(actual), Some(expected)) = (host_version, required_version.or(self.catalog_version.as_ref())) else {
            return format!("lacks {dependency} (used in database {database:?})");
        };
        let indexes = if indexes.is_empty() { "none".to_owned() } else { indexes.join(", ") };
        format!(
            "has collation version {actual} of {dependency}, but database {database:?} needs {expected} (indexes: {indexes})"
        )
    }
}

pub fn list_dependencies(requirements: &[Requirement]) -> BTreeSet<Dependency> {
    requirements.iter().map(|requirement| requirement.dependency.clone()).collect()
}

/// Returns the worst mismatch among the dependencies for which `host` was probed.
pub fn find_worst_mismatch(requirements: &[Requirement], host: &HostVersions) -> Mismatch {
    let compare = |requirement: &Requirement| Some(requirement.compare_version(requirement.find_version(host)?));
    requirements.iter().filter_map(compare).max().unwrap_or_default()
}

/// Describes each way in which `host` is known to differ from the catalogs.
pub fn describe_mismatches(requirements: &[Requirement], host: &HostVersions) -> Vec<String> {
    let describe = |requirement: &Requirement| {
        let version = requirement.find_version(host)?;
        (requirement.compare_version(version) != Mismatch::None).then(|| requirement.describe_mismatch(version))
    };
    requirements.iter().filter_map(describe).collect()
}

/// Returns `Refused` if a switch to `host` would lose a dependency or change a collation.
pub fn check_host(
    host_name: impl fmt::Display,
    host: &HostVersions,
    requirements: &[Requirement],
    accepts_collation_change: bool,
) -> Result<()> {
    let worst_accepted = if accepts_collation_change { Mismatch::CollationVersion } else { Mismatch::Unchanged };
    let mut worst_mismatch = Mismatch::None;
    let mut descriptions = Vec::new();
    let (known, presumed): (Vec<_>, Vec<_>) = requirements.iter().partition(|entry| entry.presumption_reason.is_none());
    for requirement in known.into_iter().chain(presumed) {
        let version = requirement.find_version(host).unwrap_or(&None);
        let mismatch = requirement.compare_version(version);
        worst_mismatch = worst_mismatch.max(mismatch);
        descriptions.extend((mismatch > worst_accepted).then(|| requirement.describe_mismatch(version)));
    }
    if let omitted_count @ 1.. = descriptions.len().saturating_sub(MAX_DESCRIBED_COUNT) {
        descriptions.splice(MAX_DESCRIBED_COUNT.., [format!("has {omitted_count} more mismatches")]);
    }
    let remedy = match worst_mismatch {
        _ if descriptions.is_empty() => return Ok(()),
        Mismatch::Missing => "install each on every compute host, or remove its use",
        _ => {
            "to change the version, run `branchline swap` or the import with --accept-collation-change, and then REINDEX"
        }
    };
    Err(Error::refused(format!("{host_name} {}; {remedy}", descriptions.join(", "))))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The oracle: a switch is safe if the new host is as the old one was. The catalog decides only if it needs no
    /// version, or if the old host lacked the dependency and so sorted nothing.
    #[test]
    fn only_new_mismatches_are_refused() {
        let versions = [None, Some("1".to_owned()), Some("2".to_owned()), Some("3".to_owned())];
        let dependency = Dependency::IcuLocale("en".into());
        for index in 0..64 {
            let [catalog, old, new] = [index % 4, index / 4 % 4, index / 16].map(|index| versions[index].clone());
            let is_safe = new == old || (new.is_some() && (catalog.is_none() || (old.is_none() && new == catalog)));
            let host = vec![(dependency.clone(), new.clone())];
            let requirements = [Requirement {
                dependency: dependency.clone(),
                database: "sales".into(),
                catalog_version: catalog,
                server_version: old,
                indexes: Vec::new(),
                presumption_reason: None,
            }];
            let is_accepted = |accepts_change| check_host("host", &host, &requirements, accepts_change).is_ok();
            assert_eq!([false, true].map(is_accepted), [is_safe, is_safe || new.is_some()], "{requirements:?} {new:?}");
        }
    }
}
