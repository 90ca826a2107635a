//! Sends one part of the copy to the page servers.

use branchline_cluster_client::blocking::run_blocking;
use branchline_cluster_client::routes::RouteTable;
use branchline_page_protocol::{ImportId, Importer, ShardRoutes};
use branchline_types::{DatabaseId, Error, Lsn, Result};

use crate::record::Import;

/// The owners of the database's shards when an attempt began.
pub struct Destination<'a> {
    import: &'a Import,
    start_lsn: Lsn,
    database: DatabaseId,
    route_table: RouteTable,
    routes: ShardRoutes,
}

impl<'a> Destination<'a> {
    pub async fn find_owners(import: &'a Import, start_lsn: Lsn) -> Self {
        let (route_table, database) = (import.cluster.routes.exclude_replicas(), import.branch.get_database());
        let routes = route_table.wait_for_routes(database, None).await;
        Self { import, start_lsn, database, route_table, routes }
    }

    /// A hung page server keeps the blocking `request` waiting, so a change of routes abandons it.
    pub async fn run_request<T: Send + 'static>(
        &self,
        request: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        tokio::select! {
            result = run_blocking(request) => result,
            _ = self.route_table.wait_for_routes(self.database, Some(&self.routes)) => Err(Error::unavailable("a shard has moved")),
        }
    }

    /// With `is_last`, finishing the part completes the branch's first state.
    pub async fn begin_part(&self, is_last: bool) -> Result<Importer> {
        let begin = if is_last { Importer::begin_import } else { Importer::begin_part };
        let credential = self.import.cluster.context.issue_node_credential();
        let (routes, branch, lsn) = (self.routes.clone(), self.import.branch, self.start_lsn);
        // The branch's log fixes `lsn` before the first part, so all attempts on all agents have this ID.
        self.run_request(move || begin(&routes, &credential, branch, lsn, ImportId(lsn.0))).await
    }
}
