"""Nodes whose requests to etcd fail during their start."""

from .harness import SERVICE_ROLES, assert_equal, define_case
from .operators import COUNT_ORDERS
from .operators_known import start_database
from .operators_support import wait_for_query


@define_case(timeout_seconds=300)
def check_nodes_start_despite_transient_etcd_errors(context):
    """A node of each role restarts. Trigger: its first request for each of etcd's tables fails. Control: none does."""
    cluster, uri = start_database(context)
    proxy = cluster.start_proxy("tcp", "etcd-1", [], is_permanent=True)
    names, failures = [f"{role}-1" for role in SERVICE_ROLES], {}
    for name in names:
        cluster.kill_node(name)
        if context.should_inject_fault:
            proxy.set_rules({"action": "reset_once", "pattern": "branchline/v1/[a-z-]+/"})
        start = cluster.run_command("cluster", "start-node", name)
        if start.exit_code != 0:
            failures[name] = str(start)
        # It would otherwise take the failures of the next node.
        cluster.kill_node(name)
    assert_equal("failed starts", failures, {})
    proxy.set_rules()
    for name in names:
        cluster.start_node(name)
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
