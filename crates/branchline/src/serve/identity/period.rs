//! Checks that etcd's history includes the node's last position, and begins the next period of that history.

use branchline_metadata::records::{ClosedPeriodRecord, ClusterRecord, HistoryPosition, PeriodRecord};
use branchline_metadata::store::etcd_guard::{LAST_CHANGE_KEY, ROLLBACK_MESSAGE};
use branchline_metadata::{Metadata, Transaction, Versioned};
use branchline_metadata_backup::Sequence;
use branchline_types::{Error, Result};

use super::directory::POSITION_FILE_NAME;

/// `current` must have been read after `position` was.
async fn has_diverged(
    metadata: &Metadata,
    position: HistoryPosition,
    current: Option<&Versioned<PeriodRecord>>,
) -> Result<bool> {
    let closed = metadata.get_record::<ClosedPeriodRecord>(&position.period.get_closed_key()).await?;
    Ok(position.has_diverged(current.map(|current| current.value), closed.as_ref()))
}

/// Returns the current period.
async fn check_history(
    metadata: &Metadata,
    known_position: Option<HistoryPosition>,
) -> Result<Option<Versioned<PeriodRecord>>> {
    let current = metadata.get_record::<PeriodRecord>(&()).await?;
    let Some(known) = known_position else { return Ok(current) };
    if has_diverged(metadata, known, current.as_ref()).await? {
        // Either history can be the old one, so etcd gets no mark.
        return Err(Error::refused(format!(
            "etcd's history lacks revision {}, which this node has seen. If it saw that in an old etcd, delete \
             {POSITION_FILE_NAME} in its data directory. Otherwise {ROLLBACK_MESSAGE}",
            known.revision
        )));
    }
    Ok(current)
}

/// Refuses an etcd that has reached the revision of `backup` in another history.
pub async fn check_backup(metadata: &Metadata, backup: Sequence) -> Result<()> {
    let current = metadata.get_record::<PeriodRecord>(&()).await?;
    let Sequence { period: Some(period), revision, .. } = backup else { return Ok(()) };
    if has_diverged(metadata, HistoryPosition { period, revision }, current.as_ref()).await? {
        return Err(Error::refused(format!(
            "etcd's history lacks revision {revision}, which the latest metadata backup has. If that is the backup of an \
             old etcd, delete the objects that were stored under metadata/ while it ran. Otherwise {ROLLBACK_MESSAGE}"
        )));
    }
    Ok(())
}

/// Returns the start of a period that began during the call. Nodes that start together share one, and so need no retry.
pub async fn begin_period(
    metadata: &Metadata,
    cluster: &Versioned<ClusterRecord>,
    known_position: Option<HistoryPosition>,
) -> Result<HistoryPosition> {
    let current = check_history(metadata, known_position).await?;
    let period = current.as_deref().copied().unwrap_or_default().generate_successor();
    let last_change = metadata.get_store().get_entry(LAST_CHANGE_KEY).await?.map(|entry| entry.revision);
    // The exact end needs an idle etcd, which the first node on an old etcd finds.
    for last_revision in [last_change, None] {
        let mut transaction = Transaction::new().require_unchanged(cluster).require_current(&(), current.as_ref());
        if let Some(revision) = last_revision {
            transaction = transaction.require_last_change(revision);
        }
        if let Some(current) = &current {
            transaction = transaction.put_record(&ClosedPeriodRecord { period: current.value, last_revision });
        }
        if let Some(revision) = metadata.commit_transaction(transaction.put_record(&period)).await? {
            return Ok(HistoryPosition { period, revision });
        }
    }
    let latest = check_history(metadata, known_position).await?;
    let has_same_cluster = metadata.get_record::<ClusterRecord>(&()).await?.as_deref() == Some(cluster);
    match latest.filter(|latest| has_same_cluster && latest.number >= period.number) {
        Some(latest) => Ok(HistoryPosition { period: latest.value, revision: latest.revision }),
        None => Err(Error::unavailable("etcd has changed during the check of its history")),
    }
}
