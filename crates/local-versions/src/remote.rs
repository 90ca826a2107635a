//! Blocking page reads of the agent itself, over pooled connections.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use branchline_cluster_client::routes::RouteTable;
use branchline_page_protocol::{PageConnection, READ_TIMEOUT, ReadRequest};
use branchline_postgres_format::Page;
use branchline_types::{Error, Lsn, Result};
use branchline_wire::Credential;
use parking_lot::Mutex;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A page and the LSN of its last change, or `None` if the page does not exist.
pub type PageImage = Option<(Lsn, Box<Page>)>;

pub struct RemoteReader {
    routes: RouteTable,
    credential: Credential,
    /// By address and `has_low_priority`, because such a read lowers its connection's priority for good.
    idle_connections: Mutex<HashMap<(String, bool), Vec<PageConnection>>>,
}

impl RemoteReader {
    pub fn new(routes: RouteTable, credential: Credential) -> Self {
        Self { routes, credential, idle_connections: Mutex::default() }
    }

    /// Reads from all involved page servers in parallel. Returns the pages in order, and an LSN up to which they have
    /// every change.
    pub fn read_pages(&self, request: &ReadRequest) -> Result<(Vec<PageImage>, Lsn)> {
        let database = request.branch.get_database();
        let build_error = || Error::unavailable(format!("database {database} has no page servers"));
        let routes = self.routes.find_routes(database).ok_or_else(build_error)?;
        let start_time = Instant::now();
        let check_wait = || match self.routes.find_routes(database).as_ref() == Some(&routes) {
            true if start_time.elapsed() < READ_TIMEOUT => Ok(()),
            true => Err(Error::unavailable(format!("no reply from a page server within {READ_TIMEOUT:?}"))),
            false => Err(Error::unavailable("a shard has moved")),
        };
        let mut indexes_by_address = BTreeMap::<_, Vec<_>>::new();
        for (index, key) in request.keys.iter().enumerate() {
            indexes_by_address.entry(routes.get_address(key)).or_default().push(index);
        }
        let mut pending_reads = Vec::new();
        for (address, indexes) in indexes_by_address {
            let pool_key = (address.to_owned(), request.has_low_priority);
            let idle_connection = self.idle_connections.lock().get_mut(&pool_key).and_then(Vec::pop);
            let connect = || PageConnection::connect_while(address, &self.credential, POLL_INTERVAL, &check_wait);
            let mut connection = idle_connection.map_or_else(connect, Ok)?;
            connection.get_socket().set_read_timeout(Some(POLL_INTERVAL))?;
            let keys = indexes.iter().map(|index| request.keys[*index]).collect();
            connection.send_read(ReadRequest {
                keys,
                is_compressed: connection.should_compress(indexes.len()),
                ..*request
            })?;
            pending_reads.push((pool_key, connection, indexes));
        }
        let mut pages = vec![None; request.keys.len()];
        let mut valid_lsn = request.lsn;
        for (pool_key, mut connection, indexes) in pending_reads {
            while !connection.wait_for_reply()? {
                check_wait()?;
            }
            let mut indexes = indexes.into_iter();
            valid_lsn = valid_lsn.min(connection.receive_pages(|page| {
                let index = indexes.next().expect("the reply matches the request");
                pages[index] = page.contents.map(|contents| (page.version, Box::new(*contents)));
            })?);
            self.idle_connections.lock().entry(pool_key).or_default().push(connection);
        }
        Ok((pages, valid_lsn))
    }
}
