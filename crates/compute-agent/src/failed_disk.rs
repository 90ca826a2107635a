//! Detects that a server's disk fails its reads. PostgreSQL then refuses every login, but exits only at a write of WAL.

use std::time::Duration;

use branchline_metadata::records::NodeFault;
use branchline_types::Error;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::cluster_client::ClusterClient;
use crate::poll_timer::wait_for_next_poll;
use crate::server::Server;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Every login reads it.
const PROBED_PATH: &str = "global/pg_filenode.map";

/// It probes only while the host reports a fault of its disk, which can also be full.
pub async fn wait_for_failed_disk(cluster: &ClusterClient, server: &Server) -> Error {
    loop {
        wait_for_next_poll(POLL_INTERVAL, server.postmaster.get_pid()).await;
        let node = cluster.records.nodes.get_record(&cluster.context.name);
        if node.is_some_and(|node| node.faults.contains(&NodeFault::DiskUnwritable)) {
            let path = server.directory.get_data_path().join(PROBED_PATH);
            let read_byte = move || {
                let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
                rustix::io::read(rustix::fs::open(path, flags, Mode::empty())?, &mut [0])
            };
            if let Ok(Err(Errno::IO)) = tokio::task::spawn_blocking(read_byte).await {
                return Error::unavailable(format!("the server's disk fails the read of {PROBED_PATH}"));
            }
        }
    }
}
