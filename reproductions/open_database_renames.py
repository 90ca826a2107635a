"""A move of `writes` to a branch on which an open transaction has renamed a database (docs/endpoints.md#moving-writes)."""

from psycopg.conninfo import make_conninfo

from .blocked_moves import CREATE_ORDERS, INSERT_ORDERS, MOVE_WRITES, assert_next_id_is_new
from .harness import assert_true, define_case, run_query, run_statement
from .waiting_swaps import NO_LATENCY


@define_case(timeout_seconds=300)
def check_forced_writes_move_carries_over_state_beside_open_rename_of_database(context):
    """`--force` carries over the logins, and the sequences of the databases that the target has not locked.

    Trigger: an open transaction on the target has run `ALTER DATABASE ... RENAME`. Control: it is prepared.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales", CREATE_ORDERS)
    run_query(make_conninfo(uri, dbname="sales"), CREATE_ORDERS)
    cluster.require_command("branch", "create", "shop/other")
    run_query(uri, INSERT_ORDERS)
    renamer = context.open_connection(cluster.get_uri("shop/other"))
    run_statement(renamer, "BEGIN; ALTER DATABASE sales RENAME TO renamed")
    if not context.should_inject_fault:
        run_statement(renamer, "PREPARE TRANSACTION 'renaming'")
    move = cluster.run_command(*MOVE_WRITES, timeout_seconds=90)
    assert_true(move.exit_code == 1 and "has locked database sales" in str(move.error), f"without --force: {move}")
    move = cluster.run_command(*MOVE_WRITES, "--force", timeout_seconds=200)
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    warning = move.value["left_behind"].get("warning")
    assert_true("not carried over" not in str(warning), f"endpoint set: {move}; {warning=}")
    assert_next_id_is_new(cluster.get_uri("shop", "writes"))
