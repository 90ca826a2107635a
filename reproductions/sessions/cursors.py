"""Cursors and portals that are open during a swap."""

import time

from reproductions.harness import REFUSED_EXIT_CODE, assert_equal, define_case, require_condition, require_equal
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.sessions import (
    CREATE_ITEMS,
    WAIT_FUNCTION,
    Database,
    swap_unless_refused,
    wait_for_sleeping_query,
)
from reproductions.support.wire import (
    SYNC,
    encode_bind,
    encode_close,
    encode_execute,
    encode_parse,
    encode_query,
    encode_statement,
    list_errors,
    list_rows,
    open_wire_client,
)


@define_case(timeout_seconds=90)
def check_cancel_reaches_cursor_on_old_server(context):
    """Trigger: a swap leaves a cursor of reads on the old server, and the client cancels a slow FETCH from it."""
    database = Database(context)
    reader = open_wire_client(context, database.reads_uri)
    reader.require_query("BEGIN", "DECLARE report CURSOR FOR SELECT pg_sleep(10)")
    swap_unless_refused(database)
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
    swap_unless_refused(database)
    reader.require_query("ROLLBACK TO before_error")
    assert_equal("responses", reader.run_query("SELECT 2"), ["D:2", "C:SELECT 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_cursor_on_old_server_is_found_by_any_valid_use(context):
    """Trigger: a swap leaves four cursors of reads on the old server.

    They are used by a name over 63 bytes, a name in LATIN1, a stable function, and a statement that is prepared again.
    """
    function = """CREATE FUNCTION fetch_id(source refcursor) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE id int; BEGIN FETCH source INTO id; RETURN id; END $$"""
    database, long_name = Database(context, function), b"r" * 70
    prepare_fetch = encode_parse("FETCH 1 FROM report", "fetch") + SYNC
    uses = {
        "long name": (long_name, [encode_query(b"FETCH 1 FROM " + long_name)]),
        "LATIN1": (b"r\xe9sultat", [encode_query(b"FETCH 1 FROM r\xe9sultat")]),
        "function": (b"report", [encode_query("SELECT fetch_id('report')")]),
        "prepared again": (b"report", [encode_close("fetch") + SYNC, prepare_fetch]),
    }
    readers = {use: open_wire_client(context, database.reads_uri, client_encoding="LATIN1") for use in uses}
    for use, (name, _) in uses.items():
        readers[use].require_query("BEGIN", b"DECLARE " + name + b" CURSOR FOR SELECT 1")
        readers[use].exchange_messages(prepare_fetch)
    swap_unless_refused(database)
    errors = {
        use: list_errors(readers[use].exchange_messages(b"".join(batches), final_count=len(batches)))
        for use, (_, batches) in uses.items()
    }
    assert_equal("errors", errors, {use: [] for use in uses})


@define_case(timeout_seconds=90)
def check_old_statement_closes_before_failing_remote_fetch(context):
    """Trigger: a swap precedes a batch that closes an earlier statement and then fails in its fetch. Control: no swap."""
    database = Database(context, CREATE_ITEMS, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    prepare = encode_parse("SELECT 1", "lookup") + SYNC
    client.exchange_messages(prepare)
    client.require_query("BEGIN")
    client.exchange_messages(
        encode_parse("SELECT 1 / (id - 2) FROM items") + encode_bind("", "report") + encode_execute("report", 1) + SYNC
    )
    database.require_swap()
    assert_equal(
        "batch",
        client.exchange_messages(encode_close("lookup") + encode_execute("report", 1) + SYNC),
        ["3", "E:22012", "Z:E"],
    )
    client.require_query("ROLLBACK")
    assert_equal("responses for the reused name", client.exchange_messages(prepare), ["1", "Z:I"])


def open_portal_across_swap(context):
    database = Database(context, CREATE_ITEMS, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN")
    client.exchange_messages(
        encode_parse("TABLE items") + encode_bind("", "report") + encode_execute("report", 1) + SYNC
    )
    database.require_swap()
    return client


@define_case(timeout_seconds=90)
def check_rejected_close_beside_remote_cursor_keeps_connection(context):
    """Trigger: a swap precedes a batch whose Close has a name that is invalid UTF-8. Control: no swap."""
    client = open_portal_across_swap(context)
    client.exchange_messages(encode_close(b"\xff") + encode_execute("report", 1) + SYNC)
    responses = client.exchange_messages(encode_execute("report", 1) + SYNC)
    assert_equal(f"errors of ROLLBACK after {responses=}", list_errors(client.run_query("ROLLBACK")), [])


def fetch_portal_across_swap(context, first_query, expression):
    """Swap while the first Execute of a portal on reads runs, then fetch the rest, run a query and commit."""
    function = "CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders'"
    database = Database(context, "CREATE TABLE orders AS SELECT generate_series(1, 4) AS id", WAIT_FUNCTION, function)
    client, path = open_wire_client(context, database.reads_uri), database.cluster.directory / "continue"
    client.require_query(first_query)
    statement = encode_parse(f"SELECT wait_for_file('{path}'), {expression} FROM orders")
    client.send_messages(statement + encode_bind(portal="rows") + encode_execute("rows", 2) + SYNC)
    wait_for_sleeping_query(database.writes_uri)
    result = database.swap_server("--timeout", "10s")
    require_condition(result is None or result.exit_code in (0, 3), f"branchline swap: {result}")
    path.touch()
    responses = client.receive_responses() + client.exchange_messages(encode_execute("rows") + SYNC)
    responses += client.run_query("SELECT 1") + client.run_query("COMMIT")
    assert_equal("errors", list_errors(responses), [])


@define_case(timeout_seconds=150)
def check_running_portal_with_volatile_function_spans_swap(context):
    """Trigger: a swap during the first Execute of a portal that calls a volatile function. Control: no swap."""
    fetch_portal_across_swap(context, "BEGIN", "count_orders()")


@define_case(timeout_seconds=150)
def check_running_portal_after_savepoint_spans_swap(context):
    """Trigger: a swap during the first Execute of a portal that follows a savepoint. Control: no swap."""
    fetch_portal_across_swap(context, "BEGIN; SAVEPOINT first", "id")


@define_case(timeout_seconds=90)
def check_cursor_that_cannot_be_routed_blocks_swap_or_gets_40001(context):
    """Trigger: a swap beside each cursor of reads that the gateway cannot find by its requests. Control: no swap."""
    function = """CREATE FUNCTION fetch_id(source refcursor) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE id int; BEGIN FETCH source INTO id; RETURN id; END $$"""
    database = Database(context, function, cluster_flags=FAST_STORAGE_FLAGS)
    reader = open_wire_client(context, database.reads_uri, client_encoding="LATIN1")
    for name in (b"r" * 70, b"r\xe9sultat"):
        reader.require_query("BEGIN", b"DECLARE " + name + b" CURSOR FOR SELECT 1")
        swap_unless_refused(database)
        assert_equal(f"errors with {name=}", list_errors(reader.run_query(b"FETCH 1 FROM " + name)), [])
        reader.require_query("COMMIT")
    reader.exchange_messages(encode_parse("FETCH 1 FROM report", "fetch") + SYNC)
    reader.require_query("BEGIN", "DECLARE report CURSOR FOR SELECT 1")
    database.require_swap()
    responses = reader.exchange_messages(encode_close("fetch") + SYNC)
    responses += reader.exchange_messages(encode_parse("FETCH 1 FROM report", "fetch") + SYNC)
    assert_equal("errors of a statement that is prepared again", list_errors(responses), [])
    expected_errors = ["E:40001"] if context.should_inject_fault else []
    assert_equal("errors of a function", list_errors(reader.run_query("SELECT fetch_id('report')")), expected_errors)


@define_case(timeout_seconds=90)
def check_generated_cursor_names_stay_distinct_across_swap(context):
    """Trigger: a swap between two calls of a function that returns a refcursor, in one transaction on reads."""
    database = Database(
        context,
        """CREATE FUNCTION open_orders(customer text) RETURNS refcursor STABLE LANGUAGE plpgsql AS $$
        DECLARE result refcursor;
        BEGIN OPEN result FOR SELECT 'order of ' || customer; RETURN result; END $$""",
    )
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN")
    (first_name,) = list_rows(client.run_query("SELECT open_orders('alice')"))
    database.require_swap()
    client.require_query("SELECT open_orders('bob')")
    responses = client.run_query(f'FETCH ALL FROM "{first_name}"')
    assert_equal("the first cursor's result", list_errors(responses) or list_rows(responses), ["order of alice"])


def fetch_after_close(client, close_message):
    responses = client.exchange_messages(close_message + encode_execute("report", 1) + SYNC)
    require_equal("responses to Close and Execute", responses, ["3", "D:2", "s", "Z:T"])


@define_case(timeout_seconds=90)
def check_statement_closes_in_batch_of_remote_cursor(context):
    """Trigger: one batch closes a statement of the new server and fetches from a portal of the old one. Control: no swap."""
    client = open_portal_across_swap(context)
    client.exchange_messages(encode_parse("SELECT 'closed'", "lookup") + SYNC)
    fetch_after_close(client, encode_close("lookup"))
    client.require_query("COMMIT")
    messages = encode_parse("SELECT 'current'", "lookup") + SYNC + encode_bind("lookup") + encode_execute() + SYNC
    responses = client.exchange_messages(messages, final_count=2)
    assert_equal("responses for the reused name", responses, ["1", "Z:I", "2", "D:current", "C:SELECT 1", "Z:I"])


@define_case(timeout_seconds=90)
def check_portal_closes_in_batch_of_remote_cursor(context):
    """Trigger: one batch closes a portal of the new server and fetches from a portal of the old one. Control: no swap."""
    client = open_portal_across_swap(context)
    messages = encode_parse("TABLE items") + encode_bind("", "details") + encode_execute("details", 1) + SYNC
    expected = client.exchange_messages(messages)
    fetch_after_close(client, encode_close("details", b"P"))
    assert_equal("responses for the reused name", client.exchange_messages(messages), expected)


@define_case(timeout_seconds=90)
def check_statement_closes_after_fetch_in_failing_batch_of_remote_cursor(context):
    """Trigger: a batch fetches on the old server, closes a statement of the new one, and fails. Control: no swap."""
    client = open_portal_across_swap(context)
    parse = encode_parse("SELECT 1", "lookup") + SYNC
    client.exchange_messages(parse)
    client.exchange_messages(encode_execute("report", 1) + encode_close("lookup") + encode_execute("absent") + SYNC)
    client.require_query("ROLLBACK")
    assert_equal("responses for the reused name", client.exchange_messages(parse), ["1", "Z:I"])


@define_case(timeout_seconds=90)
def check_close_all_applies_in_request_of_remote_cursor(context):
    """Trigger: CLOSE ALL follows a FETCH on the old server in one request. Control: no swap."""
    client = open_portal_across_swap(context)
    declaration = "DECLARE details CURSOR FOR TABLE items"
    client.require_query(declaration, "FETCH report; CLOSE ALL")
    assert_equal("responses for the reused name", client.run_query(declaration), ["C:DECLARE CURSOR", "Z:T"])


@define_case(timeout_seconds=90)
def check_remote_cursor_fetches_in_request_of_savepoint_rollback(context):
    """Trigger: a FETCH from a cursor of the old server follows ROLLBACK TO in one request. Control: no swap."""
    client = open_portal_across_swap(context)
    client.require_query("SAVEPOINT attempt")
    responses = client.run_query("ROLLBACK TO attempt; FETCH report")
    assert_equal("responses", responses, ["C:ROLLBACK", "D:2", "C:FETCH 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_savepoint_is_released_in_request_of_remote_cursor(context):
    """Trigger: RELEASE follows the CLOSE of a cursor of the old server in one request. Control: no swap."""
    client = open_portal_across_swap(context)
    client.require_query("SAVEPOINT attempt")
    assert_equal("responses", client.run_query("CLOSE report; RELEASE attempt"), ["C:CLOSE CURSOR", "C:RELEASE", "Z:T"])


@define_case(timeout_seconds=90)
def check_cursor_on_old_server_keeps_its_name(context):
    """Trigger: a swap, and then cursors are opened with a generated name, a used one and a closed one. Control: no swap."""
    function = """CREATE FUNCTION open_cursor(value int) RETURNS refcursor STABLE LANGUAGE plpgsql AS $$
        DECLARE result refcursor; BEGIN OPEN result FOR SELECT value; RETURN result; END $$"""
    database = Database(context, function, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN", *(f"DECLARE {name} CURSOR FOR SELECT 1" for name in ("used", "closed", "released")))
    cursor_names = list_rows(client.run_query("SELECT open_cursor(1)"))
    database.require_swap()
    cursor_names += list_rows(client.run_query("SELECT open_cursor(2)"))
    rows = [list_rows(client.run_query(f'FETCH ALL FROM "{name}"')) for name in cursor_names]
    assert_equal(f"rows of {cursor_names=}", rows, [["1"], ["2"]])
    client.require_query("CLOSE closed", "DECLARE closed CURSOR FOR SELECT 2")
    client.exchange_messages(encode_close("released", b"P") + encode_statement("SELECT 1") + SYNC)
    client.require_query("DECLARE released CURSOR FOR SELECT 2", "SAVEPOINT step")
    assert_equal("a second DECLARE", client.run_query("DECLARE used CURSOR FOR SELECT 2"), ["E:42P03", "Z:E"])
    assert_equal("a FETCH after the error", client.run_query("FETCH ALL FROM used"), ["E:25P02", "Z:E"])
    client.require_query("ROLLBACK TO step")
    rows = [list_rows(client.run_query(f"FETCH ALL FROM {name}")) for name in ("used", "closed", "released")]
    assert_equal("rows of the declared cursors", rows, [["1"], ["2"], ["2"]])


@define_case(timeout_seconds=90)
def check_function_fetches_from_cursor_after_swap(context):
    """Trigger: a swap between the declaration of a cursor on `reads` and a function's FETCH. Control: no swap."""
    function = """CREATE FUNCTION fetch_id(source refcursor) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE id int; BEGIN FETCH source INTO id; RETURN id; END $$"""
    database = Database(context, function, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN", "DECLARE report CURSOR FOR SELECT 1")
    result = database.swap_server("--timeout", "3s")
    require_condition(result is None or result.exit_code in (0, REFUSED_EXIT_CODE), f"branchline swap: {result}")
    assert_equal("responses", client.run_query("SELECT fetch_id('report')"), ["D:1", "C:SELECT 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_cursor_on_old_server_loses_no_setting_silently(context):
    """Trigger: a swap before the FETCH from a cursor that calls set_config. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN", "DECLARE tenants CURSOR FOR SELECT set_config('app.tenant', 'north', true)")
    client.require_query("SET LOCAL app.tenant = 'south'")
    database.require_swap()
    responses = client.run_query("FETCH 1 FROM tenants")
    if list_errors(responses) != ["E:40001"]:
        assert_equal(f"the setting after {responses=}", list_rows(client.run_query("SHOW app.tenant")), ["north"])


@define_case(timeout_seconds=90)
def check_cursor_on_old_server_survives_loading_of_library(context):
    """Trigger: a swap before the first use of an extension whose setting the session has set. Control: no swap."""
    database = Database(context, "CREATE EXTENSION pg_trgm", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("SET pg_trgm.similarity_threshold = 0.5", "BEGIN", "DECLARE report CURSOR FOR SELECT 1")
    database.require_swap()
    client.require_query("SELECT 'alice' % 'alicia'")
    assert_equal("responses", client.run_query("FETCH report"), ["D:1", "C:FETCH 1", "Z:T"])
