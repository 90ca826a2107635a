//! A local gateway's link to one of the cluster's gateways, and the routes that it has received.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use branchline_rpc::calls::NODE_PROTOCOL_VERSION;
use branchline_rpc::{Call, Link, RpcRouter};
use branchline_session_protocol::encode_message;
use branchline_types::{BranchId, DatabaseId, Error, Result, ResultExt, Secret};
use branchline_wire::{load_client_config, parse_server_name};
use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use super::calls::{ATTACH_REQUEST_CODE, AttachRequest, FollowDatabase, ResolveRoute, RouteUpdate, UpdateRoutes};
use crate::Config;
use crate::directory::{LOOKUP_TIMEOUT, Route};
use crate::peer::configure_socket;
use crate::protocol::{HEADER_BYTES, Messages, SSL_REQUEST_CODE, SqlError, response};
use crate::route::RouteName;
use crate::upstream::{BranchServers, EndpointState};

const ATTACH_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_ERROR_BYTES: u64 = 4096;

type LinkStream = Either<TcpStream, TlsStream<TcpStream>>;

pub struct UplinkConnector {
    addresses: Vec<String>,
    request: AttachRequest,
    tls: Option<TlsConnector>,
    allow_plaintext: bool,
}

impl UplinkConnector {
    pub fn new(addresses: Vec<String>, token: Secret, ca_file: Option<&Path>, allow_plaintext: bool) -> Result<Self> {
        let tls = ca_file.map(load_client_config).transpose()?.map(TlsConnector::from);
        Ok(Self {
            addresses,
            request: AttachRequest { protocol_version: NODE_PROTOCOL_VERSION, token },
            tls,
            allow_plaintext,
        })
    }

    /// Waits for a reachable gateway, but fails for a wrong token or certificate.
    pub async fn attach_first(&self) -> Result<LinkStream> {
        let mut is_reported = false;
        loop {
            match self.attach_to_any().await {
                Err(error) if error.is_retryable() => {
                    if !std::mem::replace(&mut is_reported, true) {
                        tracing::warn!(%error, "waiting for a gateway");
                    }
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// Tries each gateway once. It returns a retryable error if there was one.
    async fn attach_to_any(&self) -> Result<LinkStream> {
        let mut addresses = self.addresses.clone();
        addresses.shuffle(&mut rand::rng());
        let mut errors = Vec::new();
        for address in addresses {
            let result = timeout(ATTACH_TIMEOUT, self.attach_to(&address)).await.map_err(Error::unavailable).flatten();
            match result.add_context(|| format!("cannot attach to the gateway at {address}")) {
                Ok(stream) => {
                    tracing::info!(address, "attached to a gateway");
                    return Ok(stream);
                }
                Err(error) => errors.push(error),
            }
        }
        Err(errors.into_iter().max_by_key(Error::is_retryable).expect("there is at least one address"))
    }

    async fn open_stream(&self, address: &str) -> Result<LinkStream> {
        let mut socket = TcpStream::connect(address).await.map_err(Error::unavailable)?;
        configure_socket(&socket)?;
        let Some(tls) = &self.tls else {
            let is_private = self.allow_plaintext || socket.peer_addr()?.ip().is_loopback();
            return is_private
                .then_some(Either::Left(socket))
                .ok_or_else(|| Error::invalid_input("it is on another host, so pass --ca-file"));
        };
        socket.write_all(&Messages::default().put_packet(&[&SSL_REQUEST_CODE.to_be_bytes()]).0).await?;
        if socket.read_u8().await? != b'S' {
            return Err(Error::invalid_input("it offers no TLS, which --ca-file requires"));
        }
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        match tls.connect(parse_server_name(host)?, socket).await {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => Err(Error::unauthorized(error)),
            result => Ok(Either::Right(result?)),
        }
    }

    async fn attach_to(&self, address: &str) -> Result<LinkStream> {
        let mut stream = self.open_stream(address).await?;
        let request = encode_message(&self.request);
        stream.write_all(&Messages::default().put_packet(&[&ATTACH_REQUEST_CODE.to_be_bytes(), &request]).0).await?;
        stream.flush().await?;
        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        if header[0] == response::READY_FOR_QUERY {
            return Ok(stream);
        }
        let mut error = SqlError(Vec::new());
        stream.take(MAX_ERROR_BYTES).read_to_end(&mut error.0).await?;
        Err(if error.is_transient() { Error::unavailable(error) } else { Error::unauthorized(error) })
    }
}

#[derive(Default)]
pub struct DatabaseRoutes {
    pub endpoints: HashMap<String, EndpointState>,
    pub branches: HashMap<BranchId, BranchServers>,
}

pub struct Uplink {
    /// It keeps its contents without a link, so open connections continue.
    pub routes: watch::Sender<HashMap<DatabaseId, DatabaseRoutes>>,
    /// The current link, or why there is none.
    link: watch::Sender<Result<Link>>,
    /// A call can wait for a branch's server.
    call_timeout: Duration,
}

impl Uplink {
    pub fn new(config: &Config) -> Self {
        Self {
            routes: Default::default(),
            link: watch::Sender::new(Err(Error::unavailable("the local gateway is starting"))),
            call_timeout: Duration::from_secs(config.server_timeout_seconds.into()) + LOOKUP_TIMEOUT,
        }
    }

    /// Serves the link on `stream`, and attaches again whenever it ends.
    pub async fn maintain_link<S>(
        &self,
        connector: &UplinkConnector,
        mut stream: LinkStream,
        build_router: impl Fn() -> RpcRouter<S>,
    ) -> Infallible {
        loop {
            let (link, driver) = Link::create();
            drop(self.link.send_replace(Ok(link.clone())));
            let calls: Vec<_> = self.routes.borrow().keys().map(|&database| FollowDatabase { database }).collect();
            let follow_databases = join_all(calls.iter().map(|call| link.send_call(call, self.call_timeout)));
            let (mut error, _) = tokio::join!(driver.serve_stream(stream, build_router()), follow_databases);
            stream = loop {
                if self.link.send_replace(Err(error.clone())).err().is_none_or(|last| last.kind != error.kind) {
                    tracing::warn!(%error, "new logins fail until a gateway accepts this local gateway again");
                }
                match connector.attach_to_any().await {
                    Ok(stream) => break stream,
                    Err(attach_error) => error = attach_error,
                }
                sleep(RETRY_DELAY).await;
            };
        }
    }

    pub async fn send_call<C: Call>(&self, call: &C) -> Result<C::Response> {
        let is_open = |link: &Result<Link>| link.as_ref().is_ok_and(|link| !link.is_closed());
        drop(timeout(LOOKUP_TIMEOUT, self.link.subscribe().wait_for(is_open)).await);
        let link = self.link.borrow().clone()?;
        link.send_call(call, self.call_timeout).await
    }

    /// Returns once `routes` has the route.
    pub async fn resolve_name(&self, name: &RouteName) -> Result<Route> {
        let route = self.send_call(&ResolveRoute { name: name.clone() }).await?;
        let has_route = |routes: &HashMap<DatabaseId, DatabaseRoutes>| {
            routes.get(&route.get_database()).is_some_and(|routes| match &route {
                Route::Branch(_) => true,
                Route::Endpoint((_, name)) => routes.endpoints.contains_key(name),
            })
        };
        let has_arrived = timeout(LOOKUP_TIMEOUT, self.routes.subscribe().wait_for(has_route)).await.is_ok();
        has_arrived.then_some(route).ok_or_else(|| Error::unavailable(format!("the route of {name} has not arrived")))
    }

    pub fn apply_updates(&self, UpdateRoutes { database, is_snapshot, updates }: UpdateRoutes) {
        self.routes.send_modify(|databases| {
            let routes = databases.entry(database).or_default();
            if is_snapshot {
                *routes = DatabaseRoutes::default();
            }
            for update in updates {
                match update {
                    RouteUpdate::Endpoint(name, Some(state)) => drop(routes.endpoints.insert(name, state)),
                    RouteUpdate::Endpoint(name, None) => drop(routes.endpoints.remove(&name)),
                    RouteUpdate::Branch(branch, Some(servers)) => drop(routes.branches.insert(branch, servers)),
                    RouteUpdate::Branch(branch, None) => drop(routes.branches.remove(&branch)),
                }
            }
        });
    }
}
