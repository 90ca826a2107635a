//! Streams the committed log to a hot standby, after loading the pages that its replay will read.
//!
//! PostgreSQL replays in one process, which a page server's round trip for every miss would slow below the primary's
//! rate. The feed loads all of a batch's pages in parallel instead. A batch holds whatever arrived while the previous
//! one was loading, so the cost per record falls as the lag grows.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::{ReadClass, SharedServer, SlotLog};
use branchline_page_protocol::decode_file_change;
use branchline_postgres_format::{
    ControlFile, Event, Record, ResourceManager, ServerParameters, TimelineHistory, WalDecoder,
};
use branchline_types::{Error, Key, LogPosition, Lsn, Result};
use bytes::Bytes;
use tokio::net::UnixListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::initialized_pages::InitializedPages;
use super::replication::{ReplyReader, SystemDescription, WalSender, accept_walreceiver};
use super::wal_source::WalSource;
use crate::admin::AdminSessions;
use crate::archiving::format_history_path;
use crate::directory::{ServerDirectory, format_segment_path, get_socket_path};
use crate::server_factory::StandbyKind;
use crate::settings::{AUTO_CONFIGURATION_PATH, write_configuration_file};
use crate::unlogged::SNAPSHOT_PATH;

/// Names the feed's socket, beside the server's own.
pub const FEED_PORT: u16 = 1;
/// Only an ordinary start undoes a `DROP DATABASE` that did not commit.
pub const INTERRUPTED_DROP_SQL: &str = "SELECT to_json(EXISTS (SELECT FROM pg_database WHERE datconnlimit = -2))";
/// The query can wait for the catalog lock of a crashed transaction, which only further replay releases.
const DROP_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the WAL that is sent but not replayed.
const MAX_UNREPLAYED_BYTES: u64 = 16 << 20;
/// A window is a range of WAL whose pages are loaded once. At most two are unreplayed, and each touches about this
/// fraction of the cache, so that later loads do not evict a page before its replay.
const WINDOW_CACHE_DIVISOR: usize = 8;
const MAX_WINDOW_PAGES: usize = 1 << 14;

#[derive(Clone, Debug, Default)]
pub struct FeedProgress {
    pub replay_lsn: Lsn,
    /// `ALTER SYSTEM` ran on the primary after the standby's start.
    pub has_new_configuration: bool,
    /// No transaction has ended since a clean stop that saved unlogged relations.
    pub has_unlogged_snapshot: bool,
    /// Zero until a primary starts with other values.
    pub primary_parameters: ServerParameters,
    pub failure: Option<Error>,
}

pub struct FeedSource {
    pub wal: WalSource,
    pub control: ControlFile,
    pub start: LogPosition,
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
    pub admin: Arc<AdminSessions>,
    pub kind: StandbyKind,
}

/// The end of the predecessor's WAL.
#[derive(Clone)]
pub struct WalTail {
    pub end_lsn: Lsn,
    pub bytes: Bytes,
}

impl WalTail {
    /// Returns `None` if the tail begins after `lsn`.
    fn get_bytes_from(&self, lsn: Lsn) -> Option<Bytes> {
        let offset = self.bytes.len().checked_sub(self.end_lsn.0.saturating_sub(lsn.0) as usize)?;
        Some(self.bytes.slice(offset..))
    }
}

/// Dropping it stops the feed.
pub struct WalFeed {
    tail: watch::Sender<Option<WalTail>>,
    progress: watch::Sender<FeedProgress>,
    _stop_guard: DropGuard,
}

impl WalFeed {
    /// Call it before PostgreSQL starts, whose walreceiver waits for seconds after a refused connection.
    pub fn bind_listener(directory: &ServerDirectory) -> Result<UnixListener> {
        Ok(UnixListener::bind(get_socket_path(&directory.open_socket_directory()?, FEED_PORT))?)
    }

    /// The feed serves one connection.
    pub fn start(listener: UnixListener, source: FeedSource) -> Result<Self> {
        let progress = watch::Sender::new(FeedProgress { replay_lsn: source.start.lsn, ..Default::default() });
        let stop = CancellationToken::new();
        let runtime = Handle::current();
        let feed_progress = progress.clone();
        let stop_guard = stop.clone().drop_guard();
        let (tail, tail_receiver) = watch::channel(None);
        // Page loads block, so the feed has its own thread.
        std::thread::Builder::new().name("standby-feed".into()).spawn(move || {
            if let Some(Err(error)) =
                runtime.block_on(stop.run_until_cancelled(run_feed(source, listener, tail_receiver, &feed_progress)))
            {
                report_failure(&feed_progress, error);
            }
        })?;
        Ok(Self { tail, progress, _stop_guard: stop_guard })
    }

    /// The feed uses `tail` instead of waiting for the log servers, and sends nothing after it.
    pub fn finish_with(&self, tail: WalTail) {
        self.tail.send_replace(Some(tail));
    }

    pub fn get_progress(&self) -> FeedProgress {
        self.progress.borrow().clone()
    }

    /// Tells whether `ALTER SYSTEM` has run since the last call.
    pub fn take_configuration_change(&self) -> bool {
        self.progress.send_if_modified(|progress| std::mem::take(&mut progress.has_new_configuration))
    }

    /// It has no timeout.
    pub async fn wait_for_replay(&self, lsn: Lsn) -> Result<()> {
        wait_for_replay(&self.progress, lsn).await
    }
}

fn report_failure(progress: &watch::Sender<FeedProgress>, error: Error) {
    progress.send_modify(|progress| {
        progress.failure.get_or_insert(error.add_context("streaming WAL to the standby"));
    });
}

async fn wait_for_replay(progress: &watch::Sender<FeedProgress>, lsn: Lsn) -> Result<()> {
    let mut progress = progress.subscribe();
    let progress = progress.wait_for(|progress| progress.replay_lsn >= lsn || progress.failure.is_some()).await;
    let progress = progress.expect("the caller holds the sender");
    progress.failure.clone().filter(|_| progress.replay_lsn < lsn).map_or(Ok(()), Err)
}

async fn run_feed(
    mut source: FeedSource,
    listener: UnixListener,
    mut tail: watch::Receiver<Option<WalTail>>,
    progress: &watch::Sender<FeedProgress>,
) -> Result<()> {
    let mut stream = WalStream::accept(listener, &source, progress).await?;
    let mut loader = source.shared.create_page_loader(ReadClass::Demand);
    let mut decoder = WalDecoder::resume_at(source.start, source.control.segment_size);
    let cache_pages = source.shared.get_statistics().capacity_pages as usize;
    let window_pages = (cache_pages / WINDOW_CACHE_DIVISOR).clamp(1, MAX_WINDOW_PAGES);
    let mut window_keys = foldhash::HashSet::default();
    let mut initialized_pages = InitializedPages::default();
    let mut window_start = source.start.lsn;
    let mut keys = Vec::new();
    loop {
        let start_lsn = decoder.get_input_lsn();
        wait_for_replay(progress, Lsn(start_lsn.0.saturating_sub(MAX_UNREPLAYED_BYTES))).await?;
        let get_remainder = |tail: &Option<WalTail>| tail.as_ref()?.get_bytes_from(start_lsn);
        let wal = tokio::select! {
            biased;
            Ok(tail) = tail.wait_for(|tail| get_remainder(tail).is_some()) => get_remainder(&tail).unwrap_or_default(),
            wal = source.wal.receive_wal(start_lsn) => wal?,
        };
        if tail.borrow().as_ref().is_some_and(|tail| start_lsn >= tail.end_lsn) {
            return std::future::pending().await;
        }
        let mut input = &wal[..];
        let mut sent_length = 0;
        while sent_length < wal.len() {
            let mut window_end = None;
            let mut primary_change = None;
            let mut decoded_lsn = decoder.get_position().lsn;
            keys.clear();
            while window_end.is_none()
                && let Some(record) = decoder.decode_record(&mut input)?
            {
                primary_change = detect_primary_change(&record, source.kind, progress)?;
                if primary_change.is_some() {
                    window_end = Some(decoded_lsn);
                    break;
                }
                decoded_lsn = record.end_lsn;
                apply_file_change(&record, &source, progress)?;
                for block in record.iterate_blocks() {
                    let key = Key::for_page(block.file, block.block);
                    let is_new_in_window = window_keys.insert(key);
                    if block.will_initialize || block.image.is_some() {
                        initialized_pages.insert_key(key);
                    } else if is_new_in_window && !initialized_pages.has_key(&key) {
                        keys.push(key);
                    }
                }
                window_end = (window_keys.len() >= window_pages).then_some(record.end_lsn);
            }
            loader.load_pages(&keys)?;
            let end_offset = window_end.map_or(wal.len(), |end| wal.len().min((end - start_lsn) as usize));
            stream.sender.send_wal(start_lsn + sent_length as u64, &wal[sent_length..end_offset]).await?;
            sent_length = end_offset;
            if let Some(change) = primary_change {
                wait_for_replay(progress, decoded_lsn).await?;
                match change {
                    PrimaryChange::Restart => check_interrupted_drop(&source.admin).await?,
                    PrimaryChange::Promotion { timeline } => stream.switch_timeline(timeline, decoded_lsn).await?,
                }
            }
            if let Some(window_end) = window_end {
                wait_for_replay(progress, std::mem::replace(&mut window_start, window_end)).await?;
                window_keys.clear();
                let statistics = source.shared.get_statistics();
                initialized_pages.expire_keys(statistics.admission_count, statistics.capacity_pages);
            }
        }
    }
}

/// A record at which another server continues the log.
enum PrimaryChange {
    Restart,
    Promotion { timeline: u32 },
}

/// Returns the change that a replica must prepare for before it gets `record`.
fn detect_primary_change(
    record: &Record,
    kind: StandbyKind,
    progress: &watch::Sender<FeedProgress>,
) -> Result<Option<PrimaryChange>> {
    if kind == StandbyKind::Replacement || record.header.resource_manager != ResourceManager::XLOG {
        return Ok(None);
    }
    let change = match record.decode_event()? {
        Event::Checkpoint { is_shutdown: true, .. } => PrimaryChange::Restart,
        Event::EndOfRecovery { timeline, .. } => PrimaryChange::Promotion { timeline },
        Event::ParameterChange(parameters) => {
            progress.send_modify(|progress| progress.primary_parameters = parameters);
            return Ok(None);
        }
        _ => return Ok(None),
    };
    // The timeline that it has reserved for its promotion can be outdated now.
    if kind == StandbyKind::Standing {
        return Err(Error::unavailable(format!("the primary stopped or changed at {}", record.end_lsn)));
    }
    Ok(Some(change))
}

/// At a restart, storage undoes a `DROP DATABASE` that did not commit, with no record that replay could apply.
async fn check_interrupted_drop(admin: &AdminSessions) -> Result<()> {
    match timeout(DROP_CHECK_TIMEOUT, admin.query_shared_session(INTERRUPTED_DROP_SQL)).await {
        Ok(Ok(false)) => Ok(()),
        _ => Err(Error::unavailable("the primary may have restarted during a DROP DATABASE")),
    }
}

/// The connection of the standby's walreceiver.
struct WalStream {
    /// With the timeline that is being sent.
    control: ControlFile,
    directory: Arc<ServerDirectory>,
    progress: watch::Sender<FeedProgress>,
    sender: WalSender,
    reply_task: AbortOnDropHandle<Result<ReplyReader>>,
}

/// The task returns `replies` at the end of the timeline.
fn spawn_reply_task(
    mut replies: ReplyReader,
    progress: watch::Sender<FeedProgress>,
) -> AbortOnDropHandle<Result<ReplyReader>> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        let report_error = |error: &Error| report_failure(&progress, error.clone());
        while let Some(lsn) = replies.receive_replay_lsn().await.inspect_err(report_error)? {
            progress.send_modify(|progress| progress.replay_lsn = progress.replay_lsn.max(lsn));
        }
        Ok(replies)
    }))
}

impl WalStream {
    async fn accept(
        listener: UnixListener,
        source: &FeedSource,
        progress: &watch::Sender<FeedProgress>,
    ) -> Result<Self> {
        let (control, head_lsn) = (source.control.clone(), source.start.lsn);
        let (system_identifier, timeline) = (control.system_identifier, control.checkpoint.timeline);
        let system = SystemDescription { system_identifier, timeline, head_lsn };
        let (requested_lsn, sender, replies) = accept_walreceiver(listener.accept().await?.0, &system).await?;
        let reply_task = spawn_reply_task(replies, progress.clone());
        let mut stream =
            Self { control, directory: source.directory.clone(), progress: progress.clone(), sender, reply_task };
        let prefix = stream.read_segment_prefix(requested_lsn, head_lsn)?;
        stream.sender.send_wal(requested_lsn, &prefix).await?;
        Ok(stream)
    }

    /// Call it when all WAL before `switch_lsn` is sent. The walreceiver and the server's sessions keep running.
    async fn switch_timeline(&mut self, timeline: u32, switch_lsn: Lsn) -> Result<()> {
        let previous_timeline = self.control.checkpoint.timeline;
        let contents = self.directory.read_file_if_present(&format_history_path(previous_timeline))?;
        let mut history = TimelineHistory::parse_file(&contents.unwrap_or_default())?;
        history.add_entry(previous_timeline, switch_lsn);
        // PostgreSQL finds the latest timeline only through consecutive numbers, and other branches can hold some.
        for number in (previous_timeline + 1..=timeline).rev() {
            let contents = history.derive_history(timeline, number).encode_file();
            self.directory.replace_file(&format_history_path(number), &contents)?;
        }
        self.sender.end_timeline().await?;
        let mut replies = (&mut self.reply_task).await.map_err(Error::internal)??;
        let system_identifier = self.control.system_identifier;
        let system = SystemDescription { system_identifier, timeline, head_lsn: switch_lsn };
        let requested_lsn = self.sender.begin_timeline(&mut replies, &system).await?;
        self.reply_task = spawn_reply_task(replies, self.progress.clone());
        let prefix = self.read_segment_prefix(requested_lsn, switch_lsn)?;
        self.control.checkpoint.timeline = timeline;
        self.sender.send_wal(requested_lsn, &prefix).await
    }

    /// A walreceiver starts at the beginning of a segment. It gets its own bytes back, up to `end_lsn`.
    fn read_segment_prefix(&self, requested_lsn: Lsn, end_lsn: Lsn) -> Result<Vec<u8>> {
        if requested_lsn != self.control.segment_size.get_segment_start(end_lsn) {
            return Err(Error::internal(format!(
                "the standby's WAL ends at {end_lsn}, but it requested {requested_lsn}"
            )));
        }
        let mut prefix = vec![0; (end_lsn - requested_lsn) as usize];
        if !prefix.is_empty() {
            self.directory.open_file(&format_segment_path(&self.control, end_lsn))?.read_exact_at(&mut prefix, 0)?;
        }
        Ok(prefix)
    }
}

/// PostgreSQL's replay ignores the records that version small files.
fn apply_file_change(record: &Record, source: &FeedSource, progress: &watch::Sender<FeedProgress>) -> Result<()> {
    if record.get_completion_time().is_some() && progress.borrow().has_unlogged_snapshot {
        progress.send_modify(|progress| progress.has_unlogged_snapshot = false);
    }
    if record.header.resource_manager != ResourceManager::XLOG {
        return Ok(());
    }
    let Some(change) = decode_file_change(record.main_data)? else { return Ok(()) };
    let contents = change.contents.map(|contents| contents.0);
    if change.path == AUTO_CONFIGURATION_PATH {
        write_configuration_file(&source.directory, change.path, contents.unwrap_or_default())?;
        progress.send_modify(|progress| progress.has_new_configuration = true);
    } else if change.path == SNAPSHOT_PATH {
        progress.send_modify(|progress| progress.has_unlogged_snapshot = contents.is_some());
    } else if let Some(change) = SlotLog(source.shared.get_routing()?.branch).decode_change(change.path, contents) {
        crate::slots::stage_change(&source.shared, &source.directory, change)?;
    }
    Ok(())
}
