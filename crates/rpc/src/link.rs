//! Calls in both directions over one stream, for a peer that is not a node and has no listener.
//!
//! Handlers start in the order of their calls, and are cancelled when the link ends. The peer is not trusted, so all that
//! it can make this side hold is bounded.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use branchline_types::{Error, Result};
use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::bytes::Bytes;
use tokio_util::codec::LengthDelimitedCodec;

use crate::{Call, RpcRouter};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The link ends after this many intervals without a frame. A pause of this process counts as one interval.
const MAX_SILENT_INTERVALS: u32 = 8;
const MAX_FRAME_BYTES: usize = 4 << 20;
/// The limit for the sum of the running handlers' requests, each counted as at least `MIN_REQUEST_BYTES`.
const MAX_RUNNING_REQUEST_BYTES: usize = 64 << 20;
const MIN_REQUEST_BYTES: usize = 2 << 10;
const MAX_QUEUED_FRAMES: usize = 64;

#[derive(Serialize, Deserialize)]
enum Frame {
    Heartbeat,
    Request { id: u64, method: String, body: Value },
    Response { id: u64, result: Result<Value> },
}

struct OutgoingCall {
    method: &'static str,
    body: Value,
    response_sender: oneshot::Sender<Result<Value>>,
}

/// Sends calls to the peer while its [`LinkDriver`] runs.
#[derive(Clone)]
pub struct Link(mpsc::Sender<OutgoingCall>);

pub struct LinkDriver(mpsc::Receiver<OutgoingCall>);

impl Link {
    pub fn create() -> (Self, LinkDriver) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_FRAMES);
        (Self(sender), LinkDriver(receiver))
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    /// The link's end or a timeout is `Unavailable`.
    pub async fn send_call<C: Call>(&self, request: &C, call_timeout: Duration) -> Result<C::Response> {
        let body = serde_json::to_value(request).map_err(Error::internal)?;
        let exchange = async {
            let (response_sender, response) = oneshot::channel();
            self.0.send(OutgoingCall { method: C::METHOD, body, response_sender }).await.ok()?;
            response.await.ok()
        };
        match timeout(call_timeout, exchange).await {
            Ok(Some(result)) => serde_json::from_value(result?).map_err(Error::invalid_input),
            Ok(None) => Err(Error::unavailable(format!("the link ended during {}", C::METHOD))),
            Err(_) => Err(Error::unavailable(format!("{} had no response within {call_timeout:?}", C::METHOD))),
        }
    }
}

impl LinkDriver {
    /// Serves the peer's calls with `router`, and returns why the link ended.
    pub async fn serve_stream<S>(mut self, stream: impl AsyncRead + AsyncWrite, router: RpcRouter<S>) -> Error {
        let (mut sink, mut frames) =
            LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_framed(stream).split::<Bytes>();
        let (frame_sender, mut queued_frames) = mpsc::channel(MAX_QUEUED_FRAMES);
        let response_senders = Mutex::new(HashMap::<u64, oneshot::Sender<_>>::new());
        let lock_senders = || response_senders.lock().expect("no holder panics");

        let write_frames = async {
            let mut id = 0;
            loop {
                let frame = tokio::select! {
                    Some(frame) = queued_frames.recv() => frame,
                    Some(OutgoingCall { method, body, response_sender }) = self.0.recv() => {
                        id += 1;
                        lock_senders().insert(id, response_sender);
                        Frame::Request { id, method: method.to_owned(), body }
                    }
                };
                sink.send(serde_json::to_vec(&frame).map_err(Error::internal)?.into()).await?;
            }
        };

        let read_frames = async {
            let mut handlers = FuturesUnordered::new();
            let mut running_request_bytes = 0;
            let mut silent_interval_count = 0;
            let mut heartbeats = interval(HEARTBEAT_INTERVAL);
            heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while silent_interval_count <= MAX_SILENT_INTERVALS {
                let frame = tokio::select! {
                    _ = heartbeats.tick() => {
                        silent_interval_count += 1;
                        lock_senders().retain(|_, sender| !sender.is_closed());
                        Frame::Heartbeat
                    }
                    Some((request_bytes, response)) = handlers.next() => {
                        running_request_bytes -= request_bytes;
                        response
                    }
                    bytes = frames.next(), if running_request_bytes < MAX_RUNNING_REQUEST_BYTES => {
                        let bytes = bytes.ok_or_else(|| Error::unavailable("the peer closed the link"))??;
                        silent_interval_count = 0;
                        match serde_json::from_slice(&bytes).map_err(Error::invalid_input)? {
                            Frame::Heartbeat => {}
                            Frame::Response { id, result } => drop(lock_senders().remove(&id).map(|sender| sender.send(result))),
                            Frame::Request { id, method, body } => {
                                let request_bytes = bytes.len().max(MIN_REQUEST_BYTES);
                                running_request_bytes += request_bytes;
                                let response = start_handler(&router, &method, body);
                                handlers.push(async move { (request_bytes, Frame::Response { id, result: response.await }) });
                            }
                        }
                        continue;
                    }
                };
                if timeout(HEARTBEAT_INTERVAL * MAX_SILENT_INTERVALS, frame_sender.send(frame)).await.is_err() {
                    break;
                }
            }
            Err(Error::unavailable("the peer does not respond"))
        };

        let Err(error): Result<(Infallible, Infallible)> = futures::future::try_join(read_frames, write_frames).await;
        error
    }
}

fn start_handler<S>(
    router: &RpcRouter<S>,
    method: &str,
    body: Value,
) -> futures::future::BoxFuture<'static, Result<Value>> {
    match router.json_handlers.get(method) {
        Some(handler) => handler(body),
        None => Box::pin(std::future::ready(Err(Error::not_found("the link's peer does not serve this call")))),
    }
}
