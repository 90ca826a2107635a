//! Turns a controller's successive observations of servers into durations. It performs no I/O.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use branchline_types::{ComputeId, Lsn};

use super::Symptom;

/// After a longer gap, as in a pause of the controller, a symptom may have ended and begun again.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(3);

struct SymptomPeriod {
    symptom: Symptom,
    first_seen_at: Instant,
    last_seen_at: Instant,
    /// The log's last committed position, and when it was first seen.
    last_commit: Option<(Lsn, Instant)>,
}

/// Has an entry for each server with a symptom.
#[derive(Default)]
pub struct SymptomHistory(HashMap<ComputeId, SymptomPeriod>);

impl SymptomHistory {
    /// Returns how long `symptom` has lasted.
    pub fn record_symptom(&mut self, server: ComputeId, symptom: Option<Symptom>, now: Instant) -> Duration {
        let previous = self.0.remove(&server);
        let Some(symptom) = symptom else { return Duration::ZERO };
        let (first_seen_at, last_commit) = previous
            .filter(|period| period.symptom == symptom && now - period.last_seen_at <= MAX_OBSERVATION_GAP)
            .map_or((now, None), |period| (period.first_seen_at, period.last_commit));
        self.0.insert(server, SymptomPeriod { symptom, first_seen_at, last_seen_at: now, last_commit });
        now - first_seen_at
    }

    /// Returns how long the committed position has not advanced, during the current symptom.
    pub fn record_commit(&mut self, server: ComputeId, lsn: Lsn, now: Instant) -> Duration {
        let Some(period) = self.0.get_mut(&server) else { return Duration::ZERO };
        period.last_commit.take_if(|(last_lsn, _)| *last_lsn < lsn);
        now - period.last_commit.get_or_insert((lsn, now)).1
    }

    /// Makes the symptom's duration begin at `now`.
    pub fn restart_symptom(&mut self, server: ComputeId, now: Instant) {
        self.0.entry(server).and_modify(|period| period.first_seen_at = now);
    }

    pub fn remove_unobserved_servers(&mut self, now: Instant) {
        self.0.retain(|_, period| now - period.last_seen_at <= MAX_OBSERVATION_GAP);
    }
}
