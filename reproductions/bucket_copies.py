"""Nodes whose configuration names a copy of the cluster's bucket."""

import shutil

from .cluster_identity import read_node_log
from .harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    wait_until,
)
from .infrastructure import FAST_ARCHIVING, try_restart_node
from .infrastructure_support import replace_configuration
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import start_database
from .operators_support import kill_nodes_together, wait_for_query


def stop_cluster_and_copy_bucket(cluster):
    """Return the directory of the buckets, and a configuration that names the copy."""
    cluster.require_command("cluster", "down")
    buckets = cluster.get_data_directory("object-store-1") / "objects"
    shutil.copytree(buckets / "branchline", buckets / "staging")
    return buckets, replace_configuration(cluster, 'bucket = "branchline"', 'bucket = "staging"')


def list_objects(bucket):
    return set(bucket.glob("databases/**/*")) | set(bucket.glob("metadata/*"))


@define_case(timeout_seconds=200)
def check_controller_and_page_server_store_nothing_in_copy_of_the_bucket(context):
    """Trigger: a controller and a page server restart with the name of an earlier copy. Control: with their own."""
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    buckets, configuration = stop_cluster_and_copy_bucket(cluster)
    copied_objects = list_objects(buckets / "staging")
    cluster.require_command("cluster", "up")
    cluster.create_database("other")
    names = ["controller-1", "page-server-1"]
    for name in names:
        try_restart_node(
            cluster, name, configuration if context.should_inject_fault else cluster.configuration_path.read_text()
        )
    if context.should_inject_fault:
        has_fault = wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["faults"], 60)
        assert_true(has_fault, "node list shows no fault of page-server-1")
    assert_equal("objects in the copy", list_objects(buckets / "staging"), copied_objects)
    for name in names:
        try_restart_node(cluster, name, cluster.configuration_path.read_text())
    cluster.create_database("third")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=200)
def check_stopped_cluster_moves_to_copy_of_its_bucket(context):
    """Trigger: all nodes start with the name of the copy, and the original is deleted. Control: they keep the original."""
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    buckets, configuration = stop_cluster_and_copy_bucket(cluster)
    if context.should_inject_fault:
        cluster.configuration_path.write_text(configuration)
        shutil.rmtree(buckets / "branchline")
    # `cluster up` would rewrite the configuration.
    for name in cluster.list_nodes("etcd", "object-store") + cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    run_query(uri, INSERT_ORDERS)
    assert_equal("rows of a new database", run_query(cluster.create_database("other"), "SELECT 1"), [(1,)])


@define_case(timeout_seconds=480)
def check_move_of_bucket_omits_no_upload_from_before_the_controllers_start(context):
    """The cluster moves to a copy of its bucket. The page servers run before the controller, and restart after it.

    Trigger: at first they have the previous name, and store layers. Control: they have the new one. A controller that
    asks for a new copy is correct.
    """
    cluster, uri = start_database(context)
    # The page servers ingest the last commits again, and flush them within minutes.
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    buckets, configuration = stop_cluster_and_copy_bucket(cluster)
    previous_configuration = cluster.configuration_path.read_text()

    def start_nodes(text, *roles):
        cluster.configuration_path.write_text(text)
        for role in roles:
            for name in cluster.list_nodes(role):
                cluster.start_node(name)

    def list_omitted_manifests():
        paths = [path.relative_to(buckets / "branchline") for path in buckets.glob("branchline/**/layers/*.manifest")]
        return [path.name for path in paths if not (buckets / "staging" / path).exists()]

    start_nodes(configuration, "etcd", "object-store", "log-server")
    start_nodes(previous_configuration if context.should_inject_fault else configuration, "page-server")
    if context.should_inject_fault:
        require_condition(wait_until(list_omitted_manifests, 300), "the page servers have stored no manifest")
    kill_nodes_together(cluster, cluster.list_nodes("log-server", "page-server"))
    start_nodes(configuration, "controller")
    if context.should_inject_fault:
        has_refused = wait_until(lambda: "copy all objects" in read_node_log(cluster, "controller-1"), 30)
        assert_true(has_refused, f"the controller uses a copy that lacks {list_omitted_manifests()}")
        kill_nodes_together(cluster, cluster.list_nodes("object-store", "controller"))
        shutil.rmtree(buckets / "staging")
        shutil.move(buckets / "branchline", buckets / "staging")
        start_nodes(configuration, "object-store", "controller")
    start_nodes(configuration, "log-server", "page-server", "compute-agent", "gateway")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
