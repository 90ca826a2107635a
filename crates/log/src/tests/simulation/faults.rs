//! Faults within the assumptions: one faulty disk for each epoch, and one wrong clock.

use std::time::Duration;

use branchline_types::Lsn;
use rand::RngExt;

use super::Defect;
use super::world::{Simulation, World};
use crate::clock::BootTime;

fn restart_server(simulation: &Simulation, world: &mut World, index: usize) {
    let archived = world.archived;
    let now = world.get_time();
    let process = if simulation.has_defect(Defect::KeepIdentityAfterRestart) { 0 } else { world.random.random() };
    world.servers[index].restart_process(process, archived, now);
}

/// Returns a server whose disk may lose data now: the same one as before, until its epochs are archived.
fn select_faulty_disk(world: &mut World, candidate: usize) -> usize {
    let archived_lsn = world.archived.get_lsn();
    let is_at_risk = |&(_, last_number): &(usize, _)| {
        let is_unarchived = |end: Option<Lsn>| end.is_none_or(|end| end > archived_lsn);
        let mut affected = world.log.epochs.iter().filter(|epoch| epoch.number <= last_number);
        world.log.get_next_number() <= last_number
            || affected.any(|epoch| is_unarchived(epoch.end.map(|end| end.get_lsn())))
    };
    let index = world.faulty_disk.filter(is_at_risk).map_or(candidate, |(index, _)| index);
    world.faulty_disk = Some((index, world.log.get_next_number()));
    index
}

fn damage_disk(simulation: &Simulation, world: &mut World, candidate: usize) {
    let index = select_faulty_disk(world, candidate);
    let kind = world.random.random_range(0..3);
    let server = &mut world.servers[index];
    let entry_index = world.random.random_range(0..=server.disk.len());
    match kind {
        0 => server.disk.truncate(entry_index),
        1 => (server.identity.disk, server.disk) = (world.random.random(), Vec::new()),
        _ => {
            if entry_index < server.disk.len() {
                let (epoch, chunk) = server.disk.remove(entry_index);
                server.replicas.discard_chunk(epoch, chunk.start_lsn);
            }
            return;
        }
    }
    restart_server(simulation, world, index);
}

fn reset_clocks(world: &mut World) {
    world.writer_clock_offset_micros = 0;
    world.servers.iter_mut().for_each(|server| server.clock_offset_micros = 0);
}

fn inject_fault(simulation: &Simulation, world: &mut World) {
    let index = world.random.random_range(0..world.servers.len());
    let until = world.get_time() + Duration::from_millis(world.random.random_range(0..5000));
    match world.random.random_range(0..14) {
        0..3 => world.servers[index].unreachable_until = until,
        3..5 => restart_server(simulation, world, index),
        5 => (0..world.servers.len()).for_each(|index| restart_server(simulation, world, index)),
        6..9 => damage_disk(simulation, world, index),
        9..11 => world.servers[index].fsync_millis = [2, 50, 800][world.random.random_range(0..3)],
        11 => world.etcd_unreachable_until = until,
        _ => {
            reset_clocks(world);
            let offset_micros =
                [0, 0, 300_000, -300_000, 3_600_000_000, -3_600_000_000][world.random.random_range(0..6)];
            // A run has one machine with a wrong clock, because a writer remembers each server's last reading.
            match world.has_wrong_server_clock {
                true => world.servers[0].clock_offset_micros = offset_micros,
                false => world.writer_clock_offset_micros = offset_micros,
            }
        }
    }
}

pub async fn inject_faults(simulation: &Simulation) {
    let max_gap_millis = [600, 2000, 5000][simulation.lock_world().random.random_range(0..3)];
    loop {
        simulation.sleep_up_to(max_gap_millis).await;
        inject_fault(simulation, &mut simulation.lock_world());
    }
}

/// Returns the LSN that is committed by now.
pub fn heal_faults(world: &mut World) -> Lsn {
    reset_clocks(world);
    (world.is_faulty, world.etcd_unreachable_until) = (false, BootTime::ZERO);
    for server in &mut world.servers {
        (server.unreachable_until, server.fsync_millis) = (BootTime::ZERO, 2);
    }
    world.checker.get_committed_lsn().max(world.log.get_closed_end().lsn)
}
