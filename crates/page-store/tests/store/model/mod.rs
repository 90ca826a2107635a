//! Races branch creation and deletion, cleanup, compaction, shard moves, splits and crashes, and compares every read
//! with a reference model. Branches and horizons go through the production transactions of `branchline_metadata::pins`.
//!
//! A seed fixes the configurations, the logs and the order of the steps. Background work runs on real threads, so its
//! interleaving varies between runs. `BRANCHLINE_MODEL_SEEDS=FIRST..END` selects other seeds, as for a long run.

mod interrupted_merges;
mod reference;
mod server;
mod storage_faults;
mod workload;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use branchline_metadata::pins::{CleanupLimit, build_horizon_advance, load_cleanup_limits, require_retained};
use branchline_metadata::records::{BranchRecord, HorizonRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_page_store::{Branch, CleanupEffort, Config, ReadClass, Value};
use branchline_types::{
    BranchId, Error, ErrorKind, ForkPoint, HashRange, Key, Lsn, Result, ShardFilter, ShardId, StripeSize, Timestamp,
};
use futures::{FutureExt, StreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

use self::reference::{BranchLog, replay_value};
use self::server::Server;
use self::workload::{generate_config, generate_record, list_keys};
use crate::link::{Faults, Operation};
use crate::support::{Cluster, DATABASE, ROOT, build_fork_point};

const STEP_COUNT: usize = 400;
const MAX_SHARD_COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// Branch creation checks the horizon, but its transaction does not require that the horizon is unchanged.
    UncheckedPin,
    /// Cleanup is given no pins.
    IgnoredPins,
}

struct Model {
    random: SmallRng,
    defect: Option<Defect>,
    cluster: Cluster,
    metadata: Metadata,
    logs: BTreeMap<BranchId, BranchLog>,
    /// The branches that are not deleted.
    live_branches: Vec<BranchId>,
    /// Transactions that are prepared but not committed, with the branch that each creates.
    pending_transactions: Vec<(Transaction, Option<BranchId>)>,
    /// Every result of `load_cleanup_limits` so far, because a page server may use a stale one.
    cleanup_limits: Vec<BTreeMap<BranchId, CleanupLimit>>,
    servers: Vec<Server>,
    /// Former owners that have not noticed their fence.
    stale_servers: Vec<Server>,
    next_shard_id: u32,
    background_calls: JoinSet<Result<()>>,
    replica_read_count: usize,
    /// Changes the random configuration of each later server.
    adjust_config: fn(&mut Config),
}

fn build_branch_record(id: BranchId, ancestry: Vec<ForkPoint>) -> BranchRecord {
    BranchRecord {
        id,
        name: id.to_string(),
        parent: None,
        parent_time: None,
        ancestry,
        owner: Default::default(),
        created_at: Timestamp(0),
        expires_at: None,
        is_protected: false,
        token_logins: None,
        original_id: None,
        cache_bytes: None,
        allows_outbound: false,
        scheduled_jobs: Default::default(),
        password_suffix: None,
        masking: None,
        postgres_directory: None,
        deleted_at: None,
    }
}

/// Discards the errors that injected faults and fences cause.
fn ignore_transient_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Fenced) => Ok(None),
        result => result.map(Some),
    }
}

impl Model {
    async fn create_model(seed: u64, defect: Option<Defect>) -> Result<Self> {
        let mut model = Self {
            random: SmallRng::seed_from_u64(seed),
            defect,
            cluster: Cluster::default(),
            metadata: Metadata::create_in_memory(),
            logs: BTreeMap::from([(ROOT, BranchLog::default())]),
            live_branches: vec![ROOT],
            pending_transactions: Vec::new(),
            cleanup_limits: Vec::new(),
            servers: Vec::new(),
            stale_servers: Vec::new(),
            next_shard_id: 0,
            background_calls: JoinSet::new(),
            replica_read_count: 0,
            adjust_config: |_| {},
        };
        model.metadata.put_record(&build_branch_record(ROOT, Vec::new())).await?;
        let stripe_size = StripeSize(NonZeroU32::new(model.random.random_range(1..20)).unwrap());
        for range in HashRange::FULL.split_evenly(model.random.random_range(1..=3)) {
            let id = model.allocate_shard_id();
            let server = model.start_server(id, ShardFilter { stripe_size, range });
            model.servers.push(server);
        }
        model.append_record(ROOT, true);
        Ok(model)
    }

    fn allocate_shard_id(&mut self) -> ShardId {
        self.next_shard_id += 1;
        ShardId(self.next_shard_id)
    }

    fn start_server(&mut self, id: ShardId, filter: ShardFilter) -> Server {
        // The generator is separate, so that the time at which a crash is noticed does not change later steps.
        let seed = self.random.clone().random();
        let mut config = generate_config(&mut SmallRng::seed_from_u64(seed));
        (self.adjust_config)(&mut config);
        Server { id, filter, node: self.cluster.start_node(&config, id, filter, seed) }
    }

    fn replace_server(&mut self, server_index: usize) -> Server {
        let server = self.start_server(self.servers[server_index].id, self.servers[server_index].filter);
        std::mem::replace(&mut self.servers[server_index], server)
    }

    fn append_record(&mut self, branch: BranchId, is_bulk_load: bool) {
        let log = self.logs.get_mut(&branch).unwrap();
        let lsn = log.get_head_lsn() + self.random.random_range(1..4);
        log.records.insert(lsn, generate_record(&mut self.random, is_bulk_load));
    }

    async fn get_retained_range(&self, branch: BranchId) -> Result<(Lsn, Lsn)> {
        let log = &self.logs[&branch];
        let horizon = self.metadata.get_record::<HorizonRecord>(&branch).await?;
        Ok((horizon.map_or(log.get_start_lsn(), |horizon| horizon.lsn), log.get_head_lsn()))
    }

    /// Often returns the edge of retention.
    async fn choose_retained_lsn(&mut self, branch: BranchId) -> Result<Lsn> {
        let (first, last) = self.get_retained_range(branch).await?;
        let boundaries: Vec<_> = self.logs[&branch].records.range(first..=last).map(|(lsn, _)| *lsn).collect();
        let lsn = boundaries.choose(&mut self.random).copied().unwrap_or(first);
        Ok(*[first, last, lsn, lsn].choose(&mut self.random).unwrap())
    }

    async fn run_step(&mut self) -> Result<()> {
        // Favoring the newest branch builds deep lineages.
        let candidate_count = if self.random.random() { 1 } else { self.live_branches.len() };
        let branch =
            *self.live_branches[self.live_branches.len() - candidate_count..].choose(&mut self.random).unwrap();
        let server_index = self.random.random_range(0..self.servers.len());
        match self.random.random_range(0..100) {
            0..25 => {
                for _ in 0..self.random.random_range(1..30) {
                    let is_bulk_load = self.random.random_bool(0.002);
                    self.append_record(branch, is_bulk_load);
                }
            }
            25..43 => {
                let lsn = self.choose_retained_lsn(branch).await?;
                self.verify_reads(server_index, branch, lsn).await?;
                self.verify_replica_reads(server_index, branch, lsn).await?;
            }
            43..49 => self.prepare_branch(branch).await?,
            49..57 => {
                let horizon =
                    HorizonRecord { branch, lsn: self.choose_retained_lsn(branch).await?, time: Timestamp(0) };
                let transaction = build_horizon_advance(&self.metadata, &horizon).await?;
                self.pending_transactions.extend(transaction.map(|transaction| (transaction, None)));
            }
            57..69 => self.commit_pending_transaction().await?,
            69..71 if self.live_branches.len() > 1 => self.delete_branch(branch).await?,
            71..75 => self.cleanup_limits.push(load_cleanup_limits(&self.metadata, DATABASE).await?),
            75..91 => self.start_maintenance(server_index, branch).await?,
            91..94 => {
                let step_count = self.random.random_range(1..200);
                let is_flaky = self.random.random_bool(0.3);
                self.servers[server_index].node.link.update_faults(|faults| match is_flaky {
                    true => faults.failure_probability = 0.005,
                    false => faults.steps_until_crash = Some(step_count),
                });
            }
            94..97 => {
                let server = self.replace_server(server_index);
                self.retire_server(server);
            }
            97 if self.servers.len() < MAX_SHARD_COUNT => self.split_shard(server_index),
            98 => self
                .stale_servers
                .iter()
                .for_each(|server| server.node.link.update_faults(|faults| faults.paused_operations.clear())),
            _ => {}
        }
        while let Some(result) = self.background_calls.try_join_next() {
            ignore_transient_error(result.map_err(Error::internal)?)?;
        }
        Ok(())
    }

    async fn prepare_branch(&mut self, parent: BranchId) -> Result<()> {
        let id = BranchId::new(DATABASE, self.logs.len() as u64);
        let lsn = self.choose_retained_lsn(parent).await?;
        let mut ancestry = self.logs[&parent].ancestry.clone();
        if lsn > self.logs[&parent].get_start_lsn() {
            ancestry.insert(0, build_fork_point(parent, lsn));
        }
        let transaction = Transaction::new().put_record(&build_branch_record(id, ancestry.clone()));
        let transaction = match self.defect {
            Some(Defect::UncheckedPin) => transaction.require_present::<BranchRecord>(&parent),
            _ => require_retained(&self.metadata, transaction, parent, lsn).await?,
        };
        self.logs.insert(id, BranchLog { ancestry, records: BTreeMap::new() });
        self.pending_transactions.push((transaction, Some(id)));
        Ok(())
    }

    async fn commit_pending_transaction(&mut self) -> Result<()> {
        if !self.pending_transactions.is_empty() {
            let transaction_index = self.random.random_range(0..self.pending_transactions.len());
            let (transaction, created_branch) = self.pending_transactions.swap_remove(transaction_index);
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                self.live_branches.extend(created_branch);
            }
        }
        Ok(())
    }

    /// Deletion and expiry are the same to storage: a record and its pins go once it has no descendant.
    async fn delete_branch(&mut self, branch: BranchId) -> Result<()> {
        self.live_branches.retain(|&id| id != branch);
        for record in self.metadata.list_records::<BranchRecord>(&DATABASE).await? {
            let is_ancestor = |id: &BranchId| self.logs[id].ancestry.iter().any(|fork| fork.branch == record.id);
            if !self.live_branches.iter().any(|id| *id == record.id || is_ancestor(id)) {
                let transaction = Transaction::new().delete_record::<BranchRecord>(&record.id);
                self.metadata.commit_transaction(transaction.delete_record::<HorizonRecord>(&record.id)).await?;
                for server in self.servers.iter().chain(&self.stale_servers) {
                    server.node.shard.close_branch(record.id).await;
                    server.node.replica.close_branch(record.id).await;
                }
            }
        }
        Ok(())
    }

    /// Half of the stale owners are paused in the middle of their work, and resume later.
    fn retire_server(&mut self, server: Server) {
        if self.random.random_bool(0.5) {
            server
                .node
                .link
                .update_faults(|faults| faults.paused_operations = vec![Operation::Publish, Operation::Delete]);
        }
        self.stale_servers.push(server);
    }

    fn split_shard(&mut self, server_index: usize) {
        let parent = self.servers.remove(server_index);
        let halves = [self.allocate_shard_id(), self.allocate_shard_id()];
        self.cluster.registry.split_shard(parent.id, halves);
        for (id, range) in halves.into_iter().zip(parent.filter.range.split_evenly(2)) {
            let server = self.start_server(id, ShardFilter { range, ..parent.filter });
            self.servers.push(server);
        }
        self.retire_server(parent);
    }

    /// Starts a flush, a cleanup or an orphan removal of the branch or an ancestor, on the owner and on stale owners.
    async fn start_maintenance(&mut self, server_index: usize, branch: BranchId) -> Result<()> {
        let id = self.logs[&branch]
            .ancestry
            .choose(&mut self.random)
            .filter(|_| self.random.random())
            .map_or(branch, |fork| fork.branch);
        let recent_limits = &self.cleanup_limits[self.cleanup_limits.len().saturating_sub(3)..];
        let limit =
            recent_limits.choose(&mut self.random).and_then(|limits| limits.get(&id)).cloned().unwrap_or_default();
        let pins: Vec<_> = limit.pins.into_iter().filter(|_| self.defect != Some(Defect::IgnoredPins)).collect();
        let choice = self.random.random_range(0..6);
        let run_call = move |branch: Branch, pins: Vec<Lsn>| async move {
            match choice {
                0 => branch.flush_changes().await,
                1 => branch.remove_orphans().await.map(drop),
                2 | 3 => branch.clean_history(limit.horizon, &pins, CleanupEffort::Full).await,
                _ => branch.clean_history(limit.horizon, &pins, CleanupEffort::Economical).await,
            }
        };
        let owner = self.ingest_lineage(server_index, id, self.logs[&id].get_head_lsn()).await?;
        self.background_calls.spawn(run_call(owner, pins.clone()));
        for server in &self.stale_servers {
            if let Ok(branch) = server.node.shard.open_branch(id, &self.logs[&id].ancestry).await {
                self.background_calls.spawn(run_call(branch, pins.clone()));
            }
        }
        Ok(())
    }

    /// Replaces the server as often as it crashes. Every retry loop must yield: while the runtime shuts down, requests
    /// fail at once, and a seed that is still running would block the shutdown forever.
    async fn ingest_lineage(&mut self, server_index: usize, branch: BranchId, lsn: Lsn) -> Result<Branch> {
        loop {
            if self.servers[server_index].node.link.has_crashed() {
                self.replace_server(server_index);
            }
            match self.servers[server_index].ingest_lineage(&self.logs, branch, lsn).await {
                Err(error) if error.is_retryable() => tokio::task::yield_now().await,
                result => return result,
            }
        }
    }

    async fn verify_reads(&mut self, server_index: usize, branch: BranchId, lsn: Lsn) -> Result<()> {
        let keys: Vec<_> =
            list_keys().into_iter().filter(|key| self.servers[server_index].filter.contains_page(key)).collect();
        let classes = [ReadClass::Demand, ReadClass::Scan, ReadClass::Demand, ReadClass::Background];
        for (chunk, class) in keys.chunks(40).zip(classes.into_iter().cycle().skip(lsn.0 as usize % 4)) {
            let values = loop {
                match self.ingest_lineage(server_index, branch, lsn).await?.read_values(chunk, lsn, class).await {
                    Err(error) if error.is_retryable() => tokio::task::yield_now().await,
                    result => break result?,
                }
            };
            self.compare_values(branch, lsn, chunk, values)?;
        }
        Ok(())
    }

    fn compare_values(&self, branch: BranchId, lsn: Lsn, keys: &[Key], values: Vec<Option<Value>>) -> Result<()> {
        for (key, value) in keys.iter().zip(values) {
            let expected = replay_value(&self.logs, branch, key, lsn);
            if value != expected {
                return Err(Error::internal(format!(
                    "{key:?} of {branch} at {lsn} is {value:?}, expected {expected:?}"
                )));
            }
        }
        Ok(())
    }

    /// A replica may fail, because the owner deletes layers without regard to it. It must never return a wrong value.
    async fn verify_replica_reads(&mut self, server_index: usize, branch: BranchId, lsn: Lsn) -> Result<()> {
        let server = &self.servers[server_index];
        let keys: Vec<_> = list_keys().into_iter().filter(|key| server.filter.contains_page(key)).collect();
        let Ok(replica) = server.update_replica(&self.logs, branch).await else { return Ok(()) };
        let Ok(values) = replica.read_values(&keys, lsn, ReadClass::Demand).await else { return Ok(()) };
        self.replica_read_count += 1;
        self.compare_values(branch, lsn, &keys, values).map_err(|error| error.add_context("the replica"))
    }

    fn crash_all_servers(&mut self) {
        let mut servers: Vec<_> = (0..self.servers.len()).map(|index| self.replace_server(index)).collect();
        servers.append(&mut self.stale_servers);
        for server in servers {
            server
                .node
                .link
                .update_faults(|faults| *faults = Faults { steps_until_crash: Some(0), ..Faults::default() });
        }
    }

    /// Cleans up fully, waits until no orphan remains, and reads every branch with cold caches.
    async fn verify_final_state(&mut self) -> Result<()> {
        self.crash_all_servers();
        for (id, limit) in load_cleanup_limits(&self.metadata, DATABASE).await? {
            let pins = Vec::from_iter(limit.pins);
            let mut branches = Vec::new();
            for server_index in 0..self.servers.len() {
                let branch = self.ingest_lineage(server_index, id, self.logs[&id].get_head_lsn()).await?;
                branch.clean_history(limit.horizon, &pins, CleanupEffort::Full).await?;
                branches.push(branch);
            }
            // Halves of a split count a shared layer twice, so their sum is an upper bound.
            while self.cluster.count_layer_bytes(id).await
                > branches.iter().map(|branch| branch.get_statistics().stored_bytes).sum()
            {
                for branch in &branches {
                    ignore_transient_error(branch.remove_orphans().await)?;
                }
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        }
        self.crash_all_servers();
        for branch in self.live_branches.clone() {
            let (first_lsn, last_lsn) = self.get_retained_range(branch).await?;
            for lsn in [first_lsn, self.choose_retained_lsn(branch).await?, last_lsn] {
                for server_index in 0..self.servers.len() {
                    self.verify_reads(server_index, branch, lsn).await?;
                }
            }
        }
        Ok(())
    }
}

async fn run_model(seed: u64, defect: Option<Defect>) -> Result<()> {
    let run = async {
        let mut model = Model::create_model(seed, defect).await?;
        for step_index in 0..STEP_COUNT {
            model.run_step().await.map_err(|error| error.add_context(format_args!("step {step_index}")))?;
        }
        assert!(model.replica_read_count > 0, "no replica answered a read with seed {seed}");
        model.verify_final_state().await
    };
    tokio::time::timeout(TIMEOUT, run).await.unwrap_or_else(|_| panic!("seed {seed} made no progress"))
}

/// Returns the first seed that fails.
async fn find_failure<F: Future<Output = Result<()>> + Send + 'static>(
    seeds: Range<u64>,
    run_seed: impl Fn(u64) -> F,
) -> Option<(u64, Error)> {
    let runs =
        stream::iter(seeds).map(|seed| tokio::spawn(run_seed(seed).map(move |result| Some((seed, result.err()?)))));
    std::pin::pin!(runs.buffered(4).filter_map(|result| async { result.unwrap() })).next().await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_retained_lsn_reads_like_the_reference_model() {
    assert_eq!(find_failure(get_seeds(), |seed| run_model(seed, None)).await, None);
}

fn get_seeds() -> Range<u64> {
    let seeds = std::env::var("BRANCHLINE_MODEL_SEEDS").unwrap_or_else(|_| "0..16".into());
    let (first, end) = seeds.split_once("..").expect("BRANCHLINE_MODEL_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_model_catches_a_removed_pin_check() {
    for defect in [Defect::UncheckedPin, Defect::IgnoredPins] {
        let (seed, error) = find_failure(0..200, |seed| run_model(seed, Some(defect)))
            .await
            .unwrap_or_else(|| panic!("{defect:?} went unnoticed"));
        assert_eq!(error.kind, ErrorKind::Refused, "{defect:?} with seed {seed}: {error}");
    }
}
