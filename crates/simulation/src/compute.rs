//! A compute agent without PostgreSQL, around the production log writer, storage probes and status publisher.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_agent::{StatusPublisher, StorageProbes, build_idle_stop};
use branchline_log::{GetSavedCommit, GetWriterCommit, LogClient, LogWriter, WriterObserver};
use branchline_metadata::records::{ComputeRecord, ComputeState, ComputeStatusRecord};
use branchline_metadata::{TableCache, Transaction};
use branchline_node::{Listeners, NodeContext};
use branchline_page_protocol::{ImportId, Importer};
use branchline_postgres_format::{CONTROL_FILE_PATH, WalEncoder};
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::agent::{InitializeBranch, StopIdleCompute, WriteTimeBarrier};
use branchline_types::{BranchId, ComputeId, Error, LogPosition, Lsn, Result, Timestamp};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::clients::pages::load_routes;
use crate::oracle::{Oracle, WalRecord};
use crate::wal::{self, PageChange};

const RETRY_DELAY: Duration = Duration::from_millis(300);
/// A test branch is written for up to this long, and then reports that it is idle.
const MAX_ACTIVE_DURATION: Duration = Duration::from_secs(8);
/// Cleanup deletes only whole segments of WAL, so this fraction of the transactions begins a new one.
const SEGMENT_CHANGE_PROBABILITY: f64 = 0.05;

#[derive(Default)]
struct Observer(watch::Sender<(Lsn, Option<Error>)>);

impl WriterObserver for Observer {
    fn report_commit(&self, _: Lsn, position: LogPosition) {
        self.0.send_modify(|progress| progress.0 = position.lsn);
    }

    fn report_lease(&self, _: u64) {}

    fn report_failure(&self, error: Error) {
        self.0.send_modify(|progress| progress.1 = Some(error));
    }
}

struct Writer {
    /// Unique to this writer, unlike the compute's identifier, so that the oracle knows whose records an epoch holds.
    id: ComputeId,
    branch: BranchId,
    log_writer: LogWriter,
    observer: Arc<Observer>,
    encoder: Mutex<WalEncoder>,
    oracle: Arc<Mutex<Oracle>>,
}

impl Writer {
    /// Without `change`, the transaction is an abort that serves as a time barrier.
    async fn write_transaction(&self, change: Option<PageChange>) -> Result<LogPosition> {
        let end = {
            let mut encoder = self.encoder.lock();
            let start_lsn = encoder.get_position().lsn;
            if change.is_some() && rand::random_bool(SEGMENT_CHANGE_PROBABILITY) {
                wal::fill_segment(&mut encoder);
            }
            let change_record = change.map(|change| WalRecord::Change(change.append_to(&mut encoder).lsn, change));
            let end = wal::append_completion(&mut encoder, change.is_some());
            self.oracle.lock().record_appends(self.id, change_record.into_iter().chain([WalRecord::Completion(end)]));
            self.log_writer.append_wal(start_lsn, &encoder.take_bytes())?;
            end
        };
        let mut progress = self.observer.0.subscribe();
        let outcome = progress.wait_for(|(lsn, error)| *lsn >= end.lsn || error.is_some()).await;
        let (_, error) = outcome.expect("self owns the sender").clone();
        error.map_or(Ok(()), Err)?;
        self.oracle.lock().record_acknowledgement(self.branch, end);
        Ok(end)
    }
}

struct Agent {
    context: NodeContext,
    log: LogClient,
    computes: TableCache<ComputeRecord>,
    probes: StorageProbes,
    writers: Mutex<BTreeMap<BranchId, Arc<Writer>>>,
    oracle: Arc<Mutex<Oracle>>,
}

impl Agent {
    async fn initialize_branch(&self, branch: BranchId) -> Result<LogPosition> {
        let routes = load_routes(&self.context.metadata, branch.get_database()).await?;
        let credential = self.context.issue_node_credential();
        let import = move || {
            let mut importer = Importer::begin_import(&routes, &credential, branch, wal::FIRST_LSN, ImportId(0))?;
            importer.add_file(CONTROL_FILE_PATH, &wal::encode_control_file()[..])?;
            importer.add_file(wal::RELATION_PATH, &wal::encode_relation_file()[..])?;
            importer.finish_import()
        };
        tokio::task::spawn_blocking(import).await.map_err(Error::internal)??;
        Ok(LogPosition {
            lsn: wal::FIRST_LSN,
            last_record_lsn: Lsn(wal::FIRST_LSN.0 - 128),
            commit_time: Timestamp::now(),
        })
    }

    async fn write_time_barrier(&self, WriteTimeBarrier { branch, time }: WriteTimeBarrier) -> Result<()> {
        let writer = self.writers.lock().get(&branch).cloned();
        let writer = writer.ok_or_else(|| Error::unavailable(format!("branch {branch} has no writer here")))?;
        match writer.write_transaction(None).await?.commit_time > time {
            true => Ok(()),
            false => Err(Error::unavailable(format!("the local clock is before time={time}"))),
        }
    }

    async fn open_writer(&self, branch: BranchId, compute: ComputeId) -> Result<Arc<Writer>> {
        let load_authority = || async {
            let record = self.context.metadata.get_record::<ComputeRecord>(&branch).await?;
            let record = record.filter(|record| record.get_primary().id == compute);
            Ok(Transaction::new().require_unchanged(&record.ok_or_else(|| Error::fenced("the compute was replaced"))?))
        };
        let id = ComputeId(rand::random());
        let observer = Arc::new(Observer::default());
        let log_writer =
            LogWriter::open_with_authority(&self.log, branch, id, load_authority, observer.clone()).await?;
        let encoder = Mutex::new(wal::create_encoder(log_writer.get_start()));
        Ok(Arc::new(Writer { id, branch, log_writer, observer, encoder, oracle: self.oracle.clone() }))
    }

    /// Returns only on failure.
    async fn write_transactions(&self, record: &ComputeRecord, status: &StatusPublisher) -> Result<()> {
        let writer = self.open_writer(record.branch, record.get_primary().id).await?;
        self.writers.lock().insert(record.branch, writer.clone());
        let address = String::new();
        let postgres_version = String::new();
        let started_at = Timestamp::now();
        status.set_state(ComputeState::Running {
            address,
            pid: 0,
            is_warm: true,
            started_at,
            postgres_version,
            ignored_settings: Vec::new(),
            missing_settings: Vec::new(),
            emptied_unlogged_relation_count: 0,
        });
        let idle_time = Instant::now() + MAX_ACTIVE_DURATION.mul_f64(rand::random());
        while self.oracle.lock().is_root(record.branch) || Instant::now() < idle_time {
            writer.write_transaction(Some(PageChange::generate())).await?;
            // Some gaps outlast the retention.
            sleep(Duration::from_millis(rand::random_range(0..if rand::random_bool(0.01) { 9000 } else { 300 }))).await;
        }
        status.set_idle_since(Some(Timestamp::now()));
        std::future::pending().await
    }

    async fn run_compute(&self, record: &ComputeRecord) {
        let branch = record.branch;
        let id = record.get_primary().id;
        let node = self.context.name.clone();
        let state = ComputeState::Starting;
        let idle_since = None;
        let backpressure = None;
        let storage_fault = None;
        let status = ComputeStatusRecord {
            branch,
            id,
            node,
            state,
            is_queued: false,
            is_stalled: false,
            idle_since,
            needs_new_timeline: false,
            backpressure,
            storage_fault,
            cache: Default::default(),
        };
        let status = StatusPublisher::start(self.context.metadata.clone(), &self.probes, status);
        let restart_writers = async {
            while let Err(error) = self.write_transactions(record, &status).await {
                tracing::info!(%branch, %error, "a writer failed");
                self.writers.lock().remove(&branch);
                status.set_state(ComputeState::Failed { message: error.message });
                sleep(RETRY_DELAY).await;
            }
        };
        let is_replaced = |computes: &TableCache<ComputeRecord>| {
            computes.get_record(&branch).is_none_or(|new| new.get_primary().id != id)
        };
        tokio::select! {
            () = restart_writers => {}
            () = self.computes.wait_until(|computes| is_replaced(computes).then_some(())) => {}
        }
        let writer = self.writers.lock().remove(&branch);
        if let Some(writer) = writer {
            writer.log_writer.close().await.ok();
        }
        status.delete_status().await;
    }

    async fn follow_assignments(self: Arc<Self>) -> Result<()> {
        let mut started_ids = Vec::new();
        loop {
            let is_new = |record: &ComputeRecord| {
                record.get_primary().node == self.context.name && !started_ids.contains(&record.get_primary().id)
            };
            let find_new =
                |computes: &TableCache<_>| computes.list_records(&()).into_iter().find(|record| is_new(record));
            let record = self.computes.wait_until(find_new).await;
            let agent = self.clone();
            started_ids.push(record.get_primary().id);
            tokio::spawn(async move { agent.run_compute(&record).await });
        }
    }
}

pub async fn run_service(context: NodeContext, listeners: Listeners, oracle: Arc<Mutex<Oracle>>) -> Result<()> {
    let metadata = &context.metadata;
    let (log, computes, shard_maps) =
        tokio::try_join!(LogClient::start(&context), metadata.watch_table(), metadata.watch_table())?;
    let probes = StorageProbes::new(log.clone(), context.rpc.clone(), context.health.clone(), shard_maps);
    let agent = Arc::new(Agent { context: context.clone(), log, computes, probes, writers: Mutex::default(), oracle });
    let routes = RpcRouter::new(agent.clone())
        .add_handler(|agent, request: GetSavedCommit| async move { agent.log.load_saved_commit(&request).await })
        .add_handler(|agent, request: GetWriterCommit| async move { Ok(agent.log.get_writer_commit(&request)) })
        .add_handler(|agent, InitializeBranch { branch }| async move { agent.initialize_branch(branch).await })
        .add_handler(|agent, call: StopIdleCompute| async move {
            let metadata = &agent.context.metadata;
            let Some(deletion) = build_idle_stop(metadata, &call).await? else { return Ok(()) };
            metadata.commit_transaction(deletion).await.map(drop)
        })
        .add_handler(|agent, barrier| async move { agent.write_time_barrier(barrier).await })
        .add_handler(|agent, call| async move { Ok(agent.probes.find_storage_fault(call).await) })
        .into_routes(&context.cluster_secret);
    let list_databases =
        || agent.computes.list_records(&()).iter().map(|record| record.branch.get_database()).collect();
    tokio::select! {
        result = context.serve_control(listeners.control, routes) => result,
        result = agent.clone().follow_assignments() => result,
        never = agent.probes.run_probes(list_databases) => match never {},
    }
}
