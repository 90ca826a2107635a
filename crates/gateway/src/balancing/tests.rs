use std::time::Duration;

use branchline_rpc::calls::gateway::ServerAddress;
use branchline_types::{BranchId, ComputeId, DatabaseId};
use rand::prelude::*;
use tokio::time::Instant;

use super::assignment::{AssignmentPass, Member, ReplicaState, Server};

const MAX_FALLBACK_COUNT: usize = 3;
const STEP_DURATION: Duration = Duration::from_millis(20);

/// Sessions that always have a request, and that follow their assignments after random delays.
struct Simulation {
    seed: u64,
    random: StdRng,
    members: Vec<Member>,
    replicas: Vec<ReplicaState>,
    refusing_replicas: Vec<ServerAddress>,
    now: Instant,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let build_replica = |pid| ReplicaState {
            server: ServerAddress { compute: ComputeId(1), address: String::new(), pid },
            accepts_sessions: true,
            suspension: None,
        };
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            members: (0..random.random_range(1..30)).map(|_| Member::default()).collect(),
            replicas: (0..random.random_range(1..5)).map(build_replica).collect(),
            refusing_replicas: Vec::new(),
            now: Instant::now(),
            random,
            seed,
        }
    }

    fn run_step(&mut self) {
        self.now += STEP_DURATION;
        let (branch, now) = (BranchId::new(DatabaseId(1), 1), self.now);
        let max_fallback_count = Some(MAX_FALLBACK_COUNT);
        AssignmentPass { branch, replicas: &mut self.replicas, max_fallback_count, max_move_count: 2, now }
            .assign_members(&mut self.members.iter_mut().collect::<Vec<_>>());
        for member in
            self.members.iter_mut().filter(|member| member.assignment != member.location || member.location.is_none())
        {
            assert!(!member.is_pinned, "seed={}: {member:?}", self.seed);
            if self.random.random_bool(0.5) {
                continue;
            }
            if let Some(Server::Replica(server)) = &member.assignment {
                let replica = self.replicas.iter_mut().find(|replica| replica.server == *server).unwrap();
                member.was_refused = self.refusing_replicas.contains(server);
                if member.was_refused {
                    replica.record_failure(now);
                    member.assignment = None;
                } else {
                    replica.suspension = None;
                }
            }
            (member.location, member.arrival_time) = (member.assignment.clone(), Some(now));
            member.waiting_since = member.waiting_since.or(Some(now)).filter(|_| member.location.is_none());
        }
        assert!(self.count_sessions(Server::Primary(branch)) <= MAX_FALLBACK_COUNT, "seed={}", self.seed);
    }

    fn count_sessions(&self, server: Server) -> usize {
        self.members.iter().filter(|member| member.location.as_ref() == Some(&server)).count()
    }
}

#[test]
fn the_fallback_stays_bounded_under_faults_and_sessions_end_up_evenly_spread() {
    for seed in 0..200 {
        let mut simulation = Simulation::new(seed);
        for _ in 0..300 {
            let Simulation { random, members, replicas, refusing_replicas, now, .. } = &mut simulation;
            let (member, replica) = (members.choose_mut(random).unwrap(), replicas.choose_mut(random).unwrap());
            match random.random_range(0..12) {
                0 => replica.accepts_sessions = random.random(),
                1 => refusing_replicas.clear(),
                2 => member.is_pinned = member.location.is_some() && random.random(),
                3..6 => {
                    refusing_replicas.push(replica.server.clone());
                    replica.record_failure(*now);
                    *member = Member::default();
                }
                _ => {}
            }
            simulation.run_step();
        }
        simulation.refusing_replicas.clear();
        simulation.replicas.iter_mut().for_each(|replica| replica.accepts_sessions = true);
        simulation.members.iter_mut().for_each(|member| member.is_pinned = false);
        (0..200).for_each(|_| simulation.run_step());
        let count_sessions =
            |replica: &ReplicaState| simulation.count_sessions(Server::Replica(replica.server.clone()));
        let loads: Vec<_> = simulation.replicas.iter().map(count_sessions).collect();
        assert_eq!(loads.iter().sum::<usize>(), simulation.members.len(), "seed={seed}");
        assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "seed={seed}: {loads:?}");
    }
}

#[test]
fn every_session_gets_a_time_slice_on_the_primary_while_all_replicas_refuse() {
    for seed in 0..100 {
        let mut simulation = Simulation::new(seed);
        simulation.refusing_replicas = simulation.replicas.iter().map(|replica| replica.server.clone()).collect();
        let mut unserved_indexes: Vec<_> = (0..simulation.members.len()).collect();
        for _ in 0..300 {
            simulation.run_step();
            unserved_indexes.retain(|index| simulation.members[*index].location.is_none());
        }
        assert!(unserved_indexes.is_empty(), "seed={seed}: {unserved_indexes:?}");
    }
}
