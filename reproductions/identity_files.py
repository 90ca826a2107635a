"""The checks of the cluster's identity and of etcd's position: wrong refusals, and a missing one."""

import time

from .cluster_identity import ROLLBACK_TEXT, commit_in_new_epoch, read_node_log
from .harness import assert_equal, assert_true, define_case, require_condition, run_query, wait_until
from .infrastructure_support import start_s3_proxy
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import copy_node_directories, start_database
from .operators_support import wait_for_query


@define_case(timeout_seconds=200)
def check_upgrade_accepts_journal_of_purged_branches(context):
    """Trigger: an added log server has held only test branches, which are purged before the upgrade. The case removes
    the two files that an earlier release's data directory lacks.

    Control: the branches still exist.
    """
    cluster, uri = start_database(context)
    cluster.require_command("cluster", "up", "--log-servers", 4)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()["log-server-4"]["reachable"], 30), "no probe")
    cluster.require_command("database", "update", "shop", "--retention", "1s", "--discard-history")
    for branch in ("shop/first", "shop/second", "shop/third"):
        cluster.require_command("branch", "create", branch)
        run_query(cluster.get_uri(branch), INSERT_ORDERS)
        if context.should_inject_fault:
            cluster.require_command("branch", "delete", branch)
    time.sleep(5)  # The retention also limits the time for `branch undelete`.
    cluster.require_command("gc", "shop")
    directory = cluster.get_data_directory("log-server-4")
    cluster.require_command("cluster", "down")
    for name in ("cluster-id", "etcd-position"):
        (directory / name).unlink()
    result = cluster.run_command("cluster", "up")
    assert_true(result.exit_code == 0, f"cluster up: {result}")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=200)
def check_log_servers_restart_with_damaged_bucket_marker(context):
    """Trigger: the object `cluster-id` is served with a damaged byte, and the log servers restart.

    Control: it is served as absent. Commits need no object store in either case.
    """
    cluster, uri = start_database(context)
    names = cluster.list_nodes("log-server")
    proxy = start_s3_proxy(context, cluster, names)
    headers = [("ETag", '"0"'), ("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")]
    cluster_id = (cluster.get_data_directory(names[0]) / "cluster-id").read_text().strip()
    marker = f'{{"cluster_id":"{cluster_id}","endpoint_index":0,"endpoint_count":1|'.encode()
    response = (200, headers, marker) if context.should_inject_fault else (404, [], b"")
    proxy.replace_response = lambda method, path: response if (method, path[-11:]) == ("GET", "/cluster-id") else None
    cluster.configuration_path.write_text(proxy.configuration)
    for name in names:
        cluster.kill_node(name)
    results = [cluster.run_command("cluster", "start-node", name) for name in names]
    assert_true(all(result.exit_code == 0 for result in results), f"start-node: {results[0]}")
    assert_equal("insert", wait_for_query(uri, INSERT_ORDERS, 60), "INSERT 0 1000")


@define_case(timeout_seconds=200)
def check_running_nodes_report_etcd_that_predates_their_logins(context):
    """Trigger: under running nodes, etcd gets a disk from before its last restart, at which they logged in again.

    Control: the disk is from after that restart.
    """
    cluster, uri = start_database(context)
    if context.should_inject_fault:
        roll_back_etcd = copy_node_directories(context, cluster, ["etcd-1"])
    for index in range(20):
        cluster.require_command("branch", "create", f"shop/child-{index}")
    cluster.kill_node("etcd-1")
    cluster.start_node("etcd-1")
    time.sleep(3)
    cluster.require_command("gc", "shop")
    if not context.should_inject_fault:
        roll_back_etcd = copy_node_directories(context, cluster, ["etcd-1"])
    commit_in_new_epoch(cluster, uri)
    cluster.kill_node("etcd-1")
    roll_back_etcd()
    cluster.start_node("etcd-1")
    has_reported = wait_until(lambda: ROLLBACK_TEXT in read_node_log(cluster, "controller-1"), 30)
    result = cluster.run_command("branch", "create", "shop/later")
    assert_true(has_reported and ROLLBACK_TEXT in str(result), f"has_reported={has_reported}; branch create: {result}")
