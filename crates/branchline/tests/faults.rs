//! Presents each case of the fault suite as a test, so that nextest runs all cluster tests in one pool.
//!
//! The cases need the environment of `scripts/run-tests`. Without it there are none.

use std::env;
use std::process::Command;

use branchline_runtime::run_command;
use libtest_mimic::{Arguments, Failed, Trial};

const PYTHON_VARIABLE: &str = "BRANCHLINE_FAULT_SUITE_PYTHON";
const FIRST_PORT: u16 = 8000;
const PORTS_PER_CASE: u16 = 100;

fn build_command(argument: &str) -> Option<Command> {
    let mut command = Command::new(env::var_os(PYTHON_VARIABLE)?);
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).args(["-m", "reproductions", argument]);
    Some(command)
}

fn run_case(name: &str) -> Result<(), Failed> {
    // No two running tests have the same slot.
    let slot: u16 = env::var("NEXTEST_TEST_GLOBAL_SLOT")?.parse()?;
    let mut command = build_command(name).expect("the cases were listed with this command");
    let status = command.env("BRANCHLINE_BASE_PORT", (FIRST_PORT + slot * PORTS_PER_CASE).to_string()).status()?;
    if status.success() { Ok(()) } else { Err(status.into()) }
}

fn main() {
    let arguments = Arguments::from_args();
    let paths = match &arguments.filter {
        Some(path) if arguments.exact && !arguments.list => path.clone(),
        _ => build_command("--list").map(|mut command| run_command(&mut command).unwrap()).unwrap_or_default(),
    };
    let build_trial = |path: &str| {
        let (_subject, name) = path.rsplit_once('/')?;
        let name = name.to_owned();
        Some(Trial::test(path, move || run_case(&name)))
    };
    libtest_mimic::run(&arguments, paths.lines().filter_map(build_trial).collect()).exit();
}
