"""Pipelined reads on a replica behind a message that takes long, and that has no CommandComplete."""

import struct
import time

from reproductions.endpoints.replicas import CREATE_COUNTER
from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    wait_until,
)
from reproductions.replicas.answers import start_database
from reproductions.replicas.later_snapshots import CREATE_FUNCTIONS, READ, commit_during_requests
from reproductions.support.stock import create_shared_directory
from reproductions.support.wire import (
    FLUSH,
    SYNC,
    encode_bind,
    encode_describe,
    encode_execute,
    encode_message,
    encode_parse,
    encode_statement,
    list_errors,
    list_rows,
    open_wire_client,
)

# The planner calls the function, and parse analysis checks the domain of an array's literal.
CREATE_SLOW_OBJECTS = """
CREATE FUNCTION wait_in_planner() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN wait_for_file(); END';
CREATE DOMAIN slow_integer AS int CHECK (VALUE = wait_for_file())"""
SLOW_TEXT = "SELECT '{0}'::slow_integer[]"
SLOW_BIND = encode_parse("SELECT wait_in_planner()") + encode_bind()
PREPARED_READ = encode_bind("read") + encode_execute() + SYNC


def start_slow_database(context, *statements):
    marker_path = create_shared_directory(context) / "marker"
    statements = (CREATE_COUNTER, CREATE_FUNCTIONS % marker_path, CREATE_SLOW_OBJECTS, *statements)
    return *start_database(context, 1, *statements), marker_path


def open_client(context, uri, marker_path):
    client = open_wire_client(context, uri, timeout_seconds=60)
    client.exchange_messages(encode_parse(READ, "read") + SYNC)
    # A function's first call also prepares its plans, which waits.
    marker_path.touch()
    client.require_query("SELECT wait_in_planner()")
    marker_path.unlink()
    return client


@define_case(timeout_seconds=120)
def check_pipelined_read_behind_slow_preparation_is_fresh(context):
    """A commit is acknowledged during a Parse, a Bind or a fast-path call. Trigger: replay is paused meanwhile."""
    database, uri, marker_path = start_slow_database(context)
    ((function_oid,),) = run_query(uri, "SELECT 'wait_for_file'::regproc::oid")
    function_call = encode_message(b"F", struct.pack("!Ihhh", function_oid, 0, 0, 0))
    begin = encode_statement("BEGIN")
    # The messages before the read, and the number of their ReadyForQuery responses.
    prefixes = {
        "Bind": (SLOW_BIND, 0),
        "Bind, Describe": (SLOW_BIND + encode_describe(kind=b"P"), 0),
        "Bind, Flush": (SLOW_BIND + FLUSH, 0),
        "Bind, Sync in a transaction": (begin + SLOW_BIND + SYNC, 1),
        "Parse": (encode_parse(SLOW_TEXT), 0),
        "Parse, Describe": (encode_parse(SLOW_TEXT) + encode_describe(), 0),
        "fast-path call in a transaction": (begin + SYNC + function_call, 2),
    }
    clients = {name: open_client(context, uri, marker_path) for name in prefixes}
    results = {
        name: start_thread(clients[name].exchange_messages, messages + PREPARED_READ, b"Z", count + 1)
        for name, (messages, count) in prefixes.items()
    }
    with commit_during_requests(context, database, uri, len(prefixes)):
        marker_path.touch()
        time.sleep(0.5)
    stale_requests = [name for name, result in results.items() if list_rows(result.result(60))[-1:] != ["1"]]
    assert_equal("requests that missed the commit", stale_requests, [])


@define_case(timeout_seconds=120)
def check_slow_parse_beside_blocked_replay_precedes_no_stale_read(context):
    """A Bind follows a slow Parse, of its own statement or another. Trigger: replay waits for a reader's lock."""
    database, uri, marker_path = start_slow_database(context, "CREATE TABLE items ()")
    own_client, other_client = (open_client(context, uri, marker_path) for _ in range(2))
    reader, writer = context.open_connection(uri), context.open_connection(database.writes_uri)
    run_statement(reader, "BEGIN; LOCK items IN ACCESS SHARE MODE")
    own_result = start_thread(own_client.exchange_messages, encode_statement(SLOW_TEXT) + SYNC)
    other_result = start_thread(other_client.exchange_messages, encode_parse(SLOW_TEXT) + PREPARED_READ)
    count_waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(uri, count_waiting) == [(2,)], 30), "no Parse waits")
    command = "TRUNCATE" if context.should_inject_fault else "DELETE FROM"
    run_statement(writer, f"{command} items; UPDATE counter SET value = 1")
    marker_path.touch()
    own_responses, other_responses = own_result.result(30), other_result.result(30)
    assert_equal("result of the parsed statement", list_rows(own_responses) + list_errors(own_responses), ["{0}"])
    # Replay waits for only 100 ms, which can end before the Parse does.
    expected_results = [["1"], ["E:40001"]] if context.should_inject_fault else [["1"]]
    result = list_rows(other_responses) + list_errors(other_responses)
    assert_true(result in expected_results, f"the other statement got {other_responses}")
    return f"the other statement got {result}"


@define_case(timeout_seconds=120)
def check_read_ends_although_replay_stops_during_its_parse(context):
    """A statement has a slow Parse, and another one is bound behind such a Parse. Trigger: replay stops meanwhile."""
    database, uri, marker_path = start_slow_database(context)
    requests = (encode_statement(SLOW_TEXT) + SYNC, encode_parse(SLOW_TEXT) + PREPARED_READ)
    clients = [open_client(context, uri, marker_path) for _ in requests]
    results = [
        start_thread(client.exchange_messages, request) for client, request in zip(clients, requests, strict=True)
    ]
    with commit_during_requests(context, database, uri, len(requests)):
        marker_path.touch()
        start_time = time.monotonic()
        responses = [result.result(60) for result in results]
        elapsed_seconds = time.monotonic() - start_time
    assert_equal(f"rows of {responses}", list(map(list_rows, responses)), [["{0}"], ["1"]])
    assert_true(
        elapsed_seconds < 9, f"the reads have waited for the timeout of an open transaction: {elapsed_seconds=:.1f}"
    )
