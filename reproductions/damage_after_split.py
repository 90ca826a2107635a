"""Damage that cleanup finds in the layers of a database whose shards have split."""

import re
import time

from .harness import assert_true, define_case, require_condition, run_query, wait_until
from .storage_objects import Bucket


def list_run_directories(bucket):
    listing = bucket.send_request("GET", parameters={"list-type": "2", "prefix": "databases/"}).decode()
    return set(re.findall(r"<Key>([^<]*\.run)</Key>", listing))


@define_case(timeout_seconds=400)
def check_run_directory_that_fails_orphan_scan_is_rebuilt(context):
    """Damage on which gc fails is repaired, so that a later gc succeeds.

    Trigger: the shards split before the corrupted run directories are written. Control: they do not split.
    """
    cluster = context.start_cluster("--page-servers", 3)
    uri, bucket = cluster.create_database("shop"), Bucket(cluster)
    run_query(uri, "CREATE TABLE orders AS SELECT id, repeat('x', 200) FROM generate_series(1, 100000) id")
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--shards", 6)
    time.sleep(3)
    earlier_keys = list_run_directories(bucket)
    run_query(uri, "UPDATE orders SET id = id + 1")
    require_condition(wait_until(lambda: list_run_directories(bucket) - earlier_keys, 120, 1), "no shard flushed")
    time.sleep(8)
    for key in list_run_directories(bucket) - earlier_keys:
        bucket.corrupt_object(key)
    cluster.run_command("gc", "shop")
    time.sleep(20)
    result = cluster.run_command("gc", "shop")
    assert_true(result.exit_code == 0, f"the second gc: {result}")
    return f"the second gc: {result}"
