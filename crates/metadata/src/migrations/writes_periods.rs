//! Derives the periods of `writes` from an endpoint of a release before 0.2.0.
//!
//! That record lists the previous branches in the order in which `writes` last left them. It can have the time at which
//! each of those moves began, and the commit deadline of the last. A period lists every branch that these facts allow.

use std::collections::BTreeMap;
use std::time::Duration;

use branchline_types::{BranchId, Error, Result, Timestamp};
use serde::Deserialize;
use serde_json::Value;

use super::Conversion;
use crate::Record;
use crate::records::WritesPeriodRecord;

/// The longest time for which the source of a move could still commit.
const MAX_COMMIT_TIMEOUT: Duration = Duration::from_secs(3600);
/// Each gives two periods, and a conversion has at most 100 writes. Earlier moves count as having no time.
const MAX_DEPARTURE_COUNT: usize = 48;

#[derive(Deserialize)]
struct EarlierEndpoint {
    branch: BranchId,
    version: u64,
    #[serde(default)]
    last_move_version: u64,
    read_only_branches: Vec<BranchId>,
    #[serde(default)]
    departure_times: BTreeMap<BranchId, Timestamp>,
    commit_deadline: Option<Timestamp>,
}

pub fn convert_departure_times(record: &mut Value, conversion: &mut Conversion) -> Result<()> {
    let mut endpoint = EarlierEndpoint::deserialize(&*record).map_err(Error::corruption)?;
    // A pending move records its own period when it completes.
    if let Some(transfer) = record.pointer("/transfer/pending") {
        endpoint.branch = Deserialize::deserialize(&transfer["source"]).map_err(Error::corruption)?;
        endpoint.read_only_branches =
            Deserialize::deserialize(&transfer["previous_read_only_branches"]).map_err(Error::corruption)?;
        (endpoint.version, endpoint.commit_deadline) = (endpoint.version - 1, None);
    }
    for period in build_periods(&endpoint, Timestamp::now()) {
        conversion.put_value(WritesPeriodRecord::TABLE, &period.get_key(), &period);
    }
    record.as_object_mut().expect("a record is an object").remove("departure_times");
    Ok(())
}

fn build_periods(endpoint: &EarlierEndpoint, now: Timestamp) -> Vec<WritesPeriodRecord> {
    let previous_count = endpoint.read_only_branches.len();
    let branches = [&endpoint.read_only_branches[..], &[endpoint.branch]].concat();
    // A return to a branch, or a reverted move, has used a version without adding a branch.
    let has_every_move = [endpoint.version, endpoint.last_move_version].contains(&(branches.len() as u64));
    let mut periods: Vec<WritesPeriodRecord> = Vec::new();
    let mut add_period = |first_index: usize, last_index, end_time: Timestamp, departed_branch| {
        let candidates = branches[first_index..=if has_every_move { last_index } else { previous_count }].to_vec();
        let period = WritesPeriodRecord::new(periods.last(), candidates, end_time.min(now));
        periods.push(WritesPeriodRecord { departed_branch, ..period });
    };
    let departures: Vec<_> = (previous_count.saturating_sub(MAX_DEPARTURE_COUNT)..previous_count)
        .filter_map(|index| Some((index, *endpoint.departure_times.get(&branches[index])?)))
        .collect();
    let mut first_index = 0;
    for (position, &(index, time)) in departures.iter().enumerate() {
        add_period(first_index, index, time, Some(branches[index]));
        first_index = index + 1;
        let deadline = endpoint.commit_deadline.filter(|_| first_index == previous_count);
        let next_time = departures.get(position + 1).map_or(now, |(_, time)| *time);
        add_period(index, first_index, deadline.unwrap_or(time + MAX_COMMIT_TIMEOUT).min(next_time), None);
    }
    if first_index < previous_count {
        add_period(first_index, previous_count, endpoint.commit_deadline.unwrap_or(now), None);
    }
    periods
}

#[cfg(test)]
mod tests {
    use branchline_types::DatabaseId;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn get_branch(number: u64) -> BranchId {
        BranchId::new(DatabaseId(1), number)
    }

    fn get_time(minute: u64) -> Timestamp {
        Timestamp::default() + Duration::from_secs(minute * 60)
    }

    /// Replays random moves as an earlier release stored them. Also returns the branch of `writes` in each minute.
    fn replay_moves(random: &mut StdRng, is_recorded_fully: bool) -> (EarlierEndpoint, Vec<BranchId>) {
        let fields = serde_json::json!({"branch": get_branch(0), "version": 1, "read_only_branches": []});
        let mut endpoint: EarlierEndpoint = serde_json::from_value(fields).unwrap();
        let mut truth = vec![endpoint.branch; 100];
        let untimed_count = if is_recorded_fully { 0 } else { random.random_range(0..3) };
        for number in 1..random.random_range(1..7) {
            let source = endpoint.branch;
            let target = get_branch(if is_recorded_fully { number } else { random.random_range(0..5) });
            if source == target {
                continue;
            }
            let (start_minute, timeout_minutes) = (truth.len() as u64 - 1, random.random_range(1..=60));
            if number > untimed_count {
                endpoint.departure_times.insert(source, get_time(start_minute));
            }
            truth.extend(std::iter::repeat_n(source, random.random_range(0..=timeout_minutes) as usize));
            if !is_recorded_fully && random.random_ratio(1, 4) {
                (endpoint.version, endpoint.commit_deadline) = (endpoint.version + 2, None);
            } else {
                (endpoint.branch, endpoint.version) = (target, endpoint.version + 1);
                endpoint.last_move_version = if number > untimed_count { endpoint.version } else { 0 };
                endpoint.commit_deadline = Some(get_time(start_minute + timeout_minutes));
                endpoint.read_only_branches.retain(|branch| *branch != target);
                endpoint.read_only_branches.push(source);
            }
            truth.extend(std::iter::repeat_n(endpoint.branch, random.random_range(1..200)));
        }
        (endpoint, truth)
    }

    #[test]
    fn candidates_include_the_true_branch_and_are_exact_between_recorded_moves() {
        for seed in 0..2000 {
            let is_recorded_fully = seed % 4 == 0;
            let (endpoint, truth) = replay_moves(&mut StdRng::seed_from_u64(seed), is_recorded_fully);
            let periods = build_periods(&endpoint, get_time(truth.len() as u64));
            for (minute, branch) in truth.iter().enumerate().skip(1) {
                let time = get_time(minute as u64);
                let period = periods.iter().find(|period| period.start_time < time && time <= period.end_time);
                let candidates = period.map_or(vec![endpoint.branch], |period| period.branches.clone());
                assert!(candidates.contains(branch), "seed={seed} minute={minute} {periods:?}");
                let nearby = &truth[minute.saturating_sub(61)..truth.len().min(minute + 62)];
                if is_recorded_fully && nearby.iter().all(|other| other == branch) {
                    assert_eq!(candidates, [*branch], "seed={seed} minute={minute}");
                }
            }
        }
    }
}
