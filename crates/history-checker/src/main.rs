//! The checker's command line.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use branchline_history_checker::{
    CommandLine, FaultKind, Faults, Nodes, RunOptions, SwapStep, check_history, read_history, record_history,
};
use clap::Parser;
use jiff::SignedDuration;

/// Records what clients of a Branchline cluster see while nodes fail, and checks the record against the guarantees
#[derive(Parser)]
struct Arguments {
    /// File that holds the record
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Largest difference between this machine's clock and the cluster's
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    clock_skew: Duration,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Inject faults into a running local cluster, which includes erasing its nodes' disks
    Local {
        #[command(flatten)]
        run: RunArguments,
        #[arg(long, value_name = "DIRECTORY")]
        cluster_dir: PathBuf,
        /// Give each node a network namespace and a tmpfs, for partitions and disk faults. Needs root, strace and
        /// `unshare --net --mount`
        #[arg(long)]
        namespaces: bool,
        /// Round-trip time between two namespaces. Without namespaces, use `cluster up --link-delay`
        #[arg(long, requires = "namespaces", value_parser = parse_duration, value_name = "DURATION")]
        link_delay: Option<Duration>,
        /// Faults to inject [default: all that are possible]
        #[arg(long, value_delimiter = ',')]
        faults: Vec<FaultKind>,
        /// Steps at which interrupt-swap injects its faults
        #[arg(long, value_delimiter = ',', value_enum, default_values_t = SwapStep::list_all())]
        swap_steps: Vec<SwapStep>,
    },
    /// Use any cluster, while something else injects faults
    External {
        #[command(flatten)]
        run: RunArguments,
        /// URLs of the controllers, separated by commas
        #[arg(long, value_name = "URL")]
        api: String,
        #[arg(long, value_name = "FILE")]
        token_file: PathBuf,
        /// CA certificate of the controllers, which is passed to the branchline executable
        #[arg(long, value_name = "FILE")]
        ca_file: Option<PathBuf>,
        /// Longest time from the end of one swap to the start of the next
        #[arg(long, default_value = "15s", value_parser = parse_duration, value_name = "DURATION")]
        max_swap_interval: Duration,
    },
    /// Check an existing record
    Check,
}

#[derive(clap::Args)]
struct RunArguments {
    /// The branchline executable
    #[arg(long, default_value = "branchline")]
    program: PathBuf,
    /// Require TLS from the gateways, and verify their certificates with this CA certificate
    #[arg(long, value_name = "FILE")]
    gateway_ca_file: Option<PathBuf>,
    /// Send half of the connections through a local gateway, and pause or kill it at random. A cluster with TLS also
    /// needs --gateway-ca-file
    #[arg(long)]
    local_gateway: bool,
    /// The pg_recvlogical executable, to consume a second slot through the replication protocol
    #[arg(long, value_name = "FILE")]
    pg_recvlogical: Option<PathBuf>,
    /// Give the database a standing standby
    #[arg(long)]
    standby: bool,
    /// Give the database an endpoint with this many replicas, and `reads` one
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    replicas: usize,
    /// Writers that do not pause, in addition to the other clients' few hundred commits a second
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    writers: usize,
    /// Size of the table that the writers update at random
    #[arg(long, default_value_t = 1, value_name = "MEGABYTES")]
    data_mb: usize,
    /// Cache size of the database
    #[arg(long, default_value_t = 32, value_name = "MEGABYTES")]
    cache_mb: usize,
    /// Writers that update three hot rows without a pause, while other clients observe those rows
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    hot_writers: usize,
    /// Consume no replication slot. Consumers suspend pipelined commits and early lock release
    #[arg(long, conflicts_with = "pg_recvlogical")]
    no_slots: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "5m", value_parser = parse_duration)]
    duration: Duration,
    /// An operation that must succeed counts as a hang after this time
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    recovery_timeout: Duration,
}

fn parse_duration(text: &str) -> Result<Duration> {
    Ok(text.parse::<SignedDuration>()?.try_into()?)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<ExitCode> {
    let Arguments { history, clock_skew, command } = Arguments::parse();
    let build_options = |run: RunArguments, command_line| RunOptions {
        command_line,
        history_path: history.clone(),
        gateway_ca_file: run.gateway_ca_file,
        stream_consumer_program: run.pg_recvlogical,
        continuous_writer_count: run.writers,
        data_megabytes: run.data_mb,
        cache_megabytes: run.cache_mb,
        hot_writer_count: run.hot_writers,
        has_slots: !run.no_slots,
        has_local_gateway: run.local_gateway,
        has_standby: run.standby,
        replica_count: run.replicas,
        seed: run.seed,
        duration: run.duration,
        recovery_timeout: run.recovery_timeout,
    };
    match command {
        Command::Local { run, cluster_dir, namespaces, link_delay, faults: mut kinds, swap_steps } => {
            let mut nodes = Nodes::open_cluster(&run.program, &cluster_dir).await?;
            if namespaces {
                nodes = nodes.isolate_nodes(&cluster_dir, link_delay).await?;
            }
            if kinds.is_empty() {
                kinds = FaultKind::list_all();
                kinds.retain(|kind| (namespaces || !kind.needs_namespaces()) && (run.standby || !kind.needs_standby()));
                kinds.retain(|kind| run.replicas > 0 || !kind.needs_replicas());
            }
            record_history(
                build_options(run, nodes.get_command_line()),
                Faults::Injected { nodes: Box::new(nodes), kinds, swap_steps },
            )
            .await?;
        }
        Command::External { run, api, token_file, ca_file, max_swap_interval } => {
            let mut cluster_arguments = vec!["--api".into(), api.into(), "--token-file".into(), token_file.into()];
            cluster_arguments.extend(ca_file.into_iter().flat_map(|path| ["--ca-file".into(), path.into()]));
            let command_line = CommandLine { program: run.program.clone(), cluster_arguments };
            record_history(build_options(run, command_line), Faults::External { max_swap_interval }).await?;
        }
        Command::Check => {}
    }
    let report = check_history(&read_history(&history)?, clock_skew);
    println!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
