//! `branchline branch diff`.

use branchline_controller::api::{DiffSchemas, SchemaChange, SchemaDiff};
use branchline_types::Result;
use reqwest::Method;
use similar::TextDiff;

use crate::api_client::ApiClient;
use crate::output::{Output, show_spinner};
use crate::values::{BranchName, parse_branch_of};

const CONTEXT_LINE_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct SchemaDiffArguments {
    branch: BranchName,
    /// A branch or a template of the same database [default: the parent]
    other_branch: Option<String>,
    /// Compare only this PostgreSQL database [default: all of them, and the roles]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
}

impl SchemaDiffArguments {
    pub async fn run_command(self, client: &ApiClient, output: Output) -> Result<()> {
        let base = self.other_branch.map(|name| parse_branch_of(&self.branch.database, &name)).transpose()?;
        let (path, request) = (self.branch.build_path(&["schema-diff"]), DiffSchemas { base, database: self.database });
        let comparison = client.send_body(Method::POST, &path, &request);
        let diff = show_spinner(format!("Comparing the schema of {}", self.branch), comparison).await?;
        output.print_result(&diff, |diff| format_diff(&self.branch.database, diff))
    }
}

fn format_diff(database: &str, SchemaDiff { branch, base, changes }: &SchemaDiff) -> String {
    if changes.is_empty() {
        return format!("{database}/{branch} has the same schema as {database}/{base}.");
    }
    let mut lines = vec![format!("--- {database}/{base}"), format!("+++ {database}/{branch}")];
    for changes in changes.chunk_by(|left, right| left.database == right.database) {
        let heading =
            changes[0].database.as_ref().map_or("Roles and databases:".to_owned(), |name| format!("Database {name}:"));
        lines.extend([String::new(), heading]);
        lines.extend(changes.iter().flat_map(format_change));
    }
    // Definitions come from any SQL user, and must not send control sequences to the terminal.
    let is_unsafe = |character: char| character.is_control() && character != '\t';
    lines.iter().map(|line| line.replace(is_unsafe, "?")).collect::<Vec<_>>().join("\n")
}

fn format_change(SchemaChange { kind, name, before, after, .. }: &SchemaChange) -> Vec<String> {
    let marker = match (before, after) {
        (None, _) => '+',
        (_, None) => '-',
        _ => '~',
    };
    let [before, after] = [before, after].map(|text| text.iter().flat_map(|text| text.lines()).collect::<Vec<_>>());
    let diff = TextDiff::configure().diff_slices(&before, &after);
    let mut lines = vec![format!("{marker} {kind} {name}")];
    for operation in diff.grouped_ops(CONTEXT_LINE_COUNT).iter().flatten() {
        lines.extend(diff.iter_changes(operation).map(|line| format!("{}     {}", line.tag(), line.value())));
    }
    lines
}
