//! `branchline demo`: the main job on a temporary cluster, with every answer checked.

use std::ffi::OsStr;
use std::time::{Duration, Instant};

use branchline_controller::api::{
    self, Branch, CreateDatabase, Database, Endpoint, HistoryEntry, HistoryQuery, RestoreBranch, Reversal,
    RevertTransactions, SetEndpoint, SwapCompute, Target, Uri,
};
use branchline_local_cluster::{ClusterOptions, LocalCluster};
use branchline_runtime::CleanupGuard;
use branchline_types::{Error, Result, Timestamp};
use branchline_workload::{
    Counters, FULL_SPEED_DURATION, Summary, Traffic, TrafficConfig, TrafficHistory, load_orders, verify_orders,
};
use reqwest::Method;
use serde::Serialize;

use super::Session;
use super::job::show_job_progress;
use crate::api_client::ApiClient;
use crate::output::{Output, show_spinner, start_progress_bar, start_spinner};
use crate::values::{format_size, parse_size};

const DATABASE: &str = "shop";
const RESTORED_BRANCH: &str = "before-the-mistake";
const MISTAKE: &str = "DELETE FROM order_lines WHERE order_id % 10 = 0";
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
/// Length of each period of traffic that is measured.
const WINDOW_DURATION: Duration = Duration::from_secs(6);
const MAX_WRITE_RATE: u32 = 12_000;
/// The clients and all nodes share one machine.
const WRITE_RATE_PER_CORE: u32 = 375;
const PROGRESS_STEPS: u64 = 1000;

#[derive(clap::Args)]
pub struct DemoArguments {
    /// Size of the order database
    #[arg(long, value_name = "SIZE", default_value = "200MB", value_parser = parse_size)]
    size: u64,
    /// Offered write transactions per second [default: 375 for each core, up to 12000]
    #[arg(long, value_name = "TPS", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
}

#[derive(Serialize)]
struct DemoReport {
    size_bytes: u64,
    offered_write_rate: u32,
    restore: RestoreReport,
    revert: RevertReport,
    swap: SwapReport,
}

#[derive(Serialize)]
struct RestoreReport {
    writes_before: Summary,
    reads_before: Summary,
    target_time: Timestamp,
    seconds: f64,
    /// Null if reads did not reach full speed while they were measured.
    seconds_to_full_speed: Option<f64>,
    verified_order_count: u64,
}

#[derive(Serialize)]
struct RevertReport {
    row_count: u64,
    seconds: f64,
    verified_order_count: u64,
}

#[derive(Serialize)]
struct SwapReport {
    /// A period of the same traffic without a swap.
    writes_before: Summary,
    writes: Summary,
    seconds: f64,
    error_count: u64,
    disconnect_count: u64,
    verified_order_count: u64,
}

struct Demo {
    output: Output,
    client: ApiClient,
    write_uri: String,
    read_uri: String,
    traffic: TrafficConfig,
}

impl DemoArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let output = session.output;
        let start_time = Instant::now();
        let directory = tempfile::Builder::new().prefix("branchline-demo-").tempdir()?;
        let program = std::env::current_exe()?;
        let destroy_arguments = ["cluster", "down", "--destroy", "--cluster-dir"].map(OsStr::new);
        let cleanup =
            CleanupGuard::spawn(&[&[program.as_ref()], &destroy_arguments[..], &[directory.path().as_ref()]].concat())?;

        output.print_note("1. Cluster");
        let spinner = start_spinner("Starting");
        let report_step = |step: &str| spinner.set_message(step.to_owned());
        let cluster = LocalCluster::start_cluster(directory.path(), &ClusterOptions::default(), &report_step).await?;
        drop(spinner);
        let node_count = cluster.list_node_statuses().len();
        let seconds = start_time.elapsed().as_secs_f64();
        output.print_note(&format!("   Started {node_count} processes in {seconds:.1} s, with S3 latency added."));

        let demo = Demo::create_database(output, &cluster, self.build_traffic_config()).await?;
        demo.load_database(self.size).await?;
        let (restore, revert) = demo.restore_after_mistake().await?;
        let swap = demo.swap_under_load().await?;
        let spinner = start_spinner("Destroying the cluster");
        drop((cleanup, spinner));
        let report =
            DemoReport { size_bytes: self.size, offered_write_rate: demo.traffic.write_rate, restore, revert, swap };
        output.print_result(&report, |_| {
            let seconds = start_time.elapsed().as_secs();
            format!("\nAll checks passed in {seconds} s. Start a cluster of your own with `branchline cluster up`.")
        })
    }

    fn build_traffic_config(&self) -> TrafficConfig {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        TrafficConfig {
            write_rate: self.rate.unwrap_or((WRITE_RATE_PER_CORE * core_count as u32).min(MAX_WRITE_RATE)),
            writer_count: (2 * core_count).clamp(8, 64),
            reader_count: core_count.div_ceil(8).min(4),
            ..TrafficConfig::default()
        }
    }
}

impl Demo {
    async fn create_database(output: Output, cluster: &LocalCluster, traffic: TrafficConfig) -> Result<Self> {
        output.print_note("2. Load");
        let client = ApiClient::connect_to_local_cluster(cluster)?;
        let request = CreateDatabase { name: DATABASE.to_owned(), ..CreateDatabase::default() };
        let _: Database =
            show_spinner(format!("Creating {DATABASE}"), client.send_body(Method::POST, &["databases"], &request))
                .await?;
        let fetch_uri =
            async |endpoint| client.get_resource::<Uri>(&["databases", DATABASE, "endpoints", endpoint, "uri"]).await;
        let write_uri = fetch_uri("writes").await?.uri;
        let read_uri = fetch_uri("reads").await?.uri;
        Ok(Self { output, client, write_uri, read_uri, traffic })
    }

    async fn load_database(&self, size_bytes: u64) -> Result<()> {
        let progress = start_progress_bar("Loading orders", PROGRESS_STEPS);
        let start_time = Instant::now();
        load_orders(&self.write_uri, size_bytes, move |fraction| {
            progress.set_position((fraction * PROGRESS_STEPS as f64) as u64)
        })
        .await?;
        self.print_detail(&format!(
            "Loaded {} of orders in {:.1} s.",
            format_size(size_bytes),
            start_time.elapsed().as_secs_f64()
        ));
        Ok(())
    }

    async fn restore_after_mistake(&self) -> Result<(RestoreReport, RevertReport)> {
        self.output.print_note("3. Traffic");
        let traffic = Traffic::start(&self.write_uri, &self.read_uri, &self.traffic).await?;
        watch_traffic(&traffic, WARM_UP_DURATION).await;
        let baseline = watch_traffic(&traffic, WINDOW_DURATION).await;
        let counters = traffic.get_counters();
        self.print_detail(&format!(
            "{} commits and {} checked reads so far.",
            counters.commit_count, counters.read_count
        ));

        self.output.print_note("4. Mistake");
        check_wrong_answer_count(traffic.get_counters(), 0)?;
        self.execute_statement(MISTAKE).await?;
        self.print_detail(&format!("{MISTAKE} committed. Reads now miss orders, and writes go on."));

        self.output.print_note("5. Restore");
        self.print_detail(&format!("$ branchline history {DATABASE} --table order_lines"));
        let mistake = self.find_mistake().await?;
        self.print_detail(&format!("Transaction {} deleted the rows at {}.", mistake.xid, mistake.commit_time));
        let target_time = mistake.commit_time - Duration::from_micros(1);
        self.print_detail(&format!("$ branchline restore {DATABASE} --at {target_time} --route reads"));
        let request = RestoreBranch {
            target: Target::Time(target_time),
            name: Some(RESTORED_BRANCH.to_owned()),
            endpoints: vec!["reads".to_owned()],
            ..Default::default()
        };
        let path = ["databases", DATABASE, "branches", "main", "restore"];
        let started_at = Timestamp::now();
        let _: Branch =
            show_spinner("Restoring".to_owned(), self.client.send_body(Method::POST, &path, &request)).await?;
        let event = started_at..Timestamp::now();
        let seconds = event.end.get_duration_since(event.start).as_secs_f64();
        self.print_detail(&format!("The open connections read from the restored branch after {seconds:.2} s."));
        // Answers of the damaged branch can still be on their way.
        watch_traffic(&traffic, WARM_UP_DURATION).await;
        let damaged_read_count = traffic.get_counters().wrong_answer_count;
        let recovery = watch_traffic(&traffic, WINDOW_DURATION + FULL_SPEED_DURATION - WARM_UP_DURATION).await;

        self.output.print_note("6. Revert");
        let (row_count, revert_seconds) = self.revert_mistake(mistake.xid).await?;
        let history = traffic.stop().await;
        check_wrong_answer_count(history.counters, damaged_read_count)?;

        self.output.print_note("7. Verification");
        if history.summarize_reads(recovery).count == 0 {
            return Err(Error::internal("no read succeeded after the restore"));
        }
        let seconds_to_full_speed =
            history.measure_time_to_full_speed(baseline.clone(), event).map(|time| time.as_secs_f64());
        let writes_before = history.summarize_writes(baseline.clone());
        let reads_before = history.summarize_reads(baseline);
        self.print_detail(&format!(
            "Before the mistake: {}, and {:.0} reads/s.",
            format_writes(&writes_before),
            reads_before.rate
        ));
        self.print_detail(&match seconds_to_full_speed {
            Some(seconds) => {
                format!("Time to full speed (90% of that read rate, at most twice its p99, for 10 s): {seconds:.2} s.")
            }
            None => format!("Reads did not reach full speed within {WINDOW_DURATION:?} of the restore."),
        });

        let verification =
            show_spinner("Verifying".to_owned(), verify_orders(&self.read_uri, &history, Some(target_time))).await?;
        let verified_order_count = verification.required_count;
        self.print_detail(&format!(
            "The restored branch has all {verified_order_count} orders acknowledged by then, whole, and no later one."
        ));
        let route = SetEndpoint { branch: api::WRITES_BRANCH.to_owned(), ..Default::default() };
        self.print_detail(&format!("$ branchline endpoint set {DATABASE} reads --branch {DATABASE}"));
        let _: Endpoint =
            self.client.send_body(Method::PUT, &["databases", DATABASE, "endpoints", "reads"], &route).await?;
        let order_count =
            show_spinner("Verifying".to_owned(), verify_orders(&self.read_uri, &history, None)).await?.required_count;
        self.print_detail(&format!(
            "Production has all {order_count} acknowledged orders, whole, also the later ones."
        ));
        let restore = RestoreReport {
            writes_before,
            reads_before,
            target_time,
            seconds,
            seconds_to_full_speed,
            verified_order_count,
        };
        Ok((restore, RevertReport { row_count, seconds: revert_seconds, verified_order_count: order_count }))
    }

    /// Returns the number of reverted rows, and the duration in seconds.
    async fn revert_mistake(&self, xid: u64) -> Result<(u64, f64)> {
        self.print_detail(&format!("$ branchline revert {DATABASE} --xid {xid} --apply"));
        let request = RevertTransactions { xids: vec![xid], apply: true, ..Default::default() };
        let path = ["databases", DATABASE, "branches", api::WRITES_BRANCH, "revert"];
        let start_time = Instant::now();
        let reversal: Reversal =
            show_job_progress(&self.client, DATABASE, self.client.send_body(Method::POST, &path, &request)).await?;
        let seconds = start_time.elapsed().as_secs_f64();
        if !reversal.report.applied {
            return Err(Error::internal(format!("the reversal has conflicts: {:?}", reversal.report.tables)));
        }
        let row_count = reversal.report.tables.iter().map(|table| table.clean_rows).sum();
        self.print_detail(&format!("Put {row_count} rows back into production in {seconds:.2} s, beside its writes."));
        Ok((row_count, seconds))
    }

    async fn swap_under_load(&self) -> Result<SwapReport> {
        self.output.print_note("8. Swap");
        let traffic = Traffic::start(&self.write_uri, &self.read_uri, &self.traffic).await?;
        watch_traffic(&traffic, WARM_UP_DURATION).await;
        let control = watch_traffic(&traffic, WINDOW_DURATION).await;

        self.print_detail(&format!("$ branchline swap {DATABASE}"));
        let path = ["databases", DATABASE, "branches", api::WRITES_BRANCH, "swap"];
        let request = SwapCompute::default();
        let _: Branch =
            show_spinner("Swapping".to_owned(), self.client.send_body(Method::POST, &path, &request)).await?;
        let recovery = watch_traffic(&traffic, WINDOW_DURATION).await;
        let history = stop_traffic(traffic).await?;
        let verification = show_spinner("Verifying".to_owned(), verify_orders(&self.write_uri, &history, None)).await?;
        let report = SwapReport {
            seconds: recovery.start.get_duration_since(control.end).as_secs_f64(),
            writes: history.summarize_writes(control.end..recovery.end),
            writes_before: history.summarize_writes(control),
            error_count: history.counters.error_count,
            disconnect_count: history.counters.disconnect_count,
            verified_order_count: verification.required_count,
        };
        self.print_detail(&format!(
            "Replaced the server in {:.2} s, with {} client errors and {} dropped connections.",
            report.seconds, report.error_count, report.disconnect_count
        ));
        self.print_detail(&format!("Without a swap: {}.", format_writes(&report.writes_before)));
        self.print_detail(&format!("With the swap:  {}.", format_writes(&report.writes)));
        self.print_detail(&format!("The new server has all {} acknowledged orders.", report.verified_order_count));
        Ok(report)
    }

    async fn find_mistake(&self) -> Result<HistoryEntry> {
        let path = ["databases", DATABASE, "branches", "main", "history"];
        let query = HistoryQuery { table: Some("order_lines".to_owned()), limit: Some(1), ..HistoryQuery::default() };
        let mut history: api::History =
            self.client.send_request(Method::GET, &path, |request| request.query(&query)).await?;
        let mistake =
            history.transactions.pop().filter(|entry| entry.changes.iter().any(|change| change.action == "DELETE"));
        mistake.ok_or_else(|| Error::internal(format!("the history does not end with {MISTAKE}")))
    }

    async fn execute_statement(&self, sql: &str) -> Result<()> {
        let convert_error = |error| Error::internal(format!("{sql}: {:#}", anyhow::Error::from(error)));
        let (client, connection) =
            tokio_postgres::connect(&self.write_uri, tokio_postgres::NoTls).await.map_err(convert_error)?;
        tokio::spawn(connection);
        client.batch_execute(sql).await.map_err(convert_error)
    }

    fn print_detail(&self, line: &str) {
        self.output.print_note(&format!("   {line}"));
    }
}

/// Shows the traffic's progress for `duration`, and returns that period.
async fn watch_traffic(traffic: &Traffic, duration: Duration) -> std::ops::Range<Timestamp> {
    const STEP_COUNT: u32 = 30;
    let progress = start_progress_bar("", STEP_COUNT.into());
    let started_at = Timestamp::now();
    for _ in 0..STEP_COUNT {
        let counters = traffic.get_counters();
        progress.set_message(format!("{} commits, {} reads", counters.commit_count, counters.read_count));
        tokio::time::sleep(duration / STEP_COUNT).await;
        progress.inc(1);
    }
    started_at..Timestamp::now()
}

async fn stop_traffic(traffic: Traffic) -> Result<TrafficHistory> {
    let history = traffic.stop().await;
    history.check_answers().map(|()| history)
}

fn check_wrong_answer_count(Counters { wrong_answer_count, .. }: Counters, expected_count: u64) -> Result<()> {
    if wrong_answer_count != expected_count {
        return Err(Error::corruption(format!("wrong_answer_count={wrong_answer_count}, expected {expected_count}")));
    }
    Ok(())
}

fn format_writes(writes: &Summary) -> String {
    format!(
        "{:.0} commits/s, p50 {:.1} ms, p99 {:.1} ms, worst second {:.0}%",
        writes.rate,
        writes.p50_ms,
        writes.p99_ms,
        100.0 * writes.worst_second_ratio
    )
}
