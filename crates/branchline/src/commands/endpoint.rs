//! `branchline endpoint`.

use branchline_controller::api::{Endpoint, SetEndpoint};
use branchline_types::Result;
use reqwest::Method;

use super::Session;
use crate::output::{format_table, show_spinner};
use crate::values::{parse_name, strip_database};

#[derive(clap::Subcommand)]
pub enum EndpointCommand {
    /// List a database's endpoints
    List {
        #[arg(value_parser = parse_name)]
        database: String,
    },
    /// Point an endpoint to a branch, and move its open connections there
    Set {
        #[arg(value_parser = parse_name)]
        database: String,
        /// Endpoint, such as writes or reads
        #[arg(value_parser = parse_name)]
        name: String,
        /// Branch of the same database
        #[arg(long, value_name = "NAME")]
        branch: String,
    },
}

impl EndpointCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        match self {
            Self::List { database } => {
                let endpoints: Vec<Endpoint> = client.get_resource(&["databases", &database, "endpoints"]).await?;
                let format_row = |endpoint: &Endpoint| {
                    let access = if endpoint.read_only { "read-only" } else { "read-write" };
                    [endpoint.name.clone(), endpoint.branch.clone(), access.to_owned()]
                };
                let header = ["ENDPOINT", "BRANCH", "ACCESS"];
                session
                    .output
                    .print_result(&endpoints, |endpoints| format_table(header, endpoints.iter().map(format_row)))
            }
            Self::Set { database, name, branch } => {
                let request = SetEndpoint { branch: strip_database(&database, &branch)? };
                let path = ["databases", &database, "endpoints", &name];
                let endpoint: Endpoint =
                    show_spinner(format!("Moving {name}"), client.send_body(Method::PUT, &path, &request)).await?;
                session
                    .output
                    .print_result(&endpoint, |endpoint| format!("{name} points to {database}/{}.", endpoint.branch))
            }
        }
    }
}
