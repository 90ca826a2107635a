"""The check of the last uploads at a cold start, and objects that have a second copy."""

import time

from reproductions.harness import SERVICE_ROLES, assert_equal, define_case, run_query, try_query
from reproductions.storage.layers import Bucket
from reproductions.support.databases import CLUSTER_FLAGS


@define_case(timeout_seconds=240)
def check_stopped_cluster_starts_with_second_copy_of_its_last_manifest(context):
    """Trigger: the first copy of one manifest is lost while the cluster is stopped. Control: nothing is lost."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri, bucket = cluster.create_database("shop", "--shards", 1), Bucket(cluster)
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    cluster.require_command("gc", "shop")
    time.sleep(12)
    run_query(uri, "INSERT INTO orders VALUES (2)")
    earlier_keys = set(bucket.list_objects())
    cluster.require_command("gc", "shop")
    cluster.require_command("cluster", "down")
    cluster.start_node("object-store-1")
    keys = [key for key in bucket.list_objects() if key.endswith(".manifest") and key not in earlier_keys]
    for key in keys if context.should_inject_fault else []:
        bucket.send_request("DELETE", key)
    for name in cluster.list_nodes("etcd") + cluster.list_nodes(*SERVICE_ROLES):
        cluster.run_command("cluster", "start-node", name, timeout_seconds=15)
    creation = cluster.run_command("database", "create", "blog", "--cache-size", "16MB", timeout_seconds=60)
    actual = (try_query(uri, "SELECT count(*) FROM orders"), creation.exit_code)
    assert_equal(f"rows, and exit_code of database create ({creation})", actual, ([(2,)], 0))
    return f"manifest_count={len(keys)}"
