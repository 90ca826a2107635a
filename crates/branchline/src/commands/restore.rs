//! `branchline restore`.

use std::time::{Duration, Instant};

use branchline_controller::api::{Branch, RestoreBranch, RestoredState};
use branchline_types::Result;
use reqwest::Method;

use super::Session;
use super::branch::{TargetArguments, format_branch, format_resolved_target};
use super::endpoint::{TransferArguments, describe_diverged_commits, describe_paused_jobs};
use crate::output::show_spinner;
use crate::values::{BranchName, parse_duration, parse_name, strip_database};

#[derive(clap::Args)]
#[command(mut_group("target", |group| group.required(true)))]
pub struct RestoreArguments {
    /// Branch whose history holds the target, or DATABASE for the one that had writes then; it is left unchanged
    branch: BranchName,
    #[command(flatten)]
    target: TargetArguments,
    /// Name of the new branch [default: restore- and the current time]
    #[arg(long)]
    name: Option<String>,
    /// Endpoint to point to the new branch, such as reads; repeat the flag for several
    #[arg(long, value_name = "ENDPOINT", value_delimiter = ',', value_parser = parse_name)]
    route: Vec<String>,
    #[command(flatten)]
    transfer: TransferArguments,
    /// Longest wait for the new server's cache before the endpoints move [default: 0s]
    // A wait spares reads the slow time while the cache loads. It is off by default, because they stay on the damaged
    // data for as long (journal/warming-window.md). Use it when a slow read costs more than a wrong one.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_warming_wait: Option<Duration>,
}

/// Returns sentences on new lines.
fn format_restored_state(state: &RestoredState) -> String {
    let mut text = match state.last_commit_second {
        Some(second) => format!("\nIts last commit is from {}.", second.to_string().replace(".000000", "")),
        None => "\nIt has no commit since the database's creation.".to_owned(),
    };
    if state.needs_base_backup {
        text += "\nWarning: the branch undoes a DROP DATABASE whose removal of files is in the WAL. Once writes points to \
                 it, take a new base backup, and rebuild physical replicas: earlier ones cannot recover that database.";
    }
    text
}

impl RestoreArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let name = self.name.map(|name| strip_database(&self.branch.database, &name)).transpose()?;
        let max_warming_wait_millis = self.max_warming_wait.map(|wait| wait.as_millis() as u64);
        let TransferArguments { restore_logins, force } = self.transfer;
        let request = RestoreBranch {
            target: self.target.get_target(&self.branch),
            name,
            endpoints: self.route,
            max_warming_wait_millis,
            restore_logins,
            force,
        };
        let origin = format!("{} {}", self.branch, request.target);
        let path = self.branch.build_path(&["restore"]);
        let start_time = Instant::now();
        let branch: Branch =
            show_spinner(format!("Restoring {origin}"), client.send_body(Method::POST, &path, &request)).await?;
        let left_behind = describe_diverged_commits(&client, &branch.database, &branch.left_behind).await;
        let are_jobs_paused = branch.scheduled_jobs_paused && branch.left_behind.is_some();
        let jobs = describe_paused_jobs(&branch.database, &branch.name, are_jobs_paused);
        session.output.print_result(&branch, |branch| {
            format!(
                "Restored {} {} in {:.2} s.{}{left_behind}{jobs}\n\n{}",
                self.branch,
                format_resolved_target(request.target, branch),
                start_time.elapsed().as_secs_f64(),
                branch.restored_state.as_ref().map(format_restored_state).unwrap_or_default(),
                format_branch(branch)
            )
        })
    }
}
