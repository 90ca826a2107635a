//! Faults at the steps of a swap. The steps are recognized by PostgreSQL's messages in the new host's log.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, Result};
use branchline_local_cluster::Role;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio_util::sync::CancellationToken;

use super::actions::Action;
use super::network::RuleEditor;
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

#[derive(Clone, Copy, Debug, PartialEq)]
enum Participant {
    OldHost,
    NewHost,
    Controllers,
    Gateway,
    LogServer,
    /// All members.
    Etcd,
}

#[derive(Clone, Copy)]
pub(crate) struct SwapFault {
    step_index: usize,
    victim: Participant,
    /// `None` cuts the victim off from all other nodes.
    action: Option<Action>,
}

fn list_swap_faults(has_namespaces: bool) -> Vec<SwapFault> {
    use Participant::*;
    let mut faults = Vec::new();
    for step_index in 0..STEPS.len() {
        for victim in [OldHost, NewHost, Controllers, Gateway, LogServer, Etcd] {
            faults.extend([Some(Action::Kill), Some(Action::Pause), None].map(|action| SwapFault {
                step_index,
                victim,
                action,
            }));
        }
    }
    faults.retain(|fault| has_namespaces || fault.action.is_some());
    faults
}

impl Injector<'_> {
    /// Successive calls inject every combination of a step, a participant and an action once, in random order.
    pub(super) async fn interrupt_swap(&mut self, server: &Server) -> Result<()> {
        if self.remaining_swap_faults.is_empty() {
            self.remaining_swap_faults = list_swap_faults(self.nodes.network.is_some());
            self.remaining_swap_faults.shuffle(&mut self.random);
        }
        let SwapFault { step_index, victim, action } = self.remaining_swap_faults.pop().expect("filled above");
        let (step, message, max_delay_millis) = STEPS[step_index];
        let delay = Duration::from_micros(self.random.random_range(0..max_delay_millis * 1000));
        let old_host = self.find_node(&server.node)?;
        let mut agents = self.nodes.list_nodes(Role::ComputeAgent);
        agents.retain(|node| node.name != old_host.name);
        let new_host = agents.choose(&mut self.random).context("a swap fault needs two compute agents")?.clone();
        let victims = match victim {
            Participant::OldHost => vec![old_host],
            Participant::NewHost => vec![new_host.clone()],
            Participant::Controllers => self.nodes.list_nodes(Role::Controller),
            Participant::Gateway => vec![self.choose_node(Role::Gateway)?],
            Participant::LogServer => vec![self.choose_node(Role::LogServer)?],
            Participant::Etcd => self.nodes.list_nodes(Role::Etcd),
        };
        let clients = self.clients;
        clients.move_readers_to_main().await;
        // Listing processes, or starting `ip`, takes longer than the shortest steps. An agent's servers exit with it.
        let trees = futures::future::try_join_all(victims.iter().map(|node| self.nodes.list_processes(node))).await?;
        let rule_editor = action.is_none().then(RuleEditor::spawn_process).transpose()?;
        let mut log = File::open(&new_host.log_file)?;
        log.seek(SeekFrom::End(0))?;

        let swap_end = CancellationToken::new();
        let swap = async {
            let _end_guard = swap_end.drop_guard_ref();
            clients.attempt_swap(&["--to", &new_host.name]).await;
        };
        let fault = async {
            let end_token = swap_end.clone();
            tokio::task::spawn_blocking(move || wait_for_message(log, message, delay, &end_token)).await??;
            let step = if swap_end.is_cancelled() { "end" } else { step };
            let repairs = match action {
                Some(action) => self.apply_action_to_processes(action, &victims, trees).await?,
                None => self.isolate_node(&victims[0], rule_editor.expect("spawned above")).await?,
            };
            eprintln!("  {victim:?} at step {step} of a swap from {} to {}", server.node, new_host.name);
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
