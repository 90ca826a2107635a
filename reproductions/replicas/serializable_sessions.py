"""Sessions that stay on the primary because their default isolation level is SERIALIZABLE."""

import time

from reproductions.endpoints.replicas import CREATE_COUNTER, IS_REPLICA, list_replicas
from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.replicas.answers import start_database
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import get_process_title

READ = "SELECT value FROM counter"
MAX_FALLBACK_CONNECTIONS = 8


def wait_for_replica(uri):
    is_replica = wait_until(lambda: try_query(uri, f"SELECT {IS_REPLICA}") == [(True,)], 60)
    require_condition(is_replica, "no session reached a replica in 60 s")


def open_sessions_before_replica(context, session_count):
    """Return the database, its endpoint's URI and the sessions. Those of the control are REPEATABLE READ."""
    database, uri = start_database(context, 0, CREATE_COUNTER)
    level = "SERIALIZABLE" if context.should_inject_fault else "REPEATABLE READ"
    sessions = [context.open_connection(uri) for _ in range(session_count)]
    for session in sessions:
        run_statement(session, f"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {level}")
    database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas", 1)
    wait_for_replica(uri)
    for session in sessions:
        run_statement(session, READ)
    return database, uri, sessions


@define_case(timeout_seconds=180)
def check_idle_serializable_session_survives_endpoint_move(context):
    """The endpoint moves to another branch and back. Trigger: the session is serializable."""
    database, uri, (session,) = open_sessions_before_replica(context, 1)
    database.cluster.require_command("branch", "create", "shop/restored")
    database.cluster.require_command("endpoint", "set", "shop", "reports", "--branch", "shop/restored")
    wait_for_replica(uri)
    run_statement(session, READ)
    database.cluster.require_command("endpoint", "set", "shop", "reports", "--branch", "shop")
    wait_for_replica(uri)
    assert_equal("results after the move", [try_statement(session, READ) for _ in range(2)], [[(0,)]] * 2)


@define_case(timeout_seconds=180)
def check_idle_serializable_sessions_leave_fallback_to_others(context):
    """The only replica lags, beside a pool of idle sessions. Trigger: those are serializable."""
    database, uri, _ = open_sessions_before_replica(context, MAX_FALLBACK_CONNECTIONS)
    processes = database.cluster.list_server_processes(list_replicas(database.cluster)[0])
    with pause_processes([process for process in processes if "startup" in get_process_title(process)]):
        run_query(database.writes_uri, "UPDATE counter SET value = 1")
        assert_equal("result during the lag", try_query(uri, READ, timeout_seconds=8), [(1,)])


@define_case(timeout_seconds=180)
def check_serializable_database_setting_keeps_sessions_on_the_primary(context):
    """An endpoint gets a replica. Trigger: database update --set makes serializable the default. Control: repeatable read."""
    database, uri = start_database(context, 0, CREATE_COUNTER)
    level = "serializable" if context.should_inject_fault else "repeatable read"
    query = "SELECT value, current_setting('transaction_isolation') FROM counter"
    # Its backend reads the setting only with its next request.
    idle_session = context.open_connection(uri)
    database.cluster.require_command("database", "update", "shop", "--set", f"default_transaction_isolation={level}")
    require_condition(wait_until(lambda: run_query(uri, query) == [(0, level)], 30), f"the default is not {level=}")
    later_session, movable_session = context.open_connection(uri), context.open_connection(uri)
    run_statement(movable_session, "SET default_transaction_isolation = 'read committed'")
    database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas", 1)
    has_moved = wait_until(lambda: run_statement(movable_session, f"SELECT {IS_REPLICA}")[0][0], 60)
    assert_true(has_moved, "movable_session stayed on the primary")
    for _ in range(10):
        time.sleep(0.2)
        results = [try_statement(session, query) for session in (idle_session, later_session)]
        assert_equal("results of idle_session and later_session", results, [[(0, level)]] * 2)
