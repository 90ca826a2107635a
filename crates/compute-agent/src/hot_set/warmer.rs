//! Loads a hot set into a new server's page cache, and afterwards maps the used part of that cache.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_compute_shared::{ReadClass, SharedServer};
use branchline_metadata::TableCache;
use branchline_metadata::records::{ComputeSpec, EndpointRecord};
use branchline_node::NodeContext;
use branchline_page_protocol::StartState;
use branchline_postgres_format::DatabaseDirectory;
use branchline_rpc::calls::agent::WarmingProgress;
use branchline_types::{BranchId, Error, Fork, Key, Lsn, RelationFork, RelationId};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::catalog::{HotSet, PublicationId, load_hot_set};
use super::encoding::PageOrder;
use super::streams::{StreamOptions, load_pages};
use super::window::WarmingWindows;
use crate::blocking::run_blocking;
use crate::cache_memory::extend_cache_mapping;
use crate::metrics::Metrics;
use crate::start_queue::BurstDetector;
use crate::stopwatch::Stopwatch;

/// 256 MB. A test branch rarely needs its parent's working set, and hundreds of them share a host and the page servers.
const MAX_TEST_BRANCH_PAGE_COUNT: usize = 1 << 15;
/// 400 MB/s.
const TEST_BRANCH_PAGES_PER_SECOND: u32 = 50_000;
/// 800 MB/s, which takes about one core in all. The old server still serves the clients, so their latency matters more.
const STANDBY_PAGES_PER_SECOND: u32 = 100_000;
/// With local versions a miss costs little, so the copy is not urgent. It would compete for cores and new memory with the
/// start, the new backends and their first reads (journal/first-touch.md).
const MAX_LOCAL_COPY_DELAY: Duration = Duration::from_secs(4);
/// 200 MB/s.
const LOCAL_COPY_PAGES_PER_SECOND: u32 = 25_000;
const LOCAL_COPY_STREAM_COUNT: usize = 2;
/// Between machines, one TCP connection reaches only part of the bandwidth.
const MIN_STREAM_COUNT: usize = 6;
const MAX_STREAM_COUNT: usize = 16;
const CORES_PER_STREAM: usize = 4;
/// The OIDs of the shared catalogs' directory and of the database `postgres`.
const FIRST_DATABASES: [u32; 2] = [0, 5];
/// The first start of a token's branch also removes the credentials of `template1`.
const TEST_BRANCH_DATABASES: [u32; 3] = [0, 1, 5];
const FIRST_USER_OID: u32 = 16384;
const MAX_PAGES_PER_CATALOG: u32 = 128;

/// How much of the host and the page servers a warming may use.
pub struct WarmingLimits {
    streams: StreamOptions,
    max_page_count: usize,
    loads_hot_set: bool,
    start_delay: Duration,
    /// A test branch has it. In a burst it reads its pages on demand, because warming would cost more than its start.
    burst_detector: Option<BurstDetector>,
    /// The catalogs' files that a masking has rewritten.
    pub catalog_file_numbers: std::ops::Range<u32>,
}

impl WarmingLimits {
    pub fn choose(spec: &ComputeSpec, is_standby: bool, burst_detector: BurstDetector) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let (min_stream_count, max_pages_per_second, max_page_count) = match (spec.is_test_branch, is_standby) {
            (true, _) => (1, Some(TEST_BRANCH_PAGES_PER_SECOND), MAX_TEST_BRANCH_PAGE_COUNT),
            (false, true) => (MIN_STREAM_COUNT, Some(STANDBY_PAGES_PER_SECOND), usize::MAX),
            (false, false) => {
                ((core_count / CORES_PER_STREAM).clamp(MIN_STREAM_COUNT, MAX_STREAM_COUNT), None, usize::MAX)
            }
        };
        let class = if spec.is_test_branch || is_standby { ReadClass::Bulk } else { ReadClass::UrgentBulk };
        Self {
            streams: StreamOptions { class, min_stream_count, max_pages_per_second },
            max_page_count,
            loads_hot_set: true,
            start_delay: Duration::ZERO,
            burst_detector: (spec.is_test_branch && !is_standby).then_some(burst_detector),
            catalog_file_numbers: 0..0,
        }
    }

    fn get_max_page_count(&self) -> usize {
        if self.burst_detector.as_ref().is_some_and(BurstDetector::is_burst) { 0 } else { self.max_page_count }
    }

    /// Loads only the catalogs' pages, for a server whose sessions announce their other reads.
    pub fn omit_hot_set(self) -> Self {
        Self { loads_hot_set: false, ..self }
    }

    /// For a server that takes clients at once, and whose misses read local versions.
    pub fn for_local_copy(cache_page_count: u64) -> Self {
        let streams = StreamOptions {
            class: ReadClass::Bulk,
            min_stream_count: LOCAL_COPY_STREAM_COUNT,
            max_pages_per_second: Some(LOCAL_COPY_PAGES_PER_SECOND),
        };
        let max_copy_time = Duration::from_secs(cache_page_count) / LOCAL_COPY_PAGES_PER_SECOND;
        Self {
            streams,
            max_page_count: usize::MAX,
            loads_hot_set: true,
            start_delay: max_copy_time.min(MAX_LOCAL_COPY_DELAY),
            burst_detector: None,
            catalog_file_numbers: 0..0,
        }
    }
}

/// The state that the warmers of one host share.
pub struct WarmingService {
    context: NodeContext,
    endpoints: TableCache<EndpointRecord>,
    windows: Arc<WarmingWindows>,
    warmed_pages: Counter,
    warmed_bytes: Counter,
}

impl WarmingService {
    pub fn new(context: NodeContext, endpoints: TableCache<EndpointRecord>, metrics: &Metrics) -> Self {
        Self {
            windows: Arc::new(WarmingWindows::new(context.issue_node_credential())),
            context,
            endpoints,
            warmed_pages: metrics.warmed_pages.clone(),
            warmed_bytes: metrics.warmed_bytes.clone(),
        }
    }
}

/// Its threads end when the shared server is closed.
pub struct Warmer {
    progress: watch::Sender<WarmingProgress>,
    has_loaded_all_pages: Arc<AtomicBool>,
    loaded_publication: Arc<OnceLock<Option<PublicationId>>>,
    start_time: Instant,
    _task: AbortOnDropHandle<()>,
}

impl Warmer {
    pub fn start(
        service: &WarmingService,
        branch: BranchId,
        lsn: Lsn,
        state: &StartState,
        server: Arc<SharedServer>,
        limits: WarmingLimits,
    ) -> Self {
        let capacity_pages = server.get_statistics().capacity_pages as usize;
        let (catalog_server, catalog_keys) = (
            server.clone(),
            list_catalog_pages(
                state,
                if limits.burst_detector.is_some() { &TEST_BRANCH_DATABASES } else { &FIRST_DATABASES },
                |number| number < FIRST_USER_OID || limits.catalog_file_numbers.contains(&number),
                limits.get_max_page_count().min(capacity_pages / 4),
            ),
        );
        let options = StreamOptions { class: ReadClass::Demand, min_stream_count: 1, max_pages_per_second: None };
        tokio::task::spawn_blocking(move || load_pages(&catalog_server, &catalog_keys, options, None, drop));

        let progress = watch::Sender::new(WarmingProgress::default());
        let task_progress = progress.clone();
        let context = service.context.clone();
        let endpoints = service.endpoints.list_records(&branch.get_database());
        let takes_writes = endpoints.iter().any(|endpoint| endpoint.branch == branch && !endpoint.is_read_only);
        // A restore moves read-only endpoints first.
        let order = if takes_writes { PageOrder::AllTraffic } else { PageOrder::ReadOnlyEndpoints };
        let windows = service.windows.clone();
        let warmed_pages = service.warmed_pages.clone();
        let warmed_bytes = service.warmed_bytes.clone();
        let has_loaded_all_pages = Arc::new(AtomicBool::new(false));
        let task_has_loaded_all_pages = has_loaded_all_pages.clone();
        let loaded_publication = Arc::new(OnceLock::new());
        let task_loaded_publication = loaded_publication.clone();
        let start_time = Instant::now() + limits.start_delay;
        let mapped_server = server.clone();
        let task = async move {
            sleep_until(start_time).await;
            let mut stopwatch = Stopwatch::start();
            let warm_cache = async {
                if !limits.loads_hot_set || limits.get_max_page_count() == 0 {
                    return Ok(0);
                }
                let HotSet { id, pages } = load_hot_set(&context, branch, lsn, order).await?;
                let mut keys: Vec<_> = pages.into_iter().map(|page| page.key).collect();
                let max_page_count = limits.get_max_page_count();
                let is_within_limit = keys.len() <= max_page_count;
                keys.truncate(max_page_count.min(capacity_pages));
                stopwatch.finish_phase("list");
                let page_count = keys.len();
                let progress = task_progress.clone();
                progress.send_modify(|progress| progress.total_page_count = page_count);
                let report_batch = move |count| progress.send_modify(|progress| progress.loaded_page_count += count);
                let received_bytes =
                    run_blocking(move || load_pages(&server, &keys, limits.streams, Some(&windows), report_batch))
                        .await?;
                stopwatch.finish_phase("load");
                task_loaded_publication.get_or_init(|| id);
                task_has_loaded_all_pages.store(is_within_limit, Ordering::Release);
                tracing::info!(page_count, received_bytes, "warmed the page cache:{stopwatch}");
                warmed_pages.inc_by(page_count as u64);
                Ok::<_, Error>(warmed_bytes.inc_by(received_bytes))
            };
            // A cold cache is slow but correct.
            if let Err(error) = warm_cache.await {
                tracing::warn!(%error, "the page cache was not warmed");
            }
            task_progress.send_modify(|progress| progress.is_complete = true);
            extend_cache_mapping(mapped_server).await;
        };
        Self {
            progress,
            has_loaded_all_pages,
            loaded_publication,
            start_time,
            _task: AbortOnDropHandle::new(tokio::spawn(task.in_current_span())),
        }
    }

    /// Returns once `WarmingLimits` allow background work.
    pub async fn wait_for_start(&self) {
        sleep_until(self.start_time).await;
    }

    pub fn get_progress(&self) -> WarmingProgress {
        *self.progress.borrow()
    }

    /// False during the warming, and after one that failed or that `WarmingLimits` cut short.
    pub fn has_loaded_all_pages(&self) -> bool {
        self.has_loaded_all_pages.load(Ordering::Acquire)
    }

    /// The future also completes if the warmer is dropped.
    pub fn wait_until_complete(&self) -> impl Future<Output = ()> + use<> {
        let mut progress = self.progress.subscribe();
        async move { drop(progress.wait_for(|progress| progress.is_complete).await) }
    }

    /// Like `wait_until_complete`. The result is `None` if the warming found no hot set or failed.
    pub fn wait_for_loaded_publication(&self) -> impl Future<Output = Option<PublicationId>> + use<> {
        let (completion, loaded_publication) = (self.wait_until_complete(), self.loaded_publication.clone());
        async move {
            completion.await;
            loaded_publication.get().copied().flatten()
        }
    }
}

/// Returns the pages that a first session is likely to read. It would fetch about 150 of them one at a time, and the
/// hot set arrives too late for that, after two requests to the object store.
fn list_catalog_pages(
    state: &StartState,
    databases: &[u32],
    is_catalog: impl Fn(u32) -> bool,
    max_page_count: usize,
) -> Vec<Key> {
    let mut keys = Vec::new();
    for listing in state.directories.iter().filter(|listing| databases.contains(&listing.directory.database)) {
        let DatabaseDirectory { tablespace, database } = listing.directory;
        for size in listing.forks.iter().filter(|size| is_catalog(size.relation) && size.fork == Fork::Main) {
            let file =
                RelationFork { relation: RelationId { tablespace, database, number: size.relation }, fork: size.fork };
            keys.extend((0..size.block_count.min(MAX_PAGES_PER_CATALOG)).map(|block| Key::for_page(file, block)));
        }
    }
    keys.sort_by_key(|key| key.block);
    keys.truncate(max_page_count);
    keys
}
