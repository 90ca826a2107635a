//! A compute agent's clients of other nodes: etcd, log servers, page servers and other agents.

pub mod blocking;
mod page_server_pings;
pub mod records;
pub mod routes;
mod state_timeouts;

use std::sync::Arc;
use std::time::{Duration, Instant};

use branchline_log::LogClient;
use branchline_metadata::records::ShardMapRecord;
use branchline_node::NodeContext;
use branchline_page_protocol::{StartState, fetch_start_state_within};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::GetCommittedLsn;
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{BranchId, DatabaseId, Error, Generation, Lsn, Result, ResultExt};
use tokio::time::{sleep, timeout};

use crate::records::Records;
use crate::routes::RouteTable;
use crate::state_timeouts::StateTimeouts;

const PRIMARY_RETRY_DELAY: Duration = Duration::from_millis(500);
const WATCH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ClusterClient {
    pub context: NodeContext,
    pub log: LogClient,
    pub records: Records,
    pub routes: RouteTable,
    state_timeouts: Arc<StateTimeouts>,
}

impl ClusterClient {
    pub async fn connect(context: NodeContext) -> Result<Self> {
        let log = LogClient::start(&context).await?;
        let routes = RouteTable::new(context.metadata.watch_table().await?, log.get_nodes().clone());
        let records = Records::watch_tables(&context.metadata, log.get_nodes().clone()).await?;
        Ok(Self { context, log, records, routes, state_timeouts: Arc::default() })
    }

    /// Returns the lowest generation in the current shard map, once the cache has that map.
    async fn refresh_shard_map(&self, database: DatabaseId) -> Result<Generation> {
        let map = self.context.metadata.get_required::<ShardMapRecord>(&database).await?;
        let arrival = self
            .routes
            .shard_maps
            .wait_until(|maps| maps.get_record(&database).filter(|cached| cached.revision >= map.revision));
        match timeout(WATCH_TIMEOUT, arrival).await {
            Ok(_) => Ok(map.get_min_generation()),
            Err(_) => Err(Error::unavailable(format!("the shard map did not arrive within {WATCH_TIMEOUT:?}"))),
        }
    }

    /// Also returns the generation that it required of the page servers.
    async fn request_start_state(&self, branch: BranchId, lsn: Lsn) -> Result<(StartState, Option<Generation>)> {
        let (route_table, timeouts) = (self.routes.clone(), self.state_timeouts.clone());
        let credential = self.context.issue_node_credential();
        let fetch_state = move |routes: &_| {
            let credential = route_table.require_generation(credential.clone(), branch.get_database());
            let start_time = Instant::now();
            let result = fetch_start_state_within(routes, &credential, branch, lsn, timeouts.get_timeout(branch));
            timeouts.record_fetch(branch, start_time.elapsed(), result.is_ok());
            Ok((result?, credential.min_generation.map(|(_, generation)| generation)))
        };
        self.routes.call_page_servers(branch.get_database(), fetch_state).await
    }

    /// The state comes from page servers that have seen every forced recovery before the call.
    pub async fn fetch_start_state(&self, branch: BranchId, lsn: Lsn) -> Result<StartState> {
        let fetch_state = async {
            let ((state, required_generation), generation) =
                tokio::try_join!(self.request_start_state(branch, lsn), self.refresh_shard_map(branch.get_database()))?;
            match required_generation >= Some(generation) {
                true => Ok(state),
                false => self.request_start_state(branch, lsn).await.map(|(state, _)| state),
            }
        };
        fetch_state.await.add_context(|| format!("reading the state of branch {branch} at {lsn}"))
    }

    pub async fn call_primary<C: Call>(&self, branch: BranchId, request: &C) -> Result<C::Response> {
        let record = self.records.assignments.get_record(&branch);
        let node = record.and_then(|record| self.records.nodes.get_record(&record.get_primary().node));
        let node = node.ok_or_else(|| Error::unavailable(format!("branch {branch} has no primary")))?;
        self.context.rpc.send_call(&node.control_address, request, CALL_TIMEOUT).await
    }

    /// Asks the primary, because asking the log servers for the head can end the epoch of a writer that lacks its lease.
    pub async fn wait_for_committed_lsn(&self, branch: BranchId) -> Lsn {
        loop {
            match self.call_primary(branch, &GetCommittedLsn { branch }).await {
                Ok(lsn) => return lsn,
                Err(_) => sleep(PRIMARY_RETRY_DELAY).await,
            }
        }
    }
}
