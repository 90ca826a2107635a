//! The workload under wrong answers of the object store, and across the loss of etcd.

use std::time::Duration;

use branchline_metadata::records::{BranchRecord, LogRecord, NodeRole};
use branchline_metadata::store::Operation;
use branchline_metadata::{KEY_ROOT, Metadata};
use branchline_metadata_backup::restore_metadata;
use branchline_page_server::find_damaged_branches;
use branchline_types::{DatabaseId, Error, Result};
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};

use super::final_checks::wait_until;
use super::{Clients, repeat_until};
use crate::cluster::{NODES, choose_value, list_hosts};
use crate::etcd::Defect;
use crate::faults::{Schedule, inject_faults};
use crate::objects::ObjectFault;
use crate::trace::require;

const ROUND_COUNT: usize = 2;
/// It exceeds the longest retention, so cleanup reaches what was written when a phase began.
const PHASE_DURATION: Duration = Duration::from_secs(13);
/// A page server that has met corruption repeats its ingest within this time.
const INGEST_RETRY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum StorageFault {
    /// The object store answers 404 to all requests or to all reads. No read may report corruption.
    NotFound,
    /// The newest layers vanish and return, so that repairs race with cleanup.
    HiddenLayers,
    /// Flushes go to the spools, which page servers lose as they restart. No read may report corruption.
    SpooledLayers,
    /// The backup lags, then all nodes stop and etcd is restored.
    MetadataLoss,
}

impl Clients {
    async fn run_workload_phase(&self, fault: StorageFault) {
        // `gc` folds the newest layers into the oldest run, which no repair can rebuild.
        let max_cleanup_pauses =
            if matches!(fault, StorageFault::HiddenLayers) { [10_000, 30_000, 30_000] } else { [500, 3000, 10_000] };
        self.run_workload(choose_value(&max_cleanup_pauses), Instant::now() + PHASE_DURATION).await
    }

    fn set_object_fault(&self, fault: Option<ObjectFault>) {
        tracing::info!(?fault, "changing the object store's fault");
        *self.cluster.network.object_fault.lock() = fault;
    }

    async fn hide_newest_layers(&self) -> Result<()> {
        let mut layers: Vec<_> = self.cluster.objects.list(None).try_collect().await.map_err(Error::internal)?;
        layers.retain(|object| object.location.extension() == Some("layer"));
        layers.sort_by_key(|object| object.last_modified);
        let newest_layers = layers.into_iter().rev().take(rand::random_range(1..=6));
        self.set_object_fault(Some(ObjectFault::HiddenObjects(newest_layers.map(|object| object.location).collect())));
        // Its caches would hide the fault.
        self.restart_page_server();
        Ok(())
    }

    fn restart_page_server(&self) {
        let host = choose_value(&list_hosts(NodeRole::PageServer));
        self.cluster.kill_node(host);
        self.cluster.start_node(host);
    }

    /// Replaces etcd's contents in one transaction, so that the oracle sees no deletion of a restored record.
    async fn restore_backup(&self) -> Result<()> {
        let cluster = &self.cluster;
        let restored = Metadata::create_in_memory();
        restore_metadata(&restored, &cluster.objects).await?;
        let damage = find_damaged_branches(&restored, &cluster.objects).await?;
        require!(damage.is_empty(), "the backup refers to deleted objects: {damage:?}");
        if cluster.defect == Some(Defect::IgnoreMissedEpochs) {
            for log in restored.list_records::<LogRecord>(&()).await? {
                restored.put_record(&LogRecord { may_lack_epochs: false, ..log.value }).await?;
            }
        }
        // A purge that the backup missed is repeated.
        let branches = restored.list_records::<BranchRecord>(&()).await?;
        cluster.oracle.lock().purged_branches.retain(|&id| branches.iter().all(|branch| branch.id != id));

        let (new_entries, _) = restored.get_store().list_entries(KEY_ROOT).await?;
        let (mut old_entries, _) = cluster.metadata.get_store().list_entries(KEY_ROOT).await?;
        old_entries.retain(|old| new_entries.iter().all(|new| new.key != old.key));
        let deletions = old_entries.into_iter().map(|entry| Operation::DeletePrefix { prefix: entry.key });
        let puts = new_entries.into_iter().map(|entry| Operation::Put { key: entry.key, value: entry.value });
        cluster.metadata.get_store().commit_transaction(Vec::new(), deletions.chain(puts).collect()).await.map(drop)
    }

    /// Clients create and delete no branch while the backup lags, because a restore undoes such requests.
    async fn lose_metadata(&self, database: DatabaseId) -> Result<()> {
        self.cluster.metadata.wait_for_backup().await?;
        self.set_object_fault(Some(ObjectFault::FailingBackups));
        let deadline = Instant::now() + PHASE_DURATION;
        let schedule = Schedule::generate_node_faults();
        tokio::join!(
            repeat_until(deadline, schedule.max_cleanup_pause_millis, async || drop(self.collect_garbage().await)),
            repeat_until(deadline, 2000, async || self.start_compute(self.choose_live_branch().id).await),
            inject_faults(&self.cluster, database, schedule, deadline),
        );
        NODES.iter().for_each(|node| self.cluster.kill_node(node.0));
        // Requests that were already sent take effect.
        sleep(Duration::from_millis(100)).await;
        self.set_object_fault(None);
        self.restore_backup().await?;
        NODES.iter().for_each(|node| self.cluster.start_node(node.0));
        wait_until("the recovery of missed epochs", async || {
            let logs = self.cluster.metadata.list_records::<LogRecord>(&()).await;
            logs.is_ok_and(|logs| logs.iter().all(|log| !log.may_lack_epochs))
        })
        .await;
        Ok(())
    }

    /// Returns a summary.
    pub async fn run_storage_fault(&self, fault: StorageFault, database: DatabaseId) -> Result<String> {
        for _ in 0..ROUND_COUNT {
            self.run_workload_phase(fault).await;
            match fault {
                StorageFault::NotFound => {
                    let is_total = rand::random_bool(0.5);
                    self.set_object_fault(Some(if is_total {
                        ObjectFault::MissingBucket
                    } else {
                        ObjectFault::FailingReads
                    }));
                    self.run_workload_phase(fault).await;
                }
                StorageFault::HiddenLayers => {
                    self.are_objects_hidden.set(true);
                    let hide_layers = async || self.hide_newest_layers().await.expect("the listing has no faults");
                    tokio::join!(
                        repeat_until(Instant::now() + PHASE_DURATION, 8000, hide_layers),
                        self.run_workload_phase(fault)
                    );
                }
                StorageFault::SpooledLayers => {
                    self.set_object_fault(Some(ObjectFault::FailingLayerUploads));
                    tokio::join!(
                        repeat_until(Instant::now() + PHASE_DURATION, 16_000, async || self.restart_page_server()),
                        self.run_workload_phase(fault)
                    );
                }
                StorageFault::MetadataLoss => self.lose_metadata(database).await?,
            }
            self.set_object_fault(None);
        }
        sleep(INGEST_RETRY_TIMEOUT).await;
        self.are_objects_hidden.set(false);
        Ok(format!("rounds={ROUND_COUNT}"))
    }
}
