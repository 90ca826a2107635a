"""Last batches whose constants are keywords."""

from reproductions.harness import assert_equal, define_case
from reproductions.repairs.tables import start_shop


def revert_script(context, column_type, format_value):
    """Update 2,015 rows, 100 at a time, as psycopg2's execute_values does. format_value maps an ID to a constant."""
    shop = start_shop(
        context,
        f"CREATE TABLE orders AS SELECT generate_series(1, 2015) AS id, NULL::{column_type} AS flag, 10 AS total",
    )
    connection = context.open_connection(shop.writes_uri, application_name="script")
    for first_id in range(1, 2016, 100):
        rows = ", ".join(f"({key}, {format_value(key)})" for key in range(first_id, min(first_id + 100, 2016)))
        connection.execute(
            f"UPDATE orders SET flag = v.flag, total = 0 FROM (VALUES {rows}) v (id, flag) WHERE orders.id = v.id"
        )
    xid = shop.find_oldest_xid("orders", "UPDATE")
    report = shop.cluster.require_command("revert", "shop", "--run", xid, "--apply")
    row_count = shop.run_writes("SELECT count(*) FROM orders WHERE total = 0")
    assert_equal(f"damaged rows after exit_code=0 and warnings={report['warnings']}", row_count, [(0,)])


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_with_booleans(context):
    """Trigger: the constants are true and false. Control: 1 and 0."""
    constants = ("true", "false") if context.should_inject_fault else ("1", "0")
    revert_script(context, "bool" if context.should_inject_fault else "int", lambda key: constants[key % 3 == 0])


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_without_null(context):
    """Trigger: every 50th constant is NULL, so the last batch has none. Control: it is 0."""
    rare_value = "NULL" if context.should_inject_fault else "0"
    revert_script(context, "int", lambda key: rare_value if key % 50 == 0 else "1")
