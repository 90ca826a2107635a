//! Faults that lose the commits that a server has executed, but that no quorum has stored.

use std::time::Duration;

use anyhow::Result;
use branchline_local_cluster::Role;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Injector;
use super::actions::{Action, Repair};
use super::nodes::Node;
use crate::clients::direct::Server;
use crate::history::MAIN_BRANCH;

/// The signals are sent at once, but a correct server can withhold the reply.
const SIGNAL_REPLY_TIMEOUT: Duration = Duration::from_millis(100);

impl Injector<'_> {
    /// Whatever is acknowledged while only `log_server` runs exists on one disk, which is then lost with the writer.
    pub(super) async fn lose_unreplicated_writes(&mut self, host: Node, log_server: &Node) -> Result<Vec<Repair>> {
        let mut others = self.nodes.list_nodes(Role::LogServer);
        others.retain(|node| node.name != log_server.name);
        self.apply_action(Action::Pause, &others).await?;
        self.clients.sleep_randomly(&mut self.random, 50..300).await;
        // Killing the paused servers discards the appends in their sockets.
        others.push(host);
        let mut repairs = self.apply_action(Action::Kill, &others).await?;
        repairs.extend(self.apply_action(Action::Erase, std::slice::from_ref(log_server)).await?);
        Ok(repairs)
    }

    /// The backends' waits for the quorum end by a cancellation, a termination, the lease's expiry or a crash.
    pub(super) async fn lose_log_tail(&mut self, host: Node, server: &Server) -> Result<Vec<Repair>> {
        let clients = self.clients;
        let connection = clients.retry_until_success("connection", || clients.connect_to_branch(MAIN_BRANCH)).await;
        let log_servers = self.nodes.list_nodes(Role::LogServer);
        self.apply_action(Action::Pause, &log_servers).await?;
        clients.sleep_randomly(&mut self.random, 100..300).await;
        let functions = [None, Some("pg_cancel_backend"), Some("pg_terminate_backend")];
        if let (Some(function), Some(connection)) =
            (functions.choose(&mut self.random).expect("not empty"), &connection)
        {
            eprintln!("  {function} for the clients of hot rows");
            _ = tokio::time::timeout(SIGNAL_REPLY_TIMEOUT, connection.signal_hot_row_backends(function)).await;
        }
        let outlasts_lease = self.random.random_ratio(1, 4);
        clients.sleep_randomly(&mut self.random, if outlasts_lease { 2500..4000 } else { 50..200 }).await;
        if self.random.random_bool(0.5) {
            self.kill_postmaster(server.pid);
            clients.sleep_randomly(&mut self.random, 50..200).await;
        }
        self.apply_action(Action::Kill, &[log_servers, vec![host]].concat()).await
    }
}
