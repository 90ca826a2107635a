//! The audit log: one JSON object for each request that could change state or reveal a password, named
//! `audit/v1/TIME-RANDOM.json`.
//!
//! It is in the object store because a controller's disk is disposable. No request waits for it, so an outage of the
//! object store cannot delay a restore. The controller's own log gets each entry too.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{Error, Result, Timestamp};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::api::{AuditEntry, AuditQuery};
use crate::controller::{Controller, retry_until_timeout};

const PREFIX: &str = "audit/v1";
const WRITE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_LISTED_ENTRIES: usize = 10_000;
const MAX_CONCURRENT_READS: usize = 64;
const MAX_PARAMETER_BYTES: usize = 1000;
/// Other fields, such as an import's URI and a database's settings, can hold passwords.
const RECORDED_FIELDS: &str = "accept_collation_change dry_run template \
                               allow_outbound branch cache_bytes databases discard_history endpoints force \
                               lifetime_seconds max_branch_count max_branch_ttl_seconds name node parent \
                               postgres_directory restore_logins retention_seconds rules scheduled_jobs_paused scope \
                               shard_count standby_count target ttl_seconds \
                               base copy_name database max_storage_bytes remove_ttl replace \
                               add_columns apply batched keep_columns merge run skip_conflicts skip_tables table xids";

pub fn extract_parameters(body: &[u8]) -> serde_json::Map<String, serde_json::Value> {
    let mut fields: serde_json::Map<_, _> = serde_json::from_slice(body).unwrap_or_default();
    let is_recorded = |name: &str| RECORDED_FIELDS.split(' ').any(|recorded| recorded == name);
    fields
        .retain(|name, value| is_recorded(name) && !value.is_null() && value.to_string().len() <= MAX_PARAMETER_BYTES);
    fields
}

fn log_entry(entry: &AuditEntry) -> String {
    let json = serde_json::to_string(entry).expect("an entry serializes as JSON");
    tracing::info!(target: "audit", entry = json);
    json
}

async fn store_entry(controller: &Controller, path: &Path, json: String) {
    let put_object =
        || async { controller.context.objects.put(path, json.clone().into()).await.map_err(Error::unavailable) };
    let upload = controller.audit_uploads.run_upload(retry_until_timeout(WRITE_TIMEOUT, put_object));
    if let Err(error) = timeout(WRITE_TIMEOUT, upload).await.map_err(Error::unavailable).flatten() {
        tracing::error!(%path, %error, "an audit entry was not stored");
    }
}

/// Writes `entry` now, and again once the result receives the request's status.
pub fn record_request(controller: Arc<Controller>, entry: AuditEntry) -> oneshot::Sender<u16> {
    let (status_sender, status) = oneshot::channel();
    tokio::spawn(async move {
        let path = Path::from(format!("{PREFIX}/{}-{:016x}.json", entry.time, rand::random::<u64>()));
        let first_upload = store_entry(&controller, &path, log_entry(&entry));
        let log_status = async { log_entry(&AuditEntry { status: status.await.ok(), ..entry }) };
        let ((), json) = tokio::join!(first_upload, log_status);
        store_entry(&controller, &path, json).await;
    });
    status_sender
}

/// A damaged object must neither hide the other entries, nor go unnoticed.
fn build_error_entry(object: &ObjectMeta, error: impl Display) -> AuditEntry {
    let name_time = object.location.filename().and_then(|name| name.rsplit_once('-')?.0.parse().ok());
    AuditEntry {
        time: name_time.or_else(|| object.last_modified.to_rfc3339().parse().ok()).unwrap_or_else(Timestamp::now),
        token: None,
        controller: String::new(),
        method: String::new(),
        path: String::new(),
        parameters: Default::default(),
        status: None,
        error: Some(format!("{} is unreadable: {error}", object.location)),
    }
}

/// S3 lists names in order, and RFC 3339 times in UTC sort as text.
pub async fn list_entries(controller: &Controller, query: &AuditQuery) -> Result<Vec<AuditEntry>> {
    if query.limit > MAX_LISTED_ENTRIES {
        return Err(Error::invalid_input(format!("limit={} exceeds {MAX_LISTED_ENTRIES}", query.limit)));
    }
    let objects = &controller.context.objects;
    let read_entry = |object: ObjectMeta| async move {
        let read_bytes = async { objects.get(&object.location).await?.bytes().await };
        match read_bytes.await {
            Ok(bytes) => Ok(serde_json::from_slice(&bytes).unwrap_or_else(|error| build_error_entry(&object, error))),
            // A lifecycle rule can delete a listed object.
            Err(error @ object_store::Error::NotFound { .. }) => Ok(build_error_entry(&object, error)),
            Err(error) => Err(Error::unavailable(error)),
        }
    };
    let listed = objects.list_with_offset(Some(&PREFIX.into()), &format!("{PREFIX}/{}", query.since).into());
    listed
        .take(query.limit)
        .map_err(Error::unavailable)
        .map_ok(read_entry)
        .try_buffered(MAX_CONCURRENT_READS)
        .try_collect()
        .await
}
