"""Snapshots that a request takes long after its arrival on a replica."""

import contextlib
import random
import time

from reproductions.endpoints.replicas import CREATE_COUNTER, list_replicas
from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.replicas.answers import start_database
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import BEGIN_REPORT, get_process_title
from reproductions.support.stock import create_shared_directory
from reproductions.support.wire import SYNC, encode_query, encode_statement, list_rows, open_wire_client

WAIT = "SELECT wait_for_file()"
READ = "SELECT value FROM counter"
CREATE_FUNCTIONS = f"""
CREATE FUNCTION wait_for_file() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
    WHILE (pg_stat_file('%s', true)).size IS NULL LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN 0; END $$;
CREATE FUNCTION read_in_sql(int) RETURNS int LANGUAGE sql AS '{READ}';
CREATE FUNCTION read_as_owner(int) RETURNS int SECURITY DEFINER LANGUAGE sql AS '{READ}';
CREATE FUNCTION read_later_in_sql() RETURNS int LANGUAGE sql AS '{WAIT}; {READ}';
CREATE FUNCTION read_stable() RETURNS int STABLE LANGUAGE sql AS '{READ}';
CREATE FUNCTION read_in_query(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({READ}); END';
CREATE FUNCTION read_in_expression(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN read_stable(); END';
CREATE FUNCTION read_dynamically(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE '{READ}' INTO $1; RETURN $1; END $$;
CREATE FUNCTION read_in_loop(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN FOR $1 IN {READ} LOOP END LOOP; RETURN $1; END'"""
FUNCTION_NAMES = (
    "read_in_sql",
    "read_as_owner",
    "read_in_query",
    "read_in_expression",
    "read_dynamically",
    "read_in_loop",
)
# A tuple is a pipeline.
REQUESTS = (
    f"{WAIT}; {READ}",
    f"{WAIT}; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}; -- a comment",
    (WAIT, READ),
    "SELECT read_later_in_sql()",
    *(f"SELECT {name}(wait_for_file())" for name in FUNCTION_NAMES),
)


def read_last_value(connection, request):
    if isinstance(request, str):
        with connection.lock:
            return int(connection.pgconn.exec_(request.encode()).get_value(0, 0))
    with connection.pipeline():
        cursors = [connection.execute(statement) for statement in request]
    return cursors[-1].fetchone()[0]


@contextlib.contextmanager
def commit_during_requests(context, database, uri, request_count, condition="wait_event = 'PgSleep'"):
    """Commit once request_count backends meet condition. With the fault, the replica does not replay that inside the block."""
    count_waiting = f"SELECT count(*) FROM pg_stat_activity WHERE {condition}"
    is_waiting = wait_until(lambda: run_query(uri, count_waiting) == [(request_count,)], 30)
    require_condition(is_waiting, f"fewer than {request_count=} requests are waiting")
    processes = database.cluster.list_server_processes(list_replicas(database.cluster)[0])
    startup_processes = [process for process in processes if "startup" in get_process_title(process)]
    writer = context.open_connection(database.writes_uri)
    with pause_processes(startup_processes if context.should_inject_fault else []):
        run_statement(writer, "UPDATE counter SET value = 1")
        if not context.should_inject_fault:
            run_query(uri, READ)
        yield


@define_case(timeout_seconds=120)
def check_later_snapshots_of_a_request_on_a_replica_are_fresh(context):
    """Each request reads after a commit that is acknowledged while it runs. Trigger: replay is paused meanwhile."""
    marker_path = create_shared_directory(context) / "marker"
    database, uri = start_database(context, 1, CREATE_COUNTER, CREATE_FUNCTIONS % marker_path)
    connections = [context.open_connection(uri) for _ in REQUESTS]
    marker_path.touch()
    for connection, request in zip(connections, REQUESTS, strict=True):
        # A function's first call also prepares its plans, which must not be the only step that waits.
        read_last_value(connection, request)
        run_statement(connection, "ROLLBACK")
    marker_path.unlink()
    results = [start_thread(read_last_value, *arguments) for arguments in zip(connections, REQUESTS, strict=True)]
    with commit_during_requests(context, database, uri, len(REQUESTS)):
        marker_path.touch()
        time.sleep(0.5)
    stale_requests = [request for request, result in zip(REQUESTS, results, strict=True) if result.result(30) != 1]
    assert_equal("requests that missed the commit", stale_requests, [])


@define_case(timeout_seconds=120)
def check_scan_with_volatile_function_survives_pruning(context):
    """A scan takes a snapshot for each row, for longer than one read index lasts. Trigger: the primary prunes its pages."""
    row_count, scan_count = 20_000, 30
    create_items = f"CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items SELECT generate_series(1, {row_count}), 0"
    create_function = f"CREATE FUNCTION read_counter() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({READ}); END'"
    database, uri = start_database(context, 1, CREATE_COUNTER, create_items, create_function)

    def update_item(connection):
        connection.execute(f"UPDATE items SET value = value + 1 WHERE id = {random.randrange(row_count)}")

    if context.should_inject_fault:
        context.start_clients(database.writes_uri, [update_item] * 4)
    results = [try_query(uri, "SELECT id, read_counter(), repeat('x', 60) FROM items") for _ in range(scan_count)]
    failures = [result for result in results if isinstance(result, QueryFailure)]
    # Replay rightly cancels a scan that has no CPU for 100 ms while it has the page pinned.
    assert_true(len(failures) <= scan_count // 3, f"{len(failures)} of {scan_count} scans failed: {failures[:1]}")
    return f"{len(failures)} of {scan_count} scans failed"


@define_case(timeout_seconds=120)
def check_snapshot_behind_an_error_or_in_a_dynamic_string_is_fresh(context):
    """Each request reads after a commit that is acknowledged while it runs. Trigger: replay is paused meanwhile."""
    create_function = f"""CREATE FUNCTION read_later() RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN
        EXECUTE '{WAIT}; {READ}' INTO result; RETURN result; END $$"""
    marker_path = create_shared_directory(context) / "marker"
    database, uri = start_database(context, 1, CREATE_COUNTER, CREATE_FUNCTIONS % marker_path, create_function)
    failure = "SELECT 1 / wait_for_file()"
    # The messages, and the number of their ReadyForQuery responses.
    requests = {
        "pipeline": (encode_statement(failure) + SYNC + encode_statement(READ) + SYNC, 2),
        "queries": (encode_query(failure) + encode_query(READ), 2),
        "successful queries": (encode_query(WAIT) + encode_query(READ), 2),
        "transaction": (encode_query(failure) + encode_query(f"{BEGIN_REPORT}; {READ}; COMMIT"), 2),
        "dynamic string": (encode_query("SELECT read_later()"), 1),
    }
    clients = {name: open_wire_client(context, uri, timeout_seconds=60) for name in requests}

    def start_requests():
        return {
            name: start_thread(clients[name].exchange_messages, messages, b"Z", count)
            for name, (messages, count) in requests.items()
        }

    # A function's first call also prepares its plans, which must not be the only step that waits.
    marker_path.touch()
    for result in start_requests().values():
        result.result(60)
    marker_path.unlink()
    results = start_requests()
    with commit_during_requests(context, database, uri, len(requests)):
        marker_path.touch()
        time.sleep(0.5)
    stale_requests = [name for name, result in results.items() if list_rows(result.result(60))[-1:] != ["1"]]
    assert_equal("requests that missed the commit", stale_requests, [])


@define_case(timeout_seconds=120)
def check_pipelined_read_leaves_a_lagging_replica(context):
    """A read is pipelined behind another one's Sync. Trigger: replay stops during the first."""
    marker_path = create_shared_directory(context) / "marker"
    database, uri = start_database(context, 1, CREATE_COUNTER, CREATE_FUNCTIONS % marker_path)
    client = open_wire_client(context, uri, timeout_seconds=60)
    # A function's first call prepares its plans, which would wait inside the first read.
    marker_path.touch()
    client.require_query(WAIT)
    marker_path.unlink()
    client.send_messages(encode_statement(WAIT) + SYNC + encode_statement(READ) + SYNC)
    with commit_during_requests(context, database, uri, 1):
        marker_path.touch()
        start_time = time.monotonic()
        responses = client.receive_responses() + client.receive_responses()
        elapsed_seconds = time.monotonic() - start_time
    assert_equal(f"rows of {responses}", list_rows(responses), ["0", "1"])
    assert_true(
        elapsed_seconds < 9, f"the reads have waited for the timeout of an open transaction: {elapsed_seconds=:.1f}"
    )


@define_case(timeout_seconds=120)
def check_transaction_in_one_request_survives_exclusive_locks(context):
    """A job reloads a small table. Trigger: it uses TRUNCATE. Control: it uses DELETE."""
    database, uri = start_database(context, 1, CREATE_COUNTER)
    # The gateway cannot repeat a request whose first result has filled the server's buffer.
    request = f"BEGIN; SELECT repeat('x', 9000) FROM counter; {READ}; {READ}; {READ}; COMMIT"
    readers = context.start_clients(uri, [lambda connection: connection.execute(request)])
    writer, reload_count = context.open_connection(database.writes_uri), 30
    command = "TRUNCATE" if context.should_inject_fault else "DELETE FROM"
    for _ in range(reload_count):
        time.sleep(0.3)
        run_statement(writer, f"{command} counter; INSERT INTO counter VALUES (1)")
    readers.stop_threads()
    # Replay rightly cancels a reader that has no CPU for 100 ms.
    detail = f"{len(readers.failures)} of {len(readers.completion_times)} requests failed: {readers.failures[:1]}"
    assert_true(readers.completion_times and len(readers.failures) <= reload_count // 3, detail)
    return detail
