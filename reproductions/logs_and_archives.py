"""The log's recovery, WAL archives and timelines."""

import signal
import time

from .harness import assert_equal, define_case, require_condition, run_query, send_signal, try_query, wait_until
from .infrastructure import count_degraded_epochs
from .operators_support import CLUSTER_FLAGS


def restart_log_server(cluster, name):
    """Start the node, and wait until the writer has moved to an epoch that includes it."""

    def count_epoch_changes():
        paths = (cluster.directory / "logs").glob("compute-agent-*.log")
        return sum(path.read_text().count("moved to other log servers") for path in paths)

    previous_count = count_epoch_changes()
    cluster.start_node(name)
    has_moved = wait_until(lambda: count_epoch_changes() > previous_count, 30)
    require_condition(has_moved, f"the writer has not returned to node={name} after 30 s")


@define_case(timeout_seconds=150)
def check_commits_continue_with_two_log_servers_during_object_store_outage(context):
    """Trigger: the object store is paused. log-server-3 misses a commit and returns, log-server-1 returns with an empty
    disk, and then log-server-2 is killed. At most one log server is down at a time, and only one disk is lost.

    Control: log-server-1 keeps its disk.
    """
    return lose_log_servers_in_turn(context, should_wait_for_copies=False)


@define_case(timeout_seconds=150)
def check_commits_continue_with_two_log_servers_after_a_missed_commit_is_copied(context):
    """As the previous case, but the second fault waits until `degraded_epochs` is 0."""
    return lose_log_servers_in_turn(context, should_wait_for_copies=True)


def lose_log_servers_in_turn(context, should_wait_for_copies):
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    connection = context.open_connection(uri)
    connection.execute("CREATE TABLE orders AS SELECT 1 AS id")
    [(start_time,)] = run_query(uri, "INSERT INTO orders VALUES (2)", "SELECT pg_postmaster_start_time()")
    send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    cluster.kill_node("log-server-3")
    connection.execute("INSERT INTO orders VALUES (3)")
    restart_log_server(cluster, "log-server-3")
    if should_wait_for_copies:
        # The metric is updated every 200 ms. The next fault follows also if it stays above 0.
        time.sleep(1)
        wait_until(lambda: count_degraded_epochs(cluster) == 0, 20)
    (cluster.erase_node if context.should_inject_fault else cluster.kill_node)("log-server-1")
    restart_log_server(cluster, "log-server-1")
    cluster.kill_node("log-server-2")
    statements = ("SELECT pg_sleep(8)", "INSERT INTO orders VALUES (4)", "SELECT pg_postmaster_start_time()")
    result = try_query(uri, *statements, timeout_seconds=40)
    rows = try_query(uri, "SELECT count(*) FROM orders", timeout_seconds=20)
    assert_equal("the server's start time after a commit, and the row count", (result, rows), ([(start_time,)], [(4,)]))
    return f"rows={rows}"
