//! Each test adds to a correct history, and names the guarantees that the result violates.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Guarantee::{self, *};
use super::check_history;
use crate::history::*;

const RETENTION: Micros = 1000;

/// Transaction N sets the counters 0 and 1 to N. Its COMMIT is sent at 100 N, and acknowledged at 100 N + 10.
fn build_commit(id: TransactionId) -> Commit {
    let updates = [(0, id as usize), (1, id as usize)];
    let interval = build_interval(100 * id);
    Commit {
        id,
        xid: id,
        updates,
        update_time: interval.start - 20,
        update_lsn: id as u64,
        interval,
        is_acknowledged: true,
    }
}

fn build_interval(start: Micros) -> Interval {
    Interval { start, end: start + 10 }
}

/// The state after the transactions up to `last_id`.
fn build_counters(last_id: TransactionId) -> Vec<Counter> {
    let mut counters = vec![Counter::default(); COUNTERS_PER_GROUP];
    counters[..2].fill(Counter { value: last_id as usize, last_transaction: last_id });
    counters
}

fn build_final_entries(first: &[TransactionId], second: &[TransactionId]) -> Event {
    let mut entries = vec![first.to_vec(), second.to_vec()];
    entries.resize(COUNTERS_PER_GROUP, Vec::new());
    Event::FinalEntries(entries)
}

fn build_read(path: ConnectionPath, start: Micros, last_id: TransactionId) -> Event {
    Event::Read(Read { path, interval: build_interval(start), counters: build_counters(last_id) })
}

fn build_request(name: &str, parent: &str, target: Target, start: Micros, outcome: Outcome) -> Event {
    let name = name.to_owned();
    let parent = parent.to_owned();
    Event::BranchRequest(BranchRequest {
        name,
        parent,
        target,
        fork_lsn: None,
        interval: build_interval(start),
        outcome,
    })
}

fn build_snapshot(branch: &str, last_id: TransactionId) -> Snapshot {
    let mut entry_digests = vec![(0, 0); COUNTERS_PER_GROUP];
    entry_digests[..2].fill((last_id as usize, (1..=last_id).fold(0, |checksum, id| checksum ^ (id * id))));
    let branch = branch.to_owned();
    let counters = build_counters(last_id);
    Snapshot {
        branch,
        interval: build_interval(900),
        counters,
        entry_digests,
        wrong_slot_count: 0,
        markers: Vec::new(),
    }
}

/// A branch of `main` that is requested at 500 and holds the transactions up to `last_id`.
fn build_branch(name: &str, target: Target, last_id: TransactionId) -> Vec<Event> {
    vec![
        build_request(name, MAIN_BRANCH, target, 500, Outcome::Succeeded),
        Event::Snapshot(build_snapshot(name, last_id)),
    ]
}

fn build_route_change(branch: &str, start: Micros, outcome: Outcome) -> Event {
    Event::RouteChange(RouteChange { branch: branch.to_owned(), interval: build_interval(start), outcome })
}

/// Checks the transactions 1 to 3 followed by `events`. A later final read replaces the correct one.
fn list_violations(events: Vec<Event>, clock_skew_micros: u64) -> Vec<Guarantee> {
    let mut history = vec![Event::Setup { retention_micros: RETENTION }, build_final_entries(&[1, 2, 3], &[1, 2, 3])];
    history.extend((1..=3).map(|id| Event::Commit(build_commit(id))).chain(events));
    let report = check_history(&history, Duration::from_micros(clock_skew_micros));
    report.violations.iter().map(|violation| violation.guarantee).collect::<BTreeSet<_>>().into_iter().collect()
}

#[track_caller]
fn assert_violations(events: Vec<Event>, expected: &[Guarantee]) {
    assert_eq!(list_violations(events, 0), expected);
}

#[test]
fn acknowledged_commit_must_survive() {
    assert_violations(vec![], &[]);
    assert_violations(vec![build_final_entries(&[1, 2], &[1, 2])], &[Durability]);
}

#[test]
fn connection_end_needs_a_disruption() {
    let build_end =
        |start| Event::ConnectionEnd { interval: build_interval(start), error: ClientError::new("57P01", "") };
    let disruption = Event::Disruption(build_interval(500));
    assert_violations(vec![build_end(495), build_end(600), disruption.clone()], &[]);
    assert_violations(vec![build_end(400), disruption.clone()], &[Sessions]);
    assert_violations(vec![build_end(20_000_000), disruption], &[Sessions]);
}

#[test]
fn unknown_commit_is_whole_or_absent() {
    let unknown = Event::Commit(Commit { is_acknowledged: false, ..build_commit(4) });
    assert_violations(vec![unknown.clone()], &[]);
    assert_violations(vec![unknown.clone(), build_final_entries(&[1, 2, 3, 4], &[1, 2, 3, 4])], &[]);
    assert_violations(vec![unknown, build_final_entries(&[1, 2, 3, 4], &[1, 2, 3])], &[Atomicity]);
}

#[test]
fn transaction_without_commit_must_not_appear() {
    assert_violations(vec![build_final_entries(&[1, 2, 3, 4], &[1, 2, 3, 4])], &[Atomicity]);
}

#[test]
fn two_acknowledgements_of_one_value_show_two_writers() {
    assert_violations(vec![Event::Commit(Commit { id: 9, ..build_commit(3) })], &[Durability, OneWriter]);
}

#[test]
fn read_sees_commits_acknowledged_before_it() {
    for path in
        [ConnectionPath::Gateway, ConnectionPath::Replica, ConnectionPath::Direct { node: "host".to_owned(), pid: 1 }]
    {
        assert_violations(vec![build_read(path.clone(), 205, 1), build_read(path.clone(), 205, 2)], &[]);
        assert_violations(vec![build_read(path, 211, 1)], &[FreshReads]);
    }
}

#[test]
fn read_shows_only_whole_and_durable_transactions() {
    let mut counters = build_counters(2);
    counters[1] = build_counters(1)[1];
    let partial_read = Read { path: ConnectionPath::Gateway, interval: build_interval(205), counters };
    assert_violations(vec![Event::Read(partial_read)], &[Atomicity]);
    assert_violations(vec![build_read(ConnectionPath::Gateway, 405, 4)], &[Durability]);
}

#[test]
fn branch_at_a_time_lies_between_the_acknowledged_and_the_sent_commits() {
    for (time, last_id) in [(205, 1), (205, 2), (211, 2), (299, 2)] {
        assert_violations(build_branch("b", Target::Time(time), last_id), &[]);
    }
    for (time, last_id) in [(211, 1), (299, 3)] {
        assert_violations(build_branch("b", Target::Time(time), last_id), &[ExactBranches]);
        assert_eq!(list_violations(build_branch("b", Target::Time(time), last_id), 5), []);
    }
}

#[test]
fn head_and_xid_targets_ignore_clock_skew() {
    assert_violations(build_branch("b", Target::Head, 3), &[]);
    assert_eq!(list_violations(build_branch("b", Target::Head, 2), 400), [ExactBranches]);
    assert_violations(build_branch("b", Target::BeforeCommit(build_commit(3)), 2), &[]);
    for last_id in [1, 3] {
        assert_eq!(
            list_violations(build_branch("b", Target::BeforeCommit(build_commit(3)), last_id), 150),
            [ExactBranches]
        );
    }
}

#[test]
fn branches_are_repeatable_and_monotonic_despite_clock_skew() {
    let build_pair = |second_time, last_ids: [TransactionId; 2]| {
        [build_branch("a", Target::Time(205), last_ids[0]), build_branch("b", Target::Time(second_time), last_ids[1])]
            .concat()
    };
    assert_violations(build_pair(206, [1, 2]), &[]);
    assert_eq!(list_violations(build_pair(205, [1, 2]), 200), [ExactBranches]);
    assert_eq!(list_violations(build_pair(206, [2, 1]), 200), [ExactBranches]);
}

#[test]
fn branch_keeps_its_content() {
    let add_snapshot = |snapshot| [build_branch("b", Target::Time(205), 2), vec![Event::Snapshot(snapshot)]].concat();
    assert_violations(add_snapshot(build_snapshot("b", 2)), &[]);
    assert_violations(add_snapshot(build_snapshot("b", 1)), &[ExactBranches]);
    let entry_digests = build_snapshot("b", 1).entry_digests;
    assert_violations(add_snapshot(Snapshot { entry_digests, ..build_snapshot("b", 2) }), &[Atomicity]);
}

#[test]
fn nested_branch_ends_at_its_parents_fork_point() {
    let build_nested = |time, last_id| {
        let request = build_request("child", "b", Target::Time(time), 600, Outcome::Succeeded);
        [build_branch("b", Target::Time(250), 2), vec![request, Event::Snapshot(build_snapshot("child", last_id))]]
            .concat()
    };
    assert_violations(build_nested(150, 1), &[]);
    assert_violations(build_nested(400, 2), &[]);
    assert_violations(build_nested(400, 3), &[ExactBranches]);
}

#[test]
fn write_on_a_branch_reaches_only_the_branch_and_its_descendants() {
    let build_marked =
        |branch| Event::Snapshot(Snapshot { markers: vec!["b".to_owned()], ..build_snapshot(branch, 3) });
    let setup = vec![
        build_request("b", MAIN_BRANCH, Target::Time(400), 500, Outcome::Succeeded),
        Event::Marker { branch: "b".to_owned(), time: 600 },
        build_request("child", "b", Target::Head, 700, Outcome::Succeeded),
    ];
    let add_event = |event| [setup.clone(), vec![event]].concat();
    assert_violations(add_event(build_marked("b")), &[]);
    assert_violations(add_event(build_marked("child")), &[]);
    assert_violations(add_event(build_marked(MAIN_BRANCH)), &[ExactBranches]);
    assert_violations(add_event(Event::Snapshot(build_snapshot("b", 3))), &[Durability]);
    assert_violations(add_event(Event::Snapshot(build_snapshot("child", 3))), &[ExactBranches]);
}

#[test]
fn retention_decides_between_success_and_refusal() {
    use Outcome::{Refused, Succeeded};
    // The request lasts from 2000 to 2010.
    for (time, valid_outcomes) in [
        (999, &[Refused][..]),
        (1005, &[Refused, Succeeded]),
        (1010, &[Succeeded]),
        (2000, &[Succeeded]),
        (2005, &[Refused, Succeeded]),
        (2011, &[Refused]),
    ] {
        for outcome in [Refused, Succeeded] {
            let expected: &[Guarantee] = if valid_outcomes.contains(&outcome) { &[] } else { &[Retention] };
            assert_violations(vec![build_request("b", MAIN_BRANCH, Target::Time(time), 2000, outcome)], expected);
        }
    }
}

#[test]
fn endpoint_read_runs_on_the_routed_branch() {
    let build_routed = |outcome, read_start, last_id| {
        let read = build_read(ConnectionPath::ReadsEndpoint, read_start, last_id);
        [build_branch("b", Target::Time(150), 1), vec![build_route_change("b", 500, outcome), read]].concat()
    };
    for (outcome, read_start, valid_last_ids) in [
        (Outcome::Succeeded, 400, &[3][..]),
        (Outcome::Succeeded, 505, &[1, 3]),
        (Outcome::Succeeded, 600, &[1]),
        (Outcome::Unknown, 600, &[1, 3]),
        (Outcome::Refused, 600, &[3]),
    ] {
        for last_id in 1..=3 {
            let expected: &[Guarantee] = if valid_last_ids.contains(&last_id) { &[] } else { &[Routes] };
            assert_violations(build_routed(outcome, read_start, last_id), expected);
        }
    }
}

#[test]
fn hangs_corruption_and_an_incomplete_history_are_violations() {
    assert_violations(vec![Event::Hang { operation: "swap".to_owned(), time: 0 }], &[Recovery]);
    let build_failure =
        |code| Event::Failure { operation: "read".to_owned(), error: ClientError::new(code, ""), time: 0 };
    assert_violations(vec![build_failure("57P01")], &[]);
    assert_violations(vec![build_failure("XX001")], &[Durability]);
    assert_eq!(check_history(&[], Duration::ZERO).violations[0].guarantee, Recovery);
}

#[test]
fn lsn_target_precedes_its_transaction() {
    for (last_id, expected) in [(1, &[ExactBranches][..]), (2, &[]), (3, &[ExactBranches])] {
        assert_violations(build_branch("b", Target::LsnOfUpdate(build_commit(3)), last_id), expected);
    }
}

#[test]
fn commit_lsn_includes_its_transaction_and_the_byte_before_does_not() {
    for (is_included, valid_last_id) in [(true, 2), (false, 1)] {
        for last_id in 0..=3 {
            let target = Target::LsnOfCommit { commit: build_commit(2), lsn: 0, is_included };
            let expected: &[Guarantee] = if last_id == valid_last_id { &[] } else { &[ExactBranches] };
            assert_violations(build_branch("b", target, last_id), expected);
        }
    }
}

#[test]
fn commit_time_decides_a_commit_in_flight() {
    let build_timed = |commit_time, last_id| {
        let event = Event::CommitTime { commit: build_commit(2), time: commit_time };
        [vec![event], build_branch("b", Target::Time(205), last_id)].concat()
    };
    assert_violations(build_timed(205, 2), &[]);
    assert_violations(build_timed(206, 1), &[]);
    for (commit_time, last_id) in [(205, 1), (206, 2), (199, 2), (211, 1)] {
        assert_violations(build_timed(commit_time, last_id), &[ExactBranches]);
    }
}

#[test]
fn slots_must_match_the_counters() {
    let snapshot = Snapshot { wrong_slot_count: 1, ..build_snapshot(MAIN_BRANCH, 3) };
    assert_violations(vec![Event::Snapshot(snapshot)], &[Atomicity]);
}

#[test]
fn no_commit_is_acknowledged_without_a_quorum_of_fsyncs() {
    assert_violations(vec![Event::QuorumOutage(Interval { start: 205, end: 305 })], &[]);
    assert_violations(vec![Event::QuorumOutage(Interval { start: 195, end: 305 })], &[Durability]);
}

#[test]
fn session_keeps_its_state() {
    let expected = SessionState { custom_setting: 1, work_mem: 64, prepared_value: 2, has_role: true, has_lock: true };
    let build_check = |actual| Event::SessionCheck(SessionCheck { expected, actual, has_moved: true, time: 0 });
    assert_violations(vec![build_check(expected)], &[]);
    assert_violations(vec![build_check(SessionState { has_lock: false, ..expected })], &[Sessions]);
}

fn build_append(path: AppendPath, start: Micros, outcome: Outcome) -> Event {
    Event::Append(Append { id: 7, path, interval: build_interval(start), outcome })
}

fn build_appended_rows(branch: &str, start: Micros, ids: &[TransactionId]) -> Event {
    Event::AppendedRows(AppendedRows { branch: branch.to_owned(), interval: build_interval(start), ids: ids.to_vec() })
}

#[test]
fn append_is_saved_at_most_once() {
    for (path, outcome, ids, expected) in [
        (AppendPath::Main, Outcome::Succeeded, &[7][..], &[][..]),
        (AppendPath::Main, Outcome::Succeeded, &[], &[Durability]),
        (AppendPath::Main, Outcome::Unknown, &[], &[]),
        (AppendPath::Main, Outcome::Unknown, &[7], &[]),
        (AppendPath::Main, Outcome::Unknown, &[7, 7], &[AtMostOnce]),
        (AppendPath::Main, Outcome::Refused, &[7], &[Atomicity]),
        (AppendPath::ReadsEndpoint, Outcome::Succeeded, &[], &[Routes]),
    ] {
        assert_violations(vec![build_append(path, 100, outcome), build_appended_rows(MAIN_BRANCH, 900, ids)], expected);
    }
}

#[test]
fn moving_writes_fences_the_previous_branch() {
    // The move from a to b returns at 510.
    let build_moved = |first_outcome, append_start, first_ids: &[TransactionId]| {
        let build_move = |branch: &str, start, outcome| {
            Event::WriterMove(RouteChange { branch: branch.to_owned(), interval: build_interval(start), outcome })
        };
        vec![
            build_move("a", 100, first_outcome),
            build_move("b", 500, Outcome::Succeeded),
            build_append(AppendPath::MovingEndpoint, append_start, Outcome::Succeeded),
            build_appended_rows("a", 600, first_ids),
            build_appended_rows("a", 700, &[7]),
        ]
    };
    assert_violations(build_moved(Outcome::Succeeded, 505, &[7]), &[]);
    assert_violations(build_moved(Outcome::Succeeded, 505, &[]), &[Routes]);
    assert_violations(build_moved(Outcome::Succeeded, 511, &[7]), &[Routes]);
    assert_violations(build_moved(Outcome::Unknown, 511, &[]), &[]);
}

#[test]
fn branch_that_writes_has_left_refuses_appends() {
    assert_violations(vec![build_append(AppendPath::PreviousBranch, 100, Outcome::Refused)], &[]);
    assert_violations(vec![build_append(AppendPath::PreviousBranch, 100, Outcome::Succeeded)], &[Routes]);
}

#[test]
fn sequence_never_returns_to_a_committed_value() {
    let build_value = |database, (start, value, is_committed)| {
        Event::SequenceValue(SequenceValue { database, value, interval: build_interval(start), is_committed })
    };
    for (first, second, expected) in [
        ((100, 5, true), (200, 40, true), &[][..]),
        ((100, 5, true), (200, 4, true), &[Sequences]),
        ((100, 5, true), (200, 5, false), &[Sequences]),
        ((100, 5, false), (200, 5, true), &[]),
        ((100, 5, true), (105, 4, true), &[]),
        ((100, 5, true), (105, 5, true), &[Sequences]),
    ] {
        for database in [Database::Main, Database::Moving] {
            assert_violations(vec![build_value(database, first), build_value(database, second)], expected);
        }
        assert_violations(vec![build_value(Database::Main, first), build_value(Database::Moving, second)], &[]);
    }
}

#[test]
fn slot_may_repeat_changes_but_not_skip_or_invent_them() {
    for (ids, expected) in [
        (&[1, 2, 3][..], &[][..]),
        (&[1, 2, 1, 2, 3], &[]),
        (&[1, 3], &[ReplicationSlots]),
        (&[1, 3, 2], &[ReplicationSlots]),
        (&[1, 2], &[ReplicationSlots]),
        (&[], &[ReplicationSlots]),
        (&[1, 2, 3, 4], &[ReplicationSlots]),
    ] {
        let entries = ids.iter().flat_map(|&id| [0, 1].map(|index| (index, id as usize, id))).collect();
        let changes = Event::DecodedEntries { slot: "polled".to_owned(), entries, time: 0 };
        assert_violations(vec![changes, Event::SlotDrained { slot: "polled".to_owned() }], expected);
    }
}

#[test]
fn repeatable_read_keeps_its_snapshot_in_all_tables() {
    let first_read =
        Read { path: ConnectionPath::ReadsEndpoint, interval: build_interval(250), counters: build_counters(2) };
    let later_digests = build_snapshot("", 3).entry_digests;
    for (snapshot, expected) in [
        (build_snapshot("", 2), &[][..]),
        (build_snapshot("", 3), &[RepeatableReads]),
        (Snapshot { entry_digests: later_digests, ..build_snapshot("", 2) }, &[RepeatableReads]),
        (Snapshot { wrong_slot_count: 1, ..build_snapshot("", 2) }, &[RepeatableReads]),
    ] {
        assert_violations(vec![Event::RepeatableRead { first_read: first_read.clone(), snapshot }], expected);
    }
}

#[test]
fn open_transaction_stays_on_its_branch_and_sees_new_commits() {
    // The transaction begins on `main` at 150, and reads at 600, after `reads` has moved.
    for (last_id, expected) in [(3, &[][..]), (2, &[Routes]), (1, &[Routes])] {
        let read = build_read(ConnectionPath::OpenTransaction(build_interval(150)), 600, last_id);
        let change = build_route_change("b", 500, Outcome::Succeeded);
        assert_violations([build_branch("b", Target::Time(150), 1), vec![change, read]].concat(), expected);
    }
}

#[test]
fn corrupt_local_wal_fails_only_consumers_on_its_server() {
    let snapshot_message = "checksum mismatch for snapbuild state file";
    let wal_message = "could not find record for logical decoding: invalid record length";
    let directory = "pg_logical".to_owned();
    let corruption = Event::CorruptWal(WalCorruption { server_pid: 7, directory, interval: build_interval(100) });
    for (code, message, server_pid, start, expected) in [
        ("XX001", snapshot_message, Some(7), 95, &[][..]),
        ("XX001", snapshot_message, Some(7), 89, &[Durability]),
        ("XX001", snapshot_message, Some(7), 111, &[Durability]),
        ("XX001", snapshot_message, Some(8), 95, &[Durability]),
        ("XX001", snapshot_message, None, 95, &[Durability]),
        ("XX001", "invalid page in block 1", Some(7), 95, &[Durability]),
        ("XX002", snapshot_message, Some(7), 95, &[Durability]),
        ("XX000", wal_message, Some(7), 95, &[Durability]),
        ("26000", "", Some(7), 95, &[Sessions]),
        ("57P01", "", Some(8), 200, &[]),
        ("pg_recvlogical", snapshot_message, None, 95, &[]),
        ("pg_recvlogical", snapshot_message, None, 111, &[Durability]),
        ("pg_recvlogical", wal_message, None, 95, &[Durability]),
    ] {
        let error = ClientError::new(code, message);
        let failure = ConsumerFailure { slot: "polled".to_owned(), server_pid, interval: build_interval(start), error };
        assert_violations(vec![Event::ConsumerFailure(failure), corruption.clone()], expected);
    }
    let error = ClientError::new("XX001", snapshot_message);
    assert_violations(
        vec![Event::Failure { operation: "read".to_owned(), error, time: 105 }, corruption],
        &[Durability],
    );
}

/// Update 11 of the only hot row is acknowledged at 110. The outcomes of 12 and 13 are unknown.
fn build_hot_row_history(saved_ids: &[TransactionId]) -> Vec<Event> {
    let build_update = |id| HotUpdate { id, row_index: 0, interval: build_interval(100), is_acknowledged: id == 11 };
    let counter = Counter { value: saved_ids.len(), last_transaction: saved_ids.last().copied().unwrap_or(0) };
    let final_rows = Event::FinalHotRows(vec![HotRow { counter, entries: saved_ids.to_vec() }]);
    (11..=13).map(build_update).map(Event::HotUpdate).chain([final_rows]).collect()
}

#[test]
fn hot_row_has_each_acknowledged_update_once_and_no_rolled_back_update() {
    for (saved_ids, expected) in [
        (&[11][..], &[][..]),
        (&[13, 11, 12], &[]),
        (&[12], &[Durability]),
        (&[11, 11], &[AtMostOnce]),
        (&[11, 14], &[Atomicity]),
    ] {
        assert_violations(build_hot_row_history(saved_ids), expected);
    }
    let mut events = build_hot_row_history(&[11]);
    events.pop();
    assert_violations(events.clone(), &[Recovery]);
    events.push(Event::FinalHotRows(vec![HotRow { counter: Counter::default(), entries: vec![11] }]));
    assert_violations(events, &[Atomicity]);
}

#[test]
fn output_reveals_only_commits_that_survive() {
    for (kind, start, ids, committed_count, expected) in [
        (OutputKind::ReturningBeforeRollback, 200, &[12][..], 1, &[][..]),
        (OutputKind::ReturningBeforeRollback, 200, &[13], 1, &[Durability]),
        (OutputKind::UniqueViolation, 200, &[12, 13], 1, &[]),
        (OutputKind::RowCount, 200, &[12, 13], 2, &[Durability]),
        (OutputKind::Read, 200, &[13], 1, &[Durability]),
        (OutputKind::Read, 200, &[11], 1, &[]),
        (OutputKind::Read, 110, &[0], 1, &[]),
        (OutputKind::Read, 111, &[0], 1, &[FreshReads]),
    ] {
        let output = HotOutput { kind, interval: build_interval(start), ids: ids.to_vec(), committed_count };
        assert_violations([build_hot_row_history(&[11, 12]), vec![Event::HotOutput(output)]].concat(), expected);
    }
}

#[test]
fn definite_error_is_not_followed_by_a_commit() {
    let rejection = Event::Rejection { id: 12, error: ClientError::new("57P01", "the server was replaced") };
    for (saved_ids, expected) in [(&[11][..], &[][..]), (&[11, 12], &[AtMostOnce])] {
        assert_violations([build_hot_row_history(saved_ids), vec![rejection.clone()]].concat(), expected);
    }
}

#[test]
fn panic_of_a_node_is_a_violation() {
    let crash = Event::NodeCrash { node: "gateway-1".to_owned(), line: "panicked at peer.rs".to_owned() };
    assert_violations([build_hot_row_history(&[11]), vec![crash]].concat(), &[Recovery]);
}
