"""Commands whose effects are not transactional in PostgreSQL, and clean stops that wait for another program."""

import time

from .harness import (
    assert_equal,
    define_case,
    format_time,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from .storage_limits import crash_server

MOVE_SQL = "ALTER DATABASE tenant SET TABLESPACE {}"


def start_tenant(context):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, "CREATE TABLESPACE archive LOCATION ''", "CREATE DATABASE tenant")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id", dbname="tenant")
    return cluster, uri


def assert_tenant_moves(uri, tablespace):
    assert_equal(f"the move to {tablespace}", try_query(uri, MOVE_SQL.format(tablespace)), "ALTER DATABASE")
    assert_equal("rows of the moved database", try_query(uri, "SELECT id FROM orders", dbname="tenant"), [(1,)])


@define_case(timeout_seconds=120)
def check_database_move_can_be_repeated_after_crash(context):
    """Trigger: the server crashes inside ALTER DATABASE SET TABLESPACE, after its copy. Control: no first attempt."""
    cluster, uri = start_tenant(context)
    if context.should_inject_fault:
        blocker = context.open_connection(uri)
        run_statement(blocker, "BEGIN")
        run_statement(blocker, "SELECT FROM pg_database WHERE datname = 'tenant' FOR UPDATE")
        start_thread(try_statement, context.open_connection(uri), MOVE_SQL.format("archive"))
        waiter_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"
        require_condition(wait_until(lambda: run_query(uri, waiter_query), 60), "the move did not wait for the row")
    run_query(uri, "CREATE TABLE unrelated ()")
    crash_server(cluster, "shop/main")
    assert_equal("rows after the crash", try_query(uri, "SELECT id FROM orders", dbname="tenant"), [(1,)])
    assert_tenant_moves(uri, "archive")
    cluster.require_command("swap", "shop/main")
    assert_tenant_moves(uri, "pg_default")


@define_case(timeout_seconds=120)
def check_moved_database_can_move_back_after_restore(context):
    """Trigger: a move's commit is the last one before a restore's target. Control: another commit follows it."""
    cluster, uri = start_tenant(context)
    run_query(uri, MOVE_SQL.format("archive"))
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE unrelated ()")
    cluster.require_command("restore", "shop/main", "--at", "now", "--name", "restored")
    assert_tenant_moves(cluster.get_uri("shop/restored"), "pg_default")


@define_case(timeout_seconds=90)
def check_time_target_omits_later_prepare_and_alter_system(context):
    """Trigger: PREPARE TRANSACTION and ALTER SYSTEM follow the target, with no commit between. Control: neither runs."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "ALTER SYSTEM SET work_mem = '7MB'")
    time.sleep(0.1)
    target_time = format_time(time.time())
    time.sleep(0.1)
    if context.should_inject_fault:
        run_query(uri, "BEGIN", "INSERT INTO orders VALUES (1)", "PREPARE TRANSACTION 'order'")
        run_query(uri, "ALTER SYSTEM SET work_mem = '9MB'")
    cluster.require_command("restore", "shop/main", "--at", target_time, "--name", "restored")
    query = "SELECT current_setting('work_mem'), count(*) FROM pg_prepared_xacts"
    assert_equal("work_mem and prepared transactions", run_query(cluster.get_uri("shop/restored"), query), [("7MB", 0)])


@define_case(timeout_seconds=180)
def check_clean_stop_keeps_unlogged_rows_with_slow_archive_command(context):
    """Trigger: archive_command runs for 60 s while the compute agent stops cleanly. Control: it returns at once."""
    cluster = context.start_cluster("--compute-agents", 1)
    command = f"sleep {60 if context.should_inject_fault else 0}"
    uri = cluster.create_database("shop", "--set", "archive_mode=on", "--set", f"archive_command={command}")
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, 1000) AS id", "SELECT pg_switch_wal()")
    if context.should_inject_fault:
        archiver_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ArchiveCommand'"
        require_condition(wait_until(lambda: run_query(uri, archiver_query), 60), "archive_command did not start")
    host = cluster.get_compute("shop/main")["node"]
    cluster.require_command("cluster", "stop-node", host)
    cluster.start_node(host)
    assert_equal("unlogged rows", try_query(uri, "SELECT count(*) FROM staging", timeout_seconds=70), [(1000,)])
