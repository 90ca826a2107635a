//! The users of the simulated cluster. They run in process 0, whose clock is the true time.

mod branches;
mod final_checks;
mod interrupted_deletions;
pub mod pages;
mod storage_faults;

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use branchline_controller::api::{CreateDatabase, ErrorBody, IDEMPOTENCY_KEY_HEADER, UpdateDatabase};
use branchline_metadata::records::{BranchRecord, DatabaseNameRecord, NodeRecord, NodeRole};
use branchline_types::{DatabaseId, Error, Result};
use futures::FutureExt;
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::branches::Creation;
pub use self::storage_faults::StorageFault;
use crate::cluster::{Cluster, NODES, SECRET, choose_value, get_control_address, list_hosts};
use crate::oracle::RETENTION_SECONDS;

const DATABASE_NAME: &str = "simulated";
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_SHARD_COUNT: u32 = 4;

#[derive(Debug, Default)]
pub struct Counts {
    pub reads: Cell<usize>,
    pub cleanups: Cell<usize>,
}

pub struct Clients {
    cluster: Arc<Cluster>,
    http: reqwest::Client,
    creations: RefCell<Vec<Creation>>,
    /// The branches whose deletion was acknowledged, and that no one has tried to undelete since.
    deleted_names: RefCell<Vec<String>>,
    counts: Counts,
    /// Set while a fault makes objects look lost, so that a read may report corruption.
    are_objects_hidden: Cell<bool>,
}

/// Repeats `operation` until `deadline`, after pauses of up to `max_pause_millis`.
async fn repeat_until(deadline: Instant, max_pause_millis: u64, operation: impl AsyncFn()) {
    loop {
        sleep(Duration::from_millis(rand::random_range(0..max_pause_millis))).await;
        if Instant::now() >= deadline {
            return;
        }
        operation().await;
    }
}

impl Clients {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().expect("static client settings");
        let (creations, deleted_names, counts) = Default::default();
        Self { cluster, http, creations, deleted_names, counts, are_objects_hidden: Cell::new(false) }
    }

    /// Like the command line, it repeats a request whose outcome is unknown, on any controller.
    async fn send_request(&self, method: Method, path: &str, body: &impl Serialize) -> Result<()> {
        let key = rand::random::<u64>().to_string();
        let mut attempt_count = 1;
        loop {
            let address = get_control_address(choose_value(&list_hosts(NodeRole::Controller)));
            let request = self.http.request(method.clone(), format!("http://{address}/v1/databases{path}"));
            let request = request.bearer_auth(SECRET).header(IDEMPOTENCY_KEY_HEADER, &key).json(body);
            let exchange = async {
                let response = request.timeout(ATTEMPT_TIMEOUT).send().await?;
                match response.status().is_success() {
                    true => Ok(Ok(())),
                    false => response.json::<ErrorBody>().await.map(|body| Err(body.error)),
                }
            };
            let result = exchange.await.map_err(Error::unavailable).flatten();
            let body = serde_json::to_string(body).expect("requests serialize as JSON");
            tracing::info!(%method, path, body, address, ?result, "API request");
            match result {
                Err(error) if error.is_retryable() && attempt_count < ATTEMPT_COUNT => sleep(RETRY_DELAY).await,
                result => return result,
            }
            attempt_count += 1;
        }
    }

    async fn send_database_request(&self, method: Method, path: &str, body: &impl Serialize) -> Result<()> {
        self.send_request(method, &format!("/{DATABASE_NAME}{path}"), body).await
    }

    fn choose_live_branch(&self) -> BranchRecord {
        self.cluster.oracle.lock().list_live_branches().choose(&mut rand::rng()).expect("main is live").clone()
    }

    pub async fn create_database(&self) -> Result<DatabaseId> {
        let metadata = &self.cluster.metadata;
        while metadata.list_records::<NodeRecord>(&()).await?.len() < NODES.len() {
            sleep(RETRY_DELAY).await;
        }
        // The controllers' caches and probes follow the registrations.
        sleep(Duration::from_secs(1)).await;
        let options = CreateDatabase {
            name: DATABASE_NAME.into(),
            retention_seconds: Some(rand::random_range(RETENTION_SECONDS)),
            shard_count: Some(rand::random_range(1..=2)),
            stripe_blocks: Some(1),
            ..CreateDatabase::default()
        };
        self.send_request(Method::POST, "", &options).await?;
        Ok(metadata.get_required::<DatabaseNameRecord>(&options.name).await?.id)
    }

    async fn collect_garbage(&self) -> Result<()> {
        let result = self.send_database_request(Method::POST, "/gc", &()).await;
        result.inspect(|()| self.counts.cleanups.update(|count| count + 1))
    }

    async fn update_database(&self) {
        let changes = match rand::random_bool(0.7) {
            true => UpdateDatabase {
                retention_seconds: Some(rand::random_range(RETENTION_SECONDS)),
                discard_history: true,
                ..Default::default()
            },
            false => {
                UpdateDatabase { shard_count: Some(rand::random_range(2..=MAX_SHARD_COUNT)), ..Default::default() }
            }
        };
        self.send_database_request(Method::PATCH, "", &changes).await.ok();
    }

    pub async fn run_workload(&self, max_cleanup_pause_millis: u64, deadline: Instant) {
        let tasks = [
            repeat_until(deadline, 2000, async || self.create_branch().await).boxed_local(),
            repeat_until(deadline, 2000, async || self.create_branch().await).boxed_local(),
            repeat_until(deadline, 3000, async || self.delete_or_undelete_branch().await).boxed_local(),
            repeat_until(deadline, 3000, async || self.start_compute(self.choose_live_branch().id).await).boxed_local(),
            repeat_until(deadline, 15_000, async || self.update_database().await).boxed_local(),
            repeat_until(deadline, max_cleanup_pause_millis, async || drop(self.collect_garbage().await)).boxed_local(),
            repeat_until(deadline, 400, async || self.read_retained_pages().await).boxed_local(),
            repeat_until(deadline, 5000, async || self.read_pinned_pages().await).boxed_local(),
        ];
        futures::future::join_all(tasks).await;
    }
}
