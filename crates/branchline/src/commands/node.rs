//! `branchline node`.

use branchline_controller::api::{Deleted, Node};
use branchline_types::Result;

use super::Session;
use crate::output::{format_table, show_spinner};
use crate::values::parse_name;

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
                let node: Node =
                    show_spinner(format!("Draining {name}"), client.run_action(&["nodes", &name, "drain"])).await?;
                session.output.print_result(&node, |_| format!("Drained {name}. It can be stopped or removed."))
            }
            Self::Undrain { name } => {
                let node: Node = client.run_action(&["nodes", &name, "undrain"]).await?;
                session.output.print_result(&node, |_| format!("{name} takes work again."))
            }
            Self::Remove { name } => {
                let deleted: Deleted =
                    show_spinner(format!("Removing {name}"), client.delete_resource(&["nodes", &name])).await?;
                session.output.print_result(&deleted, |_| format!("Removed {name}."))
            }
        }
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
