"""What a controller concludes about nodes that it has not probed before (SW7)."""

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


@define_case(timeout_seconds=200)
def check_new_controller_keeps_pin_of_agent_that_misses_probes(context):
    """Trigger: the controller restarts while the agent of a replaced server with a report is paused. Control: it restarts
    before the pause.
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
    agent_processes = cluster.list_processes(agent)[:1]
    cluster.require_command("cluster", "stop-node", "controller-1")
    if not context.should_inject_fault:
        cluster.start_node("controller-1")
        time.sleep(2)
    send_signal(agent_processes, signal.SIGSTOP)
    resume_time = time.monotonic() + 7
    if context.should_inject_fault:
        cluster.start_node("controller-1")
    time.sleep(max(0, resume_time - time.monotonic()))
    send_signal(agent_processes, signal.SIGCONT)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()[agent]["reachable"], 30), f"{agent} is lost")
    require_condition(try_statement(reader, "SELECT 1") == [(1,)], "the pause ended the report")
    for _ in range(2):
        run_query(uri, "UPDATE orders SET id = id + 1")
        time.sleep(4)
        cluster.require_command("gc", "shop")
    result = start_thread(try_statement, reader, "SELECT count(*), min(id) FROM orders").result(90)
    assert_equal("result of the report", result, [(30000, 1)])
