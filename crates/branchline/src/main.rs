//! The `branchline` command: every node of a cluster, and the client of its API.

mod api_client;
mod commands;
mod output;
mod serve;
mod values;

use std::process::ExitCode;
use std::time::Duration;

use branchline_controller::api::ErrorBody;
use branchline_types::{Error, ErrorKind};
use clap::Parser;

use crate::api_client::ClusterLocation;
use crate::commands::{Command, Session};
use crate::output::Output;
use crate::serve::ServeCommand;

/// Reads of the page store took about a quarter less time with it than with the C library's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONVENTIONS_HELP: &str = "\
BRANCH is DATABASE/BRANCH, or DATABASE for its branch main.
TIME is like 2027-01-06T14:03:07Z, '2027-01-06 14:03:07.123 UTC' or '90s ago'.
DURATION is like 6s, 2h or 30d. SIZE is like 32MB or 8GB.
Exit codes: 0 success, 1 failure, 2 wrong usage, 3 refused with nothing changed.";

/// PostgreSQL on versioned shared storage: restore to any moment, and swap servers under load
#[derive(Parser)]
#[command(name = "branchline", version, after_help = CONVENTIONS_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print one JSON value on standard output, also for an error
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
}

fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() && is_json_requested() => {
            let message = error.to_string();
            return report_error(Output::Json, Error::invalid_input(message.trim_start_matches("error: ").trim_end()));
        }
        Err(error) => error.exit(),
    };
    let output = if arguments.json { Output::Json } else { Output::Text };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if matches!(&arguments.command, Command::Serve(command) if matches!(**command, ServeCommand::LogServer(_))) {
        branchline_log::configure_runtime(&mut builder);
    }
    // A test run waits for these, and each thread's heap begins with the clearing of a huge page.
    if matches!(&arguments.command, Command::Branch(_) | Command::Uri(_)) {
        builder.worker_threads(1);
    }
    // Idle threads take tasks in turn, so a few tasks a second keep dozens alive for the default 10 s, each with its own heap.
    builder.thread_keep_alive(Duration::from_millis(500));
    let runtime = builder.enable_all().build().expect("the runtime starts");
    match runtime.block_on(arguments.command.run_command(&Session { location: arguments.location, output })) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => report_error(output, error),
    }
}

/// For arguments that do not parse.
fn is_json_requested() -> bool {
    std::env::args_os().take_while(|argument| argument != "--").any(|argument| argument == "--json")
}

fn report_error(output: Output, error: Error) -> ExitCode {
    let exit_code = match error.kind {
        ErrorKind::InvalidInput => 2,
        ErrorKind::Refused => 3,
        _ => 1,
    };
    match output {
        Output::Json => drop(output.print_result(&ErrorBody { error }, |_| String::new())),
        Output::Text => eprintln!("error: {error}"),
    }
    ExitCode::from(exit_code)
}

#[test]
fn argument_definitions_are_consistent() {
    <Arguments as clap::CommandFactory>::command().debug_assert();
}
