"""Commands that name only the database, while its endpoint writes is held for a move."""

import os
import subprocess
import time

from .clients_support import Database
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    start_thread,
    wait_until,
)
from .outcomes import FAST_STORAGE_FLAGS

CREATE_ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY, client text)"


def start_waiting_move(context, database):
    """Return the Future of a move of writes, and the connection whose open transaction it waits for."""
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN; INSERT INTO orders (client) VALUES ('application')")
    arguments = ("endpoint", "set", "shop", "writes", "--branch", "restored")
    future = start_thread(database.cluster.run_command, *arguments)
    is_fenced = wait_until(lambda: run_query(database.branch_uri, "SHOW transaction_read_only") == [("on",)], 60)
    require_condition(is_fenced and not future.done(), "the move did not wait for the open transaction")
    connection.execute("INSERT INTO orders (client) SELECT 'application' FROM generate_series(1, 100)")
    return future, connection


def insert_with_psql(context, database, move_future, connection):
    """Return the ID that `branchline psql shop` inserts, after the move in the control or if it is first refused."""
    commit_future = start_thread(lambda: (time.sleep(1.5), connection.execute("COMMIT")))
    if not context.should_inject_fault:
        move_future.result()
    statement = "INSERT INTO orders (client) VALUES ('psql') RETURNING id"
    command = [os.environ["BRANCHLINE_BINARY"], "psql", "shop", "--", "-qAtc", statement]
    options = {"env": database.cluster.environment, "capture_output": True, "text": True}
    result = subprocess.run(command, check=False, **options)
    if context.should_inject_fault and "read-only transaction" in result.stderr:
        move_future.result()
        result = subprocess.run(command, check=False, **options)
    require_condition(result.returncode == 0, f"branchline psql: {result.stderr}")
    commit_future.result()
    return int(result.stdout)


def create_branches(context):
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    database.cluster.require_command("branch", "create", "shop/restored")
    run_query(database.writes_uri, "INSERT INTO orders (client) SELECT 'application' FROM generate_series(1, 100)")
    return database, context.open_connection(database.cluster.get_uri("shop/restored"))


@define_case(timeout_seconds=180)
def check_psql_during_move_of_writes_repeats_no_id(context):
    """Trigger: `branchline psql shop` inserts while the move waits for an open transaction. Control: afterwards."""
    database, _ = create_branches(context)
    future, connection = start_waiting_move(context, database)
    order_id = insert_with_psql(context, database, future, connection)
    require_equal("the move's exit code", future.result().exit_code, 0)
    rows = run_query(database.branch_uri, f"SELECT * FROM orders WHERE id = {order_id} AND client <> 'psql'")
    assert_equal(f"other orders of main with {order_id=}", rows, [])


@define_case(timeout_seconds=180)
def check_psql_during_refused_move_of_writes_loses_no_commit(context):
    """Trigger: the same, and a locked sequence on the target then fails the move. Control: it inserts afterwards."""
    database, target_connection = create_branches(context)
    target_connection.execute("CREATE SEQUENCE invoices")
    run_query(database.writes_uri, "CREATE SEQUENCE invoices; SELECT nextval('invoices')")
    future, connection = start_waiting_move(context, database)
    target_connection.execute("BEGIN; ALTER SEQUENCE invoices RESTART")
    insert_with_psql(context, database, future, connection)
    require_condition(future.result().exit_code in (1, 3), f"the move was not refused: {future.result()}")
    rows = run_query(database.writes_uri, "SELECT count(*) FROM orders WHERE client = 'psql'")
    assert_equal(f"acknowledged rows on writes after {future.result()}", rows, [(1,)])


@define_case(timeout_seconds=180)
def check_branch_during_refused_move_of_writes_has_earlier_commits(context):
    """Trigger: `branch create` with the default parent, during a move that then fails. Control: after that move."""
    database, target_connection = create_branches(context)
    target_connection.execute("CREATE SEQUENCE invoices")
    run_query(database.writes_uri, "CREATE SEQUENCE invoices; SELECT nextval('invoices')")
    future, connection = start_waiting_move(context, database)
    target_connection.execute("BEGIN; ALTER SEQUENCE invoices RESTART")
    start_thread(lambda: (time.sleep(1.5), connection.execute("ROLLBACK")))
    if not context.should_inject_fault:
        future.result()
    database.cluster.require_command("branch", "create", "shop/snapshot")
    require_condition(future.result().exit_code in (1, 3), f"the move was not refused: {future.result()}")
    rows = run_query(database.cluster.get_uri("shop/snapshot"), "SELECT count(*) FROM orders")
    assert_equal("row count of the new branch", rows, [(100,)])


@define_case(timeout_seconds=100)
def check_restore_by_database_name_does_not_undo_pending_move(context):
    """Trigger: `restore shop --at now --route writes` runs while a move waits. Control: after that move."""
    database, target_connection = create_branches(context)
    target_connection.execute("CREATE TABLE repaired ()")
    future, connection = start_waiting_move(context, database)
    commit = start_thread(lambda: (time.sleep(1.5), connection.execute("COMMIT")))
    if not context.should_inject_fault:
        future.result()
    result = database.cluster.run_command("restore", "shop", "--at", "now", "--name", "second", "--route", "writes")
    commit.result()
    rows = run_query(database.writes_uri, "SELECT to_regclass('repaired') IS NOT NULL, count(*) FROM orders")
    assert_true(rows[0][0], f"{rows=} move: {future.result()} restore: {result} {result.value.get('left_behind')}")
