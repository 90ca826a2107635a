//! The numbered format of the metadata, and the migrations between formats. `steps.rs` lists them.
//!
//! Each transaction of a migration also stores its position in the [`FormatRecord`], and requires the previous position.
//! So a migration converts each record exactly once, across crashes, concurrent nodes and restores of a backup.

mod conversion;
mod runner;
mod steps;
#[cfg(test)]
mod tests;
mod writes_periods;

use branchline_types::{Error, Result};
use semver::Version;
use serde_json::Value;

use self::conversion::Conversion;
use self::steps::MIGRATIONS;
use crate::records::FormatRecord;
use crate::{Metadata, Versioned};

/// This release serves only metadata on which the migrations up to that release are complete.
const MIN_SERVED_RELEASE: Version = Version::new(0, 2, 0);

struct Migration {
    /// The first release that has the migration.
    release: Version,
    table: &'static str,
    /// Receives each record of `table` in key order. After an error, the record stays as it is, and is logged.
    convert_record: fn(&mut Value, &mut Conversion) -> Result<()>,
}

fn build_format(migrations: &[Migration]) -> FormatRecord {
    let minimum_release = migrations.last().map(|migration| migration.release.to_string()).unwrap_or_default();
    FormatRecord { number: migrations.len(), minimum_release, last_converted_key: None }
}

/// Returns the format of a new cluster.
pub fn get_latest_format() -> FormatRecord {
    build_format(MIGRATIONS)
}

/// Returns the stored format, or `Refused` if a later release has begun a migration.
pub async fn check_format(metadata: &Metadata) -> Result<Option<Versioned<FormatRecord>>> {
    match metadata.get_record::<FormatRecord>(&()).await? {
        Some(format) if format.number > MIGRATIONS.len() => Err(Error::refused(format!(
            "the metadata has format {}, which needs Branchline {} or later; this program knows formats up to {}",
            format.number,
            format.minimum_release,
            MIGRATIONS.len()
        ))),
        format => Ok(format),
    }
}

fn select_migrations<'a>(migrations: &'a [Migration], release: &Version) -> &'a [Migration] {
    &migrations[..migrations.partition_point(|migration| migration.release <= *release)]
}

/// Completes the migrations without which this release cannot serve. No node of an earlier protocol may be running.
pub async fn run_required_migrations(metadata: &Metadata) -> Result<()> {
    check_format(metadata).await?;
    runner::run_migrations(metadata, select_migrations(MIGRATIONS, &MIN_SERVED_RELEASE)).await
}
