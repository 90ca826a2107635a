"""What a move of writes keeps for the consumers of slots, and beside synchronous replicas."""

import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS, COUNT_UNLOGGED_ROWS, CREATE_PLAIN_ORDERS, wait_for_query
from reproductions.support.sessions import Database, wait_for_backends
from reproductions.support.stock import StockServer

LIST_IDS = "SELECT id FROM orders ORDER BY id"
CREATE_PADDING = "CREATE TABLE padding AS SELECT generate_series(1, {row_count})"


@define_case(timeout_seconds=150)
def check_subscriber_skips_no_commit_silently_when_writes_returns_after_drop_of_its_slot(context):
    """Trigger: the subscriber's slot on the second branch is dropped before writes returns. Control: it stays."""
    flags = {"cluster_flags": CLUSTER_FLAGS, "database_flags": ("--set", "wal_level=logical")}
    database = Database(context, CREATE_PLAIN_ORDERS, "CREATE PUBLICATION orders FOR TABLE orders", **flags)
    cluster, uri = database.cluster, database.writes_uri
    subscriber = StockServer(context).create_data_directory().start_server(wal_retrieve_retry_interval="200ms")
    run_query(subscriber.uri, CREATE_PLAIN_ORDERS, f"CREATE SUBSCRIPTION copy CONNECTION '{uri}' PUBLICATION orders")

    def replicate_order(order_id, timeout_seconds):
        run_query(uri, f"INSERT INTO orders VALUES ({order_id})")
        return wait_until(lambda: (order_id,) in run_query(subscriber.uri, LIST_IDS), timeout_seconds)

    require_condition(replicate_order(1, 30), "the subscriber lacks order_id=1")
    cluster.require_command("branch", "create", "shop/restored")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    run_query(uri, "SELECT pg_create_logical_replication_slot('copy', 'pgoutput')")
    run_query(uri, CREATE_PADDING.format(row_count=50_000))
    require_condition(replicate_order(2, 30), "the subscriber lacks order_id=2")

    run_query(subscriber.uri, "ALTER SUBSCRIPTION copy DISABLE")
    wait_for_backends(database, "backend_type = 'walsender'", 0)
    if context.should_inject_fault:
        run_query(uri, "SELECT pg_drop_replication_slot('copy')")
    time.sleep(2)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    run_query(subscriber.uri, "ALTER SUBSCRIPTION copy ENABLE")
    run_query(uri, "INSERT INTO orders VALUES (3)", CREATE_PADDING.format(row_count=100_000))
    has_resumed = replicate_order(4, 10)
    ids = [order_id for (order_id,) in run_query(subscriber.uri, LIST_IDS)]
    assert_true(3 in ids or not has_resumed, f"the subscriber resumed without order_id=3: {ids=}")


@define_case(timeout_seconds=150)
def check_move_of_writes_keeps_server_whose_commit_waits_for_synchronous_replica(context):
    """Trigger: a commit waits for a synchronous replica that is not connected. Control: no commit waits."""
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=CLUSTER_FLAGS)
    cluster, uri = database.cluster, database.writes_uri
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    cluster.require_command("branch", "create", "shop/restored")
    cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=offsite")
    has_setting = wait_until(lambda: run_query(uri, "SHOW synchronous_standby_names") == [("offsite",)], 20)
    require_condition(has_setting, "the server lacks synchronous_standby_names=offsite after 20 s")
    time.sleep(1)
    if context.should_inject_fault:
        start_thread(try_query, uri, "INSERT INTO orders VALUES (1)")
        wait_for_backends(database, "wait_event = 'SyncRep'", 1)
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    rows = wait_for_query(database.reads_uri, COUNT_UNLOGGED_ROWS)
    assert_equal(f"unlogged rows through reads after the move with {result}", rows, [(1,)])
