"""Variants of full disks, time targets and start states. The disk cases mount a tmpfs, so they require root."""

import shutil
import time

from .harness import (
    assert_equal,
    define_case,
    format_time,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from .infrastructure_support import OrderWriters, enter_mount_namespace, mount_small_disk, retry_query

NO_LATENCY = ("--object-latency", "none")


def assert_production_survives(context, use_disk):
    """Run use_disk(cluster, free_bytes) on the branch shop/test, whose server shares a 400 MB disk with production."""
    enter_mount_namespace()
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 1)
    directory = mount_small_disk(context, cluster, "compute-agent-1", 400)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) id", "CHECKPOINT")
    writers = OrderWriters(context, uri, think_seconds=0.002, padding_bytes=1000)
    cluster.require_command("branch", "create", "shop/test")
    run_query(cluster.get_uri("shop/test"), "SELECT 1")
    server_pid = cluster.get_compute("shop/main")["pid"]
    result = use_disk(cluster, shutil.disk_usage(directory).free)
    assert_equal("missing IDs", writers.find_missing_ids(uri), [])
    unlogged_rows = retry_query(uri, "SELECT count(*) FROM sessions", 20)
    actual = {"is_same_server": cluster.get_compute("shop/main")["pid"] == server_pid, "unlogged_rows": unlogged_rows}
    expected = {"is_same_server": True, "unlogged_rows": [(1000,)]}
    assert_equal(f"production after result={result} and failures={writers.clients.failures[:1]}", actual, expected)
    return f"result={result}"


@define_case(timeout_seconds=180)
def check_swap_of_unlogged_table_leaves_disk_reserve(context):
    """Trigger: a test branch whose unlogged table takes 60% of the free disk is swapped. Control: it takes 10%."""

    def swap_test_branch(cluster, free_bytes):
        row_count = free_bytes * (6 if context.should_inject_fault else 1) // 10 // 1170
        statement = f"CREATE UNLOGGED TABLE staging AS SELECT repeat('x', 1000), generate_series(1, {row_count})"
        run_query(cluster.get_uri("shop/test"), statement)
        return cluster.run_command("swap", "shop/test", "--timeout", "20s")

    return assert_production_survives(context, swap_test_branch)


@define_case(timeout_seconds=180)
def check_notification_queue_leaves_disk_reserve(context):
    """Trigger: a test branch sends notifications while its listener is idle in a transaction. Control: it is idle."""

    def send_notifications(cluster, free_bytes):
        uri = cluster.get_uri("shop/test")
        listener, sender = context.open_connection(uri), context.open_connection(uri)
        run_statement(listener, "LISTEN jobs")
        run_statement(listener, "BEGIN")
        statement = "SELECT count(pg_notify('jobs', id || repeat('x', 7900))) FROM generate_series(1, 1000) id"
        for _ in range(free_bytes // 8000000 + 5 if context.should_inject_fault else 3):
            if not isinstance(result := try_statement(sender, statement), list):
                break
        time.sleep(2)
        listener.close()
        return result

    return assert_production_survives(context, send_notifications)


@define_case(timeout_seconds=120)
def check_time_target_keeps_origin_progress(context):
    """Trigger: no commit follows pg_replication_origin_advance before the target. Control: one does."""
    cluster = context.start_cluster(*NO_LATENCY)
    uri = cluster.create_database("shop")
    run_query(uri, "SELECT pg_replication_origin_create('feed')", "SELECT pg_replication_origin_advance('feed', '1/0')")
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE orders ()")
    time.sleep(2)
    target = format_time(time.time())
    time.sleep(1)
    cluster.require_command("branch", "create", "shop/past", "--at", target)
    query = "SELECT pg_replication_origin_progress('feed', false)::text"
    require_condition(run_query(uri, query) == [("1/0",)], "the parent lacks the progress")
    assert_equal("the origin's progress on the branch", run_query(cluster.get_uri("shop/past"), query), [("1/0",)])


def assert_swap_causes_no_crash(context, settings, statements):
    """Apply settings, and run statements in a transaction that a swap waits for, after the replacement has started."""
    cluster = context.start_cluster(*NO_LATENCY)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE sessions AS SELECT 1")
    if context.should_inject_fault:
        run_query(uri, *(f"ALTER SYSTEM SET {setting}" for setting in settings))
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN; INSERT INTO orders VALUES (1)")
    directories = [cluster.get_data_directory(name) for name in cluster.list_nodes("compute-agent")]
    swap = start_thread(cluster.run_command, "swap", "shop/main", "--timeout", "40s")
    has_standby = wait_until(lambda: any(any(path.glob("*/*/data/standby.signal")) for path in directories), 30)
    require_condition(has_standby, "the replacement did not start")
    time.sleep(3)
    run_statement(connection, statements)
    result = swap.result()
    assert_equal(f"unlogged rows after a swap with {result}", retry_query(uri, "TABLE sessions", 30), [(1,)])
    return f"swap: {result}"


@define_case(timeout_seconds=150)
def check_swap_survives_prepare_above_lowered_limit(context):
    """Trigger: a swap applies max_prepared_transactions = 0 while a client prepares. Control: the limit stays."""
    return assert_swap_causes_no_crash(context, ["max_prepared_transactions = 0"], "PREPARE TRANSACTION 'order'")


@define_case(timeout_seconds=150)
def check_swap_survives_prepared_locks_above_lowered_limit(context):
    """Trigger: a swap shrinks the lock table while a client prepares with 10,000 locks. Control: it keeps its size."""
    statements = "SELECT pg_advisory_xact_lock(id) FROM generate_series(1, 10000) id; PREPARE TRANSACTION 'order'"
    return assert_swap_causes_no_crash(context, ["max_locks_per_transaction = 10", "max_connections = 20"], statements)


@define_case(timeout_seconds=150)
def check_swap_survives_slots_above_lowered_limit(context):
    """Trigger: a swap applies max_replication_slots = 1 while a client creates two slots. Control: the limit stays."""
    statements = "SELECT pg_create_physical_replication_slot('replica_' || id) FROM generate_series(1, 2) id; COMMIT"
    return assert_swap_causes_no_crash(context, ["max_replication_slots = 1"], statements)


@define_case(timeout_seconds=150)
def check_swap_applies_every_lowered_limit(context):
    """Trigger: a swap lowers every limit that its pause checks, and the state fits. Control: the limits stay."""
    cluster = context.start_cluster(*NO_LATENCY)
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    run_query(uri, "CREATE TABLE orders (id int)", "BEGIN", "INSERT INTO orders VALUES (1)", "PREPARE TRANSACTION 'a'")
    limits = ["max_prepared_transactions", "max_active_replication_origins", "max_replication_slots"]
    settings = [f"{name} = 1" for name in limits] + ["max_connections = 50", "wal_level = replica"]
    if context.should_inject_fault:
        run_query(uri, *(f"ALTER SYSTEM SET {setting}" for setting in settings))
    assert_equal("the swap's exit code", cluster.run_command("swap", "shop/main").exit_code, 0)
    actual = run_query(uri, "COMMIT PREPARED 'a'", "SHOW max_prepared_transactions")
    assert_equal("max_prepared_transactions", actual, [("1" if context.should_inject_fault else "50",)])
