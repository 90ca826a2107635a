"""pg_receivewal at a timeline that ends with a WAL segment."""

from reproductions.harness import assert_equal, assert_true, define_case, require_condition, run_query, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.replication import assert_replica_follows
from reproductions.support.stock import StockServer, create_shared_directory, start_program

SWITCH_SEGMENT = "SELECT pg_walfile_name(pg_switch_wal() - 1)"


@define_case(timeout_seconds=150)
def check_pg_receivewal_follows_move_to_branch_from_segment_boundary(context):
    """Trigger: the last record before the fork is a segment switch. Control: a commit follows that switch."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri, wal_directory = cluster.get_uri("shop", "writes"), create_shared_directory(context)
    run_query(uri, "CREATE TABLE orders (id int)")
    log_file = context.enter_context((create_shared_directory(context) / "log").open("w+"))
    start_program(context, "pg_receivewal", "-v", "--dbname", uri, "--directory", wal_directory, stderr=log_file)
    require_condition(wait_until(lambda: any(wal_directory.iterdir()), 60), "pg_receivewal has not started")
    backup = StockServer(context).copy_base_backup(uri)
    run_query(uri, "INSERT INTO orders VALUES (1)", SWITCH_SEGMENT)
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE customers (id int)")
    fork_lsn = cluster.require_command("branch", "create", "shop/next")["parent_lsn"]
    require_condition(fork_lsn.endswith("00000") == context.should_inject_fault, f"{fork_lsn=}")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "next")
    [(name,)] = run_query(uri, "INSERT INTO orders VALUES (2)", SWITCH_SEGMENT)
    is_stored = wait_until((wal_directory / name).exists, 25)
    log_file.seek(0)
    assert_true(is_stored, f"pg_receivewal has not stored {name} after 25 s; {fork_lsn=} {log_file.readlines()[-3:]}")
    require_condition(backup.recover_from_archive(wal_directory), f"the recovery failed: {backup.read_log()}")
    assert_equal("orders after the recovery", run_query(backup.uri, "TABLE orders"), [(1,), (2,)])


@define_case(timeout_seconds=150)
def check_stock_replica_follows_move_to_branch_from_segment_boundary(context):
    """Trigger: a replica that is down during a move has followed a segment switch just before the fork. Control: no switch."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id int)")
    replica = StockServer(context).copy_base_backup(uri)
    (replica.data_directory / "standby.signal").touch()
    replica.start_server(primary_conninfo=uri, wal_retrieve_retry_interval="300ms")
    switch = [SWITCH_SEGMENT] if context.should_inject_fault else []
    run_query(uri, "INSERT INTO orders VALUES (1)", *switch)
    assert_replica_follows(replica, uri)
    replica.stop_server()
    cluster.require_command("branch", "create", "shop/next")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "next")
    run_query(uri, "INSERT INTO orders VALUES (2)")
    assert_replica_follows(replica.start_server(), uri)
