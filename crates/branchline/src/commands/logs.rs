//! `branchline logs`.

use std::io::{ErrorKind, Write};
use std::time::Duration;

use branchline_controller::api::{LogLine, ServerLog, ServerLogQuery};
use branchline_types::{Error, Result};
use reqwest::Method;

use super::Session;
use crate::output::Output;
use crate::values::BranchName;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct LogsArguments {
    branch: BranchName,
    /// Keep printing new lines, also across swaps and failovers
    #[arg(long, short)]
    follow: bool,
}

impl LogsArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        if self.follow && session.output == Output::Json {
            return Err(Error::invalid_input("--json prints one value, so it cannot be used with --follow"));
        }
        let client = session.location.create_api_client()?;
        let path = self.branch.build_path(&["logs"]);
        let mut query = ServerLogQuery::default();
        let mut reported_nodes = Vec::new();
        loop {
            let log: ServerLog = client.send_request(Method::GET, &path, |request| request.query(&query)).await?;
            if session.output == Output::Json {
                return session.output.print_result(&log, format_lines);
            }
            for node in log.unreachable_nodes.iter().filter(|node| !reported_nodes.contains(*node)) {
                writeln!(std::io::stderr(), "warning: {node} does not answer, so any lines that it has are missing")
                    .ok();
            }
            match std::io::stdout().write_all(format_lines(&log).as_bytes()) {
                Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error.into()),
                Ok(()) if self.follow => tokio::time::sleep(POLL_INTERVAL).await,
                _ => return Ok(()),
            }
            query.cursor = Some(log.cursor);
            reported_nodes = log.unreachable_nodes;
        }
    }
}

/// The text comes from any SQL user, and must not send control sequences to the terminal.
fn format_lines(log: &ServerLog) -> String {
    let is_unsafe = |character: char| character.is_control() && character != '\t';
    let format_line =
        |LogLine { time, node, text }: &LogLine| format!("{time} {node} {}\n", text.replace(is_unsafe, "?"));
    log.lines.iter().map(format_line).collect()
}
