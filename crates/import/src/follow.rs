//! Appends the source's WAL to the branch's log, byte for byte, until the cutover.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_log::{LogWriter, WriterObserver};
use branchline_metadata::Transaction;
use branchline_metadata::records::{CopyCheckpoint, FollowState, ImportRecord, LogRecord};
use branchline_postgres_format::{Event, Record, ResourceManager, SegmentSize, WalDecoder};
use branchline_types::{ComputeId, Error, LogPosition, Lsn, Result, Timestamp};
use bytes::{Buf, BufMut, Bytes};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{SourceConnection, build_protocol_error, parse_column};
use crate::observations::{CUTOVER_MESSAGE_PREFIX, Observation, publish_observation};
use crate::probes::{is_source_running, wait_for_possible_restart};
use crate::record::{Import, PROGRESS_INTERVAL};
use crate::repair::{Repairs, collect_repairs};

const MAX_UNCOMMITTED_BYTES: u64 = 32 << 20;
const XLOG_FPW_CHANGE: u8 = 0x80;
const XLOG_FPI_FOR_HINT: u8 = 0xA0;
const WAL_LEVEL_MINIMAL: u32 = 0;
/// Each status update asks for a reply, so a longer silence means that the source is unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The connection ends when the log has accepted no WAL for this long. Its slot would fill the source's disk, and its WAL
/// sender would block the source's shutdown.
const LOG_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The slot advances after this time or this much WAL.
const SLOT_ADVANCE_INTERVAL: Duration = Duration::from_secs(30);
const SLOT_ADVANCE_BYTES: u64 = 256 << 20;
/// A source that takes no new connections for this long is not assumed to be writing its shutdown checkpoint.
const MAX_SLOT_ADVANCE_DELAY: Duration = Duration::from_secs(300);

/// The durable LSN and the last whole record below it, or the writer's failure.
struct CommitObserver(watch::Sender<Result<(Lsn, Lsn)>>);

impl WriterObserver for CommitObserver {
    fn report_commit(&self, durable_lsn: Lsn, position: LogPosition) {
        self.0.send_replace(Ok((durable_lsn, position.lsn))).ok();
    }

    /// No server answers reads yet.
    fn report_lease(&self, _expiry_nanos: u64) {}

    fn report_failure(&self, error: Error) {
        self.0.send_replace(Err(error)).ok();
    }
}

/// Makes the source keep its WAL until the log has it. A temporary slot ends with the connection, so an interrupted
/// import cannot fill the source's disk.
pub async fn reserve_wal(connection: &mut SourceConnection) -> Result<String> {
    let slot = format!("branchline_import_{:016x}", rand::random::<u64>());
    connection.run_command(&format!("CREATE_REPLICATION_SLOT {slot} TEMPORARY PHYSICAL (RESERVE_WAL)")).await?;
    Ok(slot)
}

/// Follows one connection. It returns `Ok` once the log is closed at or after the cutover LSN.
pub async fn follow_wal(
    import: &Import,
    mut connection: SourceConnection,
    slot: &str,
    state: &mut FollowState,
) -> Result<()> {
    let log = import.cluster.context.metadata.get_required::<LogRecord>(&import.branch).await?;
    let connection_lsn = parse_column(connection.run_command("IDENTIFY_SYSTEM").await?.first(), 2)?;
    let ImportRecord { repairs, copied_templates, copy, .. } = import.load_record().await?.value;
    let authority = || async { Ok(Transaction::new().require_unchanged(&import.load_record().await?)) };
    let (sender, commits) = watch::channel(Ok((Lsn::ZERO, Lsn::ZERO)));
    let observer = Arc::new(CommitObserver(sender));
    let mut open_writer = Box::pin(LogWriter::open_with_authority(
        &import.cluster.log,
        import.branch,
        ComputeId(rand::random()),
        authority,
        observer,
    ));
    let Ok(writer) = timeout(LOG_STALL_TIMEOUT, &mut open_writer).await else {
        drop(connection);
        open_writer.await?.close().await?;
        return Err(build_stall_error());
    };
    let writer = writer?;
    let start_lsn = writer.get_start().lsn;
    let decoder = WalDecoder::new(start_lsn, SegmentSize::new(log.wal_segment_bytes)?);
    let mut follower = Follower {
        import,
        writer: &writer,
        commits,
        start_lsn,
        decoder,
        connection_lsn,
        shutdown_lsn: None,
        needs_backup: !repairs.is_empty()
            || !copied_templates.is_empty()
            || copy.lacks_full_page_writes
            || copy.restart_lsn.is_some(),
        repairs,
        copied_templates,
        copy,
        state,
    };
    let result = follower.stream_wal(&mut connection, slot).await;
    // Closing the log can wait for its quorum, and the source must not wait with it.
    drop(connection);
    let end_lsn = writer.close().await?.lsn;
    follower.state.is_source_shut_down =
        follower.shutdown_lsn == Some(end_lsn) || (follower.state.is_source_shut_down && end_lsn == start_lsn);
    follower.state.imported_lsn = end_lsn;
    result
}

struct Follower<'a> {
    import: &'a Import,
    writer: &'a LogWriter,
    commits: watch::Receiver<Result<(Lsn, Lsn)>>,
    start_lsn: Lsn,
    decoder: WalDecoder,
    /// The end of the source's WAL when this connection began. The source has started since any earlier shutdown.
    connection_lsn: Lsn,
    /// The end of the shutdown checkpoint that the source wrote during this connection.
    shutdown_lsn: Option<Lsn>,
    repairs: Repairs,
    copied_templates: BTreeSet<u32>,
    /// Only the fields that describe the source's WAL are current.
    copy: CopyCheckpoint,
    /// The latest metadata backup may lack a change of the previous three fields.
    needs_backup: bool,
    state: &'a mut FollowState,
}

impl Follower<'_> {
    async fn stream_wal(&mut self, connection: &mut SourceConnection, slot: &str) -> Result<()> {
        let start_lsn = self.start_lsn;
        let [can_be_synchronous] = connection
            .query_row("SELECT current_setting('synchronous_standby_names') ~* '[*]|branchline import'")
            .await?;
        self.start_stream(connection, slot).await?;
        // A new slot begins at the source's last checkpoint, and only a flush position can move it back.
        if can_be_synchronous == "f" {
            connection.send_copy_data(&encode_status_update(start_lsn, start_lsn, false)).await?;
        }
        connection.send_copy_data(&encode_status_update(start_lsn, Lsn::ZERO, false)).await?;
        (self.state.connection_error, self.state.is_source_shut_down) = (None, false);
        let mut reports = tokio::time::interval(PROGRESS_INTERVAL);
        reports.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let [mut receive_time, mut commit_time, mut advance_time, mut probe_time] = [Instant::now(); 4];
        let [mut slot_lsn, mut probe_lsn] = [start_lsn; 2];
        let mut previous_durable_lsn = start_lsn;
        loop {
            let (durable_lsn, record_end_lsn) = self.commits.borrow_and_update().clone()?;
            let durable_lsn = durable_lsn.max(start_lsn);
            self.state.imported_lsn = record_end_lsn.max(start_lsn);
            if self.import.is_cutover_reached(self.state) {
                return Ok(());
            }
            let is_idle = durable_lsn == self.decoder.get_input_lsn();
            if std::mem::replace(&mut previous_durable_lsn, durable_lsn) != durable_lsn || is_idle {
                commit_time = Instant::now();
            } else if commit_time.elapsed() > LOG_STALL_TIMEOUT {
                return Err(build_stall_error());
            }
            let is_advance_due =
                durable_lsn - probe_lsn >= SLOT_ADVANCE_BYTES || probe_time.elapsed() > SLOT_ADVANCE_INTERVAL;
            if durable_lsn > slot_lsn && is_advance_due {
                // A source that is shutting down starts no new stream, so the log would lack its last WAL.
                if advance_time.elapsed() > MAX_SLOT_ADVANCE_DELAY || is_source_running(&self.import.source_uri).await {
                    self.advance_slot(connection, slot, durable_lsn).await?;
                    (slot_lsn, advance_time) = (durable_lsn, Instant::now());
                }
                (probe_lsn, probe_time) = (durable_lsn, Instant::now());
                continue;
            } else if durable_lsn == slot_lsn {
                (advance_time, probe_time) = (Instant::now(), Instant::now());
            }
            let has_capacity = self.decoder.get_input_lsn() - durable_lsn < MAX_UNCOMMITTED_BYTES;
            tokio::select! {
                message = connection.receive_copy_data(), if has_capacity => {
                    receive_time = Instant::now();
                    self.apply_message(message?.ok_or_else(|| Error::unavailable("the source ended its WAL stream"))?).await?;
                }
                // A source that shuts down waits for this update.
                _ = self.commits.changed() => {
                    let durable_lsn = self.commits.borrow().clone()?.0;
                    connection.send_copy_data(&encode_status_update(durable_lsn, Lsn::ZERO, false)).await?;
                }
                _ = reports.tick() => {
                    if has_capacity && receive_time.elapsed() > SILENCE_TIMEOUT {
                        return Err(build_silence_error());
                    }
                    connection.send_copy_data(&encode_status_update(durable_lsn, Lsn::ZERO, true)).await?;
                    self.import.report_follow_state(self.state).await;
                }
            }
        }
    }

    async fn start_stream(&self, connection: &mut SourceConnection, slot: &str) -> Result<()> {
        let (lsn, timeline) = (self.decoder.get_input_lsn(), self.state.timeline);
        let command = format!("START_REPLICATION SLOT {slot} PHYSICAL {lsn} TIMELINE {timeline}");
        connection.run_command(&command).await.map(drop)
    }

    /// Only its own connection can advance a temporary slot, and that runs no SQL while it streams.
    async fn advance_slot(&mut self, connection: &mut SourceConnection, slot: &str, lsn: Lsn) -> Result<()> {
        let build_error = |_| build_silence_error();
        connection.send_copy_done().await?;
        while let Some(message) =
            timeout(SILENCE_TIMEOUT, connection.receive_copy_data()).await.map_err(build_error)??
        {
            self.apply_message(message).await?;
        }
        let query = format!(
            "SELECT pg_replication_slot_advance(slot_name, '{lsn}') FROM pg_replication_slots \
            WHERE slot_name = '{slot}' AND restart_lsn < '{lsn}'"
        );
        let restart_stream = async {
            connection.skip_results().await?;
            connection.run_command(&query).await?;
            self.start_stream(connection, slot).await
        };
        timeout(SILENCE_TIMEOUT, restart_stream).await.map_err(build_error)?
    }

    /// WAL data is `w`, its LSN, the end of the source's WAL, a time and the bytes. A keepalive is `k` and that end.
    async fn apply_message(&mut self, mut message: Bytes) -> Result<()> {
        let malformed = |_| build_protocol_error("a whole replication message");
        let is_wal = message.try_get_u8().map_err(malformed)? == b'w';
        let lsn = Lsn(message.try_get_u64().map_err(malformed)?);
        if !is_wal {
            self.state.source_lsn = self.state.source_lsn.max(lsn);
            return Ok(());
        }
        self.state.source_lsn = Lsn(message.try_get_u64().map_err(malformed)?);
        message.try_get_i64().map_err(malformed)?;
        if lsn != self.decoder.get_input_lsn() {
            return Err(build_protocol_error(&format!("WAL at {}", self.decoder.get_input_lsn())));
        }
        let mut input = &message[..];
        let stored_counts = (self.repairs.len(), self.copied_templates.len());
        let stored_copy = self.copy;
        while let Some(record) = self.decoder.decode_record(&mut input)? {
            // This also fails for a record that page servers cannot replay, such as one of an extension's own type.
            let event = record.decode_event()?;
            collect_repairs(&record, &event, &mut self.repairs)?;
            let is_during_copy = !self.state.is_consistent_at(record.start_lsn);
            self.copy.lacks_full_page_writes |= is_during_copy && shows_disabled_full_page_writes(&record, &event);
            if is_during_copy && let Event::Checkpoint { is_shutdown, .. } = event {
                self.copy.add_source_checkpoint(record.start_lsn, is_shutdown);
            }
            // The copy was made from the template's pages in the base backup, which can have this later change.
            if is_during_copy && self.copied_templates.iter().any(|oid| changes_database(&record, &event, *oid)) {
                return Err(Error::refused(
                    "during the copy, the source created a database with STRATEGY file_copy and then changed its template; \
                     repeat the import",
                ));
            }
            match event {
                Event::Checkpoint { is_shutdown: true, .. } if record.start_lsn >= self.connection_lsn => {
                    self.shutdown_lsn = Some(record.end_lsn);
                    let monitor = tokio::spawn(wait_for_possible_restart(self.import.source_uri.clone()));
                    *self.import.shutdown_monitor.lock() = Some(AbortOnDropHandle::new(monitor));
                }
                Event::LogicalMessage { prefix, content, .. } if prefix == CUTOVER_MESSAGE_PREFIX.as_bytes() => {
                    publish_observation(self.import.branch, Observation::CutoverMessage(content.to_vec()));
                }
                Event::CreateTablespace { .. } => {
                    return Err(Error::refused("the source created a tablespace, which cannot be imported"));
                }
                Event::CreateDatabase { copy_from: Some(template), .. } if is_during_copy => {
                    self.copied_templates.insert(template.database);
                }
                Event::ParameterChange(parameters) if parameters.wal_level == WAL_LEVEL_MINIMAL => {
                    return Err(Error::refused("the source ran with wal_level=minimal, so its WAL can lack rows"));
                }
                _ => {}
            }
        }
        if (self.repairs.len(), self.copied_templates.len()) != stored_counts {
            let extend_record = |record: &mut ImportRecord| {
                record.repairs.extend(&self.repairs);
                record.copied_templates.extend(&self.copied_templates);
            };
            self.import.update_record(extend_record).await?;
            self.needs_backup = true;
        }
        if self.copy != stored_copy {
            let copy = self.copy;
            let merge_fields = |checkpoint: &mut CopyCheckpoint| {
                checkpoint.lacks_full_page_writes |= copy.lacks_full_page_writes;
                checkpoint.has_run_without_checkpoint |= copy.has_run_without_checkpoint;
                checkpoint.restart_lsn = copy.restart_lsn;
            };
            self.import.update_checkpoint(merge_fields).await?;
            self.needs_backup = true;
        }
        // The log keeps this WAL through a restore of etcd, and no follower decodes it again.
        if std::mem::take(&mut self.needs_backup) {
            self.import.cluster.context.metadata.wait_for_backup().await?;
        }
        self.writer.append_wal(lsn, &message)
    }
}

/// A change of the setting in either direction has a period without it on one side.
fn shows_disabled_full_page_writes(record: &Record, event: &Event) -> bool {
    matches!(event, Event::Checkpoint { checkpoint, .. } if !checkpoint.full_page_writes)
        || (record.header.resource_manager == ResourceManager::XLOG && record.header.get_opcode() == XLOG_FPW_CHANGE)
}

/// Tells whether `record` changes the files of the database `oid`, apart from hint bits.
fn changes_database(record: &Record, event: &Event, oid: u32) -> bool {
    match event {
        Event::DropDatabase { database, .. } => *database == oid,
        Event::TruncateRelation(truncation) => truncation.relation.database == oid,
        _ if record.header.resource_manager == ResourceManager::XLOG
            && record.header.get_opcode() == XLOG_FPI_FOR_HINT =>
        {
            false
        }
        _ => record.iterate_blocks().any(|block| block.file.relation.database == oid),
    }
}

fn build_silence_error() -> Error {
    Error::unavailable(format!("the source has been silent for {SILENCE_TIMEOUT:?}"))
}

fn build_stall_error() -> Error {
    Error::unavailable(format!("the log has accepted no WAL for {LOG_STALL_TIMEOUT:?}, so the import left the source"))
}

/// While `flush_lsn` is zero, the source never counts the stream as a synchronous standby, whatever its settings are.
fn encode_status_update(write_lsn: Lsn, flush_lsn: Lsn, needs_reply: bool) -> Vec<u8> {
    let mut message = vec![b'r'];
    [write_lsn, flush_lsn, Lsn::ZERO].into_iter().for_each(|lsn| message.put_u64(lsn.0));
    message.put_i64(Timestamp::now().0);
    message.put_u8(needs_reply.into());
    message
}
