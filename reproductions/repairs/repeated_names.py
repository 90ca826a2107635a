"""Copies that keep their table's name, repeated reversals, and bytes that UTF-8 lacks."""

from psycopg.conninfo import make_conninfo

from reproductions.harness import REFUSED_EXIT_CODE, assert_equal, assert_true, define_case, require_equal, run_query
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import restore_table
from reproductions.support.reversals import commit_mistake, run_reversal
from reproductions.support.shop import CREATE_ORDERS


@define_case(timeout_seconds=120)
def check_copy_with_same_name_in_other_schema_is_restored(context):
    """Trigger: `--as recovery.orders`. Control: `--as recovery.old_orders`."""
    shop = start_shop(context, CREATE_ORDERS, "CREATE SCHEMA recovery; INSERT INTO orders DEFAULT VALUES")
    name = "recovery.orders" if context.should_inject_fault else "recovery.old_orders"
    result = restore_table(shop, commit_mistake(context, shop, "UPDATE orders SET total = 0"), "--as", name)
    assert_true(result.exit_code == 0, f"table restore --as {name}: {result}")
    assert_equal("totals", shop.run_writes(f"SELECT total FROM {name}"), [(10,)])


@define_case(timeout_seconds=120)
def check_copy_keeps_indexes_whose_names_differ_only_by_prefix_of_table(context):
    """Trigger: the indexes are orders_by_total and by_total. Control: the second is by_amount."""
    name = "by_total" if context.should_inject_fault else "by_amount"
    shop = start_shop(
        context,
        CREATE_ORDERS,
        f"CREATE INDEX orders_by_total ON orders (total); CREATE INDEX {name} ON orders (total, id)",
    )
    result = restore_table(shop, commit_mistake(context, shop, "DROP TABLE orders"), "--as", "old_orders")
    assert_true(result.exit_code == 0, f"table restore --as old_orders: {result}")
    query = "SELECT count(*) FROM pg_indexes WHERE tablename = 'old_orders' AND indexname LIKE 'old_orders%'"
    assert_equal("index count", shop.run_writes(query), [(3,)])


@define_case(timeout_seconds=120)
def check_truncation_whose_reversal_was_reverted_is_not_reported_as_reverted(context):
    """Trigger: the mistake is a TRUNCATE. Control: a DELETE, whose second reversal exits with 3."""
    shop = start_shop(context, "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
    xid = commit_mistake(context, shop, "TRUNCATE orders" if context.should_inject_fault else "DELETE FROM orders")
    reversal, _ = run_reversal(shop, [xid], "--apply")
    second_reversal, _ = run_reversal(shop, [reversal.value["xid"]], "--apply")
    require_equal("exit_code", second_reversal.exit_code, 0)
    result, _ = run_reversal(shop, [xid], "--apply")
    row_count = shop.run_writes("SELECT count(*) FROM orders")[0][0]
    assert_true(result.exit_code != 0 or row_count == 100, f"{row_count=} after {result}: {result.value}")
    result, _ = run_reversal(shop, [second_reversal.value["xid"]], "--apply")
    assert_equal(
        f"row_count after the refusal's next step, {result}", shop.run_writes("SELECT count(*) FROM orders"), [(100,)]
    )


@define_case(timeout_seconds=120)
def check_reversal_names_table_with_non_utf8_byte_in_sql_ascii_database(context):
    """Trigger: an unchanged column of one row has the byte 0xe9. Control: 0x65."""
    shop = start_shop(
        context, "CREATE DATABASE legacy TEMPLATE template0 ENCODING SQL_ASCII LOCALE_PROVIDER libc LOCALE 'C'"
    )
    shop.writes_uri = make_conninfo(shop.writes_uri, dbname="legacy", client_encoding="UTF8")
    byte = "e9" if context.should_inject_fault else "65"
    run_query(
        shop.writes_uri, f"CREATE TABLE orders AS SELECT convert_from('\\x{byte}', 'SQL_ASCII') AS note, 10 AS total"
    )
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "UPDATE orders SET total = 0")], "--apply")
    actual = (result.exit_code, "public.orders" in str(result.error), shop.run_writes("SELECT total FROM orders"))
    expected = (REFUSED_EXIT_CODE, True, [(0,)]) if context.should_inject_fault else (0, False, [(10,)])
    assert_equal(f"exit code, mention of the table and total after {result}", actual, expected)


@define_case(timeout_seconds=120)
def check_second_copy_with_same_prefix_is_restored(context):
    """Trigger: an unrelated view is named orders_by_total. Control: it has another name."""
    view_name = "orders_by_total" if context.should_inject_fault else "totals"
    shop = start_shop(
        context, CREATE_ORDERS, f"CREATE INDEX by_total ON orders (total); CREATE VIEW {view_name} AS SELECT 1"
    )
    xid = commit_mistake(context, shop, "INSERT INTO orders DEFAULT VALUES")
    for name in ("orders_backup_1", "orders_backup_2"):
        result = restore_table(shop, xid, "--as", name)
        assert_true(result.exit_code == 0, f"table restore --as {name}: {result}")
