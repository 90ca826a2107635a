//! The simulated servers, network and etcd.

use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::{Epoch, LogCursor, LogRecord};
use branchline_types::{BranchId, DatabaseId, EpochNumber, Error, Lsn, NodeName, Result, Timestamp};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::Defect;
use super::checker::Checker;
use super::server::Server;
use crate::clock::BootTime;
use crate::protocol::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use crate::protocol::recoverer::{Network, Recoverer};
use crate::tests::cluster::format_server_name;
use crate::tests::workload::{SEGMENT_SIZE, START};

pub const BRANCH: BranchId = BranchId::new(DatabaseId(1), 1);
const FIRST_WALL_TIME: Timestamp = Timestamp(1 << 50);

pub struct World {
    pub random: Xoshiro256PlusPlus,
    started_at: Instant,
    pub servers: Vec<Server>,
    pub log: Versioned<LogRecord>,
    pub archived: LogCursor,
    pub etcd_unreachable_until: BootTime,
    pub loss_probability: f64,
    pub writer_clock_offset_micros: i64,
    pub has_wrong_server_clock: bool,
    /// False once the faults have been healed.
    pub is_faulty: bool,
    /// The last server whose disk lost data, and the last epoch that can have been affected.
    pub faulty_disk: Option<(usize, EpochNumber)>,
    pub checker: Checker,
}

impl World {
    pub fn get_time(&self) -> BootTime {
        BootTime::ZERO + self.started_at.elapsed()
    }

    pub fn read_wall_clock(&self, offset_micros: i64) -> Timestamp {
        Timestamp(FIRST_WALL_TIME.0 + offset_micros) + self.started_at.elapsed()
    }

    /// Always false once the faults have been healed.
    pub fn draw_fault(&mut self, probability: f64) -> bool {
        self.is_faulty && self.random.random_bool(probability)
    }

    pub fn find_server(&mut self, node: &NodeName) -> &mut Server {
        self.servers.iter_mut().find(|server| server.name == *node).expect("the server exists")
    }

    pub fn is_reachable(&mut self, node: &NodeName) -> bool {
        self.get_time() >= self.find_server(node).unreachable_until
    }
}

#[derive(Clone)]
pub struct Simulation {
    world: Arc<Mutex<World>>,
    pub defect: Option<Defect>,
}

impl Simulation {
    pub fn new(seed: u64, defect: Option<Defect>) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let log = LogRecord::new(BRANCH, START, SEGMENT_SIZE.get_byte_count() as u32, FIRST_WALL_TIME);
        let world = World {
            servers: (0..random.random_range(3..=5)).map(format_server_name).map(Server::new).collect(),
            loss_probability: [0.0, 0.01, 0.1][random.random_range(0..3)],
            has_wrong_server_clock: random.random_bool(0.3),
            random,
            started_at: Instant::now(),
            log: Versioned { value: log, revision: 1 },
            archived: LogCursor::default(),
            etcd_unreachable_until: BootTime::ZERO,
            writer_clock_offset_micros: 0,
            is_faulty: true,
            faulty_disk: None,
            checker: Checker::default(),
        };
        Self { world: Arc::new(Mutex::new(world)), defect }
    }

    pub fn lock_world(&self) -> MutexGuard<'_, World> {
        self.world.try_lock().expect("no task holds the world across an await")
    }

    pub fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    pub async fn sleep_up_to(&self, max_millis: u64) {
        let millis = self.lock_world().random.random_range(0..=max_millis);
        tokio::time::sleep(Duration::from_millis(millis)).await;
    }

    /// Mostly a few milliseconds, and sometimes longer than a lease.
    pub async fn delay_message(&self) {
        let is_slow = self.lock_world().draw_fault(0.02);
        self.sleep_up_to(if is_slow { 3000 } else { 5 }).await;
    }

    /// Carries one message to or from `node`.
    pub async fn transmit_message(&self, node: &NodeName) -> Result<()> {
        self.delay_message().await;
        let mut world = self.lock_world();
        let loss_probability = world.loss_probability;
        if world.draw_fault(loss_probability) || !world.is_reachable(node) {
            return Err(Error::unavailable("the message was lost"));
        }
        Ok(())
    }

    pub async fn call_server<T>(
        &self,
        node: &NodeName,
        handle: impl FnOnce(&mut Server, BootTime) -> Result<T>,
    ) -> Result<T> {
        self.transmit_message(node).await?;
        let now = self.get_time();
        let reply = handle(self.lock_world().find_server(node), now);
        self.transmit_message(node).await?;
        reply
    }

    pub async fn call_etcd<T>(&self, handle: impl FnOnce(&mut World) -> T) -> T {
        self.delay_message().await;
        while self.get_time() < self.lock_world().etcd_unreachable_until {
            self.sleep_up_to(200).await;
        }
        let reply = handle(&mut self.lock_world());
        self.delay_message().await;
        reply
    }

    pub async fn load_log(&self) -> (Versioned<LogRecord>, LogCursor) {
        self.call_etcd(|world| (world.log.clone(), world.archived)).await
    }

    /// A compare-and-swap. It checks that nothing committed is cut off, unless the same writer continues.
    pub async fn record_log(&self, current: &Versioned<LogRecord>, new: LogRecord) -> Result<Versioned<LogRecord>> {
        let swap_record = |world: &mut World| {
            if world.log.revision != current.revision {
                return Err(Error::fenced("the log has changed"));
            }
            let get_writer = |log: &LogRecord| log.get_open_epoch().map(|epoch| epoch.writer);
            let end_lsn = new.get_closed_end().lsn;
            let committed_lsn = world.checker.get_committed_lsn();
            let is_safe =
                end_lsn >= committed_lsn || get_writer(&new).is_some_and(|writer| get_writer(current) == Some(writer));
            world.checker.require(is_safe, || format!("the log was cut at {end_lsn}, below committed {committed_lsn}"));
            world.checker.observe_owner(get_writer(&new), world.get_time());
            world.log = Versioned { value: new, revision: current.revision + 1 };
            Ok(world.log.clone())
        };
        self.call_etcd(swap_record).await
    }

    pub fn create_recoverer<'a>(&'a self, epoch: &'a Epoch, archived: LogCursor) -> Recoverer<'a, Self> {
        Recoverer { network: self, branch: BRANCH, epoch, archived }
    }

    pub async fn recover_log(&self, log: &LogRecord, archived: LogCursor) -> Result<LogRecord> {
        let mut closed = log.clone();
        if let Some(epoch) = log.get_open_epoch() {
            closed.close_epoch(self.create_recoverer(epoch, archived).recover_epoch().await?);
        }
        Ok(closed)
    }

    fn report_status(&self, server: &mut Server, address: &ReplicaAddress, now: BootTime) -> ReplicaStatus {
        let mut status = server.replicas.get_status(address, now);
        if self.has_defect(Defect::SkipLeaseWait) {
            status.remaining_lease = Duration::ZERO;
        }
        status
    }
}

impl Network for Simulation {
    fn get_time(&self) -> BootTime {
        self.lock_world().get_time()
    }

    async fn get_status(&self, node: &NodeName, address: ReplicaAddress, should_seal: bool) -> Result<ReplicaStatus> {
        let handle = |server: &mut Server, now| {
            if should_seal && !self.has_defect(Defect::IgnoreSeal) {
                server.replicas.seal_epochs(address.epoch.number);
            }
            Ok(self.report_status(server, &address, now))
        };
        self.call_server(node, handle).await
    }

    async fn read_chunks(&self, node: &NodeName, address: ReplicaAddress, from: Lsn) -> Result<Vec<Chunk>> {
        self.call_server(node, |server, _| server.read_chunks(&address, from)).await
    }

    async fn write_chunks(
        &self,
        node: &NodeName,
        address: ReplicaAddress,
        chunks: Vec<Chunk>,
    ) -> Result<ReplicaStatus> {
        let handle = |server: &mut Server, now| {
            if self.has_defect(Defect::SkipRecoveryCopy) {
                return Ok(ReplicaStatus { durable_lsn: Lsn::MAX, ..self.report_status(server, &address, now) });
            }
            chunks.into_iter().for_each(|chunk| server.store_chunk(address.epoch, chunk));
            Ok(self.report_status(server, &address, now))
        };
        self.call_server(node, handle).await
    }
}
