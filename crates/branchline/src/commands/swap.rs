//! `branchline swap`.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use branchline_controller::api::{Branch, DatabaseSummary, Installation, SwapCompute, SwapSummary};
use branchline_types::{Error, ErrorKind, Result, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;

use super::Session;
use super::branch::format_branch;
use crate::api_client::ApiClient;
use crate::output::{format_list, start_progress_bar, start_spinner};
use crate::values::{BranchName, parse_duration, parse_name, parse_time};

const MAX_CONCURRENT_LISTINGS: usize = 16;
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct SwapArguments {
    #[arg(required_unless_present = "all", conflicts_with_all = ["all", "concurrency", "max_pause", "started_before"])]
    branch: Option<BranchName>,
    /// Swap every running server, and stop at the first failure or, without --force, ended connection
    #[arg(long)]
    all: bool,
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
    /// With --all: how many swaps run at once
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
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

    async fn swap_all_servers(&self, session: &Session, client: &ApiClient, request: &SwapCompute) -> Result<()> {
        let started_before = self.started_before.unwrap_or_else(Timestamp::now);
        let start_time = Instant::now();
        let is_unpatched = |branch: &Branch| {
            let directory = &request.postgres_directory;
            directory.is_some() && branch.assignment.as_ref().is_some_and(|own| own.postgres_directory != *directory)
        };
        let is_old = |branch: &Branch| {
            let is_before_limit = |time| self.started_before.is_none_or(|limit| time < limit);
            branch.compute.as_ref().is_some_and(|compute| is_before_limit(compute.started_at))
        };
        send_installation(client, request, true).await?;
        let mut names = list_branch_names(client, |branch| is_old(branch) || is_unpatched(branch)).await?;
        let resume_hint = format!("To resume, repeat the command with --started-before {started_before}");
        session.output.print_note(&format!("Swapping {} servers. {resume_hint}", names.len()));
        let progress = start_progress_bar("", names.len() as u64);
        let swapped_branches = RefCell::new(Vec::new());
        let first_error = RefCell::new(None::<Error>);
        // After a failure no further swap begins, and those in progress finish.
        let swap_unless_failed = async |name: &BranchName| {
            if first_error.borrow().is_none() {
                progress.set_message(name.to_string());
                let result = match swap_server(client, name, request).await {
                    Ok(branch) => {
                        swapped_branches.borrow_mut().push(branch.clone());
                        branch.swap.map_or(Ok(()), |summary| self.check_regression(&summary))
                    }
                    Err(_) if is_branch_deleted(client, name).await => Ok(()),
                    Err(error) => Err(error),
                };
                if let Err(error) = result {
                    first_error.borrow_mut().get_or_insert(error.add_context(name));
                }
                progress.inc(1);
            }
        };
        // The first swap runs alone, so that a bad --postgres reaches only one server.
        let mut first_count = 0;
        let needs_first_swap = || swapped_branches.borrow().is_empty() && first_error.borrow().is_none();
        while first_count < names.len() && needs_first_swap() {
            swap_unless_failed(&names[first_count]).await;
            first_count += 1;
            // All listed branches were deleted, so a server that has started since must take the first swap.
            if first_count == names.len() && needs_first_swap() {
                add_new_names(&mut names, list_branch_names(client, is_unpatched).await?);
            }
        }
        let is_accepted = first_error.borrow().is_none();
        let mut is_installation_set = false;
        if is_accepted && request.postgres_directory.is_some() {
            let set_installation = async {
                send_installation(client, request, false).await?;
                is_installation_set = true;
                // Until now, stopped branches have started with the previous installation.
                list_branch_names(client, is_unpatched).await
            };
            match set_installation.await {
                Ok(unpatched_names) => {
                    add_new_names(&mut names, unpatched_names);
                    progress.set_length(names.len() as u64);
                }
                Err(error) => drop(first_error.replace(Some(error))),
            }
        }
        let concurrency = usize::from(self.concurrency);
        stream::iter(&names[first_count..]).for_each_concurrent(concurrency, &swap_unless_failed).await;
        drop(progress);
        let swapped_branches = swapped_branches.into_inner();
        let format_branch_losses = |branch: &Branch| {
            Some(format_losses(&format!("{}/{}", branch.database, branch.name), branch.swap.as_ref()?))
        };
        let losses: String = swapped_branches.iter().filter_map(format_branch_losses).collect();
        match first_error.into_inner() {
            Some(error) if swapped_branches.is_empty() && !is_installation_set => Err(error),
            // Exit codes 2 and 3 would claim that nothing changed.
            Some(error) => Err(Error::unavailable(format!(
                "stopped after {} of {} servers: {error}.{losses}\n{resume_hint}",
                swapped_branches.len(),
                names.len()
            ))),
            None => {
                let seconds = start_time.elapsed().as_secs_f64();
                let releases = format_releases(&list_branches(client).await?);
                session.output.print_result(&swapped_branches, |branches| {
                    format!(
                        "Swapped {} servers in {seconds:.1} s. Running servers: {releases}.{losses}",
                        branches.len()
                    )
                })
            }
        }
    }

    fn check_regression(&self, summary: &SwapSummary) -> Result<()> {
        if let Some(reason) = &summary.restart_reason {
            return Err(Error::internal(format!("the server restarted as after a crash: {reason}")));
        }
        let pause = Duration::from_micros(summary.longest_wait_micros.max(summary.pause_micros));
        if self.max_pause.is_some_and(|max_pause| pause > max_pause) {
            return Err(Error::internal(format!(
                "the swap held transactions for {pause:?}, which exceeds --max-pause"
            )));
        }
        if !self.force && summary.ended_connections.len() > summary.ended_replication_count {
            return Err(Error::internal(format!(
                "the swap ended connections: {}",
                summary.ended_connections.join("; ")
            )));
        }
        Ok(())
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

/// Makes the request's installation, if it has one, that of every later server.
async fn send_installation(client: &ApiClient, request: &SwapCompute, dry_run: bool) -> Result<()> {
    let Some(postgres_directory) = request.postgres_directory.clone() else { return Ok(()) };
    let installation =
        Installation { postgres_directory, accept_collation_change: request.accept_collation_change, dry_run };
    client.send_body(Method::PUT, &["postgres"], &installation).await.map(|_: Installation| ())
}

async fn swap_server(client: &ApiClient, name: &BranchName, request: &SwapCompute) -> Result<Branch> {
    client.send_body(Method::POST, &name.build_path(&["swap"]), request).await
}

async fn is_branch_deleted(client: &ApiClient, name: &BranchName) -> bool {
    client.get_resource::<Branch>(&name.build_path(&[])).await.is_err_and(|error| error.kind == ErrorKind::NotFound)
}

/// Omits a database that is deleted during the listing.
async fn list_branches(client: &ApiClient) -> Result<Vec<Branch>> {
    let databases: Vec<DatabaseSummary> = client.get_resource(&["databases"]).await?;
    stream::iter(&databases)
        .map(async |database| {
            match client.get_resource::<Vec<Branch>>(&["databases", &database.name, "branches"]).await {
                Err(error) if error.kind == ErrorKind::NotFound => Ok(Vec::new()),
                result => result,
            }
        })
        .buffered(MAX_CONCURRENT_LISTINGS)
        .try_concat()
        .await
}

async fn list_branch_names(client: &ApiClient, is_selected: impl Fn(&Branch) -> bool) -> Result<Vec<BranchName>> {
    let get_name = |branch: Branch| BranchName { database: branch.database, branch: branch.name };
    Ok(list_branches(client).await?.into_iter().filter(is_selected).map(get_name).collect())
}

fn add_new_names(names: &mut Vec<BranchName>, candidates: Vec<BranchName>) {
    let listed_names: HashSet<_> = names.iter().map(ToString::to_string).collect();
    names.extend(candidates.into_iter().filter(|name| !listed_names.contains(&name.to_string())));
}

/// Without --postgres, a server that starts during the run is not swapped, and shows here if it has the old release.
fn format_releases(branches: &[Branch]) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    for compute in branches.iter().filter_map(|branch| branch.compute.as_ref()) {
        *counts.entry(&compute.postgres_version).or_default() += 1;
    }
    format_list(counts.iter().map(|(version, count)| format!("{count} of version {version}")))
}
