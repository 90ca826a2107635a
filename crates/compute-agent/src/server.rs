//! One PostgreSQL server with its disposable directory, whether primary or standby.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_metadata::records::DatabaseRecord;
use branchline_types::{BranchId, PAGE_SIZE, Result};
use rustix::process::Signal;
use tokio_util::task::AbortOnDropHandle;

use crate::admin::AdminSessions;
use crate::blocking::run_blocking;
use crate::cache_memory::{Reservation, release_cache};
use crate::dependencies::RequirementTracker;
use crate::directory::ServerDirectory;
use crate::hot_set::{Publication, Warmer};
use crate::huge_pages::HugePages;
use crate::postmaster::Postmaster;
use crate::records::Records;
use crate::routes::RouteTable;
use crate::server_logs::BranchLog;
use crate::settings::{Settings, write_settings};
use crate::unlogged::{Staging, UnloggedFiles, UnloggedSender};
use crate::wal_service::WalService;

const BACKUP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// If the metadata backup may lack `branch`, direct logins wait until the returned task has seen it there.
pub fn hold_direct_logins(
    records: &Records,
    branch: BranchId,
    server: &Arc<SharedServer>,
) -> Result<Option<AbortOnDropHandle<()>>> {
    if records.is_in_backup(branch) {
        return Ok(None);
    }
    server.set_lacks_backup(true)?;
    let (records, server) = (records.clone(), server.clone());
    Ok(Some(AbortOnDropHandle::new(tokio::spawn(async move {
        // It polls, because the answer depends on five tables.
        while !records.is_in_backup(branch) || server.set_lacks_backup(false).is_err() {
            tokio::time::sleep(BACKUP_POLL_INTERVAL).await;
        }
    }))))
}

/// Keeps a server's shard addresses current. Dropping it fails the reads that wait for a page server, and frees the cache.
pub struct SharedServerGuard {
    shared: Arc<SharedServer>,
    cache_reservation: Option<Reservation>,
    _task: AbortOnDropHandle<()>,
    _login_tasks: Vec<AbortOnDropHandle<()>>,
}

impl SharedServerGuard {
    pub fn start(
        table: RouteTable,
        database: &DatabaseRecord,
        local_service: Option<impl Future<Output = ()> + Send + 'static>,
        login_tasks: Vec<AbortOnDropHandle<()>>,
        shared: Arc<SharedServer>,
        cache_reservation: Option<Reservation>,
    ) -> Self {
        let database = database.id;
        let server = shared.clone();
        let task = tokio::spawn(async move {
            if let Some(service) = local_service {
                service.await;
            }
            let mut previous_routes = None;
            loop {
                let routes = table.wait_for_routes(database, previous_routes.as_ref()).await;
                let routes = previous_routes.insert(routes);
                if let Err(error) = server.set_shard_routes(routes.clone()) {
                    tracing::error!(%database, %error, "the server did not accept new shard addresses");
                }
            }
        });
        Self { shared, cache_reservation, _task: AbortOnDropHandle::new(task), _login_tasks: login_tasks }
    }
}

impl Drop for SharedServerGuard {
    fn drop(&mut self) {
        self.shared.close();
        release_cache(self.shared.clone(), self.cache_reservation.take());
    }
}

/// Dropping it ends PostgreSQL and deletes the directory.
pub struct Server {
    /// `HOST:PORT` for clients and gateways.
    pub address: String,
    pub admin: Arc<AdminSessions>,
    pub huge_pages: HugePages,
    pub wal_service: WalService,
    /// The database's settings at the start.
    pub user_settings: Settings,
    /// The database's settings in the configuration file.
    pub reloaded_settings: parking_lot::Mutex<Settings>,
    /// The names of the settings without which the server had to start.
    pub ignored_settings: Vec<String>,
    /// The grant ID of the token that has a login. It is held while that login is created or revoked.
    pub owner_login_lock: tokio::sync::Mutex<Option<u64>>,
    /// Held from the check of a conditional call until its end.
    pub conditional_call_lock: tokio::sync::Mutex<()>,
    pub requirements: RequirementTracker,
    pub warmer: Warmer,
    pub last_publication: parking_lot::Mutex<Publication>,
    pub log: BranchLog,
    pub unlogged: UnloggedSender,
    /// The unlogged relations that were empty at the start. It is unset if they kept their rows.
    pub emptied_relation_count: OnceLock<usize>,
    pub _horizon_holder: AbortOnDropHandle<()>,
    pub _staging: Arc<Staging>,
    pub postmaster: Postmaster,
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
    pub _shared_guard: SharedServerGuard,
}

impl Server {
    /// Does nothing if the configuration file has `settings` already. After an error, the file is unchanged.
    pub fn reload_settings(&self, settings: &Settings) -> Result<()> {
        let mut reloaded_settings = self.reloaded_settings.lock();
        if *reloaded_settings != *settings {
            write_settings(&self.directory, settings)?;
            reloaded_settings.clone_from(settings);
            self.postmaster.send_signal(Signal::HUP);
        }
        Ok(())
    }

    /// Starts the allocation of huge pages if it is due, and returns whether it is in progress.
    pub fn poll_huge_pages(&self, written_wal_bytes: u64) -> bool {
        let statistics = self.shared.get_statistics();
        let accessed_page_count = statistics.hit_count + statistics.miss_count + written_wal_bytes / PAGE_SIZE as u64;
        let used_page_count = accessed_page_count.max(self.warmer.get_progress().total_page_count as u64);
        self.huge_pages.poll_allocation(&self.admin, used_page_count)
    }

    pub async fn count_unlogged_relations(&self) -> Result<usize> {
        let files = UnloggedFiles { shared: self.shared.clone(), directory: self.directory.clone() };
        run_blocking(move || files.count_relations()).await
    }

    /// Every primary that got neither a snapshot nor a swap's copy must call it before its first client.
    pub async fn report_emptied_relations(&self) -> Result<()> {
        let count = self.count_unlogged_relations().await?;
        if *self.emptied_relation_count.get_or_init(|| count) > 0 {
            let message = format!(
                "this start has emptied {count} unlogged relations, because it follows neither a clean stop nor a completed \
                swap of the branch"
            );
            tracing::warn!(name = self.log.name, "{message}");
            self.log.append_line(format!("WARNING:  {message}"));
        }
        Ok(())
    }

    /// Returns once each commit that passed the write fence is durable. It has no timeout.
    pub async fn wait_for_pending_commits(&self) {
        while self.shared.has_pending_commits() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}
