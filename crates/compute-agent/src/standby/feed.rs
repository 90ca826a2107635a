//! Streams the committed log to a hot standby, after loading the pages that its replay will read.
//!
//! PostgreSQL replays in one process, which a page server's round trip for every miss would slow below the primary's
//! rate. The feed loads all of a batch's pages in parallel instead. A batch holds whatever arrived while the previous
//! one was loading, so the cost per record falls as the lag grows.

use std::collections::HashSet;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use branchline_compute_shared::{ReadClass, SharedServer, SlotLog};
use branchline_log::{Subscription, WalBatch};
use branchline_page_protocol::decode_file_change;
use branchline_postgres_format::{ControlFile, Event, Record, ResourceManager, WalDecoder};
use branchline_types::{Error, Key, LogPosition, Lsn, Result};
use bytes::Bytes;
use futures::FutureExt;
use tokio::net::UnixListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use super::replication::{SystemDescription, WalSender, accept_walreceiver};
use crate::directory::{ServerDirectory, format_segment_path, get_socket_path};
use crate::settings::AUTO_CONFIGURATION_PATH;

/// Names the feed's socket, beside the server's own.
pub const FEED_PORT: u16 = 1;
const MAX_BATCH_BYTES: usize = 2 << 20;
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
    pub failure: Option<Error>,
}

pub struct FeedSource {
    pub subscription: Subscription<WalBatch>,
    pub control: ControlFile,
    pub start: LogPosition,
    pub shared: Arc<SharedServer>,
    pub directory: Arc<ServerDirectory>,
    /// The feed fails where the primary stops or another one starts.
    pub follows_one_primary: bool,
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
    let system_identifier = source.control.system_identifier;
    let timeline = source.control.checkpoint.timeline;
    let system = SystemDescription { system_identifier, timeline, head_lsn: source.start.lsn };
    let (requested_lsn, mut sender, mut replies) = accept_walreceiver(listener.accept().await?.0, &system).await?;
    let reply_progress = progress.clone();
    let _reply_reader = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            match replies.receive_replay_lsn().await {
                Ok(lsn) => reply_progress.send_modify(|progress| progress.replay_lsn = progress.replay_lsn.max(lsn)),
                Err(error) => return report_failure(&reply_progress, error),
            }
        }
    }));
    send_segment_prefix(&source, requested_lsn, &mut sender).await?;

    let mut loader = source.shared.create_page_loader(ReadClass::Demand);
    let mut decoder = WalDecoder::resume_at(source.start, source.control.segment_size);
    let cache_pages = source.shared.get_statistics().capacity_pages as usize;
    let window_pages = (cache_pages / WINDOW_CACHE_DIVISOR).clamp(1, MAX_WINDOW_PAGES);
    let mut window_keys = HashSet::new();
    let mut window_start = source.start.lsn;
    let mut keys = Vec::new();
    loop {
        let start_lsn = decoder.get_input_lsn();
        wait_for_replay(progress, Lsn(start_lsn.0.saturating_sub(MAX_UNREPLAYED_BYTES))).await?;
        let get_remainder = |tail: &Option<WalTail>| tail.as_ref()?.get_bytes_from(start_lsn);
        let wal = tokio::select! {
            biased;
            Ok(tail) = tail.wait_for(|tail| get_remainder(tail).is_some()) => get_remainder(&tail).unwrap_or_default(),
            wal = receive_wal(&mut source.subscription) => wal?,
        };
        if tail.borrow().as_ref().is_some_and(|tail| start_lsn >= tail.end_lsn) {
            return std::future::pending().await;
        }
        let mut input = &wal[..];
        let mut sent_length = 0;
        while sent_length < wal.len() {
            let mut window_end = None;
            keys.clear();
            while window_end.is_none()
                && let Some(record) = decoder.decode_record(&mut input)?
            {
                check_primary_change(&record, &source)?;
                apply_file_change(&record, &source, progress)?;
                for block in record.iterate_blocks() {
                    let key = Key::for_page(block.file, block.block);
                    if window_keys.insert(key) && !block.will_initialize && block.image.is_none() {
                        keys.push(key);
                    }
                }
                window_end = (window_keys.len() >= window_pages).then_some(record.end_lsn);
            }
            loader.load_pages(&keys)?;
            let end_offset = window_end.map_or(wal.len(), |end| wal.len().min((end - start_lsn) as usize));
            sender.send_wal(start_lsn + sent_length as u64, &wal[sent_length..end_offset]).await?;
            sent_length = end_offset;
            if let Some(window_end) = window_end {
                wait_for_replay(progress, std::mem::replace(&mut window_start, window_end)).await?;
                window_keys.clear();
            }
        }
    }
}

async fn receive_wal(subscription: &mut Subscription<WalBatch>) -> Result<Bytes> {
    let mut wal = subscription.receive_batch().await?.bytes.to_vec();
    while wal.len() < MAX_BATCH_BYTES
        && let Some(batch) = subscription.receive_batch().now_or_never()
    {
        wal.extend_from_slice(&batch?.bytes);
    }
    Ok(wal.into())
}

/// A walreceiver starts at the beginning of a segment. It gets its own bytes back, up to the standby's start.
async fn send_segment_prefix(source: &FeedSource, requested_lsn: Lsn, sender: &mut WalSender) -> Result<()> {
    let segment_size = source.control.segment_size;
    let start_lsn = source.start.lsn;
    if requested_lsn != segment_size.get_segment_start(start_lsn) {
        return Err(Error::internal(format!("the standby started at {start_lsn} but requested {requested_lsn}")));
    }
    let mut prefix = vec![0; (start_lsn - requested_lsn) as usize];
    if !prefix.is_empty() {
        source.directory.open_file(&format_segment_path(&source.control, start_lsn))?.read_exact_at(&mut prefix, 0)?;
    }
    sender.send_wal(requested_lsn, &prefix).await
}

/// Such a change can switch timelines, save unlogged relations or undo a `DROP DATABASE`, which replay would all miss.
fn check_primary_change(record: &Record, source: &FeedSource) -> Result<()> {
    if source.follows_one_primary
        && record.header.resource_manager == ResourceManager::XLOG
        && let Event::Checkpoint { is_shutdown: true, .. } | Event::EndOfRecovery { .. } = record.decode_event()?
    {
        return Err(Error::unavailable(format!("the primary stopped or changed at {}", record.end_lsn)));
    }
    Ok(())
}

/// PostgreSQL's replay ignores the records that version small files.
fn apply_file_change(record: &Record, source: &FeedSource, progress: &watch::Sender<FeedProgress>) -> Result<()> {
    if record.header.resource_manager != ResourceManager::XLOG {
        return Ok(());
    }
    let Some(change) = decode_file_change(record.main_data)? else { return Ok(()) };
    let contents = change.contents.map(|contents| contents.0);
    if change.path == AUTO_CONFIGURATION_PATH {
        source.directory.replace_file(change.path, contents.unwrap_or_default())?;
        progress.send_modify(|progress| progress.has_new_configuration = true);
    } else if let Some(change) = SlotLog(source.shared.get_routing()?.branch).decode_change(change.path, contents) {
        crate::slots::stage_change(&source.directory, change)?;
    }
    Ok(())
}
