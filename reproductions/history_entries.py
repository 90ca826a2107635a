"""Entries of `history` that a later transaction, a temporary table or an upgrade hides (HIS2, HIS3, BR13)."""

from .harness import assert_true, define_case, require_condition, run_statement
from .incidents_support import CREATE_ORDERS, Shop
from .readers_and_history import commit_statement


@define_case(timeout_seconds=90)
def check_history_keeps_mistake_after_job_changes_its_table(context):
    """Trigger: a job purges `events` in batches. A DELETE of all orders cascades to 30 events, and `history` lists it.

    The job's next batch also deletes one order. Control: it deletes only events.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int, order_id int REFERENCES orders ON DELETE CASCADE)")
    shop.insert_orders(3000)
    shop.run_writes(
        "CREATE INDEX ON events (order_id); INSERT INTO events SELECT generate_series(0, 64999)",
        "INSERT INTO events SELECT -id, id FROM orders WHERE id <= 30",
    )
    connection, batch = context.open_connection(shop.writes_uri), "DELETE FROM events WHERE id >= 0 AND id / 5000 = {}"
    for index in range(12):
        run_statement(connection, batch.format(index))
    xid = commit_statement(connection, "DELETE FROM orders")

    def list_entries():
        return [(entry["xid"], entry["changes"]) for entry in shop.list_history("--table", "orders")]

    require_condition(xid in dict(list_entries()), f"history lacks {xid=} before the job's next batch")
    order_id = shop.insert_orders(1) if context.should_inject_fault else 0
    run_statement(connection, f"{batch.format(12)}; DELETE FROM orders WHERE id = {order_id}")
    entries = list_entries()
    assert_true(xid in dict(entries), f"history lacks the DELETE of 3000 orders by {xid=}: {entries}")


@define_case(timeout_seconds=90)
def check_history_lists_ddl_before_truncation_of_temporary_table(context):
    """Trigger: a transaction drops a function, and then truncates a temporary table. Control: it deletes that table's rows."""
    shop = Shop(context)
    shop.run_writes("CREATE FUNCTION get_price() RETURNS int RETURN 1")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "CREATE TEMPORARY TABLE staging (id int)")
    cleanup = "TRUNCATE staging" if context.should_inject_fault else "DELETE FROM staging"
    xid = commit_statement(connection, f"DROP FUNCTION get_price; {cleanup}")
    listed_xids = [entry["xid"] for entry in shop.list_history()]
    assert_true(xid in listed_xids, f"history lacks the DROP FUNCTION of {xid=}: {listed_xids=}")


@define_case(timeout_seconds=90)
def check_history_lists_ddl_that_cascades_to_temporary_view(context):
    """Trigger: the drop of a function cascades to a temporary view. Control: there is no view."""
    shop = Shop(context)
    shop.run_writes("CREATE FUNCTION get_price() RETURNS int RETURN 1")
    connection = context.open_connection(shop.writes_uri)
    if context.should_inject_fault:
        run_statement(connection, "CREATE TEMPORARY VIEW prices AS SELECT get_price()")
    xid = commit_statement(connection, "DROP FUNCTION get_price CASCADE")
    entry = shop.list_history()[0]
    actions = [change["action"] for change in entry["changes"]]
    assert_true((entry["xid"], actions) == (xid, ["DROP FUNCTION"]), f"the newest entry is {entry}, expected {xid=}")
