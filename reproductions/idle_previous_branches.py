"""Route changes whose previous branch has been idle for longer than the idle timeout."""

import signal
import time

from .harness import assert_equal, define_case, run_query, send_signal, try_query

ROW_COUNT = 200000
# The agent samples idleness every 5 s, and needs two samples.
IDLE_SECONDS = 14


@define_case(timeout_seconds=300)
def check_route_change_keeps_unlogged_rows_of_idle_previous_branch(context):
    """A branch that reads has left keeps its unlogged rows, because its idle stop is a clean stop.

    Trigger: one of two gateways is paused during the move, so the idle stop precedes the fence of the previous branch.
    """
    cluster = context.start_cluster("--gateways", 2, settings={"controller.idle_timeout_seconds": 1})
    cluster.create_database("shop")
    row_counts = []
    for name in "first", "second":
        cluster.require_command("branch", "create", f"shop/{name}")
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", name)
        uri = cluster.get_uri(f"shop/{name}")
        rows_query = f"SELECT repeat('x', 1000) AS text FROM generate_series(1, {ROW_COUNT})"
        run_query(uri, f"CREATE UNLOGGED TABLE staging AS {rows_query}")
        time.sleep(IDLE_SECONDS)
        # After a change of a node's record, the controller looks for idle servers every 100 ms instead of every second.
        cluster.require_command("node", "undrain", "page-server-1")
        processes = cluster.list_processes("gateway-2") if context.should_inject_fault else []
        send_signal(processes, signal.SIGSTOP)
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
        send_signal(processes, signal.SIGCONT)
        row_counts.append(try_query(uri, "SELECT count(*) FROM staging", timeout_seconds=90))
    assert_equal("unlogged rows of the branches that reads has left", row_counts, [[(ROW_COUNT,)]] * 2)
