//! The page server turns each branch's log into page versions, and serves pages and start states at any retained LSN.
//!
//! - A read returns the state after a whole number of committed WAL records, and waits for the ones that it needs.
//! - A record that cannot be applied stops only its own branch. Readers that need it receive the error.
//! - Memory and disk are caches. A server that loses a shard can no longer publish or delete its layers.
//!
//! For example, a compute logs a heap insert and later evicts the page. `attachment` has opened the shard that etcd
//! assigns to this node, and `ingest` receives the record from the log and stores it as a delta of the page.
//! `serve` receives the compute's read, waits until the branch has reached the record, and lets the page store apply the
//! page's deltas with the redo functions that `keys` selects.

mod attachment;
mod blocking;
mod control;
mod history;
mod ingest;
mod keys;
mod maintenance;
mod manifest_versions;
mod metrics;
mod partial;
mod preload;
mod registry;
mod repair;
mod replicas;
mod scrub;
mod secondary;
mod serve;
mod shard;
mod state;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use branchline_log::LogClient;
use branchline_metadata::records::{BranchRecord, EndpointRecord, HorizonRecord, ReaderPinRecord, ShardMapRecord};
use branchline_metadata::{TableCache, retry_while_unavailable};
use branchline_node::{Listeners, NodeContext};
use branchline_page_store::PageStore;
pub use branchline_page_store::{Config, lower_thread_priority};
use branchline_types::{BranchId, Result};
use tokio::sync::Semaphore;

use crate::attachment::Attachments;
use crate::metrics::Metrics;
pub use crate::partial::{PartialStore, PartialWriter, Seeding};
pub use crate::verification::find_damaged_branches;

/// What all shards of a node share.
struct Node {
    context: NodeContext,
    store: PageStore,
    log: LogClient,
    branches: TableCache<BranchRecord>,
    endpoints: TableCache<EndpointRecord>,
    shard_maps: TableCache<ShardMapRecord>,
    horizons: TableCache<HorizonRecord>,
    reader_pins: TableCache<ReaderPinRecord>,
    replicas: replicas::Replicas,
    manifest_versions: manifest_versions::ManifestVersions,
    background_read_permits: Semaphore,
    threads: serve::ConnectionThreads,
    metrics: Metrics,
    scrub_period: Duration,
    /// Held during each step of the scrub and its pause.
    scrub_lock: tokio::sync::Mutex<()>,
    /// After a failure, hundreds of shards attach at once, and their listings would delay the reads of starting servers.
    orphan_scan_lock: tokio::sync::Mutex<()>,
}

fn is_test_branch(endpoints: &TableCache<EndpointRecord>, branch: BranchId) -> bool {
    endpoints.list_records(&branch.get_database()).iter().all(|endpoint| endpoint.branch != branch)
}

impl Node {
    fn has_writer(&self, branch: BranchId) -> bool {
        self.log.get_logs().get_record(&branch).is_some_and(|log| log.get_open_epoch().is_some())
    }

    /// Asks etcd, because a purge makes operations fail before the caches show it.
    async fn is_branch_purged(&self, branch: BranchId) -> bool {
        matches!(self.context.metadata.get_record::<BranchRecord>(&branch).await, Ok(None))
    }
}

/// Returns only on failure.
pub async fn run_service(context: NodeContext, listeners: Listeners, config: Config) -> Result<()> {
    let threads = serve::ConnectionThreads::new(config.memory_cache_mb)?;
    let scrub_period = Duration::from_secs(config.scrub_period_seconds.get().into());
    let store = PageStore::open(config, &context.data_directory.join("cache"), context.objects.clone())?;
    let claim = context.claim_name().await?;
    let unfenced_maps = retry_while_unavailable(|| attachment::take_new_generations(&context)).await?;
    store.register_metrics(&mut context.metrics.lock());
    let metrics = Metrics::register_metrics(&mut context.metrics.lock());
    let metadata = &context.metadata;
    let (log, branches, endpoints, shard_maps, horizons, reader_pins) = tokio::try_join!(
        LogClient::start(&context),
        metadata.watch_table(),
        metadata.watch_table(),
        metadata.watch_table(),
        metadata.watch_table(),
        metadata.watch_table()
    )?;
    let endpoint_cache = TableCache::clone(&endpoints);
    log.deprioritize_test_branches(move |branch| is_test_branch(&endpoint_cache, branch));
    let node = Arc::new(Node {
        context: context.clone(),
        store,
        log,
        branches,
        endpoints,
        shard_maps,
        horizons,
        reader_pins,
        replicas: Default::default(),
        manifest_versions: Default::default(),
        background_read_permits: Semaphore::new(serve::MAX_DEFERRED_BACKGROUND_READS),
        threads,
        metrics,
        scrub_period,
        scrub_lock: Default::default(),
        orphan_scan_lock: Default::default(),
    });
    let attachments = Arc::new(Attachments::new(node.clone()));
    tokio::select! {
        result = attachments.follow_metadata(&claim, unfenced_maps) => result,
        never = context.health.monitor_log_servers(|| node.log.probe_replicas()) => match never {},
        never = secondary::follow_secondary_shards(node.clone()) => match never {},
        result = serve::accept_connections(attachments.clone(), listeners.data) => result,
        result = context.serve_claimed_control(&claim, listeners.control, control::build_routes(attachments.clone())) => result,
    }
}
