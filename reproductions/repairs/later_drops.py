"""A table is restored after its name has had another table, or after `writes` has moved."""

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, assert_true, define_case, require_condition, require_equal, run_query
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import restore_table
from reproductions.support.reversals import commit_mistake
from reproductions.support.shop import CREATE_ORDERS, get_target_time


def restore_orders_to_time(shop, target_time):
    arguments = ("shop", "orders", "--at", target_time, "--database", "sales")
    return shop.cluster.require_command("table", "restore", *arguments)["warnings"]


def assert_no_id_is_repeated(shop, last_id, warnings, drop_xid):
    next_id = shop.insert_orders(1)
    assert_true(next_id > last_id, f"{next_id=} {last_id=}")
    assert_true(any(f"--before-xid {drop_xid}." in text for text in warnings), f"{drop_xid=} {warnings=}")


@define_case(timeout_seconds=180)
def check_table_restore_to_time_before_move_of_writes_issues_no_id_again(context):
    """Trigger: `writes` moves between the target and the drop. Control: it stays."""
    shop = start_shop(context, CREATE_ORDERS)
    shop.insert_orders(100)
    target_time = get_target_time()
    if context.should_inject_fault:
        shop.cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "writes")
    last_id = shop.insert_orders(500)
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    assert_no_id_is_repeated(shop, last_id, restore_orders_to_time(shop, target_time), xid)


@define_case(timeout_seconds=180)
def check_table_restore_before_rebuild_issues_no_id_again(context):
    """Trigger: a migration replaces the table with a copy that takes its sequence. Control: no migration."""
    shop = start_shop(context, CREATE_ORDERS)
    shop.insert_orders(100)
    target_time = get_target_time()
    if context.should_inject_fault:
        shop.run_writes(
            """CREATE TABLE new_orders (LIKE orders INCLUDING ALL); INSERT INTO new_orders TABLE orders;
            ALTER SEQUENCE orders_id_seq OWNED BY new_orders.id; DROP TABLE orders; ALTER TABLE new_orders RENAME TO orders"""
        )
    last_id = shop.insert_orders(500)
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    assert_no_id_is_repeated(shop, last_id, restore_orders_to_time(shop, target_time), xid)


@define_case(timeout_seconds=240)
def check_second_table_restore_issues_no_id_again(context):
    """The operator follows the first restore's warning. Trigger: the application inserts between the restores."""
    shop = start_shop(context, CREATE_ORDERS)
    shop.insert_orders(100)
    target_time = get_target_time()
    last_id = shop.insert_orders(100)
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    warnings = restore_orders_to_time(shop, target_time)
    require_condition(len(warnings) == 1 and f"--before-xid {xid}." in warnings[0], f"{warnings=}")
    for restore_again in (
        lambda: restore_table(shop, xid).value,
        lambda: shop.cluster.require_command("revert", "shop", "--xid", xid, "--apply"),
    ):
        last_id = shop.insert_orders(500 if context.should_inject_fault else 1)
        later_xid = commit_mistake(context, shop, "DROP TABLE orders")
        assert_no_id_is_repeated(shop, last_id, restore_again()["warnings"], later_xid)


@define_case(timeout_seconds=180)
def check_table_restore_writes_to_no_other_database_of_same_oid(context):
    """Two branches each create a database, and get one OID. Trigger: its names differ. Control: they are equal."""
    shop = start_shop(context, CREATE_ORDERS)
    shop.cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "reads")
    shop.run_writes("CREATE DATABASE billing OID 50000")
    run_query(make_conninfo(shop.writes_uri, dbname="billing"), "CREATE TABLE invoices AS SELECT 1 AS id")
    target_time = get_target_time()
    require_equal("exit_code", shop.move_writes("next").exit_code, 0)
    name = "payroll" if context.should_inject_fault else "billing"
    shop.run_writes(f"CREATE DATABASE {name} OID 50000")
    arguments = ("shop", "invoices", "--at", target_time, "--database", "billing")
    result = shop.cluster.run_command("table", "restore", *arguments)
    [(has_table,)] = run_query(make_conninfo(shop.writes_uri, dbname=name), "SELECT to_regclass('invoices') NOTNULL")
    expected = (3, False) if context.should_inject_fault else (0, True)
    assert_equal(f"exit_code and has_table after {result}", (result.exit_code, has_table), expected)
