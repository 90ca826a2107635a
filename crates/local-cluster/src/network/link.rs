//! Forwards one direction of a connection with the timing of a network.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::NetworkSpec;

const MAX_SEGMENT_BYTES: usize = 64 << 10;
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

pub struct Direction<'a> {
    pub spec: &'a RwLock<NetworkSpec>,
    pub source: (&'a TcpStream, &'a ConnectionEnd),
    pub destination: (&'a TcpStream, &'a ConnectionEnd),
}

impl Direction<'_> {
    /// Returns at the end of the input. After an error it ends the other direction too.
    pub fn forward_bytes(&self) {
        if self.copy_segments().and_then(|()| self.destination.0.shutdown(Shutdown::Write)).is_err() {
            self.source.0.shutdown(Shutdown::Read).ok();
            self.destination.0.shutdown(Shutdown::Both).ok();
        }
    }

    /// Returns when a segment that is sent at `now` has passed both interfaces.
    fn reserve_interfaces(&self, now: Instant, byte_count: usize, spec: &NetworkSpec) -> Instant {
        let Some(rate) = spec.bytes_per_second else { return now };
        let duration = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        let queues = [self.source.1.get().map(|end| &end.outgoing), self.destination.1.get().map(|end| &end.incoming)];
        queues.into_iter().flatten().map(|queue| queue.reserve_time(now, duration)).fold(now, Instant::max)
    }

    fn copy_segments(&self) -> io::Result<()> {
        let mut source = self.source.0;
        let mut destination = self.destination.0;
        let mut segments = VecDeque::<(Instant, Vec<u8>)>::new();
        let mut buffer = vec![0; MAX_SEGMENT_BYTES];
        let mut window_bytes = 0;
        let mut next_read_time = Instant::now();
        let mut is_open = true;
        loop {
            while let Some((_, bytes)) = segments.pop_front_if(|(arrival_time, _)| *arrival_time <= Instant::now()) {
                if bytes.is_empty() {
                    return Ok(());
                }
                window_bytes -= bytes.len();
                destination.write_all(&bytes)?;
            }
            let now = Instant::now();
            let may_read = is_open && window_bytes < MAX_WINDOW_BYTES && now >= next_read_time;
            let deadlines = [segments.front().map(|(time, _)| *time), (now < next_read_time).then_some(next_read_time)];
            let timeout = deadlines.into_iter().flatten().min().and_then(|time| Timespec::try_from(time - now).ok());
            let mut descriptors = [PollFd::new(self.source.0, PollFlags::IN)];
            if poll(&mut descriptors[..usize::from(may_read)], timeout.as_ref()).unwrap_or(0) == 0 {
                continue;
            }
            // After a reset, the bytes in transit still arrive.
            let byte_count = source.read(&mut buffer).unwrap_or(0);
            let spec = *self.spec.read();
            let departure_time = self.reserve_interfaces(Instant::now(), byte_count, &spec);
            segments.push_back((departure_time + spec.round_trip_time / 2, buffer[..byte_count].to_vec()));
            next_read_time = departure_time - MAX_QUEUE_DELAY;
            window_bytes += byte_count;
            is_open = byte_count > 0;
        }
    }
}
