//! Checks which branch requests were accepted, and what the branches contain.

use std::collections::BTreeMap;

use super::{CommitOrder, Guarantee, Report};
use crate::history::{
    BranchRequest, Commit, Counter, Event, Interval, MAIN_BRANCH, Micros, Outcome, Snapshot, Target, format_lsn,
    format_time,
};

pub(super) struct Branches<'a> {
    order: &'a CommitOrder,
    clock_skew: Micros,
    retention: Micros,
    requests: BTreeMap<&'a str, &'a BranchRequest>,
    snapshots: BTreeMap<&'a str, Vec<&'a Snapshot>>,
    marker_times: BTreeMap<&'a str, Micros>,
    commit_times: Vec<(&'a Commit, Micros)>,
}

impl<'a> Branches<'a> {
    pub fn collect_from_history(events: &'a [Event], order: &'a CommitOrder, clock_skew: Micros) -> Self {
        let (requests, snapshots, marker_times, commit_times) = Default::default();
        let mut branches = Self { order, clock_skew, retention: 0, requests, snapshots, marker_times, commit_times };
        for event in events {
            match event {
                Event::Setup { retention_micros } => branches.retention = *retention_micros,
                Event::BranchRequest(request) => _ = branches.requests.insert(&request.name, request),
                Event::Snapshot(snapshot) => branches.snapshots.entry(&snapshot.branch).or_default().push(snapshot),
                Event::Marker { branch, time } => _ = branches.marker_times.entry(branch).or_insert(*time),
                Event::CommitTime { commit, time } => branches.commit_times.push((commit, *time)),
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
                let branch = self.describe_branch(&snapshot.branch);
                let time = format_time(snapshot.interval.start);
                report.add_violation(guarantee, format!("{branch}, read at {time}: {problem}"));
            }
        }
        for &(commit, time) in &self.commit_times {
            if time < commit.interval.start - self.clock_skew || time > commit.interval.end + self.clock_skew {
                let message = format!("the commit time {} lies outside the COMMIT of {commit:?}", format_time(time));
                report.add_violation(Guarantee::ExactBranches, message);
            }
        }
        self.check_monotonicity(|request| self.resolve_time(request), report);
        self.check_monotonicity(|request| request.fork_lsn.filter(|_| request.parent == MAIN_BRANCH), report);
    }

    /// Requires that `counters` are the content of the branch `name`, which no client changes.
    pub fn check_counters(&self, name: &str, counters: &[Counter]) -> Result<(), String> {
        if self.snapshots.get(name).is_some_and(|snapshots| snapshots[0].counters != counters) {
            return Err("it differs from the branch's first snapshot".to_owned());
        }
        let request = self.requests.get(name).ok_or("no request created the branch")?;
        let bounds = match (self.resolve_time(request), &request.target) {
            (Some(time), _) => Interval { start: time - self.clock_skew, end: time + self.clock_skew },
            (None, Target::BeforeCommit(commit) | Target::LsnOfUpdate(commit)) if has_commit(counters, commit) => {
                return Err(format!("it has transaction {}", commit.id));
            }
            (None, Target::LsnOfCommit { commit, is_included, .. }) if has_commit(counters, commit) != *is_included => {
                return Err(format!("it is on the wrong side of transaction {}", commit.id));
            }
            (None, Target::BeforeCommit(commit) | Target::LsnOfCommit { commit, .. }) => commit.interval,
            (None, Target::LsnOfUpdate(commit)) => Interval { start: commit.update_time, end: commit.interval.start },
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
            // Its state lasts until the next commit, which an outage can delay into the retention window.
            Target::LsnOfCommit { is_included: true, .. } if request.outcome == Outcome::Succeeded => return Ok(()),
            Target::BeforeCommit(commit) | Target::LsnOfCommit { commit, .. } => commit.interval,
            Target::LsnOfUpdate(commit) => Interval { start: commit.update_time, end: commit.interval.end },
        };
        let start = request.interval.start - self.clock_skew;
        let end = request.interval.end + self.clock_skew;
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
        let name = snapshot.branch.as_str();
        let counters = &snapshot.counters;
        self.order.check_snapshot(snapshot)?;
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
        let result = self.check_counters(name, counters).and_then(|()| self.check_commit_times(request, counters));
        result.map_err(|problem| (Guarantee::ExactBranches, problem))
    }

    /// Compares the target with the cluster's own commit times, so it is exact also for the commits in flight.
    fn check_commit_times(&self, request: &BranchRequest, counters: &[Counter]) -> Result<(), String> {
        // Transactions with one commit time can lie on both sides of an XID target.
        let (last_included_time, last_possible_time) = match (self.resolve_time(request), &request.target) {
            (Some(time), _) => (time, time),
            (None, Target::BeforeCommit(target)) => {
                match self.commit_times.iter().find(|(commit, _)| commit.id == target.id) {
                    Some(&(_, time)) => (time - 1, time),
                    None => return Ok(()),
                }
            }
            _ => return Ok(()),
        };
        for &(commit, time) in &self.commit_times {
            let is_included = has_commit(counters, commit);
            if (is_included && time > last_possible_time) || (!is_included && time <= last_included_time) {
                let verb = if is_included { "has" } else { "lacks" };
                return Err(format!("it {verb} transaction {}, whose commit time is {}", commit.id, format_time(time)));
            }
        }
        Ok(())
    }

    /// Holds on any clocks: equal times or LSNs give equal branches, and a later one gives a superset.
    fn check_monotonicity<P: Copy + Ord>(
        &self,
        get_position: impl Fn(&BranchRequest) -> Option<P>,
        report: &mut Report,
    ) {
        let pair_with_position = |snapshots: &Vec<&'a Snapshot>| {
            Some((get_position(self.requests.get(snapshots[0].branch.as_str())?)?, snapshots[0]))
        };
        let mut snapshots: Vec<(P, &Snapshot)> = self.snapshots.values().filter_map(pair_with_position).collect();
        snapshots.sort_by_key(|(position, _)| *position);
        for [(first_position, first), (second_position, second)] in snapshots.array_windows() {
            let is_subset = first.counters.iter().zip(&second.counters).all(|(left, right)| left.value <= right.value);
            if !is_subset || (first_position == second_position && first.counters != second.counters) {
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
            Target::LsnOfUpdate(commit) => format!("LSN {}", format_lsn(commit.update_lsn)),
            Target::LsnOfCommit { lsn, .. } => format!("LSN {}", format_lsn(*lsn)),
        };
        format!("{name} ({target} of {}, requested at {})", request.parent, format_time(request.interval.start))
    }
}

fn has_commit(counters: &[Counter], commit: &Commit) -> bool {
    commit.updates.iter().any(|&(index, value)| counters.get(index).is_some_and(|counter| counter.value >= value))
}
