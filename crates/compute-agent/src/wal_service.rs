//! Gives a server's WAL senders, logical decoding and archiver the files of `pg_wal` that predate the server.
//!
//! They are read from the log when a process opens them, so a start does not depend on how much WAL is retained.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_compute_shared::{
    ARCHIVE_REQUEST, CLAIM_REQUEST, HISTORY_REQUEST, SharedServer, WAL_SERVICE_PORT, encode_wal_service_reply,
};
use branchline_postgres_format::{TimelineHistory, WalIdentity};
use branchline_types::{Error, Lsn, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::archiving::{ArchiveQueue, ArchiverProcess, format_history_path};
use crate::cluster_client::ClusterClient;
use crate::directory::{ServerDirectory, get_socket_path};
use crate::segment_reader::SegmentReader;
use crate::slots::pin::publish_pins;
use crate::streamed_timelines::TimelineClaims;
use crate::wal_repair::LocalWal;

const MAX_REQUEST_BYTES: u64 = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A consumer can open one segment for each of its pages or polls.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);

/// The WAL before a server's start.
pub struct WalOrigin {
    /// Local WAL below this LSN is absent or fabricated.
    pub start_lsn: Lsn,
    pub identity: WalIdentity,
    pub history: TimelineHistory,
}

struct Handler {
    origin: WalOrigin,
    reader: Arc<SegmentReader>,
    server: Arc<SharedServer>,
    directory: Arc<ServerDirectory>,
    archive_queue: ArchiveQueue,
    timeline_claims: TimelineClaims,
    /// The timeline on which the server writes, unless its promotion takes the next number. Other branches may hold numbers
    /// since `origin`.
    timeline: u32,
    has_archiver: bool,
    /// The local files that contain `origin.start_lsn`, and whose earlier bytes are real by now.
    completed_names: Mutex<HashSet<String>>,
    /// When each recently opened local file was found to be valid.
    verification_times: Mutex<HashMap<String, Instant>>,
}

/// Dropping it stops the service.
pub struct WalService {
    handler: Arc<Handler>,
    _task: AbortOnDropHandle<()>,
}

impl WalService {
    /// Call it before PostgreSQL starts. `timeline` is the reserved one, or else that of `origin`.
    pub fn start(
        cluster: &ClusterClient,
        server: &Arc<SharedServer>,
        directory: &Arc<ServerDirectory>,
        origin: WalOrigin,
        timeline: u32,
        has_archiver: bool,
    ) -> Result<Self> {
        let listener = UnixListener::bind(get_socket_path(&directory.open_socket_directory()?, WAL_SERVICE_PORT))?;
        let branch = server.get_routing()?.branch;
        let metadata = cluster.context.metadata.clone();
        let reader = Arc::new(SegmentReader::new(cluster.log.clone(), metadata.clone(), branch, origin.identity));
        let ends = [origin.history.list_entries(), &[(origin.identity.timeline, origin.start_lsn)]].concat();
        let handler = Arc::new(Handler {
            archive_queue: ArchiveQueue::new(cluster, &reader, server, directory, has_archiver.then_some(timeline))?,
            timeline_claims: TimelineClaims::start(cluster.records.clone(), branch, &ends),
            timeline,
            has_archiver,
            origin,
            reader,
            server: server.clone(),
            directory: directory.clone(),
            completed_names: Mutex::default(),
            verification_times: Mutex::default(),
        });
        let task_handler = handler.clone();
        let run_tasks = async move {
            let Handler { server, directory, archive_queue, .. } = &*task_handler;
            tokio::select! {
                never = publish_pins(&metadata, branch, server, directory) => match never {},
                _ = async { tokio::join!(task_handler.accept_connections(listener), archive_queue.delete_unused_cursor(), archive_queue.renew_claims()) } => {}
            }
        };
        Ok(Self { handler, _task: AbortOnDropHandle::new(tokio::spawn(run_tasks.in_current_span())) })
    }

    /// For a standby, call it only after PostgreSQL has started. Its fabricated checkpoint can lie before the start of its
    /// timeline, so it starts with histories that name no earlier one.
    pub fn write_timeline_history(&self) -> Result<()> {
        let Handler { origin: WalOrigin { identity, history, .. }, directory, timeline, .. } = &*self.handler;
        // A promotion's history file begins with that of the recovery target, which can be an alias.
        let alias = Some(timeline - 1).filter(|alias| *alias > identity.timeline);
        for timeline in [identity.timeline].into_iter().chain(alias).filter(|timeline| *timeline > 1) {
            let contents = history.derive_history(identity.timeline, timeline).encode_file();
            directory.replace_file(&format_history_path(timeline), &contents)?;
        }
        Ok(())
    }

    pub fn has_archiver(&self) -> bool {
        self.handler.has_archiver
    }

    pub fn get_archive_queue(&self) -> &ArchiveQueue {
        &self.handler.archive_queue
    }
}

impl Handler {
    /// It never returns.
    async fn accept_connections(self: &Arc<Self>, listener: UnixListener) {
        let mut requests = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((socket, _)) => _ = requests.spawn(self.clone().serve_request(socket).in_current_span()),
                Err(error) => {
                    tracing::warn!(%error, "the WAL service did not accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            while requests.try_join_next().is_some() {}
        }
    }

    async fn serve_request(self: Arc<Self>, mut socket: UnixStream) -> std::io::Result<()> {
        let mut request = String::new();
        (&mut socket).take(MAX_REQUEST_BYTES).read_to_string(&mut request).await?;
        let reply = if let Some(arguments) = request.strip_prefix(CLAIM_REQUEST) {
            self.claim_timeline(arguments).await.map(|()| None)
        } else if !self.server.is_primary() {
            Ok(None)
        } else if let Some(archived_name) = request.strip_prefix(ARCHIVE_REQUEST) {
            let archiver = ArchiverProcess::open_peer(&socket);
            Ok(self.archive_queue.prepare_next_file(archived_name, archiver).await.map(String::into_bytes))
        } else if let Some(timeline) = request.strip_prefix(HISTORY_REQUEST).and_then(TimelineHistory::parse_file_name)
        {
            self.build_streamed_history(timeline)
        } else if let Some((timeline, lsn)) = self.origin.identity.segment_size.parse_file_name(&request) {
            self.restore_segment(request, timeline, lsn).await
        } else {
            TimelineHistory::parse_file_name(&request).map_or(Ok(None), |timeline| self.build_history_file(timeline))
        };
        socket.write_all(&encode_wal_service_reply(reply)).await
    }

    async fn claim_timeline(&self, arguments: &str) -> Result<()> {
        let mut fields = arguments.splitn(3, ' ');
        let mut parse_fields = || Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?));
        let (timeline, end_lsn, endpoint) = parse_fields().ok_or_else(|| {
            Error::invalid_input(format!("arguments={arguments:?} are not a timeline, an LSN and an endpoint"))
        })?;
        self.timeline_claims.claim_timeline(timeline, end_lsn, endpoint).await
    }

    /// A replica whose fetch is interrupted takes the last skipped number that it has as its target, and leaves it only for
    /// a timeline that names it. So the current timeline's history names every skipped number.
    fn build_streamed_history(&self, timeline: u32) -> Result<Option<Vec<u8>>> {
        // A promotion without a reserved timeline writes on a later timeline than `self.timeline`.
        if timeline >= self.timeline
            && !self.directory.has_file(&format_history_path(timeline.saturating_add(1)))?
            && let Some(contents) = self.directory.read_file_if_present(&format_history_path(timeline))?
        {
            return Ok(Some(TimelineHistory::parse_file(&contents)?.add_skipped_timelines(timeline).encode_file()));
        }
        self.build_history_file(timeline)
    }

    /// A WAL receiver fetches a file for every number up to the server's timeline. Returns `None` for a local file.
    fn build_history_file(&self, timeline: u32) -> Result<Option<Vec<u8>>> {
        let WalOrigin { identity, history, .. } = &self.origin;
        if timeline < identity.timeline {
            return Ok(Some(history.derive_history(identity.timeline, timeline).encode_file()));
        }
        let own_timeline = self.timeline;
        if timeline >= own_timeline || self.directory.has_file(&format_history_path(timeline))? {
            return Ok(None);
        }
        let own_history = TimelineHistory::parse_file(&self.directory.read_file(&format_history_path(own_timeline))?)?;
        Ok(Some(own_history.derive_history(own_timeline, timeline).encode_file()))
    }

    /// After a failure the consumer reads the file as it is, because the damage may lie outside what it needs.
    async fn verify_segment(&self, name: String, timeline: u32, lsn: Lsn) {
        self.verification_times.lock().retain(|_, time| time.elapsed() < VERIFICATION_INTERVAL);
        if self.verification_times.lock().contains_key(&name) {
            return;
        }
        let local_wal = LocalWal {
            directory: self.directory.clone(),
            segment_size: self.origin.identity.segment_size,
            timeline,
            range: self.origin.start_lsn..self.server.get_committed_lsn(),
        };
        match local_wal.repair_segment(&self.reader, lsn).await {
            Ok(()) => _ = self.verification_times.lock().insert(name, Instant::now()),
            Err(error) => tracing::warn!(%error, name, "a corrupt WAL segment was not repaired"),
        }
    }

    /// Returns `None` if the local file is correct, or is absent because no log holds the segment at `lsn`.
    async fn restore_segment(&self, name: String, timeline: u32, lsn: Lsn) -> Result<Option<Vec<u8>>> {
        let start_lsn = self.origin.start_lsn;
        let end_lsn = lsn + self.origin.identity.segment_size.get_byte_count();
        let path = format!("pg_wal/{name}");
        if end_lsn > start_lsn && self.directory.has_file(&path)? {
            // PostgreSQL may still append to this file, but it never writes the page that contains `start_lsn`.
            if lsn < start_lsn && !self.completed_names.lock().contains(&name) {
                if let Some(segment) = self.reader.read_segment(lsn..start_lsn).await? {
                    self.directory.open_for_update(&path)?.write_all_at(&segment.bytes, 0)?;
                }
                self.completed_names.lock().insert(name.clone());
            }
            self.verify_segment(name, timeline, lsn).await;
            return Ok(None);
        }
        // An unfinished segment without a local file belongs to a timeline that ended before `start_lsn`.
        let committed_lsn = self.server.get_committed_lsn();
        let read_end_lsn = if end_lsn <= committed_lsn { end_lsn } else { start_lsn };
        if read_end_lsn <= lsn {
            return Ok(None);
        }
        Ok(self.reader.read_segment(lsn..read_end_lsn).await?.map(|mut segment| {
            segment.bytes.resize((end_lsn - lsn) as usize, 0);
            segment.bytes
        }))
    }
}
