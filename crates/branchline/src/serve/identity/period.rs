//! Checks that etcd's history includes the node's last position, and begins the next period of that history.

use branchline_metadata::records::{ClosedPeriodRecord, ClusterRecord, HistoryPosition, PeriodRecord};
use branchline_metadata::store::etcd_guard::{LAST_CHANGE_KEY, ROLLBACK_MESSAGE};
use branchline_metadata::{Metadata, Transaction, Versioned};
use branchline_types::{Error, Result};

use super::directory::POSITION_FILE_NAME;

/// Nodes that start together conflict with each other.
const MAX_ATTEMPT_COUNT: usize = 32;

pub async fn begin_period(
    metadata: &Metadata,
    cluster: &Versioned<ClusterRecord>,
    known_position: Option<HistoryPosition>,
) -> Result<HistoryPosition> {
    for attempt_index in 0..MAX_ATTEMPT_COUNT {
        let current = metadata.get_record::<PeriodRecord>(&()).await?;
        let current_period = current.as_deref().copied();
        let transaction = Transaction::new().require_unchanged(cluster);
        if let Some(known) = known_position {
            let closed = metadata.get_record::<ClosedPeriodRecord>(&known.period.get_closed_key()).await?;
            if known.has_diverged(current_period, closed.as_ref()) {
                // Either history can be the old one, so etcd gets no mark.
                return Err(Error::refused(format!(
                    "etcd's history lacks revision {}, which this node has seen. If it saw that in an old etcd, delete \
                     {POSITION_FILE_NAME} in its data directory. Otherwise {ROLLBACK_MESSAGE}",
                    known.revision
                )));
            }
        }
        if let Some(position) = commit_next_period(metadata, transaction, current.as_ref(), attempt_index == 0).await? {
            return Ok(position);
        }
        if metadata.get_record::<ClusterRecord>(&()).await?.is_none_or(|latest| latest.revision != cluster.revision) {
            break;
        }
    }
    Err(Error::unavailable("etcd has changed during the check of its history"))
}

/// Returns once the period that is current at the call has ended. `metadata` must have an active `EtcdGuard`.
pub async fn end_period(metadata: &Metadata) -> Result<()> {
    let current = metadata.get_record::<PeriodRecord>(&()).await?;
    if commit_next_period(metadata, Transaction::new(), current.as_ref(), true).await?.is_none() {
        // This conflicts only if another process has ended the period.
        commit_next_period(metadata, Transaction::new(), current.as_ref(), false).await?;
    }
    Ok(())
}

/// Returns `None` after a conflict. `has_exact_end` needs an idle etcd, which the first node on an old etcd finds.
async fn commit_next_period(
    metadata: &Metadata,
    transaction: Transaction,
    current: Option<&Versioned<PeriodRecord>>,
    has_exact_end: bool,
) -> Result<Option<HistoryPosition>> {
    let mut transaction = transaction.require_current(&(), current);
    if let Some(current) = current {
        let mut last_revision = None;
        if has_exact_end {
            last_revision = metadata.get_store().get_entry(LAST_CHANGE_KEY).await?.map(|entry| entry.revision);
            transaction = transaction.require_last_change(last_revision.unwrap_or(0));
        }
        transaction = transaction.put_record(&ClosedPeriodRecord { period: current.value, last_revision });
    }
    let period = PeriodRecord { number: current.map_or(0, |current| current.number) + 1, nonce: rand::random() };
    let revision = metadata.commit_transaction(transaction.put_record(&period)).await?;
    Ok(revision.map(|revision| HistoryPosition { period, revision }))
}
