//! Takes the page servers' place for one starting server. It answers from the local versions, and forwards the rest.
//!
//! Local pages are read at the server's start, and a reply that has one claims no later LSN. The server checks that LSN
//! against its own writes, as with any reply, so it never accepts a page that it has changed since.

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_node::NodeContext;
use branchline_page_protocol::{
    MAX_BATCH_PAGES, Page, ReadRequest, Request, ShardRoute, ShardRoutes, encode_page_reply,
};
use branchline_page_server::lower_thread_priority;
use branchline_types::{BranchId, Error, HashRange, Lsn, Result, StripeSize};
use branchline_wire::Scope;
use branchline_wire::blocking::Connection;
use prometheus_client::metrics::counter::Counter;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::remote::{PageImage, RemoteReader};
use super::store::Snapshot;
use crate::metrics::Metrics;
use crate::routes::RouteTable;

/// The local versions also hold pages that are newer or older than the hot set that the server loads.
const LIFETIME_AFTER_WARMING: Duration = Duration::from_secs(30);
/// After the routes have changed, this long is left for the requests in flight.
const CLOSING_DELAY: Duration = Duration::from_secs(1);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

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
    lifetime: CancellationToken,
}

impl LocalPageService {
    /// Points the routes of `server` to the service.
    pub async fn bind(
        context: &NodeContext,
        routes: &RouteTable,
        metrics: &Metrics,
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
        let handler = Handler {
            context: context.clone(),
            branch,
            server: server.clone(),
            snapshot,
            start_lsn,
            remote: RemoteReader::new(routes.clone(), context.issue_credential(Scope::Branch(branch))),
            local_pages: metrics.local_version_reads.clone(),
            forwarded_pages: metrics.local_version_misses.clone(),
            page_counts: Default::default(),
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
        loop {
            while !reader.wait_for_frame()? {
                if self.lifetime.is_cancelled() {
                    return Ok(());
                }
            }
            let request = match reader.receive_message()? {
                Request::ReadPages(request) if request.keys.len() <= MAX_BATCH_PAGES => request,
                Request::Ping => {
                    writer.send_message(&Ok::<_, Error>(()))?;
                    continue;
                }
                _ => return Err(Error::invalid_input(format!("expected a read of at most {MAX_BATCH_PAGES} pages"))),
            };
            Scope::Branch(self.branch).check_branch(request.branch)?;
            if request.is_background && !std::mem::replace(&mut has_low_priority, true) {
                lower_thread_priority();
            }
            match self.read_pages(&request) {
                Ok((images, lsn)) => {
                    let pages = request.keys.iter().zip(&images).map(|(&key, image)| {
                        let (version, contents) = image.as_ref().map(|(version, page)| (*version, &**page)).unzip();
                        Page { key, version: version.unwrap_or_default(), contents }
                    });
                    writer.queue_frame(|frame| encode_page_reply(frame, lsn, &pages.collect::<Vec<_>>(), false));
                    writer.flush_frames()?;
                }
                Err(error) => writer.send_message(&Err::<(), _>(error))?,
            }
        }
    }

    fn read_pages(&self, request: &ReadRequest) -> Result<(Vec<PageImage>, Lsn)> {
        let local_pages = Handle::current().block_on(self.snapshot.read_pages(&request.keys));
        let mut images = Vec::with_capacity(request.keys.len());
        let mut missing_keys = Vec::new();
        for (key, page) in request.keys.iter().zip(local_pages) {
            let page = if self.server.is_written_after(key, self.start_lsn)? { None } else { page };
            missing_keys.extend(page.is_none().then_some(*key));
            images.push(page.map(|page| (self.start_lsn, page)));
        }
        let local_count = images.len() - missing_keys.len();
        self.local_pages.inc_by(local_count as u64);
        self.forwarded_pages.inc_by(missing_keys.len() as u64);
        self.page_counts[0].fetch_add(local_count, Relaxed);
        self.page_counts[1].fetch_add(missing_keys.len(), Relaxed);
        if missing_keys.is_empty() {
            return Ok((images, self.start_lsn));
        }
        let (remote_images, remote_lsn) = self.remote.read_pages(&ReadRequest { keys: missing_keys, ..*request })?;
        images.iter_mut().filter(|image| image.is_none()).zip(remote_images).for_each(|(slot, image)| *slot = image);
        Ok((images, if local_count == 0 { remote_lsn } else { remote_lsn.min(self.start_lsn) }))
    }
}
