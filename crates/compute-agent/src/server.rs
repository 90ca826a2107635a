//! One PostgreSQL server with its disposable directory, whether primary or standby.

use std::sync::Arc;

use branchline_compute_shared::{ServerConfig, SharedServer, list_logged_forks};
use branchline_metadata::records::{DatabaseRecord, get_default_cache_bytes};
use branchline_page_protocol::StartState;
use branchline_postgres_format::SparseFile;
use branchline_runtime::PostgresInstallation;
use branchline_session_protocol::{SESSION_KEY_VARIABLE, SessionKey};
use branchline_shim_launcher::{CacheSizes, configure_command, split_cache_bytes};
use branchline_types::{Error, Lsn, Result};
use branchline_wire::Scope;
use tokio_util::task::AbortOnDropHandle;

use crate::admin::AdminSessions;
use crate::agent::Agent;
use crate::cache_memory::{Reservation, release_cache};
use crate::compute::Compute;
use crate::credentials::CLEARED_SETTINGS;
use crate::directory::ServerDirectory;
use crate::hot_set::{Warmer, WarmingLimits};
use crate::huge_pages::HugePages;
use crate::ignored_settings::{IgnoredSettings, list_user_assignments};
use crate::isolation::UserAllocator;
use crate::local_versions::LocalPageService;
use crate::postmaster::{DATA_DIRECTORY_ALIAS, Postmaster};
use crate::routes::RouteTable;
use crate::server_logs::BranchLog;
use crate::settings::Settings;
use crate::trial_server::TrialServer;
use crate::unlogged::{Staging, UnloggedFiles, UnloggedSender};
use crate::wal_service::WalService;
use crate::wal_setup::WalSetup;
use crate::{run_blocking, settings};

/// The shared memory and the directory, before PostgreSQL runs.
pub struct PreparedServer {
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
    read_lsn: Lsn,
    warmer: Warmer,
    wal_setup: WalSetup,
    database: DatabaseRecord,
    installation: PostgresInstallation,
    ignored_settings: IgnoredSettings,
    shared_buffer_bytes: u64,
    is_token_branch: bool,
    log: BranchLog,
    shared_guard: SharedServerGuard,
}

/// Keeps a server's shard addresses current. Dropping it fails the reads that wait for a page server, and frees the cache.
struct SharedServerGuard {
    shared: Arc<SharedServer>,
    cache_reservation: Option<Reservation>,
    _task: AbortOnDropHandle<()>,
}

impl SharedServerGuard {
    fn start(
        table: RouteTable,
        database: &DatabaseRecord,
        local_service: Option<impl Future<Output = ()> + Send + 'static>,
        shared: Arc<SharedServer>,
        cache_reservation: Option<Reservation>,
    ) -> Self {
        let (database, server) = (database.id, shared.clone());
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
        Self { shared, cache_reservation, _task: AbortOnDropHandle::new(task) }
    }
}

impl Drop for SharedServerGuard {
    fn drop(&mut self) {
        self.shared.close();
        release_cache(self.shared.clone(), self.cache_reservation.take());
    }
}

impl PreparedServer {
    /// `start_files` are the control file and the WAL to start from. No page is read at an LSN below `read_lsn`.
    /// The WAL from `state_lsn` up to there is the agent's own.
    pub async fn create(
        agent: &Agent,
        compute: &Compute,
        mut state: StartState,
        start_files: Vec<SparseFile>,
        state_lsn: Lsn,
        read_lsn: Lsn,
    ) -> Result<Self> {
        let branch = compute.branch;
        let database = agent.databases.wait_until(|cache| cache.get_record(&branch.get_database())).await.value.clone();
        let branch_record = agent.branches.wait_until(|cache| cache.get_record(&branch)).await;
        let installation = match &compute.spec.postgres_directory {
            Some(path) => agent.open_installation(path).await?,
            None => agent.default_installation.clone(),
        };
        let (metadata, is_standby) = (&agent.context.metadata, compute.is_standby());
        let wal_setup =
            WalSetup::prepare(metadata, branch, &database.settings, &mut state.cluster, read_lsn, is_standby).await?;
        let routes = agent.routes.wait_for_routes(database.id, None).await;
        let default_cache_bytes = get_default_cache_bytes(&database, compute.spec.is_test_branch);
        let CacheSizes { shared_buffer_bytes, page_cache_bytes } =
            split_cache_bytes(branch_record.cache_bytes.unwrap_or(default_cache_bytes));
        let reservation =
            if compute.spec.is_test_branch { None } else { agent.cache_memory.reserve_bytes(branch, page_cache_bytes) };
        let config = ServerConfig {
            branch,
            credential: agent.context.issue_credential(Scope::Branch(branch)),
            routes,
            start_lsn: read_lsn,
            segment_size: state.cluster.control.segment_size,
            page_cache_bytes,
            is_cache_in_memory: reservation.is_some(),
            logged_forks: list_logged_forks(&state),
        };
        let directory = Arc::new(
            agent.create_server_directory()?.assign_user(agent.users.as_ref().map(UserAllocator::allocate_user_id)),
        );
        let shared = Arc::new(SharedServer::create(&directory.get_shared_path(), config)?);
        if branch_record.allows_outbound {
            shared.allow_outbound()?;
        }
        let mut local_service = None;
        if !compute.spec.is_test_branch
            && let Some(snapshot) = agent.local_versions.find_snapshot(&branch_record, state_lsn).await
        {
            let service = LocalPageService::bind(agent, &shared, snapshot, read_lsn).await;
            local_service = service.inspect_err(|error| tracing::warn!(%error, "the local versions are not used")).ok();
        }
        let limits = WarmingLimits::choose(&compute.spec, compute.is_standby(), agent.start_queue.is_burst());
        let warmer = Warmer::start(agent, branch, read_lsn, &state, shared.clone(), limits);
        let local_service = local_service.map(|service| service.serve_until(warmer.wait_until_complete()));
        let shared_guard =
            SharedServerGuard::start(agent.routes.clone(), &database, local_service, shared.clone(), reservation);
        let (new_directory, server, user_settings) = (directory.clone(), shared.clone(), database.settings.clone());
        let ignored_settings = compute.ignored_settings.clone();
        let ignored_settings = run_blocking(move || {
            new_directory.write_start_files(&state.cluster, &start_files)?;
            server.create_placeholders(&new_directory.get_data_path(), &state)?;
            settings::write_configuration(&new_directory, &user_settings)?;
            ignored_settings.remove_assignments(&new_directory)?;
            Ok(ignored_settings)
        })
        .await?;
        let log = agent.server_logs.open_log(branch, format!("{}/{}", database.name, branch_record.name));
        let is_token_branch = branch_record.owner.is_some();
        Ok(Self {
            shared,
            directory,
            read_lsn,
            warmer,
            wal_setup,
            database,
            installation,
            ignored_settings,
            shared_buffer_bytes,
            is_token_branch,
            log,
            shared_guard,
        })
    }

    pub fn get_unlogged_files(&self) -> UnloggedFiles {
        UnloggedFiles { shared: self.shared.clone(), directory: self.directory.clone() }
    }

    /// Returns once PostgreSQL accepts connections. Users cannot override `extra_settings`.
    pub async fn start_postgres(self, agent: &Agent, extra_settings: &[(&str, &str)]) -> Result<Server> {
        let unlogged_files = self.get_unlogged_files();
        let Self {
            shared,
            directory,
            read_lsn,
            warmer,
            wal_setup,
            database,
            installation,
            ignored_settings,
            shared_guard,
            ..
        } = self;
        let port_reservation = agent.ports.reserve_port()?;
        let port = port_reservation.port;
        let shared_buffer_bytes = self.shared_buffer_bytes;
        let mut command = installation.build_command("postgres");
        directory.set_command_user(&mut command);
        command.args(["-D", DATA_DIRECTORY_ALIAS]);
        let session_key = SessionKey::derive_for_branch(&agent.context.cluster_secret, shared.get_routing()?.branch);
        command.env(SESSION_KEY_VARIABLE, session_key.format_hex());
        let tls_settings = if agent.context.tls.is_some() { crate::tls::create_certificate(&directory)? } else { &[] };
        let cleared_settings = if self.is_token_branch { CLEARED_SETTINGS } else { &[] };
        let extra_settings = &[cleared_settings, extra_settings, &wal_setup.list_settings(), tls_settings].concat();
        settings::add_managed_settings(&mut command, agent.listen_address, port, shared_buffer_bytes, extra_settings);
        let wal_service = wal_setup.start_service(&agent.log, &agent.context.metadata, &shared, &directory).await?;
        let (server_directory, shared_server) = (directory.clone(), shared.clone());
        let command = run_blocking(move || {
            configure_command(&mut command, &shared_server)?;
            server_directory.transfer_ownership()?;
            Ok(command)
        })
        .await?;
        let postmaster =
            Postmaster::spawn(command, &directory.get_data_path(), Some(Arc::downgrade(&shared)), Some(self.log))
                .await?;
        let admin = Arc::new(AdminSessions::new(directory.open_socket_directory()?, port, database.superuser));
        let readiness = postmaster.wait_until_ready().await;
        let assignments = list_user_assignments(&directory)?;
        if !assignments.is_empty() && (readiness.is_err() || admin.check_client_login().await.is_err()) {
            let search = async {
                let trial_server = TrialServer::create(agent, installation, shared_buffer_bytes).await?;
                ignored_settings.add_fatal_assignments(&trial_server, &assignments).await
            };
            match search.await {
                Ok(true) => return Err(Error::unavailable("a setting prevents the start or every login")),
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "the settings were not checked"),
            }
        }
        readiness?;
        wal_service.write_timeline_history()?;
        Ok(Server {
            address: format!("{}:{port}", agent.context.get_host()),
            unlogged: UnloggedSender::new(unlogged_files.clone(), admin.clone(), read_lsn),
            _staging: agent.unlogged_stagings.register_server(postmaster.get_pid(), unlogged_files)?,
            admin,
            wal_service,
            huge_pages: HugePages::new(shared_buffer_bytes),
            user_settings: database.settings,
            owner_login_lock: Default::default(),
            warmer,
            postmaster,
            shared,
            directory,
            _shared_guard: shared_guard,
        })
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
    /// Held while a token's login is created or revoked.
    pub owner_login_lock: tokio::sync::Mutex<()>,
    pub warmer: Warmer,
    pub unlogged: UnloggedSender,
    _staging: Arc<Staging>,
    pub postmaster: Postmaster,
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
    _shared_guard: SharedServerGuard,
}

impl Server {
    /// Returns once each commit that passed the write fence is durable. It has no timeout.
    pub async fn wait_for_pending_commits(&self) {
        while self.shared.has_pending_commits() {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
}
