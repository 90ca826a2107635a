"""Schemas that stock PostgreSQL accepts, and for which a repair exits with 3."""

from reproductions.harness import assert_equal, assert_true, define_case
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import restore_table
from reproductions.support.reversals import commit_mistake, run_reversal
from reproductions.support.shop import CREATE_ORDERS


@define_case(timeout_seconds=120)
def check_copy_is_restored_with_policy_that_passes_whole_row(context):
    """Trigger: the policy's function takes the table's row type. Control: a column."""
    parameter, argument = ("orders", "orders") if context.should_inject_fault else ("int", "total")
    shop = start_shop(
        context,
        f"{CREATE_ORDERS}; INSERT INTO orders DEFAULT VALUES",
        f"CREATE FUNCTION is_visible({parameter}) RETURNS bool RETURN true",
        f"CREATE POLICY visibility ON orders USING (is_visible({argument}))",
    )
    result = restore_table(shop, commit_mistake(context, shop, "UPDATE orders SET total = 0"), "--as", "old_orders")
    assert_true(result.exit_code == 0, f"table restore --as old_orders: {result}")
    assert_equal("totals", shop.run_writes("SELECT total FROM old_orders"), [(10,)])


@define_case(timeout_seconds=120)
def check_reversal_needs_no_schema_usage_of_table_owner(context):
    """Trigger: the table's owner lacks USAGE on its schema. Control: it has that privilege."""
    shop = start_shop(
        context,
        "CREATE ROLE clerk; CREATE SCHEMA billing; CREATE TABLE billing.orders (id int PRIMARY KEY, total int)",
        "INSERT INTO billing.orders VALUES (1, 10); ALTER TABLE billing.orders OWNER TO clerk",
        "SELECT" if context.should_inject_fault else "GRANT USAGE ON SCHEMA billing TO clerk",
    )
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "UPDATE billing.orders SET total = 0")], "--apply")
    assert_equal(f"totals after {result}", shop.run_writes("SELECT total FROM billing.orders"), [(10,)])


@define_case(timeout_seconds=120)
def check_copy_keeps_names_of_row_functions_that_call_each_other(context):
    shop = start_shop(
        context,
        "CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 10)",
        "CREATE FUNCTION get_total(item orders) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT get_total.item.total'",
        "CREATE FUNCTION is_valid(item orders) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT public.get_total(item) >= 0'",
        "CREATE INDEX ON orders (get_total(orders)); ALTER TABLE orders ADD CHECK (is_valid(orders))",
    )
    result = restore_table(shop, commit_mistake(context, shop, "UPDATE orders SET total = 0"), "--as", "old_orders")
    assert_true(result.exit_code == 0, f"table restore --as old_orders: {result}")
    assert_equal("new row", shop.run_writes("INSERT INTO old_orders VALUES (2, 20) RETURNING id"), [(2,)])
