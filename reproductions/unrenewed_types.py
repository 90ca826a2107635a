"""Prepared statements of sessions that commit nothing between a change of a type and a move (CON1, CON8)."""

from .clients_support import Database, open_wire_client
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
