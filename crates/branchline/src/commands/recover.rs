//! `branchline branch recover`.

use branchline_controller::api::{Branch, NeededRecovery, RecoverBranch};
use branchline_types::{Error, ErrorKind, Result, ResultExt};
use futures::{StreamExt, stream};
use reqwest::Method;

use super::branch::format_branch;
use super::endpoint::format_disabled_subscriptions;
use crate::api_client::ApiClient;
use crate::output::{Output, start_progress_bar};
use crate::values::BranchName;

const MAX_CONCURRENT_DATABASES: usize = 32;

#[derive(clap::Args)]
pub struct RecoverArguments {
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    branch: Option<BranchName>,
    /// Recover every branch that needs it, parents first
    #[arg(long)]
    all: bool,
    /// Confirm that commits which were only on the lost disks are lost, and that replication slots are dropped
    #[arg(long)]
    accept_data_loss: bool,
}

fn describe_recovery(branch: &Branch) -> String {
    let name = format!("{}/{}", branch.database, branch.name);
    let outcome = match branch.recovered_end {
        Some(end) => format!(
            "The recovered data of {name} ends at {}, LSN {}. Any commit between then and the recovery is lost.",
            end.time, end.lsn
        ),
        None => format!("This recovery has discarded no commit of {name}."),
    };
    outcome + &format_disabled_subscriptions(&branch.disabled_subscriptions)
}

impl RecoverArguments {
    async fn recover_branch(&self, client: &ApiClient, name: &BranchName) -> Result<Branch> {
        let request = RecoverBranch { accept_data_loss: self.accept_data_loss };
        client.send_body(Method::POST, &name.build_path(&["recover"]), &request).await
    }

    pub async fn run_command(self, client: &ApiClient, output: Output) -> Result<()> {
        let Some(name) = &self.branch else { return self.recover_all_branches(client, output).await };
        let branch = self.recover_branch(client, name).await?;
        output.print_result(&branch, |branch| format!("{}\n\n{}", describe_recovery(branch), format_branch(branch)))
    }

    async fn recover_all_branches(&self, client: &ApiClient, output: Output) -> Result<()> {
        let needed: Vec<NeededRecovery> = client.get_resource(&["recoveries"]).await?;
        let names: Vec<_> =
            needed.into_iter().map(|NeededRecovery { database, branch }| BranchName { database, branch }).collect();
        if !self.accept_data_loss {
            let lines: String = names.iter().map(|name| format!("\n{name} needs recovery")).collect();
            return Err(Error::refused(format!(
                "a forced recovery can lose acknowledged commits; pass --accept-data-loss{lines}"
            )));
        }
        let progress = start_progress_bar("Recovering branches", names.len() as u64);
        let recover_database = async |names: &[BranchName]| {
            let mut results = Vec::new();
            for name in names {
                match self.recover_branch(client, name).await {
                    // An ancestor's recovery has purged this deleted branch.
                    Err(error) if error.kind == ErrorKind::NotFound && name.branch.contains('@') => {}
                    result => results.push(result.add_context(|| name)),
                }
                progress.inc(1);
            }
            results
        };
        let databases = stream::iter(names.chunk_by(|left, right| left.database == right.database));
        let results = databases.map(recover_database).buffer_unordered(MAX_CONCURRENT_DATABASES).concat().await;
        drop(progress);
        let format_line = |result: &Result<Branch>| {
            format!("\n{}", result.as_ref().map_or_else(ToString::to_string, describe_recovery))
        };
        let branches: Vec<_> = results.iter().flatten().collect();
        let lines: String = results.iter().map(format_line).collect();
        let text = format!("{} of {} branches were recovered.{lines}", branches.len(), results.len());
        if branches.len() < results.len() {
            return Err(Error::internal(text));
        }
        output.print_result(&branches, |_| text)
    }
}
