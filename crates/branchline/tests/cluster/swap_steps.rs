//! Failures between the steps of a swap's switch, which are too short to hit from outside. Each test takes the role of
//! a controller that fails: it sends the agents' calls itself, under load and without holding the gateways.

use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRecord, ReaderPinRecord, Replacement};
use branchline_metadata::{Metadata, Versioned};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::{EncodedHandover, GetStandbyStatus, PromoteStandby, ReleaseWriter};
use branchline_types::{ComputeId, NodeName, Result, Timestamp};

use crate::harness::*;
use crate::swap::{Writers, create_accounts};

struct ReleasedSwap {
    cluster: TestCluster,
    metadata: Metadata,
    writers: Writers,
    record: Versioned<ComputeRecord>,
    new: ComputeSpec,
    handover: EncodedHandover,
}

async fn call_agent<C: Call>(cluster: &TestCluster, node: &NodeName, request: &C) -> Result<C::Response> {
    let node = cluster.open_metadata().get_required::<NodeRecord>(node).await?;
    cluster.open_rpc_client().send_call(&node.control_address, request, TIMEOUT).await
}

impl ReleasedSwap {
    /// Runs a swap until the old server has released the log.
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        create_accounts(&cluster, "64MB").await;
        let (metadata, writers) = (cluster.open_metadata(), Writers::start(&cluster, true).await);
        let ComputeRecord { branch, primary: old, .. } =
            metadata.list_records::<ComputeRecord>(&()).await.unwrap().remove(0).value;
        let node = cluster.list_node_names(Role::ComputeAgent).into_iter().find(|name| *name != old.node.0).unwrap();
        let new = ComputeSpec { id: ComputeId(1), node: NodeName(node), ..old.clone() };
        let add_replacement = |record: &mut ComputeRecord| {
            let expires_at = Timestamp::now() + TIMEOUT;
            record.replacement = Some(Replacement { spec: new.clone(), expires_at, progress: String::new() });
            Ok(())
        };
        let record = metadata.update_record(&branch, add_replacement).await.unwrap();
        let is_running = async || call_agent(&cluster, &new.node, &GetStandbyStatus { compute: new.id }).await.is_ok();
        wait_until("the standby is running", is_running).await;
        let release = ReleaseWriter { compute: old.id, replacement: new.id, blocker_pids: Vec::new() };
        let handover = call_agent(&cluster, &old.node, &release).await.unwrap();
        Self { cluster, metadata, writers, record, new, handover }
    }

    async fn promote_standby(&self) -> Result<()> {
        let (compute, handover, record_revision) = (self.new.id, self.handover.clone(), self.record.revision);
        call_agent(&self.cluster, &self.new.node, &PromoteStandby { compute, handover, record_revision }).await
    }

    async fn verify_outcome(mut self, expected_primary: ComputeId) {
        self.writers.wait_for_commits().await;
        let record = self.metadata.get_required::<ComputeRecord>(&self.record.branch).await.unwrap();
        assert_eq!(record.primary.id, expected_primary);
        self.writers.stop_and_verify(&self.cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_handover_restarts_the_old_server_and_cannot_be_used_later() {
    let mut swap = ReleasedSwap::start().await;
    swap.writers.wait_for_commits().await;
    swap.promote_standby().await.unwrap_err();

    let expire_replacement = |record: &mut ComputeRecord| {
        record.replacement.as_mut().unwrap().expires_at = Timestamp::now() - Duration::from_secs(60);
        Ok(())
    };
    swap.metadata.update_record(&swap.record.branch, expire_replacement).await.unwrap();
    let is_cleaned_up = async || swap.metadata.list_records::<ReaderPinRecord>(&()).await.unwrap().is_empty();
    wait_until("a controller has removed the standby's pin", is_cleaned_up).await;
    let old_id = swap.record.primary.id;
    swap.verify_outcome(old_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_needs_neither_the_old_host_nor_a_call_to_the_gateways() {
    let swap = ReleasedSwap::start().await;
    // The controller would otherwise replace the dead server itself.
    swap.cluster.signal_node("controller-1", Signal::STOP);
    swap.cluster.kill_nodes(&[&swap.record.primary.node.0]).await;
    swap.promote_standby().await.unwrap();
    swap.cluster.signal_node("controller-1", Signal::CONT);
    let new_id = swap.new.id;
    swap.verify_outcome(new_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_new_host_after_the_release_restarts_the_old_server() {
    let swap = ReleasedSwap::start().await;
    swap.cluster.kill_nodes(&[&swap.new.node.0]).await;
    let old_id = swap.record.primary.id;
    swap.verify_outcome(old_id).await;
}
