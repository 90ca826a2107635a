"""A move to a complete copy of the bucket, after a shard split."""

import re
import shutil
import time

from reproductions.harness import SERVICE_ROLES, assert_equal, assert_true, define_case, run_query, wait_until
from reproductions.metadata.bucket_token import is_bucket_verified
from reproductions.metadata.identity import read_node_log
from reproductions.support.databases import COUNT_ORDERS, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.nodes import replace_configuration


@define_case(timeout_seconds=240)
def check_complete_bucket_copy_is_accepted_after_shard_split(context):
    """The cluster stops cleanly, and moves to a copy of all objects under another bucket name.

    Trigger: the database's shards were split before its last cleanup. Control: they were not.
    """
    cluster, uri = start_database(context)
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--shards", 4)
    for _ in range(2):
        run_query(uri, INSERT_ORDERS)
        cluster.require_command("gc", "shop")
        time.sleep(2)
    buckets = cluster.get_data_directory("object-store-1") / "objects"
    configuration = replace_configuration(cluster, 'bucket = "branchline"', 'bucket = "moved"')
    cluster.require_command("cluster", "down")
    shutil.copytree(buckets / "branchline", buckets / "moved")
    cluster.configuration_path.write_text(configuration)
    for name in cluster.list_nodes("etcd", "object-store") + cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    names = cluster.list_nodes("controller", "log-server", "page-server")
    is_verified = wait_until(lambda: all(is_bucket_verified(cluster, name) for name in names), 45)
    missing_paths = set(re.findall(r"it lacks ([^,]*)", read_node_log(cluster, "controller-1")))
    assert_true(is_verified, f"the complete copy is refused, with {missing_paths=}")
    assert_equal("rows in the copy", wait_for_query(uri, COUNT_ORDERS, 60), [(3000,)])
