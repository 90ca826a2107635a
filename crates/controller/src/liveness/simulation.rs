//! Runs the production liveness, move limits and host ranking on a model of compute hosts, in steps of 100 ms.
//!
//! The controller gets only the evidence that its probes would give. The oracle judges each move by the true condition of
//! the host, and never looks at that evidence.

use std::collections::BTreeSet;
use std::time::Instant;

use branchline_types::{BranchId, ComputeId, DatabaseId, Lsn};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use self::Condition::*;
use super::history::SymptomHistory;
use super::hosts::HostHistory;
use super::*;
use crate::host_ranking::{HostState, sort_hosts};

const TICK: Duration = Duration::from_millis(100);
const LEASE_TICKS: u32 = 20;
const RENEWAL_TICKS: u32 = 5;
const FAILURE_TIMEOUT_TICKS: u32 = 15;
/// For a refused connection, and for an agent's probes of storage.
const DETECTION_TICKS: u32 = 5;
const FAULT_TICKS: u32 = 900;
const RECOVERY_TICKS: u32 = 900;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    Healthy,
    /// Its own probes time out for up to 8 s at a time, or the controller's too for up to 25 s. Starts are slow, and
    /// leases are renewed just in time.
    Slow,
    /// Like `Slow`, and leases expire too.
    Thrashing,
    Dead,
    /// No process runs, but the kernel accepts connections.
    Frozen,
    /// Only the threads that renew leases, and background jobs that commit, run.
    HungAgent,
    CutOffFromControllers,
    /// The host reaches only the log servers.
    CutOffFromClients,
    /// The host accepts the connections of controllers and gateways, but gets none of their requests.
    SilentGateways,
    CutOffFromLog,
    CutOffFromPageServers,
    CutOffFromPageServersAndControllers,
    /// The host's page requests time out, and its servers still commit to cached pages.
    SilentPageServers,
}

impl Condition {
    const FAULTS: [Self; 12] = [
        Slow,
        Thrashing,
        Dead,
        Frozen,
        HungAgent,
        CutOffFromControllers,
        CutOffFromClients,
        CutOffFromLog,
        CutOffFromPageServers,
        CutOffFromPageServersAndControllers,
        SilentPageServers,
        SilentGateways,
    ];

    /// Returns the documented time within which a server must leave. `None` means that it need not.
    fn get_max_failover_ticks(self) -> Option<u32> {
        match self {
            Healthy | Slow | Thrashing | CutOffFromControllers => None,
            Dead | Frozen | CutOffFromLog | CutOffFromPageServers | CutOffFromPageServersAndControllers => {
                Some(LEASE_TICKS)
            }
            CutOffFromClients | SilentGateways => Some(25),
            HungAgent | SilentPageServers => Some(320),
        }
    }
}

struct Host {
    condition: Condition,
    /// While it is `Slow` or `Thrashing`, no probe by the host succeeds before this tick.
    stall_end_tick: u32,
    answers_during_stall: bool,
    is_reachable: bool,
    reports_storage_fault: bool,
    last_fault_tick: Option<u32>,
}

struct Server {
    id: ComputeId,
    host_index: usize,
    is_running: bool,
    has_traffic: bool,
    lease_end_tick: u32,
    lsn: Lsn,
    move_count: u32,
}

type Decision = fn(NodeEvidence, Option<&ServerEvidence>) -> Liveness;

struct World {
    random: StdRng,
    decide: Decision,
    origin: Instant,
    tick: u32,
    fault_start_tick: u32,
    hosts: Vec<Host>,
    servers: Vec<Server>,
    history: SymptomHistory,
    host_history: HostHistory<usize>,
    limits: MoveLimits,
    causes: BTreeSet<LossCause>,
}

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

impl World {
    fn new(seed: u64, decide: Decision) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let host_count: usize = random.random_range(2..8);
        let create_host = |_| Host {
            condition: Healthy,
            stall_end_tick: 0,
            answers_during_stall: true,
            is_reachable: true,
            reports_storage_fault: false,
            last_fault_tick: None,
        };
        let server_count = random.random_range(host_count..150);
        let create_server = |index: usize| Server {
            id: ComputeId(random.random()),
            host_index: index % host_count,
            is_running: true,
            has_traffic: random.random_bool(0.6),
            lease_end_tick: LEASE_TICKS,
            lsn: Lsn::ZERO,
            move_count: 0,
        };
        Self {
            hosts: (0..host_count).map(create_host).collect(),
            servers: (0..server_count).map(create_server).collect(),
            random,
            decide,
            origin: Instant::now(),
            tick: 0,
            fault_start_tick: 0,
            history: SymptomHistory::default(),
            host_history: HostHistory::default(),
            limits: MoveLimits::default(),
            causes: BTreeSet::new(),
        }
    }

    fn advance_hosts(&mut self) {
        let (tick, fault_ticks) = (self.tick, self.tick - self.fault_start_tick);
        for (host_index, host) in self.hosts.iter_mut().enumerate() {
            if tick > host.stall_end_tick && self.random.random_bool(0.2) {
                host.answers_during_stall = self.random.random();
                host.stall_end_tick =
                    tick + self.random.random_range(1..if host.answers_during_stall { 80 } else { 250 });
            }
            let is_stalled = matches!(host.condition, Slow | Thrashing) && tick < host.stall_end_tick;
            host.is_reachable = match host.condition {
                Healthy | CutOffFromLog | CutOffFromPageServers | SilentPageServers => true,
                Slow | Thrashing => host.answers_during_stall || !is_stalled,
                Dead | CutOffFromPageServersAndControllers => fault_ticks < DETECTION_TICKS,
                Frozen | HungAgent | CutOffFromControllers | CutOffFromClients | SilentGateways => {
                    fault_ticks < FAILURE_TIMEOUT_TICKS
                }
            };
            host.reports_storage_fault = is_stalled
                || (matches!(host.condition, CutOffFromLog | CutOffFromPageServers | SilentPageServers)
                    && fault_ticks >= DETECTION_TICKS);
            let renewal_ticks = match host.condition {
                Dead | Frozen | CutOffFromLog => None,
                Thrashing if is_stalled => None,
                Slow if is_stalled => Some(LEASE_TICKS - 1),
                _ => Some(RENEWAL_TICKS),
            };
            let can_commit = matches!(host.condition, HungAgent | SilentPageServers)
                || host.condition.get_max_failover_ticks().is_none();
            let mut can_start = match host.condition {
                Healthy => true,
                Slow | Thrashing => self.random.random_bool(0.2),
                _ => false,
            };
            for server in self.servers.iter_mut().filter(|server| server.host_index == host_index) {
                server.is_running = server.is_running || std::mem::take(&mut can_start);
                if server.is_running
                    && renewal_ticks.is_some_and(|ticks| server.lease_end_tick + ticks <= tick + LEASE_TICKS)
                {
                    server.lease_end_tick = tick + LEASE_TICKS;
                }
                server.lsn.0 += u64::from(can_commit && server.has_traffic && server.lease_end_tick > tick);
            }
        }
    }

    fn iterate_servers(&self, host_index: usize) -> impl Iterator<Item = &Server> {
        self.servers.iter().filter(move |server| server.host_index == host_index)
    }

    fn collect_evidence(&mut self, index: usize, is_fault_widespread: bool, now: Instant) -> ServerEvidence {
        let server = &self.servers[index];
        let host = &self.hosts[server.host_index];
        let symptom = match host.is_reachable {
            true => host.reports_storage_fault.then_some(Symptom::StorageFault),
            false => Some(Symptom::SilentHost),
        };
        let is_slow = matches!(host.condition, Slow | Thrashing);
        let mut has_result = || !is_slow || self.random.random_bool(0.7);
        let host_path = match host.condition {
            Dead | CutOffFromClients => HostPath::Disconnected,
            Frozen | HungAgent | SilentGateways | Slow | Thrashing => HostPath::AcceptsConnections,
            _ => HostPath::Answers,
        };
        let own_storage_fault = match host.condition {
            Slow | Thrashing | SilentPageServers => Some(OwnStorageFault::Silent),
            CutOffFromLog | CutOffFromPageServers | CutOffFromPageServersAndControllers => {
                Some(OwnStorageFault::CutOff)
            }
            _ => None,
        };
        let remaining_lease = TICK * server.lease_end_tick.saturating_sub(self.tick);
        ServerEvidence {
            lease: has_result().then_some(Lease::from_remaining_duration(remaining_lease)),
            host_path: has_result().then_some(host_path),
            own_storage_fault: has_result().then_some(own_storage_fault).flatten(),
            ignores_gateways: host.condition == SilentGateways,
            unconfirmed_duration: None,
            symptom,
            is_fault_widespread,
            starts_beside_live_server: !server.is_running
                && self.iterate_servers(server.host_index).any(|other| other.lease_end_tick > self.tick),
            symptom_duration: self.history.record_symptom(server.id, symptom, now),
            idle_duration: self.history.record_commit(server.id, server.lsn, now),
        }
    }

    fn choose_host(&mut self, old_index: usize, cause: LossCause) -> Option<usize> {
        let lacks_storage = cause == LossCause::CutOffStorage || self.hosts[old_index].condition == SilentPageServers;
        let describe_host = |(index, host): (usize, &Host)| {
            let state = HostState {
                server_count: self.iterate_servers(index).count(),
                start_count: self.iterate_servers(index).filter(|server| !server.is_running).count(),
                has_recent_fault: host.reports_storage_fault
                    || host.last_fault_tick.is_some_and(|tick| self.tick < tick + 600),
                ..HostState::default()
            };
            let fails_comparison = lacks_storage && host.condition != Healthy;
            (host.is_reachable && index != old_index && !fails_comparison).then_some((index, state))
        };
        let mut hosts: Vec<_> = self.hosts.iter().enumerate().filter_map(describe_host).collect();
        hosts.shuffle(&mut self.random);
        sort_hosts(&mut hosts, &[]);
        hosts.first().map(|(index, _)| *index)
    }

    fn run_controller(&mut self) -> Result<(), String> {
        let now = self.origin + TICK * self.tick;
        self.limits.refill_budget(FleetSize { production_count: self.servers.len(), test_branch_count: 0 }, now);
        let summarize_host = |(index, host): (usize, &Host)| HostSummary {
            name: index,
            is_reachable: host.is_reachable,
            has_servers: self.iterate_servers(index).next().is_some(),
            reports_fault: host.reports_storage_fault && self.iterate_servers(index).next().is_some(),
        };
        let summaries: Vec<_> = self.hosts.iter().enumerate().map(summarize_host).collect();
        self.host_history.record_hosts(summaries, now);
        let is_widespread = self.host_history.is_fault_widespread();
        for index in 0..self.servers.len() {
            let (branch, old_index) = (BranchId::new(DatabaseId(index as _), 1), self.servers[index].host_index);
            let node =
                if self.hosts[old_index].is_reachable { NodeEvidence::Answers } else { NodeEvidence::Silent(TICK) };
            let evidence = self.collect_evidence(index, is_widespread, now);
            match (self.decide)(node, Some(&evidence)) {
                Liveness::Alive if self.servers[index].is_running && self.host_history.is_stable(&old_index) => {
                    self.limits.record_healthy_server(branch, now)
                }
                Liveness::Lost(cause) if self.limits.allows_move(branch, false, cause, now) => {
                    let Some(host_index) = self.choose_host(old_index, cause) else { continue };
                    self.check_move(&self.servers[index])?;
                    self.check_destination(host_index)?;
                    self.limits.record_move(branch, cause, now, &mut self.random);
                    self.causes.insert(cause);
                    self.hosts[old_index].last_fault_tick = Some(self.tick);
                    let (id, old) = (ComputeId(self.random.random()), &self.servers[index]);
                    self.servers[index] = Server {
                        id,
                        host_index,
                        is_running: false,
                        lease_end_tick: 0,
                        move_count: old.move_count + 1,
                        ..*old
                    };
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_move(&self, server: &Server) -> Result<(), String> {
        let condition = self.hosts[server.host_index].condition;
        let has_lease = |server: &Server| server.lease_end_tick > self.tick;
        require!(
            condition.get_max_failover_ticks().is_some() || !has_lease(server),
            "a live server was ended on a host that is {condition:?}"
        );
        require!(
            !matches!(condition, Healthy | Slow) || !self.iterate_servers(server.host_index).any(has_lease),
            "a start that makes progress was moved from a host that is {condition:?}"
        );
        Ok(())
    }

    /// Starts must not pile up on one host while a healthy one has far less to do, even one with a recent fault.
    fn check_destination(&self, host_index: usize) -> Result<(), String> {
        let get_load = |index| {
            [
                self.iterate_servers(index).count(),
                self.iterate_servers(index).filter(|server| !server.is_running).count(),
            ]
        };
        let load = get_load(host_index);
        for other in (0..self.hosts.len()).filter(|index| self.hosts[*index].condition == Healthy).map(get_load) {
            require!(load[0] <= other[0] + 10 || load[1] <= other[1] + 10, "starts pile up: {load:?} beside {other:?}");
        }
        Ok(())
    }

    fn run_tick(&mut self) -> Result<(), String> {
        self.tick += 1;
        self.advance_hosts();
        self.run_controller()
    }

    /// Gives some hosts one condition, and then lets all recover.
    fn run_round(&mut self) -> Result<(), String> {
        let condition = *Condition::FAULTS.choose(&mut self.random).expect("there are faults");
        let host_count = self.hosts.len();
        let faulty_count = if self.random.random() { 1 } else { self.random.random_range(1..=host_count) };
        for index in rand::seq::index::sample(&mut self.random, host_count, faulty_count) {
            self.hosts[index].condition = condition;
        }
        self.hosts.iter_mut().for_each(|host| host.last_fault_tick = self.random.random_bool(0.3).then_some(self.tick));
        self.servers.iter_mut().for_each(|server| server.move_count = 0);
        let count_servers = |world: &Self| (0..host_count).map(|index| world.iterate_servers(index).count()).collect();
        let initial_counts: Vec<_> = count_servers(self);
        self.fault_start_tick = self.tick;
        let max_failover_ticks = condition.get_max_failover_ticks();
        for fault_ticks in 1..=FAULT_TICKS {
            self.run_tick()?;
            if max_failover_ticks == Some(fault_ticks) && faulty_count < host_count {
                let has_left = |server: &Server| self.hosts[server.host_index].condition == Healthy;
                require!(
                    self.servers.iter().all(has_left),
                    "a server stayed {fault_ticks} ticks on a host that is {condition:?}"
                );
                self.check_spread(&initial_counts, &count_servers(self))?;
            }
        }
        self.hosts.iter_mut().for_each(|host| host.condition = Healthy);
        (0..RECOVERY_TICKS).try_for_each(|_| self.run_tick())?;
        require!(self.servers.iter().all(|server| server.lease_end_tick > self.tick), "no recovery from {condition:?}");
        let move_counts = || self.servers.iter().map(|server| server.move_count);
        let (move_count, most_moves) = (move_counts().sum::<u32>(), move_counts().max().unwrap_or(0));
        // The initial budget, and its refills during the fault.
        let budget = self.servers.len().max(32) as u32 * (600 + FAULT_TICKS) / 600;
        require!(move_count <= budget, "{move_count} moves exceed the budget of {budget} during {condition:?}");
        require!(condition == Thrashing || most_moves <= 1, "a server moved {most_moves} times during {condition:?}");
        Ok(())
    }

    /// Freezes all hosts but one, and after a short recovery all but another.
    fn run_repeated_freezes(&mut self) -> Result<(), String> {
        for round in 0..6 {
            let healthy_index = round % self.hosts.len();
            self.hosts.iter_mut().for_each(|host| host.condition = Frozen);
            self.hosts[healthy_index].condition = Healthy;
            self.fault_start_tick = self.tick;
            (0..LEASE_TICKS).try_for_each(|_| self.run_tick())?;
            let has_left = |server: &Server| server.host_index == healthy_index;
            require!(self.servers.iter().all(has_left), "a server stayed on a frozen host in round {round}");
            self.hosts.iter_mut().for_each(|host| host.condition = Healthy);
            // A host starts one server in each tick.
            (0..self.servers.len() + 60).try_for_each(|_| self.run_tick())?;
        }
        Ok(())
    }

    /// A host that has received more than a few servers must not end far above one without a recent fault.
    fn check_spread(&self, initial_counts: &[usize], counts: &[usize]) -> Result<(), String> {
        let healthy_indexes = || (0..counts.len()).filter(|index| self.hosts[*index].condition == Healthy);
        let get_gain = |index: usize| counts[index] - initial_counts[index];
        let exceeds = |index, other: usize| {
            self.hosts[other].last_fault_tick.is_none()
                && get_gain(index) > get_gain(other) + 10
                && counts[index] > counts[other] + 10
        };
        require!(
            !healthy_indexes().any(|index| healthy_indexes().any(|other| exceeds(index, other))),
            "the servers did not spread: {initial_counts:?} became {counts:?}"
        );
        Ok(())
    }
}

/// Returns the causes of all moves, or the first violation.
fn run_seeds(decide: Decision) -> Result<BTreeSet<LossCause>, String> {
    let seed_count = std::env::var("BRANCHLINE_LIVENESS_SEEDS").map_or(60, |count| count.parse().unwrap());
    let mut causes = BTreeSet::new();
    for seed in 0..seed_count {
        let mut world = World::new(seed, decide);
        (0..4)
            .try_for_each(|_| world.run_round())
            .and_then(|()| world.run_repeated_freezes())
            .map_err(|error| format!("seed={seed} tick={}: {error}", world.tick))?;
        causes.extend(world.causes);
    }
    Ok(causes)
}

#[test]
fn no_fault_schedule_ends_a_live_server_or_delays_a_failover() {
    use LossCause::*;
    assert_eq!(
        run_seeds(decide_liveness),
        Ok([Disconnected, CutOffStorage, ExpiredLease, HungNode, SilentStorage].into())
    );
}

#[test]
fn seeded_defects_are_caught() {
    let defects: [(Decision, &str); 5] = [
        (|node, server| decide_altered(node, server, |server| server.lease = Some(Lease::Expired)), "a live server"),
        (
            |node, server| {
                decide_altered(node, server, |server| server.own_storage_fault = Some(OwnStorageFault::CutOff))
            },
            "a live server",
        ),
        (
            |node, server| decide_altered(node, server, |server| server.host_path = Some(HostPath::Disconnected)),
            "a live server",
        ),
        (|node, server| decide_altered(node, server, |server| server.host_path = None), "a server stayed"),
        (|node, server| decide_altered(node, server, |server| server.is_fault_widespread = true), "a server stayed"),
    ];
    for (index, (decide, expected)) in defects.into_iter().enumerate() {
        let result = run_seeds(decide);
        assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "defect {index}: {result:?}");
    }
}

fn decide_altered(node: NodeEvidence, server: Option<&ServerEvidence>, alter: fn(&mut ServerEvidence)) -> Liveness {
    let mut server = *server.expect("the simulation asks only about servers");
    alter(&mut server);
    decide_liveness(node, Some(&server))
}

#[test]
fn widespread_fault_pauses_only_the_healing_that_overload_can_cause() {
    let decide = |host_path, seconds| {
        let server = ServerEvidence {
            symptom: Some(Symptom::SilentHost),
            symptom_duration: Duration::from_secs(seconds),
            is_fault_widespread: true,
            lease: Some(Lease::Expired),
            host_path: Some(host_path),
            ..ServerEvidence::default()
        };
        decide_liveness(NodeEvidence::Silent(server.symptom_duration), Some(&server))
    };
    assert_eq!(decide(HostPath::AcceptsConnections, 29), Liveness::Suspect);
    assert_eq!(decide(HostPath::AcceptsConnections, 30), Liveness::Lost(LossCause::ExpiredLease));
    assert_eq!(decide(HostPath::Disconnected, 0), Liveness::Lost(LossCause::Disconnected));
}

#[test]
fn route_change_waits_only_for_a_server_that_may_be_slow() {
    for (symptom, lease, host_path, expected_seconds) in [
        (None, Lease::Expired, None, 3),
        (None, Lease::Renewed, None, 10),
        (Some(Symptom::SilentHost), Lease::Expired, Some(HostPath::AcceptsConnections), 3),
        (Some(Symptom::SilentHost), Lease::Renewed, Some(HostPath::Answers), 3),
        (Some(Symptom::SilentHost), Lease::Lapsing, Some(HostPath::AcceptsConnections), 30),
        (Some(Symptom::SilentHost), Lease::Renewed, None, 30),
    ] {
        let node = if symptom.is_some() { NodeEvidence::Silent(TICK) } else { NodeEvidence::Answers };
        let server =
            ServerEvidence { symptom, lease: Some(lease), host_path, is_fault_widespread: true, ..Default::default() };
        let is_lost = |seconds: &u64| {
            let unconfirmed_duration = Some(Duration::from_secs(*seconds));
            decide_liveness(node, Some(&ServerEvidence { unconfirmed_duration, ..server })).is_lost()
        };
        assert_eq!((3..60).find(is_lost), Some(expected_seconds), "{server:?}");
    }
}
