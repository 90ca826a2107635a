//! `branchline cluster` and `branchline install-runtime`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use branchline_local_cluster::{ClusterOptions, LocalCluster, NodeStatus, Role, run_relay};
use branchline_objects::LatencyProfile;
use branchline_runtime::{install_postgres, install_services};
use branchline_types::{Error, Result, ResultExt, parse_duration, parse_size};
use clap::builder::RangedU64ValueParser;
use serde::Serialize;

use super::Session;
use crate::output::{format_fields, format_optional, format_table, start_spinner};
use crate::serve::{OptionalSections, parse_value};
use crate::values::parse_setting;

const MAX_NODES_PER_ROLE: u64 = 200;
/// The nodes' failure detectors assume shorter round trips.
const MAX_LINK_DELAY: Duration = Duration::from_millis(100);
const MIN_LINK_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start a cluster, or restart an existing one with its data; larger counts add nodes to it
    Up(UpArguments),
    /// List the nodes and their processes
    Status,
    /// Stop every node
    Down {
        /// Also delete all databases and their history
        #[arg(long)]
        destroy: bool,
    },
    /// Start a node that was stopped or killed, also if its data directory was erased
    StartNode { name: String },
    /// Stop a node
    StopNode { name: String },
    /// Apply the link settings; `cluster up` starts this process
    #[command(hide = true)]
    Relay,
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// Number of log servers, at least 3 [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(3))]
    log_servers: Option<usize>,
    /// Number of page servers [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    page_servers: Option<usize>,
    /// Number of compute agents [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    compute_agents: Option<usize>,
    /// Number of gateways [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    gateways: Option<usize>,
    /// Number of controllers [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    controllers: Option<usize>,
    /// Number of etcd members; it cannot change later [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    etcd_nodes: Option<usize>,
    /// Spread each role's nodes over this many failure domains; it cannot change later [default: one for each node]
    #[arg(long, value_name = "COUNT", value_parser = build_count_parser(1))]
    failure_domains: Option<usize>,
    /// First of consecutive ports, two for each node [default: free ports]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Delay added to each object-store request of the nodes that start from now on [default: s3]
    #[arg(long, value_name = "s3|none|DURATION")]
    object_latency: Option<LatencyProfile>,
    /// Round-trip time of every connection to a node, such as 4ms; a new cluster needs a link option to change one later
    #[arg(long, value_name = "DURATION", value_parser = parse_link_delay)]
    link_delay: Option<Duration>,
    /// What each node can send, and receive, in a second, such as 400MB [default: unlimited]
    #[arg(long, value_name = "SIZE", value_parser = parse_link_bandwidth)]
    link_bandwidth: Option<u64>,
    /// Use TLS on every connection between nodes, as on separate machines; only for a new cluster
    // It hides traffic from whoever can capture this machine's packets. It is off because it costs CPU and latency
    // (journal/node-tls.md). Turn it on to test or measure TLS on one machine.
    #[arg(long)]
    tls: bool,
    /// Entry of the configuration file of the nodes that start from now on, such as controller.idle_timeout_seconds=60
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE", value_parser = parse_setting)]
    settings: Vec<(String, String)>,
}

fn build_count_parser(minimum: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(minimum..=MAX_NODES_PER_ROLE)
}

fn parse_link_delay(text: &str) -> Result<Duration> {
    Some(parse_duration(text)?)
        .filter(|delay| *delay <= MAX_LINK_DELAY)
        .ok_or_else(|| Error::invalid_input(format!("the link delay must be at most {MAX_LINK_DELAY:?}")))
}

fn parse_link_bandwidth(text: &str) -> Result<u64> {
    Some(parse_size(text.strip_suffix("/s").unwrap_or(text))?)
        .filter(|rate| *rate >= MIN_LINK_BYTES_PER_SECOND)
        .ok_or_else(|| Error::invalid_input("the link bandwidth must be at least 1MB"))
}

impl UpArguments {
    fn build_options(self) -> Result<ClusterOptions> {
        let node_counts = [
            (Role::LogServer, self.log_servers),
            (Role::PageServer, self.page_servers),
            (Role::ComputeAgent, self.compute_agents),
            (Role::Gateway, self.gateways),
            (Role::Controller, self.controllers),
            (Role::Etcd, self.etcd_nodes),
        ];
        let mut settings = BTreeMap::<String, toml::Table>::new();
        for (name, value) in self.settings {
            let (section, key) =
                name.split_once('.').ok_or_else(|| Error::invalid_input(format!("--set {name} is not SECTION.KEY")))?;
            let value = value.parse().unwrap_or(toml::Value::String(value));
            settings.entry(section.to_owned()).or_default().insert(key.to_owned(), value);
        }
        parse_value::<OptionalSections>(settings.clone().into()).add_context(|| "--set")?;
        Ok(ClusterOptions {
            node_counts: node_counts.into_iter().filter_map(|(role, count)| Some((role, count?))).collect(),
            failure_domain_count: self.failure_domains,
            base_port: self.base_port,
            object_latency: self.object_latency,
            has_tls: self.tls,
            link_delay: self.link_delay,
            link_bandwidth: self.link_bandwidth,
            settings,
        })
    }
}

pub fn install_runtime(session: &Session) -> Result<()> {
    let spinner = start_spinner("Installing PostgreSQL, etcd and MinIO");
    let postgres = install_postgres()?;
    let services = install_services()?;
    drop(spinner);
    let paths =
        BTreeMap::from([("postgres", postgres.get_prefix()), ("etcd", &services.etcd), ("minio", &services.minio)]);
    session.output.print_result(&paths, |paths| {
        format_fields(paths.iter().map(|(name, path)| (*name, path.display().to_string())))
    })
}

#[derive(Serialize)]
struct ClusterStatus {
    directory: PathBuf,
    nodes: Vec<NodeStatus>,
}

impl ClusterStatus {
    fn read_status(cluster: &LocalCluster) -> Self {
        Self { directory: cluster.get_directory().to_owned(), nodes: cluster.list_node_statuses() }
    }

    fn format_nodes(&self) -> String {
        let rows = self.nodes.iter().map(|node| {
            let data_directory = node.data_directory.display().to_string();
            let NodeStatus { name, state, pid, url, failure_domain, .. } = node.clone();
            [name, state.to_string(), format_optional(pid), url, data_directory, failure_domain]
        });
        format_table(["NAME", "STATE", "PID", "URL", "DATA DIRECTORY", "FAILURE DOMAIN"], rows)
    }
}

impl ClusterCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let directory = session.location.get_cluster_directory()?;
        let (status, text) = match self {
            Self::Up(arguments) => {
                let options = arguments.build_options()?;
                let spinner = start_spinner("Starting the cluster");
                let report_step = |step: &str| spinner.set_message(step.to_owned());
                let status =
                    ClusterStatus::read_status(&LocalCluster::start_cluster(&directory, &options, &report_step).await?);
                let text = format!(
                    "{}\n\nThe cluster in {} is running. Create a database with `branchline database create NAME`.",
                    status.format_nodes(),
                    status.directory.display()
                );
                (status, text)
            }
            Self::Relay => return run_relay(&directory).await,
            Self::Status => {
                let status = ClusterStatus::read_status(&LocalCluster::open_directory(&directory)?);
                let text = status.format_nodes();
                (status, text)
            }
            Self::Down { destroy: false } => {
                let cluster = LocalCluster::open_directory(&directory)?;
                let _spinner = start_spinner("Stopping the cluster");
                cluster.stop_cluster().await?;
                (
                    ClusterStatus::read_status(&cluster),
                    format!("Stopped the cluster. Its data is in {}.", directory.display()),
                )
            }
            Self::Down { destroy: true } => {
                let _spinner = start_spinner("Destroying the cluster");
                LocalCluster::open_directory(&directory)?.destroy_cluster().await?;
                let text = format!("Destroyed the cluster in {}.", directory.display());
                (ClusterStatus { directory, nodes: Vec::new() }, text)
            }
            Self::StartNode { name } => {
                let cluster = LocalCluster::open_directory(&directory)?;
                let _spinner = start_spinner(format!("Starting {name}"));
                cluster.start_node(&name).await?;
                (ClusterStatus::read_status(&cluster), format!("{name} is running."))
            }
            Self::StopNode { name } => {
                let cluster = LocalCluster::open_directory(&directory)?;
                let _spinner = start_spinner(format!("Stopping {name}"));
                cluster.stop_node(&name).await?;
                (ClusterStatus::read_status(&cluster), format!("{name} is stopped."))
            }
        };
        session.output.print_result(&status, |_| text)
    }
}
