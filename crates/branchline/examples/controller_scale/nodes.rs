//! Nodes that answer the controller and watch etcd as real ones do, but store nothing and run no server.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use branchline_metadata::records::*;
use branchline_metadata::{Change, Metadata, Record, Transaction, format_key};
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::agent::InitializeBranch;
use branchline_rpc::calls::page_server::{EstimateLogicalSize, GetLogicalSize};
use branchline_rpc::calls::{NODE_PROTOCOL_VERSION, ProbeNode, ProbeReply};
use branchline_types::{LogPosition, Lsn, NodeName, Secret, Timestamp};
use futures::StreamExt;
use tokio::sync::oneshot;

/// Dropping it closes the node's port and its connections.
pub struct SimulatedNode {
    _lifetime: oneshot::Sender<()>,
}

fn list_watched_prefixes(role: NodeRole) -> Vec<String> {
    macro_rules! list_prefixes {
        ($($record:ty),*) => { vec![$(format_key::<$record>(&())),*] };
    }
    match role {
        NodeRole::PageServer => {
            list_prefixes![
                NodeRecord,
                LogRecord,
                ArchiveRecord,
                BranchRecord,
                ShardMapRecord,
                HorizonRecord,
                ReaderPinRecord
            ]
        }
        _ => list_prefixes![NodeRecord, LogRecord, ArchiveRecord, ShardMapRecord, DatabaseRecord, ComputeRecord],
    }
}

async fn serve_node(name: NodeName, role: NodeRole, metadata: Metadata, secret: Secret) -> Result<()> {
    for prefix in list_watched_prefixes(role) {
        let (_, revision) = metadata.get_store().list_entries(&prefix).await?;
        tokio::spawn(metadata.get_store().watch_entries(&prefix, revision + 1).await?.count());
    }
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let record = NodeRecord {
        name: name.clone(),
        role,
        failure_domain: name.to_string(),
        control_address: address.clone(),
        data_address: address,
        is_reachable: true,
        is_draining: false,
        faults: Default::default(),
        resources: None,
        pool: Default::default(),
        version: String::new(),
        protocol_version: NODE_PROTOCOL_VERSION,
    };
    metadata.put_record(&record).await?;
    let start = LogPosition { lsn: Lsn(0x10_0100), last_record_lsn: Lsn(0x10_0080), commit_time: Timestamp::now() };
    let routes = RpcRouter::new(name)
        .add_handler(|name, ProbeNode| async {
            Ok(ProbeReply {
                name,
                time: Timestamp::now(),
                links: Default::default(),
                protocol_version: NODE_PROTOCOL_VERSION,
            })
        })
        .add_handler(move |_, InitializeBranch { .. }| async move { Ok(start) })
        .add_handler(|_, GetLogicalSize { .. }| async { Ok(0) })
        .add_handler(|_, EstimateLogicalSize { .. }| async { Ok(0) });
    Ok(axum::serve(listener, routes.into_routes(&secret)).await?)
}

/// Each node has its own thread, and its own connection to etcd.
pub fn start_nodes(
    role: NodeRole,
    count: usize,
    connect_to_etcd: Arc<dyn Fn() -> Result<Metadata> + Send + Sync>,
    secret: &Secret,
) -> BTreeMap<NodeName, SimulatedNode> {
    let start_node = |number| {
        let (name, (lifetime, ended)) = (NodeName(format!("simulated-{role}-{number}")), oneshot::channel());
        let node_name = name.clone();
        let connect_to_etcd = connect_to_etcd.clone();
        let secret = secret.clone();
        let run_node = async move {
            tokio::select! {
                result = serve_node(node_name, role, connect_to_etcd()?, secret) => result,
                _ = ended => Ok(()),
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
        std::thread::spawn(move || runtime.block_on(run_node).expect("a simulated node failed"));
        (name, SimulatedNode { _lifetime: lifetime })
    };
    (1..=count).map(start_node).collect()
}

/// Reports every assigned server as running, on behalf of its agent.
pub async fn report_statuses(metadata: Metadata) -> Result<()> {
    let computes = metadata.watch_table::<ComputeRecord>().await?;
    let mut changes = computes.subscribe_changes();
    while let Some(change) = changes.recv().await {
        let (Change::Put(compute) | Change::Delete(compute)) = &change;
        let address = String::new();
        let postgres_version = String::new();
        let started_at = Timestamp::now();
        let status = ComputeStatusRecord {
            branch: compute.branch,
            id: compute.get_primary().id,
            node: compute.get_primary().node.clone(),
            state: ComputeState::Running {
                address,
                pid: 0,
                is_warm: true,
                started_at,
                postgres_version,
                ignored_settings: Vec::new(),
                missing_settings: Vec::new(),
                emptied_unlogged_relation_count: 0,
            },
            is_queued: false,
            is_stalled: false,
            idle_since: None,
            needs_new_timeline: false,
            backpressure: None,
            storage_fault: None,
            cache: Default::default(),
        };
        let transaction = match change {
            Change::Put(_) => Transaction::new().put_record(&status),
            Change::Delete(_) => Transaction::new().delete_record::<ComputeStatusRecord>(&status.get_key()),
        };
        let metadata = metadata.clone();
        tokio::spawn(async move { metadata.commit_transaction(transaction).await.expect("etcd accepts a status") });
    }
    Ok(())
}
