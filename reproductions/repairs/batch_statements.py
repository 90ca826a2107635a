"""Scripts whose batches are no single UPDATE or DELETE."""

import time

from reproductions.harness import assert_equal, assert_true, define_case
from reproductions.repairs.tables import start_shop
from reproductions.support.reversals import commit_mistake
from reproductions.support.shop import CREATE_ORDERS

DELETE_RANGE = "DELETE FROM orders WHERE id BETWEEN %s AND %s"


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
    totals = shop.run_writes("SELECT total, count(*) FROM orders GROUP BY total ORDER BY total")
    assert_equal("orders by total", totals, [(10, 1000), (99, 1)])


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
def check_reversal_of_run_includes_last_batch_of_long_statement_with_cascade(context):
    """Trigger: each request has 100 kB, which each row's cascade hashes again. Control: it is short."""
    statement = f"{DELETE_RANGE} AND '{'a' * (100_000 if context.should_inject_fault else 1)}' <> ''"

    def run_batch(connection, first_id, last_id):
        if first_id == 1:
            connection.execute("CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)")
        connection.execute(statement, (first_id, last_id))

    revert_script(context, run_batch)


@define_case(timeout_seconds=180)
def check_reversal_of_run_includes_last_batch_of_long_merge_with_trigger(context):
    """Trigger: each request has 100 kB, which each row's cascade hashes again. Control: it is short."""
    statement = f"""MERGE INTO orders USING generate_series(%s::int, %s::int) ids (id) ON orders.id = ids.id
        WHEN MATCHED AND '{"a" * (100_000 if context.should_inject_fault else 1)}' <> '' THEN DELETE"""

    def run_batch(connection, first_id, last_id):
        if first_id == 1:
            connection.execute("CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)")
        connection.execute(statement, (first_id, last_id))

    revert_script(context, run_batch)
