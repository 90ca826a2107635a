"""Repairs of a drop after many changes of other sequences, and of a table that does not own its sequence."""

from reproductions.harness import assert_true, define_case
from reproductions.repairs.later_drops import assert_no_id_is_repeated, rebuild_orders, restore_orders_to_time
from reproductions.repairs.tables import start_shop
from reproductions.support.reversals import commit_mistake
from reproductions.support.shop import CREATE_ORDERS, get_target_time


def drop_scratch_tables(context, shop):
    """Trigger: 12,000 unrelated tables with a serial column are created, used and dropped. Control: 100 are."""
    template = "CREATE TABLE job_%1$s (id serial); INSERT INTO job_%1$s DEFAULT VALUES; DROP TABLE job_%1$s"
    shop.run_writes(
        f"""DO $$BEGIN FOR i IN 1..{12_000 if context.should_inject_fault else 100} LOOP
        EXECUTE format('{template}', i); IF i % 50 = 0 THEN COMMIT; END IF; END LOOP; END$$"""
    )


@define_case(timeout_seconds=600)
def check_table_restore_after_many_scratch_tables_issues_no_id_again(context):
    """`writes` moves after the target, so only the lost positions of the table's own sequence have its last ID."""
    shop = start_shop(context, CREATE_ORDERS)
    target_time = get_target_time()
    shop.cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "writes")
    last_id = shop.insert_orders(500)
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    drop_scratch_tables(context, shop)
    assert_no_id_is_repeated(shop, last_id, restore_orders_to_time(shop, target_time), xid)


@define_case(timeout_seconds=600)
def check_repair_of_drop_after_many_scratch_tables_continues_after_successors(context):
    """The column's highest ID is that of a renamed table for `revert`, and of a replaced one for `table restore`."""
    shop = start_shop(context, CREATE_ORDERS)
    target_time = get_target_time()
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    drop_scratch_tables(context, shop)
    shop.run_writes("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME ids), total int)")
    last_id = shop.insert_orders(500)
    shop.run_writes("ALTER TABLE orders RENAME TO old_orders")
    shop.cluster.require_command("revert", "shop", "--xid", xid, "--apply")
    next_id = shop.insert_orders(1)
    assert_true(next_id > last_id, f"after revert: {next_id=} {last_id=}")
    rebuild_orders(shop)
    last_id = shop.insert_orders(1000)
    shop.run_writes("ALTER TABLE orders RENAME TO rebuilt_orders; DROP TABLE rebuilt_orders")
    restore_orders_to_time(shop, target_time)
    next_id = shop.insert_orders(1)
    assert_true(next_id > last_id, f"after table restore: {next_id=} {last_id=}")


@define_case(timeout_seconds=180)
def check_table_restore_with_separate_sequence_issues_no_id_again(context):
    """A table is replaced by one with a serial column. Trigger: no column owns the first sequence. Control: one does."""
    shop = start_shop(
        context, "CREATE SEQUENCE order_ids; CREATE TABLE orders (id int DEFAULT nextval('order_ids'), total int)"
    )
    if not context.should_inject_fault:
        shop.run_writes("ALTER SEQUENCE order_ids OWNED BY orders.id")
    shop.insert_orders(10)
    target_time = get_target_time()
    shop.run_writes("DROP TABLE orders", CREATE_ORDERS)
    last_id = shop.insert_orders(500)
    shop.run_writes("DROP TABLE orders")
    shop.cluster.require_command("table", "restore", "shop", "orders", "--at", target_time, "--database", "sales")
    next_id = shop.insert_orders(1)
    assert_true(next_id > last_id, f"{next_id=} {last_id=}")
