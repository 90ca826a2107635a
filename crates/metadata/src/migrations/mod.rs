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

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use branchline_types::{Error, Result};
use semver::Version;
use serde_json::Value;
use tracing::instrument::WithSubscriber;
use tracing::subscriber::NoSubscriber;

use self::conversion::Conversion;
use self::steps::MIGRATIONS;
use crate::records::{FormatRecord, NodeRecord};
use crate::store::Operation;
use crate::{KEY_ROOT, Metadata, TableCache};

/// This release serves only metadata on which the migrations up to that release are complete.
const MIN_SERVED_RELEASE: Version = Version::new(0, 2, 0);
/// The removal of the last node of an earlier release also lets the format advance, after at most this long.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(30);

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

impl Metadata {
    /// Tells whether the format of this release is in force, so that no node of an earlier release is registered or can
    /// start. Until then, a node must write no record, field or variant that the previous release does not know.
    ///
    /// It reads etcd only until the result is `true`, which is final.
    pub async fn is_latest_format_in_force(&self) -> Result<bool> {
        if !self.has_latest_format.load(Ordering::Relaxed) {
            let format = self.get_record::<FormatRecord>(&()).await?;
            let is_in_force = runner::count_complete_migrations(format.as_deref()) >= MIGRATIONS.len();
            self.has_latest_format.fetch_or(is_in_force, Ordering::Relaxed);
        }
        Ok(self.has_latest_format.load(Ordering::Relaxed))
    }
}

fn find_refusal(format: &FormatRecord, migrations: &[Migration]) -> Option<Error> {
    let (FormatRecord { number, minimum_release, .. }, max_number) = (format, migrations.len());
    (*number > max_number).then(|| Error::refused(format!(
        "the metadata has format {number}, which needs Branchline {minimum_release} or later; this program knows formats up to {max_number}"
    )))
}

/// Returns `Refused` if a later release has begun a migration.
pub async fn check_format(metadata: &Metadata) -> Result<()> {
    let format = metadata.get_record::<FormatRecord>(&()).await?;
    format.and_then(|format| find_refusal(&format, MIGRATIONS)).map_or(Ok(()), Err)
}

fn select_migrations<'a>(migrations: &'a [Migration], release: &Version) -> &'a [Migration] {
    &migrations[..migrations.partition_point(|migration| migration.release <= *release)]
}

/// Completes the migrations without which this release cannot serve. No node of an earlier protocol may be running.
pub async fn run_required_migrations(metadata: &Metadata) -> Result<()> {
    check_format(metadata).await?;
    runner::run_migrations(metadata, select_migrations(MIGRATIONS, &MIN_SERVED_RELEASE)).await
}

/// Returns a store in memory with the migrated contents of `entries`, which are keys and values.
pub async fn build_migrated_copy(entries: impl Iterator<Item = (String, Vec<u8>)>) -> Result<Metadata> {
    let copy = Metadata::create_in_memory();
    let puts = entries.map(|(key, value)| Operation::Put { key, value }).collect();
    copy.get_store().commit_transaction(Vec::new(), puts).await?;
    run_required_migrations(&copy).with_subscriber(NoSubscriber::new()).await?;
    Ok(copy)
}

/// Returns `metadata`, or a migrated copy if it needs migrations. It is for the reads that precede them.
pub async fn open_migrated_view(metadata: &Metadata) -> Result<Metadata> {
    if metadata.get_record::<FormatRecord>(&()).await?.as_deref() == Some(&get_latest_format()) {
        return Ok(metadata.clone());
    }
    let (entries, _) = metadata.get_store().list_entries(KEY_ROOT).await?;
    build_migrated_copy(entries.into_iter().map(|entry| (entry.key, entry.value))).await
}

/// Runs the migrations that every registered node knows.
async fn advance_format(metadata: &Metadata, migrations: &[Migration]) -> Result<()> {
    // Format 0 is left only by `run_required_migrations`.
    if metadata.get_record::<FormatRecord>(&()).await?.is_none_or(|format| *format == build_format(migrations)) {
        return Ok(());
    }
    let nodes = metadata.list_records::<NodeRecord>(&()).await?;
    // A version that cannot be parsed counts as the oldest.
    match nodes.iter().map(|node| Version::parse(&node.version).ok()).min().flatten() {
        Some(release) => runner::run_migrations(metadata, select_migrations(migrations, &release)).await,
        None => Ok(()),
    }
}

/// A node calls it once it has registered its release, so the last node of a rolling upgrade advances the format. It
/// returns `Refused` if the format advances beyond this release.
pub async fn run_rolling_migrations(metadata: &Metadata) -> Result<Infallible> {
    let formats = metadata.watch_table::<FormatRecord>().await?;
    while !metadata.is_latest_format_in_force().await? {
        match advance_format(metadata, MIGRATIONS).await {
            Err(error) if !error.is_retryable() => tracing::warn!(%error, "cannot advance the metadata's format"),
            result => result?,
        }
        let latest_format = formats.wait_until(|formats| {
            let format = formats.get_record(&())?;
            (runner::count_complete_migrations(Some(&format.value)) >= MIGRATIONS.len()).then_some(())
        });
        _ = tokio::time::timeout(ADVANCE_INTERVAL, latest_format).await;
    }
    let find_error = |formats: &TableCache<FormatRecord>| find_refusal(&*formats.get_record(&())?, MIGRATIONS);
    Err(formats.wait_until(find_error).await)
}
