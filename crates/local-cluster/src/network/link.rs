//! Forwards one direction of a connection with the timing of a network.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::NetworkSpec;

pub const MAX_SEGMENT_BYTES: usize = 64 << 10;
/// Linux's default limit of a TCP window.
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// A connection stops sending while its last segment would wait this long for a link, as it does behind a full switch.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// One direction of a node's network interface. It holds the time until which it is busy.
#[derive(Default)]
struct Queue(Mutex<Option<Instant>>);

impl Queue {
    /// Returns when the transmission ends.
    fn reserve_time(&self, now: Instant, duration: Duration) -> Instant {
        let mut busy_until = self.0.lock();
        let end_time = busy_until.map_or(now, |time| time.max(now)) + duration;
        *busy_until.insert(end_time)
    }
}

#[derive(Default)]
pub struct Interface {
    outgoing: Queue,
    incoming: Queue,
}

/// The node at one end of a connection. It stays unset for a client, which has no bandwidth limit.
pub type ConnectionEnd = Arc<OnceLock<Arc<Interface>>>;

/// A nonblocking socket of the relay, and the node behind it.
pub type Peer = (TcpStream, ConnectionEnd);

pub struct Direction {
    source: Arc<Peer>,
    destination: Arc<Peer>,
    /// Bytes in transit, with their arrival times. An empty segment is the end of the input.
    segments: VecDeque<(Instant, Vec<u8>)>,
    window_bytes: usize,
    next_read_time: Instant,
    /// Each is set by an edge-triggered event, and cleared when its socket would block.
    is_readable: bool,
    is_writable: bool,
    /// No further event follows a hangup, so the source then stays readable until its end.
    has_hung_up: bool,
    is_input_open: bool,
}

impl Direction {
    pub fn new(source: Arc<Peer>, destination: Arc<Peer>) -> Self {
        Self {
            source,
            destination,
            segments: VecDeque::new(),
            window_bytes: 0,
            next_read_time: Instant::now(),
            is_readable: false,
            is_writable: true,
            has_hung_up: false,
            is_input_open: true,
        }
    }

    pub fn mark_readable(&mut self, has_hung_up: bool) {
        self.is_readable = true;
        self.has_hung_up |= has_hung_up;
    }

    pub fn mark_writable(&mut self) {
        self.is_writable = true;
    }

    pub fn is_finished(&self) -> bool {
        !self.is_input_open && self.segments.is_empty()
    }

    fn get_read_time(&self) -> Option<Instant> {
        (self.is_input_open && self.is_readable && self.window_bytes < MAX_WINDOW_BYTES).then_some(self.next_read_time)
    }

    fn get_write_time(&self) -> Option<Instant> {
        self.segments.front().filter(|_| self.is_writable).map(|(arrival_time, _)| *arrival_time)
    }

    /// Returns when to call it again, or `None` if it needs an event first.
    pub fn forward_bytes(&mut self, spec: &NetworkSpec, buffer: &mut [u8; MAX_SEGMENT_BYTES]) -> Option<Instant> {
        let now = Instant::now();
        if self.write_segments(now).is_err() {
            // This ends the other direction too, after the bytes that it has in transit.
            self.source.0.shutdown(Shutdown::Read).ok();
            self.destination.0.shutdown(Shutdown::Both).ok();
            self.segments.clear();
            self.is_input_open = false;
        }
        if self.get_read_time().is_some_and(|time| time <= now) {
            self.read_segment(spec, buffer);
        }
        self.get_read_time().into_iter().chain(self.get_write_time()).min()
    }

    fn write_segments(&mut self, now: Instant) -> io::Result<()> {
        while self.get_write_time().is_some_and(|time| time <= now) {
            let bytes = &mut self.segments[0].1;
            let result = match bytes.is_empty() {
                true => self.destination.0.shutdown(Shutdown::Write).map(|()| 0),
                false => (&self.destination.0).write(bytes),
            };
            let byte_count = match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.window_bytes -= byte_count;
            bytes.drain(..byte_count);
            self.is_writable = self.segments.pop_front_if(|(_, bytes)| bytes.is_empty()).is_some();
        }
        Ok(())
    }

    fn read_segment(&mut self, spec: &NetworkSpec, buffer: &mut [u8]) {
        let byte_count = match (&self.source.0).read(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_readable = false;
                return;
            }
            // After a reset, the bytes in transit still arrive.
            result => result.unwrap_or(0),
        };
        let departure_time = self.reserve_interfaces(Instant::now(), byte_count, spec);
        self.segments.push_back((departure_time + spec.round_trip_time / 2, buffer[..byte_count].to_vec()));
        self.next_read_time = departure_time - MAX_QUEUE_DELAY;
        self.window_bytes += byte_count;
        self.is_input_open = byte_count > 0;
        self.is_readable = self.has_hung_up || byte_count == buffer.len();
    }

    /// Returns when a segment that is sent at `now` has passed both interfaces.
    fn reserve_interfaces(&self, now: Instant, byte_count: usize, spec: &NetworkSpec) -> Instant {
        let Some(rate) = spec.bytes_per_second else { return now };
        let duration = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        let queues = [self.source.1.get().map(|end| &end.outgoing), self.destination.1.get().map(|end| &end.incoming)];
        queues.into_iter().flatten().map(|queue| queue.reserve_time(now, duration)).fold(now, Instant::max)
    }
}
