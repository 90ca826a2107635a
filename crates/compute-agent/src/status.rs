//! Publication of a compute's status. It runs apart from supervision, which must continue while etcd is unreachable.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, CacheStatus, ComputeState, ComputeStatusRecord};
use branchline_metadata::{Metadata, Record, Transaction};
use branchline_types::Timestamp;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use crate::storage_probes::{DISK_FAULT, StorageProbes};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Writes the latest status to etcd, and skips those that were superseded meanwhile.
pub struct StatusPublisher {
    status: watch::Sender<ComputeStatusRecord>,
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
        Self { status, fault_reporter, task: tokio::spawn(publish_statuses(metadata, receiver)) }
    }

    pub fn set_state(&self, state: ComputeState) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.state, state) != status.state);
    }

    pub fn set_queued(&self, is_queued: bool) {
        self.status.send_if_modified(|status| std::mem::replace(&mut status.is_queued, is_queued) != is_queued);
    }

    pub fn is_idle(&self) -> bool {
        self.status.borrow().idle_since.is_some()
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

async fn publish_statuses(metadata: Metadata, mut receiver: watch::Receiver<ComputeStatusRecord>) {
    loop {
        let is_stopped = receiver.has_changed().is_err();
        let status = receiver.borrow_and_update().clone();
        let transaction = if is_stopped {
            Transaction::new().delete_record::<ComputeStatusRecord>(&status.get_key())
        } else {
            Transaction::new().require_present::<BranchRecord>(&status.branch).put_record(&status)
        };
        match metadata.commit_transaction(transaction).await {
            Ok(_) if is_stopped => return,
            Ok(_) => drop(receiver.changed().await),
            Err(error) => {
                tracing::debug!(branch = %status.branch, %error, "retrying the publication of a compute status");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}
