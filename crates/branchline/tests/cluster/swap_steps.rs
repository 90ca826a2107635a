//! Failures between the steps of a swap's switch, which are too short to hit from outside. Each test takes the role of
//! the controller, under load. A proxy in front of the replacement's agent can withhold the promotion.

use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_metadata::records::{ComputeRecord, ComputeSpec, NodeRecord, ReaderPinRecord, Replacement};
use branchline_metadata::{Metadata, Versioned};
use branchline_rpc::calls::agent::{AttemptSwitch, GetStandbyStatus, PromoteStandby, SwitchOutcome};
use branchline_rpc::calls::dependencies::ProbeDependencies;
use branchline_rpc::{Call, RpcRouter};
use branchline_types::{ComputeId, Lsn, NodeName, Result, Timestamp};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::harness::*;
use crate::swap::{Writers, create_accounts};

struct ManualSwap {
    cluster: TestCluster,
    metadata: Metadata,
    writers: Writers,
    record: Versioned<ComputeRecord>,
    new: ComputeSpec,
}

async fn call_agent<C: Call>(cluster: &TestCluster, node: &NodeName, request: &C) -> Result<C::Response> {
    let node = cluster.open_metadata().get_required::<NodeRecord>(node).await?;
    cluster.open_rpc_client().send_call(&node.control_address, request, TIMEOUT).await
}

impl ManualSwap {
    /// Returns once the standby runs.
    async fn start(may_reconnect: bool) -> Self {
        // The proxy has no certificate.
        let cluster = TestCluster::start_with_exact_arguments(&[]).await;
        create_accounts(&cluster, "64MB").await;
        let metadata = cluster.open_metadata();
        let writers = Writers::start(&cluster, may_reconnect).await;
        let current = metadata.list_records::<ComputeRecord>(&()).await.unwrap().remove(0);
        let (branch, old) = (current.branch, current.get_primary());
        let node = cluster.list_node_names(Role::ComputeAgent).into_iter().find(|name| *name != old.node.0).unwrap();
        let new = ComputeSpec { id: ComputeId(1), node: NodeName(node), ..old.clone() };
        let add_replacement = |record: &mut ComputeRecord| {
            let expires_at = Timestamp::now() + TIMEOUT * 10;
            *record = record.with_replacement(Some(Replacement {
                spec: new.clone(),
                expires_at,
                progress: String::new(),
                cause: String::new(),
            }));
            Ok(())
        };
        let record = metadata.update_record(&branch, add_replacement).await.unwrap();
        let request = GetStandbyStatus { compute: new.id, head_lsn: Lsn(0) };
        wait_until("the standby is running", async || call_agent(&cluster, &new.node, &request).await.is_ok()).await;
        Self { cluster, metadata, writers, record, new }
    }

    async fn get_control_address(&self, node: &str) -> String {
        self.metadata.get_required::<NodeRecord>(&NodeName(node.into())).await.unwrap().control_address.clone()
    }

    async fn repeat_attempts(&self, replacement_address: String, gateway_addresses: Vec<String>) {
        let old = self.record.get_primary();
        let request = AttemptSwitch {
            keeps_connections: false,
            compute: old.id,
            replacement: self.new.id,
            replacement_address,
            gateway_addresses,
            unreachable_gateways: Vec::new(),
            is_forced: false,
            remaining_time: TIMEOUT,
            unreported_writer_timeout: TIMEOUT,
            accepts_collation_change: false,
        };
        let has_switched = async || {
            matches!(call_agent(&self.cluster, &old.node, &request).await.unwrap(), SwitchOutcome::Switched { .. })
        };
        wait_until("an attempt has switched", has_switched).await;
    }

    /// Returns the proxy's address, and the promotions that it withholds. It answers them only with `should_confirm`.
    async fn start_proxy(&self, should_confirm: bool) -> (String, mpsc::UnboundedReceiver<PromoteStandby>) {
        let (sender, promotions) = mpsc::unbounded_channel();
        let target = (self.cluster.open_rpc_client(), self.get_control_address(&self.new.node.0).await);
        let proxy = RpcRouter::new(target)
            .add_handler(async |(rpc, address), call: GetStandbyStatus| rpc.send_call(&address, &call, TIMEOUT).await)
            .add_handler(async |(rpc, address), call: ProbeDependencies| rpc.send_call(&address, &call, TIMEOUT).await)
            .add_handler(move |_, call: PromoteStandby| {
                sender.send(call).unwrap();
                async move { if should_confirm { Ok(()) } else { std::future::pending().await } }
            })
            .into_routes(&self.cluster.read_config_section("cluster_secret"));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(axum::serve(listener, proxy).into_future());
        (address, promotions)
    }

    /// Runs the swap, without holding the gateways, until the old server has released the log. Returns the call that
    /// the replacement has not received.
    async fn release_writer(&self) -> PromoteStandby {
        let (address, mut promotions) = self.start_proxy(false).await;
        tokio::select! {
            promotion = promotions.recv() => promotion.unwrap(),
            () = self.repeat_attempts(address, Vec::new()) => panic!("the switch needed no promotion"),
        }
    }

    async fn promote_standby(&self, promotion: &PromoteStandby) -> Result<()> {
        call_agent(&self.cluster, &self.new.node, promotion).await.map(drop)
    }

    async fn verify_outcome(mut self, expected_primary: ComputeId) {
        self.writers.wait_for_commits().await;
        let record = self.metadata.get_required::<ComputeRecord>(&self.record.branch).await.unwrap();
        assert_eq!(record.get_primary().id, expected_primary);
        self.writers.stop_and_verify(&self.cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_handover_restarts_the_old_server_and_cannot_be_used_later() {
    let mut swap = ManualSwap::start(true).await;
    let promotion = swap.release_writer().await;
    swap.writers.wait_for_commits().await;
    swap.promote_standby(&promotion).await.unwrap_err();

    let expire_replacement = |record: &mut ComputeRecord| {
        let expires_at = Timestamp::now() - Duration::from_secs(60);
        *record =
            record.with_replacement(Some(Replacement { expires_at, ..record.get_replacement().unwrap().clone() }));
        Ok(())
    };
    swap.metadata.update_record(&swap.record.branch, expire_replacement).await.unwrap();
    let is_cleaned_up = async || swap.metadata.list_records::<ReaderPinRecord>(&()).await.unwrap().is_empty();
    wait_until("a controller has removed the standby's pin", is_cleaned_up).await;
    let old_id = swap.record.get_primary().id;
    swap.verify_outcome(old_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_needs_neither_the_old_host_nor_a_call_to_the_gateways() {
    let swap = ManualSwap::start(true).await;
    let promotion = swap.release_writer().await;
    // The controller would otherwise replace the dead server itself.
    swap.cluster.signal_node("controller-1", Signal::STOP);
    swap.cluster.kill_nodes(&[&swap.record.get_primary().node.0]).await;
    swap.promote_standby(&promotion).await.unwrap();
    swap.cluster.signal_node("controller-1", Signal::CONT);
    let new_id = swap.new.id;
    swap.verify_outcome(new_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_new_host_after_the_release_restarts_the_old_server() {
    let swap = ManualSwap::start(true).await;
    swap.release_writer().await;
    swap.cluster.kill_nodes(&[&swap.new.node.0]).await;
    let old_id = swap.record.get_primary().id;
    swap.verify_outcome(old_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_new_host_between_its_reply_and_its_record_restarts_the_old_server() {
    let swap = ManualSwap::start(true).await;
    let (address, _promotions) = swap.start_proxy(true).await;
    swap.repeat_attempts(address, Vec::new()).await;
    swap.cluster.kill_nodes(&[&swap.new.node.0]).await;
    let old_id = swap.record.get_primary().id;
    swap.verify_outcome(old_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn switch_keeps_every_connection_without_a_controller() {
    let swap = ManualSwap::start(false).await;
    swap.cluster.signal_node("controller-1", Signal::STOP);
    let gateway_addresses = vec![swap.get_control_address("gateway-1").await];
    swap.repeat_attempts(swap.get_control_address(&swap.new.node.0).await, gateway_addresses).await;
    swap.cluster.signal_node("controller-1", Signal::CONT);
    let new_id = swap.new.id;
    swap.verify_outcome(new_id).await;
}
