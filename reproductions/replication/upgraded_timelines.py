"""Physical consumers of branches that release 0.2.0 left on one timeline."""

import os
from unittest import mock

from reproductions.harness import define_case, require_condition, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS, wait_for_query
from reproductions.support.replication import assert_replica_follows, start_replica
from reproductions.support.stock import run_program


@define_case(timeout_seconds=150)
def check_stock_replica_of_writes_survives_backup_of_other_branch_after_upgrade(context):
    """`writes` never moves. Its stock replica has a slot, and is down during the upgrade from BRANCHLINE_PREVIOUS_PROGRAM.

    Trigger: a base backup of another branch with an endpoint precedes the replica's reconnection. Control: there is none.
    """
    program = os.environ.get("BRANCHLINE_PREVIOUS_PROGRAM")
    require_condition(program, "BRANCHLINE_PREVIOUS_PROGRAM must name the program of release 0.2.0")
    with mock.patch.dict(os.environ, BRANCHLINE_BINARY=program):
        cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
        cluster.create_database("shop")
        uri = cluster.get_uri("shop", "writes")
        run_query(uri, "CREATE TABLE orders (id int)")
        replica = start_replica(context, uri)
        cluster.require_command("branch", "create", "shop/audit")
        cluster.require_command("endpoint", "create", "shop", "reports", "--branch", "audit")
        run_query(cluster.get_uri("shop/audit"), "CREATE TABLE findings (id int)")
    replica.stop_server()
    for role in ("log-server", "page-server", "compute-agent", "controller"):
        for name in cluster.list_nodes(role):
            cluster.require_command("cluster", "stop-node", name)
            cluster.start_node(name)
    reports_uri = cluster.get_uri("shop", "reports")
    wait_for_query(uri, "SELECT 1")
    wait_for_query(reports_uri, "SELECT 1")
    if context.should_inject_fault:
        result = run_program("pg_basebackup", "--dbname", reports_uri, "--target=blackhole", "-X", "none", "-c", "fast")
        require_condition(result.returncode == 0, f"the base backup failed: {result}")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    assert_replica_follows(replica.start_server(), uri)
