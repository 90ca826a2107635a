//! `branchline table`.

use branchline_controller::api::{RestoreTable, TableRestore};
use branchline_types::Result;
use reqwest::Method;

use super::Session;
use super::branch::TargetArguments;
use super::job::show_job_progress;
use super::revert::{describe_outdated_endpoints, escape_text};
use crate::output::format_table;
use crate::values::BranchName;

#[derive(clap::Subcommand)]
pub enum TableCommand {
    /// Bring back a dropped table with everything that depends on it, and keep every other commit
    Restore(RestoreArguments),
}

#[derive(clap::Args)]
#[command(mut_group("target", |group| group.required(true)))]
pub struct RestoreArguments {
    /// Branch to repair, or DATABASE for the one that has writes
    branch: BranchName,
    /// Name at the target, as NAME in the schema public or as SCHEMA.NAME, quoted as in SQL
    table: String,
    #[command(flatten)]
    target: TargetArguments,
    /// Restore a copy under this name, without the views and foreign keys that refer to the table
    #[arg(long = "as", value_name = "TABLE")]
    copy_name: Option<String>,
    /// PostgreSQL database that had the table [default: postgres]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// Sessions that copy rows and build indexes [default: 4]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
}

impl TableCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let Self::Restore(RestoreArguments { branch, table, target, copy_name, database, jobs }) = self;
        let client = session.location.create_api_client()?;
        let request = RestoreTable { table, target: target.get_target(&branch), copy_name, database, job_count: jobs };
        let path = branch.build_path(&["restore-table"]);
        let result: TableRestore =
            show_job_progress(&client, &branch.database, client.send_body(Method::POST, &path, &request)).await?;
        let report = &result.report;
        let rows = report.tables.iter().map(|table| [escape_text(&table.name), table.row_count.to_string()]);
        let mut lines =
            vec![format_table(["TABLE", "ROWS"], rows), format!("\nRestored in transaction {}.", report.xid)];
        lines.extend(report.warnings.iter().map(|warning| escape_text(warning)));
        lines.extend(describe_outdated_endpoints(&client, &branch.database, &result.branch).await);
        report.check_failures().inspect_err(|_| session.output.print_note(&lines.join("\n")))?;
        session.output.print_result(&result, |_| lines.join("\n"))
    }
}
