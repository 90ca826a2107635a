//! Checks which branch requests were accepted, and what the branches contain.

use std::collections::BTreeMap;

use super::{CommitOrder, Guarantee, Report};
use crate::history::{BranchRequest, Counter, Event, Interval, Micros, Outcome, Snapshot, Target, format_time};

pub(super) struct Branches<'a> {
    order: &'a CommitOrder,
    clock_skew: Micros,
    retention: Micros,
    requests: BTreeMap<&'a str, &'a BranchRequest>,
    snapshots: BTreeMap<&'a str, Vec<&'a Snapshot>>,
    marker_times: BTreeMap<&'a str, Micros>,
}

impl<'a> Branches<'a> {
    pub fn collect_from_history(events: &'a [Event], order: &'a CommitOrder, clock_skew: Micros) -> Self {
        let (requests, snapshots, marker_times) = Default::default();
        let mut branches = Self { order, clock_skew, retention: 0, requests, snapshots, marker_times };
        for event in events {
            match event {
                Event::Setup { retention_micros } => branches.retention = *retention_micros,
                Event::BranchRequest(request) => _ = branches.requests.insert(&request.name, request),
                Event::Snapshot(snapshot) => branches.snapshots.entry(&snapshot.branch).or_default().push(snapshot),
                Event::Marker { branch, time } => _ = branches.marker_times.entry(branch).or_insert(*time),
                _ => {}
            }
        }
        branches
    }

    pub fn check_requests_and_snapshots(&self, report: &mut Report) {
        for request in self.requests.values() {
            if let Err(problem) = self.check_outcome(request) {
                report
                    .add_violation(Guarantee::Retention, format!("{}: {problem}", self.describe_branch(&request.name)));
            }
        }
        for snapshot in self.snapshots.values().flatten() {
            if let Err((guarantee, problem)) = self.check_snapshot(snapshot) {
                let (branch, time) = (self.describe_branch(&snapshot.branch), format_time(snapshot.interval.start));
                report.add_violation(guarantee, format!("{branch}, read at {time}: {problem}"));
            }
        }
        self.check_monotonicity(report);
    }

    /// Requires that `counters` are the content of the branch `name`, which no client changes.
    pub fn check_counters(&self, name: &str, counters: &[Counter]) -> Result<(), String> {
        if self.snapshots.get(name).is_some_and(|snapshots| snapshots[0].counters != counters) {
            return Err("it differs from the branch's first snapshot".to_owned());
        }
        let request = self.requests.get(name).ok_or("no request created the branch")?;
        let bounds = match (self.resolve_time(request), &request.target) {
            (Some(time), _) => Interval { start: time - self.clock_skew, end: time + self.clock_skew },
            (None, Target::BeforeCommit(commit)) => {
                if commit.updates.iter().any(|&(index, value)| counters.get(index).is_some_and(|c| c.value >= value)) {
                    return Err(format!("it has transaction {}", commit.id));
                }
                commit.interval
            }
            (None, _) => request.interval,
        };
        self.order.check_time_bounds(counters, bounds)
    }

    /// Returns the time at which `main` had the branch's counters, if the request names one. The parent of a nested
    /// branch always has such a time.
    fn resolve_time(&self, request: &BranchRequest) -> Option<Micros> {
        let parent_time = self.requests.get(request.parent.as_str()).and_then(|parent| self.resolve_time(parent));
        match request.target {
            Target::Time(time) => Some(time.min(parent_time.unwrap_or(time))),
            _ => parent_time,
        }
    }

    /// The cluster decides at an unknown moment of the request, so both outcomes are valid close to the window's ends.
    fn check_outcome(&self, request: &BranchRequest) -> Result<(), &'static str> {
        let target = match &request.target {
            Target::Head if request.outcome == Outcome::Refused => return Err("the head was refused"),
            Target::Head => return Ok(()),
            Target::Time(time) => Interval { start: *time, end: *time },
            Target::BeforeCommit(commit) => commit.interval,
        };
        let (start, end) = (request.interval.start - self.clock_skew, request.interval.end + self.clock_skew);
        match request.outcome {
            Outcome::Refused if target.start >= end - self.retention && target.end <= start => {
                Err("it was refused inside the retention window")
            }
            Outcome::Succeeded if target.end < start - self.retention => Err("it was accepted outside retention"),
            Outcome::Succeeded if target.start > end => Err("it was accepted although it lies in the future"),
            _ => Ok(()),
        }
    }

    fn check_snapshot(&self, snapshot: &Snapshot) -> Result<(), (Guarantee, String)> {
        let (name, counters) = (snapshot.branch.as_str(), &snapshot.counters);
        self.order.check_consistency(counters)?;
        let digest_result = self.order.check_entry_digests(counters, &snapshot.entry_digests);
        digest_result.map_err(|problem| (Guarantee::Atomicity, problem))?;
        let has_marker = |marker: &str| snapshot.markers.iter().any(|other| other == marker);
        let was_written_before = |marker: &str, time| self.marker_times.get(marker).is_some_and(|&other| other < time);
        if was_written_before(name, snapshot.interval.start) && !has_marker(name) {
            return Err((Guarantee::Durability, "it lacks its own marker".to_owned()));
        }
        let get_parent = |name: &&str| self.requests.get(name).map(|request| request.parent.as_str());
        let ancestry: Vec<&str> = std::iter::successors(Some(name), get_parent).collect();
        if let Some(marker) = snapshot.markers.iter().find(|marker| !ancestry.contains(&marker.as_str())) {
            return Err((Guarantee::ExactBranches, format!("it has the marker of {marker}, which is no ancestor")));
        }
        let Some(request) = self.requests.get(name) else { return Ok(()) };
        let fork_time = match request.target {
            Target::Time(time) => time - self.clock_skew,
            _ => request.interval.start,
        };
        if was_written_before(&request.parent, fork_time) && !has_marker(&request.parent) {
            return Err((Guarantee::ExactBranches, "it lacks its parent's marker".to_owned()));
        }
        self.check_counters(name, counters).map_err(|problem| (Guarantee::ExactBranches, problem))
    }

    /// Holds on any clocks: equal times give equal branches, and a later time gives a superset.
    fn check_monotonicity(&self, report: &mut Report) {
        let pair_with_time = |snapshots: &Vec<&'a Snapshot>| {
            Some((self.resolve_time(self.requests.get(snapshots[0].branch.as_str())?)?, snapshots[0]))
        };
        let mut timed_snapshots: Vec<(Micros, &Snapshot)> =
            self.snapshots.values().filter_map(pair_with_time).collect();
        timed_snapshots.sort_by_key(|(time, _)| *time);
        for [(first_time, first), (second_time, second)] in timed_snapshots.array_windows() {
            let is_subset = first.counters.iter().zip(&second.counters).all(|(left, right)| left.value <= right.value);
            if !is_subset || (first_time == second_time && first.counters != second.counters) {
                let [first, second] = [first, second].map(|snapshot| self.describe_branch(&snapshot.branch));
                report.add_violation(Guarantee::ExactBranches, format!("{first} contradicts {second}"));
            }
        }
    }

    fn describe_branch(&self, name: &str) -> String {
        let Some(request) = self.requests.get(name) else { return name.to_owned() };
        let target = match &request.target {
            Target::Head => "the head".to_owned(),
            Target::Time(time) => format_time(*time),
            Target::BeforeCommit(commit) => format!("before XID {}", commit.xid),
        };
        format!("{name} ({target} of {}, requested at {})", request.parent, format_time(request.interval.start))
    }
}
