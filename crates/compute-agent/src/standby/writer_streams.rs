//! A replica's side of its streams to the branch's writer and to the servers that can succeed it.
//!
//! Each stream has a sending and a receiving thread, so that a read index passes through no task scheduler.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use branchline_compute_shared::{RouteState, SharedServer};
use branchline_metadata::records::Incarnation;
use branchline_types::{BranchId, ComputeId, Error, Lsn, Result};
use branchline_wire::Credential;
use branchline_wire::blocking::{Connection, FrameReader, FrameWriter};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::server::Standby;
use super::wal_source::PushedWal;
use crate::records::Records;
use crate::replica_protocol::{HEARTBEAT_INTERVAL, ReplicaMessage, SILENCE_TIMEOUT, ServerMessage, StreamRequest};

/// Bounds the primary's cost for each replica. Rounds overlap, so a request waits for no earlier round's answer.
const MIN_ROUND_INTERVAL: Duration = Duration::from_micros(150);
/// While requests queue for replay or a CPU, rounds start this far apart. Each costs the replica about seven wakeups.
const BACKLOG_ROUND_INTERVAL: Duration = Duration::from_millis(2);
const RECONNECTION_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
struct LatestAnswer {
    round: u64,
    lsn: Lsn,
    routes: Option<Arc<RouteState>>,
    /// The streams have ended, and must not change a server that may be promoted.
    is_final: bool,
}

/// What the streams of one replica share.
struct Follower {
    replica: ComputeId,
    credential: Credential,
    incarnation: Incarnation,
    server: Arc<SharedServer>,
    pushed_wal: watch::Sender<PushedWal>,
    xmin: AtomicU64,
    latest_answer: Mutex<LatestAnswer>,
}

/// Dropping it ends the streams, after which the replica admits no request.
pub struct WriterStreams {
    follower: Arc<Follower>,
    /// By server and address.
    streams: HashMap<(ComputeId, String), DropGuard>,
}

impl WriterStreams {
    pub fn new(standby: &Standby, replica: ComputeId, credential: Credential, xmin: u64) -> Self {
        let follower = Follower {
            replica,
            credential,
            incarnation: standby.incarnation,
            server: standby.server.shared.clone(),
            pushed_wal: standby.pushed_wal.clone(),
            xmin: xmin.into(),
            latest_answer: Mutex::default(),
        };
        Self { follower: Arc::new(follower), streams: HashMap::new() }
    }

    pub fn set_xmin(&self, xmin: u64) {
        self.follower.xmin.store(xmin, SeqCst);
    }

    pub fn get_latest_read_index(&self) -> Lsn {
        self.follower.latest_answer.lock().lsn
    }

    /// Opens and closes streams to match the branch's servers.
    pub fn update_streams(&mut self, records: &Records, branch: BranchId) -> Result<()> {
        let Some(record) = records.assignments.get_record(&branch) else { return Ok(()) };
        // A failover can promote another replica, which must hold this one's `xmin` before its first write.
        let targets: Vec<_> = record
            .iterate_specs()
            .filter(|spec| spec.id != self.follower.replica)
            .filter_map(|spec| Some((spec.id, records.nodes.get_record(&spec.node)?.data_address.clone())))
            .collect();
        self.streams.retain(|target, _| targets.contains(target));
        for target in targets {
            if !self.streams.contains_key(&target) {
                let (server, address) = target.clone();
                let stream = Stream { follower: self.follower.clone(), server, address, stop: Default::default() };
                self.streams.insert(target, stream.stop.clone().drop_guard());
                thread::Builder::new().name("replica-receiver".into()).spawn(move || stream.keep_connected())?;
            }
        }
        Ok(())
    }
}

impl Drop for WriterStreams {
    fn drop(&mut self) {
        self.follower.latest_answer.lock().is_final = true;
        self.follower.pushed_wal.send_modify(|pushed| pushed.writer_count = 0);
    }
}

impl Follower {
    /// Ignores an answer that another writer's answer to a later round has overtaken, because its routes can be older.
    fn accept_read_index(&self, round: u64, lsn: Lsn, routes: &Arc<RouteState>) -> Result<()> {
        let mut latest = self.latest_answer.lock();
        if round > latest.round && !latest.is_final {
            if latest.routes.as_ref().is_none_or(|applied| !Arc::ptr_eq(applied, routes)) {
                self.server.inherit_route_state(RouteState::clone(routes))?;
            }
            *latest = LatestAnswer { round, lsn, routes: Some(routes.clone()), is_final: false };
            self.server.get_read_rounds().publish_read_index(round, lsn);
        }
        Ok(())
    }

    fn change_writer_count(&self, difference: isize) {
        let latest = self.latest_answer.lock();
        if !latest.is_final {
            self.pushed_wal
                .send_modify(|pushed| pushed.writer_count = pushed.writer_count.strict_add_signed(difference));
        }
    }
}

struct Stream {
    follower: Arc<Follower>,
    server: ComputeId,
    address: String,
    stop: CancellationToken,
}

impl Stream {
    fn keep_connected(&self) {
        while !self.stop.is_cancelled() {
            let Err(error) = self.run_connection();
            tracing::debug!(%error, address = self.address, "a replica's stream has ended");
            thread::sleep(RECONNECTION_DELAY);
        }
    }

    fn run_connection(&self) -> Result<Infallible> {
        let connection = Connection::connect(&self.address, &self.follower.credential)?;
        let socket = connection.get_socket().clone();
        socket.set_read_timeout(Some(SILENCE_TIMEOUT))?;
        let Connection { mut reader, mut writer } = connection;
        writer.send_message(&StreamRequest { replica: self.follower.replica, server: self.server })?;
        let is_writing = AtomicBool::new(false);
        // Each thread ends the other by shutting down the socket.
        thread::scope(|scope| {
            let sender = thread::Builder::new().name("replica-sender".into()).spawn_scoped(scope, || {
                self.send_messages(&mut writer, &is_writing).ok();
                socket.shutdown(Shutdown::Both).ok();
            })?;
            let result = self.receive_messages(&mut reader, || {
                self.follower.change_writer_count(1);
                is_writing.store(true, SeqCst);
                sender.thread().unpark();
            });
            if is_writing.load(SeqCst) {
                self.follower.change_writer_count(-1);
            }
            socket.shutdown(Shutdown::Both).ok();
            result
        })
    }

    fn send_messages(&self, writer: &mut FrameWriter, is_writing: &AtomicBool) -> Result<()> {
        let Follower { server, xmin, .. } = &*self.follower;
        let (mut sent_round, mut sent_xmin, mut feedback_time) = (0, 0, Instant::now());
        let (rounds, mut round_time) = (server.get_read_rounds(), Instant::now());
        while !self.stop.is_cancelled() {
            let is_feedback_due = || xmin.load(SeqCst) != sent_xmin || feedback_time.elapsed() >= HEARTBEAT_INTERVAL;
            if is_feedback_due() {
                (sent_xmin, feedback_time) = (xmin.load(SeqCst), Instant::now());
                writer.send_message(&ReplicaMessage::Feedback { xmin: sent_xmin })?;
            } else if !is_writing.load(SeqCst) {
                thread::park_timeout(HEARTBEAT_INTERVAL);
            } else if let Some(round) = rounds.wait_for_request(sent_round, is_feedback_due) {
                thread::sleep(MIN_ROUND_INTERVAL.saturating_sub(round_time.elapsed()));
                rounds.wait_for_backlog(round_time + BACKLOG_ROUND_INTERVAL);
                rounds.start_round(round);
                (sent_round, round_time) = (round, Instant::now());
                writer.send_message(&ReplicaMessage::GetReadIndex { round })?;
            }
        }
        Ok(())
    }

    fn receive_messages(&self, reader: &mut FrameReader, begin_writing: impl Fn()) -> Result<Infallible> {
        let mut routes = None;
        loop {
            match reader.receive_message()? {
                ServerMessage::Heartbeat => {}
                ServerMessage::Writing(incarnation) if incarnation == self.follower.incarnation => begin_writing(),
                ServerMessage::Writing(_) => return Err(Error::fenced("a forced recovery has changed the log")),
                ServerMessage::Wal { start_lsn, bytes } => {
                    self.follower.pushed_wal.send_modify(|pushed| pushed.buffer.append_bytes(start_lsn, &bytes));
                }
                ServerMessage::Routes(state) => routes = Some(Arc::new(state)),
                ServerMessage::ReadIndex { round, lsn } => {
                    let routes = routes.as_ref().ok_or_else(|| Error::invalid_input("a read index has no routes"))?;
                    self.follower.accept_read_index(round, lsn, routes)?;
                }
            }
        }
    }
}
