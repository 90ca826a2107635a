//! `branchline server`.

use branchline_controller::api::{Server, ServerQuery};
use branchline_types::Result;
use reqwest::Method;

use super::Session;
use crate::api_client::ApiClient;
use crate::output::{format_optional, format_table};
use crate::values::parse_name;

#[derive(clap::Subcommand)]
pub enum ServerCommand {
    /// List the primaries, standbys and replacements of one database, or of all
    List {
        #[arg(value_parser = parse_name)]
        database: Option<String>,
    },
}

pub async fn list_servers(client: &ApiClient, query: &ServerQuery) -> Result<Vec<Server>> {
    client.send_request(Method::GET, &["servers"], |request| request.query(query)).await
}

impl ServerCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let Self::List { database } = self;
        let servers = list_servers(&session.location.create_api_client()?, &ServerQuery { database }).await?;
        let format_row = |server: &Server| {
            [
                format!("{}/{}", server.database, server.branch),
                format!("{:?}", server.role).to_lowercase(),
                server.node.clone(),
                format_optional(server.pid),
                format_optional(server.postgres_version.as_ref()),
                format_optional(server.started_at),
            ]
        };
        let header = ["BRANCH", "ROLE", "NODE", "PID", "VERSION", "STARTED"];
        session.output.print_result(&servers, |servers| format_table(header, servers.iter().map(format_row)))
    }
}
