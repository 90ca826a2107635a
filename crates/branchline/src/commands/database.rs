//! `branchline database` and `branchline gc`.

use branchline_controller::api::{
    CreateDatabase, Database, DatabaseSummary, Deleted, UndeleteDatabase, UpdateDatabase,
};
use branchline_types::{ALLOWED_EXTENSIONS_SETTING, Result};
use reqwest::Method;

use super::Session;
use crate::output::{format_fields, format_list, format_table, show_spinner};
use crate::values::{format_seconds, format_size, parse_name, parse_seconds, parse_setting, parse_size};

#[derive(clap::Subcommand)]
pub enum DatabaseCommand {
    /// Create a database with the branch main and the endpoints writes and reads
    Create(CreateArguments),
    /// List the databases
    List,
    /// Show a database's settings, restorable range and size
    Show {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Change a database; running servers reload its settings, but the cache size and a setting that needs a restart wait for a swap
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(["retention", "discard_history", "cache_size", "standbys", "settings", "allowed_extensions", "unset", "shards"]))]
    Update {
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        options: MutableOptions,
        /// Let cleanup discard the history outside the retention now, not 24 hours after the retention was shortened
        #[arg(long)]
        discard_history: bool,
        /// PostgreSQL setting to remove
        #[arg(long, value_name = "SETTING")]
        unset: Vec<String>,
        /// Split shards, without downtime, until there are this many
        #[arg(long, value_name = "N")]
        shards: Option<u32>,
    },
    /// Delete a database with all its branches and history
    Delete {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Bring back a database that was deleted within 24 hours and within its retention
    Undelete {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Give it another name, if its own is in use
        #[arg(long = "as", value_name = "NAME", value_parser = parse_name)]
        new_name: Option<String>,
    },
    /// Give the superuser a new password on every branch; it also repairs uri and psql after ALTER ROLE
    RotatePassword {
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

#[derive(clap::Args)]
pub struct MutableOptions {
    /// How far back a restore can go; a new database's default is 30d
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    retention: Option<u64>,
    /// Bound on the sum of each server's shared buffers and local page cache
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<u64>,
    /// With 1, the branch that takes the writes has a warm standby on a second host, for fast restores and failovers
    #[arg(long, value_name = "N")]
    standbys: Option<u32>,
    /// PostgreSQL setting of every server; repeat the flag for several
    #[arg(long = "set", value_name = "SETTING=VALUE", value_parser = parse_setting)]
    settings: Vec<(String, String)>,
    /// Extensions that tokens may create on their branches, besides the trusted ones; it sets branchline.allowed_extensions
    #[arg(long, value_name = "NAME[,NAME]...")]
    allowed_extensions: Option<String>,
}

impl MutableOptions {
    fn list_settings(&self) -> Vec<(String, String)> {
        let extensions = self.allowed_extensions.clone().map(|names| (ALLOWED_EXTENSIONS_SETTING.to_owned(), names));
        self.settings.iter().cloned().chain(extensions).collect()
    }
}

#[derive(clap::Args)]
pub struct CreateArguments {
    #[arg(value_parser = parse_name)]
    name: String,
    #[command(flatten)]
    options: MutableOptions,
    /// Number of shards [default: the number of page servers, up to 8]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// Consecutive 8 kB blocks that go to one shard
    #[arg(long, value_name = "N")]
    stripe_blocks: Option<u32>,
}

impl CreateArguments {
    pub fn build_request(self) -> CreateDatabase {
        CreateDatabase {
            name: self.name,
            retention_seconds: self.options.retention,
            shard_count: self.shards,
            stripe_blocks: self.stripe_blocks,
            cache_bytes: self.options.cache_size,
            standby_count: self.options.standbys,
            settings: self.options.list_settings().into_iter().collect(),
        }
    }
}

impl DatabaseCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let output = session.output;
        match self {
            Self::Create(arguments) => {
                let request = arguments.build_request();
                let name = &request.name;
                let creation = client.send_body(Method::POST, &["databases"], &request);
                let database: Database = show_spinner(format!("Creating {name}"), creation).await?;
                output.print_result(&database, |_| format!("Created {name}. Connect with `branchline psql {name}`."))
            }
            Self::List => {
                let databases: Vec<DatabaseSummary> = client.get_resource(&["databases"]).await?;
                let header = ["NAME", "BRANCHES", "SHARDS", "RETENTION", "RESTORABLE FROM"];
                output.print_result(&databases, |databases| format_table(header, databases.iter().map(format_row)))
            }
            Self::Show { name } => {
                output.print_result(&client.get_resource(&["databases", &name]).await?, format_database)
            }
            Self::Update { name, options, discard_history, unset, shards } => {
                let removals = unset.into_iter().map(|setting| (setting, None));
                let changes = options.list_settings().into_iter().map(|(setting, value)| (setting, Some(value)));
                let request = UpdateDatabase {
                    retention_seconds: options.retention,
                    discard_history,
                    cache_bytes: options.cache_size,
                    standby_count: options.standbys,
                    shard_count: shards,
                    settings: removals.chain(changes).collect(),
                };
                let database = client.send_body(Method::PATCH, &["databases", &name], &request).await?;
                if !request.settings.is_empty() {
                    output.print_note(&format!(
                        "A setting that needs a restart takes effect at `branchline swap {name}`. Until then, \
                        pg_settings shows it as pending_restart."
                    ));
                }
                output.print_result(&database, format_database)
            }
            Self::Delete { name } => {
                let deleted: Deleted =
                    show_spinner(format!("Deleting {name}"), client.delete_resource(&["databases", &name])).await?;
                output.print_result(&deleted, |_| {
                    format!("Deleted {name}. Undo it with `branchline database undelete {name}`.")
                })
            }
            Self::Undelete { name, new_name } => {
                let path = ["databases", &name, "undelete"];
                let request = UndeleteDatabase { name: new_name };
                output.print_result(&client.send_body(Method::POST, &path, &request).await?, format_database)
            }
            Self::RotatePassword { name } => {
                let database: Database = client.run_action(&["databases", &name, "rotate-password"]).await?;
                output.print_result(&database, |_| {
                    format!("Rotated the superuser's password. `branchline uri {name}` prints the new one.")
                })
            }
        }
    }
}

pub async fn collect_garbage(session: &Session, name: &str) -> Result<()> {
    let client = session.location.create_api_client()?;
    let database =
        show_spinner(format!("Collecting garbage in {name}"), client.run_action(&["databases", name, "gc"])).await?;
    session.output.print_result(&database, format_database)
}

fn format_row(database: &DatabaseSummary) -> [String; 5] {
    [
        database.name.clone(),
        database.branch_count.to_string(),
        database.shard_count.to_string(),
        format_seconds(database.retention_seconds),
        database.oldest_restorable_time.to_string(),
    ]
}

fn format_standbys(database: &Database) -> String {
    if database.readiness.standbys.len() < database.summary.standby_count as usize {
        return "waiting for another compute agent".to_owned();
    }
    format_list(database.readiness.standbys.iter().map(|standby| {
        let state = if standby.ready { "ready" } else { "not ready" };
        format!("{} ({state}, {} local)", standby.node, format_size(standby.local_bytes))
    }))
}

fn format_database(database: &Database) -> String {
    let summary = &database.summary;
    let storage_size = match database.storage_measured_at {
        Some(time) => format!("{} at {time}", format_size(database.storage_bytes)),
        None => format!("over {}, not yet measured", format_size(database.storage_bytes)),
    };
    format_fields([
        ("Database", summary.name.clone()),
        ("Created", summary.created_at.to_string()),
        ("Retention", format_seconds(summary.retention_seconds)),
        ("Restorable from", summary.oldest_restorable_time.to_string()),
        ("Logical size", format_size(database.logical_bytes)),
        ("Storage size", storage_size),
        ("Branches", summary.branch_count.to_string()),
        ("Shards", summary.shard_count.to_string()),
        ("Cache size", format_size(summary.cache_bytes)),
        ("Hot set", format_size(database.readiness.hot_set_bytes)),
        ("Standbys", format_standbys(database)),
        (
            "Time to full speed",
            format!("about {} s after a restore", database.readiness.expected_seconds_to_full_speed),
        ),
        ("Settings", format_list(summary.settings.iter().map(|(name, value)| format!("{name}={value}")))),
    ])
}
