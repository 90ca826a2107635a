"""Cursors and portals that are open during a swap. A transaction has one backend at a time."""

import time

from reproductions.harness import REFUSED_EXIT_CODE, assert_equal, define_case, require_equal, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.sessions import (
    BEGIN_REPORT,
    CREATE_ITEMS,
    SWAP_TIMEOUT_FLAGS,
    WAIT_FUNCTION,
    Database,
    wait_for_sleeping_query,
)
from reproductions.support.stock import start_stock_server
from reproductions.support.wire import (
    SYNC,
    encode_bind,
    encode_close,
    encode_execute,
    encode_parse,
    encode_query,
    encode_statement,
    list_errors,
    open_wire_client,
)

SCHEMA = f"""{CREATE_ITEMS};
    CREATE EXTENSION pg_trgm;
    CREATE FUNCTION fetch_id(source refcursor) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE id int; BEGIN FETCH source INTO id; RETURN id; END $$;
    CREATE FUNCTION open_cursor(value int) RETURNS refcursor STABLE LANGUAGE plpgsql AS $$
        DECLARE result refcursor; BEGIN OPEN result FOR SELECT value; RETURN result; END $$"""
LONG_NAME = "r" * 70
PREPARE_LOOKUP = encode_parse("SELECT 1", "lookup") + SYNC
PREPARE_FETCH = encode_parse("FETCH report", "fetch") + SYNC
FETCH_ROW = encode_execute("report", 1)
DECLARE_DETAILS = "DECLARE details CURSOR FOR TABLE items"


def encode_open_portal(query, name):
    return encode_parse(query) + encode_bind("", name) + encode_execute(name, 1) + SYNC


# For each kind of cursor, the requests that open it, and the requests of each later use. A text is a simple query.
CURSOR_SCRIPTS = {
    "named portal": (
        [
            encode_parse("SELECT 1", "earlier") + SYNC,
            encode_open_portal("TABLE items", "report"),
            encode_open_portal("SELECT 1 / (id - 2) FROM items", "failing"),
        ],
        [
            [
                encode_close("earlier") + encode_execute("failing", 1) + SYNC,
                "ROLLBACK",
                encode_parse("SELECT 1", "earlier") + SYNC,
            ],
            [encode_close(b"\xff") + FETCH_ROW + SYNC, FETCH_ROW + SYNC],
            [
                PREPARE_LOOKUP,
                encode_close("lookup") + FETCH_ROW + SYNC,
                "COMMIT",
                encode_statement("SELECT 2", "lookup") + SYNC,
            ],
            [
                PREPARE_LOOKUP,
                FETCH_ROW + encode_close("lookup") + encode_execute("absent") + SYNC,
                "ROLLBACK",
                PREPARE_LOOKUP,
            ],
            [DECLARE_DETAILS, encode_close("details", b"P") + FETCH_ROW + SYNC, DECLARE_DETAILS],
            [DECLARE_DETAILS, "FETCH report; CLOSE ALL", DECLARE_DETAILS],
            ["SAVEPOINT attempt", "ROLLBACK TO attempt; FETCH report", "CLOSE report; RELEASE attempt"],
            [
                encode_statement("SELECT 1") + SYNC,
                FETCH_ROW + encode_parse("SELECT 2") + SYNC,
                encode_bind() + encode_execute() + SYNC,
            ],
        ],
    ),
    "unnamed portal": ([encode_open_portal("TABLE items", "")], [[encode_execute("", 1) + SYNC]]),
    "declared cursor": (
        [
            "SET pg_trgm.similarity_threshold = 0.5; SET client_encoding = LATIN1; SET LOCAL app.tenant = south",
            "DECLARE report CURSOR FOR TABLE items",
            "DECLARE tenants CURSOR FOR SELECT set_config('app.tenant', 'north', true)",
            f"DECLARE {LONG_NAME} CURSOR FOR SELECT 1",
            encode_query(b"DECLARE r\xe9sultat CURSOR FOR SELECT 1"),
            PREPARE_FETCH,
        ],
        [
            [f"FETCH {LONG_NAME}", encode_query(b"FETCH r\xe9sultat"), "SELECT fetch_id('report')"],
            [encode_close("fetch") + SYNC, PREPARE_FETCH],
            ["FETCH tenants", "SHOW app.tenant"],
            ["SELECT 'alice' % 'alicia'", "FETCH report", "SET timezone = 'Asia/Tokyo'", "FETCH report"],
            ["CLOSE report", "DECLARE report CURSOR FOR SELECT 2", "FETCH report"],
            [
                encode_close("report", b"P") + encode_statement("SELECT 1") + SYNC,
                "DECLARE report CURSOR FOR SELECT 2",
                "FETCH report",
            ],
            [
                "SAVEPOINT step",
                "DECLARE report CURSOR FOR SELECT 2",
                "FETCH report",
                "ROLLBACK TO step",
                "FETCH report",
            ],
        ],
    ),
    "cursor of a function": (
        ["SELECT open_cursor(1)"],
        [["SELECT open_cursor(2)", 'FETCH "<unnamed portal 1>"', 'FETCH "<unnamed portal 2>"']],
    ),
}


def assert_swap_is_refused(database):
    if result := database.swap_server(*SWAP_TIMEOUT_FLAGS):
        assert_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)


def run_requests(client, requests):
    messages = (encode_query(request) if isinstance(request, str) else request for request in requests)
    return [response for message in messages for response in client.exchange_messages(message)]


def compare_cursors_with_stock(context, begin_statement, run_swap):
    """Call run_swap once for each kind of cursor, while each of its uses has an open transaction on `reads`."""
    database, stock_uri = Database(context, SCHEMA, cluster_flags=FAST_STORAGE_FLAGS), start_stock_server(context)
    run_query(stock_uri, SCHEMA)
    for kind, (opening_requests, uses) in CURSOR_SCRIPTS.items():
        client_pairs = [[open_wire_client(context, uri) for uri in (database.reads_uri, stock_uri)] for _ in uses]
        for client in (client for clients in client_pairs for client in clients):
            errors = list_errors(run_requests(client, [begin_statement, *opening_requests]))
            require_equal(f"errors of opening a {kind}", errors, [])
        run_swap(database)
        for requests, clients in zip(uses, client_pairs, strict=True):
            actual, expected = (run_requests(client, [*requests, "ROLLBACK", "SELECT 1"]) for client in clients)
            assert_equal(f"responses to {requests=} beside a {kind}", actual, expected)


@define_case(timeout_seconds=120)
def check_swap_waits_for_cursors_of_read_committed_transaction(context):
    """Trigger: a swap beside each kind of cursor. Control: no swap."""
    compare_cursors_with_stock(context, "BEGIN", assert_swap_is_refused)


@define_case(timeout_seconds=120)
def check_cursors_of_repeatable_read_transaction_span_swap(context):
    """Trigger: a swap beside each kind of cursor. Control: no swap."""
    compare_cursors_with_stock(context, BEGIN_REPORT, Database.require_swap)


@define_case(timeout_seconds=90)
def check_cancel_reaches_cursor_on_old_server(context):
    """Trigger: a swap leaves a cursor of reads on the old server, and the client cancels a slow FETCH from it."""
    database = Database(context)
    reader = open_wire_client(context, database.reads_uri)
    reader.require_query(BEGIN_REPORT, "DECLARE report CURSOR FOR SELECT pg_sleep(10)")
    database.require_swap()
    reader.require_query("SELECT 1")
    reader.send_messages(encode_query("FETCH 1 FROM report"))
    for _ in range(3):
        time.sleep(0.5)
        reader.send_cancel()
    assert_equal("responses to the cancelled FETCH", reader.receive_responses(), ["E:57014", "Z:E"])


@define_case(timeout_seconds=90)
def check_failed_savepoint_beside_cursor_spans_swap(context):
    """Trigger: a swap while a transaction of reads has a cursor, and a failed statement after a savepoint.

    JDBC with a fetch size and autosave=always is in this state after each error.
    """
    database = Database(context)
    reader = open_wire_client(context, database.reads_uri)
    reader.require_query("BEGIN", "DECLARE report CURSOR FOR SELECT 1", "SAVEPOINT before_error")
    require_equal("responses to the division", reader.run_query("SELECT 1 / 0"), ["E:22012", "Z:E"])
    assert_swap_is_refused(database)
    reader.require_query("ROLLBACK TO before_error")
    assert_equal("responses", reader.run_query("SELECT 2"), ["D:2", "C:SELECT 1", "Z:T"])


@define_case(timeout_seconds=150)
def check_swap_waits_for_running_request_that_opens_cursor(context):
    """Trigger: a swap during the first fetch, which is in the request that opens the cursor. Control: no swap."""
    database = Database(context, CREATE_ITEMS, WAIT_FUNCTION, cluster_flags=FAST_STORAGE_FLAGS)
    client, path = open_wire_client(context, database.reads_uri), database.cluster.directory / "continue"
    query = f"SELECT wait_for_file('{path}') FROM items"
    for request in encode_open_portal(query, "rows"), encode_query(f"DECLARE rows CURSOR FOR {query}; FETCH rows"):
        path.unlink(missing_ok=True)
        client.require_query("BEGIN")
        client.send_messages(request)
        wait_for_sleeping_query(database.writes_uri)
        assert_swap_is_refused(database)
        path.touch()
        responses = client.receive_responses()
        responses += run_requests(client, [encode_execute("rows") + SYNC, "SELECT 1", "COMMIT"])
        assert_equal(f"errors after {request=}", list_errors(responses), [])
