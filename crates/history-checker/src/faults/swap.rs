//! Faults at the steps of a swap. The steps are recognized by messages in the logs of the two hosts.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, Result};
use branchline_local_cluster::{Process, Role, list_process_tree};
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio_util::sync::CancellationToken;

use super::actions::Action;
use super::network::RuleEditor;
use super::nodes::Node;
use super::{FaultKind, Injector};
use crate::clients::direct::Server;
use crate::history::MAIN_BRANCH;

const LOG_POLL_INTERVAL: Duration = Duration::from_micros(100);
/// A fault that misses its step is repeated with a shorter delay, at most this often.
const MAX_RETRY_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum SwapStep {
    Preparation,
    StandbyStart,
    /// Also the preparation of backends, and the wait for open transactions
    Warming,
    /// The old server stops writing, and sends its open epoch
    Handover,
    Promotion,
    /// Gateways resume, and the new server records itself in etcd
    Resumption,
    /// Long readers finish on the old server
    Retirement,
}

impl SwapStep {
    pub fn list_all() -> Vec<Self> {
        Self::value_variants().to_vec()
    }

    /// Returns the message that begins the step, and the longest delay from it to the fault in milliseconds.
    fn get_trigger(self) -> (&'static str, u64) {
        match self {
            Self::Preparation => ("", 150),
            Self::StandbyStart => ("entering standby mode", 10),
            Self::Warming => ("started streaming WAL", 1000),
            Self::Handover => ("drained a server", 25),
            Self::Promotion => ("received promote request", 2),
            Self::Resumption => ("promoted the standby", 10),
            Self::Retirement => ("swapped a server", 100),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Participant {
    OldHost,
    NewHost,
    /// The PostgreSQL processes, without their agent.
    OldServer,
    NewServer,
    Controllers,
    Gateway,
    LogServer,
    /// All members.
    Etcd,
}

#[derive(Clone, Copy)]
struct SwapFault {
    step: SwapStep,
    target: Participant,
    /// `None` cuts the target off from all other nodes.
    action: Option<Action>,
    /// How often the fault has arrived at another step.
    miss_count: u32,
}

/// Yields every combination of a step, a participant and an action once, in random order, and then starts again.
pub(crate) struct SwapFaultQueue {
    steps: Vec<SwapStep>,
    remaining_faults: Vec<SwapFault>,
}

impl SwapFaultQueue {
    pub fn new(steps: Vec<SwapStep>) -> Self {
        Self { steps, remaining_faults: Vec::new() }
    }

    fn pop_fault(&mut self, has_namespaces: bool, random: &mut rand::rngs::StdRng) -> SwapFault {
        use Participant::*;
        if self.remaining_faults.is_empty() {
            for &step in &self.steps {
                for target in [OldHost, NewHost, OldServer, NewServer, Controllers, Gateway, LogServer, Etcd] {
                    let actions = [Some(Action::Kill), Some(Action::Pause), None];
                    self.remaining_faults.extend(actions.map(|action| SwapFault {
                        step,
                        target,
                        action,
                        miss_count: 0,
                    }));
                }
            }
            self.remaining_faults.retain(|fault| match (fault.target, fault.action) {
                (OldServer | NewServer, None) => false,
                (NewServer, _) => fault.step != SwapStep::Preparation,
                (_, action) => has_namespaces || action.is_some(),
            });
            self.remaining_faults.shuffle(random);
        }
        self.remaining_faults.pop().expect("`steps` is not empty")
    }
}

impl Injector<'_> {
    /// An open write makes the swap roll back every transaction. No client has made that write, so a snapshot must not have it.
    pub(super) async fn force_swap(&mut self) -> Result<()> {
        let clients = self.clients;
        let timeout = Duration::from_millis(self.random.random_range(1..500));
        let _route_guard = clients.move_readers_to_main().await;
        let swap_during_write = || async {
            let connection = clients.connect_to_branch(MAIN_BRANCH).await?;
            connection.execute_sql("BEGIN; INSERT INTO entries VALUES (0, 1e12, 1e12, '')").await?;
            clients.swap_with_timeout(timeout, &["--force"]).await.map(|()| connection)
        };
        if let Some(connection) = clients.retry_until_success("swap --force", swap_during_write).await {
            let result = connection.execute_sql("COMMIT").await;
            anyhow::ensure!(result.is_err(), "COMMIT succeeded after a forced swap with a timeout of {timeout:?}");
        }
        Ok(())
    }

    pub(super) async fn interrupt_swap(&mut self, server: &Server) -> Result<()> {
        let clients = self.clients;
        let SwapFault { step, target, action, miss_count } =
            self.swap_faults.pop_fault(self.nodes.network.is_some(), &mut self.random);
        let delay =
            Duration::from_micros(self.random.random_range(0..step.get_trigger().1 * 1000)) / 8_u32.pow(miss_count);
        let force_flag = self.random.random_ratio(1, 4).then_some("--force");
        let old_host = self.find_node(&server.node)?;
        let mut agents = self.nodes.list_nodes(Role::ComputeAgent);
        agents.retain(|node| node.name != old_host.name);
        let new_host = agents.choose(&mut self.random).context("a swap fault needs two compute agents")?.clone();
        let targets = match target {
            Participant::OldHost => vec![old_host.clone()],
            Participant::NewHost => vec![new_host.clone()],
            Participant::OldServer | Participant::NewServer => Vec::new(),
            Participant::Controllers => self.nodes.list_nodes(Role::Controller),
            Participant::Gateway => vec![self.choose_node(Role::Gateway)?],
            Participant::LogServer => vec![self.choose_node(Role::LogServer)?],
            Participant::Etcd => self.nodes.list_nodes(Role::Etcd),
        };
        // In the other swaps, restores and route changes continue.
        let route_guard = if self.random.random_bool(0.5) { Some(clients.move_readers_to_main().await) } else { None };
        // Listing processes, or starting `ip`, takes longer than the shortest steps. An agent's servers exit with it.
        let mut trees =
            futures::future::try_join_all(targets.iter().map(|node| self.nodes.list_processes(node))).await?;
        trees.extend((target == Participant::OldServer).then(|| list_process_tree(server.pid)));
        let new_agent_pid = self.nodes.list_processes(&new_host).await?[0].pid;
        let rule_editor = action.is_none().then(RuleEditor::spawn_process).transpose()?;
        let swap_end = CancellationToken::new();
        let mut logs = SwapLogs::open_at_end([&old_host, &new_host], swap_end.clone())?;

        let swap = async {
            let _end_guard = swap_end.drop_guard();
            clients.attempt_swap(&[&["--to", &new_host.name], force_flag.as_slice()].concat()).await;
            drop(route_guard);
        };
        let wait_for_step = move || {
            if target == Participant::NewServer {
                logs.wait_for_step(SwapStep::StandbyStart)?;
                trees.push(list_standby_processes(new_agent_pid));
            }
            logs.wait_for_step(step)?;
            std::thread::sleep(delay);
            anyhow::Ok((logs, trees))
        };
        let fault = async {
            let (mut logs, trees) = tokio::task::spawn_blocking(wait_for_step).await??;
            let actual_step = logs.read_current_step()?;
            eprintln!(
                "  {action:?} of {target:?} at step {actual_step:?} (planned: {step:?}) of a swap from {} to {}",
                server.node, new_host.name
            );
            if actual_step != step && miss_count < MAX_RETRY_COUNT {
                let retry = SwapFault { step, target, action, miss_count: miss_count + 1 };
                self.swap_faults.remaining_faults.insert(0, retry);
            }
            let mut repairs = match action {
                Some(action) => self.apply_action_to_processes(action, &targets, trees).await?,
                None => self.isolate_nodes(&targets, rule_editor.expect("spawned above")).await?,
            };
            // The new server may have acknowledged commits while etcd still names the old one.
            if target == Participant::Etcd && step >= SwapStep::Handover {
                clients.sleep_randomly(&mut self.random, 0..3000).await;
                let hosts = [&old_host, &new_host].into_iter().filter(|_| self.random.random_bool(0.5));
                let hosts: Vec<Node> = hosts.cloned().collect();
                if !hosts.is_empty() {
                    repairs.extend(self.apply_action(Action::Kill, &hosts).await?);
                }
            }
            self.hold_fault(FaultKind::InterruptSwap, repairs).await
        };
        tokio::join!(swap, fault).1
    }
}

fn list_standby_processes(agent_pid: i32) -> Vec<Process> {
    let mut processes = list_process_tree(agent_pid);
    processes.retain(|process| fs::exists(format!("/proc/{}/cwd/standby.signal", process.pid)).unwrap_or(false));
    processes
}

/// What the two hosts have logged since a swap began.
struct SwapLogs {
    /// Each file, with its last incomplete line.
    files: Vec<(File, Vec<u8>)>,
    current_step: SwapStep,
    swap_end: CancellationToken,
}

impl SwapLogs {
    fn open_at_end(hosts: [&Node; 2], swap_end: CancellationToken) -> Result<Self> {
        let mut files = Vec::new();
        for host in hosts {
            let mut file = File::open(&host.log_file)?;
            file.seek(SeekFrom::End(0))?;
            files.push((file, Vec::new()));
        }
        Ok(Self { files, current_step: SwapStep::Preparation, swap_end })
    }

    fn read_current_step(&mut self) -> Result<SwapStep> {
        for (file, buffer) in &mut self.files {
            file.read_to_end(buffer)?;
            let text = String::from_utf8_lossy(buffer);
            let steps = SwapStep::value_variants().iter().copied().filter(|step| text.contains(step.get_trigger().0));
            self.current_step = steps.fold(self.current_step, Ord::max);
            buffer.drain(..buffer.iter().rposition(|&byte| byte == b'\n').unwrap_or(0));
        }
        Ok(self.current_step)
    }

    /// Also returns if the swap has ended before `step`.
    fn wait_for_step(&mut self, step: SwapStep) -> Result<()> {
        while self.read_current_step()? < step && !self.swap_end.is_cancelled() {
            std::thread::sleep(LOG_POLL_INTERVAL);
        }
        Ok(())
    }
}
