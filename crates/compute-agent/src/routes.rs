//! Addresses of a database's shards.

use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_metadata::TableCache;
use branchline_metadata::records::{NodeRecord, ShardMapRecord};
use branchline_page_protocol::{ShardRoute, ShardRoutes};
use branchline_types::{DatabaseId, Error, ErrorKind, Result};
use tokio::time::timeout;

use crate::blocking::run_blocking;

const REQUEST_RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct RouteTable {
    pub shard_maps: TableCache<ShardMapRecord>,
    pub nodes: TableCache<NodeRecord>,
}

impl RouteTable {
    pub fn find_routes(&self, database: DatabaseId) -> Option<ShardRoutes> {
        let map = self.shard_maps.get_record(&database)?;
        let shards = map.shards.iter().map(|shard| {
            Some(ShardRoute { range: shard.range, address: self.nodes.get_record(&shard.node)?.data_address.clone() })
        });
        Some(ShardRoutes { stripe_size: map.stripe_size, shards: shards.collect::<Option<_>>()? })
    }

    /// Returns the routes once every shard has an address and they differ from `previous`. It has no timeout.
    pub async fn wait_for_routes(&self, database: DatabaseId, previous: Option<&ShardRoutes>) -> ShardRoutes {
        let find_new_routes = || self.find_routes(database).filter(|routes| Some(routes) != previous);
        tokio::select! {
            routes = self.shard_maps.wait_until(|_| find_new_routes()) => routes,
            routes = self.nodes.wait_until(|_| find_new_routes()) => routes,
        }
    }

    /// Runs a blocking, idempotent request, and repeats it while shards are unavailable or moving.
    pub async fn call_page_servers<T: Send + 'static>(
        &self,
        database: DatabaseId,
        send_request: impl Fn(&ShardRoutes) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (send_request, deadline) = (Arc::new(send_request), Instant::now() + REQUEST_RETRY_TIMEOUT);
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let routes = timeout(REQUEST_RETRY_TIMEOUT, self.wait_for_routes(database, None)).await;
            let routes = routes.map_err(|_| Error::unavailable(format!("database {database} has no page servers")))?;
            let (send_request, request_routes) = (send_request.clone(), routes.clone());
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
