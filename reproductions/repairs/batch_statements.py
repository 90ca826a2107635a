"""Scripts whose batches are no single UPDATE or DELETE."""

import time

from reproductions.harness import assert_equal, assert_true, define_case, require_condition, run_query, wait_until
from reproductions.repairs.tables import start_shop
from reproductions.support.reversals import commit_mistake
from reproductions.support.shop import CREATE_ORDERS
from reproductions.support.stock import StockServer

DELETE_RANGE = "DELETE FROM orders WHERE id BETWEEN %s AND %s"
COUNT_BY_TOTAL = "SELECT total, count(*) FROM orders GROUP BY total ORDER BY total"


def revert_script(context, run_batch):
    """The last batch has 15 rows. The application's next transaction uses the same connection, and must stay."""
    shop = start_shop(
        context,
        "CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders SELECT generate_series(1, 2016), 10",
        "CREATE TABLE archived_orders (LIKE orders)",
    )
    connection = context.open_connection(shop.writes_uri, application_name="script")
    for first_id in range(1, 2016, 100):
        run_batch(connection, first_id, min(first_id + 99, 2015))
    run_batch(connection, 2016, 2016)
    xid = shop.find_oldest_xid("orders", "DELETE", "UPDATE")
    report = shop.cluster.require_command("revert", "shop", "--run", xid, "--apply")
    counts = shop.run_writes("SELECT count(*), max(id) FROM orders WHERE total = 10")
    assert_equal(f"intact rows, with warnings={report['warnings']}", counts, [(2015, 2015)])


def revert_statement(context, statement):
    statement = statement if context.should_inject_fault else DELETE_RANGE
    revert_script(context, lambda connection, *bounds: connection.execute(statement, bounds))


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_of_with_clause(context):
    revert_statement(context, f"WITH moved AS ({DELETE_RANGE} RETURNING *) INSERT INTO archived_orders TABLE moved")


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_of_merge(context):
    revert_statement(
        context,
        """MERGE INTO orders USING generate_series(%s::int, %s::int) ids (id) ON orders.id = ids.id
        WHEN MATCHED THEN UPDATE SET total = 0""",
    )


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_of_upsert(context):
    revert_statement(
        context,
        "INSERT INTO orders SELECT generate_series(%s::int, %s::int), 0 ON CONFLICT (id) DO UPDATE SET total = 0",
    )


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_last_batch_of_single_row_statements(context):
    """Trigger: each row has a statement and a savepoint, as from a driver's batch. Control: one statement."""

    def run_batch(connection, first_id, last_id):
        if not context.should_inject_fault:
            connection.execute(DELETE_RANGE, (first_id, last_id))
            return
        with connection.transaction():
            for order_id in range(first_id, last_id + 1):
                with connection.transaction():
                    connection.execute("INSERT INTO archived_orders VALUES (%s)", (order_id,))
                    connection.execute("UPDATE orders SET total = 0 WHERE id = %s", (order_id,))

    revert_script(context, run_batch)


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_batches_that_drop_an_absent_table(context):
    revert_script(
        context,
        lambda connection, *bounds: connection.execute(
            ("DROP TABLE IF EXISTS scratch; " if context.should_inject_fault else "") + DELETE_RANGE % bounds
        ),
    )


@define_case(timeout_seconds=120)
def check_update_after_drop_of_absent_table_is_reverted(context):
    """Trigger: the transaction begins with DROP TABLE IF EXISTS of a table that does not exist. Control: it does not."""
    shop = start_shop(context, CREATE_ORDERS)
    shop.insert_orders(2000)
    prefix = "DROP TABLE IF EXISTS scratch;" if context.should_inject_fault else ""
    xid = commit_mistake(context, shop, f"{prefix} UPDATE orders SET total = 0")
    for command in (["diff"], ["revert", "--apply"]):
        result = shop.cluster.run_command(*command, "shop", "--xid", xid)
        assert_equal(f"exit_code of {result}", result.exit_code, 0)
    assert_equal("totals", shop.run_writes("SELECT DISTINCT total FROM orders"), [(10,)])


@define_case(timeout_seconds=180)
def check_reversal_of_run_keeps_request_that_shares_a_helper_statement(context):
    """Trigger: the application's request follows the script's last batch on its connection. Control: it has its own."""
    shop = start_shop(
        context,
        "CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders SELECT generate_series(1, 1000), 10",
        "CREATE TABLE customers (id int PRIMARY KEY, version int); INSERT INTO customers SELECT generate_series(1, 2000), 0",
    )
    connection = context.open_connection(shop.writes_uri)
    update_customer = "UPDATE customers SET version = version + 1 WHERE id = %s"
    for first_id in range(1, 1001, 100):
        with connection.transaction():
            for order_id in range(first_id, first_id + 100):
                connection.execute("UPDATE orders SET total = 0 WHERE id = %s", (order_id,))
                connection.execute(update_customer, (order_id,))
    if not context.should_inject_fault:
        connection = context.open_connection(shop.writes_uri)
    with connection.transaction():
        connection.execute("INSERT INTO orders VALUES (5000, 99)")
        connection.execute(update_customer, (2000,))
    shop.cluster.require_command("revert", "shop", "--run", shop.find_oldest_xid("orders", "UPDATE"), "--apply")
    assert_equal("orders by total", shop.run_writes(COUNT_BY_TOTAL), [(10, 1000), (99, 1)])


@define_case(timeout_seconds=180)
def check_request_with_many_insertions_takes_linear_time_after_batch(context):
    """Hashing the 1.6 MB for each of its statements takes minutes. Trigger: it follows a batch. Control: 19 rows."""
    shop = start_shop(context, "CREATE TABLE notes AS SELECT generate_series(1, 20) AS id, '' AS body")
    connection = context.open_connection(shop.writes_uri)
    connection.execute("UPDATE notes SET body = 'a' WHERE id <= %s", (20 if context.should_inject_fault else 19,))
    request = ";".join(f"INSERT INTO notes VALUES ({index}, '{'a' * 45}')" for index in range(20_000))
    start_time = time.monotonic()
    connection.execute(request)
    elapsed_seconds = time.monotonic() - start_time
    assert_true(elapsed_seconds < 60, f"{elapsed_seconds=}")
    return elapsed_seconds


@define_case(timeout_seconds=180)
def check_request_with_many_updates_takes_linear_time_after_batch(context):
    """Hashing the 8 MB for each statement exceeds the case's timeout. Trigger: it follows a batch. Control: 19 rows."""
    shop = start_shop(context, "CREATE TABLE notes AS SELECT generate_series(1, 20) AS id, '' AS body")
    connection = context.open_connection(shop.writes_uri)
    connection.execute("UPDATE notes SET body = 'a' WHERE id <= %s", (20 if context.should_inject_fault else 19,))
    connection.execute("UPDATE notes SET body = 'b' WHERE id = 1;" * 2000 + f"/* {'a ' * 4_000_000}*/")


@define_case(timeout_seconds=180)
def check_reversal_of_run_keeps_request_with_text_at_same_address(context):
    """Trigger: the application's transaction begins with the batches' statement, in a request of the same length."""
    shop = start_shop(context, CREATE_ORDERS)
    shop.insert_orders(2001)
    connection = context.open_connection(shop.writes_uri)

    def run_transaction(statements):
        with connection.transaction():
            for statement in statements:
                connection.execute(statement.ljust(80), prepare=False)

    update_order = "UPDATE orders SET total = 0 WHERE id = {}".format
    for first_id in range(1, 2001, 100):
        run_transaction(map(update_order, range(first_id, first_id + 100)))
    first_statement = update_order(9000) if context.should_inject_fault else "SELECT"
    run_transaction([first_statement, "UPDATE orders SET total = 99 WHERE id > 2000"])
    shop.cluster.require_command("revert", "shop", "--run", shop.find_oldest_xid("orders", "UPDATE"), "--apply")
    assert_equal("orders by total", shop.run_writes(COUNT_BY_TOTAL), [(10, 2000), (99, 1)])


def revert_script_on_subscriber(context, row_count, last_statement, has_trigger=False):
    """Return the orders by total. The publisher runs 20 batches of 100 rows, and then last_statement."""
    publisher = StockServer(context).create_data_directory().start_server(wal_level="logical")
    insertion = f"INSERT INTO orders SELECT FROM generate_series(1, {row_count})"
    run_query(publisher.uri, CREATE_ORDERS, "CREATE PUBLICATION changes FOR TABLE orders", insertion)
    shop = start_shop(
        context,
        CREATE_ORDERS,
        """CREATE TABLE audit (order_id int); CREATE FUNCTION audit_order() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
        CREATE TRIGGER audit_order AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION audit_order()""",
        f"ALTER TABLE orders {'ENABLE REPLICA' if has_trigger else 'DISABLE'} TRIGGER audit_order",
        f"CREATE SUBSCRIPTION changes CONNECTION '{publisher.uri}' PUBLICATION changes",
    )
    list_states = "SELECT srsubstate::text FROM pg_subscription_rel"
    require_condition(wait_until(lambda: shop.run_writes(list_states) == [("r",)], 90), "the table is not synchronized")
    batches = [
        f"UPDATE orders SET total = 0 WHERE id BETWEEN {first} AND {first + 99}" for first in range(1, 2001, 100)
    ]
    published_totals = run_query(publisher.uri, *batches, last_statement, COUNT_BY_TOTAL)
    has_applied = wait_until(lambda: shop.run_writes(COUNT_BY_TOTAL) == published_totals, 90)
    require_condition(has_applied, "the subscription has not applied the updates")
    shop.run_writes("ALTER TABLE orders ENABLE TRIGGER audit_order")
    shop.cluster.require_command("revert", "shop", "--run", shop.find_oldest_xid("orders", "UPDATE"), "--apply")
    return shop.run_writes(COUNT_BY_TOTAL)


@define_case(timeout_seconds=240)
def check_reversal_of_run_on_subscriber_keeps_transaction_after_last_batch(context):
    """The script is followed by one other update. Trigger: all of them fire one audit trigger. Control: none does."""
    other_update = "UPDATE orders SET total = 99 WHERE id > 2000"
    totals = revert_script_on_subscriber(context, 2001, other_update, has_trigger=context.should_inject_fault)
    assert_equal("orders by total", totals, [(10, 2000), (99, 1)])


@define_case(timeout_seconds=240)
def check_reversal_of_run_on_subscriber_includes_last_batch(context):
    """Trigger: the script's last batch has 15 rows. Control: it has 20."""
    row_count = 2015 if context.should_inject_fault else 2020
    totals = revert_script_on_subscriber(
        context, row_count, "UPDATE orders SET total = 0 WHERE id BETWEEN 2001 AND 2100"
    )
    assert_equal("orders by total", totals, [(10, row_count)])


@define_case(timeout_seconds=180)
def check_reversal_of_run_includes_last_batch_of_long_statement_with_cascade(context):
    """Trigger: each request has 100 kB, and each of its rows runs a cascade. Control: it is short."""
    statement = f"{DELETE_RANGE} AND '{'a' * (100_000 if context.should_inject_fault else 1)}' <> ''"

    def run_batch(connection, first_id, last_id):
        if first_id == 1:
            connection.execute("CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)")
        connection.execute(statement, (first_id, last_id))

    revert_script(context, run_batch)


@define_case(timeout_seconds=180)
def check_reversal_of_run_includes_last_batch_of_long_merge_with_trigger(context):
    """Trigger: each request has 100 kB, and each of its rows runs a cascade. Control: it is short."""
    statement = f"""MERGE INTO orders USING generate_series(%s::int, %s::int) ids (id) ON orders.id = ids.id
        WHEN MATCHED AND '{"a" * (100_000 if context.should_inject_fault else 1)}' <> '' THEN DELETE"""

    def run_batch(connection, first_id, last_id):
        if first_id == 1:
            connection.execute("CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)")
        connection.execute(statement, (first_id, last_id))

    revert_script(context, run_batch)
