"""Read-only transactions that stay on the replaced server after a swap's switch."""

from .clients_support import Database, list_errors, list_rows, open_wire_client
from .harness import assert_true, define_case, require_equal, run_query


@define_case(timeout_seconds=120)
def check_request_after_rollback_of_failed_report_sees_commit_after_swap(context):
    """Trigger: a failed transaction on reads spans a swap, in a session whose default isolation is REPEATABLE READ.

    Control: the default isolation is READ COMMITTED. Both runs swap.
    """
    database = Database(context, "CREATE TABLE stock AS SELECT 1 AS quantity")
    client = open_wire_client(context, database.reads_uri)
    isolation = "REPEATABLE READ" if context.should_inject_fault else "READ COMMITTED"
    client.require_query(f"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN")
    require_equal("the failing statement", client.run_query("SELECT 1 / 0"), ["E:22012", "Z:E"])
    database.cluster.require_command("swap", "shop")
    run_query(database.writes_uri, "UPDATE stock SET quantity = 2")
    responses = client.run_query("ROLLBACK; SELECT quantity FROM stock")
    assert_true(
        list_errors(responses) or list_rows(responses) == ["2"],
        f"a new transaction missed the acknowledged quantity=2: {responses}",
    )
    return responses
