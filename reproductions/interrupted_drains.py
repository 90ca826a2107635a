"""Drains during which the node is briefly unreachable."""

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


@define_case(timeout_seconds=150)
def check_drain_waits_for_reader_after_agent_misses_probes(context):
    """A compute agent can be stopped once `node drain` has returned.

    Trigger: while the drain waits for a report on the replaced server, the agent pauses until it has missed its probes.
    Control: it keeps running.
    """
    cluster = context.start_cluster("--object-latency", "none", "--compute-agents", 2)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)")
    compute, reader = cluster.get_compute("shop/main"), context.open_connection(uri)
    agent = compute["node"]
    run_statement(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM orders")
    drain = start_thread(cluster.run_command, "node", "drain", agent)
    cluster.wait_for_compute("shop/main", compute["pid"])
    time.sleep(5)
    require_condition(not drain.done(), "the drain did not wait for the reader")

    def wait_for_reachability(expected):
        has_changed = wait_until(lambda: cluster.get_registered_nodes()[agent]["reachable"] == expected, 30)
        require_condition(has_changed, f"reachable is not {expected}")

    if context.should_inject_fault:
        agent_processes = cluster.list_processes(agent)[:1]
        send_signal(agent_processes, signal.SIGSTOP)
        wait_for_reachability(False)
        time.sleep(1)
        send_signal(agent_processes, signal.SIGCONT)
        wait_for_reachability(True)
    time.sleep(3)
    require_condition(try_statement(reader, "SELECT count(*) FROM orders") == [(0,)], "the pause ended the reader")
    if drain.done() and drain.result().exit_code == 0:
        cluster.require_command("cluster", "stop-node", agent)
    result = try_statement(reader, "SELECT count(*) FROM orders")
    try_statement(reader, "COMMIT")
    assert_equal(f"node drain: {drain.result()}; result of the reader", result, [(0,)])
