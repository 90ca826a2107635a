"""The application's small transactions beside a script."""

from reproductions.harness import assert_equal, define_case, run_statement
from reproductions.repairs.tables import start_shop


@define_case(timeout_seconds=120)
def check_reversal_of_run_keeps_small_transactions_of_its_application(context):
    """A script zeroes 2,000 orders, 50 at a time, while the application ships other orders, 10 at a time.

    Trigger: both have the same role and application name. Control: the names differ.
    """
    shop = start_shop(context, "CREATE TABLE orders AS SELECT id, 10 AS total FROM generate_series(1, 5000) id")
    shop.run_writes("VACUUM ANALYZE orders")
    script = context.open_connection(shop.writes_uri, application_name="shop")
    application_name = "shop" if context.should_inject_fault else "shipping"
    application = context.open_connection(shop.writes_uri, application_name=application_name)
    for index in range(40):
        run_statement(script, f"UPDATE orders SET total = 0 WHERE id - {50 * index} BETWEEN 1 AND 50")
        run_statement(application, f"UPDATE orders SET total = 11 WHERE id - {3000 + 10 * index} BETWEEN 1 AND 10")
    shop.cluster.require_command("revert", "shop", "--run", shop.find_oldest_xid("orders", "UPDATE"), "--apply")
    counts = shop.run_writes("SELECT total, count(*) FROM orders GROUP BY total ORDER BY total")
    assert_equal("orders by total", counts, [(10, 4600), (11, 400)])
