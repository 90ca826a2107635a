//! The agent's clients of other nodes: etcd, log servers, page servers and other agents.

use std::time::Duration;

use branchline_log::LogClient;
use branchline_node::NodeContext;
use branchline_page_protocol::{StartState, fetch_start_state};
use branchline_rpc::Call;
use branchline_rpc::calls::agent::GetCommittedLsn;
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{BranchId, Error, Lsn, Result, ResultExt};
use tokio::time::sleep;

use crate::records::Records;
use crate::routes::RouteTable;

const PRIMARY_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct ClusterClient {
    pub context: NodeContext,
    pub log: LogClient,
    pub records: Records,
    pub routes: RouteTable,
}

impl ClusterClient {
    pub async fn connect(context: NodeContext) -> Result<Self> {
        let log = LogClient::start(&context).await?;
        let routes = RouteTable::new(context.metadata.watch_table().await?, log.get_nodes().clone());
        let records = Records::watch_tables(&context.metadata, log.get_nodes().clone()).await?;
        Ok(Self { context, log, records, routes })
    }

    pub async fn fetch_start_state(&self, branch: BranchId, lsn: Lsn) -> Result<StartState> {
        let credential = self.context.issue_node_credential();
        let fetch_state = move |routes: &_| fetch_start_state(routes, &credential, branch, lsn);
        let result = self.routes.call_page_servers(branch.get_database(), fetch_state).await;
        result.add_context(|| format!("reading the state of branch {branch} at {lsn}"))
    }

    pub async fn call_primary<C: Call>(&self, branch: BranchId, request: &C) -> Result<C::Response> {
        let record = self.records.assignments.get_record(&branch);
        let node = record.and_then(|record| self.records.nodes.get_record(&record.primary.node));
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
