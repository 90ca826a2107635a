//! Durations of an operation's consecutive phases, for the log.

use std::fmt::{self, Display};
use std::time::{Duration, Instant};

use crate::start_progress::report_start_progress;

pub struct Stopwatch {
    phase_start: Instant,
    phases: Vec<(&'static str, Duration)>,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { phase_start: Instant::now(), phases: Vec::new() }
    }

    /// During a start, it also counts as progress.
    pub fn finish_phase(&mut self, name: &'static str) {
        report_start_progress();
        let now = Instant::now();
        self.phases.push((name, now - std::mem::replace(&mut self.phase_start, now)));
    }
}

impl Display for Stopwatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.phases.iter().try_for_each(|(name, time)| write!(formatter, " {name}_ms={:.1}", time.as_secs_f64() * 1e3))
    }
}
