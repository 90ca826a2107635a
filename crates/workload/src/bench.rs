//! The `bench` commands.

use std::fmt::{self, Display};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use branchline_types::{Error, Result, ResultExt, Timestamp, parse_duration, parse_size};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::json;

use crate::correct_read::CorrectReadProbe;
use crate::orders::Dataset;
use crate::statistics::{format_full_speed, format_seconds, summarize_seconds};
use crate::stock_peer::{StockArguments, StockPeer};
use crate::timeline::{RepetitionReport, build_repetition_reports, format_timeline};
use crate::{
    Counters, FULL_SPEED_DURATION, ServerUri, Summary, Traffic, TrafficConfig, TrafficHistory, load_orders,
    verify_orders,
};

const HISTORY_FILE_HEADER: &[u8] = b"branchline order history v1\n";
const PROGRESS_STEPS: u64 = 100;
const BASELINE_URI_VARIABLE: &str = "BRANCHLINE_BENCH_BASELINE_URI";

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Create and fill the tables of the order workload.
    Load {
        #[command(flatten)]
        server: ServerArguments,
        /// Size of the tables and their indexes.
        #[arg(long, default_value = "1GB", value_parser = parse_size)]
        size: u64,
    },
    /// Run the order workload, check every answer, and report throughput and latency.
    #[command(mut_group("StockArguments", |group| group.requires("stock")))]
    Run(Box<RunArguments>),
    /// Run a command beside an empty, temporary stock PostgreSQL server, whose URI is in BRANCHLINE_BENCH_BASELINE_URI.
    WithStock {
        #[command(flatten)]
        stock_arguments: StockArguments,
        /// Give the server a certificate, which the URI then verifies.
        #[arg(long)]
        tls: bool,
        /// The program and its arguments.
        #[arg(last = true, required = true)]
        command: Vec<String>,
    },
    /// Check a database, such as a restored branch, against the history file of a run.
    Verify {
        #[command(flatten)]
        server: ServerArguments,
        #[arg(long, value_name = "FILE")]
        history_file: PathBuf,
        /// The time that the database should reflect, in RFC 3339. The default is the end of the run.
        #[arg(long, value_name = "TIME")]
        at: Option<Timestamp>,
        /// Largest difference between the clients' and the server's clocks. Orders this close to --at may be on either side.
        #[arg(long, default_value = "0s", value_parser = parse_duration)]
        clock_skew: Duration,
    },
    /// Report throughput and latency in a window of a run.
    Report {
        #[arg(long, value_name = "FILE")]
        history_file: PathBuf,
        /// Start of the window, in RFC 3339. The default is the start of the run.
        #[arg(long, value_name = "TIME")]
        from: Option<Timestamp>,
        /// End of the window. The default is the end of the run.
        #[arg(long, value_name = "TIME")]
        to: Option<Timestamp>,
    },
    /// Report the worst second and the longest pause of another load generator's run.
    Summarize {
        /// Each line is the time of one completion, and optionally its scheduled and its actual start, in seconds.
        #[arg(long, value_name = "FILE")]
        times_file: PathBuf,
        /// Each line is a window's name, start and end. If the end of an event follows, the window also gets its time to
        /// full speed, with the previous line as the control.
        #[arg(long, value_name = "FILE")]
        windows_file: PathBuf,
        /// Offered transactions per second. With 0, each window is compared with its own mean.
        #[arg(long, default_value_t = 0)]
        rate: u32,
    },
}

#[derive(clap::Args)]
pub struct ServerArguments {
    /// URI of any PostgreSQL server. The environment variable keeps its password out of the process list.
    #[arg(long, env = "BRANCHLINE_BENCH_URI", hide_env_values = true)]
    uri: String,
}

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// URI for the readers. The default is --uri.
    #[arg(long, env = "BRANCHLINE_BENCH_READ_URI", hide_env_values = true)]
    read_uri: Option<String>,
    #[command(flatten)]
    traffic: TrafficConfig,
    /// Traffic before the measurement.
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    warmup: Duration,
    /// Length of the measurement. With --event, this is the control.
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    duration: Duration,
    /// How long the run continues after the event. The default is --duration.
    #[arg(long, requires = "event", value_name = "DURATION", value_parser = parse_duration)]
    duration_after_event: Option<Duration>,
    /// Shell command that runs under load, such as a swap or a restore.
    #[arg(long, value_name = "COMMAND")]
    event: Option<String>,
    /// Start the event at this time, in RFC 3339, to match a fault that another machine causes. It replaces --warmup.
    #[arg(long, value_name = "TIME", requires = "event", conflicts_with_all = ["warmup", "repeat"])]
    event_time: Option<Timestamp>,
    /// Run the event this many times, and report each of them too.
    #[arg(long, default_value_t = 1, requires = "event", value_parser = clap::value_parser!(u32).range(1..))]
    event_count: u32,
    /// Time between two events.
    #[arg(long, default_value = "10s", requires = "event", value_parser = parse_duration)]
    event_gap: Duration,
    /// Time the first correct read: a query on --read-uri that returns false until the event has undone a mistake.
    #[arg(long, value_name = "SQL", requires = "event", conflicts_with = "event_count")]
    correct_read_query: Option<String>,
    /// Also report the time to full speed with a limit on the p99 that is this much higher, such as a few round trips.
    #[arg(long, requires = "event", value_name = "DURATION", value_parser = parse_duration)]
    p99_allowance: Option<Duration>,
    /// Also report the count and the p99 of each second from the event's start.
    #[arg(long, requires = "event")]
    each_second: bool,
    /// Number of runs on each server.
    #[arg(long, default_value_t = 1)]
    repeat: u32,
    /// Alternate with this server, which is already loaded and gets no event.
    #[arg(long, env = BASELINE_URI_VARIABLE, hide_env_values = true, conflicts_with = "stock")]
    baseline_uri: Option<String>,
    /// Alternate with a temporary stock PostgreSQL server that is loaded to the same size. It uses TLS if --uri does.
    #[arg(long)]
    stock: bool,
    #[command(flatten)]
    stock_arguments: StockArguments,
    /// Skip the final comparison of the database with the run's history. Clients still check every answer.
    #[arg(long)]
    no_verify: bool,
    /// Save the last run on --uri for `bench verify`.
    #[arg(long, value_name = "FILE")]
    history_file: Option<PathBuf>,
    /// Save each millisecond's commit count and latencies in the last run on --uri, as CSV.
    #[arg(long, value_name = "FILE")]
    timeline_file: Option<PathBuf>,
}

#[derive(Serialize)]
struct WindowReport {
    writes: Option<Summary>,
    reads: Option<Summary>,
}

#[derive(Serialize)]
struct EventReport {
    started_at: Timestamp,
    duration_seconds: f64,
    first_correct_read_seconds: Option<f64>,
    time_to_full_speed_seconds: Option<f64>,
    time_to_full_speed_with_allowance_seconds: Option<f64>,
    /// Until the writes hold 90% of the control's rate, at any latency.
    time_to_full_write_rate_seconds: Option<f64>,
    /// The first `FULL_SPEED_DURATION` at full speed.
    full_speed_reads: Option<Summary>,
    /// From the event's start to the end of the run.
    #[serde(flatten)]
    window: WindowReport,
    /// From the event's end to the end of the run.
    after: WindowReport,
    /// Empty unless the event ran several times.
    repetitions: Vec<RepetitionReport>,
    /// Both are empty without `--each-second`.
    write_seconds: Vec<Summary>,
    read_seconds: Vec<Summary>,
}

#[derive(Serialize)]
struct RunReport {
    server: &'static str,
    control: WindowReport,
    event: Option<EventReport>,
    counters: Counters,
    first_failure: Option<String>,
    verified_order_count: usize,
}

impl WindowReport {
    fn new(history: &TrafficHistory, window: Range<Timestamp>) -> Self {
        let writes = (history.config.writer_count > 0).then(|| history.summarize_writes(window.clone()));
        Self { writes, reads: (history.config.reader_count > 0).then(|| history.summarize_reads(window)) }
    }

    fn format_lines(&self, name: &str, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.writes.iter().try_for_each(|summary| writeln!(formatter, "  {name:7} writes {summary}"))?;
        self.reads.iter().try_for_each(|summary| writeln!(formatter, "  {name:7} reads  {summary}"))
    }
}

impl Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.server)?;
        self.control.format_lines("control", formatter)?;
        if let Some(event) = &self.event {
            event.window.format_lines("event", formatter)?;
            event.after.format_lines("after", formatter)?;
            writeln!(
                formatter,
                "  the event started at {} and took {:.2} s",
                event.started_at, event.duration_seconds
            )?;
            for (number, repetition) in (1..).zip(&event.repetitions) {
                writeln!(formatter, "  event {number:2}: {repetition}")?;
            }
            for (name, seconds) in [("writes", &event.write_seconds), ("reads", &event.read_seconds)] {
                if seconds.iter().any(|second| second.count > 0) {
                    writeln!(formatter, "  {name} in {}", format_seconds(seconds))?;
                }
            }
            if let Some(seconds) = event.first_correct_read_seconds {
                writeln!(formatter, "  the first correct read came {seconds:.2} s after its start")?;
            }
            if let Some(seconds) = event.time_to_full_write_rate_seconds {
                writeln!(formatter, "  writes held 90% of their rate from {seconds:.2} s after its start")?;
            }
            if let Some(seconds) = event.time_to_full_speed_with_allowance_seconds {
                writeln!(formatter, "  with the p99 allowance, reads {}", format_full_speed(Some(seconds)))?;
            }
            if event.window.reads.is_some() {
                let reads = event.full_speed_reads.map(|reads| format!(": {reads}")).unwrap_or_default();
                writeln!(formatter, "  reads {}{reads}", format_full_speed(event.time_to_full_speed_seconds))?;
            }
        }
        self.first_failure.iter().try_for_each(|message| writeln!(formatter, "  first failure: {message}"))?;
        let (order_count, Counters { error_count, disconnect_count, .. }) = (self.verified_order_count, self.counters);
        write!(formatter, "  {order_count} orders verified, {error_count} errors, {disconnect_count} disconnects")
    }
}

/// Prints the result to standard output. A wrong answer or a failed verification is an error.
pub async fn run_bench(command: BenchCommand, is_json: bool) -> Result<()> {
    let (value, text) = match command {
        BenchCommand::Load { server, size } => {
            let started_at = Instant::now();
            load_with_progress(&server.uri, size).await?;
            let seconds = started_at.elapsed().as_secs_f64();
            let order_count = Dataset::from_size(size).get_loaded_order_count();
            let text = format!("Loaded {order_count} orders in {seconds:.1} s.");
            (json!({"order_count": order_count, "duration_seconds": seconds}), Some(text))
        }
        BenchCommand::Run(arguments) => (json!({"runs": run_alternately(&arguments, is_json).await?}), None),
        BenchCommand::WithStock { stock_arguments, tls, command } => {
            return run_with_stock(&stock_arguments, tls, &command).await;
        }
        BenchCommand::Verify { server, history_file, at, clock_skew } => {
            let history = read_history(&history_file)?.allow_clock_skew(clock_skew);
            let verification = verify_orders(&server.uri, &history, at).await?;
            let present = verification.order_ids.len();
            let required = verification.required_count;
            let forbidden = verification.forbidden_count;
            let text =
                format!("All {required} required orders are whole, and all {forbidden} forbidden ones are absent.");
            (json!({"present_count": present, "required_count": required, "forbidden_count": forbidden}), Some(text))
        }
        BenchCommand::Summarize { times_file, windows_file, rate } => {
            let summaries = crate::external::summarize_windows(&times_file, &windows_file, rate)?;
            let format_line = |(name, summary): &(_, _)| format!("{name}: {summary}");
            (json!(summaries), Some(summaries.iter().map(format_line).collect::<Vec<_>>().join("\n")))
        }
        BenchCommand::Report { history_file, from, to } => {
            let history = read_history(&history_file)?;
            let clamp_time = |time: Timestamp| time.clamp(history.started_at, history.stopped_at);
            let window = from.map_or(history.started_at, clamp_time)..to.map_or(history.stopped_at, clamp_time);
            if window.is_empty() {
                let start = history.started_at;
                let end = history.stopped_at;
                return Err(Error::invalid_input(format!(
                    "--from and --to select no part of the run, {start} to {end}"
                )));
            }
            let report = WindowReport::new(&history, window);
            let text = fmt::from_fn(|formatter| report.format_lines("window", formatter)).to_string();
            (json!(report), Some(text.trim_end().to_owned()))
        }
    };
    if let Some(output) = if is_json { Some(value.to_string()) } else { text } {
        println!("{output}");
    }
    Ok(())
}

async fn load_with_progress(uri: &str, size_bytes: u64) -> Result<()> {
    let bar = ProgressBar::new(PROGRESS_STEPS);
    load_orders(uri, size_bytes, move |fraction| bar.set_position((fraction * PROGRESS_STEPS as f64) as u64)).await
}

fn write_history(path: &Path, history: &TrafficHistory) -> Result<()> {
    let bytes = postcard::to_extend(history, HISTORY_FILE_HEADER.to_vec()).map_err(Error::internal)?;
    std::fs::write(path, bytes).add_context(|| path.display())
}

fn read_history(path: &Path) -> Result<TrafficHistory> {
    let bytes = std::fs::read(path).add_context(|| path.display())?;
    let history = bytes.strip_prefix(HISTORY_FILE_HEADER).and_then(|body| postcard::from_bytes(body).ok());
    history.ok_or_else(|| Error::invalid_input(format!("{} is not a history file of this release", path.display())))
}

async fn run_with_stock(stock_arguments: &StockArguments, uses_tls: bool, command: &[String]) -> Result<()> {
    let peer = StockPeer::start(stock_arguments, uses_tls)?;
    peer.wait_for_replay().await?;
    let (program, arguments) = command.split_first().expect("the command is a required argument");
    let status = tokio::process::Command::new(program).args(arguments).env(BASELINE_URI_VARIABLE, &peer.uri).status();
    let status = status.await.add_context(|| program)?;
    status.success().then_some(()).ok_or_else(|| Error::invalid_input(format!("{program} failed with {status}")))
}

async fn start_loaded_peer(arguments: &RunArguments) -> Result<StockPeer> {
    let uri = ServerUri::parse(&arguments.server.uri)?;
    let dataset = Dataset::read_from(&uri.connect_client().await?).await?;
    let peer = StockPeer::start(&arguments.stock_arguments, uri.uses_tls())?;
    load_with_progress(&peer.uri, dataset.get_size_bytes()).await?;
    peer.write_checkpoint()?;
    Ok(peer)
}

async fn run_alternately(arguments: &RunArguments, is_json: bool) -> Result<Vec<RunReport>> {
    let peer = if arguments.stock { Some(start_loaded_peer(arguments).await?) } else { None };
    let baseline_uri = peer.as_ref().map(|peer| peer.uri.clone()).or(arguments.baseline_uri.clone());
    let mut reports = Vec::new();
    for _ in 0..arguments.repeat {
        if let Some(peer) = &peer {
            peer.wait_for_replay().await?;
        }
        for baseline_uri in [None].into_iter().chain(baseline_uri.as_deref().map(Some)) {
            let report = run_once(arguments, baseline_uri).await?;
            if !is_json {
                println!("{report}");
            }
            reports.push(report);
        }
    }
    Ok(reports)
}

/// Its output goes to standard error, so that standard output holds only the report.
async fn run_event(command: &str) -> Result<Range<Timestamp>> {
    let started_at = Timestamp::now();
    let status = tokio::process::Command::new("sh").args(["-c", command]).stdout(std::io::stderr()).status().await?;
    let build_error = || Error::invalid_input(format!("the --event command failed with {status}"));
    status.success().then(|| started_at..Timestamp::now()).ok_or_else(build_error)
}

/// Returns the event's time, and that of the first correct read.
async fn run_probed_event(
    command: &str,
    probe: Option<&CorrectReadProbe>,
) -> Result<(Range<Timestamp>, Option<Timestamp>)> {
    let event_end = OnceLock::new();
    let run_command = async { run_event(command).await.inspect(|_| *event_end.get_or_init(|| ())) };
    let wait_for_read = async {
        let Some(probe) = probe else { return Ok(None) };
        probe.wait_for_correct_read(|| event_end.get().is_some()).await.map(Some)
    };
    tokio::try_join!(run_command, wait_for_read)
}

async fn run_once(arguments: &RunArguments, baseline_uri: Option<&str>) -> Result<RunReport> {
    let write_uri = baseline_uri.unwrap_or(&arguments.server.uri);
    let read_uri = baseline_uri.or(arguments.read_uri.as_deref()).unwrap_or(write_uri);
    let probe = match arguments.correct_read_query.as_deref().filter(|_| baseline_uri.is_none()) {
        Some(query) => Some(CorrectReadProbe::connect(read_uri, query).await?),
        None => None,
    };
    let traffic = Traffic::start(write_uri, read_uri, &arguments.traffic).await?;
    let earliest_event_time = Timestamp::now() + arguments.duration;
    let warmup = match arguments.event_time.filter(|_| baseline_uri.is_none()) {
        Some(time) if time < earliest_event_time => {
            return Err(Error::invalid_input(format!("--event-time {time} precedes the control's end")));
        }
        time => time.map_or(arguments.warmup, |time| time.get_duration_since(earliest_event_time)),
    };
    tokio::time::sleep(warmup).await;
    let control_start = Timestamp::now();
    tokio::time::sleep(arguments.duration).await;
    let control = control_start..Timestamp::now();
    let mut events = Vec::new();
    let mut first_correct_read = None;
    if let Some(command) = arguments.event.as_deref().filter(|_| baseline_uri.is_none()) {
        let final_duration = arguments.duration_after_event.unwrap_or(arguments.duration);
        for remaining_count in (0..arguments.event_count).rev() {
            let (event, read_time) = run_probed_event(command, probe.as_ref()).await?;
            first_correct_read = read_time.map(|time| time.get_duration_since(event.start));
            events.push(event);
            tokio::time::sleep(if remaining_count > 0 { arguments.event_gap } else { final_duration }).await;
        }
    }
    let event = events.first().zip(events.last()).map(|(first, last)| first.start..last.end);
    let history = traffic.stop().await;
    if let Some(path) = arguments.history_file.as_deref().filter(|_| baseline_uri.is_none()) {
        write_history(path, &history)?;
    }
    if let Some(path) = arguments.timeline_file.as_deref().filter(|_| baseline_uri.is_none()) {
        std::fs::write(path, format_timeline(&history)).add_context(|| path.display())?;
    }
    history.check_answers()?;
    let build_event_report = |event: Range<Timestamp>| {
        let time_to_full_speed = history.measure_time_to_full_speed(control.clone(), event.clone());
        let time_to_full_write_rate = history.measure_time_to_full_write_rate(control.clone(), event.clone());
        let listed_seconds = event.start..if arguments.each_second { history.stopped_at } else { event.start };
        EventReport {
            started_at: event.start,
            first_correct_read_seconds: first_correct_read.map(|time| time.as_secs_f64()),
            time_to_full_write_rate_seconds: time_to_full_write_rate.map(|time| time.as_secs_f64()),
            write_seconds: summarize_seconds(&history.list_commits(), listed_seconds.clone()),
            read_seconds: summarize_seconds(&history.reads, listed_seconds),
            duration_seconds: event.end.get_duration_since(event.start).as_secs_f64(),
            window: WindowReport::new(&history, event.start..history.stopped_at),
            after: WindowReport::new(&history, event.end..history.stopped_at),
            repetitions: build_repetition_reports(&history, &events, arguments.event_gap),
            time_to_full_speed_seconds: time_to_full_speed.map(|time| time.as_secs_f64()),
            time_to_full_speed_with_allowance_seconds: arguments
                .p99_allowance
                .and_then(|allowance| history.measure_time_with_allowance(control.clone(), event.clone(), allowance))
                .map(|time| time.as_secs_f64()),
            full_speed_reads: time_to_full_speed
                .map(|time| history.summarize_reads(event.start + time..event.start + time + FULL_SPEED_DURATION)),
        }
    };
    Ok(RunReport {
        server: if baseline_uri.is_some() { "baseline" } else { "target" },
        event: event.map(build_event_report),
        control: WindowReport::new(&history, control),
        counters: history.counters,
        first_failure: history.failures.first().map(|failure| failure.message.clone()),
        verified_order_count: match arguments.no_verify {
            true => 0,
            false => verify_orders(write_uri, &history, None).await?.order_ids.len(),
        },
    })
}
