"""Read-only transactions and connections whose reads or side effects reach the wrong server."""

import signal

from .clients_support import Database, encode_query, list_errors, list_rows, open_wire_client
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    wait_until,
)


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


@define_case(timeout_seconds=90)
def check_read_only_endpoint_does_not_reset_statement_statistics(context):
    """Trigger: pg_stat_statements_reset through reads. Control: pg_stat_reset, which the endpoint refuses."""
    database = Database(
        context,
        "CREATE EXTENSION pg_stat_statements",
        "CREATE TABLE orders (id int)",
        "INSERT INTO orders VALUES (1)",
        database_flags=("--set", "shared_preload_libraries=pg_stat_statements"),
    )
    function_name = "pg_stat_statements_reset" if context.should_inject_fault else "pg_stat_reset"
    open_wire_client(context, database.reads_uri).run_query(f"SELECT {function_name}()")
    query = "SELECT calls FROM pg_stat_statements WHERE query LIKE 'INSERT INTO orders%'"
    assert_equal("the writer's statistics of its INSERT", run_query(database.writes_uri, query), [(1,)])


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
