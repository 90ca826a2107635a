"""What a controller concludes about nodes that it did not probe while it was paused (SW7)."""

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
from .missed_probes import NO_LATENCY


def pause_controller_and_then_node(context, cluster, name):
    """Pause the controller for 11 s, and then the node for 7 s. Without the fault, the controller probes in between."""
    controller_processes, node_processes = cluster.list_processes("controller-1"), cluster.list_processes(name)[:1]
    send_signal(controller_processes, signal.SIGSTOP)
    time.sleep(11)
    if not context.should_inject_fault:
        send_signal(controller_processes, signal.SIGCONT)
        time.sleep(2)
    send_signal(node_processes, signal.SIGSTOP)
    time.sleep(0.2)
    send_signal(controller_processes, signal.SIGCONT)
    time.sleep(6.8)
    send_signal(node_processes, signal.SIGCONT)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()[name]["reachable"], 30), f"{name} is lost")


@define_case(timeout_seconds=200)
def check_resumed_controller_keeps_pin_of_agent_that_misses_probes(context):
    """Trigger: a paused controller resumes while the agent of a replaced server with a report is paused.

    Control: it resumes before the agent's pause.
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
    pause_controller_and_then_node(context, cluster, agent)
    require_condition(try_statement(reader, "SELECT 1") == [(1,)], "the pause ended the report")
    for _ in range(2):
        run_query(uri, "UPDATE orders SET id = id + 1")
        time.sleep(4)
        cluster.require_command("gc", "shop")
    result = start_thread(try_statement, reader, "SELECT count(*), min(id) FROM orders").result(90)
    assert_equal("result of the report", result, [(30000, 1)])


@define_case(timeout_seconds=150)
def check_resumed_controller_waits_for_transaction_on_draining_gateway(context):
    """A gateway can be stopped once `node drain` has returned.

    Trigger: a paused controller resumes while the gateway is paused. Control: it resumes before the gateway's pause.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    writer = context.open_connection(cluster.get_uri("shop", "writes", first_gateway="gateway-1"))
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    drain = start_thread(cluster.run_command, "node", "drain", "gateway-1")
    time.sleep(2)
    require_condition(not drain.done(), "the drain did not wait for the transaction")
    pause_controller_and_then_node(context, cluster, "gateway-1")
    time.sleep(2)
    require_condition(try_statement(writer, "SELECT id FROM orders") == [(1,)], "the pause ended the transaction")
    if drain.done() and drain.result().exit_code == 0:
        cluster.require_command("cluster", "stop-node", "gateway-1")
    result = try_statement(writer, "COMMIT")
    writer.close()
    assert_equal(f"node drain: {drain.result()}; result of the transaction", result, "COMMIT")
