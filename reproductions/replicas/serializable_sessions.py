"""Sessions that stay on the primary because their default isolation level is SERIALIZABLE."""

import time

from psycopg.conninfo import make_conninfo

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
from reproductions.support.access import get_local_uri, start_local_gateway
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import Database, get_process_title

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


@define_case(timeout_seconds=180)
def check_serializable_sessions_of_local_gateway_survive_the_first_replica(context):
    """Trigger: the sessions use a local gateway, which cannot read their settings. Control: they use the cluster's gateway."""
    create_role = """CREATE ROLE auditor LOGIN PASSWORD 'auditor'; GRANT SELECT ON counter TO auditor;
        ALTER ROLE auditor SET default_transaction_isolation = serializable"""
    database = Database(context, CREATE_COUNTER, create_role, cluster_flags=(*CLUSTER_FLAGS, "--tls"))
    start_local_gateway(context, database.cluster)
    uri = get_local_uri(database.reads_uri) if context.should_inject_fault else database.reads_uri
    sessions = list(map(context.open_connection, (uri, make_conninfo(uri, user="auditor", password="auditor"))))
    run_statement(sessions[0], "SET default_transaction_isolation = serializable")
    database.cluster.require_command("endpoint", "update", "shop", "reads", "--replicas", 1)
    wait_for_replica(uri)
    time.sleep(2)
    assert_equal("results with SET and ALTER ROLE", [try_statement(found, READ) for found in sessions], [[(0,)]] * 2)
    run_statement(sessions[0], "DISCARD ALL")
    has_moved = wait_until(lambda: run_statement(sessions[0], f"SELECT {IS_REPLICA}")[0][0], 40)
    assert_true(has_moved, "the session stayed on the primary after DISCARD ALL")


@define_case(timeout_seconds=180)
def check_sessions_leave_the_primary_once_they_can_move(context):
    """Trigger: one session is serializable, and another holds a cursor, until after the first replica's start."""
    database, uri = start_database(context, 0, CREATE_COUNTER)
    statements = (
        "SET default_transaction_isolation = serializable",
        "DECLARE report CURSOR WITH HOLD FOR TABLE counter",
    )
    sessions = {statement: context.open_connection(uri) for statement in statements}
    for statement, session in sessions.items():
        run_statement(session, statement if context.should_inject_fault else READ)
    database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas", 1)
    wait_for_replica(uri)
    time.sleep(2)
    for statement, session in sessions.items():
        run_statement(session, "DISCARD ALL")
        has_moved = wait_until(lambda session=session: run_statement(session, f"SELECT {IS_REPLICA}")[0][0], 20)
        assert_true(has_moved, f"the session stayed on the primary after the end of {statement=}")
