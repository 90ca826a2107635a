//! Sends signals to the processes of an archive command, also after the archiver has exited and its ID has been reused.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use branchline_compute_shared::ARCHIVER_VARIABLE;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, kill_process_group, pidfd_open, test_kill_process};
use tokio::net::UnixStream;

/// A flag of `pidfd_send_signal` since Linux 6.9.
const PIDFD_SIGNAL_PROCESS_GROUP: libc::c_uint = 4;

/// The archiver leads a process group, in which its command starts.
pub struct ArchiverProcess {
    pid: Pid,
    /// Unlike `pid`, it cannot come to name another process or group.
    process: OwnedFd,
}

impl ArchiverProcess {
    /// Returns `None` if the archiver has closed `socket`, because its ID may have been reused since it connected.
    pub fn open_peer(socket: &UnixStream) -> Option<Self> {
        let archiver = Self::open(Pid::from_raw(socket.peer_cred().ok()?.pid()?)?)?;
        (!has_event(socket, PollFlags::HUP)).then_some(archiver)
    }

    fn open(pid: Pid) -> Option<Self> {
        Some(Self { pid, process: pidfd_open(pid, PidfdFlags::empty()).ok()? })
    }

    /// Signals the archiver's group, and those that a command of the server in `data_directory` has created, as `timeout` does.
    pub fn signal_command(&self, data_directory: &Path, signal: Signal) {
        if self.signal_group_by_descriptor(signal).is_err_and(|error| error.raw_os_error() == Some(libc::EINVAL)) {
            self.signal_group_by_id(signal);
        }
        if let Err(error) = signal_marked_groups(data_directory, signal) {
            tracing::warn!(%error, "the processes of the archive command were not listed");
        }
    }

    #[allow(unsafe_code)]
    fn signal_group_by_descriptor(&self, signal: Signal) -> std::io::Result<()> {
        let descriptor = self.process.as_raw_fd();
        let information = std::ptr::null::<libc::siginfo_t>();
        // SAFETY: the only pointer is null, which the call accepts.
        let result = unsafe {
            libc::syscall(
                libc::SYS_pidfd_send_signal,
                descriptor,
                signal.as_raw(),
                information,
                PIDFD_SIGNAL_PROCESS_GROUP,
            )
        };
        if result == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
    }

    /// For earlier kernels. An ID is not reused while its group has a member, so a new process with it shows that the group
    /// has ended. This cannot recognize a new group whose leader has exited too.
    fn signal_group_by_id(&self, signal: Signal) {
        let has_exited = has_event(&self.process, PollFlags::IN);
        if !has_exited || test_kill_process(self.pid) == Err(rustix::io::Errno::SRCH) {
            kill_process_group(self.pid, signal).ok();
        }
    }
}

fn has_event(descriptor: &impl AsFd, event: PollFlags) -> bool {
    poll(&mut [PollFd::new(descriptor, event)], Some(&Timespec::default())) == Ok(1)
}

/// Signals each process that has inherited the archiver's environment, and the group that it has created, if any. A group
/// that it has only joined can be another server's, because all servers are in the agent's session.
fn signal_marked_groups(data_directory: &Path, signal: Signal) -> std::io::Result<()> {
    let marker = [ARCHIVER_VARIABLE.as_bytes(), b"=", data_directory.canonicalize()?.as_os_str().as_bytes()].concat();
    let find_marked_pid = |entry: std::fs::DirEntry| {
        let environment = std::fs::read(entry.path().join("environ")).ok()?;
        environment.split(|byte| *byte == 0).find(|variable| *variable == marker)?;
        Pid::from_raw(entry.file_name().to_str()?.parse().ok().filter(|pid| *pid > 1)?)
    };
    for pid in std::fs::read_dir("/proc")?.flatten().filter_map(find_marked_pid) {
        kill_process_group(pid, signal).ok();
        kill_process(pid, signal).ok();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::{CommandExt, ExitStatusExt};
    use std::process::{Child, Command};

    use super::*;

    /// A `group` of 0 is a new one.
    fn spawn_process(group: i32, data_directory: &Path) -> Child {
        let mut command = Command::new("/bin/sleep");
        command.arg("600").process_group(group).env(ARCHIVER_VARIABLE, data_directory).spawn().unwrap()
    }

    /// Returns the first fatal signal that `child` has received.
    fn terminate_process(mut child: Child) -> Option<i32> {
        rustix::process::kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        child.wait().unwrap().signal()
    }

    #[test]
    fn group_with_the_id_of_an_exited_archiver_gets_no_signal() {
        let directory = tempfile::tempdir().unwrap();
        let leader = spawn_process(0, directory.path());
        let mut archiver = ArchiverProcess::open(Pid::from_child(&leader)).unwrap();
        terminate_process(leader);
        let other_leader = spawn_process(0, &directory.path().join("other"));
        archiver.pid = Pid::from_child(&other_leader);
        archiver.signal_command(directory.path(), Signal::KILL);
        archiver.signal_group_by_id(Signal::KILL);
        assert_eq!(terminate_process(other_leader), Some(libc::SIGTERM));
    }

    #[test]
    fn command_with_another_environment_is_killed_after_the_archiver_has_exited() {
        let directory = tempfile::tempdir().unwrap();
        for uses_id in [false, true] {
            let leader = spawn_process(0, directory.path());
            let archiver = ArchiverProcess::open(Pid::from_child(&leader)).unwrap();
            let command = spawn_process(archiver.pid.as_raw_pid(), Path::new(""));
            terminate_process(leader);
            match uses_id {
                true => archiver.signal_group_by_id(Signal::KILL),
                false => archiver.signal_command(directory.path(), Signal::KILL),
            }
            assert_eq!(terminate_process(command), Some(libc::SIGKILL), "uses_id={uses_id}");
        }
    }
}
