//! `branchline job`, and how commands wait for their jobs.

use std::time::Duration;

use branchline_controller::api::{Deleted, Job, JobOutput, JobOutputPage};
use branchline_types::Result;
use reqwest::Method;

use super::Session;
use crate::api_client::ApiClient;
use crate::output::{format_optional, format_table, start_spinner};
use crate::values::parse_name;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum JobCommand {
    /// List a database's running jobs, with their progress
    List {
        #[arg(value_parser = parse_name)]
        database: String,
    },
    /// Stop a job; what it has committed stays
    Cancel {
        #[arg(value_parser = parse_name)]
        database: String,
        #[arg(value_parser = parse_name)]
        id: String,
    },
}

impl JobCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        match self {
            Self::List { database } => session.output.print_result(&list_jobs(&client, &database).await?, |jobs| {
                let format_row = |job: Job| {
                    [job.id, job.command, job.branch, job.started_at.to_string(), format_optional(job.progress)]
                };
                format_table(["ID", "COMMAND", "BRANCH", "STARTED", "PROGRESS"], jobs.iter().cloned().map(format_row))
            }),
            Self::Cancel { database, id } => {
                let deleted: Deleted = client.delete_resource(&["databases", &database, "jobs", &id]).await?;
                session.output.print_result(&deleted, |_| format!("Canceled job {id}. What it has committed stays."))
            }
        }
    }
}

async fn list_jobs(client: &ApiClient, database: &str) -> Result<Vec<Job>> {
    client.get_resource(&["databases", database, "jobs"]).await
}

/// Shows the progress of the database's jobs until `request` completes.
pub async fn show_job_progress<T>(client: &ApiClient, database: &str, request: impl Future<Output = T>) -> T {
    let spinner = start_spinner("Starting a job, which continues if this command is interrupted");
    let follow_progress = async {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let jobs = list_jobs(client, database).await.unwrap_or_default();
            let texts: Vec<_> =
                jobs.into_iter().filter_map(|job| Some(format!("Job {}: {}", job.id, job.progress?))).collect();
            spinner.set_message(texts.join("; "));
        }
    };
    tokio::select! {
        result = request => result,
        never = follow_progress, if !spinner.is_hidden() => never,
    }
}

pub async fn visit_output_lines(
    client: &ApiClient,
    database: &str,
    mut output: JobOutput,
    mut visit: impl FnMut(&str) -> Result<()>,
) -> Result<()> {
    loop {
        let path = ["databases", database, "job-output"];
        let page: JobOutputPage = client.send_request(Method::GET, &path, |request| request.query(&output)).await?;
        if page.lines.is_empty() {
            return Ok(());
        }
        page.lines.lines().try_for_each(&mut visit)?;
        output.offset = page.next_offset;
    }
}
