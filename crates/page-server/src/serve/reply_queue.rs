//! Sends a connection's replies in request order, whether they are ready at once or come from tasks.

use std::collections::VecDeque;
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;

use branchline_page_protocol::MAX_PENDING_REQUESTS;
use branchline_types::{Error, Result};
use branchline_wire::MAX_FRAME_BYTES;
use branchline_wire::blocking::FrameWriter;
use parking_lot::{Condvar, Mutex};

use super::encode_message;
use crate::Node;

struct Output {
    writer: FrameWriter,
    /// The unsent replies in request order. The first is always `None`, which means that its task is still running.
    slots: VecDeque<Option<Vec<u8>>>,
    /// Sequence number of the first slot.
    first_sequence: usize,
    /// Whether the writer keeps its memory between replies.
    reuses_buffers: bool,
}

impl Output {
    fn flush_frames(&mut self) -> Result<()> {
        self.writer.flush_frames()?;
        if !self.reuses_buffers {
            self.writer.shrink_buffers();
        }
        Ok(())
    }
}

struct Shared {
    output: Mutex<Output>,
    has_free_slot: Condvar,
    socket: Arc<TcpStream>,
    node: Arc<Node>,
}

impl Shared {
    /// Fills a slot, and sends every reply that no longer has a predecessor.
    fn complete_reply(&self, sequence: usize, frame: Vec<u8>) {
        let output = &mut *self.output.lock();
        output.slots[sequence - output.first_sequence] = Some(frame);
        while let Some(Some(frame)) = output.slots.pop_front_if(|slot| slot.is_some()) {
            output.first_sequence += 1;
            output.writer.queue_frame(|buffer| buffer.extend_from_slice(&frame));
        }
        if output.flush_frames().is_err() {
            // The connection's thread sees the shutdown at its next read.
            let _ = self.socket.shutdown(Shutdown::Both);
        }
        self.has_free_slot.notify_one();
    }

    fn encode_result<T>(&self, result: Result<T>, encode_value: impl FnOnce(&T, &mut Vec<u8>)) -> Vec<u8> {
        let mut frame = Vec::new();
        let result = result.and_then(|value| {
            encode_value(&value, &mut frame);
            match frame.len() {
                ..=MAX_FRAME_BYTES => Ok(()),
                length => {
                    Err(Error::refused(format!("a reply of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}")))
                }
            }
        });
        if result.is_err() {
            self.node.metrics.failed_requests.inc();
            frame.clear();
            encode_message(&mut frame, &result);
        }
        frame
    }
}

pub struct ReplyQueue(Arc<Shared>);

impl ReplyQueue {
    pub fn new(writer: FrameWriter, socket: Arc<TcpStream>, node: Arc<Node>) -> Self {
        let output = Mutex::new(Output { writer, slots: VecDeque::new(), first_sequence: 0, reuses_buffers: false });
        Self(Arc::new(Shared { output, has_free_slot: Condvar::new(), socket, node }))
    }

    pub fn set_buffer_reuse(&mut self, reuses_buffers: bool) {
        let mut output = self.0.output.lock();
        output.reuses_buffers = reuses_buffers;
        output.writer.shrink_buffers();
    }

    fn lock_with_free_slot(&self) -> parking_lot::MutexGuard<'_, Output> {
        let mut output = self.0.output.lock();
        self.0.has_free_slot.wait_while(&mut output, |output| output.slots.len() >= MAX_PENDING_REQUESTS);
        output
    }

    pub fn send_frame(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let mut output = self.lock_with_free_slot();
        if output.slots.is_empty() {
            output.writer.queue_frame(write_payload);
            return output.flush_frames();
        }
        let mut frame = Vec::new();
        write_payload(&mut frame);
        output.slots.push_back(Some(frame));
        Ok(())
    }

    /// Runs `operation` in a task. Its error becomes an `Err` message.
    pub fn defer_reply<T: Send + 'static>(
        &mut self,
        operation: impl Future<Output = Result<T>> + Send + 'static,
        encode_value: impl FnOnce(&T, &mut Vec<u8>) + Send + 'static,
    ) {
        let sequence = {
            let mut output = self.lock_with_free_slot();
            output.slots.push_back(None);
            output.first_sequence + output.slots.len() - 1
        };
        let shared = self.0.clone();
        tokio::spawn(async move {
            let result = operation.await;
            // Compression and a slow client must not occupy a runtime thread.
            let node = shared.node.clone();
            let send_reply = move |slot| {
                let frame = shared.encode_result(result, encode_value);
                // All of a connection's replies can wait for a client that has stopped reading.
                drop(slot);
                shared.complete_reply(sequence, frame);
            };
            node.threads.run_in_pool(send_reply).await
        });
    }
}
