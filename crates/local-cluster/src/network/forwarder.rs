//! A thread that forwards many connections.
//!
//! Most of a relay's cost is wake-ups, so each one serves all connections. Bytes are never early, and keep their order.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::NetworkSpec;
use super::link::{Direction, MAX_SEGMENT_BYTES, Peer};

const MAX_EVENT_COUNT: usize = 1024;

#[derive(Default)]
struct Connections {
    /// Direction `i` reads socket `i`, whose events have the token `2 * ID + i`.
    directions: HashMap<u64, [Direction; 2]>,
    next_id: u64,
}

pub struct Forwarder {
    epoll: OwnedFd,
    connections: Mutex<Connections>,
}

impl Forwarder {
    /// The thread runs for as long as the process.
    pub fn start_thread(spec: Arc<RwLock<NetworkSpec>>) -> io::Result<Arc<Self>> {
        let forwarder = Arc::new(Self { epoll: epoll::create(CreateFlags::CLOEXEC)?, connections: Mutex::default() });
        let thread_forwarder = forwarder.clone();
        std::thread::spawn(move || thread_forwarder.forward_connections(&spec));
        Ok(forwarder)
    }

    pub fn add_connection(&self, peers: [Peer; 2]) -> io::Result<()> {
        let mut connections = self.connections.lock();
        connections.next_id += 1;
        let id = connections.next_id;
        for (token, (socket, _)) in (2 * id..).zip(&peers) {
            socket.set_nonblocking(true)?;
            socket.set_nodelay(true)?;
            let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
            epoll::add(&self.epoll, socket, EventData::new_u64(token), flags)?;
        }
        let [first, second] = peers.map(Arc::new);
        connections
            .directions
            .insert(id, [Direction::new(first.clone(), second.clone()), Direction::new(second, first)]);
        Ok(())
    }

    /// Ignores errors, because only an interruption is possible.
    fn wait_for_events(&self, events: &mut Vec<epoll::Event>, deadline: Option<Instant>) {
        let timeout = deadline.map(|time| time.saturating_duration_since(Instant::now()));
        if timeout != Some(Duration::ZERO) {
            // The timeout of `epoll::wait` resolves only milliseconds.
            let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
            poll(&mut [PollFd::new(&self.epoll, PollFlags::IN)], timeout.as_ref()).ok();
        }
        epoll::wait(&self.epoll, spare_capacity(events), Some(&Timespec::default())).ok();
    }

    fn forward_connections(&self, spec: &RwLock<NetworkSpec>) -> ! {
        // By default, a timer can be 50 µs late.
        rustix::thread::set_current_timer_slack(Some(std::num::NonZero::<u64>::MIN)).expect("the slack is valid");
        let mut buffer = [0; MAX_SEGMENT_BYTES];
        let mut events = Vec::with_capacity(MAX_EVENT_COUNT);
        let mut deadlines = BTreeMap::<u64, Instant>::new();
        loop {
            self.wait_for_events(&mut events, deadlines.values().min().copied());
            let (now, spec) = (Instant::now(), *spec.read());
            let mut connections = self.connections.lock();
            for epoll::Event { flags, data, .. } in events.drain(..) {
                let (id, index) = (data.u64() / 2, data.u64() as usize % 2);
                let Some(directions) = connections.directions.get_mut(&id) else { continue };
                if flags != EventFlags::OUT {
                    directions[index].mark_readable(flags.intersects(EventFlags::RDHUP | EventFlags::HUP));
                }
                directions[1 - index].mark_writable();
                deadlines.insert(id, now);
            }
            deadlines.retain(|id, deadline| {
                if *deadline > now {
                    return true;
                }
                let directions = connections.directions.get_mut(id).expect("a finished connection has no deadline");
                let times = directions.iter_mut().filter_map(|direction| direction.forward_bytes(&spec, &mut buffer));
                let next_deadline = times.min();
                if directions.iter().all(Direction::is_finished) {
                    connections.directions.remove(id);
                }
                next_deadline.map(|time| *deadline = time).is_some()
            });
        }
    }
}
