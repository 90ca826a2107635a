//! Loads a hot set into a new server's page cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use branchline_compute_shared::{ReadClass, SharedServer};
use branchline_metadata::records::ComputeSpec;
use branchline_node::NodeContext;
use branchline_page_protocol::StartState;
use branchline_postgres_format::DatabaseDirectory;
use branchline_rpc::calls::agent::WarmingProgress;
use branchline_types::{BranchId, Fork, Key, Lsn, RelationFork, RelationId, Result};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::catalog::load_hot_set;
use crate::agent::Agent;
use crate::run_blocking;

/// 256 MB. A test branch rarely needs its parent's working set, and hundreds of them share a host and the page servers.
const MAX_TEST_BRANCH_PAGE_COUNT: usize = 1 << 15;
const MIN_THREAD_COUNT: usize = 4;
const MAX_THREAD_COUNT: usize = 8;
const CHUNK_PAGE_COUNT: usize = 2048;
/// The OIDs of the shared catalogs' directory and of the database `postgres`.
const FIRST_DATABASES: [u32; 2] = [0, 5];
const FIRST_USER_OID: u32 = 16384;
const MAX_PAGES_PER_CATALOG: u32 = 128;

/// How much of the host and the page servers a warming may use. A thread loads about 400 MB/s, from all shards.
#[derive(Clone, Copy)]
pub struct WarmingLimits {
    thread_count: usize,
    max_page_count: usize,
}

impl WarmingLimits {
    pub fn choose(spec: &ComputeSpec, is_standby: bool) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        match (spec.is_test_branch, is_standby) {
            (true, _) => Self { thread_count: 1, max_page_count: MAX_TEST_BRANCH_PAGE_COUNT },
            // The old server still serves the clients, and its throughput matters more.
            (false, true) => Self { thread_count: MIN_THREAD_COUNT, max_page_count: usize::MAX },
            (false, false) => Self {
                thread_count: (core_count / 4).clamp(MIN_THREAD_COUNT, MAX_THREAD_COUNT),
                max_page_count: usize::MAX,
            },
        }
    }
}

/// Its threads end when the shared server is closed.
pub struct Warmer {
    progress: watch::Sender<WarmingProgress>,
    _task: AbortOnDropHandle<()>,
}

impl Warmer {
    pub fn start(
        agent: &Agent,
        branch: BranchId,
        lsn: Lsn,
        state: &StartState,
        server: Arc<SharedServer>,
        limits: WarmingLimits,
    ) -> Self {
        let progress = watch::Sender::new(WarmingProgress::default());
        let (task_progress, context, warmed_pages) =
            (progress.clone(), agent.context.clone(), agent.metrics.warmed_pages.clone());
        let (catalog_server, catalog_keys) =
            (server.clone(), list_catalog_pages(state, server.get_statistics().capacity_pages as usize / 4));
        tokio::task::spawn_blocking(move || {
            catalog_server.create_page_loader(ReadClass::Demand).load_pages(&catalog_keys)
        });
        let task = async move {
            let start_time = Instant::now();
            // A cold cache is slow but correct.
            match warm_cache(&context, branch, lsn, server, limits, &task_progress).await {
                Ok(page_count) => {
                    tracing::info!(page_count, time = ?start_time.elapsed(), "warmed the page cache");
                    warmed_pages.inc_by(page_count as u64);
                }
                Err(error) => tracing::warn!(%error, "the page cache was not warmed"),
            }
            task_progress.send_modify(|progress| progress.is_complete = true);
        };
        Self { progress, _task: AbortOnDropHandle::new(tokio::spawn(task.in_current_span())) }
    }

    pub fn get_progress(&self) -> WarmingProgress {
        *self.progress.borrow()
    }

    pub async fn wait_until_complete(&self) {
        self.progress.subscribe().wait_for(|progress| progress.is_complete).await.expect("self is the sender");
    }
}

/// Returns the pages that a first session is likely to read. It would fetch about 150 of them one at a time, and the
/// hot set arrives too late for that, after two requests to the object store.
fn list_catalog_pages(state: &StartState, max_page_count: usize) -> Vec<Key> {
    let mut keys = Vec::new();
    for listing in state.directories.iter().filter(|listing| FIRST_DATABASES.contains(&listing.directory.database)) {
        let DatabaseDirectory { tablespace, database } = listing.directory;
        for size in listing.forks.iter().filter(|size| size.relation < FIRST_USER_OID && size.fork == Fork::Main) {
            let file =
                RelationFork { relation: RelationId { tablespace, database, number: size.relation }, fork: size.fork };
            keys.extend((0..size.block_count.min(MAX_PAGES_PER_CATALOG)).map(|block| Key::for_page(file, block)));
        }
    }
    keys.sort_by_key(|key| key.block);
    keys.truncate(max_page_count);
    keys
}

async fn warm_cache(
    context: &NodeContext,
    branch: BranchId,
    lsn: Lsn,
    server: Arc<SharedServer>,
    limits: WarmingLimits,
    progress: &watch::Sender<WarmingProgress>,
) -> Result<usize> {
    let mut keys = load_hot_set(context, branch, lsn).await?;
    keys.truncate(limits.max_page_count.min(server.get_statistics().capacity_pages as usize));
    progress.send_modify(|progress| progress.total_page_count = keys.len());
    let (keys, next_chunk_index) = (Arc::new(keys), Arc::new(AtomicUsize::new(0)));
    let loaders = (0..limits.thread_count).map(|_| {
        let (server, keys, next_chunk_index, progress) =
            (server.clone(), keys.clone(), next_chunk_index.clone(), progress.clone());
        run_blocking(move || {
            let mut loader = server.create_page_loader(ReadClass::Bulk);
            while let Some(chunk) = keys.chunks(CHUNK_PAGE_COUNT).nth(next_chunk_index.fetch_add(1, Ordering::Relaxed))
            {
                loader.load_pages(chunk)?;
                progress.send_modify(|progress| progress.loaded_page_count += chunk.len());
            }
            Ok(())
        })
    });
    futures::future::try_join_all(loaders).await?;
    Ok(keys.len())
}
