"""Losses of log disks beyond the assumptions, which a branch must detect."""

import signal

from .harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    send_signal,
    try_query,
    wait_until,
)
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import assert_rows_or_error, copy_node_directories, start_database
from .operators_support import erase_nodes_together, kill_nodes_together, wait_for_query


def stop_nodes_after_commit_on_two_disks(context):
    """With the trigger, those two log disks return to their state before the commit."""
    cluster, uri = start_database(context)
    *holders, third_node = cluster.list_nodes("log-server")
    cluster.kill_node(third_node)
    roll_back_logs = copy_node_directories(context, cluster, holders)
    run_query(uri, INSERT_ORDERS)
    agent = cluster.get_compute("shop/main")["node"]
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    if context.should_inject_fault:
        roll_back_logs()
    return cluster, uri, agent


@define_case(timeout_seconds=180)
def check_two_old_log_disks_are_reported_when_the_writers_agent_starts_last(context):
    """Trigger: two log disks are rolled back while all nodes are down. Control: they are not."""
    cluster, uri, agent = stop_nodes_after_commit_on_two_disks(context)
    other_roles = [role for role in SERVICE_ROLES if role != "log-server"]
    for name in cluster.list_nodes(*other_roles):
        if name != agent:
            cluster.start_node(name)
    for name in [*cluster.list_nodes("log-server"), agent]:
        cluster.start_node(name)
    if not context.should_inject_fault:
        return assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])

    def find_report():
        result = cluster.run_command("branch", "create", "shop/copy")
        assert_true(result.exit_code != 0, "a branch was created from a log that lacks a commit")
        return "have lost commits" in result.error.get("message", "")

    assert_true(wait_until(find_report, 60), "branch create does not report the loss")
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    return assert_equal("rows after branch recover", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=150)
def check_two_old_log_disks_and_an_empty_compute_disk_lose_no_commit_silently(context):
    """Trigger: two log disks are rolled back while all nodes are down. Control: they are not.

    In both, the disk of the writer's host is erased.
    """
    cluster, uri, agent = stop_nodes_after_commit_on_two_disks(context)
    cluster.erase_node(agent)
    cluster.require_command("cluster", "up")
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=180)
def check_no_commit_follows_the_loss_of_an_earlier_epochs_disks(context):
    """The object store is paused, and the writer has left two of its three log servers.

    Trigger: all three lose their disks, directly before a commit. Control: they are only killed.
    """
    cluster, uri = start_database(context, cluster_flags=("--log-servers", "5"))
    connection = context.open_connection(uri)
    send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    connection.execute(INSERT_ORDERS)
    nodes = cluster.get_registered_nodes()
    holders = [name for name in cluster.list_nodes("log-server") if nodes[name]["assignment_count"]]
    require_condition(len(holders) == 3, f"holders={holders}")
    kill_nodes_together(cluster, holders[:2])
    connection.execute(INSERT_ORDERS)
    if context.should_inject_fault:
        erase_nodes_together(cluster, holders)
    else:
        kill_nodes_together(cluster, holders)
    insertion = try_query(uri, "INSERT INTO orders VALUES (-1)", timeout_seconds=5)
    send_signal(cluster.list_processes("object-store-1"), signal.SIGCONT)
    kill_nodes_together(cluster, cluster.list_nodes("page-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    if insertion == "INSERT 0 1":
        assert_equal("acknowledged rows", wait_for_query(uri, "SELECT id FROM orders WHERE id = -1", 30), [(-1,)])
    return f"insertion={insertion!r}"
