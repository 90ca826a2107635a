"""Nodes whose requests to etcd fail during their start."""

from .harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    start_thread,
    try_query,
    wait_until,
)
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


@define_case(timeout_seconds=240)
def check_gateway_that_loses_etcd_during_its_start_stops_delaying_logins(context):
    """Trigger: etcd is killed after the first gateway of the URI has opened its ports. Control: before its start."""
    cluster, _ = start_database(context, cluster_flags=("--gateways", "2"))
    uri = cluster.get_uri("shop/main", first_gateway="gateway-1")
    etcd_processes = cluster.list_processes("etcd-1")
    cluster.start_proxy("tcp", "etcd-1", [], is_permanent=True).set_rules({"action": "delay", "seconds": 0.01})
    cluster.kill_node("gateway-1")
    log = cluster.directory / "logs" / "gateway-1.log"
    start_count = log.read_text().count(" starting ")
    if not context.should_inject_fault:
        kill_processes(etcd_processes)
    start = start_thread(cluster.run_command, "cluster", "start-node", "gateway-1", timeout_seconds=25)
    if context.should_inject_fault:
        has_begun = wait_until(lambda: log.read_text().count(" starting ") > start_count, 60, 0.002)
        require_condition(has_begun, "the gateway has not opened its ports")
        kill_processes(etcd_processes)
    # The URI's connect_timeout is 10 s for each gateway.
    has_fast_login = wait_until(lambda: try_query(uri, "SELECT 1", timeout_seconds=8) == [(1,)], 60)
    start.exception()
    assert_true(has_fast_login, "every login waits for gateway-1")
