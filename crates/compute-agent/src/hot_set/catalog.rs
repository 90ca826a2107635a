//! A branch's published hot sets, as objects named `hot-sets/LSN` under the branch's prefix.
//!
//! Older hot sets are thinned, so their number grows with the logarithm of the history's length and one request lists
//! them all. The time between two that remain is at most about half of their age.

use std::collections::HashSet;
use std::time::Duration;

use branchline_compute_shared::HotPage;
use branchline_metadata::records::{BranchRecord, HorizonRecord};
use branchline_node::NodeContext;
use branchline_types::{BranchId, Error, Key, Lsn, Result};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use super::encoding::{PageOrder, decode_hot_set};
use crate::blocking::run_blocking;

/// Retained hot sets per doubling of age.
const BUCKETS_PER_OCTAVE: u64 = 4;
/// How many ancestors are searched. Further back, a hot set says little about the branch.
const MAX_ANCESTOR_COUNT: usize = 3;
/// A swap waits for the hot set, and the object store's client would retry for minutes.
const LISTING_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    lsn: Lsn,
    /// Seconds since 1970, on the object store's clock.
    publication_time: u64,
}

fn get_prefix(branch: BranchId) -> Path {
    Path::from(format!("{}/hot-sets", branch.get_object_prefix()))
}

fn get_object_path(branch: BranchId, lsn: Lsn) -> Path {
    Path::from(format!("{}/{:016x}", get_prefix(branch), lsn.0))
}

/// Returns the entries in LSN order.
async fn list_entries(context: &NodeContext, branch: BranchId) -> Result<Vec<Entry>> {
    let listing = context.objects.list(Some(&get_prefix(branch))).try_collect::<Vec<_>>();
    let build_error = |_| Error::unavailable(format!("the object store listed no hot sets in {LISTING_TIMEOUT:?}"));
    let objects = tokio::time::timeout(LISTING_TIMEOUT, listing).await.map_err(build_error)?;
    let parse_entry = |object: &object_store::ObjectMeta| {
        let lsn = Lsn(u64::from_str_radix(object.location.filename()?, 16).ok()?);
        Some(Entry { lsn, publication_time: object.last_modified.timestamp().try_into().ok()? })
    };
    let mut entries: Vec<_> = objects.map_err(Error::unavailable)?.iter().filter_map(parse_entry).collect();
    entries.sort();
    Ok(entries)
}

/// Returns a value that changes whenever the branch publishes a hot set.
pub async fn find_latest_publication(context: &NodeContext, branch: BranchId) -> Result<Option<(Lsn, u64)>> {
    Ok(list_entries(context, branch).await?.last().map(|entry| (entry.lsn, entry.publication_time)))
}

/// Returns the pages of the branch's latest hot set, hottest first.
pub async fn load_latest_keys(context: &NodeContext, branch: BranchId) -> Result<Vec<Key>> {
    let pages = load_hot_set(context, branch, Lsn::MAX, PageOrder::AllTraffic).await?;
    run_blocking(move || Ok(pages.iter().map(|page| page.key).collect())).await
}

/// Returns the last hot set at or before `lsn` in the branch's history, hottest first. A later one could describe the
/// very mistake that a restore undoes, so it is used only if there is no other.
pub async fn load_hot_set(context: &NodeContext, branch: BranchId, lsn: Lsn, order: PageOrder) -> Result<Vec<HotPage>> {
    let record = context.metadata.get_required::<BranchRecord>(&branch).await?;
    let ancestors = record.ancestry.iter().take(MAX_ANCESTOR_COUNT).map(|fork| (fork.branch, fork.position.lsn));
    let listings = std::iter::once((branch, lsn)).chain(ancestors).map(|(branch, limit)| async move {
        let entries = list_entries(context, branch).await?;
        let earlier = entries.iter().rfind(|entry| entry.lsn <= limit);
        let get_path = |entry: &Entry| get_object_path(branch, entry.lsn);
        Ok::<_, Error>((earlier.map(get_path), entries.first().map(get_path)))
    });
    let (earlier, later): (Vec<_>, Vec<_>) = futures::future::try_join_all(listings).await?.into_iter().unzip();
    let Some(path) = earlier.into_iter().chain(later).flatten().next() else { return Ok(Vec::new()) };
    let object = async { context.objects.get(&path).await?.bytes().await }.await.map_err(Error::unavailable)?;
    run_blocking(move || decode_hot_set(&object, order)).await
}

pub async fn store_hot_set(context: &NodeContext, branch: BranchId, lsn: Lsn, object: Vec<u8>) -> Result<()> {
    context.objects.put(&get_object_path(branch, lsn), object.into()).await.map(drop).map_err(Error::unavailable)
}

pub async fn delete_obsolete_hot_sets(context: &NodeContext, branch: BranchId) -> Result<()> {
    let horizon = context.metadata.get_record::<HorizonRecord>(&branch).await?.map_or(Lsn::ZERO, |record| record.lsn);
    for entry in select_obsolete_entries(&list_entries(context, branch).await?, horizon) {
        context.objects.delete(&get_object_path(branch, entry.lsn)).await.map_err(Error::unavailable)?;
    }
    Ok(())
}

/// Keeps the newest entry, and the oldest of each time bucket. Buckets double with age and nest, so the choice is stable.
fn select_obsolete_entries(entries: &[Entry], horizon: Lsn) -> Vec<Entry> {
    let Some((newest, older)) = entries.split_last() else { return Vec::new() };
    let first_needed_index = entries.iter().rposition(|entry| entry.lsn <= horizon).unwrap_or(0);
    let mut buckets = HashSet::new();
    let mut is_first_of_bucket = |entry: &Entry| {
        let age = Duration::from_secs(newest.publication_time.saturating_sub(entry.publication_time));
        let width_exponent = (age.as_secs() / BUCKETS_PER_OCTAVE).max(1).ilog2();
        buckets.insert((width_exponent, entry.publication_time >> width_exponent))
    };
    let entries = older.iter().enumerate();
    entries
        .filter(|(index, entry)| *index < first_needed_index || !is_first_of_bucket(entry))
        .map(|(_, entry)| *entry)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn month_of_hot_sets_stays_few_and_close_to_every_target() {
        let mut entries = Vec::new();
        let now = 30 * 86_400;
        for time in (0..=now).step_by(30) {
            entries.push(Entry { lsn: Lsn(time + 1), publication_time: time });
            let obsolete = select_obsolete_entries(&entries, Lsn::ZERO);
            entries.retain(|entry| !obsolete.contains(entry));
        }
        assert!(entries.len() < 100, "entry_count={}", entries.len());
        assert_eq!(entries[0].publication_time, 0);
        for pair in entries.windows(2) {
            let gap = pair[1].publication_time - pair[0].publication_time;
            let age = now - pair[1].publication_time;
            assert!(gap <= 60 + age / 2, "gap={gap} at age={age}");
        }
    }

    #[test]
    fn last_hot_set_before_the_horizon_is_kept() {
        let entries = [10, 20, 30].map(|lsn| Entry { lsn: Lsn(lsn), publication_time: lsn });
        assert_eq!(select_obsolete_entries(&entries, Lsn(25)), entries[..1]);
        assert_eq!(select_obsolete_entries(&entries, Lsn(99)), entries[..2]);
    }
}
