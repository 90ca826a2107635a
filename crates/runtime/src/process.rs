//! Child processes.

use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use branchline_types::{Error, Result, ResultExt};

/// Runs `command` to completion and returns its standard output. An error includes its standard error.
pub fn run_command(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().add_context(|| format!("running {program}"))?;
    if !output.status.success() {
        let standard_error = String::from_utf8_lossy(&output.stderr);
        return Err(Error::internal(format!("{program} failed ({}): {}", output.status, standard_error.trim_end())));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Runs a command when it is dropped or when this process dies, even by SIGKILL.
///
/// A shell waits for the end of a pipe that only this process can write to. The shell has its own process group, so
/// that it survives a Ctrl-C.
pub struct CleanupGuard {
    shell: Child,
}

impl CleanupGuard {
    /// `command_line` is a program and its arguments.
    pub fn spawn(command_line: &[&OsStr]) -> Result<Self> {
        let shell = Command::new("/bin/sh")
            .args(["-c", r#"read -r line; exec "$@""#, "branchline-cleanup"])
            .args(command_line)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .add_context(|| "starting /bin/sh")?;
        Ok(Self { shell })
    }
}

impl Drop for CleanupGuard {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        self.shell.wait().ok();
    }
}
