"""Hosts that return after a power loss, when other nodes have already continued without them."""

import time

from .consensus_nodes import start_replacement_node
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    is_running,
    kill_processes,
    require_condition,
    run_query,
    try_statement,
    wait_until,
)
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import assert_rows_or_error, copy_node_directories, start_database
from .operators_support import kill_nodes_together, wait_for_query


@define_case(timeout_seconds=180)
def check_two_old_log_disks_are_reported_after_a_swap(context):
    """Two log disks are rolled back while their hosts, the page servers and the writer's host are down.

    The writer's agent starts 3 s after the log servers, with its disk. Trigger: the server was swapped earlier, and its
    previous agent has kept running. Control: there was no swap. A branch that stops is correct.
    """
    cluster, uri = start_database(context)
    if context.should_inject_fault:
        previous_agent = cluster.get_compute("shop/main")["node"]
        cluster.require_command("swap", "shop/main")
        require_condition(cluster.get_compute("shop/main")["node"] != previous_agent, "the swap kept the agent")
    *holders, third_node = cluster.list_nodes("log-server")
    cluster.kill_node(third_node)
    roll_back_logs = copy_node_directories(context, cluster, holders)
    run_query(uri, INSERT_ORDERS)
    # The agent saves the committed position within 10 ms.
    time.sleep(0.2)
    agent, page_servers = cluster.get_compute("shop/main")["node"], cluster.list_nodes("page-server")
    kill_nodes_together(cluster, [*holders, *page_servers, agent])
    roll_back_logs()
    require_condition(wait_until(lambda: not cluster.get_registered_nodes()[agent]["reachable"], 30), "no detection")
    for name in [*page_servers, *holders, third_node]:
        cluster.start_node(name)
    time.sleep(3)
    cluster.start_node(agent)
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=180)
def check_rebooted_host_does_not_end_its_replacement(context):
    """An agent's host loses power, and a new host takes its name and runs the server.

    Trigger: the old host boots, and its service manager starts the agent. Control: it stays off.
    """
    cluster, uri = start_database(context, cluster_flags=("--compute-agents", "1"))
    cluster.kill_node("compute-agent-1")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    require_condition(wait_for_query(uri, INSERT_ORDERS, 60) == "INSERT 0 1000", "the replacement runs no server")
    connection = context.open_connection(uri)
    connection.execute("BEGIN")
    connection.execute(INSERT_ORDERS)
    if context.should_inject_fault:
        cluster.run_command("cluster", "start-node", "compute-agent-1")
    has_exited = wait_until(lambda: not is_running(replacement), 5)
    result = try_statement(connection, "COMMIT")
    is_locked_out = (cluster.directory / "nodes" / "replacement" / "replaced").exists()
    assert_true(
        not has_exited and result == "COMMIT", f"the new host's agent: {has_exited=} {is_locked_out=} {result=}"
    )


@define_case(timeout_seconds=240)
def check_replaced_host_that_boots_first_does_not_lock_out_its_replacement(context):
    """A new host takes the name of an agent whose host is off, and then loses power too.

    Trigger: the old host boots first. Control: it stays off. In the end, the operator gives the name back to it.
    """
    cluster, uri = start_database(context, cluster_flags=("--compute-agents", "1"))
    cluster.kill_node("compute-agent-1")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    require_condition(wait_for_query(uri, INSERT_ORDERS, 60) == "INSERT 0 1000", "the replacement runs no server")
    kill_processes([replacement, *replacement.children(recursive=True)])
    if context.should_inject_fault:
        start = cluster.run_command("cluster", "start-node", "compute-agent-1")
        assert_true(start.exit_code != 0, f"the old host has taken the name: {start}")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    assert_equal("rows on the new host", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])
    if context.should_inject_fault:
        kill_processes([replacement, *replacement.children(recursive=True)])
        (cluster.get_data_directory("compute-agent-1") / "replaced").unlink()
        cluster.start_node("compute-agent-1")
        assert_equal("rows on the old host", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])
