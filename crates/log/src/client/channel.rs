//! One connection to a log server, which carries any number of concurrent calls.
//!
//! A cancelled call leaves the connection open. Only an error or the server's silence closes it, which fails its calls.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use branchline_metadata::records::{LogServerIdentity, NodeRecord};
use branchline_types::{Error, Result};
use branchline_wire::asynchronous::{Connection, FrameReader, FrameWriter};
use branchline_wire::{Credential, decode_message};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::request::{CallClass, CallFrame, CallId, ConnectionKind, Request};

/// A connection that has calls and is silent for this long sends one ping for all of them.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_PINGS: u32 = 4;
/// A connection without calls pings after this many intervals, so that the server keeps it.
const IDLE_INTERVALS_PER_PING: u32 = 15;
const PING_ID: CallId = 0;

/// The calls that await a reply, or the error that closed the connection.
type Calls = Mutex<Result<HashMap<CallId, oneshot::Sender<Vec<u8>>>>>;

pub struct Channel {
    address: String,
    next_id: AtomicU64,
    calls: Arc<Calls>,
    frames: mpsc::UnboundedSender<CallFrame>,
    _task: AbortOnDropHandle<()>,
}

async fn send_frames(mut writer: FrameWriter, mut receiver: mpsc::UnboundedReceiver<CallFrame>) -> Result<()> {
    let mut frames = Vec::new();
    while receiver.recv_many(&mut frames, usize::MAX).await > 0 {
        frames.drain(..).for_each(|frame| writer.queue_message(&frame));
        writer.flush_frames().await?;
    }
    Ok(())
}

async fn receive_replies(
    mut reader: FrameReader,
    calls: &Calls,
    frames: mpsc::UnboundedSender<CallFrame>,
) -> Result<()> {
    let silence_timeout = PING_INTERVAL * (MAX_UNANSWERED_PINGS + 1);
    let build_silence_error = || Error::unavailable(format!("no reply within {silence_timeout:?}"));
    let identity = timeout(silence_timeout, reader.receive_message::<Result<LogServerIdentity>>()).await;
    identity.map_err(|_| build_silence_error())???;
    let (mut silent_interval_count, mut ping_count) = (0, 0);
    loop {
        if let Ok(frame) = timeout(PING_INTERVAL, reader.receive_frame()).await {
            let (id, reply) =
                frame?.split_first_chunk().ok_or_else(|| Error::invalid_input("a reply has no call ID"))?;
            let sender = calls.lock().as_mut().ok().and_then(|calls| calls.remove(&CallId::from_le_bytes(*id)));
            sender.and_then(|sender| sender.send(reply.to_vec()).ok());
            (silent_interval_count, ping_count) = (0, 0);
            continue;
        }
        silent_interval_count += 1;
        if ping_count == MAX_UNANSWERED_PINGS {
            return Err(build_silence_error());
        }
        if silent_interval_count >= IDLE_INTERVALS_PER_PING
            || calls.lock().as_ref().is_ok_and(|calls| !calls.is_empty())
        {
            frames.send(CallFrame::Start(PING_ID, Request::GetTime.into())).ok();
            ping_count += 1;
        }
    }
}

struct CancelOnDrop<'a>(&'a Channel, CallId);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        let Self(channel, id) = self;
        if channel.calls.lock().as_mut().is_ok_and(|calls| calls.remove(id).is_some()) {
            channel.frames.send(CallFrame::Cancel(*id)).ok();
        }
    }
}

impl Channel {
    /// Does not wait. Calls are queued until the connection is established.
    pub fn open(server: &NodeRecord, class: CallClass, credential: Arc<Credential>) -> Self {
        let (frames, receiver) = mpsc::unbounded_channel();
        let calls = Arc::new(Calls::new(Ok(HashMap::new())));
        let (name, address, task_calls, pings) =
            (server.name.clone(), server.data_address.clone(), calls.clone(), frames.clone());
        let task = tokio::spawn(async move {
            let exchange_frames = async {
                let Connection { reader, mut writer } = Connection::connect(&address, &credential).await?;
                writer.queue_message(&(name, ConnectionKind::Calls(class)));
                tokio::try_join!(send_frames(writer, receiver), receive_replies(reader, &task_calls, pings))
            };
            let error = exchange_frames.await.expect_err("`receive_replies` returns only an error");
            *task_calls.lock() = Err(error);
        });
        let address = server.data_address.clone();
        Self { address, next_id: AtomicU64::new(PING_ID + 1), calls, frames, _task: AbortOnDropHandle::new(task) }
    }

    pub fn is_open_to(&self, server: &NodeRecord) -> bool {
        self.address == server.data_address && !self.frames.is_closed()
    }

    /// The outer error is the connection's, and the inner one is the server's. Dropping the future cancels the call.
    pub async fn send_call<T: DeserializeOwned>(&self, request: Request) -> Result<Result<T>> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.calls.lock().as_mut().map_err(|error| error.clone())?.insert(id, sender);
        let _guard = CancelOnDrop(self, id);
        self.frames.send(CallFrame::Start(id, request.into())).ok();
        match receiver.await {
            Ok(reply) => decode_message(&reply),
            Err(_) => Err(self.calls.lock().as_ref().expect_err("only a failure drops a call's sender").clone()),
        }
    }
}
