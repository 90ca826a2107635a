//! The migrations. Format N is the result of the first N, so a released entry never moves or changes.
//!
//! A migration works on JSON, because the record types describe only the latest format.

use branchline_types::{BranchId, Error, Result};
use semver::Version;
use serde::Deserialize;
use serde_json::{Value, json};

use super::writes_periods::convert_departure_times;
use super::{Conversion, Migration};
use crate::KEY_ROOT;

const RELEASE_0_2: Version = Version::new(0, 2, 0);
const RELEASE_0_3: Version = Version::new(0, 3, 0);

pub(super) static MIGRATIONS: &[Migration] = &[
    Migration { release: RELEASE_0_2, table: "cluster", convert_record: exclude_unnumbered_releases },
    Migration { release: RELEASE_0_2, table: "computes", convert_record: build_server_list },
    Migration { release: RELEASE_0_2, table: "compute-statuses", convert_record: remove_standby_pid },
    Migration { release: RELEASE_0_2, table: "endpoints", convert_record: convert_departure_times },
    Migration { release: RELEASE_0_2, table: "archiving", convert_record: remove_resent_history_files },
    Migration { release: RELEASE_0_2, table: "archiving-cursors", convert_record: remove_timeline_aliases },
    Migration { release: RELEASE_0_2, table: "endpoints", convert_record: remove_forced_transfer },
    Migration { release: RELEASE_0_2, table: "branches", convert_record: add_scheduled_jobs },
    Migration { release: RELEASE_0_2, table: "databases", convert_record: remove_logging_collector },
    Migration { release: RELEASE_0_2, table: "databases", convert_record: add_major_version },
    Migration { release: RELEASE_0_2, table: "archiving-cursors", convert_record: remove_rewind_position },
    Migration { release: RELEASE_0_2, table: "archiving", convert_record: remove_attempt_flags },
    // It converts nothing, and excludes the nodes that do not know the new fields, tables and variants of that release.
    Migration { release: RELEASE_0_3, table: "cluster", convert_record: |_, _| Ok(()) },
];

/// Returns `None` for an absent or null field.
fn remove_field(object: &mut Value, name: &str) -> Option<Value> {
    object.as_object_mut()?.remove(name).filter(|value| !value.is_null())
}

/// Releases before 0.2.0 read no `FormatRecord`. At their start they decode every key of the table of nodes, and print
/// the value that fails.
fn exclude_unnumbered_releases(_: &mut Value, conversion: &mut Conversion) -> Result<()> {
    conversion.put_entry(format!("{KEY_ROOT}nodes/minimum-release"), &"this cluster needs Branchline 0.2.0 or later");
    Ok(())
}

fn remove_resent_history_files(archiving: &mut Value, _: &mut Conversion) -> Result<()> {
    remove_field(archiving, "recovery_timeline");
    remove_field(archiving, "destination");
    if let Some(Value::Array(files)) = archiving.get_mut("pending_files") {
        files.retain(|file| file["is_resent"] != true);
    }
    // The upgrade has stopped the owner of a claim that names no node.
    if archiving["claim"]["node"].is_null() {
        remove_field(archiving, "claim");
    }
    Ok(())
}

fn remove_timeline_aliases(cursor: &mut Value, _: &mut Conversion) -> Result<()> {
    remove_field(cursor, "aliases");
    Ok(())
}

/// Only the request's outcome keeps the report of a completed move.
fn remove_forced_transfer(endpoint: &mut Value, _: &mut Conversion) -> Result<()> {
    if !endpoint["transfer"]["forced"].is_null() {
        remove_field(endpoint, "transfer");
    }
    Ok(())
}

/// Jobs keep running only on the branch of `writes`, which a pending move can still return to its source. A database
/// without endpoints is still being created or imported.
fn add_scheduled_jobs(branch: &mut Value, conversion: &mut Conversion) -> Result<()> {
    let id = &branch["id"];
    let database = BranchId::deserialize(id).map_err(Error::corruption)?.get_database();
    let writes = conversion.get_value("endpoints", &(database, "writes".to_owned()))?;
    let is_enabled =
        writes.is_none_or(|writes| writes.pointer("/transfer/pending/source").unwrap_or(&writes["branch"]) == id);
    branch["scheduled_jobs"] = json!({"version": 1, "is_enabled": is_enabled});
    Ok(())
}

/// A server does not start with a managed setting among its database's.
fn remove_logging_collector(database: &mut Value, _: &mut Conversion) -> Result<()> {
    if let Some(Value::Object(settings)) = database.get_mut("settings") {
        settings.retain(|name, _| !name.eq_ignore_ascii_case("logging_collector"));
    }
    Ok(())
}

fn build_server_list(compute: &mut Value, _: &mut Conversion) -> Result<()> {
    let primary = remove_field(compute, "primary").ok_or_else(|| Error::corruption("`primary` is absent"))?;
    let mut servers = vec![json!({"role": "primary", "spec": primary})];
    if let Some(Value::Object(mut replacement)) = remove_field(compute, "replacement") {
        replacement.insert("role".into(), "replacement".into());
        servers.push(replacement.into());
    }
    servers.extend(remove_field(compute, "standby").map(|standby| json!({"role": "standby", "spec": standby})));
    compute["servers"] = servers.into();
    Ok(())
}

fn add_major_version(database: &mut Value, _: &mut Conversion) -> Result<()> {
    database["postgres_major_version"] = 18.into();
    Ok(())
}

fn remove_rewind_position(cursor: &mut Value, _: &mut Conversion) -> Result<()> {
    remove_field(cursor, "rewound_from_lsn");
    Ok(())
}

fn remove_attempt_flags(archiving: &mut Value, _: &mut Conversion) -> Result<()> {
    for file in archiving.get_mut("pending_files").and_then(Value::as_array_mut).into_iter().flatten() {
        remove_field(file, "is_in_progress");
        remove_field(file, "may_exist");
    }
    Ok(())
}

fn remove_standby_pid(status: &mut Value, _: &mut Conversion) -> Result<()> {
    if let Some(cache) = status.get_mut("cache") {
        remove_field(cache, "standby_pid");
    }
    Ok(())
}
