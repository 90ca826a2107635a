//! Scheduling of the threads that must not wait behind busy processes, such as those that every commit passes through.

#![allow(unsafe_code)]

use std::time::Duration;

/// The shortest that Linux accepts. These threads run for less than this between two waits.
const TIME_SLICE: Duration = Duration::from_micros(100);

/// Lets the calling thread preempt a busy core when it wakes, without a larger share of the CPU. It needs no privilege.
/// Kernels before 6.12 ignore the request.
pub fn request_short_time_slice() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`. A refusal leaves the default time slice.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
