//! Keeps a server without outbound access from creating sockets.
//!
//! A seccomp filter, which every descendant of the postmaster inherits, suspends each `socket` call until the agent has
//! answered it. So the decision follows the endpoints at run time, and covers extensions and child programs whether or
//! not they use libc. Once the agent stops answering, the call fails with `ENOSYS`.

#![allow(unsafe_code)]

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Weak;

use branchline_compute_shared::SharedServer;
use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// `AUDIT_ARCH_X86_64` or `AUDIT_ARCH_AARCH64`.
#[cfg(target_arch = "x86_64")]
const NATIVE_ARCHITECTURE: u32 = 0xC000_003E;
#[cfg(target_arch = "aarch64")]
const NATIVE_ARCHITECTURE: u32 = 0xC000_00B7;
const FIRST_X32_CALL_NUMBER: u32 = 0x4000_0000;
/// How soon the answering thread ends after its server.
const SERVER_POLL_INTERVAL: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };

/// Other ABIs have other call numbers, so all of their calls fail. An `io_uring` can create sockets by itself.
fn build_filter() -> [sock_filter; 9] {
    let build_instruction = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load_word = |offset: usize| build_instruction(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let return_action = |action| build_instruction(BPF_RET, action, 0, 0);
    [
        load_word(offset_of!(seccomp_data, arch)),
        build_instruction(BPF_JMP | BPF_JEQ, NATIVE_ARCHITECTURE, 0, 6),
        load_word(offset_of!(seccomp_data, nr)),
        build_instruction(BPF_JMP | BPF_JGE, FIRST_X32_CALL_NUMBER, 4, 0),
        build_instruction(BPF_JMP | BPF_JEQ, libc::SYS_socket as u32, 2, 0),
        build_instruction(BPF_JMP | BPF_JEQ, libc::SYS_io_uring_setup as u32, 1, 0),
        return_action(libc::SECCOMP_RET_ALLOW),
        return_action(libc::SECCOMP_RET_USER_NOTIF),
        return_action(libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32),
    ]
}

/// Returns the descriptor on which the suspended calls arrive.
fn install_filter() -> io::Result<OwnedFd> {
    let mut filter = build_filter();
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // Without `SPEC_ALLOW`, kernels before 5.16 turn on speculation mitigations that slow the whole server.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: `program` and `filter` outlive the call, whose result is a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// Subjects the calling thread, and every process that it spawns later, to `server`'s permissions. It cannot be undone.
pub fn filter_sockets(server: Weak<SharedServer>) -> io::Result<()> {
    // Only `CAP_SYS_ADMIN` can install a filter and still let set-user-ID programs, such as `sudo`, gain privileges.
    let listener = install_filter().or_else(|_| {
        rustix::thread::set_no_new_privs(true)?;
        install_filter()
    });
    let listener = listener.map_err(|error| {
        io::Error::other(format!("the host must allow seccomp user notification (Linux 5.5 or later): {error}"))
    })?;
    std::thread::Builder::new().name("socket-filter".into()).spawn(move || answer_calls(&listener, &server)).map(drop)
}

/// Returns once the server is dropped.
fn answer_calls(listener: &OwnedFd, server: &Weak<SharedServer>) {
    while server.strong_count() > 0 {
        if poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&SERVER_POLL_INTERVAL)) == Ok(1) {
            answer_call(listener, |thread_id| {
                server.upgrade().is_some_and(|server| server.may_create_socket(thread_id))
            });
        }
    }
}

/// Either `ioctl` fails if a signal has interrupted the caller, which then needs no answer.
fn answer_call(listener: &OwnedFd, is_allowed: impl FnOnce(u32) -> bool) {
    // SAFETY: the structure consists of integers, and the kernel requires it to be zeroed.
    let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
    // SAFETY: the argument has the type that the request names.
    if unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) } != 0 {
        return;
    }
    let mut answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: -libc::EACCES, flags: 0 };
    if is_allowed(call.pid) {
        answer.error = 0;
        answer.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    }
    // SAFETY: the argument has the type that the request names.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) };
}
