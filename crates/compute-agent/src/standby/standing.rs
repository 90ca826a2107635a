//! Keeps a standing standby warm and current, for as long as it is assigned.
//!
//! It only reads the committed log, and the primary waits for nothing that it does. Whenever it cannot simply continue,
//! it starts again at the log's head, and loads its cache from the host's local versions.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_local_versions::LocalVersions;
use branchline_page_protocol::MAX_BATCH_PAGES;
use branchline_rpc::calls::agent::GetCommittedLsn;
use branchline_types::{Error, Key, Result};
use futures::FutureExt;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::maintenance::{Restarts, advance_reader_pin, leave_first_page};
use super::server::{LagMarker, Standby};
use crate::blocking::run_blocking;
use crate::server_factory::{ServerFactory, ServerSpec, StandbyKind};
use crate::status::StatusPublisher;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A standby or its versions count as current with up to this lag. A failover waits about as long for the lease.
const MAX_READY_LAG: Duration = Duration::from_secs(3);

pub struct StandingStandby<'a> {
    pub factory: &'a ServerFactory,
    pub spec: &'a ServerSpec,
    pub versions: &'a Arc<LocalVersions>,
    pub status: &'a StatusPublisher,
}

impl StandingStandby<'_> {
    /// Keeps the running server in `slot`, from which a failover takes it after cancelling this call.
    pub async fn maintain_server(&self, slot: &mut Option<Standby>) -> Infallible {
        let Self { factory, spec, status, .. } = *self;
        // The hot set then crosses the network only once.
        self.versions.progress.clone().wait_for(|progress| progress.hot_keys.is_some()).await.map(drop).ok();
        let mut restarts = Restarts::new(factory, spec, StandbyKind::Standing, status);
        loop {
            let cache_bytes = factory.cluster.records.get_cache_bytes(spec.branch);
            let standby = restarts.start_server(slot).await;
            status.set_state(standby.build_state(false));
            let Err(reason) = tokio::select! {
                result = self.follow_primary(standby, cache_bytes) => result,
                (never, ()) = futures::future::join(
                    advance_reader_pin(&factory.cluster.records.metadata, spec, standby),
                    leave_first_page(&factory.cluster, spec.branch, standby),
                ) => match never {},
            };
            restarts.stop_server(slot, reason).await;
        }
    }

    /// Returns the reason for a restart. `cache_bytes` is the size that `standby` started with.
    async fn follow_primary(&self, standby: &Standby, cache_bytes: Option<u64>) -> Result<Infallible> {
        let cluster = &self.factory.cluster;
        let branch = self.spec.branch;
        let refresh = refresh_cache(self.versions.clone(), standby.server.shared.clone());
        let warming = standby.server.warmer.wait_until_complete();
        let _refresh_task = AbortOnDropHandle::new(tokio::spawn(warming.then(|()| refresh)));
        let mut version_lag = LagMarker::new(standby.start_lsn);
        // A restart on the primary's host is slower than a failover, but can keep those settings.
        let has_all_settings = crate::ignored_settings::list_missing_settings(&standby.server)?.is_empty();
        loop {
            let replay_lsn = standby.feed.get_progress().replay_lsn;
            // Page servers then read at this LSN, instead of at each page's last write, which cleanup may have passed.
            standby.server.shared.set_committed_lsn(replay_lsn);
            let progress = self.versions.progress.borrow().clone();
            if let Ok(head_lsn) = cluster.call_primary(branch, &GetCommittedLsn { branch }).await {
                standby.observe_head(head_lsn);
                version_lag.observe_head(progress.ingested_lsn, head_lsn);
            }
            self.check_server(standby, cache_bytes)?;
            let is_warm = standby.warming_time.get().is_some() && !standby.server.poll_huge_pages(0);
            let is_current =
                standby.has_left_first_page() && standby.lag_marker.lock().get_lag(replay_lsn) < MAX_READY_LAG;
            let hot_keys = progress.hot_keys.filter(|_| version_lag.get_lag(progress.ingested_lsn) < MAX_READY_LAG);
            let is_ready = is_warm && is_current && has_all_settings;
            self.status.update_cache(|cache| cache.hot_page_count = hot_keys.map_or(0, |keys| keys.len() as u64));
            self.status.set_state(standby.build_state(is_ready));
            if let Ok(error) = timeout(CHECK_INTERVAL, standby.wait_for_failure()).await {
                return Err(error);
            }
        }
    }

    fn check_server(&self, standby: &Standby, cache_bytes: Option<u64>) -> Result<()> {
        let database = self.factory.cluster.records.databases.get_record(&self.spec.branch.get_database());
        let has_old_configuration = standby.feed.get_progress().has_new_configuration
            || database.is_some_and(|database| database.settings != standby.server.user_settings)
            || self.factory.cluster.records.get_cache_bytes(self.spec.branch) != cache_bytes;
        Err(Error::unavailable(if has_old_configuration {
            "the settings have changed"
        } else if standby.has_fallen_behind() {
            "replay has fallen behind"
        } else if standby.server.postmaster.is_stopped() {
            "the postmaster was stopped by a signal"
        } else {
            return Ok(());
        }))
    }
}

/// Adds the pages of each new hot set to the cache, because replay never touches those that are only read.
async fn refresh_cache(versions: Arc<LocalVersions>, server: Arc<SharedServer>) {
    let mut progress = versions.progress.clone();
    progress.mark_changed();
    while progress.changed().await.is_ok() {
        let hot_keys = progress.borrow_and_update().hot_keys.clone().unwrap_or_default();
        // By then the server's read LSN has passed the new pages' images.
        sleep(2 * CHECK_INTERVAL).await;
        // The hottest pages come last, so that the others do not displace them.
        for keys in hot_keys.chunks(MAX_BATCH_PAGES).rev() {
            if let Err(error) = cache_local_pages(&versions, server.clone(), keys.to_vec()).await {
                tracing::debug!(%error, "the standby's cache lacks part of a hot set");
                break;
            }
        }
    }
}

async fn cache_local_pages(versions: &LocalVersions, server: Arc<SharedServer>, keys: Vec<Key>) -> Result<()> {
    let snapshot = versions.open_snapshot(server.get_committed_lsn()).await;
    let snapshot = snapshot.ok_or_else(|| Error::unavailable("the local versions are behind replay"))?;
    run_blocking(move || {
        let read_pages = |keys: &[Key]| tokio::runtime::Handle::current().block_on(snapshot.read_pages(keys));
        server.cache_pages_from(&keys, snapshot.lsn, read_pages)
    })
    .await
}
