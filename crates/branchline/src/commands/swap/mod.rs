//! `branchline swap`.

mod fleet;
mod preview;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use branchline_controller::api::{Branch, SwapCompute, SwapSummary};
use branchline_types::{Result, Timestamp};
use reqwest::Method;

use super::Session;
use super::branch::format_branch;
use crate::api_client::ApiClient;
use crate::output::start_spinner;
use crate::values::{BranchName, parse_duration, parse_name, parse_time};

const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct SwapArguments {
    #[arg(required_unless_present = "all", conflicts_with_all = ["all", "concurrency", "max_pause", "started_before", "pattern"])]
    branch: Option<BranchName>,
    /// Swap every running server, and stop at the first failure or, without --force, ended connection
    #[arg(long)]
    all: bool,
    /// With --all: only the databases whose names match this shell pattern, such as 'eu-*'
    #[arg(long = "match", value_name = "PATTERN")]
    pattern: Option<glob::Pattern>,
    /// Swap nothing, and list what would refuse or block a swap, and what it would end
    #[arg(long)]
    dry_run: bool,
    /// Compute agent of the new server [default: chosen by the controller]
    #[arg(long, value_name = "NODE", value_parser = parse_name)]
    to: Option<String>,
    /// Stock PostgreSQL 18 installation for the new server, on its compute agent's machine; with --all, for later servers too
    #[arg(long, value_name = "DIRECTORY")]
    postgres: Option<PathBuf>,
    /// Give up, with nothing changed, if long transactions block the swap for this long
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// Abort the transactions that block the swap
    #[arg(long)]
    force: bool,
    /// Allow another ICU or libc collation version; the affected indexes can give wrong results until you REINDEX them
    #[arg(long)]
    accept_collation_change: bool,
    /// With --all: how many swaps run at once, of which at most 4 leave one host
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// With --all: stop after a swap that makes a client wait for longer than this
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_pause: Option<Duration>,
    /// With --all: skip servers that started at or after this time and already use --postgres, to resume an earlier run
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    started_before: Option<Timestamp>,
}

impl SwapArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let request = SwapCompute {
            node: self.to.clone(),
            postgres_directory: self.postgres.as_ref().map(std::path::absolute).transpose()?,
            timeout_millis: self.timeout.map(|timeout| timeout.as_millis() as u64),
            force: self.force,
            accept_collation_change: self.accept_collation_change,
        };
        let Some(name) = &self.branch else { return self.swap_all_servers(session, &client, &request).await };
        if self.dry_run {
            return preview::print_preview(session, &client, name, &request).await;
        }
        let start_time = Instant::now();
        let branch = tokio::select! {
            branch = swap_server(&client, name, &request) => branch?,
            never = show_swap_progress(&client, name) => match never {},
        };
        session.output.print_result(&branch, |branch| {
            let seconds = start_time.elapsed().as_secs_f64();
            let summary = branch.swap.as_ref().map(|summary| format_summary(&name.to_string(), summary));
            format!(
                "Swapped the server of {name} in {seconds:.2} s.{}\n\n{}",
                summary.unwrap_or_default(),
                format_branch(branch)
            )
        })
    }
}

async fn show_swap_progress(client: &ApiClient, name: &BranchName) -> Infallible {
    let spinner = start_spinner(format!("Swapping the server of {name}"));
    loop {
        tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
        if let Ok(Some(progress)) = client.get_resource::<Option<String>>(&name.build_path(&["swap"])).await {
            spinner.set_message(format!("Swapping the server of {name}: {progress}"));
        }
    }
}

fn format_summary(branch: &str, summary: &SwapSummary) -> String {
    let losses = format_losses(branch, summary);
    if summary.restart_reason.is_some() {
        return losses;
    }
    let connection_count = summary.connection_count;
    let [pause_millis, wait_millis] =
        [summary.pause_micros, summary.longest_wait_micros].map(|time| time as f64 / 1000.0);
    format!(
        " The switch held {connection_count} connections for {pause_millis:.1} ms, and the longest wait of a request was \
        {wait_millis:.1} ms.{losses}"
    )
}

/// Returns a line break and a line for each thing that the swap of `branch` has ended.
pub fn format_losses(branch: &str, summary: &SwapSummary) -> String {
    let restart = summary.restart_reason.iter().map(|reason| {
        format!("It restarted as after a crash, which ends open transactions and empties unlogged tables: {reason}")
    });
    let connections = summary.ended_connections.iter().map(|item| format!("Ended the connection of {item}"));
    let processes = summary.ended_processes.iter().map(|item| format!("Ended {item}"));
    let rollbacks = summary.rolled_back_transactions.iter().map(|item| format!("Rolled back {item}"));
    restart.chain(connections).chain(processes).chain(rollbacks).map(|line| format!("\n{branch}: {line}")).collect()
}

async fn swap_server(client: &ApiClient, name: &BranchName, request: &SwapCompute) -> Result<Branch> {
    client.send_body(Method::POST, &name.build_path(&["swap"]), request).await
}
