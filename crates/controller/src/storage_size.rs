//! The sizes of a database's and its branches' objects. A request lists a bounded number of them; larger databases are measured in
//! the background, and by `gc`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_metadata::{Transaction, define_record};
use branchline_types::{BranchId, DatabaseId, Error, Result, Timestamp};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::controller::Controller;
use crate::records::BranchSizeRecord;

/// Two pages of an S3 listing.
pub const MAX_INLINE_OBJECTS: usize = 2000;
const INLINE_LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const PASS_INTERVAL: Duration = Duration::from_secs(600);
/// A measurement stays valid for this long per object, so a database costs one listing request in 10 s at any size.
const VALIDITY_PER_OBJECT: Duration = Duration::from_millis(10);

/// Stored only for a database with at least `MAX_INLINE_OBJECTS` objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct StorageSizeRecord {
    database: DatabaseId,
    byte_count: u64,
    object_count: usize,
    /// When the listing began.
    measured_at: Timestamp,
}
define_record!(StorageSizeRecord, "storage-sizes", DatabaseId, |size| size.database);

pub struct StorageSize {
    pub byte_count: u64,
    /// Without a time, the sizes are lower bounds.
    pub measured_at: Option<Timestamp>,
    pub branch_bytes: HashMap<BranchId, u64>,
}

/// `path` is `databases/DATABASE/branches/NUMBER/...` for an object of a branch.
fn parse_branch(database: DatabaseId, path: &str) -> Option<BranchId> {
    let number = path.split_once("/branches/")?.1.split('/').next()?;
    Some(BranchId::new(database, u64::from_str_radix(number, 16).ok()?))
}

/// Returns the sizes under `prefix`, and the number of listed objects.
async fn sum_objects(
    controller: &Controller,
    database: DatabaseId,
    prefix: String,
    max_count: usize,
) -> Result<(StorageSize, usize)> {
    let mut size =
        StorageSize { byte_count: 0, measured_at: Some(controller.clock.get_time()), branch_bytes: HashMap::new() };
    let mut object_count = 0;
    let mut objects = controller.context.objects.list(Some(&prefix.into())).take(max_count);
    while let Some(object) =
        objects.try_next().await.map_err(|error| Error::unavailable(format!("object store: {error}")))?
    {
        size.byte_count += object.size;
        object_count += 1;
        if let Some(branch) = parse_branch(database, object.location.as_ref()) {
            *size.branch_bytes.entry(branch).or_default() += object.size;
        }
    }
    Ok((size, object_count))
}

/// Returns the last background measurement if the database has `max_count` objects or more.
pub async fn get_storage_size(controller: &Controller, database: DatabaseId, max_count: usize) -> Result<StorageSize> {
    // The size is only informational, so an outage of the object store must not fail or delay a command for long.
    let listing =
        timeout(INLINE_LISTING_TIMEOUT, sum_objects(controller, database, database.get_object_prefix(), max_count))
            .await;
    let (mut byte_count, mut branch_bytes) = match listing.map_err(Error::unavailable).flatten() {
        Ok((size, object_count)) if object_count < max_count => return Ok(size),
        Ok((size, _)) => (size.byte_count, size.branch_bytes),
        Err(error) => {
            tracing::warn!(%database, %error, "the size of the database's objects was not measured");
            Default::default()
        }
    };
    let stored = controller.metadata.get_record::<StorageSizeRecord>(&database).await?;
    byte_count = stored.as_ref().map_or(byte_count, |stored| stored.byte_count);
    branch_bytes
        .extend(controller.branch_sizes.list_records(&database).iter().map(|size| (size.branch, size.byte_count)));
    Ok(StorageSize { byte_count, measured_at: stored.map(|stored| stored.measured_at), branch_bytes })
}

async fn store_branch_size(controller: &Controller, branch: BranchId, byte_count: u64) -> Result<()> {
    if controller.branch_sizes.get_record(&branch).map_or(0, |size| size.byte_count) == byte_count {
        return Ok(());
    }
    let transaction = Transaction::new().require_present::<BranchRecord>(&branch);
    controller
        .metadata
        .commit_transaction(transaction.put_record(&BranchSizeRecord { branch, byte_count }))
        .await
        .map(drop)
}

pub async fn measure_branch_size(controller: &Controller, branch: BranchId) -> Result<()> {
    let (size, _) = sum_objects(controller, branch.get_database(), branch.get_object_prefix(), usize::MAX).await?;
    store_branch_size(controller, branch, size.byte_count).await
}

/// Lists all of the database's objects.
pub async fn measure_storage_size(controller: &Controller, database: DatabaseId) -> Result<()> {
    let measured_at = controller.clock.get_time();
    let (size, object_count) = sum_objects(controller, database, database.get_object_prefix(), usize::MAX).await?;
    if object_count < MAX_INLINE_OBJECTS {
        return delete_measurement(controller, database).await;
    }
    for branch in controller.branches.list_records(&database) {
        store_branch_size(controller, branch.id, size.branch_bytes.get(&branch.id).copied().unwrap_or(0)).await?;
    }
    let record = StorageSizeRecord { database, byte_count: size.byte_count, object_count, measured_at };
    controller.metadata.put_record(&record).await.map(drop)
}

async fn delete_measurement(controller: &Controller, database: DatabaseId) -> Result<()> {
    controller
        .metadata
        .commit_transaction(Transaction::new().delete_record::<StorageSizeRecord>(&database))
        .await
        .map(drop)
}

pub async fn refresh_storage_sizes(controller: &Controller, is_leader: impl Fn() -> bool) -> Infallible {
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        if is_leader()
            && let Err(error) = refresh_expired_sizes(controller).await
        {
            tracing::warn!(%error, "the databases' storage sizes were not measured");
        }
    }
}

async fn refresh_expired_sizes(controller: &Controller) -> Result<()> {
    let sizes = controller.metadata.list_known_records::<StorageSizeRecord>(&()).await?;
    let mut databases = controller.metadata.list_known_records::<DatabaseRecord>(&()).await?;
    for size in sizes {
        let expires_at = size.measured_at + VALIDITY_PER_OBJECT.mul_f64(size.object_count as f64);
        match databases.iter().position(|database| database.id == size.database) {
            None => delete_measurement(controller, size.database).await?,
            Some(index) if controller.clock.get_time() < expires_at => drop(databases.swap_remove(index)),
            Some(_) => {}
        }
    }
    for database in databases {
        measure_storage_size(controller, database.id).await?;
    }
    Ok(())
}
