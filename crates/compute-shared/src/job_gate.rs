//! Lets a swap wait for *jobs*: the transactions of extensions' background workers and of their local connections.
//!
//! Once the gate is closed and no job runs, none starts until it opens. While one runs, others still start, because it may
//! be waiting for them, and because a long job must not suspend all others.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use zerocopy::FromBytes;

use crate::SharedServer;

const CLOSED: u32 = 1 << 31;

#[derive(Default, FromBytes)]
pub struct JobGate {
    /// `CLOSED`, plus the number of running jobs.
    state: AtomicU32,
    /// How often that number has dropped to zero. It wraps around.
    gap_count: AtomicU32,
}

impl JobGate {
    /// Returns false if the job must wait.
    pub fn try_begin_job(&self) -> bool {
        self.state.fetch_update(SeqCst, SeqCst, |state| (state != CLOSED).then_some(state + 1)).is_ok()
    }

    pub fn end_job(&self) {
        let state = self.state.fetch_sub(1, SeqCst);
        assert_ne!(state & !CLOSED, 0, "a job ended without having begun");
        self.gap_count.fetch_add(u32::from(state & !CLOSED == 1), SeqCst);
    }

    pub fn get_running_count(&self) -> u32 {
        self.state.load(SeqCst) & !CLOSED
    }

    pub fn get_gap_count(&self) -> u32 {
        self.gap_count.load(SeqCst)
    }

    /// Returns the number of running jobs.
    pub fn set_closed(&self, is_closed: bool) -> u32 {
        let state = if is_closed { self.state.fetch_or(CLOSED, SeqCst) } else { self.state.fetch_and(!CLOSED, SeqCst) };
        state & !CLOSED
    }
}

impl SharedServer {
    pub fn get_job_gate(&self) -> &JobGate {
        &self.get_header().job_gate
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn job_waits_only_while_the_gate_is_closed_and_no_other_runs() {
        let mut random = StdRng::seed_from_u64(0);
        let (gate, mut is_closed, mut running_count) = (JobGate::default(), false, 0);
        for step in 0..10_000 {
            match random.random_range(0..4) {
                0 => {
                    is_closed = random.random();
                    assert_eq!(gate.set_closed(is_closed), running_count, "step={step}");
                }
                1 => {
                    let expected = !is_closed || running_count > 0;
                    assert_eq!(gate.try_begin_job(), expected, "step={step}");
                    running_count += u32::from(expected);
                }
                _ if running_count > 0 => {
                    gate.end_job();
                    running_count -= 1;
                }
                _ => {}
            }
        }
    }
}
