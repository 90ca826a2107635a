//! Threads, futexes, clocks and randomness.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use libc::{c_int, c_long, c_uint, c_void, clockid_t, pthread_attr_t, pthread_t, timespec};
use parking_lot::Mutex;

use super::scheduler::{self, ThreadHandle, Wait};
use super::{START_UNIX_SECONDS, fail_with_errno};

/// The monotonic clocks at the start. Programs subtract durations from them.
const START_UPTIME: Duration = Duration::from_secs(100_000);

/// The joiner of one of these waits on its identifier, as if that were a futex.
static LIVE_THREADS: Mutex<BTreeSet<pthread_t>> = Mutex::new(BTreeSet::new());

type StartRoutine = extern "C" fn(*mut c_void) -> *mut c_void;

pub fn convert_timespec(time: &timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

extern "C" fn run_thread(start: *mut c_void) -> *mut c_void {
    extern "C" fn leave_thread(_: *mut c_void) {
        // SAFETY: It has no precondition.
        let id = unsafe { libc::pthread_self() };
        LIVE_THREADS.lock().remove(&id);
        scheduler::wake_futex(id as usize, 1);
        scheduler::leave_thread();
    }
    static EXIT_KEY: OnceLock<libc::pthread_key_t> = OnceLock::new();
    // SAFETY: `pthread_create` below leaked this box for this thread.
    let (handle, routine, argument) =
        *unsafe { Box::<(ThreadHandle, StartRoutine, *mut c_void)>::from_raw(start.cast()) };
    scheduler::enter_thread(handle);
    // The destructor of a key runs after those of Rust's thread-local values, which can still block or wake others.
    // SAFETY: The key is initialized before its use, and its value is never dereferenced.
    unsafe {
        let key = *EXIT_KEY.get_or_init(|| {
            let mut key = 0;
            libc::pthread_key_create(&mut key, Some(leave_thread));
            key
        });
        libc::pthread_setspecific(key, std::ptr::dangling());
    }
    routine(argument)
}

/// # Safety
///
/// The arguments are those of a valid `futex` system call.
unsafe fn simulate_futex(address: usize, operation: c_int, value: u32, timeout: *const timespec) -> c_long {
    let operation = operation & !libc::FUTEX_PRIVATE_FLAG;
    if operation == libc::FUTEX_WAKE {
        return scheduler::wake_futex(address, value as usize) as c_long;
    }
    // SAFETY: A wait passes a live futex word, and a timeout or null.
    let (current_value, timeout) = unsafe { (*(address as *const u32), timeout.as_ref().map(convert_timespec)) };
    let deadline = match operation {
        libc::FUTEX_WAIT => timeout.map(|timeout| scheduler::get_elapsed_time() + timeout),
        libc::FUTEX_WAIT_BITSET => timeout.map(|uptime| uptime.saturating_sub(START_UPTIME)),
        _ => panic!("futex operation={operation} is not simulated"),
    };
    if current_value != value {
        return fail_with_errno(libc::EAGAIN);
    }
    match scheduler::block_thread(Wait { futex_address: Some(address), deadline, ..Wait::default() }) {
        true => fail_with_errno(libc::ETIMEDOUT),
        false => 0,
    }
}

fn read_clock(clock: clockid_t) -> timespec {
    let (elapsed, offset_micros) = scheduler::read_clocks();
    let time = match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
            Duration::from_micros((START_UNIX_SECONDS * 1_000_000).saturating_add_signed(offset_micros)) + elapsed
        }
        _ => START_UPTIME + elapsed,
    };
    timespec { tv_sec: time.as_secs() as i64, tv_nsec: time.subsec_nanos().into() }
}

replace_functions! {
    fn pthread_create(id: *mut pthread_t, options: *const pthread_attr_t, routine: StartRoutine, argument: *mut c_void) -> c_int = |create| {
        let start = Box::new((scheduler::register_thread(scheduler::get_process()), routine, argument));
        let error_number = create(id, options, run_thread, Box::into_raw(start).cast());
        assert_eq!(error_number, 0, "a thread did not start");
        LIVE_THREADS.lock().insert(*id);
        0
    };

    fn pthread_join(id: pthread_t, result: *mut *mut c_void) -> c_int = |join| {
        while LIVE_THREADS.lock().contains(&id) {
            scheduler::block_thread(Wait { futex_address: Some(id as usize), ..Wait::default() });
        }
        join(id, result)
    };

    // Linux passes variadic integers like fixed ones.
    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long = |call| match number {
        libc::SYS_futex => simulate_futex(a, b as c_int, c as u32, d as *const timespec),
        libc::SYS_getrandom => getrandom(a as *mut u8, b, 0) as c_long,
        _ => call(number, a, b, c, d, e, f),
    };

    fn sched_yield() -> c_int = |_original| {
        scheduler::suspend_thread(scheduler::YIELD_DURATION);
        0
    };

    fn nanosleep(duration: *const timespec, remainder: *mut timespec) -> c_int = |_original| {
        clock_nanosleep(libc::CLOCK_MONOTONIC, 0, duration, remainder)
    };

    fn clock_nanosleep(clock: clockid_t, flags: c_int, time: *const timespec, remainder: *mut timespec) -> c_int = |_original| {
        let start = if flags == libc::TIMER_ABSTIME { convert_timespec(&read_clock(clock)) } else { Duration::ZERO };
        scheduler::suspend_thread(convert_timespec(&*time).saturating_sub(start));
        0
    };

    fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int = |_original| {
        time.write(read_clock(clock));
        0
    };

    fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize = |_original| {
        if length > 0 {
            scheduler::fill_with_random_bytes(std::slice::from_raw_parts_mut(buffer, length));
        }
        length as isize
    };
}
