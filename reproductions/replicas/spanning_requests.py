"""Requests that span a route change or the crash of a replica."""

import ctypes
import os
import time

from reproductions.endpoints.replicas import IS_REPLICA, start_database
from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    format_text,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.healing.links import ReplicatedDatabase
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.extensions import compile_library
from reproductions.support.sessions import Database
from reproductions.support.stock import STOCK_PASSWORD, StockServer, create_shared_directory

PTRACE_SEIZE = 0x4206
IS_SLEEPING = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


def read_last_result(connection, statements):
    """Send the statements as one query string, and return the rows of the last, or a QueryFailure."""
    with connection.lock:
        result = connection.pgconn.exec_(statements.encode())
    if result.error_message:
        return QueryFailure(None, format_text(result.error_message.decode()))
    return [(int(result.get_value(index, 0)),) for index in range(result.ntuples)]


def start_remote_server(context):
    server = StockServer(context).create_data_directory()
    server.start_server()
    run_query(server.uri, "CREATE TABLE payments (id int)")
    return server


@define_case(timeout_seconds=120)
def check_later_transaction_of_a_request_on_a_replica_is_fresh(context):
    """Trigger: the endpoint has a replica. Control: the primary serves it."""
    database, uri = start_database(context, 1 if context.should_inject_fault else 0)
    reader, writer = context.open_connection(uri), context.open_connection(database.writes_uri)
    acknowledgement_times = {}
    statements = """DO $$ DECLARE start_time timestamptz; current_value int; BEGIN FOR i IN 1..300 LOOP
        COMMIT; start_time := clock_timestamp(); SELECT value INTO current_value FROM counter;
        RAISE NOTICE '% %', extract(epoch FROM start_time), current_value; PERFORM pg_sleep(0.005); END LOOP; END $$"""
    reads = []
    reader.add_notice_handler(lambda notice: reads.append(tuple(map(float, notice.message_primary.split()))))
    request = start_thread(run_statement, reader, statements)
    while not request.done():
        [(value,)] = run_statement(writer, "UPDATE counter SET value = value + 1 RETURNING value")
        acknowledgement_times[value] = time.time()
    request.result()
    stale_reads = [
        (int(value), round((start_time - acknowledgement_times[value + 1]) * 1000, 1))
        for start_time, value in reads
        if acknowledgement_times.get(value + 1, start_time) < start_time
    ]
    detail = f"{len(stale_reads)} of {len(reads)} transactions missed an acknowledged commit"
    assert_equal(f"{detail}; their values, and the commit's age in ms", stale_reads[:5], [])


@define_case(timeout_seconds=120)
def check_request_on_a_replica_starts_no_transaction_on_the_previous_branch(context):
    """Trigger: the replica's host cannot reach the primary's host during `endpoint set`. Control: it can."""
    database = ReplicatedDatabase(context)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/correct")
    run_query(cluster.get_uri("shop/correct"), "SELECT 1")
    run_query(cluster.get_uri("shop/main"), "UPDATE counter SET value = -1")
    statements = "BEGIN; SELECT pg_sleep(10); COMMIT; BEGIN; SELECT value FROM counter"
    request = start_thread(read_last_result, context.open_connection(database.uri), statements)
    require_condition(wait_until(lambda: run_query(database.uri, IS_SLEEPING), 5), "the request is not running")
    if context.should_inject_fault:
        database.cut_replica_host_from(database.primary_host)
    cluster.require_command("endpoint", "set", "shop", "reports", "--branch", "correct")
    require_condition(not request.done(), "the request ended before the move returned")
    result = request.result(60)
    assert_true(
        isinstance(result, QueryFailure) or result == [(0,)],
        f"a transaction that began after `endpoint set` returned: actual={result} expected=[(0,)] or an error",
    )
    return f"{result=}"


@define_case(timeout_seconds=120)
def check_request_with_external_effect_is_not_repeated_after_endpoint_move(context):
    """Trigger: the endpoint has a replica, and moves between a request's transactions. Control: it has no replica."""
    database, uri = start_database(context, 1 if context.should_inject_fault else 0)
    cluster, remote = database.cluster, start_remote_server(context)
    run_query(database.writes_uri, "CREATE EXTENSION dblink")
    cluster.require_command("branch", "create", "shop/next")
    run_query(cluster.get_uri("shop/next"), "SELECT 1")
    statements = f"""BEGIN; SELECT dblink_exec('{remote.uri}', 'INSERT INTO payments VALUES (1)'), pg_sleep(6); COMMIT;
        SELECT value FROM counter"""
    request = start_thread(read_last_result, context.open_connection(uri), statements)
    require_condition(wait_until(lambda: run_query(remote.uri, "TABLE payments"), 5), "no remote row")
    cluster.require_command("endpoint", "set", "shop", "reports", "--branch", "next")
    require_condition(not request.done(), "the request ended before the move returned")
    result = request.result(60)
    assert_equal(f"remote rows after one request with {result=}", run_query(remote.uri, "TABLE payments"), [(1,)])
    return f"{result=}"


@define_case(timeout_seconds=120)
def check_request_with_external_effect_is_not_repeated_after_replica_crash(context):
    """Trigger: the request's replica crashes after `dblink_exec` has committed. Control: the primary serves it and crashes."""
    database, uri = start_database(context, 2 if context.should_inject_fault else 0)
    cluster, remote = database.cluster, start_remote_server(context)
    run_query(database.writes_uri, "CREATE EXTENSION dblink")
    statement = f"SELECT dblink_exec('{remote.uri}', 'INSERT INTO payments VALUES (1)'), pg_sleep(4)"
    connection = context.open_connection(uri)
    [(pid,)] = run_statement(connection, "SELECT pg_backend_pid()")
    (backend,) = [item for item in cluster.list_processes(*cluster.list_nodes("compute-agent")) if item.pid == pid]
    request = start_thread(try_statement, connection, statement)
    require_condition(wait_until(lambda: run_query(remote.uri, "TABLE payments"), 3), f"no remote row; {request}")
    kill_processes([backend.parent(), *backend.parent().children()])
    result = request.result(60)
    assert_equal(f"remote rows after one request with {result=}", run_query(remote.uri, "TABLE payments"), [(1,)])


def assert_one_effect_after_crash(context, database, uri, expression, count_effects, settings="SELECT"):
    """Kill the server of a request once its expression has had an effect."""
    cluster, connection = database.cluster, context.open_connection(uri)
    run_statement(connection, settings)
    [(pid,)] = run_statement(connection, "SELECT pg_backend_pid()")
    (backend,) = [item for item in cluster.list_processes(*cluster.list_nodes("compute-agent")) if item.pid == pid]
    request = start_thread(try_statement, connection, f"SELECT {expression}, pg_sleep(5)")
    require_condition(wait_until(count_effects, 30), f"no effect; {request}")
    kill_processes([backend.parent(), *backend.parent().children()])
    result = request.result(60)
    assert_equal(f"effects of one request with {result=}", count_effects(), 1)


def assert_one_line_after_crash(context, c_statement):
    """c_statement appends a line to the file PATH."""
    database, uri = start_database(context, 2 if context.should_inject_fault else 0)
    path = create_shared_directory(context) / "lines"
    source = f"""#include "postgres.h"\n#include "fmgr.h"\n#include <fcntl.h>\n#include <unistd.h>\n#define PATH "{path}"
        PG_MODULE_MAGIC; PG_FUNCTION_INFO_V1(append_line);
        Datum append_line(PG_FUNCTION_ARGS) {{ {c_statement}; PG_RETURN_INT32(0); }}"""
    library = compile_library(context, source)
    run_query(
        database.writes_uri,
        f"CREATE FUNCTION append_line() RETURNS int LANGUAGE c AS '{library}'",
    )

    def count_lines():
        return len(path.read_text().splitlines()) if path.exists() else 0

    assert_one_effect_after_crash(context, database, uri, "append_line()", count_lines)


@define_case(timeout_seconds=120)
def check_request_that_wrote_a_file_is_not_repeated_after_replica_crash(context):
    """Trigger: the request's replica crashes after a function has written. Control: the primary serves it and crashes."""
    assert_one_line_after_crash(context, 'write(open(PATH, O_WRONLY | O_APPEND | O_CREAT, 0644), "1\\n", 2)')


@define_case(timeout_seconds=120)
def check_request_that_ran_a_program_is_not_repeated_after_replica_crash(context):
    """Trigger: the request's replica crashes after a function's program. Control: the primary serves it and crashes."""
    assert_one_line_after_crash(context, 'system("echo 1 >> " PATH)')


@define_case(timeout_seconds=120)
def check_request_whose_worker_connected_is_not_repeated_after_replica_crash(context):
    """Trigger: the replica crashes after a parallel worker's `dblink_exec`. Control: the primary serves it and crashes."""
    database, uri = start_database(context, 2 if context.should_inject_fault else 0)
    remote = start_remote_server(context)
    run_query(database.writes_uri, "CREATE EXTENSION dblink", "ALTER FUNCTION dblink_exec(text, text) PARALLEL SAFE")
    expression = f"dblink_exec('{remote.uri}', 'INSERT INTO payments VALUES (1)')"

    def count_rows():
        return len(run_query(remote.uri, "TABLE payments"))

    assert_one_effect_after_crash(context, database, uri, expression, count_rows, "SET debug_parallel_query = on")


def kill_with_delayed_notification(process, delay_seconds):
    """The parent gets SIGCHLD only once the tracer has waited for the process, as if it had no core meanwhile."""
    libc = ctypes.CDLL(None, use_errno=True)
    require_condition(libc.ptrace(PTRACE_SEIZE, process.pid, 0, 0) == 0, f"ptrace: errno={ctypes.get_errno()}")
    process.kill()
    time.sleep(delay_seconds)
    os.waitpid(process.pid, 0)


@define_case(timeout_seconds=120)
def check_request_whose_backend_is_killed_is_repeated_on_the_other_replica(context):
    """Trigger: only the request's backend is killed, and its postmaster notices that 1 s later. Control: both are killed."""
    database, uri = start_database(context, 2)
    cluster, connection = database.cluster, context.open_connection(uri)
    [(pid,)] = run_statement(connection, "SELECT pg_backend_pid()")
    (backend,) = [item for item in cluster.list_processes(*cluster.list_nodes("compute-agent")) if item.pid == pid]
    request = start_thread(try_statement, connection, f"SELECT {IS_REPLICA} FROM pg_sleep(3)")
    time.sleep(0.5)
    if context.should_inject_fault:
        kill_with_delayed_notification(backend, 1)
    else:
        kill_processes([backend.parent(), backend])
    assert_equal("the request's result beside a healthy replica", request.result(60), [(True,)])


@define_case(timeout_seconds=120)
def check_running_statement_commits_no_foreign_row_after_its_branch_is_isolated(context):
    """Trigger: `reads` leaves a branch during an insertion into a foreign table there. Control: it leaves before."""
    database, remote = Database(context, cluster_flags=CLUSTER_FLAGS), start_remote_server(context)
    cluster = database.cluster
    run_query(
        database.writes_uri,
        "CREATE EXTENSION postgres_fdw",
        f"CREATE SERVER ledger FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{remote.port}')",
        f"CREATE USER MAPPING FOR PUBLIC SERVER ledger OPTIONS (user 'postgres', password '{STOCK_PASSWORD}')",
        "CREATE FOREIGN TABLE payments (id int) SERVER ledger",
    )
    cluster.require_command("restore", "shop", "--name", "restored", "--at", "now", "--route", "reads")
    uri = cluster.get_uri("shop/restored")
    statement = "INSERT INTO payments SELECT id FROM generate_series(1, 5) id WHERE id = 1 OR pg_sleep(2)::text = ''"
    if context.should_inject_fault:
        request = start_thread(try_query, uri, statement)
        require_condition(wait_until(lambda: run_query(uri, IS_SLEEPING), 5), "the request is not running")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
    require_equal("remote rows at the end of the move", run_query(remote.uri, "TABLE payments"), [])
    result = request.result() if context.should_inject_fault else try_query(uri, statement)
    assert_equal(f"remote rows, with {result=}", run_query(remote.uri, "TABLE payments"), [])
