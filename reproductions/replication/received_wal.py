"""Stock recovery from the WAL that pg_receivewal has stored."""

import time

from reproductions.harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import StockServer, create_shared_directory, require_program, start_program


def recover_after_swap(context, *database_flags):
    """A base backup and the files of pg_receivewal are recovered with the default recovery_target_timeline.

    Trigger: one test branch starts before a swap. Control: none does.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri, wal_directory = cluster.create_database("shop", *database_flags), create_shared_directory(context)
    run_query(uri, "CREATE TABLE orders (id int)")
    require_program("pg_receivewal", "--dbname", uri, "--slot=backup", "--create-slot")
    start_program(context, "pg_receivewal", "--dbname", uri, "--slot=backup", "--directory", wal_directory)
    time.sleep(1)
    backup = StockServer(context).copy_base_backup(uri)
    if context.should_inject_fault:
        cluster.require_command("branch", "create", "shop/test", "--cache-size", "16MB")
        run_query(cluster.get_uri("shop/test"), "SELECT 1")
    run_query(uri, "INSERT INTO orders VALUES (1)", "SELECT pg_switch_wal()")
    cluster.require_command("swap", "shop")
    [(name,)] = run_query(uri, "INSERT INTO orders VALUES (2)", "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    require_condition(wait_until((wal_directory / name).exists, 30), f"pg_receivewal has not stored {name}")
    require_condition(backup.recover_from_archive(wal_directory), f"the recovery failed: {backup.read_log()}")
    history_names = sorted(path.name for path in wal_directory.glob("*.history"))
    assert_equal(f"orders with {history_names=}", run_query(backup.uri, "SELECT id FROM orders"), [(1,), (2,)])


@define_case(timeout_seconds=150)
def check_recovery_from_wal_of_pg_receivewal_continues_after_swap(context):
    recover_after_swap(context)


@define_case(timeout_seconds=150)
def check_recovery_from_wal_of_pg_receivewal_continues_after_swap_with_archive_mode(context):
    recover_after_swap(context, "--set", "archive_mode=on", "--set", "archive_command=true")
