//! Sends a connection's replies in request order, whether they are ready at once or come from tasks.

use std::collections::VecDeque;
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;

use branchline_page_protocol::MAX_PENDING_REQUESTS;
use branchline_types::Result;
use branchline_wire::MAX_FRAME_BYTES;
use branchline_wire::blocking::FrameWriter;
use parking_lot::{Condvar, Mutex};
use socket2::SockRef;

use super::encode_message;
use crate::Node;

struct Output {
    writer: FrameWriter,
    /// The unsent replies in request order. The first is always `None`, which means that its task is still running.
    slots: VecDeque<Option<Vec<u8>>>,
    /// Sequence number of the first slot.
    first_sequence: usize,
    /// Without one, the writer frees its memory after each reply, and `send_frame` does not wait for the client.
    has_dedicated_thread: bool,
}

impl Output {
    /// Returns false if the socket is full.
    fn try_flush_frames(&mut self) -> Result<bool> {
        let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
        let is_flushed =
            self.writer.try_flush_with(|socket, bytes| SockRef::from(socket).send_with_flags(bytes, flags))?;
        if is_flushed {
            self.release_buffers();
        }
        Ok(is_flushed)
    }

    fn flush_frames(&mut self) -> Result<()> {
        self.writer.flush_frames().map(|()| self.release_buffers())
    }

    fn release_buffers(&mut self) {
        if !self.has_dedicated_thread {
            self.writer.shrink_buffers();
        }
    }
}

struct Shared {
    output: Mutex<Output>,
    has_free_slot: Condvar,
    socket: Arc<TcpStream>,
    node: Arc<Node>,
}

impl Shared {
    /// Fills a slot, and queues every reply that no longer has a predecessor.
    fn queue_reply(&self, output: &mut Output, sequence: usize, frame: Vec<u8>) {
        let previous_frame = output.slots[sequence - output.first_sequence].replace(frame);
        assert!(previous_frame.is_none(), "the request with sequence={sequence} has two replies");
        while let Some(Some(frame)) = output.slots.pop_front_if(|slot| slot.is_some()) {
            output.first_sequence += 1;
            // A frame of the maximum length is continued by the next one, which can be empty.
            for start in (0..=frame.len()).step_by(MAX_FRAME_BYTES) {
                let end = frame.len().min(start + MAX_FRAME_BYTES);
                output.writer.queue_frame(|buffer| buffer.extend_from_slice(&frame[start..end]));
            }
        }
        self.has_free_slot.notify_one();
    }

    /// Sends the reply in its turn. Any wait for the client happens on another thread.
    fn complete_reply(self: Arc<Self>, sequence: usize, frame: Vec<u8>) {
        let unqueued_frame = match self.output.try_lock() {
            Some(mut output) => {
                self.queue_reply(&mut output, sequence, frame);
                if output.try_flush_frames() == Ok(true) {
                    return;
                }
                None
            }
            None => Some(frame),
        };
        tokio::task::spawn_blocking(move || {
            let mut output = self.output.lock();
            if let Some(frame) = unqueued_frame {
                self.queue_reply(&mut output, sequence, frame);
            }
            if output.flush_frames().is_err() {
                self.close_connection();
            }
        });
    }

    /// The connection's reader sees the shutdown.
    fn close_connection(&self) {
        let _ = self.socket.shutdown(Shutdown::Both);
    }

    fn encode_result<T>(&self, result: Result<T>, encode_value: impl FnOnce(&T, &mut Vec<u8>)) -> Vec<u8> {
        let mut frame = Vec::new();
        let result = result.map(|value| encode_value(&value, &mut frame));
        if result.is_err() {
            self.node.metrics.failed_requests.inc();
            encode_message(&mut frame, &result);
        }
        frame
    }
}

pub struct ReplyQueue {
    shared: Arc<Shared>,
    /// The owner must call `send_remainder` when the socket is writable, and serve no request until this is false.
    pub has_unsent_remainder: bool,
}

impl ReplyQueue {
    pub fn new(writer: FrameWriter, socket: Arc<TcpStream>, node: Arc<Node>) -> Self {
        let output =
            Mutex::new(Output { writer, slots: VecDeque::new(), first_sequence: 0, has_dedicated_thread: false });
        Self {
            shared: Arc::new(Shared { output, has_free_slot: Condvar::new(), socket, node }),
            has_unsent_remainder: false,
        }
    }

    pub fn set_dedicated_thread(&mut self, has_dedicated_thread: bool) {
        let mut output = self.shared.output.lock();
        output.has_dedicated_thread = has_dedicated_thread;
        output.writer.shrink_buffers();
    }

    fn lock_with_free_slot(&self) -> parking_lot::MutexGuard<'_, Output> {
        let mut output = self.shared.output.lock();
        self.shared.has_free_slot.wait_while(&mut output, |output| output.slots.len() >= MAX_PENDING_REQUESTS);
        output
    }

    pub fn send_frame(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let mut output = self.lock_with_free_slot();
        if output.slots.is_empty() {
            output.writer.queue_frame(write_payload);
            if output.has_dedicated_thread {
                return output.flush_frames();
            }
            let is_flushed = output.try_flush_frames()?;
            drop(output);
            self.has_unsent_remainder = !is_flushed;
            return Ok(());
        }
        let mut frame = Vec::new();
        write_payload(&mut frame);
        output.slots.push_back(Some(frame));
        Ok(())
    }

    pub fn send_remainder(&mut self) -> Result<()> {
        self.has_unsent_remainder = !self.shared.output.lock().try_flush_frames()?;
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
        let shared = self.shared.clone();
        tokio::spawn(async move {
            let result = operation.await;
            // Compression must not occupy a runtime thread.
            let job_shared = shared.clone();
            let send_reply = move || {
                let frame = job_shared.encode_result(result, encode_value);
                job_shared.complete_reply(sequence, frame);
                Ok(())
            };
            if shared.node.threads.pool.run_job(send_reply).await.is_err() {
                shared.close_connection();
            }
        });
    }
}
