//! Keeps a node from joining nodes whose protocols it does not speak. A swap between them would end as a crash restart.

use std::time::Duration;

use branchline_metadata::Metadata;
use branchline_metadata::records::NodeRecord;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::{NODE_PROTOCOL_VERSION, ProbeNode};
use branchline_types::{Error, Result};
use futures::future::join_all;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `Refused` if a node with another protocol version is running. The record of a stopped node is ignored.
pub async fn check_protocol_versions(metadata: &Metadata, rpc: &RpcClient) -> Result<()> {
    let mut nodes = metadata.list_known_records::<NodeRecord>(&()).await?;
    nodes.retain(|node| node.protocol_version != NODE_PROTOCOL_VERSION);
    let probes = nodes.iter().map(|node| rpc.send_call(&node.control_address, &ProbeNode, PROBE_TIMEOUT));
    let replies = join_all(probes).await.into_iter().flatten();
    let incompatible = replies.filter(|reply| reply.protocol_version != NODE_PROTOCOL_VERSION);
    let names: Vec<_> = incompatible.map(|reply| reply.name.to_string()).collect();
    if names.is_empty() {
        return Ok(());
    }
    Err(Error::refused(format!(
        "these nodes run a release without protocol_version={NODE_PROTOCOL_VERSION}: {}; stop all of them before \
         starting this release, as docs/upgrades.md describes",
        names.join(", ")
    )))
}
