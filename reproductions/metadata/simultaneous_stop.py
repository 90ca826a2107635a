"""All nodes of a cluster are stopped."""

import signal

import psutil

from reproductions.harness import (
    assert_equal,
    define_case,
    is_running,
    require_condition,
    run_query,
    send_signal,
    wait_until,
)
from reproductions.support.databases import retry_query

STOP_ORDER = [("gateway", "controller"), ("compute-agent",), ("page-server", "log-server")]


@define_case(timeout_seconds=300)
def check_unlogged_rows_survive_simultaneous_stop_of_all_nodes(context):
    """Trigger: the storage nodes get SIGTERM just before the agents. Control: they get it after the agents' exit."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) id")
    for roles in [STOP_ORDER[0] + STOP_ORDER[2], STOP_ORDER[1]] if context.should_inject_fault else STOP_ORDER:
        statuses = cluster.get_node_statuses()
        processes = [psutil.Process(statuses[name]["pid"]) for name in cluster.list_nodes(*roles)]
        send_signal(processes, signal.SIGTERM)
        has_stopped = wait_until(lambda processes=processes: not any(map(is_running, processes)), 120)
        require_condition(has_stopped, f"{roles=} are still running")
    cluster.require_command("cluster", "up")
    assert_equal("unlogged row_count", retry_query(uri, "SELECT count(*) FROM carts", 90), [(1000,)])
