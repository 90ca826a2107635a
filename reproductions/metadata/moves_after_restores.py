"""A move to a stale copy of the bucket, between `metadata restore` and the first start."""

import shutil
import time

from reproductions.harness import SERVICE_ROLES, assert_true, define_case, require_equal, run_query, wait_until
from reproductions.metadata.bucket_token import is_bucket_verified
from reproductions.support.databases import COUNT_ORDERS, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.disasters import erase_nodes_together, restore_metadata
from reproductions.support.nodes import replace_configuration


@define_case(timeout_seconds=240)
def check_stale_bucket_copy_is_refused_after_metadata_restore(context):
    """A cluster is restored from its bucket, and then moves to a copy that lacks the last commits and their layers.

    Trigger: no node starts between the restore and the move. Control: the restored cluster runs once.
    """
    cluster, uri = start_database(context)
    buckets = cluster.get_data_directory("object-store-1") / "objects"
    configuration = replace_configuration(cluster, 'bucket = "branchline"', 'bucket = "moved"')
    cluster.require_command("gc", "shop")
    time.sleep(2)
    shutil.copytree(buckets / "branchline", buckets / "moved")
    run_query(uri, INSERT_ORDERS)
    cluster.require_command("gc", "shop")
    cluster.require_command("cluster", "down")
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    cluster.start_node("object-store-1")
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    if not context.should_inject_fault:
        cluster.require_command("cluster", "up")
        time.sleep(5)
        cluster.require_command("cluster", "down")
    cluster.configuration_path.write_text(configuration)
    for name in cluster.list_nodes("etcd", "object-store", "controller") + cluster.list_nodes(*SERVICE_ROLES):
        cluster.run_command("cluster", "start-node", name)
    names = cluster.list_nodes("controller", "log-server", "page-server")
    if wait_until(lambda: all(is_bucket_verified(cluster, name) for name in names), 15):
        rows = wait_for_query(uri, COUNT_ORDERS, 20)
        assert_true(rows == [(2000,)], f"every node has verified the stale copy; {rows=}")
