//! Readers of the simulated log: the archiver, a subscriber and a resolver of times.

use branchline_metadata::records::{LogCursor, LogRecord};
use branchline_types::{Error, Lsn, Result};
use rand::RngExt;

use super::Defect;
use super::server::Server;
use super::world::{BRANCH, Simulation};
use crate::protocol::messages::ReplicaAddress;
use crate::protocol::recovery::is_time_closed;
use crate::request::clip_bytes;
use crate::scan::WalScanner;
use crate::tests::workload::{SEGMENT_SIZE, START};

/// Reads from a random replica according to a record that may be stale, and returns the cursor after the bytes.
async fn read_wal(simulation: &Simulation, log: &LogRecord, from: LogCursor) -> Result<LogCursor> {
    let epoch = log.find_epoch(from.get_lsn().max(START.lsn)).ok_or_else(|| Error::unavailable("no epoch"))?;
    let index = simulation.lock_world().random.random_range(0..epoch.replicas.len());
    let address = ReplicaAddress::new(BRANCH, epoch, index);
    let start = epoch.start.select_later(from);
    let assumed_end = simulation.has_defect(Defect::ReadUncommittedWal).then_some(Lsn::MAX);
    let read_bytes = |server: &mut Server, _| {
        let replica = server.replicas.open_replica(address.epoch, address.base_lsn);
        let range = start.get_lsn()..replica.get_readable_lsn(epoch.end.map(|end| end.get_lsn()).or(assumed_end));
        let chunks = server.read_chunks(&address, range.start)?;
        Ok(chunks.iter().flat_map(|chunk| clip_bytes(chunk.start_lsn, &chunk.bytes, &range)).copied().collect())
    };
    let bytes: Vec<u8> = simulation.call_server(&epoch.replicas[index].node, read_bytes).await?;
    let mut scanner = WalScanner::new(start, SEGMENT_SIZE);
    let is_valid = scanner.scan_bytes(&bytes, |_, _, _| Ok(())).is_ok();
    let is_whole = is_valid && scanner.get_cursor().get_lsn() == start.get_lsn() + bytes.len() as u64;
    let checker = &mut simulation.lock_world().checker;
    checker.require(is_whole, || format!("the WAL read at {} is not whole records", start.get_lsn()));
    checker.observe_wal(start.get_lsn(), &bytes);
    Ok(scanner.get_cursor())
}

/// Also lets the servers follow etcd, each at its own pace.
pub async fn run_archiver(simulation: Simulation) {
    let max_delay_millis = [300, 3000, 10_000][simulation.lock_world().random.random_range(0..3)];
    loop {
        let is_faulty = simulation.lock_world().is_faulty;
        simulation.sleep_up_to(if is_faulty { max_delay_millis } else { 100 }).await;
        let (log, archived) = simulation.load_log().await;
        if let Ok(end) = read_wal(&simulation, &log, archived).await {
            simulation.call_etcd(|world| world.archived = world.archived.select_later(end)).await;
        }
        let world = &mut *simulation.lock_world();
        for server in &mut world.servers {
            if world.random.random_bool(0.5) {
                server.trim_journal(world.archived);
            }
            if world.random.random_bool(0.5) {
                server.replicas.follow_log(if world.random.random_bool(0.5) { &log } else { &world.log });
            }
        }
    }
}

pub async fn run_reader(simulation: Simulation) {
    let mut cursor = LogCursor::default();
    loop {
        let (log, archived) = simulation.load_log().await;
        for _ in 0..5 {
            simulation.sleep_up_to(100).await;
            cursor = read_wal(&simulation, &log, cursor.select_later(archived)).await.unwrap_or(cursor);
        }
    }
}

async fn resolve_recent_time(simulation: &Simulation) -> Result<()> {
    let (time, committed_lsn, should_close) = {
        let mut world = simulation.lock_world();
        let offset_micros = world.random.random_range(-200_000..200_000);
        (world.read_wall_clock(offset_micros), world.checker.get_committed_lsn(), world.draw_fault(0.05))
    };
    let (mut log, archived) = simulation.load_log().await;
    if should_close {
        let mut closed = simulation.recover_log(&log, archived).await?;
        closed.time_floor = closed.time_floor.max(time);
        log = simulation.record_log(&log, closed).await?;
    }
    let mut head = log.get_closed_cursor();
    if let Some(epoch) = log.get_open_epoch() {
        let recoverer = simulation.create_recoverer(epoch, archived);
        let survey = recoverer.survey_replicas(false).await;
        survey.check_quorum()?;
        head = survey.get_longest_cursor();
        if simulation.load_log().await.0.revision != log.revision {
            return Ok(());
        }
        if recoverer.survey_replicas(false).await.get_commit_lsn() < head.get_lsn() {
            return Ok(());
        }
    }
    let checker = &mut simulation.lock_world().checker;
    checker.require(head.get_lsn() >= committed_lsn, || format!("head {} omits {committed_lsn}", head.get_lsn()));
    if is_time_closed(&log, &head, time) || simulation.has_defect(Defect::ResolveOpenTime) {
        checker.observe_resolution(time, head.get_lsn());
    }
    Ok(())
}

pub async fn run_resolver(simulation: Simulation) {
    loop {
        simulation.sleep_up_to(600).await;
        resolve_recent_time(&simulation).await.ok();
    }
}
