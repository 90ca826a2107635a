//! Futex-based synchronization between processes.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use branchline_types::{Error, Lsn, Result};
use rustix::thread::futex::{self, Flags, Timespec};
use rustix::time::{ClockId, clock_gettime};
use zerocopy::FromBytes;

/// The longest sleep. A waiter then checks whether the server was closed, as the process that it awaits may be dead.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// About the duration of one page copy, which is what the holder of a lock usually does.
const MAX_LOCK_SPINS: u32 = 100;

/// Returns the clock of futex deadlines, which all processes share.
pub(crate) fn read_monotonic_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}

fn sleep_while_equal(word: &AtomicU32, value: u32, max_duration: Duration) {
    let timeout = Timespec { tv_sec: 0, tv_nsec: max_duration.min(POLL_INTERVAL).subsec_nanos().into() };
    // A changed value, a signal and the timeout all mean that the caller checks its condition again.
    let _ = futex::wait(word, Flags::empty(), value, Some(&timeout));
}

fn wake_sleepers(word: &AtomicU32, max_count: i32) {
    futex::wake(word, Flags::empty(), max_count as u32).expect("the futex word is mapped");
}

/// Set once the server has stopped or lost its log.
#[derive(FromBytes)]
pub(crate) struct ClosedFlag(AtomicU32);

impl ClosedFlag {
    pub fn set_closed(&self) {
        self.0.store(1, SeqCst);
    }

    pub fn check_open(&self) -> Result<()> {
        if self.0.load(SeqCst) == 0 { Ok(()) } else { Err(Error::fenced("this server was stopped or replaced")) }
    }
}

#[derive(FromBytes)]
pub(crate) struct AtomicLsn(AtomicU64);

impl AtomicLsn {
    pub fn get_lsn(&self) -> Lsn {
        Lsn(self.0.load(SeqCst))
    }

    pub fn advance_to(&self, lsn: Lsn) {
        self.0.fetch_max(lsn.0, SeqCst);
    }
}

/// Wakes the processes that wait for a condition on other shared atomics.
#[derive(FromBytes)]
pub(crate) struct Notifier {
    sequence: AtomicU32,
    waiter_count: AtomicU32,
}

impl Notifier {
    /// The caller has already changed the condition.
    pub fn notify_all(&self) {
        self.sequence.fetch_add(1, SeqCst);
        if self.has_waiters() {
            wake_sleepers(&self.sequence, i32::MAX);
        }
    }

    /// Calls `poll` after each notification and each `POLL_INTERVAL`, until it returns a value.
    pub fn wait_for<T>(&self, poll: impl FnMut() -> Option<T>) -> T {
        self.wait_with_interval(|| POLL_INTERVAL, poll)
    }

    /// Returns once `is_satisfied` after a notification, or at `deadline`.
    pub fn wait_with_deadline(&self, deadline: Instant, is_satisfied: impl Fn() -> bool) {
        let get_remainder = || deadline.saturating_duration_since(Instant::now());
        self.wait_with_interval(get_remainder, || (is_satisfied() || get_remainder().is_zero()).then_some(()));
    }

    /// A notified waiter counts until it gets a CPU.
    pub fn has_waiters(&self) -> bool {
        self.waiter_count.load(SeqCst) > 0
    }

    pub(crate) fn wait_with_interval<T>(
        &self,
        get_interval: impl Fn() -> Duration,
        mut poll: impl FnMut() -> Option<T>,
    ) -> T {
        loop {
            let sequence = self.sequence.load(SeqCst);
            if let Some(value) = poll() {
                return value;
            }
            self.waiter_count.fetch_add(1, SeqCst);
            sleep_while_equal(&self.sequence, sequence, get_interval());
            self.waiter_count.fetch_sub(1, SeqCst);
        }
    }

    pub fn wait_until(&self, closed: &ClosedFlag, is_satisfied: impl Fn() -> bool) -> Result<()> {
        self.wait_for(|| if is_satisfied() { Some(Ok(())) } else { closed.check_open().err().map(Err) })
    }
}

#[derive(FromBytes)]
pub(crate) struct Lock(AtomicU32);

const UNLOCKED: u32 = 0;
const LOCKED: u32 = 1;
const CONTENDED: u32 = 2;

pub(crate) struct LockGuard<'a>(&'a Lock);

impl Lock {
    pub fn acquire_guard(&self, closed: &ClosedFlag) -> Result<LockGuard<'_>> {
        for _ in 0..MAX_LOCK_SPINS {
            if self.0.load(Relaxed) == UNLOCKED && self.0.compare_exchange(UNLOCKED, LOCKED, Acquire, Relaxed).is_ok() {
                return Ok(LockGuard(self));
            }
            std::hint::spin_loop();
        }
        while self.0.swap(CONTENDED, Acquire) != UNLOCKED {
            closed.check_open()?;
            sleep_while_equal(&self.0, CONTENDED, POLL_INTERVAL);
        }
        Ok(LockGuard(self))
    }
}

impl Drop for LockGuard<'_> {
    fn drop(&mut self) {
        if self.0.0.swap(UNLOCKED, Release) == CONTENDED {
            wake_sleepers(&self.0.0, 1);
        }
    }
}

/// Stores `bytes`, whose length is a multiple of eight. The caller orders the copy against its readers.
pub(crate) fn store_words(words: &[AtomicU64], bytes: &[u8]) {
    for (word, chunk) in words[..bytes.len() / 8].iter().zip(bytes.as_chunks().0) {
        word.store(u64::from_ne_bytes(*chunk), Relaxed);
    }
}

pub(crate) fn load_words(words: &[AtomicU64], output: &mut Vec<u8>) {
    output.extend(words.iter().flat_map(|word| word.load(Relaxed).to_ne_bytes()));
}
