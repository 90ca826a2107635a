//! A cache under broken watches, compaction and records that it cannot decode.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use branchline_types::{BranchId, DatabaseId, ErrorKind, Lsn, Timestamp};
use futures::StreamExt;
use rand::prelude::*;
use serde_json::json;

use super::*;
use crate::records::{DatabaseNameRecord, HorizonRecord};
use crate::store::memory::MemoryStore;
use crate::store::{Condition, EventStream, Operation, Store};
use crate::{Revision, Transaction};

/// Each watch ends after three batches, and every fifth one finds its history compacted.
#[derive(Default)]
struct UnstableStore {
    store: MemoryStore,
    watch_count: AtomicUsize,
    listing_count: AtomicUsize,
}

#[async_trait]
impl Store for UnstableStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        self.store.get_entry(key).await
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        self.listing_count.fetch_add(1, Ordering::Relaxed);
        self.store.list_entries(prefix).await
    }

    async fn commit_transaction(
        &self,
        conditions: Vec<Condition>,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>> {
        self.store.commit_transaction(conditions, operations).await
    }

    async fn watch_entries(&self, prefix: &str, first_revision: Revision) -> Result<EventStream> {
        if self.watch_count.fetch_add(1, Ordering::Relaxed) % 5 == 4 {
            return Err(Error::not_found("compacted"));
        }
        Ok(self.store.watch_entries(prefix, first_revision).await?.take(3).boxed())
    }
}

async fn put_bytes(metadata: &Metadata, name: &String, value: Vec<u8>) {
    let put = Operation::Put { key: format_key::<DatabaseNameRecord>(name), value };
    metadata.get_store().commit_transaction(Vec::new(), vec![put]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cache_follows_a_model_and_lists_only_after_compaction() {
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let store = Arc::new(UnstableStore::default());
        let metadata = Metadata::new(store.clone());
        let cache = metadata.watch_table::<DatabaseNameRecord>().await.unwrap();
        let mut changes = cache.subscribe_changes();
        // `None` is a value that cannot be decoded.
        let mut model: BTreeMap<String, Option<DatabaseId>> = BTreeMap::new();
        for _ in 0..30 {
            let mut deleted_names = Vec::new();
            for _ in 0..random.random_range(1..8) {
                let (name, id) = (random.random_range(0..6).to_string(), DatabaseId(random.random()));
                if random.random_bool(0.2) {
                    let deletion = Transaction::new().delete_record::<DatabaseNameRecord>(&name);
                    metadata.commit_transaction(deletion).await.unwrap();
                    model.remove(&name);
                    deleted_names.push(name);
                } else if random.random_bool(0.3) {
                    put_bytes(&metadata, &name, vec![0xff]).await;
                    model.insert(name, None);
                } else {
                    metadata.put_record(&DatabaseNameRecord { name: name.clone(), id }).await.unwrap();
                    model.insert(name, Some(id));
                }
            }
            tokio::time::sleep(Duration::from_secs(60)).await;
            for name in (0..6).map(|index| index.to_string()) {
                let actual =
                    cache.require_complete(&name).ok().map(|()| cache.get_record(&name).map(|record| record.id));
                assert_eq!(actual, model.get(&name).map_or(Some(None), |id| id.map(Some)), "seed={seed} name={name}");
            }
            while let Ok(change) = changes.try_recv() {
                assert!(
                    !matches!(change, Change::Delete(record) if !deleted_names.contains(&record.name)),
                    "seed={seed}"
                );
            }
        }
        let [watch_count, listing_count] =
            [&store.watch_count, &store.listing_count].map(|count| count.load(Ordering::Relaxed));
        assert_eq!(listing_count, 1 + watch_count / 5, "seed={seed}");
        let listing = metadata.list_records::<DatabaseNameRecord>(&()).await;
        assert_eq!(listing.is_ok(), model.values().all(Option::is_some), "seed={seed}");
        let known = metadata.list_known_records::<DatabaseNameRecord>(&()).await.unwrap();
        assert!(known.iter().map(|record| record.id).eq(model.into_values().flatten()), "seed={seed}");
    }
}

#[tokio::test]
async fn record_with_an_unknown_field_is_read_but_not_rewritten() {
    let (metadata, name) = (Metadata::create_in_memory(), "shop".to_owned());
    let value = json!({"name": name, "id": DatabaseId(1), "region": "north"});
    put_bytes(&metadata, &name, value.to_string().into_bytes()).await;
    let record = metadata.watch_table::<DatabaseNameRecord>().await.unwrap().get_record(&name).unwrap();
    let transaction = Transaction::new().require_unchanged(&record);
    let error = metadata.commit_transaction(transaction.clone().put_record(&record.value)).await.unwrap_err();
    assert!(error.kind == ErrorKind::Refused && error.message.contains("`region`"), "{error}");
    let deletion = transaction.delete_record::<DatabaseNameRecord>(&name);
    assert!(metadata.commit_transaction(deletion).await.unwrap().is_some());
}

#[tokio::test]
async fn commit_of_changed_fields_keeps_an_unknown_field() {
    let (metadata, name) = (Metadata::create_in_memory(), "shop".to_owned());
    let build_value = |id| json!({"name": name, "id": DatabaseId(id), "region": "north"});
    put_bytes(&metadata, &name, build_value(1).to_string().into_bytes()).await;
    let record = metadata.get_required::<DatabaseNameRecord>(&name).await.unwrap();
    for (id, is_current) in [(2, true), (3, false)] {
        let changed = DatabaseNameRecord { id: DatabaseId(id), ..record.value.clone() };
        assert_eq!(metadata.commit_changed_fields(&record, &changed).await.unwrap().is_some(), is_current);
    }
    let key = crate::record::format_key::<DatabaseNameRecord>(&name);
    let entry = metadata.get_store().get_entry(&key).await.unwrap().unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&entry.value).unwrap(), build_value(2));
}

#[tokio::test(start_paused = true)]
async fn wait_for_prefix_is_woken_by_exactly_the_changes_under_it() {
    let metadata = Metadata::new(Arc::new(UnstableStore::default()));
    let cache = metadata.watch_table::<HorizonRecord>().await.unwrap();
    let check_count = AtomicUsize::new(0);
    let count_check = |_: &_| {
        check_count.fetch_add(1, Ordering::Relaxed);
        None::<()>
    };
    let mut wait = std::pin::pin!(cache.wait_for_prefix(&DatabaseId(1), count_check));
    assert!(futures::poll!(&mut wait).is_pending());
    let (mut random, mut expected_count) = (StdRng::seed_from_u64(0), 1);
    for step in 0..200 {
        let branch = BranchId::new(DatabaseId(random.random_range(0..3)), random.random_range(0..3));
        let transaction = match cache.get_record(&branch) {
            Some(_) if random.random() => Transaction::new().delete_record::<HorizonRecord>(&branch),
            _ => Transaction::new().put_record(&HorizonRecord { branch, lsn: Lsn(step), time: Timestamp(0) }),
        };
        metadata.commit_transaction(transaction).await.unwrap();
        tokio::time::timeout(Duration::from_secs(10), &mut wait).await.unwrap_err();
        expected_count += usize::from(branch.get_database() == DatabaseId(1));
        assert_eq!(check_count.load(Ordering::Relaxed), expected_count, "step={step}");
    }
}
