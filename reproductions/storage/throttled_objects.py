"""The object store answers 503 for some intact objects only, so they count as damaged until it answers again."""

import re
import time

from reproductions.compute.unlogged import SLOW_LOGIN_FLAGS, assert_rows_or_report, begin_clean_restart
from reproductions.harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    start_thread,
    wait_until,
)
from reproductions.metadata.etcd_loss import insert_and_archive, start_backup_proxy
from reproductions.metadata.unarchived_commits import start_service_nodes
from reproductions.storage.damaged_copies import change_stored_byte
from reproductions.storage.layers import CHECKSUM_QUERY, Bucket
from reproductions.storage.repairs import read_cold_checksum
from reproductions.support.databases import (
    COUNT_ORDERS,
    CREATE_TABLES,
    FAST_ARCHIVING,
    FAST_STORAGE_FLAGS,
    UNLOGGED_ROW_COUNT,
    start_database,
    wait_for_query,
)
from reproductions.support.disasters import FAILING_BACKUPS, erase_nodes_together, restore_metadata
from reproductions.support.nodes import crash_nodes

# The client library repeats a read for about 4 s, and the confirmation of the damage takes 2 s.
THROTTLING_SECONDS = 25


def throttle_objects(context, proxy, keys):
    """The control throttles nothing."""
    require_condition(keys, "no object is selected")
    if context.should_inject_fault:
        path = f"({'|'.join(map(re.escape, keys))})$"
        proxy.set_rules({"action": "status", "status": 503, "method": "GET", "path": path})


def list_keys(bucket, pattern):
    return {key for key in bucket.list_objects() if re.search(pattern, key)}


def start_database_with_two_runs(context):
    """Return the cluster, the page server's proxy, the URI, and the keys of the first run, which no WAL can rebuild."""
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings={"page_server.disk_cache_mb": 0})
    proxy = cluster.start_proxy("http", "object-store-1", ["page-server-1"], is_permanent=True)
    uri = cluster.create_database("shop", "--shards", 1, "--set=autovacuum=off")
    first_keys = list_keys(Bucket(cluster), r"\.(layer|indexes)$")
    run_query(uri, "CREATE EXTENSION pg_buffercache")
    cluster.require_command("gc", "shop")
    return cluster, proxy, uri, first_keys


@define_case(timeout_seconds=200)
def check_read_waits_for_throttled_layer(context):
    """Trigger: the layers with the pages of a table are throttled. Control: they are not."""
    cluster, proxy, uri, first_keys = start_database_with_two_runs(context)
    checksum = run_query(uri, CHECKSUM_QUERY.format("pg_description"))
    crash_nodes(cluster, "page-server")
    throttle_objects(context, proxy, [key for key in first_keys if key.endswith(".layer")])
    read = start_thread(read_cold_checksum, uri, "pg_description", timeout_seconds=120)
    wait_until(read.done, 1.5 * THROTTLING_SECONDS)
    require_condition(proxy.get_request_counts()["status GET"] or not context.should_inject_fault, "no read failed")
    proxy.set_rules()
    assert_equal("the result of the read", read.result(), checksum)


@define_case(timeout_seconds=200)
def check_repair_keeps_throttled_index_copy_of_lost_layer(context):
    """One layer of a run is lost, so only the index copy has its index. Trigger: that is throttled. Control: it is not."""
    cluster, proxy, _, first_keys = start_database_with_two_runs(context)
    bucket = Bucket(cluster)
    [copy_key] = [key for key in first_keys if key.endswith(".indexes")]
    contents = bucket.send_request("GET", copy_key)
    throttle_objects(context, proxy, [copy_key])
    layer_keys = first_keys - {copy_key}
    require_condition(len(layer_keys) > 1, f"the first run has only the layers {layer_keys}")
    bucket.send_request("DELETE", min(layer_keys))
    result = cluster.run_command("verify", "shop", "--repair")
    require_condition("damages" in result.value, f"verify --repair: {result}")
    assert_equal("whether the index copy is unchanged", bucket.send_request("GET", copy_key) == contents, True)


def restore_backup_without_last_wal(context):
    """Return the stopped cluster, its proxy, the URI, and the archive objects with the first 2,000 of 3,000 rows."""
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    proxy = start_backup_proxy(cluster)
    insert_and_archive(cluster, uri)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    proxy.set_rules(FAILING_BACKUPS)
    recorded_keys = list_keys(Bucket(cluster), "/wal/")
    insert_and_archive(cluster, uri)
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    return cluster, proxy, uri, recorded_keys


@define_case(timeout_seconds=300)
def check_branch_recover_keeps_archived_wal_behind_throttled_object(context):
    """Only the bucket is left, and its metadata backup lacks the last archive objects.

    Trigger: the earlier ones are throttled during a first `branch recover`. Control: they are not.
    """
    cluster, proxy, uri, recorded_keys = restore_backup_without_last_wal(context)
    throttle_objects(context, proxy, recorded_keys)
    start_service_nodes(cluster)
    recovery = start_thread(cluster.run_command, "branch", "recover", "shop/main", "--accept-data-loss")
    wait_until(recovery.done, THROTTLING_SECONDS)
    proxy.set_rules()
    if recovery.result().exit_code != 0:
        cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    assert_equal("rows after the recovery", wait_for_query(uri, COUNT_ORDERS, 60), [(3000,)])


@define_case(timeout_seconds=300)
def check_branch_recover_names_unreadable_archive_object_and_succeeds_without_it(context):
    """Like the previous case. Trigger: MinIO cannot read the last archive object, which looks like throttling. Control: it can."""
    cluster, _, uri, _ = restore_backup_without_last_wal(context)
    bucket = Bucket(cluster)
    key = max(list_keys(bucket, "/wal/"))
    start_service_nodes(cluster)
    if context.should_inject_fault:
        change_stored_byte(cluster, key)
        result = cluster.run_command("branch", "recover", "shop/main", "--accept-data-loss")
        message = result.error.get("message", "")
        assert_true(key in message and "delete it" in message, f"branch recover: {result}")
        bucket.send_request("DELETE", key)
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    rows = wait_for_query(uri, COUNT_ORDERS, 60)
    assert_true(rows in ([(2000,)], [(3000,)]), f"{rows=} after the recovery")


@define_case(timeout_seconds=300)
def check_throttled_wal_of_interrupted_start_empties_no_unlogged_table(context):
    """The host crashes during the start after a clean stop, and only the archive keeps the WAL of that start.

    Trigger: that WAL is throttled during the next start. Control: it is not.
    """
    cluster = context.start_cluster("--compute-agents", 1, *FAST_STORAGE_FLAGS, settings=FAST_ARCHIVING)
    proxy = cluster.start_proxy("http", "object-store-1", ["compute-agent-1"], is_permanent=True)
    uri, bucket = cluster.create_database("shop", *SLOW_LOGIN_FLAGS), Bucket(cluster)
    run_query(uri, CREATE_TABLES)
    cluster.require_command("gc", "shop")
    earlier_keys = list_keys(bucket, "/wal/")
    agent, _ = begin_clean_restart(cluster)
    kill_processes([agent, *agent.children(recursive=True)])
    wait_until(lambda: list_keys(bucket, "/wal/") - earlier_keys, 60)
    time.sleep(5)  # The log servers archive the rest, and trim it.
    throttle_objects(context, proxy, list_keys(bucket, "/wal/") - earlier_keys)
    cluster.start_node("compute-agent-1")
    wait_until(lambda: cluster.get_compute("shop"), THROTTLING_SECONDS, 1)
    proxy.set_rules()
    assert_rows_or_report(cluster, uri, UNLOGGED_ROW_COUNT)
