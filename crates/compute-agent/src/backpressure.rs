//! Slows a writer whose page servers fall behind, because its cache misses and any new branch would wait for them, or
//! whose archive falls behind, because a full journal would stop every branch on its log servers.
//!
//! The limit is a multiple of the slowest consumer's measured rate, so the lag converges to that consumer's target
//! whatever the hardware. It never falls below a floor. Only a branch's own ingest counts, and only
//! current answers: a shard that does not answer imposes no limit, since its WAL is safe in the log.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use branchline_rpc::RpcClient;
use branchline_rpc::calls::page_server::{GetIngestStatus, IngestStatus};
use branchline_types::{BranchId, Lsn, NodeName, ShardId};
use futures::future::join_all;

use crate::cluster_client::ClusterClient;
use crate::metrics::Metrics;
use crate::routes::RouteTable;
use crate::status::StatusPublisher;
use crate::writer::WalWriter;

/// How far a consumer of the log may fall behind.
struct LagPolicy {
    /// Limiting starts at half of it.
    target_lag_bytes: u64,
    min_bytes_per_second: u64,
    /// The limit while the consumer advances by less than `MIN_PROGRESS_BYTES` in `rate_window`.
    stalled_bytes_per_second: u64,
    /// A shard that has just moved makes no progress at first, and the archive grows by whole objects. A shorter
    /// measurement would impose the floor.
    rate_window: Duration,
}

/// The target is one to two seconds of ingest.
const INGEST_POLICY: LagPolicy = LagPolicy {
    target_lag_bytes: 256 << 20,
    min_bytes_per_second: 4 << 20,
    stalled_bytes_per_second: 4 << 20,
    rate_window: Duration::from_secs(1),
};
/// An outage of the object store must not slow transactional traffic, which is 78 MB/s at 50,000 transactions per second.
const ARCHIVE_POLICY: LagPolicy = LagPolicy {
    target_lag_bytes: 2 << 30,
    min_bytes_per_second: 32 << 20,
    stalled_bytes_per_second: 96 << 20,
    rate_window: Duration::from_secs(5),
};
/// A restart or a file copy during an outage of the object store stops a shard until its end. A slower writer would not help it.
const OUTAGE_INGEST_POLICY: LagPolicy =
    LagPolicy { stalled_bytes_per_second: ARCHIVE_POLICY.stalled_bytes_per_second, ..INGEST_POLICY };
/// At any lag, a writer may use this fraction of a consumer's rate. The rest reduces the lag.
const MIN_RATE_FRACTION: f64 = 0.5;
/// The last records before the one that stops a consumer do not measure its rate.
const MIN_PROGRESS_BYTES: u64 = 64 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_millis(500);

/// Recent LSNs of one consumer, oldest first.
#[derive(Default)]
struct ProgressHistory(VecDeque<(Instant, Lsn)>);

impl ProgressHistory {
    /// Adds a sample, and returns the limit that this consumer requires.
    fn compute_limit(
        &mut self,
        policy: &LagPolicy,
        time: Instant,
        consumed_lsn: Lsn,
        committed_lsn: Lsn,
    ) -> Option<u64> {
        // A restarted shard resumes from its manifest.
        if self.0.back().is_some_and(|&(_, lsn)| lsn > consumed_lsn) {
            self.0.clear();
        }
        self.0.push_back((time, consumed_lsn));
        while self.0.get(1).is_some_and(|&(sample_time, _)| time - sample_time >= policy.rate_window) {
            self.0.pop_front();
        }
        let (start_time, start_lsn) = self.0[0];
        let lag_bytes = committed_lsn.0.saturating_sub(consumed_lsn.0);
        (time - start_time >= policy.rate_window && lag_bytes > policy.target_lag_bytes / 2).then(|| {
            if consumed_lsn - start_lsn < MIN_PROGRESS_BYTES {
                return policy.stalled_bytes_per_second;
            }
            let rate = (consumed_lsn - start_lsn) as f64 / (time - start_time).as_secs_f64();
            let fraction = (policy.target_lag_bytes as f64 / lag_bytes as f64).max(MIN_RATE_FRACTION);
            ((rate * fraction) as u64).max(policy.min_bytes_per_second)
        })
    }
}

fn describe_cause(node: &NodeName, status: &IngestStatus) -> String {
    match &status.error {
        Some(error) => format!("{node}: {error}"),
        None if status.is_waiting_for_flush => format!("{node}: shard {} waits for the object store", status.shard),
        None => format!("{node}: shard {} is behind the log", status.shard),
    }
}

async fn poll_shards(rpc: &RpcClient, routes: &RouteTable, branch: BranchId) -> Vec<(NodeName, IngestStatus)> {
    let map = routes.shard_maps.get_record(&branch.get_database());
    let nodes: BTreeSet<_> = map.iter().flat_map(|map| &map.shards).map(|shard| &shard.node).collect();
    let poll_node = |name: &NodeName| {
        let node = routes.nodes.get_record(name);
        async move {
            let node = node?;
            let request = GetIngestStatus { branch };
            let statuses = rpc.send_call(&node.control_address, &request, POLL_TIMEOUT).await.ok()?;
            Some(statuses.into_iter().map(move |status| (node.name.clone(), status)))
        }
    };
    join_all(nodes.into_iter().map(poll_node)).await.into_iter().flatten().flatten().collect()
}

/// Never returns.
pub async fn regulate_writer(
    cluster: &ClusterClient,
    metrics: &Metrics,
    branch: BranchId,
    writer: &WalWriter,
    status: &StatusPublisher,
) {
    status.set_backpressure(None);
    let mut histories = HashMap::<ShardId, ProgressHistory>::new();
    let mut archive_history = ProgressHistory::default();
    let mut min_ingested_lsn = writer.get_start().lsn;
    let mut checked_lsn = min_ingested_lsn;
    let mut is_limited = false;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let committed_lsn = writer.get_committed_position().lsn;
        let archived_lsn = cluster.log.get_archived_cursor(branch).get_lsn().max(writer.get_start().lsn);
        let archive_limit = archive_history.compute_limit(&ARCHIVE_POLICY, Instant::now(), archived_lsn, committed_lsn);
        let archive_limit = archive_limit.map(|limit| (limit, "the WAL archive is behind the log".to_owned()));
        // Polling starts well before limiting, so that rates are known by then. A light writer rarely polls.
        if !is_limited
            && archive_limit.is_none()
            && committed_lsn < min_ingested_lsn + INGEST_POLICY.target_lag_bytes / 8
        {
            histories.clear();
            writer.wait_for_commit(std::mem::replace(&mut checked_lsn, committed_lsn)).await;
            continue;
        }
        let shards = poll_shards(&cluster.context.rpc, &cluster.routes, branch).await;
        let time = Instant::now();
        let committed_lsn = writer.get_committed_position().lsn;
        histories.retain(|id, _| shards.iter().any(|(_, shard)| shard.shard == *id));
        min_ingested_lsn = shards.iter().map(|(_, shard)| shard.ingested_lsn).min().unwrap_or(min_ingested_lsn);
        let limits = shards.iter().filter_map(|(node, shard)| {
            // A shard that waits for a flush has a full spool, and the journals fill at a similar rate.
            let is_outage = shard.is_object_store_unreachable && !shard.is_waiting_for_flush;
            let limit = histories.entry(shard.shard).or_default().compute_limit(
                if is_outage { &OUTAGE_INGEST_POLICY } else { &INGEST_POLICY },
                time,
                shard.ingested_lsn,
                committed_lsn,
            );
            Some((limit?, describe_cause(node, shard)))
        });
        let (bytes_per_second, cause) = limits.chain(archive_limit).min().unzip();
        writer.set_rate_limit(bytes_per_second);
        match &cause {
            Some(cause) if !is_limited => tracing::warn!(bytes_per_second, cause, "limiting the WAL rate"),
            None if is_limited => tracing::info!("the WAL rate is no longer limited"),
            _ => {}
        }
        is_limited = cause.is_some();
        metrics.backpressure_seconds.inc_by(if is_limited { POLL_INTERVAL.as_secs_f64() } else { 0.0 });
        status.set_backpressure(cause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: u64 = 1 << 20;

    /// A writer and one shard, in steps of `POLL_INTERVAL`. Rates are in MB/s.
    struct Simulation {
        policy: &'static LagPolicy,
        history: ProgressHistory,
        time: Instant,
        committed_lsn: Lsn,
        ingested_lsn: Lsn,
        limit: Option<u64>,
    }

    impl Simulation {
        fn new() -> Self {
            let (history, committed_lsn, ingested_lsn, limit) = Default::default();
            Self { policy: &INGEST_POLICY, history, time: Instant::now(), committed_lsn, ingested_lsn, limit }
        }

        /// Returns the lowest write rate of any step.
        fn run_for(&mut self, seconds: u64, offered_rate: u64, ingest_rate: u64) -> u64 {
            let rates = (0..seconds * 10).map(|_| {
                let write_rate = self.limit.unwrap_or(u64::MAX).min(offered_rate * MEGABYTE);
                self.time += POLL_INTERVAL;
                self.committed_lsn += write_rate / 10;
                self.ingested_lsn = self.committed_lsn.min(self.ingested_lsn + ingest_rate * MEGABYTE / 10);
                self.limit = self.history.compute_limit(self.policy, self.time, self.ingested_lsn, self.committed_lsn);
                write_rate / MEGABYTE
            });
            rates.min().unwrap()
        }
    }

    #[test]
    fn overload_settles_at_the_ingest_rate_and_the_target_lag() {
        for ingest_rate in [20, 100, 300] {
            let mut simulation = Simulation::new();
            simulation.run_for(120, 500, ingest_rate);
            assert!(simulation.run_for(10, 500, ingest_rate).abs_diff(ingest_rate) <= 1);
            assert!(
                (simulation.committed_lsn - simulation.ingested_lsn).abs_diff(INGEST_POLICY.target_lag_bytes)
                    < 8 * MEGABYTE
            );
        }
    }

    #[test]
    fn slow_archive_bounds_a_bulk_load_and_a_stalled_one_spares_transactions() {
        let mut simulation = Simulation { policy: &ARCHIVE_POLICY, ..Simulation::new() };
        simulation.run_for(300, 500, 100);
        assert!(simulation.committed_lsn - simulation.ingested_lsn <= ARCHIVE_POLICY.target_lag_bytes + 64 * MEGABYTE);
        assert_eq!(simulation.run_for(600, 16, 0), 16);
        assert_eq!(simulation.run_for(600, 78, 0), 78);
        assert_eq!(simulation.run_for(60, 500, 0), ARCHIVE_POLICY.stalled_bytes_per_second / MEGABYTE);
    }

    #[test]
    fn last_records_before_an_outage_stops_a_shard_do_not_impose_the_floor() {
        let (mut history, time, policy) = (ProgressHistory::default(), Instant::now(), &OUTAGE_INGEST_POLICY);
        history.compute_limit(policy, time, Lsn(1000), Lsn(40 * MEGABYTE));
        let limit = history.compute_limit(policy, time + policy.rate_window, Lsn(9000), Lsn(200 * MEGABYTE));
        assert_eq!(limit, Some(policy.stalled_bytes_per_second));
    }

    #[test]
    fn stalled_shard_imposes_the_floor_until_it_recovers() {
        let mut simulation = Simulation::new();
        assert_eq!(simulation.run_for(60, 16, 0), INGEST_POLICY.min_bytes_per_second / MEGABYTE);
        simulation.run_for(10, 16, 100);
        assert_eq!(simulation.limit, None);
    }

    #[test]
    fn shard_that_restarts_far_behind_does_not_slow_a_moderate_writer() {
        let mut simulation = Simulation::new();
        simulation.run_for(100, 16, 100);
        simulation.ingested_lsn = Lsn::ZERO;
        assert_eq!(simulation.run_for(60, 16, 100), 16);
        assert_eq!(simulation.limit, None);
    }
}
