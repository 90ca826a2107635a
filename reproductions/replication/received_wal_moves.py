"""Stock recovery from the WAL that pg_receivewal has stored across a move of `writes`."""

from reproductions.harness import assert_equal, assert_true, define_case, require_condition, run_query, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import StockServer, create_shared_directory, start_program

SWITCH_SEGMENT = "SELECT pg_walfile_name(pg_switch_wal() - 1)"


def start_receiver(context):
    """Return the cluster, the URI of `writes`, the directory of its pg_receivewal, and a base backup without order 1."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri, wal_directory = cluster.get_uri("shop", "writes"), create_shared_directory(context)
    run_query(uri, "CREATE TABLE orders (id int)")
    start_program(context, "pg_receivewal", "--dbname", uri, "--directory", wal_directory)
    require_condition(wait_until(lambda: any(wal_directory.iterdir()), 60), "pg_receivewal has not started")
    backup = StockServer(context).copy_base_backup(uri)
    run_query(uri, "INSERT INTO orders VALUES (1)")
    return cluster, uri, wal_directory, backup


def assert_recovery_has_next_order(uri, wal_directory, backup, check_reception=require_condition):
    [(name,)] = run_query(uri, "INSERT INTO orders VALUES (2)", SWITCH_SEGMENT)
    check_reception(wait_until((wal_directory / name).exists, 60), f"pg_receivewal has not stored {name}")
    require_condition(backup.recover_from_archive(wal_directory), f"the recovery failed: {backup.read_log()}")
    file_names = sorted(path.name for path in wal_directory.iterdir() if path.suffix != ".history")
    assert_equal(f"orders with {file_names=}", run_query(backup.uri, "SELECT id FROM orders"), [(1,), (2,)])


@define_case(timeout_seconds=240)
def check_recovery_from_wal_of_pg_receivewal_continues_after_move_of_writes(context):
    """The database has no archive_mode. Trigger: a restore takes `writes`. Control: a swap instead."""
    cluster, uri, wal_directory, backup = start_receiver(context)
    if context.should_inject_fault:
        cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "writes")
    else:
        cluster.require_command("swap", "shop")
    assert_recovery_has_next_order(uri, wal_directory, backup)


@define_case(timeout_seconds=240)
def check_pg_receivewal_follows_writes_to_branch_from_earlier_segment(context):
    """Trigger: pg_receivewal has completed the segment of the fork before `writes` moves. Control: it has not."""
    cluster, uri, wal_directory, backup = start_receiver(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "next")
    if context.should_inject_fault:
        [(name,)] = run_query(uri, "INSERT INTO orders VALUES (0)", SWITCH_SEGMENT)
        require_condition(wait_until((wal_directory / name).exists, 60), f"pg_receivewal has not stored {name}")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "next")
    assert_recovery_has_next_order(uri, wal_directory, backup, assert_true)


@define_case(timeout_seconds=240)
def check_recovery_from_wal_of_pg_receivewal_continues_after_return_of_writes(context):
    """Trigger: pg_receivewal follows `writes` to a restored branch, which `writes` leaves again at once. Control: it stays."""
    cluster, uri, wal_directory, backup = start_receiver(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "writes")
    [(name,)] = run_query(uri, "SELECT pg_walfile_name(pg_current_wal_insert_lsn())")
    has_followed = wait_until(lambda: any(wal_directory.glob(f"{name[:8]}*.partial")), 60)
    require_condition(has_followed, f"pg_receivewal has not begun {name}")
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    assert_recovery_has_next_order(uri, wal_directory, backup, assert_true)
