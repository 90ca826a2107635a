//! `branchline node`.

use std::time::Duration;

use branchline_controller::api::{Deleted, DrainProgress, DrainedNode, Node};
use branchline_types::Result;

use super::Session;
use super::swap::format_losses;
use crate::api_client::ApiClient;
use crate::output::{Output, format_table, start_spinner};
use crate::values::parse_name;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// List the registered nodes
    List,
    /// Move a node's work elsewhere, and give it no new work
    Drain {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Give a drained node work again
    Undrain {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Remove a drained node from the cluster
    Remove {
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

impl NodeCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        match self {
            Self::List => {
                let nodes: Vec<Node> = client.get_resource(&["nodes"]).await?;
                let header = ["NAME", "ROLE", "VERSION", "STATE", "ASSIGNMENTS", "ADDRESS", "FAILURE DOMAIN"];
                session.output.print_result(&nodes, |nodes| format_table(header, nodes.iter().cloned().map(format_row)))
            }
            Self::Drain { name } => {
                let path = ["nodes", &name, "drain"];
                let drain = report_drain_progress(&client, session.output, &name, client.run_action(&path));
                let node: DrainedNode = drain.await?;
                session.output.print_result(&node, |node| {
                    let losses: String = node.swaps.iter().map(|(branch, swap)| format_losses(branch, swap)).collect();
                    format!("Drained {name}. It can be stopped or removed.{losses}")
                })
            }
            Self::Undrain { name } => {
                let node: Node = client.run_action(&["nodes", &name, "undrain"]).await?;
                session.output.print_result(&node, |_| format!("{name} takes work again."))
            }
            Self::Remove { name } => {
                let path = ["nodes", &name];
                let removal = report_drain_progress(&client, session.output, &name, client.delete_resource(&path));
                let deleted: Deleted = removal.await?;
                session.output.print_result(&deleted, |_| format!("Removed {name}."))
            }
        }
    }
}

/// Runs `request`, and meanwhile prints each new reason for which the drain of the node `name` waits.
async fn report_drain_progress<T>(
    client: &ApiClient,
    output: Output,
    name: &str,
    request: impl Future<Output = T>,
) -> T {
    let spinner = start_spinner(format!("Draining {name}"));
    let print_reasons = async {
        let mut printed_items = Vec::new();
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let Ok(DrainProgress { waiting_for }) = client.get_resource(&["nodes", name, "drain"]).await else {
                continue;
            };
            for item in waiting_for.iter().filter(|item| !printed_items.contains(*item)) {
                spinner.suspend(|| output.print_note(&format!("Waiting for {item}")));
            }
            printed_items = waiting_for;
        }
    };
    tokio::select! {
        result = request => result,
        never = print_reasons => never,
    }
}

fn format_row(node: Node) -> [String; 7] {
    let state = match (node.reachable, node.draining) {
        (false, _) => "unreachable",
        (true, true) => "draining",
        (true, false) => "active",
    };
    let state = [&[state.to_owned()][..], &node.faults].concat().join(", ");
    let assignment_count = node.assignment_count.to_string();
    [node.name, node.role, node.version, state, assignment_count, node.address, node.failure_domain]
}
