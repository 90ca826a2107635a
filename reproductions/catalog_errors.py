"""Errors that depend on the catalogs, in a swap or without the log quorum (SW5, SW7, WR4)."""

import signal

from .clients_support import Database, encode_query, list_errors, open_wire_client
from .connectors import WAIT_FUNCTION
from .harness import assert_equal, assert_true, define_case, require_equal, run_query, send_signal
from .interrupted_reports import EXPENSIVE_QUERY, pause_log_servers
from .outcomes import FAST_STORAGE_FLAGS
from .replaced_server_reads import run_across_swap, wait_for_backends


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
    assert_equal("errors of the request that sets no role", other_errors, [])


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
