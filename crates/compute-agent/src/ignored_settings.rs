//! Starts a server without the settings that prevent its start or every login.
//!
//! `ALTER SYSTEM` is part of a branch's history, and every retained target must start. The search runs only after a
//! failure, and its result lasts for one compute, because another host or PostgreSQL build may accept the setting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use branchline_compute_shared::CONFIGURATION_PATHS;
use branchline_types::{ErrorKind, Result};
use parking_lot::Mutex;

use crate::directory::ServerDirectory;
use crate::server::Server;
use crate::settings::{self, CONFIGURATION_PATH, Settings, read_configuration_file, write_configuration_file};
use crate::trial_server::TrialServer;

/// One line of a configuration file, with its newline.
type Assignment = Vec<u8>;

fn split_lines(contents: &[u8]) -> impl Iterator<Item = &[u8]> {
    contents.split_inclusive(|byte| *byte == b'\n')
}

/// Returns the lines of both configuration files. The last assignment of a setting takes effect.
pub fn read_configuration(directory: &ServerDirectory) -> Result<String> {
    let files =
        CONFIGURATION_PATHS.iter().map(|path| read_configuration_file(directory, path)).collect::<Result<Vec<_>>>()?;
    Ok(String::from_utf8_lossy(&files.join(&b'\n')).into_owned())
}

/// Returns the database's settings and then those of `ALTER SYSTEM`.
pub fn list_user_assignments(directory: &ServerDirectory) -> Result<Vec<Assignment>> {
    let defaults = settings::format_configuration(&Settings::new())?;
    let is_from_user =
        |line: &&[u8]| !line.starts_with(b"#") && split_lines(defaults.as_bytes()).all(|default| default != *line);
    let mut assignments = Vec::new();
    for path in CONFIGURATION_PATHS {
        assignments
            .extend(split_lines(&read_configuration_file(directory, path)?).filter(is_from_user).map(<[u8]>::to_vec));
    }
    Ok(assignments)
}

/// Returns the names of the database's own settings without which `server` had to start. Call it before any reload.
pub fn list_missing_settings(server: &Server) -> Result<Vec<String>> {
    if server.ignored_settings.is_empty() {
        return Ok(Vec::new());
    }
    let expected = settings::format_configuration(&server.user_settings)?;
    let actual = read_configuration_file(&server.directory, CONFIGURATION_PATH)?;
    let missing_lines =
        split_lines(expected.as_bytes()).filter(|line| split_lines(&actual).all(|other| other != *line));
    Ok(missing_lines.map(|line| settings::get_assigned_name(line).into_owned()).collect())
}

/// Clones share the set.
#[derive(Clone, Default)]
pub struct IgnoredSettings(Arc<Mutex<BTreeSet<Assignment>>>);

impl IgnoredSettings {
    /// Repeats `start_server` for as long as each failure has added a setting.
    pub async fn retry_start<T, F: Future<Output = Result<T>>>(&self, start_server: impl Fn() -> F) -> Result<T> {
        loop {
            let ignored_count = self.0.lock().len();
            let result = start_server().await;
            if result.is_ok() || self.0.lock().len() == ignored_count {
                return result;
            }
        }
    }

    pub fn list_names(&self) -> Vec<String> {
        let ignored = self.0.lock();
        let names: BTreeSet<_> = ignored.iter().map(|line| settings::get_assigned_name(line).into_owned()).collect();
        names.into_iter().collect()
    }

    pub fn remove_assignments(&self, directory: &ServerDirectory) -> Result<()> {
        let ignored = self.0.lock().clone();
        for path in CONFIGURATION_PATHS.into_iter().filter(|_| !ignored.is_empty()) {
            let contents = read_configuration_file(directory, path)?;
            let kept_lines: Vec<_> = split_lines(&contents).filter(|line| !ignored.contains(*line)).collect();
            write_configuration_file(directory, path, &kept_lines.concat())?;
        }
        Ok(())
    }

    /// Adds those of `assignments` that `trial_server` cannot run with, and returns whether there are any.
    pub async fn add_fatal_assignments(&self, trial_server: &TrialServer, assignments: &[Assignment]) -> Result<bool> {
        let defaults = settings::format_configuration(&Settings::new())?.into_bytes();
        // A failure of the defaults is a fault of the host.
        trial_server.check_configuration(&defaults).await?;
        let mut accepted_indexes = BTreeSet::new();
        let mut errors = BTreeMap::new();
        // A value can depend on a later one, as a low `max_connections` does on `superuser_reserved_connections`.
        loop {
            let accepted_count = accepted_indexes.len();
            let mut groups: Vec<Vec<usize>> =
                vec![(0..assignments.len()).filter(|index| !accepted_indexes.contains(index)).collect()];
            while let Some(group) = groups.pop().filter(|group| !group.is_empty()) {
                let indexes: BTreeSet<usize> = accepted_indexes.iter().chain(&group).copied().collect();
                let lines: Vec<&[u8]> = indexes.iter().map(|index| &assignments[*index][..]).collect();
                let result = match lines.iter().copied().try_for_each(settings::check_assignment) {
                    Ok(()) => trial_server.check_configuration(&[&defaults[..], &lines.concat()].concat()).await,
                    Err(error) => Err(error),
                };
                match result {
                    Ok(()) => accepted_indexes = indexes,
                    Err(error) if error.kind != ErrorKind::InvalidInput => return Err(error),
                    Err(error) if group.len() == 1 => drop(errors.insert(group[0], error)),
                    Err(_) => groups.extend(group.rchunks(group.len().div_ceil(2)).map(<[usize]>::to_vec)),
                }
            }
            if accepted_indexes.len() == accepted_count {
                break;
            }
        }
        errors.retain(|index, _| !accepted_indexes.contains(index));
        for (index, error) in &errors {
            let name = settings::get_assigned_name(&assignments[*index]);
            tracing::warn!(setting = %name, %error, "the server starts without a setting");
            self.0.lock().insert(assignments[*index].clone());
        }
        Ok(!errors.is_empty())
    }
}
