//! The commands, one module for each group.

mod access;
mod access_rules;
mod branch;
mod certificates;
mod cluster;
mod connect;
mod database;
mod demo;
mod deployment;
mod endpoint;
mod events;
mod history;
mod import;
mod job;
mod logs;
mod metadata;
mod node;
mod recover;
mod restore;
mod revert;
mod schema_diff;
mod server;
mod swap;
mod table;
mod template;
mod usage;
mod verify;

use branchline_types::{Error, Result};
use branchline_workload::{BenchCommand, run_bench};
use clap::CommandFactory;

use crate::api_client::ClusterLocation;
use crate::output::Output;
use crate::serve::ServeCommand;
use crate::values::parse_name;

/// The global options.
pub struct Session {
    pub location: ClusterLocation,
    pub output: Output,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run load, traffic, a mistake, a restore, a reversal and a swap on a temporary cluster, and verify the result
    Demo(demo::DemoArguments),
    /// Start, stop and inspect a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one node of a cluster in the foreground
    #[command(subcommand)]
    Serve(Box<ServeCommand>),
    /// List, drain and remove nodes
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// Recover from the loss of etcd
    #[command(subcommand)]
    Metadata(metadata::MetadataCommand),
    /// Create, import, inspect and delete databases
    #[command(subcommand)]
    Database(DatabaseGroup),
    /// Create, inspect and delete branches
    #[command(subcommand)]
    Branch(branch::BranchCommand),
    /// Create, refresh and delete masked templates for test branches
    #[command(subcommand)]
    Template(template::TemplateCommand),
    /// Print the connection URI of a branch or an endpoint, with superuser credentials
    Uri(connect::UriArguments),
    /// Connect to a branch or an endpoint with psql
    Psql(connect::PsqlArguments),
    /// Print the recent PostgreSQL log of a branch's servers
    Logs(logs::LogsArguments),
    /// List endpoints and point them to branches
    #[command(subcommand)]
    Endpoint(endpoint::EndpointCommand),
    /// List a branch's dropped and truncated tables, other DDL, and large updates and deletes
    History(history::HistoryArguments),
    /// Create a branch at an earlier moment, warm its server and route endpoints to it
    Restore(restore::RestoreArguments),
    /// Show the rows that transactions changed, before and after
    Diff(revert::DiffArguments),
    /// Undo transactions' row changes and keep every other commit; a dry run without --apply
    Revert(revert::RevertArguments),
    /// Restore one table
    #[command(subcommand)]
    Table(table::TableCommand),
    /// List and cancel the jobs of diff, revert, table restore and templates
    #[command(subcommand)]
    Job(job::JobCommand),
    /// Replace a branch's server, even one that is dead or hung
    Swap(swap::SwapArguments),
    /// List PostgreSQL servers
    #[command(subcommand)]
    Server(server::ServerCommand),
    /// List the restarts, failovers, swaps, endpoint moves, restores and recoveries, with their causes
    Events(events::EventsArguments),
    /// Show the storage of each database, branch or token
    Usage(usage::UsageArguments),
    /// Flush, compact and delete all that retention allows
    Gc {
        #[arg(value_parser = parse_name)]
        database: String,
    },
    /// Read all of a database's stored pages and WAL, and exit with 1 if any are damaged
    Verify(verify::VerifyArguments),
    /// Prepare a cluster on several machines
    #[command(subcommand)]
    Deployment(deployment::DeploymentCommand),
    /// Create and renew TLS certificates
    #[command(subcommand)]
    Certificates(certificates::CertificatesCommand),
    /// Create, list and revoke API tokens
    #[command(subcommand)]
    Token(access::TokenCommand),
    /// List the API requests that could change state
    Audit(access::AuditArguments),
    /// Run the order workload against any PostgreSQL server
    #[command(subcommand)]
    Bench(BenchCommand),
    /// Download the pinned PostgreSQL, etcd and MinIO now instead of at their first use, and print their paths
    InstallRuntime,
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

#[derive(clap::Subcommand)]
pub enum DatabaseGroup {
    #[command(flatten)]
    Manage(database::DatabaseCommand),
    #[command(flatten)]
    Import(import::ImportCommand),
    /// Show or replace the rules that admit logins by role, database and client address
    AccessRules(access_rules::AccessRulesArguments),
}

impl Command {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        match self {
            Self::Demo(arguments) => arguments.run_command(session).await,
            Self::Cluster(command) => command.run_command(session).await,
            Self::Serve(command) => command.run_command(&session.location).await,
            Self::Node(command) => command.run_command(session).await,
            Self::Metadata(command) => command.run_command(session).await,
            Self::Database(DatabaseGroup::Manage(command)) => command.run_command(session).await,
            Self::Database(DatabaseGroup::Import(command)) => command.run_command(session).await,
            Self::Database(DatabaseGroup::AccessRules(arguments)) => arguments.run_command(session).await,
            Self::Branch(command) => command.run_command(session).await,
            Self::Template(command) => command.run_command(session).await,
            Self::Uri(arguments) => arguments.run_command(session).await,
            Self::Logs(arguments) => arguments.run_command(session).await,
            Self::Psql(arguments) => arguments.run_command(session).await,
            Self::Endpoint(command) => command.run_command(session).await,
            Self::History(arguments) => arguments.run_command(session).await,
            Self::Restore(arguments) => arguments.run_command(session).await,
            Self::Diff(arguments) => arguments.run_command(session).await,
            Self::Revert(arguments) => arguments.run_command(session).await,
            Self::Table(command) => command.run_command(session).await,
            Self::Job(command) => command.run_command(session).await,
            Self::Swap(arguments) => arguments.run_command(session).await,
            Self::Server(command) => command.run_command(session).await,
            Self::Events(arguments) => arguments.run_command(session).await,
            Self::Usage(arguments) => arguments.run_command(session).await,
            Self::Gc { database } => database::collect_garbage(session, &database).await,
            Self::Verify(arguments) => arguments.run_command(session).await,
            Self::Deployment(command) => command.run_command(session).await,
            Self::Certificates(command) => command.run_command(session),
            Self::Token(command) => command.run_command(session).await,
            Self::Audit(arguments) => arguments.run_command(session).await,
            Self::Bench(command) => run_bench(command, session.output == Output::Json).await,
            Self::InstallRuntime => cluster::install_runtime(session),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Arguments::command(), "branchline", &mut script);
                session.output.print_result(&String::from_utf8(script).map_err(Error::internal)?, String::clone)
            }
        }
    }
}
