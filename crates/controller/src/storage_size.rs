//! The total size of a database's objects. A request lists a bounded number of them; larger databases are measured in
//! the background, and by `gc`.

use std::convert::Infallible;
use std::time::Duration;

use branchline_metadata::records::DatabaseRecord;
use branchline_metadata::{Transaction, define_record};
use branchline_types::{DatabaseId, Error, Result, Timestamp};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::controller::Controller;

/// Two pages of an S3 listing.
const MAX_INLINE_OBJECTS: usize = 2000;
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

async fn sum_objects(controller: &Controller, database: DatabaseId, max_count: usize) -> Result<StorageSizeRecord> {
    let mut size =
        StorageSizeRecord { database, byte_count: 0, object_count: 0, measured_at: controller.clock.get_time() };
    let mut objects = controller.context.objects.list(Some(&database.get_object_prefix().into())).take(max_count);
    while let Some(object) =
        objects.try_next().await.map_err(|error| Error::unavailable(format!("object store: {error}")))?
    {
        size.byte_count += object.size;
        size.object_count += 1;
    }
    Ok(size)
}

/// Returns the bytes and the time of their measurement. Without a time, they are a lower bound.
pub async fn get_storage_size(controller: &Controller, database: DatabaseId) -> Result<(u64, Option<Timestamp>)> {
    // The size is only informational, so an outage of the object store must not fail or delay a command for long.
    let listing = timeout(INLINE_LISTING_TIMEOUT, sum_objects(controller, database, MAX_INLINE_OBJECTS)).await;
    let listed_bytes = match listing.map_err(Error::unavailable).flatten() {
        Ok(size) if size.object_count < MAX_INLINE_OBJECTS => return Ok((size.byte_count, Some(size.measured_at))),
        Ok(size) => size.byte_count,
        Err(error) => {
            tracing::warn!(%database, %error, "the size of the database's objects was not measured");
            0
        }
    };
    let stored = controller.metadata.get_record::<StorageSizeRecord>(&database).await?;
    Ok(stored.map_or((listed_bytes, None), |size| (size.byte_count, Some(size.measured_at))))
}

/// Lists all of the database's objects.
pub async fn measure_storage_size(controller: &Controller, database: DatabaseId) -> Result<()> {
    let size = sum_objects(controller, database, usize::MAX).await?;
    match size.object_count < MAX_INLINE_OBJECTS {
        true => delete_measurement(controller, database).await,
        false => controller.metadata.put_record(&size).await.map(drop),
    }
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
