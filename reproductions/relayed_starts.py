"""Nodes that start without a link to etcd, so that a controller relays their requests."""

import time

from .harness import assert_equal, assert_true, define_case, require_equal
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import start_database
from .operators_support import wait_for_query

MAX_START_COUNT = 12


@define_case(timeout_seconds=300)
def check_controller_keeps_working_after_it_relays_a_start(context):
    """A gateway restarts up to 12 times, because the controller's watch of etcd races with the relayed reply.

    Trigger: the gateway's link to etcd is down. Control: it is up.
    """
    cluster, uri = start_database(context)
    proxy = cluster.start_proxy("tcp", "etcd-1", ["gateway-1"])
    configuration = cluster.configuration_path.read_text()
    proxied_configuration = configuration.replace(f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    require_equal("rows before the fault", wait_for_query(uri, COUNT_ORDERS), [(1000,)])
    if context.should_inject_fault:
        proxy.set_rules({"action": "reset"})
    for start_count in range(1, MAX_START_COUNT + 1):
        cluster.kill_node("gateway-1")
        cluster.configuration_path.write_text(proxied_configuration)
        start = cluster.run_command("cluster", "start-node", "gateway-1", timeout_seconds=60)
        cluster.configuration_path.write_text(configuration)
        if start.exit_code != 0:
            break
    proxy.set_rules()
    time.sleep(3)
    creation = cluster.run_command("branch", "create", "shop/child")
    cluster.kill_node("controller-1")
    restart = cluster.run_command("cluster", "start-node", "controller-1")
    assert_true(
        start.exit_code == creation.exit_code == restart.exit_code == 0,
        f"start {start_count} of the gateway: {start}; branch create with all links up: {creation}; "
        f"restart of the controller: {restart}",
    )
    assert_equal("result of an insert", wait_for_query(uri, INSERT_ORDERS), "INSERT 0 1000")
