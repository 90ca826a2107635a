"""Processes whose name a new machine has taken."""

from .consensus_nodes import start_replacement_node
from .harness import assert_equal, assert_true, define_case, is_running, run_query, wait_until
from .operators_support import wait_for_query


def replace_running_node(context, role):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    name = cluster.get_compute("shop/main")["node"] if role == "compute-agent" else cluster.list_nodes(role)[0]
    old_processes = cluster.list_processes(name)
    if not context.should_inject_fault:
        cluster.kill_node(name)
    replacement = start_replacement_node(context, cluster, name)
    assert_true(wait_until(lambda: not any(map(is_running, old_processes)), 60), f"the old {name} still runs")
    if context.should_inject_fault:
        # A service manager restarts the old process.
        restart = cluster.run_command("cluster", "start-node", name)
        assert_true(restart.exit_code != 0 and is_running(replacement), f"the old {name} took its name back: {restart}")
    assert_equal("rows", wait_for_query(uri, "UPDATE orders SET id = 2 RETURNING id", 60), [(2,)])


@define_case(timeout_seconds=240)
def check_replaced_agent_exits_and_stays_down(context):
    """Trigger: a new process starts under the name of a running agent. Control: that agent is killed first."""
    replace_running_node(context, "compute-agent")


@define_case(timeout_seconds=240)
def check_replaced_log_server_exits_and_stays_down(context):
    """As the previous case, with a log server."""
    replace_running_node(context, "log-server")
