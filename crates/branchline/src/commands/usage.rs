//! `branchline usage`.

use branchline_controller::api::{Usage, UsageGrouping, UsageQuery};
use branchline_types::Result;
use reqwest::Method;

use super::Session;
use crate::output::{format_optional, format_table};
use crate::values::{format_size, parse_name};

#[derive(clap::Args)]
pub struct UsageArguments {
    /// Count only this database [default: all databases]
    #[arg(value_parser = parse_name)]
    database: Option<String>,
    /// Print one row for each of these
    #[arg(long, value_enum, default_value_t)]
    by: UsageGrouping,
}

impl UsageArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let query = UsageQuery { database: self.database, by: Some(self.by) };
        let client = session.location.create_api_client()?;
        let rows: Vec<Usage> = client.send_request(Method::GET, &["usage"], |request| request.query(&query)).await?;
        session.output.print_result(&rows, |rows| format_usage(self.by, rows))
    }
}

fn format_row(row: &Usage, detail: String) -> [String; 4] {
    let prefix = if row.measured_at.is_some() { "" } else { "over " };
    [row.name.clone(), detail, format!("{prefix}{}", format_size(row.storage_bytes)), format_size(row.deleted_bytes)]
}

fn format_usage(grouping: UsageGrouping, rows: &[Usage]) -> String {
    let format_total = |row: &Usage| format_row(row, row.branch_count.to_string());
    let format_branch = |row: &Usage| format_row(row, format_optional(row.owner.as_ref()));
    let format_token = |row: &Usage| {
        let [name, count, storage, deleted] = format_total(row);
        [name, count, storage, deleted, format_optional(row.max_storage_bytes.map(format_size))]
    };
    match grouping {
        UsageGrouping::Database => {
            format_table(["DATABASE", "BRANCHES", "STORAGE", "OF WHICH DELETED"], rows.iter().map(format_total))
        }
        UsageGrouping::Branch => {
            format_table(["BRANCH", "OWNER", "STORAGE", "OF WHICH DELETED"], rows.iter().map(format_branch))
        }
        UsageGrouping::Token => {
            format_table(["TOKEN", "BRANCHES", "STORAGE", "OF WHICH DELETED", "LIMIT"], rows.iter().map(format_token))
        }
    }
}
