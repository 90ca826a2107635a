//! CPU priority of background work.

/// A thread with this nice value gets about a tenth of a contended core. `SCHED_IDLE` would get almost nothing, and
/// could then hold a cache's lock for long.
const BACKGROUND_NICE_VALUE: i32 = 10;

/// Lets reads and ingest go ahead of the calling thread. Only a privileged process could undo it.
pub fn lower_thread_priority() {
    // Linux keeps a nice value for each thread. It refuses only if the thread's priority is lower already.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICE_VALUE);
}
