"""One machine's clock is behind while one of the three log servers is down."""

import time

from reproductions.harness import assert_equal, define_case, format_time, run_query, try_query
from reproductions.healing.clocks import HostClock
from reproductions.support.databases import CLUSTER_FLAGS, CREATE_PLAIN_ORDERS, format_insert, retry_query
from reproductions.support.nodes import wait_until_unreachable

OFFSET_SECONDS = 60


def stop_third_log_server(cluster):
    cluster.require_command("cluster", "stop-node", "log-server-3")
    wait_until_unreachable(cluster, "log-server-3")


@define_case(timeout_seconds=180)
def check_commits_continue_with_one_slow_clock_among_two_log_servers(context):
    """Trigger: log-server-1 is 60 s behind. Control: it is 60 s ahead. Every compute's clock is correct."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    clock = HostClock(cluster, "log-server-1", 0)
    uri = cluster.create_database("shop")
    clock.set_offset(-OFFSET_SECONDS if context.should_inject_fault else OFFSET_SECONDS)
    run_query(uri, CREATE_PLAIN_ORDERS)
    stop_third_log_server(cluster)
    run_query(uri, format_insert(1))
    swap = cluster.run_command("swap", "shop", timeout_seconds=30)
    assert_equal(f"INSERT within 25 s of a swap with {swap}", retry_query(uri, format_insert(1), 25), "INSERT 0 1")


@define_case(timeout_seconds=180)
def check_branch_lacks_later_commit_of_machine_whose_clock_is_behind(context):
    """One machine runs compute-agent-1 and log-server-1, and its clock steps 60 s back. The control keeps log-server-3."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--compute-agents", 1)
    clocks = [HostClock(cluster, name, 0) for name in ("compute-agent-1", "log-server-1")]
    if context.should_inject_fault:
        stop_third_log_server(cluster)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_PLAIN_ORDERS, "INSERT INTO orders VALUES (1)")
    time.sleep(2)
    target_time = time.time()
    time.sleep(5)
    for clock in clocks:
        clock.set_offset(-OFFSET_SECONDS)
    time.sleep(2)
    delay_seconds = time.time() - target_time
    result = try_query(uri, "INSERT INTO orders VALUES (2)", timeout_seconds=10)
    for clock in clocks:
        clock.set_offset(0)
    cluster.require_command("branch", "create", "shop/before", "--at", format_time(target_time))
    rows = retry_query(cluster.get_uri("shop/before"), "SELECT id FROM orders ORDER BY id", 30)
    assert_equal(f"rows at {delay_seconds:.0f} s before the second INSERT, whose {result=}", rows, [(1,)])
