//! Deletes, undeletes and purges databases. A deleted database has no name and no server, and keeps everything else.

use branchline_metadata::Transaction;
use branchline_metadata::records::*;
use branchline_types::{DatabaseId, Error, Result, Timestamp};

use crate::controller::Controller;
use crate::request::RequestId;
use crate::{computes, databases, names, release};

pub async fn delete_database(controller: &Controller, request: &RequestId, name: &str) -> Result<()> {
    let build_transaction = || async {
        // Protecting a branch rewrites the database record, so the list below cannot miss a concurrent protection.
        let database = names::find_database(controller, name).await?;
        let branches = controller.metadata.list_records::<BranchRecord>(&database.id).await?;
        if let Some(branch) = branches.iter().find(|branch| branch.is_protected) {
            let path = format!("{name}/{}", branch.name);
            return Err(Error::refused(format!(
                "branch {path} is protected; run `branchline branch unprotect {path}` first"
            )));
        }
        controller.require_verified_clock().await?;
        let transaction = Transaction::new()
            .require_unchanged(&database)
            .put_record(&DatabaseRecord { deleted_at: Some(controller.clock.get_time()), ..database.value.clone() })
            .delete_record::<DatabaseNameRecord>(&database.name)
            .delete_records::<ComputeRecord>(&database.id);
        Ok((transaction, database.id))
    };
    let database: DatabaseId = request.commit_once(controller, "delete", build_transaction).await?;
    computes::wait_for_stop(controller, &database).await;
    release::attempt_release(release::release_database(controller, database)).await;
    Ok(())
}

/// Brings back the most recently deleted database that was called `name`, as `new_name`.
pub async fn undelete_database(
    controller: &Controller,
    request: &RequestId,
    name: &str,
    new_name: &String,
) -> Result<()> {
    names::validate_name("database", new_name)?;
    let build_transaction = || async {
        let records = controller.metadata.list_records::<DatabaseRecord>(&()).await?;
        let now = controller.clock.get_time();
        let candidates = records
            .iter()
            .filter(|database| database.name == name && database.deleted_at.is_some() && !is_purgeable(database, now));
        let database = candidates.max_by_key(|database| database.deleted_at).ok_or_else(|| {
            Error::refused(format!("no database {name} was deleted within the shorter of 24 hours and its retention"))
        })?;
        if controller.metadata.get_record::<DatabaseNameRecord>(new_name).await?.is_some() {
            return Err(Error::refused(format!("database {new_name} already exists; choose another name with --as")));
        }
        release::release_database_name(controller, new_name).await?;
        if name != new_name {
            // Afterwards, no record tells that its servers have served `name`.
            release::release_database(controller, database.id).await?;
        }
        let transaction = Transaction::new()
            .require_unchanged(database)
            .require_absent::<DatabaseNameRecord>(new_name)
            .put_record(&DatabaseRecord { name: new_name.clone(), deleted_at: None, ..database.value.clone() })
            .put_record(&DatabaseNameRecord { name: new_name.clone(), id: database.id });
        Ok((transaction, ()))
    };
    request.commit_once(controller, "undelete", build_transaction).await
}

fn is_purgeable(database: &DatabaseRecord, now: Timestamp) -> bool {
    database.deleted_at.is_some_and(|deleted_at| database.get_undelete_deadline(deleted_at) < now)
}

/// Returns the transaction that purges a deleted database, or that stops a server whose start raced with the deletion.
pub fn build_expiry(controller: &Controller, database: &DatabaseRecord, now: Timestamp) -> Option<Transaction> {
    if is_purgeable(database, now) {
        return Some(databases::build_deletion(database.id, now));
    }
    let has_server = database.deleted_at.is_some() && !controller.computes.list_records(&database.id).is_empty();
    has_server.then(|| Transaction::new().delete_records::<ComputeRecord>(&database.id))
}
