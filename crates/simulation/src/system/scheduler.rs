//! Chooses the one thread that runs, and keeps the virtual time.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use libc::{c_int, c_long, pollfd};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

/// Makes time pass in a loop that blocks and is woken at once.
const SWITCH_DURATION: Duration = Duration::from_micros(2);
/// A thread that reads a clock this often without blocking is spinning, and yields.
const MAX_CLOCK_READS: u32 = 1000;
pub const YIELD_DURATION: Duration = Duration::from_micros(100);

/// A restarted node is a new process. Process 0 is the simulation's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(usize);

/// A blocked thread continues once any of these occurs.
#[derive(Default)]
pub struct Wait {
    pub futex_address: Option<usize>,
    pub descriptors: Vec<pollfd>,
    pub deadline: Option<Duration>,
}

/// A real futex, which is 1 once its thread is chosen.
type Turn = &'static AtomicU32;

#[derive(Clone, Copy)]
pub struct ThreadHandle {
    process: ProcessId,
    turn: Turn,
}

struct Thread {
    handle: ThreadHandle,
    wait: Option<Wait>,
}

#[derive(Default)]
struct Process {
    is_paused: bool,
    clock_offset_micros: i64,
}

struct Scheduler {
    elapsed: Duration,
    random: SmallRng,
    threads: Vec<Thread>,
    processes: Vec<Process>,
    clock_read_count: u32,
}

/// It is never contended, because only the running thread locks it.
static SCHEDULER: Mutex<Option<Scheduler>> = Mutex::new(None);

thread_local! {
    static CURRENT_THREAD: Cell<Option<ThreadHandle>> = const { Cell::new(None) };
}

fn use_scheduler<T>(operation: impl FnOnce(&mut Scheduler) -> T) -> T {
    let mut guard: MutexGuard<'_, _> = SCHEDULER.lock().expect("a panic ends the simulation");
    operation(guard.as_mut().expect("the scheduler was started"))
}

fn get_current_thread() -> ThreadHandle {
    CURRENT_THREAD.get().expect("the thread is simulated")
}

pub fn is_simulated_thread() -> bool {
    CURRENT_THREAD.get().is_some()
}

fn call_futex(turn: Turn, operation: c_int, value: u32) {
    let operation = operation | libc::FUTEX_PRIVATE_FLAG;
    // SAFETY: `turn` is a live futex word, and the timeout is null.
    unsafe {
        call_libc!(syscall(libc::SYS_futex, turn.as_ptr(), operation, value, 0usize)
            as unsafe extern "C" fn(c_long, ...) -> c_long);
    }
}

fn pass_turn(turn: Turn) {
    turn.store(1, Ordering::Release);
    call_futex(turn, libc::FUTEX_WAKE, 1);
}

fn wait_for_turn(turn: Turn) {
    while turn.swap(0, Ordering::Acquire) == 0 {
        call_futex(turn, libc::FUTEX_WAIT, 0);
    }
}

impl Scheduler {
    fn iterate_unpaused(&mut self) -> impl Iterator<Item = &mut Thread> {
        self.threads.iter_mut().filter(|thread| !self.processes[thread.handle.process.0].is_paused)
    }

    /// Unix sockets and event descriptors become ready within the call that writes them, so this is deterministic.
    fn wake_ready_pollers(&mut self) -> bool {
        let waits = self.iterate_unpaused().filter_map(|thread| thread.wait.as_ref());
        let mut descriptors: Vec<_> = waits.flat_map(|wait| wait.descriptors.iter().copied()).collect();
        // SAFETY: The pointer and the length describe `descriptors`.
        let ready_count = unsafe {
            call_libc!(poll(descriptors.as_mut_ptr(), descriptors.len() as libc::nfds_t, 0)
                as unsafe extern "C" fn(*mut pollfd, libc::nfds_t, c_int) -> c_int)
        };
        let mut results = descriptors.iter();
        for thread in self.iterate_unpaused() {
            let count = thread.wait.as_ref().map_or(0, |wait| wait.descriptors.len());
            if results.by_ref().take(count).filter(|result| result.revents != 0).count() > 0 {
                thread.wait = None;
            }
        }
        ready_count > 0
    }

    fn advance_to_next_deadline(&mut self) {
        let deadlines = self.iterate_unpaused().filter_map(|thread| thread.wait.as_ref()?.deadline);
        let now = deadlines.min().expect("every simulated thread is blocked for ever").max(self.elapsed);
        self.elapsed = now;
        for thread in self.iterate_unpaused() {
            thread.wait.take_if(|wait| wait.deadline.is_some_and(|deadline| deadline <= now));
        }
    }

    fn select_next_thread(&mut self) -> Turn {
        (self.elapsed, self.clock_read_count) = (self.elapsed + SWITCH_DURATION, 0);
        loop {
            let runnable_threads = self.iterate_unpaused().filter(|thread| thread.wait.is_none());
            let turns: Vec<_> = runnable_threads.map(|thread| thread.handle.turn).collect();
            if !turns.is_empty() {
                return turns[self.random.random_range(0..turns.len())];
            }
            if !self.wake_ready_pollers() {
                self.advance_to_next_deadline();
            }
        }
    }

    fn find_thread(&self, handle: ThreadHandle) -> usize {
        let index = self.threads.iter().position(|thread| std::ptr::eq(thread.handle.turn, handle.turn));
        index.expect("a running thread is registered")
    }
}

/// Makes the calling thread, which must be the only one, the first thread of process 0.
pub fn start_scheduler(seed: u64) {
    // On one processor, switches are cheap, and code that counts processors behaves the same on every machine.
    let mut processors = rustix::thread::CpuSet::new();
    processors.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &processors).expect("a thread may stay on its processor");
    *SCHEDULER.lock().expect("no thread has panicked") = Some(Scheduler {
        elapsed: Duration::ZERO,
        random: SmallRng::seed_from_u64(seed),
        threads: Vec::new(),
        processes: vec![Process::default()],
        clock_read_count: 0,
    });
    CURRENT_THREAD.set(Some(register_thread(ProcessId(0))));
}

pub fn register_thread(process: ProcessId) -> ThreadHandle {
    let handle = ThreadHandle { process, turn: Box::leak(Box::default()) };
    use_scheduler(|scheduler| scheduler.threads.push(Thread { handle, wait: None }));
    handle
}

/// The first call of a new thread.
pub fn enter_thread(handle: ThreadHandle) {
    wait_for_turn(handle.turn);
    CURRENT_THREAD.set(Some(handle));
}

/// The last call of an ending thread.
pub fn leave_thread() {
    let handle = CURRENT_THREAD.take().expect("the thread is simulated");
    pass_turn(use_scheduler(|scheduler| {
        scheduler.threads.remove(scheduler.find_thread(handle));
        scheduler.select_next_thread()
    }));
}

/// Runs other threads until `wait` ends. Returns true if its deadline has passed.
pub fn block_thread(wait: Wait) -> bool {
    let handle = get_current_thread();
    let deadline = wait.deadline;
    let next_turn = use_scheduler(|scheduler| {
        let index = scheduler.find_thread(handle);
        scheduler.threads[index].wait = Some(wait);
        scheduler.select_next_thread()
    });
    if !std::ptr::eq(next_turn, handle.turn) {
        pass_turn(next_turn);
        wait_for_turn(handle.turn);
    }
    deadline.is_some_and(|deadline| deadline <= get_elapsed_time())
}

pub fn suspend_thread(duration: Duration) {
    block_thread(Wait { deadline: Some(get_elapsed_time() + duration), ..Wait::default() });
}

/// Returns the number of threads that it woke.
pub fn wake_futex(address: usize, max_count: usize) -> usize {
    use_scheduler(|scheduler| {
        let waits = scheduler.threads.iter_mut().map(|thread| &mut thread.wait);
        waits.filter_map(|wait| wait.take_if(|wait| wait.futex_address == Some(address))).take(max_count).count()
    })
}

pub fn get_elapsed_time() -> Duration {
    use_scheduler(|scheduler| scheduler.elapsed)
}

/// Returns the elapsed time, and the error of the calling process's wall clock in microseconds.
pub fn read_clocks() -> (Duration, i64) {
    let is_spinning = use_scheduler(|scheduler| {
        scheduler.clock_read_count += 1;
        scheduler.clock_read_count > MAX_CLOCK_READS
    });
    if is_spinning {
        suspend_thread(YIELD_DURATION);
    }
    use_scheduler(|scheduler| (scheduler.elapsed, scheduler.processes[get_process().0].clock_offset_micros))
}

pub fn fill_with_random_bytes(bytes: &mut [u8]) {
    use_scheduler(|scheduler| scheduler.random.fill_bytes(bytes));
}

pub fn get_process() -> ProcessId {
    get_current_thread().process
}

/// `main` starts after the caller next blocks.
pub fn spawn_process(main: impl FnOnce() + Send + 'static) -> ProcessId {
    let process = use_scheduler(|scheduler| {
        scheduler.processes.push(Process::default());
        ProcessId(scheduler.processes.len() - 1)
    });
    // A thread inherits its creator's process.
    let creator = get_current_thread();
    CURRENT_THREAD.set(Some(ThreadHandle { process, ..creator }));
    std::thread::spawn(main);
    CURRENT_THREAD.set(Some(creator));
    process
}

/// Like SIGKILL, it runs no destructor.
pub fn kill_process(process: ProcessId) {
    use_scheduler(|scheduler| scheduler.threads.retain(|thread| thread.handle.process != process));
}

pub fn set_paused(process: ProcessId, is_paused: bool) {
    use_scheduler(|scheduler| scheduler.processes[process.0].is_paused = is_paused);
}

pub fn set_clock_offset(process: ProcessId, offset_micros: i64) {
    use_scheduler(|scheduler| scheduler.processes[process.0].clock_offset_micros = offset_micros);
}
