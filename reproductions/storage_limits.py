"""Limits that a start state can exceed."""

import time

from .harness import assert_equal, define_case, kill_processes, run_query, run_statement, try_query


def crash_server(cluster, branch):
    kill_processes(cluster.list_server_processes(cluster.get_compute(branch)))
    time.sleep(1)


def assert_prepared_transaction_survives(context, begin_statement, locking_statement, settings):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "max_pred_locks_per_relation=100000")
    connection = context.open_connection(uri)
    run_statement(connection, "CREATE TABLE orders (id int PRIMARY KEY, note char(1500))")
    run_statement(connection, "ALTER TABLE orders ALTER note SET STORAGE PLAIN")
    run_statement(connection, "INSERT INTO orders SELECT generate_series(1, 20000), ''")
    for statement in begin_statement, "SET LOCAL enable_seqscan = off", locking_statement:
        run_statement(connection, statement)
    run_statement(connection, "INSERT INTO orders VALUES (0)")
    run_statement(connection, "PREPARE TRANSACTION 'order'")
    if context.should_inject_fault:
        run_query(uri, *(f"ALTER SYSTEM SET {setting}" for setting in settings))
    crash_server(cluster, "shop/main")
    rows = try_query(uri, "COMMIT PREPARED 'order'", "SELECT count(*) FROM orders", timeout_seconds=70)
    assert_equal("rows after a crash and COMMIT PREPARED", rows, [(20001,)])


@define_case(timeout_seconds=150)
def check_branch_starts_with_lowered_lock_limit(context):
    """Trigger: a prepared transaction holds 10,000 locks, and the lock table shrinks. Control: it keeps its size."""
    assert_prepared_transaction_survives(
        context,
        "BEGIN",
        "SELECT count(pg_advisory_xact_lock(id)) FROM generate_series(1, 10000) AS id",
        ["max_locks_per_transaction = 10", "max_connections = 20"],
    )


@define_case(timeout_seconds=150)
def check_branch_starts_with_lowered_predicate_lock_limit(context):
    """Trigger: a prepared transaction holds 4,000 predicate locks, and their table shrinks. Control: it does not."""
    assert_prepared_transaction_survives(
        context,
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "SELECT count(note) FROM orders WHERE id > 0",
        ["max_pred_locks_per_transaction = 10", "max_connections = 20"],
    )
