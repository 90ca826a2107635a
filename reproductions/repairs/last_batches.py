"""The small last batch of a script."""

import psycopg

from reproductions.harness import assert_equal, define_case
from reproductions.repairs.tables import start_shop


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_with_parameter_list(context):
    """Trigger: each batch is `IN ($1, $2, ...)`, as JDBC and most ORMs send it. Control: the list has literals."""
    shop = start_shop(context, "CREATE TABLE orders AS SELECT generate_series(1, 2015) AS id")
    cursor_factory = psycopg.Cursor if context.should_inject_fault else psycopg.ClientCursor
    connection = context.open_connection(shop.writes_uri, cursor_factory=cursor_factory, application_name="script")
    for first_id in range(1, 2016, 100):
        ids = list(range(first_id, min(first_id + 100, 2016)))
        connection.execute(f"DELETE FROM orders WHERE id IN ({', '.join(['%s'] * len(ids))})", ids)
    report = shop.cluster.require_command(
        "revert", "shop", "--run", shop.find_oldest_xid("orders", "DELETE"), "--apply"
    )
    row_count = shop.run_writes("SELECT count(*) FROM orders")
    assert_equal(f"row_count after exit_code=0 and warnings={report['warnings']}", row_count, [(2015,)])


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_after_swap(context):
    """Trigger: a swap moves the script's connection just before its last batch. Control: one batch earlier."""
    shop = start_shop(context, "CREATE TABLE orders AS SELECT generate_series(1, 2015) AS id")
    connection = context.open_connection(shop.writes_uri, application_name="script")
    for first_id in range(1, 2016, 100):
        if first_id == (2001 if context.should_inject_fault else 1901):
            shop.cluster.require_command("swap", "shop")
        connection.execute(f"DELETE FROM orders WHERE id BETWEEN {first_id} AND {first_id + 99}")
    report = shop.cluster.require_command(
        "revert", "shop", "--run", shop.find_oldest_xid("orders", "DELETE"), "--apply"
    )
    row_count = shop.run_writes("SELECT count(*) FROM orders")
    assert_equal(f"row_count after exit_code=0 and warnings={report['warnings']}", row_count, [(2015,)])
