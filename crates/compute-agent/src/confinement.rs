//! The working directory and the lifetime of PostgreSQL's programs.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use branchline_types::{Result, ResultExt};
use rustix::process::{Pid, Signal};

/// The data directory as PostgreSQL's programs name it. The real path can be longer than a socket address, or lead
/// through a directory that the PostgreSQL user may not search.
pub const DATA_DIRECTORY_ALIAS: &str = "/proc/self/cwd";

/// Makes `directory` the command's working directory without resolving its path as the PostgreSQL user, and makes the
/// process receive SIGQUIT, which is PostgreSQL's immediate shutdown, when the spawning thread ends.
pub fn confine_command(command: &mut Command, directory: &Path) -> Result<()> {
    let directory = File::open(directory).add_context(|| format!("opening {}", directory.display()))?;
    let agent_pid = rustix::process::getpid();
    // The standard library runs this after setuid, which would clear the parent-death signal.
    let prepare_process = move || confine_process(&directory, agent_pid);
    // SAFETY: the closure makes only async-signal-safe system calls, and does not allocate.
    #[allow(unsafe_code)]
    unsafe {
        command.pre_exec(prepare_process)
    };
    Ok(())
}

/// Applies [`confine_command`] to the calling process, which has not executed its program yet.
pub fn confine_process(directory: &File, agent_pid: Pid) -> std::io::Result<()> {
    rustix::process::fchdir(directory)?;
    rustix::process::set_parent_process_death_signal(Some(Signal::QUIT))?;
    if rustix::process::getppid() == Some(agent_pid) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
}
