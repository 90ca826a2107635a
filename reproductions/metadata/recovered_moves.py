"""Forced recoveries soon after a move of `writes`."""

import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    format_time,
    require_equal,
    run_query,
    try_query,
)
from reproductions.support.databases import CLUSTER_FLAGS, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS, wait_for_query
from reproductions.support.disasters import restore_from_bucket

# The default is 30 s. A longer interval makes the cases independent of the machine's load.
SLOW_ARCHIVING = {"log_server.archive_interval_millis": 120_000}


@define_case(timeout_seconds=200)
def check_move_of_writes_keeps_logins_and_sequences_after_recovery_from_bucket(context):
    """After a restore's target, production issues 1,000 IDs and changes a password. That WAL is archived.

    Trigger: only the bucket is left 5 s after `restore --route writes`. Control: the new branch's WAL is archived first.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id serial)", "CREATE ROLE application LOGIN PASSWORD 'revoked'")
    target_time = format_time(time.time())
    run_query(
        uri, "INSERT INTO orders SELECT FROM generate_series(1, 1000)", "ALTER ROLE application PASSWORD 'current'"
    )
    cluster.require_command("gc", "shop")
    cluster.require_command("restore", "shop", "--at", target_time, "--name", "before", "--route", "writes")
    if not context.should_inject_fault:
        cluster.require_command("gc", "shop")
    time.sleep(5)
    restore_from_bucket(cluster)
    cluster.require_command("branch", "recover", "--all", "--accept-data-loss")
    require_equal("rows of the restored branch", wait_for_query(uri, "SELECT count(*) FROM orders"), [(0,)])
    [(is_new_id,)] = run_query(uri, "INSERT INTO orders DEFAULT VALUES RETURNING id > 1000")
    valid_passwords = [
        password
        for password in ("revoked", "current")
        if try_query(make_conninfo(uri, user="application", password=password), "SELECT 1") == [(1,)]
    ]
    assert_equal("whether the next ID is new, and valid passwords", (is_new_id, valid_passwords), (True, ["current"]))


@define_case(timeout_seconds=200)
def check_later_xid_resolves_after_deletion_of_lost_branch_of_writes(context):
    """Only the bucket is left. The operator returns `writes` to its first branch, and deletes the second.

    Trigger: the second forks from lost WAL, so the documented recovery requires that. Control: its fork is archived.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    cluster.require_command("gc", "shop")
    run_query(uri, INSERT_100_ORDERS)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "second", "--route", "writes")
    if not context.should_inject_fault:
        cluster.require_command("gc", "shop")
    time.sleep(2)
    restore_from_bucket(cluster)
    cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main", "--force")
    cluster.require_command("branch", "delete", "shop/second")
    cluster.require_command("branch", "recover", "--all", "--accept-data-loss")
    wait_for_query(uri, "SELECT 1")
    run_query(uri, *["SELECT pg_current_xact_id()"] * 100)  # The second branch has assigned no such XID.
    [(xid,)] = run_query(uri, "WITH deleted AS (DELETE FROM orders) SELECT pg_current_xact_id()::text")
    result = cluster.run_command("restore", "shop", "--before-xid", xid)
    assert_true(result.exit_code == 0, f"restore: {result}")
