//! Backups and restores between metadata stores in memory.

use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::{ClusterRecord, DatabaseNameRecord};
use branchline_metadata::store::Operation;
use branchline_metadata::{BackupProgress, Metadata, Transaction};
use branchline_types::{ClusterId, DatabaseId, ErrorKind};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tokio::task::JoinSet;

use crate::format::list_backups;
use crate::{MetadataSnapshot, UploadTrigger, back_up_metadata, claim_metadata, restore_metadata};

async fn start_uploader(tasks: &mut JoinSet<()>, metadata: &Metadata, objects: &Arc<InMemory>) {
    let metadata = metadata.clone();
    let objects = objects.clone();
    claim_metadata(&metadata, &objects).await.unwrap();
    tasks.spawn(async move { match back_up_metadata(&metadata, &objects, UploadTrigger::EachChange).await {} });
}

async fn list_names(metadata: &Metadata) -> Vec<(String, DatabaseId)> {
    let records = metadata.list_records::<DatabaseNameRecord>(&()).await.unwrap();
    records.into_iter().map(|record| (record.value.name, record.value.id)).collect()
}

/// Returns a restored copy of `metadata`, once the backup has caught up with it.
async fn wait_for_backup(metadata: &Metadata, objects: &InMemory) -> Metadata {
    let restore_repeatedly = async {
        loop {
            let restored = Metadata::create_in_memory();
            if restore_metadata(&restored, objects).await.is_ok()
                && list_names(&restored).await == list_names(metadata).await
            {
                return restored;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), restore_repeatedly).await.expect("the backup never caught up")
}

#[tokio::test]
async fn the_backup_follows_puts_and_deletions_across_restores() {
    let mut metadata = Metadata::create_in_memory();
    let objects = Arc::new(InMemory::new());
    for record_count in [1500, 10] {
        let mut tasks = JoinSet::new();
        start_uploader(&mut tasks, &metadata, &objects).await;
        start_uploader(&mut tasks, &metadata, &objects).await;
        for round in 0..3 {
            for index in 0..record_count {
                let record = DatabaseNameRecord { name: format!("name-{index}"), id: DatabaseId(round) };
                metadata.put_record(&record).await.unwrap();
            }
            wait_for_backup(&metadata, &objects).await;
            let deletion = Transaction::new().delete_record::<DatabaseNameRecord>(&format!("name-{round}"));
            metadata.commit_transaction(deletion).await.unwrap();
            wait_for_backup(&metadata, &objects).await;
        }
        // The restored store has lower revisions than the backups of the first one.
        metadata = wait_for_backup(&metadata, &objects).await;
    }
    // Each of the four uploaders leaves a full backup and its changes, and may have been stopped before a deletion.
    assert!(list_backups(&objects).await.unwrap().len() <= 4 * 3);
}

#[tokio::test]
async fn only_a_restore_fills_an_etcd_that_lost_its_contents() {
    let metadata = Metadata::create_in_memory();
    let objects = Arc::new(InMemory::new());
    let mut tasks = JoinSet::new();
    assert_eq!(restore_metadata(&metadata, &objects).await.unwrap_err().kind, ErrorKind::Refused);
    start_uploader(&mut tasks, &metadata, &objects).await;
    wait_for_backup(&metadata, &objects).await;
    tasks.shutdown().await;
    assert_eq!(restore_metadata(&metadata, &objects).await.unwrap_err().kind, ErrorKind::Refused);

    let empty = Metadata::create_in_memory();
    assert_eq!(claim_metadata(&empty, &objects).await.unwrap_err().kind, ErrorKind::Refused);
    let latest = list_backups(&objects).await.unwrap().pop().unwrap();
    objects.put(&latest.location, "damaged".into()).await.unwrap();
    assert_eq!(restore_metadata(&empty, &objects).await.unwrap_err().kind, ErrorKind::Corruption);
}

#[tokio::test]
async fn a_wait_for_the_backup_ends_only_after_an_upload_also_without_a_controller() {
    let metadata = Metadata::create_in_memory();
    let objects = InMemory::new();
    assert!(metadata.wait_for_backup().await.unwrap_err().is_retryable(), "an erased etcd permits no deletion");
    claim_metadata(&metadata, &objects).await.unwrap();
    for (id, trigger) in [(DatabaseId(1), UploadTrigger::EachChange), (DatabaseId(2), UploadTrigger::Fallback)] {
        metadata.put_record(&DatabaseNameRecord { name: "shop".into(), id }).await.unwrap();
        tokio::select! {
            result = metadata.wait_for_backup() => result.unwrap(),
            never = back_up_metadata(&metadata, &objects, trigger) => match never {},
        }
        let restored = Metadata::create_in_memory();
        restore_metadata(&restored, &objects).await.unwrap();
        assert_eq!(list_names(&restored).await, [("shop".into(), id)]);
    }
}

#[tokio::test]
async fn backups_of_other_clusters_are_not_restored() {
    let objects = InMemory::new();
    // Each of the later clusters has more revisions.
    for (index, id) in (1..).zip([Some(ClusterId(1)), Some(ClusterId(2)), None]) {
        let metadata = Metadata::create_in_memory();
        metadata.put_record(&ClusterRecord { id, ..ClusterRecord::default() }).await.unwrap();
        for _ in 0..index * 10 {
            metadata.put_record(&DatabaseNameRecord { name: "shop".into(), id: DatabaseId(index) }).await.unwrap();
        }
        tokio::select! {
            result = metadata.wait_for_backup() => result.unwrap(),
            never = back_up_metadata(&metadata, &objects, UploadTrigger::EachChange) => match never {},
        }
    }
    let restored = Metadata::create_in_memory();
    assert_eq!(restore_metadata(&restored, &objects).await.unwrap_err().kind, ErrorKind::Refused);
    MetadataSnapshot::load_latest(&objects, Some(ClusterId(1))).await.unwrap().restore_into(&restored).await.unwrap();
    assert_eq!(list_names(&restored).await, [("shop".into(), DatabaseId(1))]);
}

#[tokio::test]
async fn backup_of_a_new_name_is_confirmed_without_a_request() {
    let metadata = Metadata::create_in_memory();
    let objects = InMemory::new();
    claim_metadata(&metadata, &objects).await.unwrap();
    let progress = BackupProgress::start(&metadata).await.unwrap();
    for (id, trigger) in [(DatabaseId(1), UploadTrigger::EachChange), (DatabaseId(2), UploadTrigger::Fallback)] {
        let transaction = Transaction::new().put_record(&DatabaseNameRecord { name: "shop".into(), id });
        let revision = metadata.commit_transaction(transaction).await.unwrap().unwrap();
        assert!(!progress.includes_revision(revision));
        tokio::select! {
            result = progress.wait_for_revision(revision, Duration::from_secs(60)) => result.unwrap(),
            never = back_up_metadata(&metadata, &objects, trigger) => match never {},
        }
        let restored = Metadata::create_in_memory();
        restore_metadata(&restored, &objects).await.unwrap();
        assert_eq!(list_names(&restored).await, [("shop".into(), id)]);
    }
}

#[tokio::test]
async fn unknown_records_are_restored_byte_for_byte() {
    let metadata = Metadata::create_in_memory();
    let objects = Arc::new(InMemory::new());
    let mut tasks = JoinSet::new();
    start_uploader(&mut tasks, &metadata, &objects).await;
    let entries =
        [("branchline/v1/logs/1/", &br#"{"b": 1,  "a": 2}"#[..]), ("branchline/v1/later-table/1/", b"\xff\0")];
    let puts = entries.map(|(key, value)| Operation::Put { key: key.into(), value: value.into() });
    metadata.get_store().commit_transaction(Vec::new(), puts.into()).await.unwrap();
    metadata.wait_for_backup().await.unwrap();
    let (snapshot, restored) =
        (MetadataSnapshot::load_latest(&objects, None).await.unwrap(), Metadata::create_in_memory());
    snapshot.restore_into(&restored).await.unwrap();
    for (key, value) in entries {
        assert_eq!(restored.get_store().get_entry(key).await.unwrap().unwrap().value, value);
    }
    assert_eq!(snapshot.unknown_records.keys().collect::<Vec<_>>(), [entries[0].0]);
}
