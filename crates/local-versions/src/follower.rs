//! Feeds the local versions with the branch's log, and with the images of pages that become hot.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_cluster_client::blocking::run_blocking;
use branchline_log::{RecordBatch, Subscription};
use branchline_page_protocol::{MAX_BATCH_PAGES, ReadRequest};
use branchline_page_server::{PartialStore, PartialWriter, Seeding};
use branchline_types::{BranchId, Error, ErrorKind, Key, Result, ShardFilter};
use futures::FutureExt;
use tokio::sync::{SetOnce, mpsc, watch};
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

use crate::cleanup::{Limits, RETENTION, run_cleanup};
use crate::deletion::VersionDirectory;
use crate::remote::RemoteReader;
use crate::store::{Progress, VersionStore};
use crate::{HotSetSource, VersionHost};

/// Images are read at the LSN that ingest has reached, so a seeding suspends ingest. It ends after this time if WAL waits.
pub const MAX_SEEDING_TIME: Duration = Duration::from_millis(500);
const SEED_READ_TIMEOUT: Duration = Duration::from_secs(3);
const HOT_SET_POLL_INTERVAL: Duration = Duration::from_secs(2);
const EVICTION_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// It never returns. A store that fails is replaced by an empty one.
pub async fn maintain_versions(host: Arc<VersionHost>, branch: BranchId, progress: watch::Sender<Progress>) {
    loop {
        let Err(error) = run_store(&host, branch, &progress).await;
        tracing::warn!(%error, "discarding the local versions");
        progress.send_replace(Progress { hot_keys: Some(Arc::default()), ..Progress::default() });
        sleep(RETRY_DELAY).await;
    }
}

async fn run_store(host: &VersionHost, branch: BranchId, progress: &watch::Sender<Progress>) -> Result<Infallible> {
    let cluster = &host.cluster;
    let incarnation = cluster.log.get_incarnation(branch);
    let lsn = cluster.wait_for_committed_lsn(branch).await;
    let state = cluster.fetch_start_state(branch, lsn).await?;
    let get_limits = || Limits::from_cache_bytes(cluster.records.get_cache_bytes(branch).unwrap_or(0));
    let Limits { memory_mb, page_count, .. } = get_limits();
    let directory = VersionDirectory::create(&host.parent_directory)?;
    let (pages, writer) = PartialStore::create(&directory.path, (branch, lsn), &state, memory_mb, page_count).await?;
    drop(state);
    let subscription = cluster.log.subscribe_records(branch, lsn, ShardFilter::ALL);
    if subscription.get_incarnation() != incarnation {
        return Err(Error::unavailable(format!("a forced recovery changed the log before ingest started at {lsn}")));
    }
    let store = Arc::new(VersionStore { pages, incarnation, damage: SetOnce::new(), _directory: directory });
    progress.send_modify(|progress| (progress.store, progress.ingested_lsn) = (Some(store.clone()), lsn));
    let credential = cluster.routes.require_generation(cluster.context.issue_node_credential(), branch.get_database());
    let follower = Follower {
        branch,
        progress,
        subscription,
        remote: Arc::new(RemoteReader::new(cluster.routes.clone(), credential)),
        missing_keys: Vec::new(),
        next_seeding_time: Instant::now(),
    };
    let (hot_set_sender, hot_sets) = mpsc::channel(1);
    tokio::select! {
        result = follower.follow_branch(writer, hot_sets, get_limits) => result,
        result = run_cleanup(&store.pages, get_limits, || progress.borrow().ingested_lsn) => result,
        never = poll_hot_sets(&*host.hot_sets, branch, hot_set_sender) => match never {},
        error = store.damage.wait() => Err(error.clone()),
    }
}

/// Sends the current hot set, and then each new one.
async fn poll_hot_sets(source: &dyn HotSetSource, branch: BranchId, sender: mpsc::Sender<Vec<Key>>) -> Infallible {
    let mut sent_publication = None;
    loop {
        if let Ok(permit) = sender.reserve().await
            && let Ok(publication) = source.find_latest_publication(branch).await
            && sent_publication != Some(publication)
            && let Ok(keys) = source.load_latest_keys(branch).await
        {
            sent_publication = Some(publication);
            permit.send(keys);
        }
        sleep(HOT_SET_POLL_INTERVAL).await;
    }
}

struct Follower<'a> {
    branch: BranchId,
    progress: &'a watch::Sender<Progress>,
    subscription: Subscription<RecordBatch>,
    remote: Arc<RemoteReader>,
    /// The hot pages that need an image, in descending order.
    missing_keys: Vec<Key>,
    next_seeding_time: Instant,
}

impl Follower<'_> {
    async fn follow_branch(
        mut self,
        mut writer: PartialWriter,
        mut hot_sets: mpsc::Receiver<Vec<Key>>,
        get_limits: impl Fn() -> Limits,
    ) -> Result<Infallible> {
        let mut incomplete_hot_set = None;
        let mut evictions = interval(EVICTION_INTERVAL);
        loop {
            let batch = tokio::select! {
                batch = self.subscription.receive_batch() => Some(batch?),
                Some(keys) = hot_sets.recv(), if incomplete_hot_set.is_none() => {
                    self.missing_keys = writer.replace_hot_set(&keys);
                    incomplete_hot_set = Some(keys);
                    None
                }
                () = sleep_until(self.next_seeding_time), if !self.missing_keys.is_empty() => {
                    self.next_seeding_time = Instant::now() + RETRY_DELAY;
                    let Some(seeding) = writer.begin_seeding() else { continue };
                    self.seed_pages(seeding).await?
                }
                _ = evictions.tick() => {
                    writer.remove_cold_pages(RETENTION, get_limits().page_count);
                    None
                }
            };
            if let Some(batch) = batch {
                writer = writer.ingest_batch(batch).await?;
                self.progress.send_if_modified(|progress| {
                    progress.ingested_lsn = writer.get_last_lsn();
                    false
                });
            }
            if let Some(keys) = incomplete_hot_set.take_if(|_| self.missing_keys.is_empty()) {
                self.missing_keys.shrink_to_fit();
                self.progress.send_modify(|progress| progress.hot_keys = Some(Arc::new(keys)));
            }
        }
    }

    /// Returns the WAL that ended the seeding. It has one batch in flight, which bounds the queues that it adds to the
    /// page servers' links.
    async fn seed_pages(&mut self, mut seeding: Seeding<'_>) -> Result<Option<RecordBatch>> {
        let start_time = Instant::now();
        let branch = self.branch;
        let lsn = seeding.get_lsn();
        let mut waiting_batch = None;
        // Ingest is several times faster than a primary, so it catches up in this time.
        let mut delay = MAX_SEEDING_TIME / 2;
        while waiting_batch.is_none() && !self.missing_keys.is_empty() {
            let keys: Vec<_> = self.missing_keys.iter().rev().take(MAX_BATCH_PAGES).copied().collect();
            let request = ReadRequest {
                branch,
                lsn,
                not_modified_since: lsn,
                keys,
                is_compressed: true,
                is_background: true,
                has_low_priority: true,
            };
            let remote = self.remote.clone();
            let key_count = request.keys.len();
            let images = match timeout(SEED_READ_TIMEOUT, run_blocking(move || remote.read_pages(&request))).await {
                Ok(Ok((images, _))) => images,
                // A page without a local image is read from its page server, and the next hot set requests it again.
                Ok(Err(error)) if error.kind == ErrorKind::Corruption => {
                    tracing::warn!(%error, key_count, "skipping a batch of hot pages");
                    self.missing_keys.truncate(self.missing_keys.len() - key_count);
                    Vec::new()
                }
                _ => {
                    delay = RETRY_DELAY;
                    break;
                }
            };
            for image in images {
                let key = self.missing_keys.pop().expect("the request had one key for each image");
                seeding.add_page(key, image.as_ref().map(|(version, page)| (*version, &**page))).await?;
            }
            if start_time.elapsed() > MAX_SEEDING_TIME {
                waiting_batch = self.subscription.receive_batch().now_or_never();
            }
        }
        seeding.commit_pages().await?;
        self.next_seeding_time = Instant::now() + delay;
        waiting_batch.transpose()
    }
}
