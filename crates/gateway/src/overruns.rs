//! Finds the transactions that may be long although their own connection's history says otherwise, as in a shared pool.
//! It performs no I/O.
//!
//! A *suspect* begins like a transaction that was long during this drain, and its connection has not run many more short
//! transactions in a row than that transaction's connection had.

use std::collections::HashMap;
use std::time::Duration;

use branchline_rpc::calls::gateway::MAX_PREDICTABLE_DURATION;
use tokio::time::Instant;

/// The connections of one pool differ in `short_unit_count` by less than this factor. If one does not, its own long
/// transaction raises the limit.
const SHORT_UNIT_COUNT_RATIO: u64 = 2;

/// What is known of a unit of work at its start.
#[derive(Clone, Copy, Debug)]
pub struct UnitClass {
    pub signature: u32,
    pub is_read_only: bool,
    /// The connection's units since its last long one.
    pub short_unit_count: u64,
}

struct Overrun {
    short_unit_count: u64,
    duration: Duration,
}

impl Overrun {
    fn includes_connection(&self, class: UnitClass) -> bool {
        class.short_unit_count <= (self.short_unit_count + 1) * SHORT_UNIT_COUNT_RATIO
    }
}

#[derive(Default)]
pub struct Overruns {
    /// By `is_read_only` and the signature, where `None` matches all. No entry of a list exceeds another in both fields.
    entries: HashMap<(bool, Option<u32>), Vec<Overrun>>,
    /// Since when suspects have been held.
    hold_start_time: Option<Instant>,
}

impl Overruns {
    /// Returns whether the value has changed.
    pub fn set_holding(&mut self, must_hold_suspects: bool, now: Instant) -> bool {
        let previous_time = self.hold_start_time;
        self.hold_start_time = must_hold_suspects.then(|| previous_time.unwrap_or(now));
        self.hold_start_time != previous_time
    }

    pub fn record_open_unit(&mut self, class: UnitClass, age: Duration, predicted_duration: Duration, now: Instant) {
        if age <= MAX_PREDICTABLE_DURATION {
            return;
        }
        // A new signature among the units admitted beside the suspects' hold shows that signatures predict nothing.
        let is_new_signature = self.hold_start_time.is_some_and(|time| age < now - time)
            && age > predicted_duration
            && !self.entries.contains_key(&(class.is_read_only, Some(class.signature)));
        let key = (class.is_read_only, (!is_new_signature).then_some(class.signature));
        let overruns = self.entries.entry(key).or_default();
        let short_unit_count = class.short_unit_count;
        if !overruns.iter().any(|overrun| overrun.short_unit_count >= short_unit_count && overrun.duration >= age) {
            overruns.retain(|overrun| overrun.short_unit_count > short_unit_count || overrun.duration > age);
            overruns.push(Overrun { short_unit_count, duration: age });
        }
    }

    /// Tells whether the connection of `class` could start a suspect, with any signature.
    pub fn may_start_suspect(&self, class: UnitClass) -> bool {
        self.entries.values().flatten().any(|overrun| overrun.includes_connection(class))
    }

    /// Returns `None` unless the unit is a suspect, and suspects are held.
    pub fn predict_suspect_duration(&self, class: UnitClass) -> Option<Duration> {
        self.hold_start_time?;
        let lists = [Some(class.signature), None].map(|signature| self.entries.get(&(class.is_read_only, signature)));
        (lists.into_iter().flatten().flatten())
            .filter(|overrun| overrun.includes_connection(class))
            .map(|overrun| overrun.duration * 2)
            .max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn build_class(signature: u32, short_unit_count: u64) -> UnitClass {
        UnitClass { signature, is_read_only: false, short_unit_count }
    }

    #[test]
    fn suspects_widen_from_one_signature_to_all_and_spare_connections_without_long_transactions() {
        let now = Instant::now();
        let mut overruns = Overruns::default();
        let predict_seconds = |overruns: &Overruns| {
            [build_class(1, 0), build_class(1, 200), build_class(2, 200), build_class(1, 5000)]
                .map(|class| overruns.predict_suspect_duration(class).map(|duration| duration.as_secs()))
        };
        overruns.record_open_unit(build_class(1, 100), 3 * SECOND, Duration::ZERO, now);
        overruns.record_open_unit(build_class(1, 2), 9 * SECOND, Duration::ZERO, now);
        assert_eq!(predict_seconds(&overruns), [None; 4]);
        overruns.set_holding(true, now);
        assert_eq!(predict_seconds(&overruns), [Some(18), Some(6), None, None]);
        overruns.record_open_unit(build_class(3, 100), SECOND, Duration::ZERO, now + 2 * SECOND);
        assert_eq!(predict_seconds(&overruns), [Some(18), Some(6), Some(2), None]);
    }
}
