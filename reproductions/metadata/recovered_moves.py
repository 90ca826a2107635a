"""What a move of `writes` has carried to its target, after a forced recovery of that branch."""

import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case, format_time, require_equal, run_query, try_query
from reproductions.support.databases import CLUSTER_FLAGS, wait_for_query
from reproductions.support.disasters import restore_from_bucket


@define_case(timeout_seconds=200)
def check_move_of_writes_keeps_logins_and_sequences_after_recovery_from_bucket(context):
    """After a restore's target, production issues 1,000 IDs and changes a password. That WAL is archived.

    Trigger: only the bucket is left 5 s after `restore --route writes`. Control: the new branch's WAL is archived first.
    """
    # The default is 30 s. A longer interval makes the case independent of the machine's load.
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings={"log_server.archive_interval_millis": 120_000})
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
