//! Starts a program without copying the agent's address space.
//!
//! `fork` blocks the page faults of every thread, and so the commits of every server on the host, while it copies the page
//! tables (journal/start-queue.md). `posix_spawn` avoids that, but cannot change the user or set a parent-death signal.

#![allow(unsafe_code)]

use std::convert::Infallible;
use std::ffi::{CString, OsStr, c_char, c_int, c_void};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};

use rustix::io::{Errno, FdFlags, fcntl_setfd, retry_on_intr};
use rustix::process::{Gid, Pid, Uid, WaitOptions, getpid, setpriority_process, waitpid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

use crate::confinement::confine_process;
use crate::cpu_shares::get_server_nice_value;

const STACK_BYTES: usize = 64 << 10;

pub struct ProcessSetup<'a> {
    pub directory: &'a File,
    /// The user and group ID, if they differ from the agent's.
    pub owner: Option<(u32, u32)>,
    pub standard_error: BorrowedFd<'a>,
    /// These keep their numbers in the new program.
    pub inherited_descriptors: Vec<BorrowedFd<'a>>,
}

struct Child<'a> {
    setup: &'a ProcessSetup<'a>,
    parent_pid: Pid,
    null_device: File,
    /// The agent's controlling terminal, if it has one.
    terminal: Option<File>,
    nice_value: i32,
    arguments: Vec<*const c_char>,
    environment: Vec<*const c_char>,
    error: Option<io::Error>,
}

impl Child<'_> {
    /// It shares the agent's memory, so it must neither allocate nor call libc's `setuid`, which signals all threads.
    fn execute_program(&self) -> io::Result<Infallible> {
        let null_device = self.null_device.as_fd();
        for (source, number) in [null_device, null_device, self.setup.standard_error].into_iter().zip(0..) {
            // SAFETY: the process has its own descriptor table.
            if unsafe { libc::dup2(source.as_raw_fd(), number) } < 0 {
                return Err(io::Error::last_os_error());
            }
        }
        self.setup.inherited_descriptors.iter().try_for_each(|descriptor| fcntl_setfd(descriptor, FdFlags::empty()))?;
        // SAFETY: the request has no argument. The process stays in the agent's session, but must not use its terminal.
        if self.terminal.as_ref().is_some_and(|file| unsafe { libc::ioctl(file.as_raw_fd(), libc::TIOCNOTTY) } < 0) {
            return Err(io::Error::last_os_error());
        }
        setpriority_process(None, self.nice_value)?;
        if let Some((user_id, group_id)) = self.setup.owner {
            let user = Uid::from_raw(user_id);
            let group = Gid::from_raw(group_id);
            // The kernel marks the shared memory as not dumpable, which keeps that user from reading it.
            set_thread_groups(&[])?;
            set_thread_res_gid(group, group, group)?;
            set_thread_res_uid(user, user, user)?;
        }
        confine_process(self.setup.directory, self.parent_pid)?;
        // SAFETY: both arrays end with a null pointer, and their strings outlive the call.
        unsafe { libc::execve(self.arguments[0], self.arguments.as_ptr(), self.environment.as_ptr()) };
        Err(io::Error::last_os_error())
    }
}

extern "C" fn run_child(argument: *mut c_void) -> c_int {
    // SAFETY: the only other user of the `Child` is suspended.
    let child = unsafe { &mut *argument.cast::<Child>() };
    child.error = child.execute_program().err();
    libc::EXIT_FAILURE
}

fn convert_strings(strings: impl Iterator<Item = Vec<u8>>) -> io::Result<Vec<CString>> {
    Ok(strings.map(CString::new).collect::<Result<_, _>>()?)
}

fn list_pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect()
}

/// Takes only the program's path, the arguments and the explicit environment from `command`. The process receives
/// SIGQUIT when the calling thread ends.
pub fn spawn_process(command: &Command, setup: &ProcessSetup) -> io::Result<Pid> {
    let arguments = [command.get_program()].into_iter().chain(command.get_args());
    let arguments = convert_strings(arguments.map(|argument| argument.as_bytes().into()))?;
    let format_variable =
        |(name, value): (&OsStr, Option<&OsStr>)| Some([name.as_bytes(), b"=", value?.as_bytes()].concat());
    let environment = convert_strings(command.get_envs().filter_map(format_variable))?;
    let mut child = Child {
        setup,
        parent_pid: getpid(),
        null_device: File::options().read(true).write(true).open("/dev/null")?,
        terminal: File::open("/dev/tty").ok(),
        nice_value: get_server_nice_value()?,
        arguments: list_pointers(&arguments),
        environment: list_pointers(&environment),
        error: None,
    };
    let mut stack = Box::<[u128]>::new_uninit_slice(STACK_BYTES / size_of::<u128>());
    let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
    // SAFETY: `CLONE_VFORK` suspends this thread until the process has stopped using `stack` and `child`.
    let result = unsafe { libc::clone(run_child, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut child).cast()) };
    if result < 0 {
        return Err(io::Error::last_os_error());
    }
    let pid = Pid::from_raw(result).ok_or(Errno::CHILD)?;
    child.error.map_or(Ok(pid), |error| wait_for_process(pid).and(Err(error)))
}

pub fn wait_for_process(pid: Pid) -> io::Result<ExitStatus> {
    let (_, status) = retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()))?.ok_or(Errno::CHILD)?;
    Ok(ExitStatus::from_raw(status.as_raw()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_gets_exactly_its_setup_or_the_error_is_returned() {
        let directory = File::open("/usr").unwrap();
        let (reader, writer) = io::pipe().unwrap();
        let owner = branchline_runtime::get_postgres_user();
        let inherited_descriptors = vec![directory.as_fd()];
        let setup =
            ProcessSetup { directory: &directory, owner, standard_error: writer.as_fd(), inherited_descriptors };
        assert_eq!(spawn_process(&Command::new("/absent"), &setup).unwrap_err().kind(), io::ErrorKind::NotFound);

        let script = r#"echo "$NAME,$HOME,$(pwd),$(id -u),$(readlink /proc/self/fd/$0 /proc/self/fd/$1)" >&2; exit 7"#;
        let mut command = Command::new("/bin/sh");
        command.args(["-c", script, &directory.as_raw_fd().to_string(), &writer.as_raw_fd().to_string()]);
        let pid = spawn_process(command.env("NAME", "a=b"), &setup).unwrap();
        assert_eq!(wait_for_process(pid).unwrap().code(), Some(7));
        drop(writer);
        let user_id = owner.map_or(rustix::process::getuid().as_raw(), |(user_id, _)| user_id);
        assert_eq!(io::read_to_string(reader).unwrap(), format!("a=b,,/usr,{user_id},/usr\n"));
    }
}
