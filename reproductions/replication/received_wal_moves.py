"""Stock recovery from the WAL that pg_receivewal has stored across a move of `writes`."""

from reproductions.harness import assert_equal, define_case, require_condition, run_query, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import StockServer, create_shared_directory, start_program


@define_case(timeout_seconds=240)
def check_recovery_from_wal_of_pg_receivewal_continues_after_move_of_writes(context):
    """The database has no archive_mode. Trigger: a restore takes `writes`. Control: a swap instead."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri, wal_directory = cluster.get_uri("shop", "writes"), create_shared_directory(context)
    run_query(uri, "CREATE TABLE orders (id int)")
    start_program(context, "pg_receivewal", "--dbname", uri, "--directory", wal_directory)
    require_condition(wait_until(lambda: any(wal_directory.iterdir()), 60), "pg_receivewal has not started")
    backup = StockServer(context).copy_base_backup(uri)
    run_query(uri, "INSERT INTO orders VALUES (1)")
    if context.should_inject_fault:
        cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "writes")
    else:
        cluster.require_command("swap", "shop")
    [(name,)] = run_query(uri, "INSERT INTO orders VALUES (2)", "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    require_condition(wait_until((wal_directory / name).exists, 60), f"pg_receivewal has not stored {name}")
    require_condition(backup.recover_from_archive(wal_directory), f"the recovery failed: {backup.read_log()}")
    file_names = sorted(path.name for path in wal_directory.iterdir())
    assert_equal(f"orders with {file_names=}", run_query(backup.uri, "SELECT id FROM orders"), [(1,), (2,)])
