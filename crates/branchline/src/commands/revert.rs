//! `branchline diff` and `branchline revert`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use branchline_controller::api::{
    Diff, DiffTransactions, Endpoint, NamedValues, Reversal, RevertTransactions, RowReport, RowStatus, TableDiff,
    TableReversal,
};
use branchline_types::{Error, Result};
use reqwest::Method;
use serde::Serialize;

use super::Session;
use super::job::{show_job_progress, visit_output_lines};
use crate::api_client::ApiClient;
use crate::output::{Output, format_table};
use crate::values::BranchName;

const DEFAULT_SHOWN_ROWS: usize = 20;
const MAX_SHOWN_CHARACTERS: usize = 60;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct TransactionArguments {
    /// Transaction, as `history` lists it; repeat the flag for several
    #[arg(long)]
    xid: Vec<u64>,
    /// This transaction and the later batches of its run
    #[arg(long, value_name = "XID")]
    run: Option<u64>,
}

#[derive(clap::Args)]
pub struct DiffArguments {
    branch: BranchName,
    #[command(flatten)]
    transactions: TransactionArguments,
    /// Only this table, as SCHEMA.NAME
    #[arg(long)]
    table: Option<String>,
    /// Most rows to show; the counts include all [default: 20, or all with --output]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Write the rows to this file, as one JSON object on each line
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RevertArguments {
    /// Branch to repair, or DATABASE for the one that has writes
    branch: BranchName,
    #[command(flatten)]
    transactions: TransactionArguments,
    /// Change the rows; without it, the command is a dry run
    #[arg(long)]
    apply: bool,
    /// Leave the conflicting rows as they are, instead of changing nothing
    #[arg(long)]
    skip_conflicts: bool,
    /// Write each conflict's key, three values and later XID to this file, as one JSON object on each line
    #[arg(long, value_name = "FILE")]
    conflicts_file: Option<PathBuf>,
    /// Also revert a row that was written since, if the mistake's columns still have the mistake's values
    #[arg(long)]
    merge: bool,
    /// Treat this column as a counter, which gets live - after + before
    #[arg(long, value_name = "TABLE.COLUMN", requires = "merge")]
    add: Vec<String>,
    /// Leave this column as it is
    #[arg(long, value_name = "TABLE.COLUMN", requires = "merge")]
    keep: Vec<String>,
    /// Leave this table as it is, such as an audit log or an outbox
    #[arg(long, value_name = "TABLE")]
    skip_table: Vec<String>,
    /// Commit many short transactions instead of one
    #[arg(long)]
    batched: bool,
    /// Sessions that read rows, and with --batched also write them [default: up to 4 read, and 1 writes]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
}

/// Only the user can read a new file, because it gets rows of the database. A command first opens it without truncation,
/// so that a wrong path prevents the job, and a failed job leaves an earlier list.
fn open_row_file(path: &Option<PathBuf>, should_truncate: bool) -> Result<Box<dyn Write>> {
    let Some(path) = path else { return Ok(Box::new(std::io::sink())) };
    let file = File::options().write(true).create(true).truncate(should_truncate).mode(0o600).open(path);
    let file = file.map_err(|error| Error::invalid_input(format!("cannot create {}: {error}", path.display())))?;
    Ok(Box::new(BufWriter::new(file)))
}

/// Names and values come from any SQL user, and must not send control sequences to the terminal.
pub fn escape_text(text: &str) -> String {
    text.replace(char::is_control, "?")
}

fn format_value(value: &Option<String>) -> String {
    let Some(text) = value else { return "NULL".into() };
    match text.char_indices().nth(MAX_SHOWN_CHARACTERS) {
        Some((end, _)) => format!("'{}'...", &text[..end]),
        None => format!("'{text}'"),
    }
}

fn format_values(values: &NamedValues) -> String {
    values.iter().map(|(name, value)| format!("{name}={}", format_value(value))).collect::<Vec<_>>().join(", ")
}

fn format_row(row: &RowReport) -> String {
    let update = row.before.as_ref().zip(row.after.as_ref());
    let identity = row.key.as_ref().filter(|_| update.is_some()).or(row.before.as_ref()).or(row.after.as_ref());
    let mut text = format!("{:?} {} ({})", row.status, row.table, identity.map(format_values).unwrap_or_default());
    for ((name, old), new) in update.into_iter().flat_map(|(before, after)| before.iter().zip(after.values())) {
        text.extend((old != new).then(|| format!("; {name}: {} -> {}", format_value(old), format_value(new))));
    }
    if let Some(state) = &row.later_state {
        text += &format!("; {}", state.reason);
        text.extend(state.later_xid.map(|xid| format!(" (XID {xid})")));
    }
    escape_text(&text)
}

fn format_counts(database: &str, name: &str, counts: [u64; 3]) -> [String; 5] {
    let [first, second, third] = counts.map(|count| count.to_string());
    [escape_text(database), escape_text(name), first, second, third]
}

impl DiffArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        #[derive(Serialize)]
        struct DiffResult {
            tables: Vec<TableDiff>,
            rows: Vec<RowReport>,
        }
        let (client, database) = (session.location.create_api_client()?, &self.branch.database);
        open_row_file(&self.output, false)?;
        let limit = self.limit.or(self.output.is_none().then_some(DEFAULT_SHOWN_ROWS));
        let request =
            DiffTransactions { xids: self.transactions.xid, run: self.transactions.run, table: self.table, limit };
        let path = self.branch.build_path(&["diff"]);
        let Diff { report, output } =
            show_job_progress(&client, database, client.send_body(Method::POST, &path, &request)).await?;
        let (mut rows, mut file) = (Vec::new(), open_row_file(&self.output, true)?);
        let add_line = |line: &str| {
            if self.output.is_none() {
                rows.push(serde_json::from_str(line).map_err(Error::internal)?);
            }
            Ok(writeln!(file, "{line}")?)
        };
        visit_output_lines(&client, database, output, add_line).await?;
        file.flush()?;
        session.output.print_result(&DiffResult { tables: report.tables, rows }, |result| {
            let list_counts = |table: &TableDiff| [table.inserted_rows, table.updated_rows, table.deleted_rows];
            let counts =
                result.tables.iter().map(|table| format_counts(&table.database, &table.name, list_counts(table)));
            let mut lines =
                vec![format_table(["DATABASE", "TABLE", "INSERTED", "UPDATED", "DELETED"], counts), String::new()];
            lines.extend(result.rows.iter().map(format_row));
            let row_count: u64 = result.tables.iter().flat_map(list_counts).sum();
            if self.output.is_none() && row_count > result.rows.len() as u64 {
                lines.push(format!(
                    "These are {} of {row_count} rows. --output FILE writes all of them.",
                    result.rows.len()
                ));
            }
            lines.join("\n").trim_end().to_owned()
        })
    }
}

impl RevertArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let (client, database) = (session.location.create_api_client()?, &self.branch.database);
        open_row_file(&self.conflicts_file, false)?;
        let request = RevertTransactions {
            xids: self.transactions.xid,
            run: self.transactions.run,
            apply: self.apply,
            skip_conflicts: self.skip_conflicts,
            merge: self.merge,
            add_columns: self.add,
            keep_columns: self.keep,
            skip_tables: self.skip_table,
            batched: self.batched,
            job_count: self.jobs,
        };
        let path = self.branch.build_path(&["revert"]);
        let reversal: Reversal =
            show_job_progress(&client, database, client.send_body(Method::POST, &path, &request)).await?;
        let is_applied = reversal.report.applied;
        let listing = list_rows(session.output, &client, database, &reversal, &self.conflicts_file).await;
        let mut sections = listing.map_err(|error| match is_applied {
            true => Error::internal(format!("the reversal has committed, but its list of rows is incomplete: {error}")),
            false => error,
        })?;
        let format_table_counts = |table: &TableReversal| {
            format_counts(&table.database, &table.name, [table.clean_rows, table.merged_rows, table.conflict_rows])
        };
        let header = ["DATABASE", "TABLE", "CLEAN", "MERGED", "CONFLICTS"];
        sections.push(format_table(header, reversal.report.tables.iter().map(format_table_counts)));
        let conflict_count: u64 = reversal.report.tables.iter().map(|table| table.conflict_rows).sum();
        if request.apply && conflict_count > 0 && !request.skip_conflicts {
            session.output.print_note(&sections.join("\n\n"));
            return Err(match is_applied {
                true => Error::internal(format!(
                    "{conflict_count} rows became conflicts during the batches; all others are reverted"
                )),
                false => Error::refused(format!(
                    "nothing was changed, because {conflict_count} rows are conflicts; --conflicts-file lists them, \
                     --skip-conflicts leaves them as they are, and --merge can resolve some"
                )),
            });
        }
        let mut notes = describe_reversal(&request, &reversal);
        if is_applied {
            notes.extend(describe_outdated_endpoints(&client, database, &reversal.branch).await);
        }
        sections.push(notes.join("\n"));
        session.output.print_result(&reversal.report, |_| sections.join("\n\n"))
    }
}

/// Prints each merged row, and writes each conflict to `path`. Returns the sections that summarize the conflicts.
async fn list_rows(
    output: Output,
    client: &ApiClient,
    database: &str,
    reversal: &Reversal,
    path: &Option<PathBuf>,
) -> Result<Vec<String>> {
    let mut file = open_row_file(path, true)?;
    let (mut shown_rows, mut reason_counts) = (Vec::new(), BTreeMap::<_, u64>::new());
    let add_line = |line: &str| {
        let row: RowReport = serde_json::from_str(line).map_err(Error::internal)?;
        if row.status == RowStatus::Merged {
            output.print_note(&format_row(&row));
            return Ok(());
        }
        shown_rows.extend((shown_rows.len() < DEFAULT_SHOWN_ROWS).then(|| format_row(&row)));
        *reason_counts
            .entry((row.table, row.later_state.map(|state| state.reason).unwrap_or_default()))
            .or_default() += 1;
        Ok(writeln!(file, "{line}")?)
    };
    if reversal.report.tables.iter().any(|table| table.merged_rows + table.conflict_rows > 0) {
        visit_output_lines(client, database, reversal.output.clone(), add_line).await?;
    }
    file.flush()?;
    if shown_rows.is_empty() {
        return Ok(Vec::new());
    }
    let reasons = reason_counts
        .iter()
        .map(|((table, reason), count)| [escape_text(table), count.to_string(), escape_text(reason)]);
    Ok(vec![shown_rows.join("\n"), format_table(["TABLE", "CONFLICTS", "REASON"], reasons)])
}

fn describe_reversal(request: &RevertTransactions, Reversal { report, .. }: &Reversal) -> Vec<String> {
    let sum_rows = |get_count: fn(&TableReversal) -> u64| report.tables.iter().map(get_count).sum::<u64>();
    let row_count = sum_rows(|table| table.clean_rows + table.merged_rows);
    let mut notes = vec![match report.xid {
        _ if !report.applied => format!("This was a dry run. {row_count} rows can be reverted with --apply."),
        Some(xid) => format!("Reverted {row_count} rows in transaction {xid}."),
        None => format!("Reverted {row_count} rows."),
    }];
    let earlier_count = sum_rows(|table| table.already_reverted_rows);
    notes.extend((earlier_count > 0).then(|| format!("An earlier command has reverted {earlier_count} rows.")));
    if !report.applied && !request.skip_conflicts && sum_rows(|table| table.conflict_rows) > 0 {
        notes.push("Because of the conflicts, that also needs --skip-conflicts.".into());
    }
    if request.merge {
        notes.push("In a merged row, a later write of the same value as the mistake's is undone too.".into());
    }
    if request.run.is_some() {
        notes.push(
            "A transaction under 20 rows is not part of the run, unless it repeats its connection's previous batch."
                .into(),
        );
    }
    notes.push("Values that the application derived from the damaged rows stay as they are.".into());
    notes.extend(report.warnings.iter().map(|warning| escape_text(warning)));
    notes
}

/// Returns the commands that move the read-only endpoints back to `branch`, if it has `writes`.
pub async fn describe_outdated_endpoints(client: &ApiClient, database: &str, branch: &str) -> Vec<String> {
    let endpoints: Vec<Endpoint> = client.get_resource(&["databases", database, "endpoints"]).await.unwrap_or_default();
    let is_production = endpoints.iter().any(|endpoint| !endpoint.read_only && endpoint.branch == branch);
    let describe_move = |Endpoint { name, branch, .. }: &Endpoint| {
        format!(
            "{name} is still on {branch}. Move it back: branchline endpoint set {database} {name} --branch {database}"
        )
    };
    endpoints.iter().filter(|endpoint| is_production && endpoint.branch != branch).map(describe_move).collect()
}
