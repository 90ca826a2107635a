"""A transaction that outlasts a move of the endpoint writes and its return."""

from .clients_support import Database, list_errors, list_rows, open_wire_client
from .harness import assert_equal, define_case, run_query

INSERT_ORDERS = "INSERT INTO orders SELECT FROM generate_series(1, 50) RETURNING id"


def move_writes(database, branch):
    database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, "--timeout", "1s")


@define_case(timeout_seconds=120)
def check_transaction_that_outlasts_move_commits_no_used_ids_after_return(context):
    """Trigger: writes returns to main before the COMMIT of a transaction that has outlasted the move's timeout.

    Control: the COMMIT precedes the return.
    """
    database = Database(context, "CREATE TABLE orders (id bigserial PRIMARY KEY)")
    database.cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN", "TABLE orders")
    move_writes(database, "restored")
    committed_ids = {order_id for (order_id,) in run_query(database.writes_uri, INSERT_ORDERS)}
    responses = client.run_query(INSERT_ORDERS)
    if context.should_inject_fault:
        move_writes(database, "main")
    responses += client.run_query("COMMIT")
    later_ids = set() if list_errors(responses) else set(map(int, list_rows(responses)))
    assert_equal("number of IDs that two committed transactions got", len(committed_ids & later_ids), 0)
    return list_errors(responses)
