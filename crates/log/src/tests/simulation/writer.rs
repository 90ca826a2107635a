//! Drives `WriterState` as the transport and the supervisor do, but changes servers and writers far more often.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::{Epoch, EpochReplica, LogRecord};
use branchline_postgres_format::WalEncoder;
use branchline_types::{ComputeId, Error, LogPosition, Lsn, NodeName, Result, Timestamp};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Defect;
use super::world::{BRANCH, Simulation};
use crate::clock::{BootTime, WallClock};
use crate::protocol::messages::{Append, AppendReply};
use crate::protocol::recoverer::Network;
use crate::protocol::writer::WriterState;
use crate::protocol::{QUORUM_SIZE, REPLICA_COUNT};
use crate::tests::workload::{SEGMENT_SIZE, append_filler, create_encoder};

struct Process {
    protocol: WriterState,
    encoder: WalEncoder,
    /// The WAL from `committed_lsn` that is encoded, of which the part below `appended_lsn` is appended.
    wal: Vec<u8>,
    committed_lsn: Lsn,
    appended_lsn: Lsn,
    /// Commits that are not acknowledged yet, with the true times of their stamps.
    pending_commits: VecDeque<(LogPosition, Timestamp)>,
    paused_until: BootTime,
}

impl Process {
    fn create(protocol: WriterState) -> Arc<Mutex<Self>> {
        let start = protocol.get_commit_state().commit;
        Arc::new(Mutex::new(Self {
            protocol,
            encoder: create_encoder(start.position),
            wal: Vec::new(),
            committed_lsn: start.get_lsn(),
            appended_lsn: start.get_lsn(),
            pending_commits: VecDeque::new(),
            paused_until: BootTime::ZERO,
        }))
    }
}

#[derive(Clone)]
struct Writer {
    simulation: Simulation,
    id: ComputeId,
    handover_count: u32,
    process: Arc<Mutex<Process>>,
}

impl Writer {
    /// Applies one input once the process runs, then reports its commit state and sends its messages.
    async fn step_protocol<T>(&self, apply: impl FnOnce(&mut Process, BootTime) -> T) -> T {
        while self.simulation.get_time() < self.process.lock().paused_until {
            self.simulation.sleep_up_to(100).await;
        }
        let now = self.simulation.get_time();
        let process = &mut *self.process.lock();
        let result = apply(process, now);
        let true_time = self.simulation.lock_world().read_wall_clock(0);
        process.protocol.set_third_clock(Some(WallClock::from_reading(true_time, now)));
        process.protocol.emit_messages(now, |node, append| self.send_append(node, append));
        let commit_state = process.protocol.get_commit_state();
        let world = &mut *self.simulation.lock_world();
        world.checker.observe_lease((self.id, self.handover_count), commit_state.lease_expiry, now);
        if commit_state.commit.get_lsn() > process.committed_lsn {
            let committed: Vec<_> =
                process.wal.drain(..(commit_state.commit.get_lsn() - process.committed_lsn) as usize).collect();
            world.checker.observe_wal(process.committed_lsn, &committed);
            process.committed_lsn = commit_state.commit.get_lsn();
        }
        while let Some((end, true_time)) =
            process.pending_commits.pop_front_if(|(end, _)| end.lsn <= process.committed_lsn)
        {
            world.checker.observe_commit(end, true_time, world.read_wall_clock(0));
        }
        result
    }

    fn send_append(&self, node: &NodeName, append: Append) {
        let copy_count = 1 + usize::from(self.simulation.lock_world().draw_fault(0.02));
        for _ in 0..copy_count {
            tokio::spawn(self.clone().deliver_append(node.clone(), append.clone()));
        }
    }

    /// As with TCP, a loss breaks the connection.
    async fn deliver_append(self, node: NodeName, append: Append) {
        let Ok(reply) = self.exchange_append(&node, append).await else {
            return self.step_protocol(|process, _| process.protocol.handle_connection(&node, None)).await;
        };
        let senders = match self.simulation.has_defect(Defect::AcknowledgeOnOneReplica) {
            true => self.simulation.lock_world().servers.iter().map(|server| server.name.clone()).collect(),
            false => vec![node],
        };
        for (sender, reply) in senders.iter().zip(reply.iter().cycle()) {
            self.step_protocol(|process, now| process.protocol.handle_reply(sender, reply.clone(), now)).await;
        }
    }

    async fn exchange_append(&self, node: &NodeName, append: Append) -> Result<Option<AppendReply>> {
        let simulation = &self.simulation;
        simulation.transmit_message(node).await?;
        let (should_store, boot_count, fsync_millis) = {
            let now = simulation.get_time();
            let mut world = simulation.lock_world();
            let server = world.find_server(node);
            (server.replicas.admit_append(&append, now), server.boot_count, server.fsync_millis)
        };
        simulation.sleep_up_to(if should_store { fsync_millis } else { 0 }).await;
        let reply = {
            let mut world = simulation.lock_world();
            let offset_micros = match simulation.has_defect(Defect::IgnoreQuorumClocks) {
                true => world.writer_clock_offset_micros,
                false => world.find_server(node).clock_offset_micros,
            };
            let time = world.read_wall_clock(offset_micros);
            let has_write_failed = world.draw_fault(0.001);
            let server = world.find_server(node);
            if server.boot_count != boot_count {
                return Err(Error::unavailable("the server lost power"));
            }
            match append.chunk.clone().filter(|_| should_store) {
                Some(_) if has_write_failed => server
                    .replicas
                    .open_replica(append.address.epoch, Lsn::ZERO)
                    .record_failed_write(Error::unavailable("EIO")),
                Some(chunk) => {
                    server.store_chunk(append.address.epoch, chunk);
                    server.disk.pop_if(|_| simulation.has_defect(Defect::AcknowledgeBeforeFsync));
                }
                None => {}
            }
            server.replicas.acknowledge_append(&append, time)
        };
        simulation.transmit_message(node).await?;
        Ok(reply)
    }

    /// Encodes a transaction, and appends a random part of what is encoded.
    fn append_wal(&self, process: &mut Process, now: BootTime) {
        let mut world = self.simulation.lock_world();
        if world.draw_fault(0.005) {
            process.paused_until = now + Duration::from_millis(world.random.random_range(0..6000));
        }
        let stamp = world.read_wall_clock(world.writer_clock_offset_micros);
        let true_time = world.read_wall_clock(0);
        append_filler(&mut process.encoder, world.random.random_range(0..300));
        process
            .pending_commits
            .push_back((process.encoder.append_completion(self.id.0 as u32, true, stamp), true_time));
        process.wal.extend(process.encoder.take_bytes());
        let unsent = &process.wal[(process.appended_lsn - process.committed_lsn) as usize..];
        let cut = world.random.random_range(0..=unsent.len());
        for part in [&unsent[..cut], &unsent[cut..]].into_iter().filter(|part| !part.is_empty()) {
            let payload = bytes::Bytes::copy_from_slice(part).into();
            if process.protocol.append_chunk(process.appended_lsn, payload, WallClock::from_reading(stamp, now)).is_ok()
            {
                process.appended_lsn += part.len() as u64;
            }
        }
    }

    async fn run_workload(self) {
        while self.process.lock().protocol.get_failure().is_none() {
            self.simulation.sleep_up_to(80).await;
            self.step_protocol(|process, now| self.append_wal(process, now)).await;
        }
    }

    /// Returns a random set of reachable servers, and tells the protocol that they are connected.
    async fn connect_servers(&self) -> Vec<EpochReplica> {
        let mut replicas: Vec<_> = {
            let now = self.simulation.get_time();
            let world = &mut *self.simulation.lock_world();
            let reachable = world.servers.iter().filter(|server| now >= server.unreachable_until);
            let mut replicas: Vec<_> =
                reachable.map(|server| EpochReplica { node: server.name.clone(), identity: server.identity }).collect();
            replicas.shuffle(&mut world.random);
            replicas
        };
        for EpochReplica { node, identity } in &replicas {
            self.step_protocol(|process, _| process.protocol.handle_connection(node, Some(*identity))).await;
        }
        replicas.truncate(REPLICA_COUNT);
        replicas
    }

    /// Adds an epoch to the log that `close_log` returns, and records it in place of `log`.
    async fn change_epoch(
        &self,
        log: &mut Versioned<LogRecord>,
        close_log: impl FnOnce(&Process) -> LogRecord,
    ) -> Result<()> {
        let simulation = &self.simulation;
        let replicas = self.connect_servers().await;
        if replicas.len() < QUORUM_SIZE {
            return Err(Error::unavailable("too few servers"));
        }
        let propose_epoch = |process: &mut Process, now| {
            let mut new = close_log(process);
            let mut world = simulation.lock_world();
            let number = new.get_next_number();
            let start = new.get_next_start();
            let epoch = Epoch { number, nonce: world.random.random(), writer: self.id, replicas, start, end: None };
            process.protocol.propose_epoch(&epoch, now);
            new.open_epoch(epoch, world.archived.get_lsn());
            new
        };
        let new = self.step_protocol(propose_epoch).await;
        for _ in 0..20 {
            if self.step_protocol(|process, _| process.protocol.submit_proposal()).await {
                let is_early = simulation.has_defect(Defect::UseEpochBeforeItIsRecorded)
                    && !self.process.lock().protocol.get_replicas().is_empty();
                if is_early {
                    self.step_protocol(|process, now| process.protocol.decide_proposal(true, now)).await;
                }
                *log = simulation.record_log(log, new).await?;
                if !is_early {
                    self.step_protocol(|process, now| process.protocol.decide_proposal(true, now)).await;
                }
                return Ok(());
            }
            simulation.sleep_up_to(20).await;
        }
        self.step_protocol(|process, now| process.protocol.decide_proposal(false, now)).await;
        Err(Error::unavailable("the proposal got no lease"))
    }

    /// Returns when the writer should stop: it failed, was fenced, or ends by chance.
    async fn supervise_epochs(&self, log: &mut Versioned<LogRecord>) -> Result<()> {
        while self.process.lock().protocol.get_failure().is_none() && !self.simulation.lock_world().draw_fault(0.03) {
            self.simulation.sleep_up_to(400).await;
            self.connect_servers().await;
            let now = self.simulation.get_time();
            let is_degraded =
                !self.process.lock().protocol.get_replicas().iter().all(|replica| replica.is_healthy(now));
            if self.simulation.lock_world().random.random_bool(if is_degraded { 0.3 } else { 0.05 }) {
                let mut closed = log.value.clone();
                let close_log = |process: &Process| {
                    closed.close_epoch(process.protocol.get_commit_state().commit);
                    closed
                };
                self.change_epoch(log, close_log)
                    .await
                    .or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })?;
            }
        }
        Ok(())
    }

    /// Returns the successor, which gets the handover after a delay that can exceed a lease.
    async fn hand_over_epoch(&self, log: &Versioned<LogRecord>) -> Option<Self> {
        let simulation = &self.simulation;
        let handover = self.step_protocol(|process, _| process.protocol.hand_over_epoch()).await?;
        self.process.lock().protocol.emit_release(|node, append| self.send_append(node, append));
        simulation.delay_message().await;
        let start_successor = async || {
            let epoch = log.get_open_epoch().expect("the writer has an epoch");
            let protocol =
                WriterState::resume_epoch(BRANCH, epoch, handover.clone(), SEGMENT_SIZE, simulation.get_time());
            let successor =
                Self { process: Process::create(protocol), handover_count: self.handover_count + 1, ..self.clone() };
            successor.connect_servers().await;
            tokio::spawn(successor.clone().run_workload());
            successor
        };
        let successor = start_successor().await;
        if simulation.has_defect(Defect::ReuseHandover) {
            start_successor().await;
        }
        if simulation.has_defect(Defect::CloseAfterHandover) {
            simulation.sleep_up_to(400).await;
            let mut closed = log.value.clone();
            closed.close_epoch(handover.end);
            simulation.record_log(log, closed).await.ok();
        }
        Some(successor)
    }
}

async fn run_writer(simulation: Simulation, has_handovers: bool) -> Result<()> {
    let (mut log, archived) = simulation.load_log().await;
    let closed = simulation.recover_log(&log, archived).await?;
    let start = closed.get_next_start();
    let process = Process::create(WriterState::new(BRANCH, start, SEGMENT_SIZE));
    let id = ComputeId(simulation.lock_world().random.random());
    let mut writer = Writer { simulation: simulation.clone(), id, handover_count: 0, process };
    let mut result = writer.change_epoch(&mut log, |_| closed).await;
    if result.is_ok() {
        tokio::spawn(writer.clone().run_workload());
        result = writer.supervise_epochs(&mut log).await;
    }
    while has_handovers
        && result.is_ok()
        && simulation.lock_world().draw_fault(0.8)
        && let Some(successor) = writer.hand_over_epoch(&log).await
    {
        writer = successor;
        result = writer.supervise_epochs(&mut log).await;
    }
    writer.step_protocol(|process, _| process.protocol.record_failure(Error::fenced("the writer has stopped"))).await;
    let is_crash = simulation.lock_world().draw_fault(0.5);
    if result.is_ok() && !is_crash {
        let mut closed = log.value.clone();
        closed.close_epoch(writer.process.lock().protocol.get_commit_state().commit);
        writer.process.lock().protocol.emit_release(|node, append| writer.send_append(node, append));
        simulation.record_log(&log, closed).await?;
    }
    Ok(())
}

/// Starts a writer when the last one has ended, and sometimes while it still runs.
pub async fn supervise_writers(simulation: Simulation, has_handovers: bool) {
    loop {
        let writer = tokio::spawn(run_writer(simulation.clone(), has_handovers));
        while !writer.is_finished() && !simulation.lock_world().draw_fault(0.03) {
            simulation.sleep_up_to(400).await;
        }
    }
}
