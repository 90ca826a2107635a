"""Physical consumers of branches that release 0.2.0 left on one timeline. BRANCHLINE_PREVIOUS_PROGRAM names that release."""

import os
from unittest import mock

from reproductions.harness import assert_true, define_case, require_condition, run_query, wait_until
from reproductions.replication.timelines import SWITCH_SEGMENT, count_streams
from reproductions.support.databases import FAST_STORAGE_FLAGS, wait_for_query
from reproductions.support.replication import assert_replica_follows, start_replica
from reproductions.support.stock import StockServer, run_program


def use_previous_program():
    program = os.environ.get("BRANCHLINE_PREVIOUS_PROGRAM")
    require_condition(program, "BRANCHLINE_PREVIOUS_PROGRAM must name the program of release 0.2.0")
    return mock.patch.dict(os.environ, BRANCHLINE_BINARY=program)


def upgrade_nodes(cluster):
    for role in ("log-server", "page-server", "compute-agent", "controller"):
        for name in cluster.list_nodes(role):
            cluster.require_command("cluster", "stop-node", name)
            cluster.start_node(name)


@define_case(timeout_seconds=150)
def check_stock_replica_of_writes_survives_backup_of_other_branch_after_upgrade(context):
    """`writes` never moves. Its stock replica has a slot, and is down during the upgrade.

    Trigger: a base backup of another branch with an endpoint precedes the replica's reconnection. Control: there is none.
    """
    with use_previous_program():
        cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
        cluster.create_database("shop")
        uri = cluster.get_uri("shop", "writes")
        run_query(uri, "CREATE TABLE orders (id int)")
        replica = start_replica(context, uri)
        cluster.require_command("branch", "create", "shop/audit")
        cluster.require_command("endpoint", "create", "shop", "reports", "--branch", "audit")
        run_query(cluster.get_uri("shop/audit"), "CREATE TABLE findings (id int)")
    replica.stop_server()
    upgrade_nodes(cluster)
    reports_uri = cluster.get_uri("shop", "reports")
    wait_for_query(uri, "SELECT 1")
    wait_for_query(reports_uri, "SELECT 1")
    if context.should_inject_fault:
        result = run_program("pg_basebackup", "--dbname", reports_uri, "--target=blackhole", "-X", "none", "-c", "fast")
        require_condition(result.returncode == 0, f"the base backup failed: {result}")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    assert_replica_follows(replica.start_server(), uri)


@define_case(timeout_seconds=150)
def check_stock_replica_from_before_upgrade_gets_no_wal_of_other_branch(context):
    """`writes` moves to a branch that forked before its stock replica's position. A new replica must follow after one swap.

    Trigger: the replica is down from before the upgrade until after the move. Control: it streams in between.
    """
    with use_previous_program():
        cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
        cluster.create_database("shop")
        uri = cluster.get_uri("shop", "writes")
        run_query(uri, "CREATE TABLE orders (id int)")
        replica = StockServer(context).copy_base_backup(uri)
        (replica.data_directory / "standby.signal").touch()
        replica.start_server(primary_conninfo=uri, wal_retrieve_retry_interval="300ms", archive_mode="off")
        cluster.require_command("branch", "create", "shop/audit")
        run_query(uri, "INSERT INTO orders VALUES (1)")
        assert_replica_follows(replica, uri)
        # With more WAL, the branch could serve the replica's position.
        run_query(cluster.get_uri("shop/audit"), *[SWITCH_SEGMENT] * 4)
    replica.stop_server()
    upgrade_nodes(cluster)
    wait_for_query(uri, "SELECT 1")
    if not context.should_inject_fault:
        run_query(uri, "INSERT INTO orders VALUES (2)")
        assert_replica_follows(replica.start_server(), uri)
        replica.stop_server()
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "audit")
    stream_count = count_streams(replica)
    replica.try_start()
    has_streamed = wait_until(lambda: count_streams(replica) > stream_count, 5)
    assert_true(not has_streamed, f"the replica has received the other branch's WAL: {replica.read_log()}")
    cluster.require_command("swap", "shop/audit")
    new_replica = start_replica(context, uri)
    run_query(uri, "INSERT INTO orders VALUES (3)")
    assert_replica_follows(new_replica, uri)


def upgrade_agent(cluster, name):
    cluster.require_command("node", "drain", name)
    cluster.require_command("cluster", "stop-node", name)
    cluster.start_node(name)
    cluster.require_command("node", "undrain", name)


@define_case(timeout_seconds=240)
def check_replica_built_after_move_during_upgrade_follows(context):
    """`writes` moves to a branch on an agent of 0.2.0. Trigger: it comes from an upgraded agent. Control: it does not."""
    with use_previous_program():
        cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
        run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
        cluster.require_command("branch", "create", "shop/test")
        uri = cluster.get_uri("shop", "writes")
    for name in cluster.list_nodes("log-server", "page-server"):
        cluster.require_command("cluster", "stop-node", name)
        cluster.start_node(name)
    old_agent = cluster.get_compute("shop/main")["node"]
    [new_agent] = [name for name in cluster.list_nodes("compute-agent") if name != old_agent]
    upgrade_agent(cluster, new_agent)
    with use_previous_program():
        if context.should_inject_fault:
            cluster.require_command("swap", "shop/main", "--to", new_agent)
        run_query(cluster.get_uri("shop/test"), "SELECT 1")
        if cluster.get_compute("shop/test")["node"] != old_agent:
            cluster.require_command("swap", "shop/test", "--to", old_agent)
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "test")
    replica = start_replica(context, uri)
    replica.stop_server()
    run_query(uri, "INSERT INTO orders VALUES (1)")
    upgrade_agent(cluster, old_agent)
    assert_replica_follows(replica.start_server(), uri)
