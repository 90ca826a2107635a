//! `branchline branch`.

use std::collections::{HashMap, HashSet};

use branchline_controller::api::{Branch, CreateBranch, Deleted, Target, UndeleteQuery, UpdateBranch};
use branchline_types::{Error, Lsn, Result, Timestamp, parse_size};
use reqwest::Method;

use super::Session;
use crate::output::{format_fields, format_list, format_optional, format_table, show_spinner};
use crate::values::{BranchName, parse_branch_of, parse_name, parse_seconds, parse_time, strip_database};

#[derive(clap::Subcommand)]
pub enum BranchCommand {
    /// Create a branch without copying data; its server starts at the first connection
    Create {
        #[arg(value_name = "DATABASE/NAME", value_parser = parse_qualified_branch)]
        name: BranchName,
        /// Parent branch [default: the branch that had the endpoint writes at the target]
        #[arg(long, value_name = "BRANCH")]
        from: Option<String>,
        #[command(flatten)]
        target: TargetArguments,
        /// Delete the branch after this time
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        ttl: Option<u64>,
        /// Bound on its server's shared buffers and page cache [default: the database's, at most 256MB without an endpoint]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        cache_size: Option<u64>,
        /// Let it connect to other servers, such as those of its parent's foreign tables
        #[arg(long)]
        allow_outbound: bool,
        /// If a test branch has this name, delete it in the same step; its URIs stay valid
        #[arg(long)]
        replace: bool,
    },
    /// Discard a test branch's changes, and give it the latest data of its parent; its URIs stay valid
    Reset { branch: BranchName },
    /// Show how a branch's schema differs from that of its parent or of another branch
    Diff(super::schema_diff::SchemaDiffArguments),
    /// List a database's branches as a tree
    List {
        #[arg(value_parser = parse_name)]
        database: String,
    },
    /// Show a branch and its server
    Show { branch: BranchName },
    /// Change a branch, also while its server runs
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(["scheduled_jobs", "ttl", "no_ttl"]))]
    Update {
        branch: BranchName,
        /// Resume or pause the background workers of extensions such as pg_cron; a new branch starts with them paused
        #[arg(long, value_name = "on|off")]
        scheduled_jobs: Option<Switch>,
        /// Delete the branch this long from now
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        ttl: Option<u64>,
        /// Keep the branch until it is deleted
        #[arg(long, conflicts_with = "ttl")]
        no_ttl: bool,
    },
    /// Delete a branch; its descendants stay whole
    Delete { branch: BranchName },
    /// Bring back a branch that was deleted within 24 hours and within the retention
    Undelete {
        #[arg(value_name = "DATABASE/NAME", value_parser = parse_qualified_branch)]
        branch: BranchName,
        /// Give it another name; after a reset or --replace, that brings back the earlier data
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<String>,
    },
    /// Refuse deletion and expiry of a branch
    Protect { branch: BranchName },
    /// Allow deletion and expiry of a branch again
    Unprotect { branch: BranchName },
    /// Make a branch writable again after two of its three log disks were lost
    Recover(super::recover::RecoverArguments),
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Switch {
    On,
    Off,
}

#[derive(clap::Args)]
#[group(id = "target", multiple = false)]
pub struct TargetArguments {
    /// Include exactly the transactions that committed at or before this time, such as '90s ago'
    #[arg(long, value_name = "TIME", value_parser = parse_time_target)]
    at: Option<Target>,
    /// Include exactly the WAL records that end at or before this position, such as 0/1A2B3C8
    #[arg(long, value_name = "LSN")]
    at_lsn: Option<Lsn>,
    /// Include everything before the commit of this transaction, as history or pg_current_xact_id() prints it
    #[arg(long, value_name = "XID")]
    before_xid: Option<u64>,
}

impl TargetArguments {
    pub fn get_target(&self, source: &BranchName) -> Target {
        match self.at.or(self.at_lsn.map(Target::Lsn)).or(self.before_xid.map(Target::BeforeXid)) {
            // With a database's name alone, a time from before a pending move would select that move's source.
            Some(Target::Now) if !source.is_database_alone() => Target::Time(Timestamp::now()),
            target => target.unwrap_or_default(),
        }
    }
}

fn parse_time_target(text: &str) -> Result<Target> {
    if text.eq_ignore_ascii_case("now") { Ok(Target::Now) } else { parse_time(text).map(Target::Time) }
}

/// Formats `target` with the time that `now` meant for `branch`.
pub fn format_resolved_target(target: Target, branch: &Branch) -> String {
    if let (Target::Now, Some(time)) = (target, branch.parent_time) { Target::Time(time) } else { target }.to_string()
}

pub fn parse_qualified_branch(text: &str) -> Result<BranchName> {
    if text.contains('/') {
        text.parse()
    } else {
        Err(Error::invalid_input(format!("expected DATABASE/NAME, such as shop/{text}")))
    }
}

impl BranchCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let output = session.output;
        let apply_action = async |branch: BranchName, action: &str| {
            output.print_result(&client.run_action(&branch.build_path(&[action])).await?, format_branch)
        };
        match self {
            Self::Create { name, from, target, ttl, cache_size, allow_outbound, replace } => {
                let parent = parse_branch_of(&name.database, from.as_ref().unwrap_or(&name.database))?;
                let parent = BranchName { database: name.database.clone(), branch: parent };
                let target = target.get_target(&parent);
                let origin = format!("{name} from {parent} {target}");
                let request = CreateBranch {
                    name: name.branch.clone(),
                    parent: from.as_ref().map(|_| parent.branch.clone()),
                    target,
                    ttl_seconds: ttl,
                    cache_bytes: cache_size,
                    allow_outbound,
                    replace,
                };
                let path = ["databases", &name.database, "branches"];
                let branch =
                    show_spinner(format!("Creating {origin}"), client.send_body(Method::POST, &path, &request)).await?;
                output.print_result(&branch, |branch: &Branch| {
                    let parent = BranchName { branch: branch.parent.clone().unwrap_or(parent.branch), ..parent };
                    format!(
                        "Created {name} from {parent} {}.\n\n{}",
                        format_resolved_target(target, branch),
                        format_branch(branch)
                    )
                })
            }
            Self::List { database } => {
                let branches: Vec<Branch> = client.get_resource(&["databases", &database, "branches"]).await?;
                output.print_result(&branches, |branches| format_tree(branches))
            }
            Self::Show { branch } => {
                output.print_result(&client.get_resource(&branch.build_path(&[])).await?, format_branch)
            }
            Self::Reset { branch } => apply_action(branch, "reset").await,
            Self::Diff(arguments) => arguments.run_command(&client, output).await,
            Self::Update { branch, scheduled_jobs, ttl, no_ttl } => {
                let scheduled_jobs_paused = scheduled_jobs.map(|switch| switch == Switch::Off);
                let request = UpdateBranch { scheduled_jobs_paused, ttl_seconds: ttl, remove_ttl: no_ttl };
                output.print_result(
                    &client.send_body(Method::PATCH, &branch.build_path(&[]), &request).await?,
                    format_branch,
                )
            }
            Self::Delete { branch } => {
                let deleted: Deleted = client.delete_resource(&branch.build_path(&[])).await?;
                output.print_result(&deleted, |_| {
                    format!("Deleted {branch}. Undo it with `branchline branch undelete {branch}`.")
                })
            }
            Self::Undelete { branch, new_name } => {
                let query = UndeleteQuery {
                    new_name: new_name.map(|name| strip_database(&branch.database, &name)).transpose()?,
                };
                let path = branch.build_path(&["undelete"]);
                output.print_result(
                    &client.send_request(Method::POST, &path, |request| request.query(&query)).await?,
                    format_branch,
                )
            }
            Self::Protect { branch } => apply_action(branch, "protect").await,
            Self::Unprotect { branch } => apply_action(branch, "unprotect").await,
            Self::Recover(arguments) => arguments.run_command(&client, output).await,
        }
    }
}

pub fn format_branch(branch: &Branch) -> String {
    let warnings: String = branch.host_mismatches.iter().map(|mismatch| format!("\nWarning: {mismatch}.")).collect();
    format_fields([
        ("Branch", format!("{}/{}", branch.database, branch.name)),
        ("Parent", format_optional(branch.parent.as_ref())),
        ("Parent time", format_optional(branch.parent_time)),
        ("Parent LSN", format_optional(branch.parent_lsn)),
        ("Created", branch.created_at.to_string()),
        ("Expires", format_optional(branch.expires_at)),
        ("Protected", if branch.protected { "yes" } else { "no" }.to_owned()),
        ("Scheduled jobs", if branch.scheduled_jobs_paused { "paused" } else { "on" }.to_owned()),
        ("Owner", format_optional(branch.owner.as_ref())),
        ("Endpoints", format_list(&branch.endpoints)),
        ("Server", format_server(branch)),
    ]) + &warnings
}

fn format_server(branch: &Branch) -> String {
    branch.compute.as_ref().map_or(
        if branch.needs_recovery { "needs recovery" } else { "stopped" }.to_owned(),
        |compute| {
            let backpressure = compute.backpressure.as_ref().map(|cause| format!(", writes slowed by {cause}"));
            let names = compute.ignored_settings.join(", ");
            let ignored = if names.is_empty() { names } else { format!(", RUNNING WITHOUT {names}") };
            let emptied = match compute.emptied_unlogged_relation_count {
                0 => String::new(),
                count => format!(", emptied {count} unlogged relations at its start"),
            };
            format!("{}, PID {}{}{ignored}{emptied}", compute.node, compute.pid, backpressure.unwrap_or_default())
        },
    )
}

/// `branches` is oldest first. A branch whose parent was deleted is a root, even if a later branch reuses the name.
fn format_tree(branches: &[Branch]) -> String {
    let mut children = HashMap::<Option<&str>, Vec<&Branch>>::new();
    let mut older_names = HashSet::new();
    for branch in branches {
        children
            .entry(branch.parent.as_deref().filter(|parent| older_names.contains(parent)))
            .or_default()
            .push(branch);
        older_names.insert(branch.name.as_str());
    }
    // Each entry has the prefix of the branch's own row, and the indentation of its descendants.
    let roots = children.remove(&None).unwrap_or_default();
    let mut stack: Vec<_> = roots.into_iter().rev().map(|branch| (branch, String::new(), String::new())).collect();
    let mut rows = Vec::new();
    while let Some((branch, prefix, indentation)) = stack.pop() {
        rows.push([
            prefix + &branch.name,
            format_optional(branch.parent_time),
            format_list(&branch.endpoints),
            format_server(branch),
            if branch.protected { "protected".to_owned() } else { format_optional(branch.expires_at) },
        ]);
        for (index, child) in children.remove(&Some(&branch.name)).unwrap_or_default().into_iter().rev().enumerate() {
            let (connector, continuation) = if index == 0 { ("└─ ", "   ") } else { ("├─ ", "│  ") };
            stack.push((child, indentation.clone() + connector, indentation.clone() + continuation));
        }
    }
    format_table(["BRANCH", "PARENT TIME", "ENDPOINTS", "SERVER", "EXPIRES"], rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tree_nests_children_and_keeps_those_of_deleted_parents() {
        let branches =
            [("main", None), ("a", Some("main")), ("orphan", Some("b")), ("b", Some("main")), ("a1", Some("a"))];
        let branches = branches.map(|(name, parent)| {
            let fields = serde_json::json!({
                "name": name, "database": "shop", "parent": parent, "created_at": "2027-01-06T00:00:00Z",
                "protected": false, "endpoints": [],
            });
            serde_json::from_value(fields).unwrap()
        });
        let tree = format_tree(&branches);
        let names: Vec<&str> = tree.lines().skip(1).map(|line| line.split_once(" -").unwrap().0.trim_end()).collect();
        assert_eq!(names, ["main", "├─ a", "│  └─ a1", "└─ b", "orphan"]);
    }
}
