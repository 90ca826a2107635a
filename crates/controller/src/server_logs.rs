//! Merges a branch's PostgreSQL log from all compute agents, because its earlier servers may have run on any of them.

use std::collections::BTreeMap;
use std::time::Duration;

use branchline_metadata::records::{NodeRecord, NodeRole};
use branchline_rpc::calls::server_logs::{ReadServerLog, ServerLogLine};
use branchline_types::{BranchId, Error, Result, Timestamp};
use futures::future::join_all;

use crate::api::{LogLine, ServerLog};
use crate::controller::Controller;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The time of the last returned line of each node. One time for all would lose lines if their clocks differ.
type Cursor = BTreeMap<String, Timestamp>;

pub async fn read_server_log(controller: &Controller, branch: BranchId, cursor: Option<&str>) -> Result<ServerLog> {
    let cursor_text = cursor.unwrap_or("{}");
    let mut cursor: Cursor = serde_json::from_str(cursor_text)
        .map_err(|_| Error::invalid_input(format!("cursor={cursor_text:?} is not from an earlier response")))?;
    let mut agents = controller.nodes.list_records(&());
    agents.retain(|node| node.role == NodeRole::ComputeAgent);
    let replies = join_all(agents.iter().map(|agent| read_agent_lines(controller, agent, branch, &cursor))).await;
    let mut lines = Vec::new();
    let mut unreachable_nodes = Vec::new();
    for (agent, reply) in agents.iter().zip(replies) {
        let node = agent.name.to_string();
        let Some(agent_lines) = reply else {
            unreachable_nodes.push(node);
            continue;
        };
        cursor.extend(agent_lines.last().map(|line| (node.clone(), line.time)));
        lines.extend(agent_lines.into_iter().map(|ServerLogLine { time, text }| LogLine {
            time,
            node: node.clone(),
            text,
        }));
    }
    lines.sort_by_key(|line| line.time);
    Ok(ServerLog { lines, cursor: serde_json::to_string(&cursor).map_err(Error::internal)?, unreachable_nodes })
}

async fn read_agent_lines(
    controller: &Controller,
    agent: &NodeRecord,
    branch: BranchId,
    cursor: &Cursor,
) -> Option<Vec<ServerLogLine>> {
    if !agent.is_reachable {
        return None;
    }
    let after = cursor.get(&agent.name.to_string()).copied().unwrap_or_default();
    controller.call_node(&agent.name, &ReadServerLog { branch, after }, CALL_TIMEOUT).await.ok()
}
