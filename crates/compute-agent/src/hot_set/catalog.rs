//! A branch's published hot sets, as objects named `hot-sets/LSN` under the branch's prefix.
//!
//! Older hot sets are thinned, so their number grows with the logarithm of the history's length and one request lists
//! them all. Any target finds a hot set that was current at most a third of the target's age before it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use branchline_compute_shared::HotPage;
use branchline_metadata::records::{BranchRecord, HorizonRecord};
use branchline_node::NodeContext;
use branchline_types::{BranchId, Error, Key, Lsn, Result, Timestamp};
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
const UNIX_EPOCH: Timestamp = Timestamp(-946_684_800_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    lsn: Lsn,
    /// Seconds since 1970, on the object store's clock.
    publication_time: u64,
    /// Distinguishes the hot sets that are published at one LSN within one second.
    etag_hash: u64,
}

/// Differs between any two publications of a branch.
pub type PublicationId = (Lsn, u64);

impl Entry {
    fn get_id(&self) -> PublicationId {
        (self.lsn, self.etag_hash)
    }
}

#[derive(Default)]
pub struct HotSet {
    /// `None` if the branch's history has no hot set.
    pub id: Option<PublicationId>,
    /// Hottest first.
    pub pages: Vec<HotPage>,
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
        let mut hasher = DefaultHasher::new();
        (&object.e_tag, object.last_modified).hash(&mut hasher);
        Some(Entry {
            lsn,
            publication_time: object.last_modified.timestamp().try_into().ok()?,
            etag_hash: hasher.finish(),
        })
    };
    let mut entries: Vec<_> = objects.map_err(Error::unavailable)?.iter().filter_map(parse_entry).collect();
    entries.sort();
    Ok(entries)
}

pub async fn find_latest_publication(context: &NodeContext, branch: BranchId) -> Result<Option<PublicationId>> {
    Ok(list_entries(context, branch).await?.last().map(Entry::get_id))
}

/// Returns the pages of the branch's latest hot set, hottest first.
pub async fn load_latest_keys(context: &NodeContext, branch: BranchId) -> Result<Vec<Key>> {
    let pages = load_hot_set(context, branch, Lsn::MAX, PageOrder::AllTraffic).await?.pages;
    run_blocking(move || Ok(pages.iter().map(|page| page.key).collect())).await
}

/// A time target resolves to the LSN of the last commit before it, and reads change the hot set without a commit. So an
/// entry with a higher LSN still precedes the target if it was published by `target_time`.
fn find_last_entry_before(entries: &[Entry], target_lsn: Lsn, target_time: Option<Timestamp>) -> Option<&Entry> {
    let target_seconds = target_time.map(|time| time.get_duration_since(UNIX_EPOCH).as_secs());
    entries.iter().rfind(|entry| entry.lsn <= target_lsn || Some(entry.publication_time) <= target_seconds)
}

/// Returns the last hot set at or before `lsn` in the branch's history. A later one could describe the
/// very mistake that a restore undoes, so it is used only if there is no other.
pub async fn load_hot_set(context: &NodeContext, branch: BranchId, lsn: Lsn, order: PageOrder) -> Result<HotSet> {
    let record = context.metadata.get_required::<BranchRecord>(&branch).await?;
    let mut fork_time = record.parent_time;
    let forks = record.ancestry.iter().take(MAX_ANCESTOR_COUNT).filter(|fork| fork.position.lsn > record.get_min_lsn());
    let ancestors = forks.map(|fork| (fork.branch, fork.position.lsn, fork_time.take()));
    let listings = std::iter::once((branch, lsn, None)).chain(ancestors).map(|(branch, lsn, time)| async move {
        let entries = list_entries(context, branch).await?;
        let earlier = find_last_entry_before(&entries, lsn, time);
        let locate_entry = |entry: &Entry| (entry.get_id(), get_object_path(branch, entry.lsn));
        Ok::<_, Error>((earlier.map(locate_entry), entries.first().map(locate_entry)))
    });
    let (earlier, later): (Vec<_>, Vec<_>) = futures::future::try_join_all(listings).await?.into_iter().unzip();
    let Some((id, path)) = earlier.into_iter().chain(later).flatten().next() else { return Ok(HotSet::default()) };
    let object = async { context.objects.get(&path).await?.bytes().await }.await.map_err(Error::unavailable)?;
    Ok(HotSet { id: Some(id), pages: run_blocking(move || decode_hot_set(&object, order)).await? })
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

/// Keeps the first needed entry, and the last of each time bucket, which stayed current beyond the bucket's end. Buckets
/// double with age and nest, so the choice is stable.
fn select_obsolete_entries(entries: &[Entry], horizon: Lsn) -> Vec<Entry> {
    let Some(newest) = entries.last() else { return Vec::new() };
    let first_needed_index = entries.iter().rposition(|entry| entry.lsn <= horizon).unwrap_or(0);
    let is_replaced_within_bucket = |pair: &&[Entry]| {
        let age_seconds = newest.publication_time.saturating_sub(pair[1].publication_time);
        let width_exponent = (age_seconds / BUCKETS_PER_OCTAVE).max(1).ilog2();
        pair[0].publication_time >> width_exponent == pair[1].publication_time >> width_exponent
    };
    let thinned_entries = entries[first_needed_index + 1..].windows(2).filter(is_replaced_within_bucket);
    entries[..first_needed_index].iter().copied().chain(thinned_entries.map(|pair| pair[0])).collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn month_of_hot_sets_stays_few_and_close_to_every_target() {
        let mut entries = Vec::new();
        let now = 30 * 86_400;
        for time in (0..=now).step_by(30) {
            entries.push(Entry { lsn: Lsn(time + 1), publication_time: time, etag_hash: 0 });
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
    fn thinning_keeps_a_hot_set_that_was_current_shortly_before_each_target() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut all_entries, mut entries, mut now) = (Vec::new(), Vec::new(), 0);
            for index in 0..300 {
                // A cache fills in a burst of publications, and its last hot set then stays current for long.
                now += if random.random_ratio(1, 8) { random.random_range(60..100_000) } else { 2 };
                all_entries.push(Entry { lsn: Lsn(index), publication_time: now, etag_hash: 0 });
                entries.extend(all_entries.last());
                let obsolete = select_obsolete_entries(&entries, Lsn::ZERO);
                entries.retain(|entry| !obsolete.contains(entry));
            }
            assert!(entries.len() < 100, "entry_count={} with seed={seed}", entries.len());
            for pair in all_entries.windows(2) {
                let target_time = pair[1].publication_time - 1;
                let selected = find_last_entry_before(&entries, pair[0].lsn, None).unwrap();
                let replacement_time = all_entries[selected.lsn.0 as usize + 1].publication_time;
                assert!(
                    target_time.saturating_sub(replacement_time) <= (now - target_time) / 3,
                    "target_time={target_time} gets {selected:?} at now={now} with seed={seed}"
                );
            }
        }
    }

    #[test]
    fn time_target_gets_a_hot_set_that_was_published_after_its_last_commit() {
        let entries = [10, 20, 30].map(|lsn| Entry { lsn: Lsn(lsn), publication_time: lsn, etag_hash: 0 });
        assert_eq!(find_last_entry_before(&entries, Lsn(15), None), Some(&entries[0]));
        assert_eq!(
            find_last_entry_before(&entries, Lsn(15), Some("1970-01-01T00:00:29Z".parse().unwrap())),
            Some(&entries[1])
        );
    }

    #[test]
    fn last_hot_set_before_the_horizon_is_kept() {
        let entries = [10, 20, 30].map(|lsn| Entry { lsn: Lsn(lsn), publication_time: lsn, etag_hash: 0 });
        assert_eq!(select_obsolete_entries(&entries, Lsn(25)), entries[..1]);
        assert_eq!(select_obsolete_entries(&entries, Lsn(99)), entries[..2]);
    }
}
