//! `branchline endpoint`.

use std::time::Duration;

use branchline_controller::api::{
    CreateEndpoint, Deleted, DivergedCommits, Endpoint, Replica, SetEndpoint, UnmatchedSequence, UpdateEndpoint,
};
use branchline_types::{Result, Timestamp};
use reqwest::Method;

use super::Session;
use crate::api_client::ApiClient;
use crate::output::{format_optional, format_table, show_spinner};
use crate::values::{parse_branch_of, parse_duration, parse_name, parse_size};

#[derive(clap::Subcommand)]
pub enum EndpointCommand {
    /// Create a read-only endpoint, and wait until its replicas serve
    Create {
        #[arg(value_parser = parse_name)]
        database: String,
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        options: ReplicaArguments,
        /// Branch of the same database [default: follow writes]
        #[arg(long, value_name = "NAME")]
        branch: Option<String>,
    },
    /// Change a read-only endpoint's replicas, and wait until they serve
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(["replicas", "cache_size"]))]
    Update {
        #[arg(value_parser = parse_name)]
        database: String,
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        options: ReplicaArguments,
    },
    /// Delete a created endpoint with its replicas, and end its connections
    Delete {
        #[arg(value_parser = parse_name)]
        database: String,
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// List a database's endpoints and their replicas
    List {
        #[arg(value_parser = parse_name)]
        database: String,
    },
    /// Point an endpoint to a branch, and move its open connections there
    Set {
        #[arg(value_parser = parse_name)]
        database: String,
        /// Endpoint, such as writes or reads
        #[arg(value_parser = parse_name)]
        name: String,
        /// Branch of the same database, or DATABASE for the one that writes points to
        #[arg(long, value_name = "NAME")]
        branch: String,
        /// How long open transactions can still commit on the previous branch [default: 5s]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        timeout: Option<Duration>,
        #[command(flatten)]
        transfer: TransferArguments,
    },
}

#[derive(clap::Args)]
pub struct ReplicaArguments {
    /// Servers that share the endpoint's connections, up to 15 for a branch. With 0, the branch's primary serves them
    #[arg(long, value_name = "N")]
    replicas: Option<usize>,
    /// Bound on the sum of each replica's shared buffers and local page cache, instead of the primary's
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<u64>,
}

#[derive(clap::Args)]
pub struct TransferArguments {
    /// Keep the branch's own roles and passwords instead of copying the current ones, as when the mistake was in the roles
    #[arg(long)]
    pub restore_logins: bool,
    /// Move writes even if that strands prepared transactions, its logins and sequences cannot be carried over, or the
    /// new server lacks a setting. Take roles with an ambiguous name for different roles. With `endpoint set`, accept
    /// indexes of another collation version
    #[arg(long)]
    pub force: bool,
}

/// Returns a sentence on a new line, or nothing.
pub async fn describe_diverged_commits(
    client: &ApiClient,
    database: &str,
    left_behind: &Option<DivergedCommits>,
) -> String {
    let Some(diverged @ DivergedCommits { warning, branch, commit_count, disabled_subscriptions, .. }) = left_behind
    else {
        return String::new();
    };
    let count = commit_count.map_or("unknown".to_owned(), |count| count.to_string());
    let warning = warning.as_ref().map(|warning| format!("\nWarning: {warning}.")).unwrap_or_default();
    let sequences = format_unmatched_sequences(diverged);
    let subscriptions = format_disabled_subscriptions(disabled_subscriptions);
    let swap_losses: String =
        diverged.timeline_swap.iter().map(|swap| super::swap::format_losses(database, swap)).collect();
    // The move is complete, so the command succeeds even without this list.
    let endpoints: Vec<Endpoint> = client.get_resource(&["databases", database, "endpoints"]).await.unwrap_or_default();
    let format_stale_endpoint = |Endpoint { name, .. }: &Endpoint| {
        format!(
            "\n{name} still points to {database}/{branch}, and sees no new commit. Move it with `branchline endpoint set \
             {database} {name} --branch {database}`."
        )
    };
    let stale_endpoints: String =
        endpoints.iter().filter(|endpoint| endpoint.branch == *branch).map(format_stale_endpoint).collect();
    format!(
        "\n{database}/{branch} is now read-only. Commits that stay behind there: {count}.{warning}{sequences}\
         {subscriptions}{swap_losses}{stale_endpoints}"
    )
}

fn format_unmatched_sequences(diverged: &DivergedCommits) -> String {
    let Some(count) = diverged.unmatched_sequence_count else { return String::new() };
    let mut text = format!(
        "\nUsed sequences that may lack a counterpart on the new branch: {count}. If another sequence issues the same IDs \
         there, advance it with setval."
    );
    for UnmatchedSequence { database, name, oid, last_value } in &diverged.unmatched_sequences {
        let name = name.clone().unwrap_or_else(|| format!("dropped sequence with OID {oid}"));
        text += &format!("\n  {name} in database {database}: last value {last_value}");
    }
    match count - diverged.unmatched_sequences.len() {
        0 => text,
        omitted_count => format!("{text}\n  and {omitted_count} more"),
    }
}

pub fn format_disabled_subscriptions(names: &[String]) -> String {
    let format_line = |name| {
        format!(
            "\nSubscription {name} is disabled. Its publisher will not resend the changes that it has delivered; copy \
             any that this branch lacks, and then run ALTER SUBSCRIPTION ... ENABLE."
        )
    };
    names.iter().map(format_line).collect()
}

/// Returns sentences on a new line about the branch that `writes` now points to, or nothing.
pub fn describe_paused_jobs(database: &str, branch: &str, are_jobs_paused: bool) -> String {
    if !are_jobs_paused {
        return String::new();
    }
    format!(
        "\nThe scheduled jobs of {database}/{branch} are paused, because one of them may have made the mistake. Correct \
         it, and then run `branchline branch update {database}/{branch} --scheduled-jobs on`."
    )
}

fn format_age(time: Timestamp) -> String {
    format!("{:#}", jiff::SignedDuration::from_secs(Timestamp::now().get_duration_since(time).as_secs() as i64))
}

/// Returns a table after an empty line, or nothing.
fn format_replicas(endpoints: &[Endpoint]) -> String {
    let format_row = |endpoint: &Endpoint, replica: &Replica| {
        [
            endpoint.name.clone(),
            replica.node.clone(),
            format!("{:?}", replica.state).to_lowercase(),
            format_optional(replica.connection_count),
            format_optional(replica.lag_bytes.map(|bytes| format!("{bytes} B"))),
            format_optional(replica.wait_micros.map(|micros| format!("{:.2} ms", micros as f64 / 1000.0))),
        ]
    };
    let rows = endpoints
        .iter()
        .flat_map(|endpoint| endpoint.replicas.iter().map(move |replica| format_row(endpoint, replica)));
    let rows: Vec<_> = rows.collect();
    if rows.is_empty() {
        return String::new();
    }
    format!("\n\n{}", format_table(["REPLICA OF", "NODE", "STATE", "CONNECTIONS", "LAG", "WAIT"], rows))
}

fn describe_endpoint(database: &str, endpoint: &Endpoint) -> String {
    let Endpoint { name, branch, replica_count, .. } = endpoint;
    let replicas = format_replicas(std::slice::from_ref(endpoint));
    format!("{name} points to {database}/{branch}. Replicas: {replica_count}.{replicas}")
}

impl EndpointCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        match self {
            Self::Create { database, name, options, branch } => {
                let request = CreateEndpoint {
                    name: name.clone(),
                    replica_count: options.replicas.unwrap_or(0),
                    cache_bytes: options.cache_size,
                    branch: branch.map(|branch| parse_branch_of(&database, &branch)).transpose()?,
                };
                let path = ["databases", &database, "endpoints"];
                let endpoint =
                    show_spinner(format!("Creating {name}"), client.send_body(Method::POST, &path, &request)).await?;
                session.output.print_result(&endpoint, |endpoint| describe_endpoint(&database, endpoint))
            }
            Self::Update { database, name, options } => {
                let request = UpdateEndpoint { replica_count: options.replicas, cache_bytes: options.cache_size };
                let path = ["databases", &database, "endpoints", &name];
                let endpoint =
                    show_spinner(format!("Updating {name}"), client.send_body(Method::PATCH, &path, &request)).await?;
                session.output.print_result(&endpoint, |endpoint| describe_endpoint(&database, endpoint))
            }
            Self::Delete { database, name } => {
                let deleted: Deleted = client.delete_resource(&["databases", &database, "endpoints", &name]).await?;
                session.output.print_result(&deleted, |_| format!("Deleted endpoint {name} of {database}."))
            }
            Self::List { database } => {
                let endpoints: Vec<Endpoint> = client.get_resource(&["databases", &database, "endpoints"]).await?;
                let format_row = |endpoint: &Endpoint| {
                    let access = if endpoint.read_only { "read-only" } else { "read-write" };
                    let pending_move = endpoint.pending_branch.as_ref().map(|name| format!(" (moving to {name})"));
                    [
                        endpoint.name.clone(),
                        endpoint.branch.clone() + &pending_move.unwrap_or_default(),
                        access.to_owned(),
                        format_optional(endpoint.behind_since.map(format_age)),
                    ]
                };
                let header = ["ENDPOINT", "BRANCH", "ACCESS", "BEHIND"];
                session.output.print_result(&endpoints, |endpoints| {
                    format_table(header, endpoints.iter().map(format_row)) + &format_replicas(endpoints)
                })
            }
            Self::Set { database, name, branch, timeout, transfer: TransferArguments { restore_logins, force } } => {
                let request = SetEndpoint {
                    branch: parse_branch_of(&database, &branch)?,
                    timeout_millis: timeout.map(|timeout| timeout.as_millis() as u64),
                    restore_logins,
                    force,
                };
                let path = ["databases", &database, "endpoints", &name];
                let endpoint: Endpoint =
                    show_spinner(format!("Moving {name}"), client.send_body(Method::PUT, &path, &request)).await?;
                let left_behind = describe_diverged_commits(&client, &database, &endpoint.left_behind).await;
                session.output.print_result(&endpoint, |endpoint| {
                    let are_jobs_paused = endpoint.scheduled_jobs_paused && !endpoint.read_only;
                    let jobs = describe_paused_jobs(&database, &endpoint.branch, are_jobs_paused);
                    format!("{name} points to {database}/{}.{left_behind}{jobs}", endpoint.branch)
                })
            }
        }
    }
}
