"""An etcd that has gone back in time, and nodes whose bucket is not the cluster's."""

import shutil
import time

from .harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    run_query,
    wait_until,
)
from .infrastructure_support import replace_configuration, start_extra_node, start_second_cluster
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import copy_node_directories, start_database
from .operators_support import erase_nodes_together, kill_nodes_together, restore_metadata, wait_for_query

ROLLBACK_TEXT = "gone back in time"


def commit_in_new_epoch(cluster, uri):
    compute = cluster.get_compute("shop/main")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(uri, INSERT_ORDERS)


def recover_from_rollback(cluster):
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    result = restore_metadata(cluster)
    assert_true(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")


def read_node_log(cluster, name):
    return (cluster.directory / "logs" / f"{name}.log").read_text()


def assert_start_is_refused(cluster, name, expected_text):
    result = cluster.run_command("cluster", "start-node", name)
    assert_true(result.exit_code == 1, f"{name} has started: {result}")
    assert_true(expected_text in read_node_log(cluster, name), f"the log of {name} lacks {expected_text!r}: {result}")


@define_case(timeout_seconds=200)
def check_bucket_reveals_old_etcd_to_new_nodes(context):
    """Trigger: etcd gets an old disk, and every node but the log servers an empty one. Control: etcd keeps its disk."""
    cluster, uri = start_database(context)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    cluster.require_command("cluster", "down")
    erase_nodes_together(cluster, cluster.list_nodes("controller", "page-server", "compute-agent", "gateway"))
    if context.should_inject_fault:
        roll_back_etcd()
        for name in cluster.list_nodes("etcd", "object-store"):
            cluster.start_node(name)
        assert_start_is_refused(cluster, "controller-1", ROLLBACK_TEXT)
        # A gateway does not read the bucket.
        assert_start_is_refused(cluster, "gateway-1", ROLLBACK_TEXT)
        recover_from_rollback(cluster)
    cluster.require_command("cluster", "up")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=200)
def check_log_server_reveals_etcd_that_is_newer_than_the_backup(context):
    """Trigger: uploads of the metadata backup fail, and etcd gets a disk from that time. Control: it keeps its disk."""
    cluster, uri = start_database(context)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/metadata/"})
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    if context.should_inject_fault:
        roll_back_etcd()
        cluster.start_node("etcd-1")
        assert_start_is_refused(cluster, "log-server-1", ROLLBACK_TEXT)
        recover_from_rollback(cluster)
    cluster.require_command("cluster", "up")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=240)
def check_running_nodes_refuse_old_etcd(context):
    """Trigger: while the nodes run, etcd restarts on a disk from before a new branch and a new epoch.

    Control: it restarts on its own disk.
    """
    cluster, uri = start_database(context)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    cluster.require_command("branch", "create", "shop/child")
    child_uri = cluster.get_uri("shop/child")
    run_query(child_uri, INSERT_ORDERS)
    commit_in_new_epoch(cluster, uri)
    cluster.kill_node("etcd-1")
    if context.should_inject_fault:
        roll_back_etcd()
    cluster.start_node("etcd-1")
    if context.should_inject_fault:
        has_reported = wait_until(lambda: ROLLBACK_TEXT in read_node_log(cluster, "controller-1"), 30)
        assert_true(has_reported, "the controller does not report the rollback")
    for branch_uri in (uri, child_uri):
        run_query(branch_uri, INSERT_ORDERS)
    result = cluster.run_command("branch", "create", "shop/later")
    if context.should_inject_fault:
        assert_true(result.exit_code == 1 and ROLLBACK_TEXT in str(result), f"branch create: {result}")
        recover_from_rollback(cluster)
    else:
        require_condition(result.exit_code == 0, f"branch create: {result}")
    rows = [wait_for_query(branch_uri, COUNT_ORDERS, 60) for branch_uri in (uri, child_uri)]
    assert_equal("rows of main and child", rows, [[(3000,)], [(3000,)]])


@define_case(timeout_seconds=200)
def check_second_restore_of_one_backup_is_no_rollback(context):
    """Trigger: a restored etcd is lost again before any backup of it. Control: it is restored once."""
    cluster, uri = start_database(context)
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
        erase_nodes_together(cluster, cluster.list_nodes("etcd"))
        require_condition(restore_metadata(cluster).exit_code == 0, "the first restore failed")
        # These nodes upload no backup.
        for name in cluster.list_nodes("page-server", "gateway"):
            cluster.start_node(name)
    recover_from_rollback(cluster)
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=150)
def check_node_refuses_changed_list_of_object_stores(context):
    """Trigger: a page server has a second entry in object_store.endpoints. Control: it has the cluster's list."""
    cluster, uri = start_database(context)
    entry = f'"http://127.0.0.1:{cluster.nodes["object-store-1"]["control_port"]}"'
    cluster.require_command("cluster", "stop-node", "page-server-1")
    if context.should_inject_fault:
        cluster.configuration_path.write_text(replace_configuration(cluster, entry, f"{entry}, {entry}"))
        assert_start_is_refused(cluster, "page-server-1", "object_store.endpoints")
    cluster.require_command("cluster", "up")
    assert_equal("rows", run_query(uri, COUNT_ORDERS), [(1000,)])


@define_case(timeout_seconds=200)
def check_log_server_refuses_cluster_that_was_restored_from_a_copy(context):
    """Trigger: a second cluster is restored from a copy of the bucket, and a log server gets that cluster's file.

    Control: it gets its own file, and starts.
    """
    cluster, uri = start_database(context)
    cluster.require_command("gc", "shop")
    cluster.require_command("cluster", "down")
    copy = start_second_cluster(context)
    copy.require_command("cluster", "down")
    for name in copy.get_node_statuses():
        shutil.rmtree(copy.get_data_directory(name))
    shutil.copytree(cluster.get_data_directory("object-store-1"), copy.get_data_directory("object-store-1"))
    for name in ("etcd-1", "object-store-1"):
        cluster.start_node(name)
        copy.start_node(name)
    copy.require_command("metadata", "restore", "--config", copy.configuration_path)
    path = (copy if context.should_inject_fault else cluster).configuration_path
    process = start_extra_node(context, cluster, "log-server", "log-server-1", FIRST_PROXY_PORT, "log-server-1", path)
    wait_until(lambda: process.poll() is not None, 20 if context.should_inject_fault else 3)
    assert_equal("exit code of the log server", process.poll(), 3 if context.should_inject_fault else None)
    kill_processes([process])
    cluster.require_command("cluster", "up")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
