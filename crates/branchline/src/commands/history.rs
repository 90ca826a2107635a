//! `branchline history`.

use std::time::Duration;

use branchline_controller::api::{
    BRANCH_ID_SEPARATOR, CommitRateChart, History, HistoryChange, HistoryEntry, HistoryQuery,
};
use branchline_types::{Result, Timestamp};
use reqwest::Method;

use super::Session;
use crate::output::{format_optional, format_table, show_spinner};
use crate::values::{BranchName, format_seconds, parse_time};

const CHART_SYMBOLS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const MAX_SHOWN_CHANGES: usize = 5;

#[derive(clap::Args)]
pub struct HistoryArguments {
    branch: BranchName,
    /// Earliest commit time, such as '2h ago' [default: the start of retention]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Latest commit time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Only transactions that changed this table, with or without its schema
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// Only this transaction; it shows the commit time of any transaction
    #[arg(long)]
    xid: Option<u64>,
    /// List this transaction and the later batches of its run one by one
    #[arg(long, value_name = "XID", conflicts_with_all = ["since", "until", "table", "xid", "limit"])]
    run: Option<u64>,
    /// Most transactions to list [default: 50]
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

impl HistoryArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let table = self.table.map(|table| table.trim().replace('"', ""));
        let query = HistoryQuery {
            since: self.since,
            until: self.until,
            table,
            xid: self.xid,
            run: self.run,
            limit: self.limit,
        };
        let path = self.branch.build_path(&["history"]);
        let search = client.send_request(Method::GET, &path, |request| request.query(&query));
        let history: History = show_spinner(format!("Searching {}", self.branch), search).await?;
        session.output.print_result(&history, |history| format_history(&self.branch, history))
    }
}

fn format_history(branch: &BranchName, history: &History) -> String {
    let mut sections = Vec::new();
    if history.transactions.is_empty() {
        sections.push("No transaction matches.".to_owned());
    } else {
        let header = ["COMMIT TIME", "XID", "DATABASE", "ROLE", "APPLICATION", "ACTION", "TABLE", "ROWS"];
        let groups: Vec<_> = history.transactions.chunk_by(|first, second| first.branch == second.branch).collect();
        for entries in &groups {
            let title = (groups.len() > 1).then(|| format!("On {}/{}:\n", branch.database, entries[0].branch));
            sections.push(title.unwrap_or_default() + &format_table(header, entries.iter().flat_map(format_rows)));
        }
    }
    sections.extend(
        history.continue_until.map(|time| format!("There are older transactions. Continue with --until {time}")),
    );
    sections.extend(history.incomplete_until.map(|time| {
        format!("The list can lack batches that committed until {time}. Check the data, or restore with --at TIME.")
    }));
    sections.extend(format_chart(&history.commit_rate));
    if let Some(first) = history.transactions.first() {
        // Another branch can have used the same XID.
        let has_one_branch = history.transactions.iter().all(|entry| entry.branch == first.branch);
        let name = match (branch.is_database_alone(), has_one_branch) {
            (false, _)
                if first.branch.split_once(BRANCH_ID_SEPARATOR).is_none_or(|(name, _)| name != branch.branch) =>
            {
                branch.branch.as_str()
            }
            (false, _) | (true, true) => &first.branch,
            (true, false) => "BRANCH",
        };
        sections.push(format!(
            "To restore the state before one: branchline restore {}/{name} --before-xid XID --route reads",
            branch.database
        ));
    }
    sections.join("\n\n")
}

/// Names come from any SQL user, and must not send control sequences to the terminal.
fn format_name(name: &Option<String>) -> String {
    format_optional(name.as_ref().filter(|name| !name.is_empty()).map(|name| name.replace(char::is_control, "?")))
}

/// Returns one row for each change, those with the most rows first.
fn format_rows(entry: &HistoryEntry) -> Vec<[String; 8]> {
    let format_change = |change: &HistoryChange| {
        let prefix = if branchline_types::TableChange::has_exact_count(&change.action) { "" } else { "~" };
        let row_count = format_optional(change.row_count.map(|count| format!("{prefix}{count}")));
        let detail = change.detail.as_ref().map(|_| format!(" ({})", format_name(&change.detail)));
        [change.action.clone() + &detail.unwrap_or_default(), format_name(&change.table), row_count]
    };
    let mut changes: Vec<&HistoryChange> = entry.changes.iter().collect();
    changes.sort_by_key(|change| std::cmp::Reverse((change.row_count, change.action.starts_with("DROP"))));
    let mut cells: Vec<[String; 3]> = changes.into_iter().take(MAX_SHOWN_CHANGES).map(format_change).collect();
    if entry.changes.is_empty() {
        cells.push(["(not notable)".to_owned(), String::new(), String::new()]);
    } else if entry.incomplete || entry.changes.len() > MAX_SHOWN_CHANGES {
        cells.push(["(more in --json)".to_owned(), String::new(), String::new()]);
    }
    if let Some(run) = &entry.run {
        let [_, _, row_count] = &mut cells[0];
        *row_count += &format!(" in {} transactions, until {}", run.transaction_count, run.last_commit_time);
    }
    let names = [&entry.database, &entry.role, &entry.application_name].map(format_name);
    let mut identity = Some((entry.commit_time.to_string(), entry.xid.to_string(), names));
    let build_row = |[action, table, row_count]: [String; 3]| {
        let (time, xid, [database, role, application]) = identity.take().unwrap_or_default();
        [time, xid, database, role, application, action, table, row_count]
    };
    cells.into_iter().map(build_row).collect()
}

fn format_chart(chart: &CommitRateChart) -> Option<String> {
    let max_count = chart.commit_counts.iter().copied().max().filter(|count| *count > 0)?;
    let get_symbol = |count: &u64| CHART_SYMBOLS[(count * 8).div_ceil(max_count) as usize];
    let bars: String = chart.commit_counts.iter().map(get_symbol).collect();
    let end_time = chart.start_time + Duration::from_secs(chart.interval_seconds * chart.commit_counts.len() as u64);
    let peak_rate = max_count as f64 / chart.interval_seconds as f64;
    let precision = if peak_rate < 10.0 { 2 } else { 0 };
    Some(format!(
        "Commit rate, {} to {end_time}, {} a column, peak {peak_rate:.precision$}/s:\n│{bars}│",
        chart.start_time,
        format_seconds(chart.interval_seconds)
    ))
}
