//! Faults at the steps of a swap. The steps are recognized by PostgreSQL's messages in the new host's log.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, Result};
use branchline_local_cluster::Role;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use super::actions::Action;
use super::{FaultKind, Injector};
use crate::clients::direct::Server;

/// A step's name, the message that precedes it, and the longest delay from the message to the fault in milliseconds.
const STEPS: [(&str, &str, u64); 6] = [
    ("preparation", "", 150),
    ("standby start", "entering standby mode", 10),
    ("warming", "started streaming WAL", 50),
    ("connection hold", "started streaming WAL", 400),
    ("promotion", "received promote request", 1),
    ("resumption", "archive recovery complete", 15),
];
const LOG_POLL_INTERVAL: Duration = Duration::from_micros(100);

impl Injector<'_> {
    pub(super) async fn interrupt_swap(&mut self, server: &Server) -> Result<()> {
        let old_host = self.find_node(&server.node)?;
        let mut agents = self.nodes.list_nodes(Role::ComputeAgent);
        agents.retain(|node| node.name != old_host.name);
        let new_host = agents.choose(&mut self.random).context("a swap fault needs two compute agents")?.clone();
        let &(step, message, max_delay_millis) = STEPS.choose(&mut self.random).expect("not empty");
        let delay = Duration::from_micros(self.random.random_range(0..max_delay_millis * 1000));
        let action = if self.random.random_bool(0.5) { Action::Kill } else { Action::Pause };
        let victims = match self.random.random_range(0..8) {
            0 | 1 => vec![old_host],
            2 | 3 => vec![new_host.clone()],
            4 | 5 => self.nodes.list_nodes(Role::Controller),
            6 => vec![self.choose_node(Role::Gateway)?],
            _ => vec![self.choose_node(Role::LogServer)?],
        };
        // Listing processes takes longer than the shortest steps. An agent's servers exit with it.
        let trees = futures::future::try_join_all(victims.iter().map(|node| self.nodes.list_processes(node))).await?;
        let mut log = File::open(&new_host.log_file)?;
        log.seek(SeekFrom::End(0))?;

        let (clients, swap_end) = (self.clients, CancellationToken::new());
        let swap = async {
            let _end_guard = swap_end.drop_guard_ref();
            clients.attempt_swap(&["--to", &new_host.name]).await;
        };
        let fault = async {
            let swap_end = swap_end.clone();
            tokio::task::spawn_blocking(move || wait_for_message(log, message, delay, &swap_end)).await??;
            let repairs = self.apply_action_to_processes(action, &victims, trees).await?;
            eprintln!("  during the {step} of a swap from {} to {}", server.node, new_host.name);
            self.hold_fault(FaultKind::InterruptSwap, repairs).await
        };
        tokio::join!(swap, fault).1
    }
}

/// Returns `delay` after `message` is appended to `log`, or after the swap has ended without it.
fn wait_for_message(mut log: File, message: &str, delay: Duration, swap_end: &CancellationToken) -> Result<()> {
    let mut appended = Vec::new();
    while !String::from_utf8_lossy(&appended).contains(message) && !swap_end.is_cancelled() {
        std::thread::sleep(LOG_POLL_INTERVAL);
        log.read_to_end(&mut appended)?;
    }
    std::thread::sleep(delay);
    Ok(())
}
