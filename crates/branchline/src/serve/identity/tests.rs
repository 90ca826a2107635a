//! The assignment of an ID to a cluster of an earlier release, with stores in memory.

use std::sync::Arc;

use branchline_metadata::records::{DatabaseRecord, PendingBucketRecord};
use branchline_metadata_backup::{UploadTrigger, back_up_metadata, claim_metadata};
use branchline_types::{DatabaseId, ErrorKind, Secret};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use serde_json::json;

use super::*;

fn create_bucket() -> Bucket {
    Bucket::new(vec![Arc::new(InMemory::new())])
}

fn build_location(bucket: &str) -> BucketLocationRecord {
    BucketLocationRecord { bucket: bucket.into(), endpoints: Vec::new() }
}

/// Stores a cluster with one database and no ID. Its backup has at least `change_count` revisions.
async fn create_earlier_cluster(database: DatabaseId, change_count: usize) -> (Metadata, Bucket) {
    let (metadata, bucket) = (Metadata::create_in_memory(), create_bucket());
    let objects = bucket.get_unverified_store();
    claim_metadata(&metadata, &objects).await.unwrap();
    let time = branchline_types::Timestamp(0);
    let record = json!({
        "id": database, "name": "shop", "created_at": time, "is_ready": true, "retention_seconds": 1,
        "history_start": time, "cache_bytes": 1, "settings": {}, "wal_segment_bytes": 1, "superuser": "postgres",
        "superuser_password": "password", "postgres_major_version": 18,
    });
    let record: DatabaseRecord = serde_json::from_value(record).unwrap();
    for _ in 0..change_count {
        metadata.put_record(&record).await.unwrap();
    }
    objects.put(&format!("{}/layer", database.get_object_prefix()).into(), "".into()).await.unwrap();
    tokio::select! {
        result = metadata.wait_for_backup() => result.unwrap(),
        never = back_up_metadata(&metadata, &objects, UploadTrigger::EachChange) => match never {},
    }
    (metadata, bucket)
}

async fn ensure_id(metadata: &Metadata, bucket: &Bucket, location: &str) -> Result<ClusterId> {
    let directory = tempfile::tempdir().unwrap();
    let directory = DataDirectory::read_files(directory.path(), &Secret::new("secret"))?;
    let storage = NodeStorage {
        control_address: String::new(),
        metadata,
        directory,
        bucket,
        uses_bucket: true,
        bucket_location: build_location(location),
        is_controller: false,
        is_log_server: false,
    };
    assignment::ensure_cluster_id(&storage).await.map(|(_, id)| id)
}

#[tokio::test]
async fn upgrade_marks_only_the_bucket_of_the_cluster() {
    let (metadata, bucket) = create_earlier_cluster(DatabaseId(1), 1).await;
    let (_, other_bucket) = create_earlier_cluster(DatabaseId(2), 1).await;
    for wrong_bucket in [other_bucket, create_bucket()] {
        assert_eq!(ensure_id(&metadata, &wrong_bucket, "wrong").await.unwrap_err().kind, ErrorKind::Refused);
        assert_eq!(wrong_bucket.read_cluster_id().await, Ok(None));
    }
    let id = ensure_id(&metadata, &bucket, "right").await.unwrap();
    assert_eq!(bucket.read_cluster_id().await, Ok(Some(id)));
}

#[tokio::test]
async fn upgrade_refuses_an_etcd_that_is_older_than_the_bucket() {
    let (old_metadata, _) = create_earlier_cluster(DatabaseId(1), 1).await;
    let (metadata, bucket) = create_earlier_cluster(DatabaseId(1), 100).await;
    assert!(ensure_id(&old_metadata, &bucket, "right").await.unwrap_err().message.contains(ROLLBACK_MESSAGE));
    ensure_id(&metadata, &bucket, "right").await.unwrap();
    assert!(ensure_id(&old_metadata, &bucket, "right").await.unwrap_err().message.contains(ROLLBACK_MESSAGE));
}

#[tokio::test]
async fn interrupted_assignment_resumes_only_in_its_bucket() {
    let (metadata, bucket, other_bucket) = (Metadata::create_in_memory(), create_bucket(), create_bucket());
    metadata.put_record(&ClusterRecord { id: Some(ClusterId(1)), ..ClusterRecord::default() }).await.unwrap();
    metadata.put_record(&PendingBucketRecord { location: build_location("right").to_string() }).await.unwrap();
    assert!(ensure_id(&metadata, &other_bucket, "wrong").await.unwrap_err().is_retryable());
    assert_eq!(ensure_id(&metadata, &bucket, "right").await, Ok(ClusterId(1)));
    assert_eq!(bucket.read_cluster_id().await, Ok(Some(ClusterId(1))));
    assert_eq!(other_bucket.read_cluster_id().await, Ok(None));
}
