//! Publication of a compute's status. It runs apart from supervision, which must continue while etcd is unreachable.

use branchline_metadata::records::{BranchRecord, CacheStatus, ComputeState, ComputeStatusRecord};
use branchline_metadata::{Metadata, Record, Transaction, Versioned, wait_before_retry};
use branchline_types::{Result, Timestamp};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use crate::storage_probes::{DISK_FAULT, StorageProbes};

/// Writes the latest status to etcd, and skips those that were superseded meanwhile.
pub struct StatusPublisher {
    status: watch::Sender<ComputeStatusRecord>,
    /// The postmaster's children when it was last confirmed to have no client.
    idle_child_pids: Mutex<Option<Vec<u32>>>,
    fault_reporter: AbortOnDropHandle<()>,
    task: JoinHandle<()>,
}

impl StatusPublisher {
    pub fn start(metadata: Metadata, probes: &StorageProbes, initial_status: ComputeStatusRecord) -> Self {
        let database = initial_status.branch.get_database();
        let (status, receiver) = watch::channel(initial_status);
        let sender = status.clone();
        let report_fault = move |fault: Option<String>| {
            sender.send_if_modified(|status| {
                // A running server may not need the disk. If it does, `set_disk_fault` reports that.
                let is_unaffected =
                    fault.as_deref() == Some(DISK_FAULT) && matches!(status.state, ComputeState::Running { .. });
                let fault = if is_unaffected {
                    fault.filter(|fault| status.storage_fault.as_ref() == Some(fault))
                } else {
                    fault
                };
                std::mem::replace(&mut status.storage_fault, fault) != status.storage_fault
            });
        };
        let fault_reporter = AbortOnDropHandle::new(tokio::spawn(probes.clone().follow_faults(database, report_fault)));
        Self {
            status,
            fault_reporter,
            idle_child_pids: Mutex::default(),
            task: tokio::spawn(publish_statuses(metadata, receiver)),
        }
    }

    pub fn set_state(&self, state: ComputeState) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.state, state) != status.state);
    }

    pub fn set_queued(&self, is_queued: bool) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.is_queued, is_queued) != is_queued);
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.is_stalled, is_stalled) != is_stalled);
    }

    pub fn set_needs_new_timeline(&self, is_needed: bool) {
        self.status
            .send_if_modified(|status| std::mem::replace(&mut status.needs_new_timeline, is_needed) != is_needed);
    }

    pub fn is_idle(&self) -> bool {
        self.status.borrow().idle_since.is_some()
    }

    pub fn set_idle_child_pids(&self, pids: Option<Vec<u32>>) {
        *self.idle_child_pids.lock() = pids;
    }

    /// Like `is_idle`, but it is false as soon as the server has a new process.
    pub fn is_idle_with(&self, list_child_pids: impl FnOnce() -> Vec<u32>) -> bool {
        self.is_idle() && self.idle_child_pids.lock().as_ref().is_some_and(|pids| *pids == list_child_pids())
    }

    pub fn set_idle_since(&self, idle_since: Option<Timestamp>) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.idle_since, idle_since) != idle_since);
    }

    pub fn set_backpressure(&self, cause: Option<String>) {
        self.status
            .send_if_modified(|status| std::mem::replace(&mut status.backpressure, cause) != status.backpressure);
    }

    pub fn has_disk_fault(&self) -> bool {
        self.status.borrow().storage_fault.as_deref() == Some(DISK_FAULT)
    }

    pub fn set_disk_fault(&self, has_fault: bool) {
        if has_fault != self.has_disk_fault() {
            self.status.send_modify(|status| status.storage_fault = has_fault.then(|| DISK_FAULT.into()));
        }
    }

    pub fn update_cache(&self, change: impl FnOnce(&mut CacheStatus)) {
        self.status.send_if_modified(|status| {
            let previous = status.cache;
            change(&mut status.cache);
            status.cache != previous
        });
    }

    /// Returns once the record is deleted. The deletion continues if the caller stops waiting.
    pub async fn delete_status(self) {
        drop((self.status, self.fault_reporter));
        self.task.await.expect("the publisher does not panic");
    }
}

/// Each write requires the revision of the previous one, because a request that timed out can still reach etcd.
async fn publish_statuses(metadata: Metadata, mut receiver: watch::Receiver<ComputeStatusRecord>) {
    // `None` if the record is absent.
    let mut stored = None;
    loop {
        let is_stopped = receiver.has_changed().is_err();
        let status = receiver.borrow_and_update().clone();
        match write_status(&metadata, &mut stored, &status, is_stopped).await {
            Ok(()) if is_stopped => return,
            Ok(()) => drop(receiver.changed().await),
            Err(error) => {
                tracing::debug!(branch = %status.branch, %error, "retrying the publication of a compute status");
                wait_before_retry().await;
            }
        }
    }
}

async fn write_status(
    metadata: &Metadata,
    stored: &mut Option<Versioned<ComputeStatusRecord>>,
    status: &ComputeStatusRecord,
    should_delete: bool,
) -> Result<()> {
    let key = status.get_key();
    loop {
        let transaction = Transaction::new().require_current(&key, stored.as_ref());
        let transaction = match should_delete {
            true => transaction.delete_record::<ComputeStatusRecord>(&key),
            false => transaction.require_present::<BranchRecord>(&status.branch).put_record(status),
        };
        if let Some(revision) = metadata.commit_transaction(transaction).await? {
            *stored = Some(Versioned { value: status.clone(), revision });
            return Ok(());
        }
        let previous = std::mem::replace(stored, metadata.get_record(&key).await?);
        // The branch was purged.
        if previous.map(|record| record.revision) == stored.as_ref().map(|record| record.revision) {
            return Ok(());
        }
    }
}
