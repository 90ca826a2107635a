"""Sessions that still depend on the old server after a swap's switch: listeners, cursors and readers."""

import time

from .access_support import create_token, create_token_branch
from .clients_support import Database, encode_query, list_errors, list_rows, open_wire_client
from .harness import assert_equal, assert_true, define_case, require_condition, require_equal, run_query, start_thread

BEGIN_REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"


@define_case(timeout_seconds=120)
def check_listener_misses_no_notification_silently_after_failed_transaction(context):
    """Trigger: a listener has rolled back a failed transaction. The last commit before a switch then notifies it.

    Control: the listener's transaction does not fail. Both runs swap.
    """
    notification_count = 5000
    database = Database(context)
    listener = open_wire_client(context, database.writes_uri, timeout_seconds=5)
    notifier = open_wire_client(context, database.writes_uri)
    listener.require_query("LISTEN jobs", "BEGIN")
    listener.run_query("SELECT 1 / 0" if context.should_inject_fault else "SELECT 1")
    listener.require_query("ROLLBACK")
    notifier.require_query(
        "BEGIN",
        f"SELECT count(pg_notify('jobs', id || repeat('x', 2000))) FROM generate_series(1, {notification_count}) id",
    )
    swap = start_thread(database.cluster.run_command, "swap", "shop")
    time.sleep(5)
    require_condition(not swap.done(), "the swap did not wait for the notifier's transaction")
    reception = start_thread(listener.receive_responses, b"A", notification_count)
    notifier.require_query("COMMIT")
    responses = reception.result()
    require_equal("exit code of the swap", swap.result().exit_code, 0)
    responses += listener.run_query("SELECT 1")
    if any(response.startswith("FATAL:") for response in responses):
        return f"the connection ended: {listener.last_error}"
    received_count = sum(response.startswith("A:") for response in responses)
    assert_equal("notifications of a listener that got no error", received_count, notification_count)
    return None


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
