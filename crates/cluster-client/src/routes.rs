//! Addresses of a database's shards.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::TableCache;
use branchline_metadata::placement::list_page_servers;
use branchline_metadata::records::{NodeRecord, ShardMapRecord};
use branchline_page_protocol::{ShardRoute, ShardRoutes};
use branchline_types::{DatabaseId, Error, ErrorKind, Result};
use branchline_wire::Credential;
use tokio::time::timeout;

use crate::blocking::run_blocking;
use crate::page_server_pings::{SilentAddresses, ping_page_servers};

const REQUEST_RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// It routes the shards of a silent page server to their replicas.
#[derive(Clone)]
pub struct RouteTable {
    pub shard_maps: TableCache<ShardMapRecord>,
    pub nodes: TableCache<NodeRecord>,
    silent_addresses: SilentAddresses,
}

impl RouteTable {
    pub fn new(shard_maps: TableCache<ShardMapRecord>, nodes: TableCache<NodeRecord>) -> Self {
        Self { shard_maps, nodes, silent_addresses: SilentAddresses::default() }
    }

    /// Returns a table that routes only to owners, for requests that write.
    pub fn exclude_replicas(&self) -> Self {
        Self::new(self.shard_maps.clone(), self.nodes.clone())
    }

    /// Makes page servers refuse `credential` while their shard map is older than the cached one. After
    /// `ClusterClient::fetch_start_state`, that map includes every forced recovery before the state.
    pub fn require_generation(&self, mut credential: Credential, database: DatabaseId) -> Credential {
        credential.min_generation =
            self.shard_maps.get_record(&database).map(|map| (database, map.get_min_generation()));
        credential
    }

    /// `list_databases` returns each server's database, and whether that server has read a page since the last call.
    pub async fn ping_owners(
        &self,
        credential: Credential,
        mut list_databases: impl FnMut() -> Vec<(DatabaseId, bool)>,
    ) -> Infallible {
        let list_addresses = || {
            let mut addresses = HashMap::new();
            for (database, has_read) in list_databases() {
                for shard in self.build_routes(database, &BTreeSet::new()).into_iter().flat_map(|routes| routes.shards)
                {
                    *addresses.entry(shard.address).or_default() |= has_read;
                }
            }
            addresses
        };
        ping_page_servers(&self.silent_addresses, credential, list_addresses).await
    }

    fn build_routes(&self, database: DatabaseId, silent_addresses: &BTreeSet<String>) -> Option<ShardRoutes> {
        let map = self.shard_maps.get_record(&database)?;
        let find_address = |name| Some(self.nodes.get_record(name)?.data_address.clone());
        let shards =
            map.shards.iter().map(|shard| Some(ShardRoute { range: shard.range, address: find_address(&shard.node)? }));
        let mut shards: Vec<_> = shards.collect::<Option<_>>()?;
        let silent_shards =
            map.shards.iter().zip(&shards).filter(|(_, route)| silent_addresses.contains(&route.address));
        for owner in BTreeSet::from_iter(silent_shards.map(|(shard, _)| &shard.node)) {
            for (index, secondary) in map.list_secondaries(owner, &list_page_servers(&self.nodes)) {
                let secondary = self.nodes.get_record(secondary);
                if let Some(secondary) = secondary.filter(|node| !silent_addresses.contains(&node.data_address)) {
                    shards[index].address.clone_from(&secondary.data_address);
                }
            }
        }
        Some(ShardRoutes { stripe_size: map.stripe_size, shards })
    }

    pub fn find_routes(&self, database: DatabaseId) -> Option<ShardRoutes> {
        let silent_addresses = self.silent_addresses.borrow().clone();
        self.build_routes(database, &silent_addresses)
    }

    /// Returns the routes once every shard has an address and they differ from `previous`. It has no timeout.
    pub async fn wait_for_routes(&self, database: DatabaseId, previous: Option<&ShardRoutes>) -> ShardRoutes {
        let find_new_routes = || self.find_routes(database).filter(|routes| Some(routes) != previous);
        let mut silent_addresses = self.silent_addresses.subscribe();
        loop {
            tokio::select! {
                routes = self.shard_maps.wait_for_prefix(&database, |_| find_new_routes()) => return routes,
                routes = self.nodes.wait_until(|_| find_new_routes()) => return routes,
                _ = silent_addresses.changed() => {}
            }
        }
    }

    /// Runs a blocking, idempotent request, and repeats it while shards are unavailable or moving.
    pub async fn call_page_servers<T: Send + 'static>(
        &self,
        database: DatabaseId,
        send_request: impl Fn(&ShardRoutes) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let send_request = Arc::new(send_request);
        let deadline = Instant::now() + REQUEST_RETRY_TIMEOUT;
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let routes = timeout(REQUEST_RETRY_TIMEOUT, self.wait_for_routes(database, None)).await;
            let routes = routes.map_err(|_| Error::unavailable(format!("database {database} has no page servers")))?;
            let send_request = send_request.clone();
            let request_routes = routes.clone();
            // A hung page server keeps the blocking call waiting, so a change of routes abandons it.
            let result = tokio::select! {
                result = run_blocking(move || send_request(&request_routes)) => result,
                _ = self.wait_for_routes(database, Some(&routes)) => continue,
            };
            match result {
                Err(Error { kind: ErrorKind::Unavailable | ErrorKind::Fenced, .. }) if Instant::now() < deadline => {}
                result => return result,
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        }
    }
}
