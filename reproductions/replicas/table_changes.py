"""Snapshots on a replica that the primary's commands cannot wait for."""

import psutil

from reproductions.endpoints.replicas import IS_REPLICA
from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.replicas.answers import is_conflict, start_database
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import BEGIN_REPORT

CREATE_EVENTS = """
CREATE TABLE events (year int) PARTITION BY LIST (year);
CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2);
INSERT INTO events VALUES (1), (2)"""
ROW_COUNT = 20_000
# The copy of the last row waits for an advisory lock.
CREATE_ORDERS = f"""
CREATE TABLE orders (id int CHECK (id < {ROW_COUNT} OR pg_advisory_xact_lock_shared(1)::text = ''));
INSERT INTO orders SELECT generate_series(1, {ROW_COUNT})"""


@define_case(timeout_seconds=120)
def check_report_keeps_its_rows_after_concurrent_detachment(context):
    """A report has read one partition. Trigger: the other is detached concurrently. Control: a third is attached."""
    database, uri = start_database(context, 1, CREATE_EVENTS, "CREATE TABLE events_3 (year int)")
    report, query = context.open_connection(uri), "SELECT count(*) FROM events"
    run_statement(report, BEGIN_REPORT)
    require_equal("rows of one partition", run_statement(report, f"{query} WHERE year = 2 AND {IS_REPLICA}"), [(1,)])
    action = "DETACH PARTITION events_1 CONCURRENTLY"
    action = action if context.should_inject_fault else "ATTACH PARTITION events_3 FOR VALUES IN (3)"
    # A command that waits for the report, as it does on one server, is also correct.
    try_query(database.writes_uri, f"ALTER TABLE events {action}", timeout_seconds=10)
    result = try_statement(report, query)
    if not (context.should_inject_fault and is_conflict(result)):
        assert_equal("rows in the same snapshot", result, [(2,)])
    assert_equal("rows in a new snapshot", run_query(uri, BEGIN_REPORT, query), run_query(database.writes_uri, query))


@define_case(timeout_seconds=180)
def check_report_on_replica_sees_no_part_of_restored_table(context):
    """One copying session commits late. Trigger: reports begin before its commit. Control: they begin after the command."""
    database, uri = start_database(context, 1, CREATE_ORDERS)
    cluster, writer = database.cluster, context.open_connection(database.writes_uri)
    run_statement(writer, "BEGIN; DROP TABLE orders")
    [(xid,)] = run_statement(writer, "SELECT pg_current_xact_id()::text")
    run_statement(writer, "COMMIT; SELECT pg_advisory_lock(1)")
    arguments = ("table", "restore", "shop", "orders", "--before-xid", xid, "--jobs=4")
    command = start_thread(cluster.require_command, *arguments)
    # The session that has locked pg_constraint runs one more statement before the commits.
    list_writers = """SELECT pid, state FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND backend_type = 'client backend'
        ORDER BY state, pid IN (SELECT pid FROM pg_locks WHERE relation = 'pg_constraint'::regclass)"""

    def find_finished_writer():
        has_waiter = run_statement(writer, "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
        is_last_row = has_waiter and run_statement(writer, "SELECT count(*) FROM pg_stat_progress_copy") == [(1,)]
        rows = run_statement(writer, list_writers)
        return is_last_row and [state for _, state in rows[1:]] == ["idle in transaction"] * 3 and rows[1][0]

    pid = wait_until(find_finished_writer, 60)
    require_condition(pid, f"the copy does not wait for its last row: {command=}")
    reports = [context.open_connection(uri) for _ in range(2)]

    def begin_reports():
        for report in reports:
            run_statement(report, BEGIN_REPORT)
            require_equal("is_replica", run_statement(report, f"SELECT {IS_REPLICA}"), [(True,)])

    with pause_processes([psutil.Process(pid)] if context.should_inject_fault else []):
        run_statement(writer, "SELECT pg_advisory_unlock(1)")
        if context.should_inject_fault:
            has_committed = wait_until(lambda: len(run_statement(writer, list_writers)) == 1, 30)
            require_condition(has_committed, "the other sessions have not committed")
            begin_reports()
    command.result(90)
    if not context.should_inject_fault:
        begin_reports()
    result = try_statement(reports[0], "SELECT count(*) FROM orders")
    is_correct = result == [(ROW_COUNT,)] or (context.should_inject_fault and (is_conflict(result) or result == [(0,)]))
    assert_true(is_correct, f"rows in the report: actual={result} expected={ROW_COUNT}, 0 or a conflict")
    copy_result = try_statement(reports[1], "COPY orders TO '/dev/null'")
    assert_equal(f"whether COPY has a conflict, with {copy_result=}", is_conflict(copy_result), is_conflict(result))
