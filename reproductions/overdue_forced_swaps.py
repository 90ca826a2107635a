"""Forced swaps that reach their timeout (SW3, docs/swap.md#open-transactions)."""

import signal

from .harness import assert_equal, define_case, require_condition, run_query, run_statement, send_signal
from .unreachable_gateway_transactions import wait_until_unreachable
from .waiting_swaps import NO_LATENCY

CLIENT_COUNT = 8


def insert_order(connection):
    for statement in ("BEGIN", "INSERT INTO orders VALUES (1)", "SELECT pg_sleep(0.2 + random() * 0.3)", "COMMIT"):
        run_statement(connection, statement)


@define_case(timeout_seconds=200)
def check_forced_swap_beside_paused_gateway_lets_short_transactions_finish(context):
    """`--force --timeout 20s` rolls back no transaction of at most 0.5 s on a healthy gateway.

    Trigger: a paused gateway has an open write transaction on another table. Control: its connection is idle.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    writer = context.open_connection(cluster.get_uri("shop", first_gateway="gateway-1"))
    run_statement(writer, "BEGIN; CREATE TABLE other ()" if context.should_inject_fault else "SELECT 1")
    processes = cluster.list_processes("gateway-1")
    send_signal(processes, signal.SIGSTOP)
    wait_until_unreachable(cluster, "gateway-1")
    clients = context.start_clients(cluster.get_uri("shop", first_gateway="gateway-2"), [insert_order] * CLIENT_COUNT)
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "20s", timeout_seconds=90)
    clients.stop_event.set()
    send_signal(processes, signal.SIGCONT)
    for future in clients.futures:
        future.result()
    require_condition(clients.completion_times, "no transaction has committed")
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
    assert_equal("errors of the healthy gateway's clients", clients.failures, [])


@define_case(timeout_seconds=120)
def check_forced_swap_rolls_back_transaction_with_catalog_lock(context):
    """Trigger: an idle transaction has run `REINDEX TABLE pg_statistic` before the swap. Control: of a user's table."""
    cluster = context.start_cluster(*NO_LATENCY)
    connection = context.open_connection(cluster.create_database("shop"))
    run_statement(connection, "CREATE TABLE orders (id int PRIMARY KEY)")
    run_statement(connection, f"BEGIN; REINDEX TABLE {'pg_statistic' if context.should_inject_fault else 'orders'}")
    # The flush puts the lock into the log.
    run_statement(connection, "SELECT pg_logical_emit_message(false, 'flush', '', true)")
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "15s", timeout_seconds=90)
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
