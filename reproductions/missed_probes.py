"""Nodes that miss the controllers' probes for a short time, and then return with their work."""

import signal
import time

from .harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)

NO_LATENCY = ("--object-latency", "none")


def pause_node(cluster, name, extra_seconds=1):
    """Pause the node's own process until it has been unreachable for extra_seconds."""

    def wait_for_reachability(expected):
        has_changed = wait_until(lambda: cluster.get_registered_nodes()[name]["reachable"] == expected, 30)
        require_condition(has_changed, f"reachable of {name} is not {expected}")

    processes = cluster.list_processes(name)[:1]
    send_signal(processes, signal.SIGSTOP)
    wait_for_reachability(False)
    time.sleep(extra_seconds)
    send_signal(processes, signal.SIGCONT)
    wait_for_reachability(True)


@define_case(timeout_seconds=150)
def check_drain_waits_for_transaction_after_gateway_misses_probes(context):
    """A gateway can be stopped once `node drain` has returned.

    Trigger: while the drain waits for a transaction, the gateway pauses for about 6 s.
    Control: it keeps running.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    writer = context.open_connection(cluster.get_uri("shop", "writes", first_gateway="gateway-1"))
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    drain = start_thread(cluster.run_command, "node", "drain", "gateway-1")
    time.sleep(2)
    require_condition(not drain.done(), "the drain did not wait for the transaction")
    if context.should_inject_fault:
        pause_node(cluster, "gateway-1", extra_seconds=5)
    time.sleep(2)
    require_condition(try_statement(writer, "SELECT id FROM orders") == [(1,)], "the pause ended the transaction")
    if drain.done() and drain.result().exit_code == 0:
        cluster.require_command("cluster", "stop-node", "gateway-1")
    result = try_statement(writer, "COMMIT")
    writer.close()
    assert_equal(f"node drain: {drain.result()}; result of the transaction", result, "COMMIT")


@define_case(timeout_seconds=200)
def check_cleanup_spares_report_after_its_agent_misses_probes(context):
    """Cleanup keeps the pages of a report that finishes on a replaced server.

    Trigger: that server's agent pauses until it has missed its probes. Control: it keeps running.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2)
    uri = cluster.create_database("shop", "--retention", "2s", cache_size="16MB")
    run_query(
        uri,
        "CREATE TABLE orders (id int, note text) WITH (fillfactor = 10)",
        "INSERT INTO orders SELECT generate_series(1, 30000), repeat('x', 200)",
    )
    agent, reader = cluster.get_compute("shop/main")["node"], context.open_connection(uri)
    run_statement(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
    cluster.require_command("swap", "shop")
    time.sleep(2)
    if context.should_inject_fault:
        pause_node(cluster, agent, extra_seconds=3)
    require_condition(try_statement(reader, "SELECT 1") == [(1,)], "the pause ended the report")
    for _ in range(2):
        run_query(uri, "UPDATE orders SET id = id + 1")
        time.sleep(4)
        cluster.require_command("gc", "shop")
    result = start_thread(try_statement, reader, "SELECT count(*), min(id) FROM orders").result(90)
    assert_equal("result of the report", result, [(30000, 1)])
