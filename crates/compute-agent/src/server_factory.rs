//! Starts a server in two steps: first its shared memory and directory, then PostgreSQL.

use std::net::IpAddr;
use std::sync::Arc;

use branchline_compute_shared::{ServerConfig, SharedServer, list_logged_forks};
use branchline_local_versions::{LocalPageService, VersionRegistry};
use branchline_metadata::records::{ComputeSpec, DatabaseRecord, get_default_cache_bytes};
use branchline_page_protocol::StartState;
use branchline_postgres_format::SparseFile;
use branchline_runtime::PostgresInstallation;
use branchline_session_protocol::{SESSION_KEY_VARIABLE, SessionKey};
use branchline_shim_launcher::{CacheSizes, configure_command, link_library, split_cache_bytes};
use branchline_types::{BranchId, Error, Lsn, Result};
use branchline_wire::Scope;
use tokio_util::task::AbortOnDropHandle;

use crate::admin::AdminSessions;
use crate::blocking::run_blocking;
use crate::cache_memory::CacheMemory;
use crate::catalog_lease::create_catalog_state;
use crate::cluster_client::ClusterClient;
use crate::confinement::DATA_DIRECTORY_ALIAS;
use crate::cpu_shares::CpuShares;
use crate::credentials::CLEARED_SETTINGS;
use crate::dependencies::DependencyProber;
use crate::directory::{DirectoryAllocator, ServerDirectory};
use crate::hot_set::{Warmer, WarmingLimits, WarmingService};
use crate::huge_pages::HugePages;
use crate::ignored_settings::{IgnoredSettings, list_user_assignments};
use crate::import::settings::replace_source_settings;
use crate::installation::Installations;
use crate::isolation::PortAllocator;
use crate::metrics::Metrics;
use crate::postmaster::Postmaster;
use crate::replica_horizon::{ReplicaHorizons, list_reachable_replicas};
use crate::server::{Server, SharedServerGuard, hold_direct_logins};
use crate::server_logs::{BranchLog, ServerLogs};
use crate::settings;
use crate::start_queue::StartQueue;
use crate::trial_server::TrialServer;
use crate::unlogged::{StagingRegistry, UnloggedFiles, UnloggedSender};
use crate::wal_setup::WalSetup;

/// The resources of this host that its servers share.
pub struct ServerFactory {
    pub cluster: Arc<ClusterClient>,
    pub directories: Arc<DirectoryAllocator>,
    pub installations: Installations,
    pub dependency_prober: DependencyProber,
    pub cache_memory: CacheMemory,
    pub server_logs: ServerLogs,
    pub start_queue: StartQueue,
    pub cpu_shares: CpuShares,
    pub warming: WarmingService,
    pub unlogged_stagings: StagingRegistry,
    pub local_versions: VersionRegistry,
    /// The interface on which PostgreSQL servers listen.
    pub listen_address: IpAddr,
    pub ports: PortAllocator,
    pub metrics: Metrics,
}

/// The parameters that all successive servers of one compute have in common.
pub struct ServerSpec {
    pub branch: BranchId,
    pub compute: ComputeSpec,
    pub ignored_settings: IgnoredSettings,
    /// Held by a start that has loaded the saved unlogged relations. Cancelling it after its time barrier would lose them.
    pub snapshot_lock: tokio::sync::Mutex<()>,
    pub replica_horizons: ReplicaHorizons,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyKind {
    Replacement,
    Standing,
    /// Without `cache_bytes`, its cache has the primary's size.
    Replica {
        cache_bytes: Option<u64>,
    },
}

/// The position in the log at which one server starts.
pub struct StartPoint {
    pub state: StartState,
    /// The control file and the WAL to start from.
    pub start_files: Vec<SparseFile>,
    /// The LSN of `state`. The WAL from here up to `read_lsn` is the agent's own.
    pub state_lsn: Lsn,
    /// No page is read at a lower LSN.
    pub read_lsn: Lsn,
    /// `None` for a primary.
    pub standby_kind: Option<StandbyKind>,
}

/// The shared memory and the directory, before PostgreSQL runs.
pub struct PreparedServer<'a> {
    factory: &'a ServerFactory,
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
    read_lsn: Lsn,
    is_standby: bool,
    warmer: Warmer,
    wal_setup: WalSetup,
    database: DatabaseRecord,
    installation: PostgresInstallation,
    ignored_settings: IgnoredSettings,
    shared_buffer_bytes: u64,
    /// The settings that the kind of branch requires.
    branch_settings: &'static [(&'static str, &'static str)],
    log: BranchLog,
    replica_horizons: ReplicaHorizons,
    shared_guard: SharedServerGuard,
}

impl ServerFactory {
    pub async fn prepare_server(&self, spec: &ServerSpec, start: StartPoint) -> Result<PreparedServer<'_>> {
        let StartPoint { mut state, start_files, state_lsn, read_lsn, standby_kind } = start;
        let is_standby = standby_kind.is_some();
        assert!(state_lsn <= read_lsn, "state_lsn {state_lsn} is after read_lsn {read_lsn}");
        let ClusterClient { context, records, routes: route_table, .. } = &*self.cluster;
        let branch = spec.branch;
        let database =
            records.databases.wait_until(|cache| cache.get_record(&branch.get_database())).await.value.clone();
        let branch_record = records.branches.wait_until(|cache| cache.get_record(&branch)).await;
        let installation = match &spec.compute.postgres_directory {
            Some(path) => self.installations.open_installation(path).await?,
            None => self.installations.default.clone(),
        };
        let metadata = &records.metadata;
        replace_source_settings(metadata, &database, &mut state.cluster.files).await?;
        let mut wal_setup = WalSetup::prepare(branch, &database.settings, &mut state.cluster, read_lsn, is_standby)?;
        let mut cache_bytes = branch_record.cache_bytes;
        match standby_kind {
            Some(StandbyKind::Replica { cache_bytes: replica_bytes }) => cache_bytes = replica_bytes.or(cache_bytes),
            Some(_) => wal_setup.reserve_timeline(metadata, branch, &mut state.cluster).await?,
            None => {}
        }
        database.check_major_version()?;
        let routes = route_table.wait_for_routes(database.id, None).await;
        let default_cache_bytes = get_default_cache_bytes(&database, spec.compute.is_test_branch);
        let CacheSizes { shared_buffer_bytes, page_cache_bytes } =
            split_cache_bytes(cache_bytes.unwrap_or(default_cache_bytes));
        let reservation =
            if spec.compute.is_test_branch { None } else { self.cache_memory.reserve_bytes(branch, page_cache_bytes) };
        let config = ServerConfig {
            branch,
            credential: route_table.require_generation(context.issue_credential(Scope::Branch(branch)), database.id),
            routes,
            start_lsn: read_lsn,
            segment_size: state.cluster.control.segment_size,
            page_cache_bytes,
            is_cache_in_memory: reservation.is_some(),
            logged_forks: list_logged_forks(&state),
        };
        let directory = Arc::new(self.directories.create_directory()?.assign_user(self.directories.allocate_user_id()));
        let shared = Arc::new(SharedServer::create(&directory.get_shared_path(), config)?);
        shared.get_granted_catalog_lease().set_state(create_catalog_state(&state, is_standby));
        if let Some(StandbyKind::Replica { .. }) = standby_kind {
            shared.enable_read_rounds(read_lsn);
        }
        shared.set_has_access_rules(database.access_rules.is_some())?;
        let mut login_tasks = vec![crate::branch_password::follow_branch_password(records, branch, &shared)?];
        login_tasks.extend(hold_direct_logins(records, branch, &shared)?);
        if branch_record.allows_outbound {
            shared.allow_outbound()?;
        }
        let mut local_service = None;
        if !spec.compute.is_test_branch
            && let Some(snapshot) = self.local_versions.find_snapshot(&branch_record, state_lsn).await
        {
            let service =
                LocalPageService::bind(context, route_table, &self.metrics.local_versions, &shared, snapshot, read_lsn)
                    .await;
            local_service = service.inspect_err(|error| tracing::warn!(%error, "the local versions are not used")).ok();
        }
        let limits = match local_service.is_some() && !is_standby {
            true => WarmingLimits::for_local_copy(shared.get_statistics().capacity_pages),
            false => WarmingLimits::choose(&spec.compute, is_standby, self.start_queue.get_burst_detector()),
        };
        let mut limits =
            if branchline_jobs::is_snapshot_name(&branch_record.name) { limits.omit_hot_set() } else { limits };
        if let Some(origin) = branch_record.get_masked_origin() {
            limits.catalog_file_numbers = origin.catalog_file_numbers.clone();
        }
        let warmer = Warmer::start(&self.warming, branch, read_lsn, &state, shared.clone(), limits);
        let local_service = local_service.map(|service| service.serve_until(warmer.wait_until_complete()));
        let shared_guard = SharedServerGuard::start(
            route_table.clone(),
            &database,
            local_service,
            login_tasks,
            shared.clone(),
            reservation,
        );
        let new_directory = directory.clone();
        let server = shared.clone();
        let user_settings = database.settings.clone();
        let ignored_settings = spec.ignored_settings.clone();
        let ignored_settings = run_blocking(move || {
            new_directory.write_start_files(&state.cluster, &start_files)?;
            server.create_placeholders(&new_directory.get_data_path(), &state)?;
            settings::write_configuration(&new_directory, &user_settings)?;
            ignored_settings.remove_assignments(&new_directory)?;
            Ok(ignored_settings)
        })
        .await?;
        let log = self.server_logs.open_log(branch, format!("{}/{}", database.name, branch_record.name));
        let branch_settings = match branch_record.owner {
            Some(_) => CLEARED_SETTINGS,
            None if branch_record.is_internal() => branchline_masking::SERVER_SETTINGS,
            None => &[],
        };
        Ok(PreparedServer {
            factory: self,
            shared,
            directory,
            read_lsn,
            is_standby,
            warmer,
            wal_setup,
            database,
            installation,
            ignored_settings,
            shared_buffer_bytes,
            branch_settings,
            log,
            replica_horizons: spec.replica_horizons.clone(),
            shared_guard,
        })
    }
}

impl PreparedServer<'_> {
    pub fn get_unlogged_files(&self) -> UnloggedFiles {
        UnloggedFiles { shared: self.shared.clone(), directory: self.directory.clone() }
    }

    /// Returns once PostgreSQL accepts connections. Users cannot override `extra_settings`.
    pub async fn start_postgres(self, extra_settings: &[(&str, &str)]) -> Result<Server> {
        let unlogged_files = self.get_unlogged_files();
        let Self {
            factory,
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
        let context = &factory.cluster.context;
        let port_reservation = factory.ports.reserve_port()?;
        let port = port_reservation.port;
        let shared_buffer_bytes = self.shared_buffer_bytes;
        let mut command = installation.build_command("postgres");
        command.args(["-D", DATA_DIRECTORY_ALIAS]);
        let session_key = SessionKey::derive_for_branch(&context.cluster_secret, shared.get_routing()?.branch);
        command.env(SESSION_KEY_VARIABLE, session_key.format_hex());
        let tls_settings = if context.tls.is_some() { crate::tls::create_certificate(&directory)? } else { &[] };
        let state_settings = wal_setup.list_settings(&directory)?;
        let state_settings: Vec<_> = state_settings.iter().map(|(name, value)| (*name, value.as_str())).collect();
        let extra_settings = &[self.branch_settings, extra_settings, &state_settings, tls_settings].concat();
        settings::add_managed_settings(&mut command, factory.listen_address, port, shared_buffer_bytes, extra_settings);
        let wal_service = wal_setup.start_service(&factory.cluster, &shared, &directory).await?;
        let (server_directory, shared_server) = (directory.clone(), shared.clone());
        let command = run_blocking(move || {
            server_directory.transfer_ownership()?;
            if let Err(error) = link_library(server_directory.get_parent_path(), &shared_server) {
                tracing::debug!(%error, "the server gets its own copy of the shim");
            }
            configure_command(&mut command, &shared_server)?;
            Ok(command)
        })
        .await?;
        let postmaster = Postmaster::spawn(command, &directory, Some(shared.clone()), Some(self.log.clone())).await?;
        factory.cpu_shares.add_server(&postmaster, &shared);
        let admin = Arc::new(AdminSessions::new(directory.open_socket_directory()?, port, database.superuser));
        let readiness = postmaster.wait_until_ready().await;
        let horizon_holder = self.replica_horizons.clone().hold_on_server(admin.clone(), shared.clone());
        let _horizon_holder = AbortOnDropHandle::new(tokio::spawn(horizon_holder));
        if readiness.is_ok() && !self.is_standby {
            let replicas = list_reachable_replicas(&factory.cluster.records, shared.get_routing()?.branch);
            self.replica_horizons.wait_for_first_hold(&replicas, &shared).await;
        }
        let assignments = list_user_assignments(&directory)?;
        if !assignments.is_empty() && (readiness.is_err() || admin.check_client_login().await.is_err()) {
            let search = async {
                let trial_server = TrialServer::create(
                    &factory.directories,
                    installation,
                    shared_buffer_bytes,
                    database.wal_segment_bytes,
                )
                .await?;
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
            _horizon_holder,
            address: format!("{}:{port}", context.get_host()),
            unlogged: UnloggedSender::new(unlogged_files.clone(), admin.clone(), read_lsn),
            _staging: factory.unlogged_stagings.register_server(postmaster.get_pid(), unlogged_files)?,
            admin,
            log: self.log,
            emptied_relation_count: Default::default(),
            wal_service,
            huge_pages: HugePages::new(shared_buffer_bytes),
            reloaded_settings: database.settings.clone().into(),
            user_settings: database.settings,
            ignored_settings: ignored_settings.list_names(),
            requirements: Default::default(),
            owner_login_lock: Default::default(),
            conditional_call_lock: Default::default(),
            last_publication: Default::default(),
            warmer,
            postmaster,
            shared,
            directory,
            _shared_guard: shared_guard,
        })
    }
}
