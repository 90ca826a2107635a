"""Running reports and read-only transactions in a swap, or without the log quorum (SW5, SW7, WR4)."""

import contextlib
import signal

import psutil

from .clients_support import Database, encode_query, list_errors, list_rows, open_wire_client
from .connectors import WAIT_FUNCTION
from .harness import assert_equal, assert_true, define_case, require_condition, run_query, send_signal, wait_until
from .outcomes import FAST_STORAGE_FLAGS
from .replaced_server_reads import run_across_swap, wait_for_backends

# Its estimated cost exceeds the default of `jit_above_cost`, although it reads one row.
EXPENSIVE_QUERY = """SELECT count(*) FROM generate_series(1, 1) first_series(a), generate_series(a, a) second_series(b),
    generate_series(b, b) third_series(c), generate_series(c, c)"""
# It is volatile by default, and reads nothing.
CREATE_APPEND_YEAR = """CREATE FUNCTION append_year(text) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN RETURN $1 || to_char(now(), 'YYYY'); END $$"""


@contextlib.contextmanager
def pause_log_servers(context, database):
    """A control run pauses nothing."""
    names = database.cluster.list_nodes("log-server")
    processes = database.cluster.list_processes(*names) if context.should_inject_fault else []
    send_signal(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)


def build_wait_loop(path):
    return f"DO $$ BEGIN WHILE pg_stat_file('{path}', true) IS NULL LOOP PERFORM pg_sleep(0.1); END LOOP; END $$"


@define_case(timeout_seconds=90)
def check_transaction_with_catalog_function_delays_no_swap(context):
    """Trigger: a connection has once run an expensive query, and a later transaction has called `format_type`.

    Control: the earlier query is cheap.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query(EXPENSIVE_QUERY if context.should_inject_fault else "SELECT 1")
    client.require_query("BEGIN", "SELECT format_type(oid, NULL) FROM pg_type LIMIT 1")
    result = database.cluster.run_command("swap", "shop", "--timeout", "10s")
    assert_equal(f"exit code of {result}", result.exit_code, 0)
    assert_equal("the next responses", client.run_query("SELECT 1"), ["D:1", "C:SELECT 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_report_with_nested_query_and_volatile_function_spans_swap(context):
    """Trigger: a swap during two reports, which afterwards call a volatile function that reads nothing.

    The first has called `pg_has_role` in a query below a simple expression, before the swap. The second has caught an error
    of a simple expression, and then calls `pg_has_role` in a stable function's query. Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        CREATE_APPEND_YEAR,
        """CREATE FUNCTION count_roles(text) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
            BEGIN RETURN (SELECT count(*) FROM pg_roles WHERE rolname = $1 AND pg_has_role(oid, 'MEMBER')); END $$""",
        "CREATE FUNCTION format_count(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN count_roles($1); END $$",
        """CREATE FUNCTION parse_date(text) RETURNS date LANGUAGE plpgsql AS $$
            BEGIN RETURN $1::date; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$""",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    expressions = [
        "format_count('clerk'), append_year({})",
        "parse_date('invalid'), count_roles({}), append_year('')",
    ]
    results = run_across_swap(context, database, expressions, "SELECT 1")
    assert_equal("errors of the reports", list_errors(results), [])


@define_case(timeout_seconds=90)
def check_statement_timeout_stops_running_function_without_quorum(context):
    """Trigger: the log servers are paused when the timeout of a running loop expires. Control: they are not paused."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("SET statement_timeout = '7s'")
    client.send_messages(encode_query(build_wait_loop(database.cluster.directory / "absent")))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    with pause_log_servers(context, database):
        responses = client.receive_responses()
    assert_equal("the responses", responses, ["E:57014", "Z:I"])


@define_case(timeout_seconds=120)
def check_running_repeatable_read_report_outlasts_loss_of_quorum(context):
    """Trigger: the log servers are paused until new requests fail, while a report with a fixed snapshot runs.

    Control: they are not paused.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    path = database.cluster.directory / "continue"
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    probes = [open_wire_client(context, database.cluster.get_compute("shop/main")["direct_uri"]) for _ in range(2)]
    reader.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1")
    reader.send_messages(encode_query(build_wait_loop(path)))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    with pause_log_servers(context, database):
        # The second probe's wait begins after any wait of the report has begun.
        for probe in probes if context.should_inject_fault else ():
            has_failed = wait_until(lambda probe=probe: list_errors(probe.run_query("SELECT 1")), 30)
            require_condition(has_failed, "a new request succeeds without the quorum")
    path.touch()
    assert_equal("the report's responses", reader.receive_responses(), ["C:DO", "Z:T"])


@define_case(timeout_seconds=90)
def check_cancellation_during_commit_stops_later_lock_wait(context):
    """Trigger: a query is cancelled during its commit, and its next statement needs a locked table.

    Control: it is cancelled during the wait for that lock.
    """
    database = Database(context, "CREATE TABLE orders (id int)", "CREATE TABLE items (id int)")
    context.open_connection(database.writes_uri).execute("BEGIN; LOCK items")
    client = open_wire_client(context, database.writes_uri, timeout_seconds=60)
    backend = psutil.Process(int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0]))
    client.require_query("SET lock_timeout = '15s'", "BEGIN", "INSERT INTO orders VALUES (1)")
    with pause_log_servers(context, database):
        client.send_messages(encode_query("COMMIT; TABLE items"))
        title = "COMMIT" if context.should_inject_fault else "SELECT waiting"
        has_title = wait_until(lambda: title in " ".join(backend.cmdline()), 10, 0.01)
        require_condition(has_title, f"the backend's title lacks {title!r}")
        send_signal([backend], signal.SIGINT)
    assert_equal("the responses", client.receive_responses(), ["C:COMMIT", "E:57014", "Z:I"])


@define_case(timeout_seconds=90)
def check_running_statement_finds_new_search_configuration_and_type_after_swap(context):
    """Trigger: running statements look up objects that DDL has created after a swap. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, cluster_flags=FAST_STORAGE_FLAGS)
    expressions = [
        "pg_input_is_valid('titles' || {}, 'regconfig')",
        "pg_input_is_valid('words' || {}, 'regdictionary')",
        "pg_input_is_valid('clerk=r/clerk' || {}, 'aclitem')",
        "pg_input_is_valid('open', 'status' || {})",
    ]
    changes = """CREATE TEXT SEARCH CONFIGURATION titles (COPY = simple); CREATE ROLE clerk;
        CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = simple); CREATE TYPE status AS ENUM ('open')"""
    results = run_across_swap(context, database, expressions, changes)
    assert_true(set(results) <= {"D:t", "E:40001"}, f"{results=}")


@define_case(timeout_seconds=90)
def check_transaction_continues_after_running_catalog_function_in_swap(context):
    """Trigger: a connection has once run an expensive query, and a statement with `format_type` runs during a swap.

    Control: the earlier query is cheap.
    """
    database = Database(context, WAIT_FUNCTION, cluster_flags=FAST_STORAGE_FLAGS)
    path = database.cluster.directory / "continue"
    client = open_wire_client(context, database.reads_uri)
    client.require_query(EXPENSIVE_QUERY if context.should_inject_fault else "SELECT 1", "BEGIN")
    client.send_messages(encode_query(f"SELECT format_type(22 + wait_for_file('{path}'), NULL)"))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    database.cluster.require_command("swap", "shop")
    path.touch()
    assert_equal("the statement's responses", client.receive_responses(), ["D:integer", "C:SELECT 1", "Z:T"])
    assert_equal("the next responses", client.run_query("SELECT 1"), ["D:1", "C:SELECT 1", "Z:T"])


def assert_new_table_is_found(context, database, uri, replace_server):
    """Two running requests first name a table after `replace_server` and the table's acknowledged creation."""
    path = database.cluster.directory / "continue"
    function = """CREATE FUNCTION count_orders(int) RETURNS bigint LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT count(*) FROM orders); EXCEPTION WHEN undefined_table THEN RETURN 0; END $$"""
    run_query(database.writes_uri, WAIT_FUNCTION, function)
    queries = ["SELECT count_orders(wait_for_file('{}'))", "SELECT wait_for_file('{}'); TABLE orders"]
    clients = [open_wire_client(context, uri, timeout_seconds=60) for _ in queries]
    for client, query in zip(clients, queries, strict=True):
        client.run_query(query.format("/"))  # It caches the catalogs' pages.
        client.send_messages(encode_query(query.format(path)))
    wait_for_backends(database, "wait_event = 'PgSleep'", len(clients))
    if context.should_inject_fault:
        replace_server()
    run_query(database.writes_uri, "CREATE TABLE orders AS SELECT 1 AS id")
    path.touch()
    responses = [response for client in clients for response in client.receive_responses()]
    assert_true(not {"D:0", "E:42P01"} & set(responses), f"{responses=} after the table's creation")


@define_case(timeout_seconds=90)
def check_later_query_of_running_request_finds_new_table_after_swap(context):
    """Trigger: a swap precedes the table's creation. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    assert_new_table_is_found(context, database, database.reads_uri, database.require_swap)


def assert_new_table_is_found_after_failover(context, is_direct):
    database = Database(context)
    cluster, compute = database.cluster, database.cluster.get_compute("shop/main")

    def replace_server():
        send_signal(cluster.list_processes(compute["node"])[:1], signal.SIGSTOP)
        cluster.wait_for_compute("shop/main", compute["pid"])

    uri = compute["direct_uri"] if is_direct else database.reads_uri
    assert_new_table_is_found(context, database, uri, replace_server)


@define_case(timeout_seconds=200)
def check_later_query_of_running_request_finds_new_table_after_failover(context):
    """Trigger: the compute agent is paused, and its server is replaced, before the table's creation. Control: no pause."""
    assert_new_table_is_found_after_failover(context, is_direct=True)


@define_case(timeout_seconds=200)
def check_later_query_through_gateway_finds_new_table_after_failover(context):
    """Trigger: the same failover, with requests on `reads`. Control: no pause."""
    assert_new_table_is_found_after_failover(context, is_direct=False)


@define_case(timeout_seconds=90)
def check_compiled_statement_reads_no_stale_catalog_after_swap(context):
    """Trigger: a running statement with a JIT plan looks up a table that DDL has created after a swap. Control: no swap."""
    flags = ("--set", "jit_above_cost=0")
    database = Database(context, WAIT_FUNCTION, cluster_flags=FAST_STORAGE_FLAGS, database_flags=flags)
    expressions = ["to_regclass('orders' || {}) IS NOT NULL FROM generate_series(1, 1)"]
    results = run_across_swap(context, database, expressions, "CREATE TABLE orders (id int)")
    assert_true(set(results) <= {"D:t", "E:40001"}, f"{results=}")
