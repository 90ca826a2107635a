//! Imports a running stock PostgreSQL server: a copy of its files becomes a root branch's first state, and the server's WAL
//! becomes that branch's log.
//!
//! The backup's files change while they are copied, so its pages can be torn or newer than its start LSN. The source
//! logs a full image at each page's first change during a backup, so every version from the backup's end is right, as
//! in stock recovery. No earlier version is ever read: the database has no name until the cutover, and its history
//! starts there.

mod access_rules;
mod base_backup;
mod checksum;
mod closed_databases;
mod connection;
mod copy;
mod dependencies;
mod first_state;
mod follow;
mod observations;
mod page_images;
mod probes;
mod record;
mod repair;
mod source;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_cluster_client::ClusterClient;
use branchline_metadata::Transaction;
use branchline_metadata::records::{DatabaseRecord, FollowState, ImportRecord, ImportState, LogRecord};
use branchline_postgres_format::SegmentSize;
use branchline_types::{Error, Lsn, Result};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

pub use crate::access_rules::read_access_rules;
use crate::base_backup::BaseBackup;
use crate::connection::SourceConnection;
pub use crate::dependencies::list_dependencies;
use crate::observations::{Observation, publish_observation};
use crate::record::Import;
pub use crate::repair::{LOCKED_DATABASES, PREPARED_LOCKS};
pub use crate::source::{find_cutover_lsn, inspect_source};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Runs each import that names this node, for as long as its record exists. A copy records its progress once in
/// each `checkpoint_interval`.
pub async fn follow_imports(cluster: &Arc<ClusterClient>, checkpoint_interval: Duration) -> Result<Infallible> {
    let records = cluster.context.metadata.watch_table::<ImportRecord>().await?;
    let mut changes = records.subscribe_changes();
    let mut tasks = HashMap::new();
    loop {
        changes.recv().await;
        let mut previous_tasks = std::mem::take(&mut tasks);
        for record in records.list_records(&()).into_iter().filter(|record| record.node == cluster.context.name) {
            let start_task = || {
                let ImportRecord { name, branch, source_uri, .. } = record.value.clone();
                let span = tracing::info_span!("import", name);
                let import = Import {
                    cluster: cluster.clone(),
                    records: records.clone(),
                    name,
                    branch,
                    source_uri,
                    checkpoint_interval,
                    copy_progress: Default::default(),
                    consistent_lsn: Default::default(),
                    shutdown_monitor: Default::default(),
                };
                AbortOnDropHandle::new(tokio::spawn(import.run_to_end(record.state.clone()).instrument(span)))
            };
            tasks.insert(record.branch, previous_tasks.remove(&record.branch).unwrap_or_else(start_task));
        }
    }
}

impl Import {
    async fn run_to_end(self, state: ImportState) {
        let result = match state {
            ImportState::Pending | ImportState::Copying { .. } => self.run_from_start().await,
            // Nobody has probed the source while no agent ran the import.
            ImportState::Following(state) => {
                self.copy_and_follow(None, None, FollowState { is_source_shut_down: false, ..state }).await
            }
            ImportState::Finished { .. } | ImportState::Failed { .. } => return,
        };
        let state = result.map_or_else(
            |error| ImportState::Failed { message: error.message },
            |end_lsn| ImportState::Finished { end_lsn },
        );
        tracing::info!(?state, "the import ended");
        while self.update_state(state.clone()).await.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn run_from_start(&self) -> Result<Lsn> {
        self.update_state(ImportState::Copying { copied_bytes: 0, total_bytes: 0 }).await?;
        let mut connection = SourceConnection::connect_for_replication(&self.source_uri).await?;
        let slot = follow::reserve_wal(&mut connection).await?;
        let metadata = &self.cluster.context.metadata;
        let segment_bytes =
            metadata.get_required::<DatabaseRecord>(&self.branch.get_database()).await?.wal_segment_bytes;
        let segment_size = SegmentSize::new(segment_bytes)?;
        let (backup, backup_session) = if source::is_branchline_server(&mut connection).await? {
            (base_backup::copy_base_backup(self, &mut connection, segment_size).await?, None)
        } else {
            let (system_identifier, timeline) = source::identify_system(&mut connection).await?;
            let build_state = |lsn| first_state::build_follow_state(system_identifier, timeline, lsn);
            let mut session = source::open_session(&self.source_uri, &build_state(Lsn::ZERO)).await?;
            let start_lsn = segment_size.get_boundary_before(copy::start_backup_mode(&mut session).await?);
            let start = first_state::find_start_position(&mut session, timeline, segment_size, start_lsn).await?;
            (BaseBackup { start, state: build_state(start_lsn), unlogged_relation_count: 0 }, Some(session))
        };

        let current = self.load_record().await?;
        let record = ImportRecord {
            state: ImportState::Following(backup.state.clone()),
            unlogged_relation_count: backup.unlogged_relation_count,
            ..current.value.clone()
        };
        let log = LogRecord::new(self.branch, backup.start, segment_bytes, backup.start.commit_time);
        let transaction = Transaction::new().require_unchanged(&current).put_record(&record).put_record(&log);
        metadata.commit_transaction(transaction).await?.ok_or_else(|| Error::fenced("the import was canceled"))?;
        self.copy_and_follow(Some((connection, slot)), backup_session, backup.state).await
    }

    async fn copy_and_follow(
        &self,
        stream: Option<(SourceConnection, String)>,
        backup_session: Option<SourceConnection>,
        state: FollowState,
    ) -> Result<Lsn> {
        let follow_source = self.follow_until_cutover(stream, state.clone());
        if state.consistent_lsn.is_some() {
            return follow_source.await;
        }
        Ok(tokio::try_join!(follow_source, copy::copy_files(self, &state, backup_session))?.0)
    }

    /// Reconnects after each failure that may be temporary. It fails if the source has deleted the next WAL meanwhile.
    async fn follow_until_cutover(
        &self,
        mut stream: Option<(SourceConnection, String)>,
        mut state: FollowState,
    ) -> Result<Lsn> {
        loop {
            let follow_connection = async {
                let (connection, slot) = match stream.take() {
                    Some(stream) => stream,
                    None if self.is_cutover_reached(&state) => return Ok(()),
                    None => {
                        let mut connection = source::reconnect_to_source(&self.source_uri, &state).await?;
                        let slot = follow::reserve_wal(&mut connection).await?;
                        (connection, slot)
                    }
                };
                follow::follow_wal(self, connection, &slot, &mut state).await
            };
            match follow_connection.await {
                Err(error) if error.is_retryable() => state.connection_error = Some(error.message),
                result => return result.map(|()| state.imported_lsn),
            }
            state.is_source_shut_down &= !self.may_source_have_restarted();
            self.report_follow_state(&mut state).await;
            tokio::time::sleep(RETRY_INTERVAL).await;
            state.is_source_shut_down &= !self.may_source_have_restarted();
            publish_observation(self.branch, Observation::Probe { is_shut_down: state.is_source_shut_down });
        }
    }
}
