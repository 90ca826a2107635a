"""pg_terminate_backend ends a connection also while the connection changes its server."""

import time

import psutil

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.access import CREATE_APPLICATION_ROLE, replace_login
from reproductions.support.databases import CLUSTER_FLAGS, COUNT_ORDERS, CREATE_PLAIN_ORDERS
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import BEGIN_REPORT, Database

APPLICATION_BACKENDS = "FROM pg_stat_activity WHERE usename = 'app'"
TERMINATE_APPLICATION = f"SELECT count(*) FILTER (WHERE pg_terminate_backend(pid)) {APPLICATION_BACKENDS}"
INSERT_ORDER = "INSERT INTO orders VALUES (1)"
IDLE_CONNECTION_COUNT = 40
ATTEMPT_COUNT = 10
REPORT_COUNT = 6
REPORT_SECONDS = 20


def create_database(context):
    statements = (CREATE_PLAIN_ORDERS, CREATE_APPLICATION_ROLE, "GRANT ALL ON orders TO app")
    return Database(context, *statements, cluster_flags=CLUSTER_FLAGS)


@define_case(timeout_seconds=90)
def check_terminated_report_ends_after_swap(context):
    """Trigger: a swap while a REPEATABLE READ READ ONLY transaction is open. Its role's backends are then terminated."""
    database = create_database(context)
    report = context.open_connection(replace_login(database.writes_uri, "app"))
    for statement in BEGIN_REPORT, COUNT_ORDERS:
        run_statement(report, statement)
    database.require_swap()
    time.sleep(4)
    require_equal("terminated backends", run_query(database.writes_uri, TERMINATE_APPLICATION), [(1,)])
    time.sleep(2)
    results = [try_statement(report, statement) for statement in (COUNT_ORDERS, "COMMIT", INSERT_ORDER)]
    assert_true(isinstance(results[0], QueryFailure), f"the terminated connection continued: {results=}")


def count_writers_after_revocation(context, database):
    """Revoke the role app while one of its transactions blocks a swap. Return how many of its connections still commit."""
    administrator, uri = context.open_connection(database.writes_uri), replace_login(database.writes_uri, "app")
    run_statement(administrator, "ALTER ROLE app LOGIN")
    connections = [context.open_connection(uri) for _ in range(IDLE_CONNECTION_COUNT)]
    blocker = context.open_connection(uri)
    run_statement(blocker, f"BEGIN; {INSERT_ORDER}")
    swap = start_thread(database.require_swap)
    time.sleep(3)
    run_statement(administrator, "ALTER ROLE app NOLOGIN")
    require_equal("terminated backends", run_statement(administrator, TERMINATE_APPLICATION), [(len(connections) + 1,)])
    swap.result()
    time.sleep(1)
    results = [try_statement(connection, INSERT_ORDER) for connection in connections]
    for connection in administrator, blocker, *connections:
        connection.close()
    return results.count("INSERT 0 1")


@define_case(timeout_seconds=180)
def check_revoked_role_commits_nothing_after_termination_that_unblocks_swap(context):
    """Trigger: NOLOGIN and pg_terminate_backend for all of a role's connections, one of which blocks a swap."""
    database = create_database(context)
    for attempt_index in range(ATTEMPT_COUNT):
        writer_count = count_writers_after_revocation(context, database)
        assert_equal(f"terminated connections that committed in {attempt_index=}", writer_count, 0)


@define_case(timeout_seconds=150)
def check_terminated_query_on_replica_does_not_run_again(context):
    """Trigger: an endpoint gets a second replica while queries run on its first, where they are then terminated."""
    database = create_database(context)
    database.cluster.require_command("endpoint", "create", "shop", "reports", "--replicas", 1)
    uri = database.cluster.get_uri("shop", endpoint="reports")
    administrator = context.open_connection(uri)
    # The open transaction keeps this connection on the first replica.
    run_statement(administrator, "BEGIN")
    reports = [context.open_connection(replace_login(uri, "app")) for _ in range(REPORT_COUNT)]
    futures = [start_thread(try_statement, report, f"SELECT 1 FROM pg_sleep({REPORT_SECONDS})") for report in reports]

    def are_reports_running():
        run_statement(administrator, "SELECT pg_stat_clear_snapshot()")
        query = f"SELECT count(*) {APPLICATION_BACKENDS} AND wait_event = 'PgSleep' AND pg_is_in_recovery()"
        return run_statement(administrator, query) == [(REPORT_COUNT,)]

    require_condition(wait_until(are_reports_running, 10), f"{REPORT_COUNT=} queries do not run on the replica")
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas", 2)
    time.sleep(2)
    require_condition(are_reports_running(), f"the queries ended before their termination; {REPORT_SECONDS=}")
    require_equal("terminated backends", run_statement(administrator, TERMINATE_APPLICATION), [(REPORT_COUNT,)])
    results = [future.result(REPORT_SECONDS * 2) for future in futures]
    assert_equal("terminated queries that returned their rows", results.count([(1,)]), 0)


@define_case(timeout_seconds=90)
def check_connection_does_not_move_before_its_backend_handles_termination(context):
    """Trigger: a terminated backend is paused until after a swap. Its neighbor must move."""
    database = create_database(context)
    connection, neighbor = (context.open_connection(database.writes_uri) for _ in range(2))
    [(pid,)] = run_statement(connection, "SELECT pg_backend_pid()")
    with pause_processes([psutil.Process(pid)] if context.should_inject_fault else []):
        require_equal("termination", run_statement(neighbor, f"SELECT pg_terminate_backend({pid})"), [(True,)])
        database.require_swap()
        result = try_statement(connection, INSERT_ORDER)
    assert_true(isinstance(result, QueryFailure), f"the terminated connection continued: {result=}")
    assert_equal("orders", try_statement(neighbor, COUNT_ORDERS), [(0,)])
