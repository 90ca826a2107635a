"""Transactions on `reads` that span a swap, forced rollbacks, and refused moves of `writes` (SW3, SW5, CON1)."""

import signal
import time

from psycopg.conninfo import make_conninfo

from .access_local_gateway import start_local_gateway
from .clients_support import (
    COPY_DONE,
    FLUSH,
    SYNC,
    Database,
    encode_close,
    encode_message,
    encode_query,
    encode_statement,
    list_errors,
    list_rows,
    open_wire_client,
)
from .connectors import WAIT_FUNCTION, wait_for_sleeping_query
from .harness import (
    FIRST_PROXY_PORT,
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from .outcomes import FAST_STORAGE_FLAGS

CREATE_ORDERS = "CREATE TABLE orders (id int)"


def get_local_uri(uri):
    """Return uri for the local gateway, once that accepts logins."""
    local_uri = make_conninfo(uri, host="127.0.0.1", port=FIRST_PROXY_PORT, sslmode="disable")
    require_condition(
        wait_until(lambda: try_query(local_uri, "SELECT 1") == [(1,)], 30), "the local gateway has no login"
    )
    return local_uri


@define_case(timeout_seconds=120)
def check_simple_expression_reads_nothing_stale_after_swap(context):
    """Trigger: a swap and a commit before volatile PL/pgSQL functions evaluate expressions without a query.

    One reads a large object, one does so through a stable function, and one reads nothing. Control: no swap.
    """
    function = "CREATE FUNCTION {}(int) RETURNS text {} LANGUAGE plpgsql AS $$ BEGIN RETURN {}; END $$"
    database = Database(
        context,
        WAIT_FUNCTION,
        "SELECT lo_from_bytea(7, 'old')",
        function.format("read_directly", "VOLATILE", "encode(lo_get(7), 'escape')"),
        function.format("read_stable", "STABLE", "encode(lo_get(7), 'escape')"),
        function.format("read_indirectly", "VOLATILE", "read_stable(1)"),
        function.format("format_time", "VOLATILE", "to_char(now(), '\"new\"')"),
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path, names = database.cluster.directory / "continue", ("read_directly", "read_indirectly", "format_time")
    clients = {name: open_wire_client(context, database.reads_uri, timeout_seconds=60) for name in names}
    for name, client in clients.items():
        client.send_messages(encode_query(f"SELECT {name}(wait_for_file('{path}'))"))
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, query) == [(3,)], 30), "a query is not running")
    database.require_swap()
    run_query(database.writes_uri, "SELECT lo_put(7, 0, 'new')")
    path.touch()
    for name, client in clients.items():
        responses = client.receive_responses()
        is_refused = name != "format_time" and list_errors(responses) == ["E:40001"]
        assert_true(is_refused or list_rows(responses) == ["new"], f"{name} gave {responses=}")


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
def check_refused_request_names_replaced_server(context):
    """Trigger: a query continues after its COMMIT on a replaced server, and no endpoint has moved. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1")
    database.require_swap()
    responses = client.run_query("COMMIT; BEGIN")
    is_explained = "has been replaced" in client.last_error and "endpoint" not in client.last_error
    assert_true(is_explained or not list_errors(responses), f"{responses=}: {client.last_error}")


@define_case(timeout_seconds=90)
def check_forced_swap_keeps_connections_with_open_batch_or_copy(context):
    """Trigger: swap --force beside an implicit transaction without Sync, a COPY and a batch that has committed.

    Control: no swap.
    """
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    implicit, copying, committed = (open_wire_client(context, database.writes_uri) for _ in range(3))
    insert = "INSERT INTO orders VALUES ({})".format
    implicit.exchange_messages(encode_statement(insert(1)) + FLUSH, b"C")
    copying.exchange_messages(encode_query("COPY orders FROM STDIN") + encode_message(b"d", b"2\n"), b"G")
    statements = b"".join(map(encode_statement, ("BEGIN", insert(3), "COMMIT", insert(4))))
    committed.exchange_messages(statements + FLUSH, b"C", 4)
    database.require_swap("--force", "--timeout", "1s")
    endings = {implicit: encode_statement(insert(5)) + SYNC, copying: COPY_DONE, committed: SYNC}
    responses = [client.exchange_messages(ending) + client.run_query("SELECT 1") for client, ending in endings.items()]
    expected_errors = [["E:40001"], ["E:40001"], ["E:08007"]] if context.should_inject_fault else [[], [], []]
    assert_equal("errors", [list_errors(found) for found in responses], expected_errors)
    assert_equal("last responses", {tuple(found[-4:]) for found in responses}, {("Z:I", "D:1", "C:SELECT 1", "Z:I")})
    expected_ids = [3] if context.should_inject_fault else [1, 2, 3, 4, 5]
    assert_equal(
        "saved IDs", run_query(database.writes_uri, "SELECT ARRAY(TABLE orders ORDER BY 1)"), [(expected_ids,)]
    )


def use_connection_during_refused_move(context, database, uri):
    """A connection with a temporary table has pipelined a batch, which its server reaches after the refused move."""
    cluster, path = database.cluster, database.cluster.directory / "continue"
    run_query(database.writes_uri, WAIT_FUNCTION)
    cluster.require_command("branch", "create", "shop/other")
    client = open_wire_client(context, uri, timeout_seconds=60)
    client.require_query("CREATE TEMP TABLE staging (id int)")
    client.send_messages(
        encode_query(f"SELECT wait_for_file('{path}')") + encode_statement("TABLE staging", "rows") + SYNC
    )
    wait_for_sleeping_query(database.writes_uri)
    writer = context.open_connection(database.writes_uri)
    writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
    delay_seconds = 3 if context.should_inject_fault else 0
    preparation = start_thread(writer.execute, f"SELECT pg_sleep({delay_seconds}); PREPARE TRANSACTION 'order'")
    wait_until(preparation.done, 0.3 if context.should_inject_fault else 60)
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "other")
    # With the trigger, the waiting query outlasts the move's timeout, after which a revert is a failure.
    require_equal(f"exit code of {result}", result.exit_code, 1 if context.should_inject_fault else REFUSED_EXIT_CODE)
    assert_true("(1 in all): 'order' in database postgres" in str(result.error), f"endpoint set: {result}")
    path.touch()
    responses = client.receive_responses(final_count=2)
    assert_equal(f"errors ({client.last_error})", list_errors(responses), [])
    assert_equal(
        "a write after the refusal", client.run_query("INSERT INTO orders VALUES (2)"), ["C:INSERT 0 1", "Z:I"]
    )


@define_case(timeout_seconds=120)
def check_refused_endpoint_move_keeps_busy_connection(context):
    """Trigger: a transaction is prepared during a move of `writes`. Control: it is prepared before the command."""
    database = Database(context, CREATE_ORDERS, database_flags=("--set=max_prepared_transactions=5",))
    use_connection_during_refused_move(context, database, database.writes_uri)


@define_case(timeout_seconds=120)
def check_refused_endpoint_move_keeps_connection_of_local_gateway(context):
    """Trigger: a transaction is prepared during a move of `writes`. Control: it is prepared before the command."""
    flags = {"cluster_flags": ("--tls",), "database_flags": ("--set=max_prepared_transactions=5",)}
    database = Database(context, CREATE_ORDERS, **flags)
    start_local_gateway(context, database.cluster)
    use_connection_during_refused_move(context, database, get_local_uri(database.writes_uri))


def move_endpoint_after_swap(context, database, uri):
    """The transaction must finish on its branch, keep its table lock and see new commits there, and then move."""
    cluster, path = database.cluster, database.cluster.directory / "continue"
    cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, uri)
    client.require_query("BEGIN", "TABLE orders", "SAVEPOINT step")
    client.send_messages(encode_query(f"SELECT wait_for_file('{path}')"))
    wait_for_sleeping_query(database.writes_uri)
    database.require_swap()
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    run_query(database.writes_uri, "INSERT INTO orders VALUES (1)")
    path.touch()
    responses = client.receive_responses() + client.run_query("SELECT count(*) FROM orders")
    lock_result = try_query(database.writes_uri, "BEGIN", "LOCK orders NOWAIT")
    responses += client.run_query("COMMIT") + client.run_query("SELECT count(*) FROM orders")
    assert_equal(f"rows of {responses=} ({client.last_error})", list_rows(responses), ["1", "1", "0"])
    assert_equal("a conflicting lock", getattr(lock_result, "sqlstate", lock_result), "55P03")


@define_case(timeout_seconds=120)
def check_transaction_that_spans_swap_finishes_on_its_branch(context):
    """Trigger: a statement of a transaction on `reads` runs during a swap, and then `reads` moves. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    move_endpoint_after_swap(context, database, database.reads_uri)


@define_case(timeout_seconds=120)
def check_transaction_of_local_gateway_that_spans_swap_finishes_on_its_branch(context):
    """Trigger: a statement of a transaction on `reads` runs during a swap, and then `reads` moves. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, CREATE_ORDERS, cluster_flags=("--tls", *FAST_STORAGE_FLAGS))
    start_local_gateway(context, database.cluster)
    move_endpoint_after_swap(context, database, get_local_uri(database.reads_uri))


@define_case(timeout_seconds=120)
def check_listener_whose_old_backend_dies_gets_an_error(context):
    """Trigger: a listener's backend is paused with a pending notification, and is terminated during a swap's switch.

    Control: it is neither paused nor terminated.
    """
    database = Database(context, cluster_flags=("--tls", *FAST_STORAGE_FLAGS))
    cluster, listener = database.cluster, context.open_connection(database.writes_uri)
    listener.execute("LISTEN jobs")
    process_id = listener.execute("SELECT pg_backend_pid()").fetchone()[0]
    compute = cluster.wait_for_compute("shop/main")
    backends = [process for process in cluster.list_server_processes(compute) if process.pid == process_id]
    backends *= context.should_inject_fault
    context.callback(send_signal, backends, signal.SIGCONT)
    send_signal(backends, signal.SIGSTOP)
    run_query(database.writes_uri, "NOTIFY jobs")
    send_signal(backends, signal.SIGTERM)
    swap = start_thread(cluster.run_command, "swap", "shop")
    # The gateway waits for 1 s for the old backend's last output.
    log_paths = [cluster.directory / "logs" / f"{name}.log" for name in cluster.list_nodes("compute-agent")]
    wait_until(lambda: swap.done() or any("promoted the standby" in path.read_text() for path in log_paths), 60, 0.01)
    time.sleep(0.3)
    send_signal(backends, signal.SIGCONT)
    require_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)
    result = try_statement(listener, "SELECT 1")
    notification_count = 0 if listener.closed else len(list(listener.notifies(timeout=1)))
    assert_true(listener.closed or notification_count == 1, f"{notification_count=} after {result=}")


@define_case(timeout_seconds=120)
def check_cancel_ends_reader_that_waits_for_lock_on_replaced_server(context):
    """Trigger: a swap while a query of `reads` waits for a prepared transaction, and then a cancel. Control: no swap."""
    database = Database(context, CREATE_ORDERS, database_flags=("--set=max_prepared_transactions=5",))
    run_query(database.writes_uri, "BEGIN", "TRUNCATE orders", "PREPARE TRANSACTION 'cleanup'")
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=30)
    reader.send_messages(encode_query("TABLE orders"))
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    require_condition(
        wait_until(lambda: run_query(database.writes_uri, query) == [(1,)], 30), "the query does not wait"
    )
    database.require_swap()
    reader.send_cancel()
    assert_equal("responses", reader.receive_responses(), ["E:57014", "Z:I"])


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
