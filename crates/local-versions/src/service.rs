//! Takes the page servers' place for one starting server. It answers from the local versions, and forwards the rest.
//!
//! Local pages are read at the server's start, and a reply that has one claims no later LSN. The server checks that LSN
//! against its own writes, as with any reply, so it never accepts a page that it has changed since.

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use branchline_cluster_client::routes::RouteTable;
use branchline_compute_shared::SharedServer;
use branchline_node::NodeContext;
use branchline_page_protocol::{
    MAX_BATCH_PAGES, Page, ReadRequest, Request, ShardRoute, ShardRoutes, encode_page_reply,
};
use branchline_page_server::lower_thread_priority;
use branchline_types::{BranchId, Error, HashRange, Key, Lsn, Result, StripeSize};
use branchline_wire::Scope;
use branchline_wire::blocking::Connection;
use prometheus_client::metrics::counter::Counter;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::demand::{DemandMonitor, DemandTime};
use crate::remote::{PageImage, RemoteReader};
use crate::store::Snapshot;

/// The local versions also hold pages that are newer or older than the hot set that the server loads.
const LIFETIME_AFTER_WARMING: Duration = Duration::from_secs(30);
/// After the routes have changed, this long is left for the requests in flight.
const CLOSING_DELAY: Duration = Duration::from_secs(1);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

/// The metrics of all services on a host.
pub struct ReadCounters {
    pub local_pages: Counter,
    pub forwarded_pages: Counter,
}

pub struct LocalPageService {
    listener: TcpListener,
    handler: Arc<Handler>,
}

struct Handler {
    context: NodeContext,
    branch: BranchId,
    server: Arc<SharedServer>,
    snapshot: Snapshot,
    /// The server's lowest read LSN. Its own records between the snapshot and here change no local page.
    start_lsn: Lsn,
    remote: RemoteReader,
    local_pages: Counter,
    forwarded_pages: Counter,
    /// This server's share of those two metrics.
    page_counts: [AtomicUsize; 2],
    demand_time: DemandTime,
    lifetime: CancellationToken,
}

impl LocalPageService {
    /// Points the routes of `server` to the service.
    pub async fn bind(
        context: &NodeContext,
        routes: &RouteTable,
        counters: &ReadCounters,
        server: &Arc<SharedServer>,
        snapshot: Snapshot,
        start_lsn: Lsn,
    ) -> Result<Self> {
        // The node's certificate names this host, and need not name a loopback address.
        let host = context.get_host();
        let listener = TcpListener::bind(format!("{host}:0")).await?;
        let route = ShardRoute { range: HashRange::FULL, address: format!("{host}:{}", listener.local_addr()?.port()) };
        let branch = server.get_routing()?.branch;
        server.set_shard_routes(ShardRoutes { stripe_size: StripeSize::DEFAULT, shards: vec![route] })?;
        let credential =
            routes.require_generation(context.issue_credential(Scope::Branch(branch)), branch.get_database());
        let handler = Handler {
            context: context.clone(),
            branch,
            server: server.clone(),
            snapshot,
            start_lsn,
            remote: RemoteReader::new(routes.clone(), credential),
            local_pages: counters.local_pages.clone(),
            forwarded_pages: counters.forwarded_pages.clone(),
            page_counts: Default::default(),
            demand_time: DemandTime::default(),
            lifetime: CancellationToken::new(),
        };
        Ok(Self { listener, handler: Arc::new(handler) })
    }

    /// Returns some time after `warming` has completed. The caller must then give the server the page servers' routes.
    pub async fn serve_until(self, warming: impl Future<Output = ()>) {
        let _lifetime_guard = self.handler.lifetime.clone().drop_guard();
        tokio::select! {
            () = warming => {
                let [local_count, forwarded_count] = self.handler.page_counts.each_ref().map(|count| count.load(Relaxed));
                tracing::info!(local_count, forwarded_count, "warmed from local versions");
                timeout(LIFETIME_AFTER_WARMING, self.accept_connections()).await.ok();
            }
            Err(error) = self.accept_connections() => tracing::warn!(%error, "the local page service failed"),
        }
    }

    async fn accept_connections(&self) -> Result<()> {
        loop {
            let socket = self.listener.accept().await?.0.into_std()?;
            let handler = self.handler.clone();
            let runtime = Handle::current();
            std::thread::Builder::new().name("local-pages".into()).spawn(move || {
                let _runtime_guard = runtime.enter();
                if let Err(error) = handler.serve_connection(socket) {
                    tracing::debug!(%error, "a local page connection ended");
                }
            })?;
        }
    }
}

impl Handler {
    fn serve_connection(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        socket.set_nonblocking(false)?;
        socket.set_write_timeout(Some(WRITE_TIMEOUT))?;
        let (connection, scope) = Connection::accept(socket, &self.context.cluster_secret, self.context.tls.as_ref())?;
        scope.check_branch(self.branch)?;
        connection.get_socket().set_read_timeout(Some(CLOSING_DELAY))?;
        let Connection { mut reader, mut writer } = connection;
        let mut has_low_priority = false;
        let mut demand_monitor = DemandMonitor::new(&self.demand_time);
        loop {
            while !reader.wait_for_frame()? {
                if self.lifetime.is_cancelled() {
                    return Ok(());
                }
            }
            let mut requests = match reader.receive_message()? {
                Request::Ping => {
                    writer.send_message(&Ok::<_, Error>(()))?;
                    continue;
                }
                request => vec![self.check_request(request)?],
            };
            // Pipelined requests share the round trip of their misses.
            while reader.has_frame()
                && requests.iter().map(|request| request.keys.len()).sum::<usize>() < MAX_BATCH_PAGES
            {
                requests.push(self.check_request(reader.receive_message()?)?);
            }
            if requests[0].has_low_priority && !std::mem::replace(&mut has_low_priority, true) {
                lower_thread_priority();
            }
            // No client waits for a standby's reads, but a swap waits for its copy.
            if requests[0].is_background && self.server.is_primary() {
                demand_monitor.wait_for_low_demand();
            }
            match self.read_pages(&merge_requests(&requests)) {
                Ok(pages) => {
                    let mut pages = &pages[..];
                    for request in &requests {
                        let pages = pages.split_off(..request.keys.len()).expect("each key has a page");
                        writer.queue_frame(|frame| encode_reply(frame, &request.keys, pages));
                    }
                }
                Err(error) => requests.iter().for_each(|_| writer.queue_message(&Err::<(), _>(&error))),
            }
            writer.flush_frames()?;
        }
    }

    fn check_request(&self, request: Request<'_>) -> Result<ReadRequest> {
        match request {
            Request::ReadPages(request) if (1..=MAX_BATCH_PAGES).contains(&request.keys.len()) => {
                Scope::Branch(self.branch).check_branch(request.branch).map(|()| request)
            }
            _ => Err(Error::invalid_input(format!("expected a read of 1 to {MAX_BATCH_PAGES} pages"))),
        }
    }

    /// Returns each page with an LSN up to which it has every change.
    fn read_pages(&self, request: &ReadRequest) -> Result<Vec<(PageImage, Lsn)>> {
        let start_time = Instant::now();
        let local_pages = Handle::current().block_on(self.snapshot.read_pages(&request.keys));
        if !request.is_background {
            self.demand_time.add_read(start_time.elapsed());
        }
        let mut pages = Vec::with_capacity(request.keys.len());
        let mut missing_indexes = Vec::new();
        for (key, page) in request.keys.iter().zip(local_pages) {
            let page = if self.server.is_written_after(key, self.start_lsn)? { None } else { page };
            missing_indexes.extend(page.is_none().then_some(pages.len()));
            pages.push((page.map(|page| (self.start_lsn, page)), self.start_lsn));
        }
        let local_count = pages.len() - missing_indexes.len();
        self.local_pages.inc_by(local_count as u64);
        self.forwarded_pages.inc_by(missing_indexes.len() as u64);
        self.page_counts[0].fetch_add(local_count, Relaxed);
        self.page_counts[1].fetch_add(missing_indexes.len(), Relaxed);
        for indexes in missing_indexes.chunks(MAX_BATCH_PAGES) {
            let keys = indexes.iter().map(|index| request.keys[*index]).collect();
            let (images, valid_lsn) = self.remote.read_pages(&ReadRequest { keys, ..*request })?;
            indexes.iter().zip(images).for_each(|(index, image)| pages[*index] = (image, valid_lsn));
        }
        Ok(pages)
    }
}

/// Returns the request that the server would have sent for all of the pages at once.
fn merge_requests(requests: &[ReadRequest]) -> ReadRequest {
    let mut merged = requests[0].clone();
    for request in &requests[1..] {
        merged.lsn = merged.lsn.max(request.lsn);
        merged.not_modified_since = merged.not_modified_since.max(request.not_modified_since);
        merged.keys.extend(&request.keys);
    }
    merged
}

fn encode_reply(frame: &mut Vec<u8>, keys: &[Key], pages: &[(PageImage, Lsn)]) {
    let valid_lsn = pages.iter().map(|(_, lsn)| *lsn).min().expect("a request has a key");
    let pages = keys.iter().zip(pages).map(|(&key, (image, _))| {
        let (version, contents) = image.as_ref().map(|(version, page)| (*version, &**page)).unzip();
        Page { key, version: version.unwrap_or_default(), contents }
    });
    encode_page_reply(frame, valid_lsn, &pages.collect::<Vec<_>>(), false);
}
