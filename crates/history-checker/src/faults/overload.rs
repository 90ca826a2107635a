//! Saturates the host's CPU. The host is confined to one core meanwhile, so that the rest of the machine is unaffected.

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::Injector;
use super::nodes::Node;
use crate::clients::direct::Server;

const BUSY_BACKEND_COUNT: usize = 40;

impl Injector<'_> {
    pub(super) async fn overload_host(&mut self, server: &Server) -> Result<()> {
        let clients = self.clients;
        let host = self.find_node(&server.node)?;
        let all_cores = sched_getaffinity(None)?;
        let core = (0..CpuSet::MAX_CPU).filter(|core| all_cores.is_set(*core)).choose(&mut self.random);
        let mut one_core = CpuSet::new();
        one_core.set(core.context("the checker has no core")?);
        let duration_millis = self.random.random_range(3000..6000);
        let statement = format!(
            "DO $$BEGIN WHILE clock_timestamp() < now() + interval '{duration_millis} ms' LOOP END LOOP; END$$"
        );
        let connections = join_all((0..BUSY_BACKEND_COUNT).map(|_| clients.connect_directly(server))).await;
        let connections: Vec<_> = connections.into_iter().flatten().collect();
        clients.record_fault(format!("Overload {} with {} backends", host.name, connections.len()));
        self.set_cores(&host, &one_core).await?;
        join_all(connections.iter().map(|connection| connection.execute_sql(&statement))).await;
        self.set_cores(&host, &all_cores).await
    }

    async fn set_cores(&self, node: &Node, cores: &CpuSet) -> Result<()> {
        for process in self.nodes.list_processes(node).await? {
            // A process or thread can exit meanwhile.
            let threads = std::fs::read_dir(format!("/proc/{}/task", process.pid)).into_iter().flatten().flatten();
            for thread_id in threads.filter_map(|thread| Pid::from_raw(thread.file_name().to_str()?.parse().ok()?)) {
                sched_setaffinity(Some(thread_id), cores).ok();
            }
        }
        Ok(())
    }
}
