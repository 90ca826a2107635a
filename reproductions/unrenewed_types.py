"""Prepared statements of sessions that commit nothing between a change of a type and a move (CON1, CON8)."""

import os
import signal

from .clients_support import Database, list_rows, open_wire_client
from .harness import assert_equal, assert_true, define_case, require_equal, run_query
from .outcomes import FAST_STORAGE_FLAGS
from .type_changes_and_reports import convert_value


@define_case(timeout_seconds=90)
def check_prepared_parameter_of_idle_session_is_not_rounded_after_move(context):
    """Trigger: a session is idle while a field's scale grows, and `reads` then visits a branch with the old scale.

    Control: the session runs a statement after the change.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, creation = database.cluster, "CREATE TYPE price AS (rate numeric(12, 2))"
    cluster.require_command("branch", "create", "shop/other")
    run_query(database.writes_uri, "CREATE TABLE orders (id int)", creation)
    run_query(cluster.get_uri("shop/other"), creation)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text")
    run_query(database.writes_uri, "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    if not context.should_inject_fault:
        client.require_query("SELECT 1")
    results = []
    for branch in ("other", "main"):
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", branch)
        results += convert_value(client, "(1.2345)")
    assert_true(results[0] in ("E:42704", "(1.2345)") and results[1] == "(1.2345)", f"on other and main: {results=}")


@define_case(timeout_seconds=90)
def check_prepared_parameter_keeps_changed_enum_in_session_that_rolls_back(context):
    """Trigger: an enum gets a label and a new name, and a session that uses it ends its transactions with ROLLBACK, as
    connection pools do. `reads` then moves to a fork that has the same type.

    Control: the session ends them with COMMIT.
    """
    database = Database(context, "CREATE TYPE status AS ENUM ('open')", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(status) AS SELECT $1::text")
    run_query(database.writes_uri, "ALTER TYPE status ADD VALUE 'paid'", "ALTER TYPE status RENAME TO order_status")
    for _ in range(3):
        client.require_query("BEGIN")
        require_equal("the result before the move", convert_value(client, "paid"), ["paid"])
        client.require_query("ROLLBACK" if context.should_inject_fault else "COMMIT")
    database.cluster.require_command("branch", "create", "shop/restored")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    assert_equal("the result after the move", convert_value(client, "paid"), ["paid"])


@define_case(timeout_seconds=90)
def check_prepared_parameter_is_not_rounded_by_sibling_type_with_same_oid(context):
    """Trigger: `reads` moves to a sibling branch whose own type has the same name and OID, and a smaller scale.

    Control: the scales are equal.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, type_ids = database.cluster, []
    for branch, scale in (("first", 4), ("second", 2 if context.should_inject_fault else 4)):
        cluster.require_command("branch", "create", f"shop/{branch}")
        creation = f"CREATE DOMAIN price AS numeric(12, {scale})"
        type_ids += run_query(cluster.get_uri(f"shop/{branch}"), creation, "SELECT 'price'::regtype::oid")
    require_equal("the OID on the second branch", type_ids[1], type_ids[0])
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "first")
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "second")
    expected = ["E:42704" if context.should_inject_fault else "1.2345"]
    assert_equal("the result after the move", convert_value(client, "1.2345"), expected)


@define_case(timeout_seconds=90)
def check_prepared_parameter_of_hung_backend_is_not_rounded_after_move(context):
    """Trigger: a field's scale grows while the session's backend is paused, so it cannot describe its types at a move.

    A statement whose type is older than the fork must still work. Control: the backend is not paused.
    """
    database = Database(context, "CREATE TYPE pair AS (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    cluster, creation = database.cluster, "CREATE TYPE price AS (rate numeric(12, 2))"
    cluster.require_command("branch", "create", "shop/other")
    run_query(database.writes_uri, "CREATE TABLE orders (id int)", creation)
    run_query(cluster.get_uri("shop/other"), creation)
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text", "PREPARE get_id(pair) AS SELECT ($1).id")
    backend_pid = int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0])
    run_query(database.writes_uri, "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    if context.should_inject_fault:
        os.kill(backend_pid, signal.SIGSTOP)
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
    results = convert_value(client, "(1.2345)") + list_rows(client.run_query("EXECUTE get_id('(1)')"))
    assert_equal("the results after the move", results, ["E:42704", "1"])


@define_case(timeout_seconds=90)
def check_prepared_row_parameter_survives_restore_of_dropped_column(context):
    """Trigger: a parameter has a table's row type, a column is dropped, and `reads` moves to a branch that has it.

    Control: no column is dropped.
    """
    database = Database(context, "CREATE TABLE orders (id int, price int)", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(orders[]) AS SELECT $1::text")
    database.cluster.require_command("branch", "create", "shop/restored")
    if context.should_inject_fault:
        run_query(database.writes_uri, "ALTER TABLE orders DROP COLUMN price")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    assert_equal("the result after the move", convert_value(client, '{"(1,2)"}'), ['{"(1,2)"}'])


@define_case(timeout_seconds=120)
def check_prepared_parameter_is_not_rounded_after_lost_backend_and_move(context):
    """Trigger: a field's scale grows while a session is idle, its backend hangs, and `reads` moves to an earlier fork.

    Control: the backend answers.
    """
    database = Database(context, "CREATE TYPE price AS (rate numeric(12, 2))", cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/other")
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text")
    backend_pid = int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0])
    run_query(database.writes_uri, "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    if context.should_inject_fault:
        os.kill(backend_pid, signal.SIGSTOP)
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
    results = convert_value(client, "(1.2345)")
    new_results = run_query(database.reads_uri, "SELECT '(1.2345)'::price::text")
    assert_true(results in (["E:42704"], ["(1.2345)"]), f"{results=}, and on a new connection {new_results=}")
