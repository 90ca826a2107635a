//! The backend's side of one loan.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use branchline_session_protocol::{REPORT_TAG, parse_message_header};
use zerocopy::IntoBytes;

use crate::memory::{LoanMemory, LoanState, MAX_SEND_ENTRY_BYTES, MAX_TRANSCRIPT_BYTES};
use crate::transcript::{Direction, ENTRY_HEADER_BYTES, EntryHeader};

/// Bounds the time of a replay, which a swap starts for all connections at once.
const MAX_ENTRY_COUNT: usize = 1024;
/// The gateway inspects a message of this size whole.
const MAX_MESSAGE_BYTES: usize = 48 << 10;
/// `Bind`, `Close`, `Describe`, `Execute`, `Flush`, `Parse`, `Query` and `Sync`.
const DIRECT_REQUEST_TAGS: &[u8] = b"BCDEHPQS";
/// The responses to those requests that report no error, copy or asynchronous event.
const DIRECT_RESPONSE_TAGS: &[u8] = b"DCZ123ISTnst";
const DATA_ROW_TAG: u8 = b'D';

/// The caller must use its socket to the gateway from now on.
pub struct LoanEnded;

/// Dropping it ends the loan, and wakes the gateway.
pub struct BorrowedSocket {
    pub socket: OwnedFd,
    end_event: OwnedFd,
    memory: LoanMemory,
    state: LoanState,
    entry_count: usize,
    /// The start of a response whose end PostgreSQL has not flushed. It is in the transcript, but not sent.
    partial_response: Vec<u8>,
    /// Reused for the responses without the session reports.
    client_output: Vec<u8>,
    /// Reused for the responses without the rows that follow a row, which tell the gateway nothing.
    recorded_output: Vec<u8>,
}

/// Passes each whole message at the start of `bytes` to `visit`, and returns their total size.
fn visit_messages(
    bytes: &[u8],
    is_allowed: impl Fn(u8) -> bool,
    mut visit: impl FnMut(&[u8]),
) -> Result<usize, LoanEnded> {
    let mut offset = 0;
    while let Some((tag, size)) = parse_message_header(&bytes[offset..]).map_err(|_| LoanEnded)? {
        if !is_allowed(tag) || size > MAX_MESSAGE_BYTES {
            return Err(LoanEnded);
        }
        let Some(message) = bytes.get(offset..offset + size) else { break };
        visit(message);
        offset += size;
    }
    Ok(offset)
}

impl BorrowedSocket {
    pub fn open([socket, memory_file, end_event]: [OwnedFd; 3]) -> io::Result<Self> {
        let memory = LoanMemory::map_file(&memory_file).inspect_err(|_| signal_event(&end_event))?;
        Ok(Self {
            socket,
            end_event,
            memory,
            state: LoanState::default(),
            entry_count: 0,
            partial_response: Vec::new(),
            client_output: Vec::new(),
            recorded_output: Vec::new(),
        })
    }

    /// Returns the offset for the bytes of the next entry, which has at most `max_bytes`.
    fn reserve_entry(&self, max_bytes: usize) -> Result<usize, LoanEnded> {
        let offset = self.state.entry_bytes + ENTRY_HEADER_BYTES;
        (self.entry_count < MAX_ENTRY_COUNT && offset + max_bytes <= MAX_TRANSCRIPT_BYTES)
            .then_some(offset)
            .ok_or(LoanEnded)
    }

    fn write_header(&mut self, header: EntryHeader) {
        self.memory.write_bytes(self.state.entry_bytes, header.as_bytes());
        self.entry_count += 1;
    }

    fn publish_state(&mut self, entry_bytes: usize, transfer: Option<Direction>) -> Result<(), LoanEnded> {
        let current = std::mem::replace(&mut self.state, LoanState { entry_bytes, transfer });
        self.memory.replace_state(current, self.state).then_some(()).ok_or(LoanEnded)
    }

    /// Returns the size of the whole requests that it put in `buffer`, or `None` if none has arrived.
    pub fn receive_requests(&mut self, buffer: &mut [u8]) -> Result<Option<usize>, LoanEnded> {
        let offset = self.reserve_entry(buffer.len())?;
        self.publish_state(self.state.entry_bytes, Some(Direction::Request))?;
        let byte_count = match self.memory.receive_from(self.socket.as_fd(), offset, buffer.len()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return self.publish_state(self.state.entry_bytes, None).map(|()| None);
            }
            Ok(0) | Err(_) => return Err(LoanEnded),
            Ok(byte_count) => byte_count,
        };
        let requests = &mut buffer[..byte_count];
        self.memory.read_bytes(offset, requests);
        // After part of a request, the gateway could not send its own requests to this backend.
        if visit_messages(requests, |tag| DIRECT_REQUEST_TAGS.contains(&tag), |_| ())? < byte_count {
            return Err(LoanEnded);
        }
        self.write_header(EntryHeader::new(Direction::Request, byte_count, byte_count));
        self.publish_state(offset + byte_count, None).map(|()| Some(byte_count))
    }

    /// After an error, none of `bytes` is recorded or sent. After `Ok`, all of it reaches the client, if necessary
    /// through the gateway, and the inner result tells whether the loan continues.
    pub fn send_responses(&mut self, bytes: &[u8]) -> Result<Result<(), LoanEnded>, LoanEnded> {
        let offset = self.reserve_entry(bytes.len())?;
        if ENTRY_HEADER_BYTES + bytes.len() > MAX_SEND_ENTRY_BYTES {
            return Err(LoanEnded);
        }
        self.split_responses(bytes)?;
        // If the send is partial, the gateway forwards the rest from this entry, so it has every row.
        self.memory.write_bytes(MAX_TRANSCRIPT_BYTES, EntryHeader::new(Direction::Response, bytes.len(), 0).as_bytes());
        self.memory.write_bytes(MAX_TRANSCRIPT_BYTES + ENTRY_HEADER_BYTES, bytes);
        self.publish_state(self.state.entry_bytes, Some(Direction::Response))?;
        if self.memory.send_to(self.socket.as_fd(), &self.client_output).ok() != Some(self.client_output.len()) {
            return Ok(Err(LoanEnded));
        }
        let recorded_bytes = self.recorded_output.len();
        let delivered_bytes = self.client_output.len() - (bytes.len() - recorded_bytes);
        self.memory.write_bytes(offset, &self.recorded_output);
        self.write_header(EntryHeader::new(Direction::Response, recorded_bytes, delivered_bytes));
        Ok(self.publish_state(offset + recorded_bytes, None))
    }

    /// Fills `client_output` and `recorded_output` from `bytes`, which continue `partial_response`.
    fn split_responses(&mut self, bytes: &[u8]) -> Result<(), LoanEnded> {
        let earlier_bytes = self.partial_response.len();
        self.partial_response.extend(bytes);
        self.client_output.clear();
        self.recorded_output.clear();
        let mut previous_tag = 0;
        let is_allowed = |tag| DIRECT_RESPONSE_TAGS.contains(&tag) || tag == REPORT_TAG;
        let whole_bytes = visit_messages(&self.partial_response, is_allowed, |message| {
            let tag = message[0];
            if tag != REPORT_TAG {
                self.client_output.extend(message);
            }
            if (previous_tag, tag) != (DATA_ROW_TAG, DATA_ROW_TAG) {
                self.recorded_output.extend(message);
            }
            previous_tag = tag;
        })?;
        self.partial_response.drain(..whole_bytes);
        self.recorded_output.extend(&self.partial_response);
        self.recorded_output.drain(..earlier_bytes);
        Ok(())
    }
}

fn signal_event(event: &OwnedFd) {
    rustix::io::write(event, &1u64.to_ne_bytes()).expect("the counter of an eventfd has room for one signal");
}

impl Drop for BorrowedSocket {
    fn drop(&mut self) {
        self.memory.end_loan();
        signal_event(&self.end_event);
    }
}
