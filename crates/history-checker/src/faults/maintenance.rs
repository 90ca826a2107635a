//! Planned operations that move work between nodes.

use anyhow::{Context, Result};
use branchline_local_cluster::Role;
use rand::seq::IndexedRandom;

use super::actions::Action;
use super::{FaultKind, Injector};
use crate::clients::direct::Server;

const MAX_SHARD_COUNT: u64 = 8;

impl Injector<'_> {
    pub(super) async fn drain_node(&mut self, server: &Server) -> Result<()> {
        let clients = self.clients;
        let nodes =
            [self.find_node(&server.node)?, self.choose_node(Role::LogServer)?, self.choose_node(Role::PageServer)?];
        let name = nodes.choose(&mut self.random).expect("not empty").name.as_str();
        self.clients.record_fault(format!("Drain {name}"));
        for command in ["drain", "undrain"] {
            let arguments = ["node", command, name];
            clients.retry_until_success(command, || clients.command_line.run_json(&arguments)).await;
        }
        Ok(())
    }

    /// Adds a shard, and kills a page server meanwhile.
    pub(super) async fn interrupt_split(&mut self) -> Result<()> {
        let clients = self.clients;
        let arguments = ["database", "show", &clients.database];
        let database = clients.retry_until_success("database show", || clients.command_line.run_json(&arguments)).await;
        let Some(database) = database else { return Ok(()) };
        let shard_count = database["shard_count"].as_u64().context("`database show` has no shard_count")?;
        let shards_flag = format!("--shards={}", (shard_count + 1).min(MAX_SHARD_COUNT).max(shard_count));
        self.clients.record_fault(format!("Split with {shards_flag}"));
        let arguments = ["database", "update", &clients.database, &shards_flag];
        let split = clients.retry_until_success("split", || clients.command_line.run_json(&arguments));
        let fault = async {
            clients.sleep_randomly(&mut self.random, 0..1000).await;
            let page_server = self.choose_node(Role::PageServer)?;
            let repairs = self.apply_action(Action::Kill, &[page_server]).await?;
            self.hold_fault(FaultKind::InterruptSplit, repairs).await
        };
        tokio::join!(split, fault).1
    }
}
