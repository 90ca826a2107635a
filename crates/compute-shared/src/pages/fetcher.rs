//! One process's or thread's connections to the page servers, and the requests that are pending on them.
//!
//! The fetcher never retries. When a connection fails or the shards move, it forgets the affected requests, and the
//! caller asks again for whatever it still needs. Replies therefore cannot outlive the connection of their request.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use branchline_page_protocol::{MAX_BATCH_PAGES, MAX_PENDING_REQUESTS, PageConnection, ReadRequest};
use branchline_postgres_format::Page;
use branchline_types::{Error, Key, Lsn, Result, ResultExt};
use foldhash::HashMap;

use crate::sync::POLL_INTERVAL;
use crate::{Routing, SharedServer};

/// Small enough that a server works on one request while the client consumes the previous reply.
const MAX_DEMAND_REQUEST_PAGES: usize = 64;
/// A read that waits for a silent page server notices this soon that its shard has another address.
const ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A longer wait polls less often, by this fraction of its duration. Slow storage can keep thousands of a host's threads waiting, and
/// their polls must leave it the CPU that their reads need (journal/fleet-restart.md).
const POLL_INTERVAL_DIVISOR: u32 = 10;
const MAX_ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After this long without a reply, the connection may be half-open, and is replaced.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadClass {
    /// PostgreSQL waits for the pages, or soon will.
    Demand,
    /// Warming of a server whose clients already wait for misses. Requests are larger. A warmed page costs a fraction
    /// of a miss, so a low CPU priority would only prolong a saturation by misses.
    UrgentBulk,
    /// Other warming, for which both ends have a low CPU priority.
    Bulk,
}

struct PendingRequest {
    keys: Vec<Key>,
    not_modified_since: Lsn,
}

struct Link {
    address: String,
    connection: Option<PageConnection>,
    /// Oldest first. Empty if there is no connection.
    requests: VecDeque<PendingRequest>,
}

impl Link {
    fn set_connection(&mut self, connection: PageConnection) -> Result<()> {
        connection.get_socket().set_read_timeout(Some(ROUTE_POLL_INTERVAL))?;
        connection.get_socket().set_write_timeout(Some(REPLY_TIMEOUT))?;
        self.connection = Some(connection);
        Ok(())
    }

    /// Connects if necessary. `check_wait` receives the address.
    fn open_connection(
        &mut self,
        server: &SharedServer,
        routing: &Routing,
        check_wait: impl Fn(&str) -> Result<()>,
    ) -> Result<&mut PageConnection> {
        if self.connection.is_none() {
            let _permit = server.acquire_socket_permit();
            let check_wait = || check_wait(&self.address);
            let connection =
                PageConnection::connect_while(&self.address, &routing.credential, ROUTE_POLL_INTERVAL, &check_wait)?;
            self.set_connection(connection)?;
        }
        Ok(self.connection.as_mut().expect("it was just set"))
    }
}

/// A page of a reply. `contents` is `None` if storage does not have the page.
pub(super) struct FetchedPage<'a> {
    pub key: &'a Key,
    pub contents: Option<&'a Page>,
    /// `contents` has every change up to here.
    pub valid_lsn: Lsn,
}

pub(super) struct Fetcher<'a> {
    server: &'a SharedServer,
    class: ReadClass,
    links: Vec<Link>,
    /// The index in `links` of each key that has a pending request.
    pending_keys: HashMap<Key, usize>,
    last_failure_time: Option<Instant>,
    received_byte_count: u64,
    /// Requests compression, which a connection alone does only if it finds its own share of the link slow.
    pub is_link_saturated: bool,
}

fn check_route(server: &SharedServer, key: &Key, address: &str) -> Result<()> {
    if server.get_routing()?.routes.get_address(key) != address {
        return Err(Error::unavailable("the shard has moved"));
    }
    Ok(())
}

/// Returns once a reply is buffered. After an error, the caller must discard `connection`.
fn wait_for_reply(connection: &mut PageConnection, check_wait: impl Fn() -> Result<()>) -> Result<()> {
    let (start_time, mut poll_interval) = (Instant::now(), ROUTE_POLL_INTERVAL);
    while !connection.wait_for_reply()? {
        check_wait()?;
        let duration = start_time.elapsed();
        if duration >= REPLY_TIMEOUT {
            return Err(Error::unavailable(format!("no reply within {REPLY_TIMEOUT:?}")));
        }
        let next_interval = MAX_ROUTE_POLL_INTERVAL.min(duration / POLL_INTERVAL_DIVISOR);
        if next_interval > poll_interval {
            poll_interval = next_interval;
            connection.get_socket().set_read_timeout(Some(poll_interval))?;
        }
    }
    if poll_interval != ROUTE_POLL_INTERVAL {
        connection.get_socket().set_read_timeout(Some(ROUTE_POLL_INTERVAL))?;
    }
    Ok(())
}

impl<'a> Fetcher<'a> {
    pub fn new(server: &'a SharedServer, class: ReadClass) -> Self {
        Self {
            server,
            class,
            links: Vec::new(),
            pending_keys: HashMap::default(),
            last_failure_time: None,
            received_byte_count: 0,
            is_link_saturated: false,
        }
    }

    pub fn get_server(&self) -> &'a SharedServer {
        self.server
    }

    /// Returns the size of all replies as they were sent.
    pub fn get_received_byte_count(&self) -> u64 {
        self.received_byte_count
    }

    pub fn has_failed_within(&self, duration: Duration) -> bool {
        self.last_failure_time.is_some_and(|time| time.elapsed() < duration)
    }

    pub fn is_pending(&self, key: &Key) -> bool {
        self.pending_keys.contains_key(key)
    }

    pub fn get_pending_page_count(&self) -> usize {
        self.pending_keys.len()
    }

    /// Returns a pending key and the request count of the connection with the most requests.
    pub fn find_longest_backlog(&self) -> Option<(Key, usize)> {
        let link = self.links.iter().max_by_key(|link| link.requests.len())?;
        Some((link.requests.front()?.keys[0], link.requests.len()))
    }

    fn disconnect_link(&mut self, link_index: usize) {
        self.last_failure_time = Some(Instant::now());
        let link = &mut self.links[link_index];
        link.connection = None;
        for key in link.requests.drain(..).flat_map(|request| request.keys) {
            self.pending_keys.remove(&key);
        }
    }

    pub fn disconnect_all(&mut self) {
        (0..self.links.len()).for_each(|link_index| self.disconnect_link(link_index));
    }

    fn find_link(&mut self, address: &str) -> usize {
        self.links.iter().position(|link| link.address == address).unwrap_or_else(|| {
            self.links.push(Link { address: address.to_owned(), connection: None, requests: VecDeque::new() });
            self.links.len() - 1
        })
    }

    /// Connects to all page servers in advance and concurrently. It skips those that fail or are slow.
    pub fn open_connections(&mut self) -> Result<()> {
        let routing = self.server.get_routing()?;
        let addresses: BTreeSet<_> = routing.routes.shards.iter().map(|shard| shard.address.as_str()).collect();
        let is_connected =
            |address: &str| self.links.iter().any(|link| link.address == address && link.connection.is_some());
        let addresses: Vec<_> = addresses.into_iter().filter(|address| !is_connected(address)).collect();
        let _permit = self.server.acquire_socket_permit();
        let check_wait = || Err(Error::unavailable("the page server is slow"));
        let connections = PageConnection::connect_all(&addresses, &routing.credential, POLL_INTERVAL, &check_wait);
        for (connection, address) in connections.zip(&addresses) {
            if let Ok(connection) = connection {
                let link_index = self.find_link(address);
                self.links[link_index].set_connection(connection)?;
            }
        }
        Ok(())
    }

    /// Requests pages that are not pending, each with its last-written LSN, which is committed. Pages for a connection
    /// that has `MAX_PENDING_REQUESTS` are left out. `check_wait` is as in `receive_reply`.
    pub fn request_pages(
        &mut self,
        pages: &[(Key, Lsn)],
        max_request_pages: usize,
        check_wait: impl Fn() -> Result<()>,
    ) -> Result<()> {
        if pages.is_empty() {
            return Ok(());
        }
        let routing = self.server.get_routing()?;
        let mut routed_pages: Vec<_> =
            pages.iter().map(|(key, lsn)| (self.find_link(routing.routes.get_address(key)), *key, *lsn)).collect();
        routed_pages.sort_unstable();
        routed_pages.dedup_by_key(|(_, key, _)| *key);
        let links = routed_pages.chunk_by(|left, right| left.0 == right.0);
        let max_page_count = if self.class == ReadClass::Demand { MAX_DEMAND_REQUEST_PAGES } else { MAX_BATCH_PAGES };
        for batch in links.flat_map(|link_pages| link_pages.chunks(max_page_count.min(max_request_pages))) {
            let link_index = batch[0].0;
            let keys = batch.iter().map(|(_, key, _)| *key).collect();
            let not_modified_since = batch.iter().map(|(_, _, lsn)| *lsn).max().expect("a chunk is not empty");
            if self.links[link_index].requests.len() < MAX_PENDING_REQUESTS {
                self.send_request(&routing, link_index, PendingRequest { keys, not_modified_since }, &check_wait)
                    .inspect_err(|_| self.disconnect_link(link_index))?;
            }
        }
        Ok(())
    }

    fn send_request(
        &mut self,
        routing: &Routing,
        link_index: usize,
        request: PendingRequest,
        check_wait: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let link = &mut self.links[link_index];
        let check_wait =
            |address: &str| check_wait().and_then(|()| check_route(self.server, &request.keys[0], address));
        let connection = link.open_connection(self.server, routing, check_wait)?;
        let PendingRequest { ref keys, not_modified_since } = request;
        // A standby has committed nothing, so it reads at a position that it has replayed. The bound also keeps a
        // deposed primary from reading its successor's changes.
        let lsn = self.server.get_committed_lsn().max(not_modified_since);
        let branch = routing.branch;
        let is_compressed = self.is_link_saturated || connection.should_compress(keys.len());
        connection.send_read(ReadRequest {
            branch,
            lsn,
            not_modified_since,
            keys: keys.clone(),
            is_compressed,
            is_background: self.class != ReadClass::Demand,
            has_low_priority: self.class == ReadClass::Bulk,
        })?;
        self.pending_keys.extend(keys.iter().map(|key| (*key, link_index)));
        link.requests.push_back(request);
        Ok(())
    }

    /// Receives the next reply on the connection on which `key` is pending, or else on the fullest one. `check_wait`
    /// is called at least every `MAX_ROUTE_POLL_INTERVAL` while no reply arrives, and its error ends the wait.
    pub fn receive_reply(
        &mut self,
        key: &Key,
        check_wait: impl Fn() -> Result<()>,
        mut visit_page: impl FnMut(&FetchedPage<'_>),
    ) -> Result<()> {
        let find_other_key = || self.find_longest_backlog().expect("some request is pending").0;
        let key = if self.is_pending(key) { *key } else { find_other_key() };
        let link_index = self.pending_keys[&key];
        let Link { address, connection, requests } = &mut self.links[link_index];
        let connection = connection.as_mut().expect("a link with requests is connected");
        let mut receive_pages = || -> Result<()> {
            wait_for_reply(connection, || check_wait().and_then(|()| check_route(self.server, &key, address)))?;
            let earlier_byte_count = connection.get_received_byte_count();
            connection.receive_reply(|valid_lsn, page| {
                visit_page(&FetchedPage { key: &page.key, contents: page.contents, valid_lsn })
            })?;
            self.received_byte_count += connection.get_received_byte_count() - earlier_byte_count;
            Ok(())
        };
        if let Err(error) = receive_pages().add_context(|| format!("page server {address}")) {
            self.disconnect_link(link_index);
            return Err(error);
        }
        for key in requests.pop_front().expect("the reply had a request").keys {
            self.pending_keys.remove(&key);
        }
        Ok(())
    }
}
