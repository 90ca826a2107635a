//! The seeded tests run the production placement on fleets whose nodes fail, return and are slow. Their oracles only
//! count what is where.

use branchline_metadata::records::Shard;
use branchline_types::{DatabaseId, Generation, HashRange, ShardId, StripeSize};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::host_ranking::{HostState, sort_hosts};

const SEED_COUNT: u64 = 20;
/// Ten minutes.
const MAX_ROUND_COUNT: usize = 60;

fn build_map(nodes: &[&str]) -> ShardMapRecord {
    let build_shard = |((range, node), index): ((HashRange, &&str), u32)| Shard {
        id: ShardId(index),
        range,
        node: (*node).into(),
        generation: Generation(1),
        split_from: Vec::new(),
    };
    let shards = HashRange::FULL.split_evenly(nodes.len() as u32).zip(nodes).zip(0..).map(build_shard).collect();
    ShardMapRecord { database: DatabaseId(1), stripe_size: StripeSize::DEFAULT, shards }
}

fn build_round(loads: &[(&str, usize)]) -> Round {
    Round::new(loads.iter().map(|(node, shard_count)| ((*node).into(), *shard_count)).collect())
}

fn build_node(name: &str) -> PageServer {
    PageServer { name: name.into(), failure_domain: name.into(), is_eligible: true }
}

fn list_nodes(map: &ShardMapRecord) -> Vec<&str> {
    map.shards.iter().map(|shard| shard.node.0.as_str()).collect()
}

#[test]
fn lost_node_shards_spread_over_other_nodes_with_new_generations() {
    let eligible_nodes = ["a", "b"].map(build_node);
    let map = evacuate_shards(&build_map(&["a", "lost", "lost"]), &eligible_nodes, &HashSet::new()).unwrap();
    assert_eq!(evacuate_shards(&build_map(&["a", "lost"]), &eligible_nodes, &["lost".into()].into()), None);
    assert!(matches!(list_nodes(&map)[..], ["a", "b", "a"] | ["a", "a", "b"]), "{map:?}");
    let reordered_nodes = ["b", "lost", "a"].map(build_node);
    let secondaries = build_map(&["a", "lost", "lost"]).list_secondaries(&"lost".into(), &reordered_nodes);
    assert_eq!(secondaries, [1, 2].map(|index| (index, &map.shards[index].node)));
    assert_eq!(map.shards.iter().map(|shard| shard.generation.0).collect::<Vec<_>>(), [1, 2, 2]);
    assert_eq!(evacuate_shards(&map, &eligible_nodes, &HashSet::new()), None);
}

#[test]
fn rebalancing_fills_an_added_node_and_then_stops() {
    let mut map = build_map(&["a", "a", "b"]);
    rebalance_shard(&mut map, &build_round(&[("a", 2), ("b", 1), ("new", 0)])).unwrap();
    assert_eq!(list_nodes(&map), ["a", "new", "b"]);
    assert_eq!(rebalance_shard(&mut map, &build_round(&[("a", 1), ("b", 1), ("new", 1), ("spare", 0)])), None);
}

/// Three domains of equal size. Domain "0" is down at first, and a fifth of the moves of one slow node fail.
struct Fleet {
    seed: u64,
    random: StdRng,
    nodes: Vec<PageServer>,
    slow_node: NodeName,
}

impl Fleet {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let create_node = |index: usize| PageServer {
            name: NodeName(index.to_string()),
            failure_domain: (index % 3).to_string(),
            is_eligible: !index.is_multiple_of(3),
        };
        let nodes: Vec<_> = (0..3 * random.random_range(1..6)).map(create_node).collect();
        Self { seed, slow_node: nodes.choose(&mut random).unwrap().name.clone(), random, nodes }
    }

    fn choose_eligible_node(&mut self) -> NodeName {
        let nodes: Vec<_> = self.nodes.iter().filter(|node| node.is_eligible).collect();
        nodes.choose(&mut self.random).unwrap().name.clone()
    }

    fn get_domain(&self, name: &NodeName) -> &str {
        &self.nodes.iter().find(|node| node.name == *name).unwrap().failure_domain
    }

    fn count_loads(&self, owners: &[NodeName]) -> Loads {
        let count_load = |node: &PageServer| owners.iter().filter(|owner| **owner == node.name).count();
        self.nodes.iter().map(|node| (node.name.clone(), count_load(node))).collect()
    }

    /// `plan_round` returns the groups that a round changes, by index. `list_owners` has a node for each unit of load.
    fn check_convergence<G>(
        &mut self,
        groups: &mut [G],
        list_owners: impl Fn(&G) -> Vec<NodeName>,
        plan_round: impl Fn(&[G], Loads) -> Vec<(usize, G)>,
    ) {
        let (seed, mut move_count) = (self.seed, 0);
        let total_load = groups.iter().flat_map(&list_owners).count();
        let mean_load = total_load as f64 / self.nodes.len() as f64;
        for _ in 0..MAX_ROUND_COUNT {
            let loads = self.count_loads(&Vec::from_iter(groups.iter().flat_map(&list_owners)));
            let changes = plan_round(groups, loads.clone());
            if changes.is_empty() {
                let is_even = |load: usize| (load as f64 - mean_load).abs() <= (mean_load / 10.0).max(2.0);
                assert!(loads.iter().all(|(_, load)| is_even(*load)), "seed={seed}: {loads:?}");
                assert!(move_count <= total_load * 2 / 3, "seed={seed}: {move_count} moves of {total_load}");
                return;
            }
            let mut involved_nodes = Vec::new();
            for (index, group) in changes {
                let moves = std::iter::zip(list_owners(&groups[index]), list_owners(&group));
                let nodes: Vec<_> = moves.filter(|(old, new)| old != new).flat_map(<[_; 2]>::from).collect();
                if !nodes.contains(&self.slow_node) || self.random.random_bool(0.8) {
                    groups[index] = group;
                    move_count += nodes.len() / 2;
                }
                involved_nodes.extend(nodes);
            }
            let counts = self.count_loads(&involved_nodes);
            assert!(counts.iter().all(|(_, count)| *count as f64 <= mean_load / 20.0 + 1.0), "seed={seed}: {counts:?}");
        }
        panic!("seed={seed}: work still moves after {MAX_ROUND_COUNT} rounds");
    }
}

#[test]
fn shards_refill_a_returned_domain_and_survive_the_loss_of_any() {
    for seed in 0..SEED_COUNT {
        let mut fleet = Fleet::new(seed);
        let database_count = fleet.random.random_range(30..200);
        let create_map = |index| {
            let shard_count = *[1, 1, 2, 8].choose(&mut fleet.random).unwrap();
            let owners: Vec<_> = (0..shard_count).map(|_| fleet.choose_eligible_node().0).collect();
            ShardMapRecord {
                database: DatabaseId(index),
                ..build_map(&Vec::from_iter(owners.iter().map(String::as_str)))
            }
        };
        let mut maps: Vec<_> = (0..database_count).map(create_map).collect();
        fleet.nodes.iter_mut().for_each(|node| node.is_eligible = true);
        let list_owners = |map: &ShardMapRecord| map.shards.iter().map(|shard| shard.node.clone()).collect();
        fleet.check_convergence(&mut maps, list_owners, |maps, loads| plan_shard_moves(maps.to_vec(), loads));
        for map in &maps {
            let secondaries = fleet.nodes.iter().flat_map(|owner| map.list_secondaries(&owner.name, &fleet.nodes));
            let is_spread = |(index, node): &(usize, &NodeName)| {
                fleet.get_domain(node) != fleet.get_domain(&map.shards[*index].node)
            };
            assert_eq!(secondaries.filter(is_spread).count(), map.shards.len(), "seed={seed}: {map:?}");
        }
    }
}

#[test]
fn servers_refill_a_returned_domain_although_some_cannot_move() {
    for seed in 0..SEED_COUNT {
        let mut fleet = Fleet::new(seed);
        let mut hosts: Vec<_> =
            (0..fleet.random.random_range(10..1000)).map(|_| fleet.choose_eligible_node()).collect();
        let initial_hosts = hosts.clone();
        let plan_round = |hosts: &[NodeName], loads| {
            plan_server_moves(hosts.iter().cloned().enumerate(), loads, |_, index| !index.is_multiple_of(5))
        };
        fleet.check_convergence(&mut hosts, |host| vec![host.clone()], plan_round);
        assert!(hosts.iter().step_by(5).eq(initial_hosts.iter().step_by(5)), "seed={seed}");
    }
}

#[test]
fn standby_shares_a_domain_only_if_all_other_hosts_have_a_defect() {
    for seed in 0..SEED_COUNT * 50 {
        let Fleet { mut random, nodes, .. } = Fleet::new(seed);
        let describe_host = |node: PageServer| HostState {
            failure_domain: node.failure_domain,
            server_count: random.random_range(0..100),
            has_lasting_fault: random.random(),
            ..HostState::default()
        };
        let mut hosts: Vec<_> = nodes.into_iter().map(describe_host).enumerate().collect();
        sort_hosts(&mut hosts, &["0".into()]);
        let is_ideal = |(_, host): &(usize, HostState)| host.failure_domain != "0" && !host.has_lasting_fault;
        assert_eq!(is_ideal(&hosts[0]), hosts.iter().any(is_ideal), "seed={seed}: {hosts:?}");
    }
}
