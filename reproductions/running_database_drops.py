"""A move of `writes` to a branch on which `DROP DATABASE` is running (docs/endpoints.md#moving-writes)."""

from psycopg.conninfo import make_conninfo

from .blocked_moves import CREATE_ORDERS, INSERT_ORDERS, MOVE_WRITES, assert_next_id_is_new
from .harness import assert_true, define_case, require_condition, run_query, start_thread, wait_until
from .waiting_swaps import NO_LATENCY

LOCK_QUERY = "SELECT FROM pg_locks WHERE classid = 'pg_database'::regclass AND mode = 'AccessExclusiveLock' AND granted"


@define_case(timeout_seconds=150)
def check_writes_move_waits_for_drop_of_database_in_extended_protocol(context):
    """A move waits for a `DROP DATABASE` on its target, which itself waits 5 s for a session of that database.

    Trigger: the client sends the statement with the extended query protocol. Control: it sends a simple query.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales", CREATE_ORDERS)
    cluster.require_command("branch", "create", "shop/other")
    run_query(uri, INSERT_ORDERS)
    target_uri = cluster.get_uri("shop/other")
    context.open_connection(make_conninfo(target_uri, dbname="sales")).execute("SELECT 1")
    connection = context.open_connection(target_uri).pgconn
    if context.should_inject_fault:
        drop = start_thread(connection.exec_params, b"DROP DATABASE sales", [])
    else:
        drop = start_thread(connection.exec_, b"DROP DATABASE sales")
    require_condition(wait_until(lambda: run_query(target_uri, LOCK_QUERY), 30), "DROP DATABASE has no lock")
    move = cluster.run_command(*MOVE_WRITES, timeout_seconds=90)
    drop.result()
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    assert_next_id_is_new(cluster.get_uri("shop", "writes"))
