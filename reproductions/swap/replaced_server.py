"""A replaced server returns no stale row or catalog entry."""

import select
import signal
import time

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from reproductions.harness import (
    FIRST_SERVER_PORT,
    QueryFailure,
    assert_equal,
    assert_true,
    convert_error,
    define_case,
    kill_processes,
    open_connection,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import create_token, create_token_branch
from reproductions.support.databases import CREATE_PLAIN_ORDERS, FAST_STORAGE_FLAGS
from reproductions.support.network import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, start_node_in_group
from reproductions.support.sessions import (
    BEGIN_REPORT,
    WAIT_FUNCTION,
    Database,
    pause_log_servers,
    swap_unless_refused,
    wait_for_backends,
)
from reproductions.support.wire import encode_query, list_errors, list_rows, open_wire_client

# The default of the gateway's `server_timeout_seconds`.
SERVER_TIMEOUT_SECONDS = 60
CREATE_SCHEMA = """CREATE TABLE orders (id int);
    CREATE FUNCTION count_after_lock() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_xact_lock(1);
        RETURN (SELECT count(*) FROM orders);
    END $$"""
# Its estimated cost exceeds the default of `jit_above_cost`, although it reads one row.
EXPENSIVE_QUERY = """SELECT count(*) FROM generate_series(1, 1) first_series(a), generate_series(a, a) second_series(b),
    generate_series(b, b) third_series(c), generate_series(c, c)"""
# It is volatile by default, and reads nothing.
CREATE_APPEND_YEAR = """CREATE FUNCTION append_year(text) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN RETURN $1 || to_char(now(), 'YYYY'); END $$"""


@define_case(timeout_seconds=90)
def check_statement_timeout_stops_wait_of_catalog_error_without_quorum(context):
    """Trigger: the log servers are paused before a running request names an absent table. Control: they are not paused."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    query = "SELECT pg_sleep({}); TABLE absent"
    client.run_query(query.format(0))  # It caches the catalogs' pages.
    client.require_query("SET statement_timeout = '7s'")
    client.send_messages(encode_query(query.format(6)))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    with pause_log_servers(context, database):
        responses = client.receive_responses()
    assert_true(list_errors(responses) in (["E:42P01"], ["E:57014"]), f"{responses=} with statement_timeout=7s")


@define_case(timeout_seconds=90)
def check_exception_handler_in_parallel_worker_hides_no_refusal_after_swap(context):
    """Trigger: a swap and unrelated DDL during a report whose parallel worker has a handler for OTHERS. Control: no swap."""
    database = Database(
        context,
        WAIT_FUNCTION,
        "ALTER FUNCTION wait_for_file PARALLEL SAFE; CREATE TABLE orders (id int)",
        """CREATE FUNCTION can_read_table(text) RETURNS bool STABLE PARALLEL SAFE LANGUAGE plpgsql AS $$
            BEGIN RETURN has_table_privilege($1, 'SELECT'); EXCEPTION WHEN OTHERS THEN RETURN false; END $$""",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path = database.cluster.directory / "continue"
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("SET debug_parallel_query = on")
    client.send_messages(encode_query(f"SELECT can_read_table('orders' || repeat('x', wait_for_file('{path}') - 1))"))
    wait_for_backends(database, "wait_event = 'PgSleep' AND backend_type = 'parallel worker'", 1)
    database.require_swap()
    run_query(database.writes_uri, "CREATE TABLE unrelated (id int)")
    path.touch()
    responses = client.receive_responses()
    assert_true(responses[0] in ("D:t", "E:40001"), f"{responses=} for a table that was always readable")


@define_case(timeout_seconds=90)
def check_transaction_with_caught_permission_error_delays_no_swap(context):
    """Trigger: an expensive query fails with 42501 in a subtransaction, and the transaction then calls `format_type`.

    Control: the failing query is cheap.
    """
    database = Database(context, "CREATE TABLE salaries (id int); CREATE ROLE clerk", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("SET ROLE clerk", "BEGIN", "SAVEPOINT attempt")
    query = f"{EXPENSIVE_QUERY}, salaries" if context.should_inject_fault else "TABLE salaries"
    require_equal("the failing statement", client.run_query(query), ["E:42501", "Z:E"])
    client.require_query("ROLLBACK TO attempt", "RELEASE attempt", "SELECT format_type(oid, NULL) FROM pg_type LIMIT 1")
    result = database.cluster.run_command("swap", "shop", "--timeout", "10s")
    assert_equal(f"exit code of {result}", result.exit_code, 0)


def run_across_swap(context, database, expressions, *statements):
    """Return each expression's first response. Its `{}` is an empty text, which it gets after a swap and statements."""
    path = database.cluster.directory / "continue"
    path.unlink(missing_ok=True)
    clients = [open_wire_client(context, database.reads_uri, timeout_seconds=60) for _ in expressions]
    for client, expression in zip(clients, expressions, strict=True):
        empty_text = f"repeat('x', wait_for_file('{path}') - 1)"
        client.send_messages(encode_query(f"SELECT {expression.format(empty_text)}"))
    wait_for_backends(database, "wait_event = 'PgSleep'", len(clients))
    database.require_swap()
    run_query(database.writes_uri, *statements)
    path.touch()
    return [client.receive_responses()[0] for client in clients]


@define_case(timeout_seconds=90)
def check_running_request_sets_new_role_and_search_configuration_after_swap(context):
    """Trigger: running requests name objects in settings, which DDL has created after a swap. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, cluster_flags=FAST_STORAGE_FLAGS)
    expressions = [
        "set_config('role', 'clerk' || {}, true)",
        "set_config('default_text_search_config', 'public.titles' || {}, true)",
    ]
    changes = "CREATE ROLE clerk; CREATE TEXT SEARCH CONFIGURATION titles (COPY = simple)"
    results = run_across_swap(context, database, expressions, changes)
    assert_true(set(results) <= {"D:clerk", "D:public.titles", "E:40001"}, f"{results=}")


@define_case(timeout_seconds=200)
def check_parallel_worker_finds_new_table_after_failover(context):
    """Trigger: the compute agent is paused, and its server is replaced, before the table's creation. Control: no pause."""
    database = Database(
        context,
        WAIT_FUNCTION,
        "ALTER FUNCTION wait_for_file PARALLEL SAFE",
        """CREATE FUNCTION has_orders(int) RETURNS bool STABLE PARALLEL SAFE LANGUAGE plpgsql AS $$
            BEGIN PERFORM FROM orders; RETURN true; EXCEPTION WHEN undefined_table THEN RETURN false; END $$""",
    )
    cluster, compute = database.cluster, database.cluster.get_compute("shop/main")
    path, query = cluster.directory / "continue", "SELECT has_orders(wait_for_file('{}'))"
    client = open_wire_client(context, compute["direct_uri"], timeout_seconds=60)
    client.require_query("SET debug_parallel_query = on", query.format("/"))  # It caches the catalogs' pages.
    client.send_messages(encode_query(query.format(path)))
    wait_for_backends(database, "wait_event = 'PgSleep' AND backend_type = 'parallel worker'", 1)
    if context.should_inject_fault:
        send_signal(cluster.list_processes(compute["node"])[:1], signal.SIGSTOP)
        cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(database.writes_uri, "CREATE TABLE orders (id int)")
    path.touch()
    responses = client.receive_responses()
    assert_true("D:f" not in responses, f"{responses=} after the table's creation")


@define_case(timeout_seconds=90)
def check_running_request_sets_no_revoked_role_after_swap(context):
    """Trigger: running requests set a role whose membership was revoked after a swap. Control: no swap."""
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE ROLE manager; CREATE ROLE clerk IN ROLE manager",
        "ALTER FUNCTION wait_for_file SECURITY DEFINER",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path = database.cluster.directory / "continue"
    wait = f"wait_for_file('{path}')"
    queries = [
        f"SELECT set_config('Role', 'manager' || repeat('x', {wait} - 1), true)",
        f"SELECT {wait}; SET LOCAL ROLE manager",
        f"SELECT set_config('work_mem', {wait} || 'MB', true); SET LOCAL search_path = reports",
    ]
    clients = [open_wire_client(context, database.reads_uri, timeout_seconds=60) for _ in queries]
    for client, query in zip(clients, queries, strict=True):
        client.require_query("SET SESSION AUTHORIZATION clerk")
        client.send_messages(encode_query(query))
    wait_for_backends(database, "wait_event = 'PgSleep'", len(clients))
    database.require_swap()
    run_query(database.writes_uri, "REVOKE manager FROM clerk")
    path.touch()
    *role_errors, other_errors = [list_errors(client.receive_responses()) for client in clients]
    assert_true(all(errors in (["E:42501"], ["E:40001"]) for errors in role_errors), f"{role_errors=}")
    assert_equal(
        "errors of the request that sets no role", other_errors, ["E:40001"] if context.should_inject_fault else []
    )


@define_case(timeout_seconds=120)
def check_function_clause_sets_no_revoked_role_after_swap(context):
    """Trigger: a running statement calls a function with `SET role`, after a swap and a REVOKE. Control: no swap."""
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE ROLE manager; CREATE ROLE clerk IN ROLE manager",
        "ALTER FUNCTION wait_for_file SECURITY DEFINER",
        "CREATE FUNCTION get_role(int) RETURNS name SET role = manager LANGUAGE plpgsql AS 'BEGIN RETURN user; END'",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path = database.cluster.directory / "continue"
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("SET SESSION AUTHORIZATION clerk")
    client.send_messages(encode_query(f"SELECT get_role(wait_for_file('{path}'))"))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    database.require_swap()
    run_query(database.writes_uri, "REVOKE manager FROM clerk")
    path.touch()
    responses = client.receive_responses()
    assert_true(list_errors(responses) in (["E:42501"], ["E:40001"]), f"{responses=} after the REVOKE")


def read_after_sleep(context, messages, batch_count):
    """Send messages to reads, swap and commit a row while they sleep, and return the responses."""
    database = Database(context, "CREATE TABLE orders (id int)")
    reader = open_wire_client(context, database.reads_uri)
    start_time = time.monotonic()
    reader.send_messages(messages)
    time.sleep(0.3)
    swap_unless_refused(database)
    run_query(database.writes_uri, "INSERT INTO orders VALUES (1)")
    require_condition(time.monotonic() - start_time < 7, "the INSERT was acknowledged after the sleep of 8 s")
    return reader.receive_responses(final_count=batch_count)


@define_case(timeout_seconds=90)
def check_pipelined_read_sees_commit_on_new_server(context):
    """Trigger: a swap during the first of two pipelined queries on reads. A commit precedes the second's start."""
    messages = encode_query("SELECT pg_sleep(8)") + encode_query("SELECT count(*) FROM orders")
    responses = read_after_sleep(context, messages, 2)
    assert_true("D:0" not in responses, f"the second query missed an acknowledged commit: responses={responses}")


@define_case(timeout_seconds=90)
def check_polling_function_sees_commit_on_new_server(context):
    """Trigger: a swap while a PL/pgSQL loop on reads polls for a row that is then committed. An error is accepted."""
    block = """DO $$ BEGIN
        FOR attempt IN 1..80 LOOP
            IF EXISTS (SELECT FROM orders) THEN RETURN; END IF;
            PERFORM pg_sleep(0.1);
        END LOOP;
        RAISE 'no row' USING ERRCODE = 'P0002';
        END $$"""
    responses = read_after_sleep(context, encode_query(block), 1)
    assert_true("E:P0002" not in responses, f"80 new snapshots missed an acknowledged commit: responses={responses}")


def start_blocked_count(context, uri):
    """Return the connection that holds the lock, and the Future of a request that counts after it has got that lock."""
    holder, reader = context.open_connection(uri), context.open_connection(uri)
    holder.execute("SELECT count(*), pg_advisory_lock(1) FROM (SELECT count(*) FROM orders) totals")
    count_future = start_thread(try_statement, reader, "SELECT count_after_lock()")
    has_waiter = wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30)
    require_condition(has_waiter, "the request does not wait for the advisory lock")
    return holder, count_future


def assert_count_is_fresh(uri, holder, count_future):
    """The insert is acknowledged before the lock's release, and so before the request takes the count's snapshot."""
    run_query(uri, "INSERT INTO orders VALUES (1)")
    holder.close()
    rows = count_future.result(60)
    assert_true(
        rows == [(1,)] or isinstance(rows, QueryFailure),
        f"a snapshot that was taken after the acknowledged insert has {rows=}, expected [(1,)] or an error",
    )
    return f"{rows=}"


@define_case(timeout_seconds=200)
def check_running_request_takes_no_stale_snapshot_after_failover(context):
    """Trigger: the compute agent is paused, and its server is replaced, while a direct connection's request waits."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_SCHEMA)
    compute = cluster.get_compute("shop/main")
    holder, count_future = start_blocked_count(context, compute["direct_uri"])
    if context.should_inject_fault:
        send_signal(cluster.list_processes(compute["node"])[:1], signal.SIGSTOP)
        cluster.wait_for_compute("shop/main", compute["pid"])
    return assert_count_is_fresh(uri, holder, count_future)


@define_case(timeout_seconds=240)
def check_partitioned_gateway_returns_no_stale_snapshot_after_failover(context):
    """Trigger: a partition separates gateway-1 and the server's host from the other nodes while a request waits."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--gateways", 2)
    cluster.create_database("shop")
    isolated_nodes = [cluster.get_compute("shop/main")["node"], "gateway-1"]
    for name in isolated_nodes:
        cluster.require_command("cluster", "stop-node", name)
        start_node_in_group(cluster, name)
    uris = {
        name: make_conninfo(cluster.get_uri("shop", "writes"), host="127.0.0.1", port=cluster.nodes[name]["data_port"])
        for name in cluster.list_nodes("gateway")
    }
    run_query(uris["gateway-2"], CREATE_SCHEMA)
    require_condition(
        wait_until(lambda: cluster.get_registered_nodes()[isolated_nodes[0]]["reachable"], 30), "no start"
    )
    cluster.require_command("swap", "shop/main", "--to", isolated_nodes[0])
    compute = cluster.get_compute("shop/main")
    holder, count_future = start_blocked_count(context, uris["gateway-1"])
    if context.should_inject_fault:
        other_nodes = [node for name, node in cluster.nodes.items() if name not in isolated_nodes]
        other_ports = [str(node[key]) for node in other_nodes for key in ("control_port", "data_port") if node[key]]
        control_ports = [str(cluster.nodes[name]["control_port"]) for name in isolated_nodes]
        outgoing = f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {', '.join(other_ports)} }} ct mark set 1"
        incoming = f"meta skgid != {ISOLATED_GROUP_ID} tcp dport {{ {', '.join(control_ports)} }}"
        context.enter_context(drop_packets(outgoing, incoming, "ct mark 1"))
        cluster.wait_for_compute("shop/main", compute["pid"])
    return assert_count_is_fresh(uris["gateway-2"], holder, count_future)


@define_case(timeout_seconds=120)
def check_running_request_keeps_old_snapshot_and_takes_no_new_one(context):
    """Trigger: a swap and a commit while requests of reads wait, and then call functions. Control: no swap.

    A stable function has its caller's snapshot. The volatile one catches every error, and must not return a stale row.
    """
    function = (
        "CREATE FUNCTION {} RETURNS int {} LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM orders); {} END'"
    )
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        function.format("count_stable(text)", "STABLE", ""),
        function.format("count_volatile(text)", "VOLATILE", "EXCEPTION WHEN OTHERS THEN RETURN 0;"),
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    requests = [
        "SET work_mem = '5MB'; SELECT count_stable(pg_sleep(12)::text); RESET work_mem",
        "COPY (SELECT count_stable(pg_sleep(12)::text)) TO STDOUT",
        "SELECT count_volatile(pg_sleep(12)::text)",
    ]
    readers = [open_wire_client(context, database.reads_uri, timeout_seconds=60) for _ in requests]
    start_time = time.monotonic()
    for reader, request in zip(readers, requests, strict=True):
        reader.send_messages(encode_query(request))
    time.sleep(0.3)
    swap_unless_refused(database)
    run_query(database.writes_uri, "INSERT INTO orders VALUES (1)")
    is_committed_early = time.monotonic() - start_time < 12
    *stable_responses, responses = (reader.receive_responses() for reader in readers)
    assert_equal("errors with a stable function", [list_errors(found) for found in stable_responses], [[], []])
    is_fresh = list_rows(responses) == ["1"] or list_errors(responses) == ["E:40001"]
    assert_true(is_fresh or not is_committed_early, f"the volatile function got {responses=}")


@define_case(timeout_seconds=90)
def check_later_statement_of_request_sees_commit_after_swap(context):
    """A function on `reads` polls for a row that commits after a swap. Control: no swap."""
    cluster = context.start_cluster()
    cluster.create_database("shop")
    writes_uri, reads_uri = cluster.get_uri("shop", "writes"), cluster.get_uri("shop", "reads")
    run_query(
        writes_uri,
        "CREATE TABLE orders (id int)",
        """CREATE FUNCTION wait_for_order() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            FOR attempt IN 1..150 LOOP
                IF EXISTS (SELECT FROM orders) THEN RETURN true; END IF;
                PERFORM pg_sleep(0.1);
            END LOOP;
            RETURN false;
        END $$""",
    )

    def count_orders_after_sleep():
        connection = context.open_connection(reads_uri)
        try:
            return connection.execute("SELECT pg_sleep(12); SELECT count(*) FROM orders").set_result(1).fetchall()
        except psycopg.Error as error:
            return convert_error(error)

    readers = [start_thread(try_query, reads_uri, "SELECT wait_for_order()"), start_thread(count_orders_after_sleep)]
    time.sleep(1.5)
    swap = cluster.run_command("swap", "shop", "--timeout", "4s") if context.should_inject_fault else None
    run_query(writes_uri, "INSERT INTO orders VALUES (1)")
    require_condition(swap is None or swap.elapsed_seconds < 9, f"the commit came after the readers' sleep: {swap}")
    results = [reader.result(30) for reader in readers]
    stale_results = [result for result in results if result in ([(False,)], [(0,)])]
    assert_equal(f"results of snapshots taken seconds after the commit ({swap})", stale_results, [])
    return f"{results=} swap: {swap}"


@define_case(timeout_seconds=120)
def check_direct_connection_ends_after_swap_beside_report(context):
    """A direct connection holds a table lock at a swap, and a REPEATABLE READ report then reads that table.

    Control: the direct connection closes before the swap.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    run_query(cluster.get_uri("shop", "writes"), "CREATE TABLE orders (id int)")
    report = open_connection(cluster.get_uri("shop", "reads"))  # Closing it under a blocked thread crashes libpq.
    run_statement(report, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
    direct = context.open_connection(cluster.get_compute("shop/main")["direct_uri"])
    run_statement(direct, "BEGIN; ALTER TABLE orders ADD note text")
    if not context.should_inject_fault:
        direct.close()
    time.sleep(0.5)
    cluster.require_command("swap", "shop", "--timeout", "10s")
    reader = start_thread(try_statement, report, "SELECT count(*) FROM orders")

    def get_states():
        return reader.done(), not direct.closed and not select.select([direct.fileno()], [], [], 0)[0]

    # A terminated backend releases its locks before it closes its socket.
    wait_until(lambda: get_states() == (True, False), 20)
    states = get_states()
    direct.close()
    assert_equal("20 s after the swap, (report answered, direct connection open)", states, (True, False))
    return f"result={reader.result()}"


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


@define_case(timeout_seconds=180)
def check_gateway_holds_request_without_quorum_for_server_timeout(context):
    """Trigger: two log servers are killed before a direct and a gateway connection send a request. Control: none is."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    direct_client = open_wire_client(context, cluster.get_compute("shop/main")["direct_uri"], timeout_seconds=20)
    client = open_wire_client(context, database.writes_uri, timeout_seconds=SERVER_TIMEOUT_SECONDS + 15)
    if not context.should_inject_fault:
        return assert_equal(
            "errors", list_errors(direct_client.run_query("SELECT 1") + client.run_query("SELECT 1")), []
        )
    kill_processes(cluster.list_processes(*cluster.list_nodes("log-server")[:2]))
    # By then the gateway has learned that the server has no lease.
    direct_errors = wait_until(lambda: list_errors(direct_client.run_query("SELECT 1")), 30)
    assert_equal("errors of the direct request", direct_errors, ["FATAL:57P01", "closed"])
    start_time = time.monotonic()
    assert_equal("responses through the gateway", client.run_query("SELECT 1"), ["FATAL:57P01", "closed"])
    elapsed_seconds = time.monotonic() - start_time
    assert_true(
        elapsed_seconds >= SERVER_TIMEOUT_SECONDS, f"the gateway ended the request after {elapsed_seconds=:.1f}"
    )
    return f"{elapsed_seconds=:.1f}"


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


def assert_new_table_is_found_after_failover(context, is_direct, database_flags=()):
    database = Database(context, database_flags=database_flags)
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


@define_case(timeout_seconds=200)
def check_direct_connection_gets_no_outdated_catalog_error_without_error_logging(context):
    """Trigger: the same failover, with direct requests and log_min_messages=fatal. Control: no pause."""
    assert_new_table_is_found_after_failover(
        context, is_direct=True, database_flags=("--set", "log_min_messages=fatal")
    )


@define_case(timeout_seconds=90)
def check_compiled_statement_reads_no_stale_catalog_after_swap(context):
    """Trigger: a running statement with a JIT plan looks up a table that DDL has created after a swap. Control: no swap."""
    flags = ("--set", "jit_above_cost=0")
    database = Database(context, WAIT_FUNCTION, cluster_flags=FAST_STORAGE_FLAGS, database_flags=flags)
    expressions = ["to_regclass('orders' || {}) IS NOT NULL FROM generate_series(1, 1)"]
    results = run_across_swap(context, database, expressions, "CREATE TABLE orders (id int)")
    assert_true(set(results) <= {"D:t", "E:40001"}, f"{results=}")


def get_port(uri):
    return int(conninfo_to_dict(uri)["port"])


def start_cluster_with_ports(context, port_count):
    ports = f"{FIRST_SERVER_PORT}-{FIRST_SERVER_PORT + port_count - 1}"
    return context.start_cluster(*FAST_STORAGE_FLAGS, settings={"compute_agent.server_ports": ports})


@define_case(timeout_seconds=150)
def check_direct_uri_does_not_reach_another_branch(context):
    """Trigger: a deleted test branch's server port is given to production's next server.

    The range server_ports has 4 ports, so that reuse takes few starts. Control: production is not swapped.
    """
    cluster = start_cluster_with_ports(context, 4)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
    cluster.require_command("branch", "create", "shop/test")
    run_query(cluster.get_uri("shop/test"), "SELECT 1")
    direct_uri = cluster.wait_for_compute("shop/test")["direct_uri"]
    cluster.require_command("branch", "delete", "shop/test")
    for _ in range(16 if context.should_inject_fault else 0):
        cluster.run_command("swap", "shop")
        if get_port(cluster.wait_for_compute("shop/main")["direct_uri"]) == get_port(direct_uri):
            break
        time.sleep(4.5)
    result = try_query(direct_uri, "DELETE FROM orders")
    row_count = run_query(uri, "SELECT count(*) FROM orders")[0][0]
    assert_equal(f"production's row_count after the test branch's direct_uri answered {result}", row_count, 100)


@define_case(timeout_seconds=170)
def check_direct_read_on_replacement_is_fresh(context):
    """Trigger: a swap's replacement gets the port of an earlier primary, whose direct_uri a client still uses.

    The range server_ports has 2 ports, and an open transaction delays the switch. Control: the current direct_uri.
    """
    cluster = start_cluster_with_ports(context, 2)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "CREATE TABLE blockers (id int)")
    first_compute = cluster.wait_for_compute("shop/main")
    cluster.require_command("swap", "shop")
    time.sleep(6)
    direct_uri = (first_compute if context.should_inject_fault else cluster.wait_for_compute("shop/main"))["direct_uri"]
    writer, blocker = context.open_connection(uri), context.open_connection(uri)
    run_statement(blocker, "BEGIN; INSERT INTO blockers VALUES (1)")
    swap = start_thread(cluster.run_command, "swap", "shop", "--timeout", "60s")
    stale_count = read_count = 0
    if wait_until(lambda: try_query(direct_uri, "SELECT 1") == [(1,)], 15):
        reader = context.open_connection(direct_uri)
        deadline = time.monotonic() + 10
        while read_count < 500 and time.monotonic() < deadline:
            read_count += 1
            run_statement(writer, f"INSERT INTO orders VALUES ({read_count})")
            result = try_statement(reader, "SELECT max(id) FROM orders")
            stale_count += not isinstance(result, QueryFailure) and result != [(read_count,)]
    run_statement(blocker, "COMMIT")
    require_condition(swap.result().exit_code == 0, f"branchline swap: {swap.result()}")
    assert_true(stale_count == 0, f"{stale_count=} of {read_count=} reads missed an acknowledged commit")
    return f"{read_count=}"


@define_case(timeout_seconds=120)
def check_request_after_rollback_of_failed_report_sees_commit_after_swap(context):
    """Trigger: a failed transaction on reads spans a swap, in a session whose default isolation is REPEATABLE READ.

    Control: the default isolation is READ COMMITTED. Both runs swap.
    """
    database = Database(context, "CREATE TABLE stock AS SELECT 1 AS quantity")
    client = open_wire_client(context, database.reads_uri)
    isolation = "REPEATABLE READ" if context.should_inject_fault else "READ COMMITTED"
    client.require_query(f"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN")
    require_equal("the failing statement", client.run_query("SELECT 1 / 0"), ["E:22012", "Z:E"])
    database.cluster.require_command("swap", "shop")
    run_query(database.writes_uri, "UPDATE stock SET quantity = 2")
    responses = client.run_query("ROLLBACK; SELECT quantity FROM stock")
    assert_true(
        list_errors(responses) or list_rows(responses) == ["2"],
        f"a new transaction missed the acknowledged quantity=2: {responses}",
    )
    return responses


@define_case(timeout_seconds=120)
def check_report_on_replaced_server_loses_no_slot_change(context):
    """Trigger: a swap while REPEATABLE READ READ ONLY transactions on writes are open. They then change slots."""
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')",
        "SELECT pg_create_physical_replication_slot('obsolete')",
        "INSERT INTO orders VALUES (1)",
        database_flags=("--set", "wal_level=logical"),
    )
    count_slots = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = '{}'".format
    count_changes = "SELECT count(*) FROM pg_logical_slot_{}_changes('changes', NULL, NULL)".format
    checks = {
        count_changes("get"): (count_changes("peek"), 0),
        "SELECT pg_create_physical_replication_slot('replica')": (count_slots("replica"), 1),
        "SELECT pg_drop_replication_slot('obsolete')": (count_slots("obsolete"), 0),
    }
    clients = {statement: open_wire_client(context, database.writes_uri) for statement in checks}
    for client in clients.values():
        client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "TABLE orders")
    database.require_swap()
    lost_statements = []
    for statement, (query, expected_count) in checks.items():
        is_acknowledged = not list_errors(clients[statement].run_query(statement) + clients[statement].run_query("END"))
        if is_acknowledged and run_query(database.writes_uri, query) != [(expected_count,)]:
            lost_statements.append(statement)
    assert_equal("acknowledged statements without effect", lost_statements, [])


@define_case(timeout_seconds=120)
def check_chain_on_replaced_server_starts_no_transaction_on_previous_branch(context):
    """Trigger: a swap during a transaction on reads, before reads moves and COMMIT AND CHAIN starts the next one."""
    database = Database(context, "CREATE TABLE stock AS SELECT 'intact' AS state")
    database.cluster.require_command("branch", "create", "shop/restored")
    run_query(database.writes_uri, "UPDATE stock SET state = 'damaged'")
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE stock")
    database.require_swap()
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    responses = client.run_query("COMMIT AND CHAIN") + client.run_query("TABLE stock")
    assert_true(
        list_errors(responses) or list_rows(responses) == ["intact"],
        f"a transaction that began after the move has read the previous branch: {responses}",
    )
    return responses


@define_case(timeout_seconds=90)
def check_report_on_replaced_server_reports_no_ineffective_termination(context):
    """Trigger: a swap during a REPEATABLE READ transaction, which then terminates a backend. Control: no swap."""
    database = Database(context)
    target, client = (open_wire_client(context, uri) for uri in (database.writes_uri, database.reads_uri))
    (backend_pid,) = list_rows(target.run_query("SELECT pg_backend_pid()"))
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
    database.require_swap()
    response = client.run_query(f"SELECT pg_terminate_backend({backend_pid})")[0]
    assert_equal("the response", response, "E:40001" if context.should_inject_fault else "D:t")


@define_case(timeout_seconds=120)
def check_later_statement_of_request_sees_commit_after_failover(context):
    """Trigger: the agent is paused while a request runs, so its server is replaced. The request then reads again."""
    database = Database(
        context,
        "CREATE TABLE stock AS SELECT 1 AS quantity",
        """CREATE FUNCTION wait_for_file(path text) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN WHILE pg_stat_file(path, true) IS NULL LOOP PERFORM pg_sleep(0.01); END LOOP; END $$""",
    )
    cluster, signal_path = database.cluster, database.cluster.directory / "committed"
    compute = cluster.get_compute("shop/main")
    uris = {"writes": database.writes_uri, "reads": database.reads_uri, "direct": compute["direct_uri"]}
    clients = {name: open_wire_client(context, uri) for name, uri in uris.items()}
    for client in clients.values():
        # The later statement then needs no page from the paused agent.
        client.require_query("TABLE stock", f"SELECT wait_for_file('{cluster.directory}')")
        client.send_messages(encode_query(f"SELECT wait_for_file('{signal_path}'); TABLE stock"))
    count_waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    are_running = wait_until(lambda: run_query(database.writes_uri, count_waiters) == [(len(clients),)], 20)
    require_condition(are_running, "the requests have not started")
    if context.should_inject_fault:
        send_signal(cluster.list_processes(compute["node"])[:1], signal.SIGSTOP)
        cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(database.writes_uri, "UPDATE stock SET quantity = 2")
    signal_path.touch()
    responses = {name: client.receive_responses() for name, client in clients.items()}
    stale_names = [name for name in clients if "1" in list_rows(responses[name])]
    assert_equal("connections whose new snapshot missed the acknowledged quantity=2", stale_names, [])
    return responses


@define_case(timeout_seconds=120)
def check_catalog_lookup_spans_swap_unless_its_catalog_changes(context):
    """Trigger: running statements look up objects after a swap and autovacuum, after a swap and a temporary table, and after a
    swap and DDL that changes their results. Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders (id int); CREATE ROLE clerk; CREATE ROLE manager",
        cluster_flags=FAST_STORAGE_FLAGS,
        database_flags=("--set", "autovacuum_naptime=1"),
    )
    expressions = [
        "('open' || {})::status",
        "pg_input_is_valid('paid' || {}, 'status')",
        "pg_has_role('clerk' || {}, 'manager', 'MEMBER')",
        "has_table_privilege('clerk' || {}, 'orders', 'SELECT')",
        "to_regclass('orders' || {}) IS NULL",
    ]
    insertion = "INSERT INTO orders SELECT generate_series(1, 1000); SELECT pg_stat_force_next_flush()"
    analysis_wait = """DO $$ BEGIN
        WHILE NOT EXISTS (SELECT FROM pg_stats WHERE tablename = 'orders') LOOP PERFORM pg_sleep(0.1); END LOOP; END $$"""
    results = run_across_swap(context, database, expressions, insertion, analysis_wait)
    assert_equal("results after writes", results, ["D:open", "D:f", "D:f", "D:f", "D:f"])
    results = run_across_swap(context, database, expressions[:3], "CREATE TEMPORARY TABLE batch (id int)")
    assert_equal("results after other DDL", results, ["D:open", "D:f", "D:f"])
    changes = "ALTER TYPE status ADD VALUE 'paid'; GRANT manager TO clerk; GRANT SELECT ON orders TO clerk"
    results = run_across_swap(context, database, expressions[:4], changes)
    expected = ["E:40001"] * 4 if context.should_inject_fault else ["D:open", "D:t", "D:t", "D:t"]
    assert_equal("results after the changes", results, expected)


@define_case(timeout_seconds=90)
def check_domain_check_in_simple_expression_reads_nothing_stale_after_swap(context):
    """Trigger: after a swap, a volatile function parses an array of a domain whose check reads a changed large object.

    Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        "SELECT lo_from_bytea(7000, 'old'); CREATE DOMAIN new_object AS oid CHECK (lo_get(VALUE) = 'new')",
        "CREATE FUNCTION cast_array(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::new_object[]; END $$",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    results = run_across_swap(context, database, ["cast_array('{{7000}}' || {})"], "SELECT lo_put(7000, 0, 'new')")
    assert_true(set(results) <= {"D:{7000}", "E:40001"}, f"{results=}")


@define_case(timeout_seconds=120)
def check_token_deletion_ends_reader_on_replaced_server(context):
    """Trigger: the token's branch is swapped while branch_owner has a read-only transaction open."""
    cluster = context.start_cluster()
    run_query(cluster.create_database("shop"), "CREATE TABLE customers AS SELECT 'alice' AS name")
    reader = open_wire_client(
        context, create_token_branch(cluster, create_token(cluster, "bot", "branches"), "shop/ci")
    )
    reader.require_query(BEGIN_REPORT, "SELECT 1")
    if context.should_inject_fault:
        cluster.require_command("swap", "shop/ci")
    cluster.require_command("token", "delete", "bot")
    time.sleep(20)
    responses = reader.run_query("SELECT name FROM customers")
    assert_true(not list_rows(responses), f"the session reads a table 20 s after its token's deletion: {responses}")


@define_case(timeout_seconds=120)
def check_statement_timeout_ends_reader_behind_prepared_lock_across_swap(context):
    """Trigger: a swap while a query of reads, with a statement_timeout of 5 s, waits for a prepared transaction."""
    database = Database(context, "CREATE TABLE orders (id int)", database_flags=("--set=max_prepared_transactions=5",))
    run_query(database.writes_uri, "BEGIN", "TRUNCATE orders", "PREPARE TRANSACTION 'cleanup'")
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=30)
    reader.require_query("SET statement_timeout = '5s'")
    reader.send_messages(encode_query("SELECT * FROM orders"))
    database.require_swap()
    assert_equal("errors within 30 s", list_errors(reader.receive_responses()), ["E:57014"])
    assert_equal("the next query's rows", list_rows(reader.run_query("SELECT 1")), ["1"])


@define_case(timeout_seconds=120)
def check_idle_stop_spares_reader_on_replaced_server(context):
    """Trigger: two swaps of a branch without an endpoint, whose only connection is a busy report."""
    cluster = context.start_cluster(settings={"controller.idle_timeout_seconds": 5})
    run_query(cluster.create_database("shop"), "CREATE TABLE customers AS SELECT 'alice' AS name")
    cluster.require_command("branch", "create", "shop/export")
    reader = open_wire_client(context, cluster.get_uri("shop/export"))
    reader.require_query(BEGIN_REPORT, "SELECT 1")
    if context.should_inject_fault:
        for _ in range(2):
            cluster.require_command("swap", "shop/export")
    for elapsed_seconds in range(30):
        responses = reader.run_query("SELECT name FROM customers")
        assert_true(not list_errors(responses), f"elapsed_seconds={elapsed_seconds}: {responses} {reader.last_error}")
        time.sleep(1)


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
def check_refused_request_names_replaced_server(context):
    """Trigger: a query continues after its COMMIT on a replaced server, and no endpoint has moved. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1")
    database.require_swap()
    responses = client.run_query("COMMIT; BEGIN")
    is_explained = "has been replaced" in client.last_error and "endpoint" not in client.last_error
    assert_true(is_explained or not list_errors(responses), f"{responses=}: {client.last_error}")


@define_case(timeout_seconds=120)
def check_cancel_ends_reader_that_waits_for_lock_on_replaced_server(context):
    """Trigger: a swap while a query of `reads` waits for a prepared transaction, and then a cancel. Control: no swap."""
    database = Database(context, CREATE_PLAIN_ORDERS, database_flags=("--set=max_prepared_transactions=5",))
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
def check_report_with_volatile_function_that_reads_nothing_spans_swap(context):
    """Trigger: a swap while reports on `reads` call a PL/pgSQL function that only formats now().

    Outside that function, each report or its transaction also calls a function that reads no table. Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE EXTENSION pg_trgm",
        "CREATE TABLE customers AS SELECT 'alice' AS name",
        "CREATE FUNCTION format_year(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN to_char(now(), 'YYYY'); END $$",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path = database.cluster.directory / "continue"
    reports = {
        "similarity operator": ([], "name % 'alice'"),
        "pg_column_size": ([], "pg_column_size(name) > 0"),
        "earlier current_schema": (["BEGIN", "SELECT current_schema()"], "true"),
    }
    clients = {name: open_wire_client(context, database.reads_uri, timeout_seconds=60) for name in reports}
    for name, (statements, condition) in reports.items():
        clients[name].require_query(*statements)
        query = f"SELECT format_year(wait_for_file('{path}')) FROM customers WHERE {condition}"
        clients[name].send_messages(encode_query(query))
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, query) == [(3,)], 30), "a query is not running")
    database.require_swap()
    path.touch()
    errors = {name: list_errors(client.receive_responses()) for name, client in clients.items()}
    assert_equal("errors", errors, {name: [] for name in reports})


@define_case(timeout_seconds=90)
def check_running_statement_reads_no_stale_catalog_after_swap(context):
    """Trigger: a swap and then DDL, before running statements on `reads` look up the new objects. Control: no swap."""
    function = "CREATE FUNCTION {}(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::{}; END $$"
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE TYPE status AS ENUM ('open')",
        function.format("cast_label", "status"),
        function.format("cast_type_name", "regtype"),
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path, names = database.cluster.directory / "continue", ("cast_label", "cast_type_name", "to_regclass")
    clients = {name: open_wire_client(context, database.reads_uri, timeout_seconds=60) for name in names}
    for name, client in clients.items():
        client.send_messages(encode_query(f"SELECT {name}(repeat('paid', wait_for_file('{path}')))"))
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, query) == [(3,)], 30), "a query is not running")
    database.require_swap()
    run_query(database.writes_uri, "ALTER TYPE status ADD VALUE 'paid'", "CREATE TABLE paid (id int)")
    path.touch()
    results = {name: client.receive_responses()[0] for name, client in clients.items()}
    assert_true(set(results.values()) <= {"D:paid", "E:40001"}, f"{results=}")
