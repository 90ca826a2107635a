"""Entries of `history`, the runbook's repairs, renamed types, and readers in a forced swap (BR13, CON8, SW6)."""

from psycopg.pq import TransactionStatus

from .harness import assert_equal, assert_true, define_case, require_equal, run_statement, try_statement
from .incidents import run_runbook_section
from .incidents_support import CREATE_ORDERS, Shop


def commit_statement(connection, statement):
    """Return the XID of the statement's transaction."""
    with connection.transaction():
        connection.execute(statement)
        return connection.execute("SELECT txid_current()").fetchone()[0]


def move_writes_to_copy(shop, name="copy"):
    shop.cluster.require_command("branch", "create", f"shop/{name}")
    require_equal("exit code of the move", shop.move_writes(name).exit_code, 0)


@define_case(timeout_seconds=90)
def check_idle_connection_keeps_renamed_type_across_branches(context):
    """Trigger: a parameter's type is renamed, and the connection stays idle until `writes` has moved.

    Control: the type keeps its name.
    """
    shop = Shop(context)
    shop.run_writes("CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders AS SELECT 'open'::status s")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE count_orders AS SELECT count(*) FROM orders WHERE s = $1")
    if context.should_inject_fault:
        shop.run_writes("ALTER TYPE status RENAME TO order_status")
    move_writes_to_copy(shop)
    assert_equal("rows after the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])


@define_case(timeout_seconds=90)
def check_idle_connection_ignores_new_type_with_previous_name(context):
    """Trigger: a parameter's domain is renamed, another gets its name, and `writes` moves while the connection is idle.

    Control: `writes` does not move.
    """
    shop = Shop(context)
    shop.run_writes("CREATE DOMAIN amount AS numeric(12, 4); CREATE TABLE rates (rate amount)")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE add_rate AS INSERT INTO rates VALUES ($1)")
    shop.run_writes("ALTER DOMAIN amount RENAME TO exact_amount; CREATE DOMAIN amount AS numeric(12, 2)")
    if context.should_inject_fault:
        move_writes_to_copy(shop)
    result = try_statement(connection, "EXECUTE add_rate(1.2345)")
    rows = shop.run_writes("SELECT rate::text FROM rates")
    assert_equal(f"saved rates after {result=}", rows, [("1.2345",)] if result == "INSERT 0 1" else [])


@define_case(timeout_seconds=90)
def check_history_lists_mistake_that_cascades_to_table_of_job(context):
    """Trigger: a job purges `events` in batches. One DELETE of all orders cascades to 30 events.

    Control: it cascades to 10 events.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int, order_id int REFERENCES orders ON DELETE CASCADE)")
    shop.insert_orders(3000)
    shop.run_writes(
        "CREATE INDEX ON events (order_id); INSERT INTO events SELECT generate_series(0, 11999)",
        f"INSERT INTO events SELECT -id, id FROM orders WHERE id <= {30 if context.should_inject_fault else 10}",
    )
    connection = context.open_connection(shop.writes_uri)
    for index in range(12):
        run_statement(connection, f"DELETE FROM events WHERE id >= 0 AND id / 1000 = {index}")
    shop.insert_orders(100)
    xid = commit_statement(connection, "DELETE FROM orders")
    assert_equal("oldest XID that deleted orders", shop.find_oldest_xid("orders", "DELETE"), xid)


@define_case(timeout_seconds=90)
def check_history_lists_update_of_inheritance_parent(context):
    """Trigger: one UPDATE of `orders` changes the 20,000 rows of its inheritance children. Control: it has the rows."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, *(f"CREATE TABLE orders_{index} () INHERITS (orders)" for index in range(2)))
    for index in range(2):
        shop.insert_orders(10000, f"orders_{index}" if context.should_inject_fault else "orders")
    xid = commit_statement(context.open_connection(shop.writes_uri), "UPDATE orders SET total = 0")
    assert_equal("oldest XID that updated orders", shop.find_oldest_xid("orders", "UPDATE"), xid)


@define_case(timeout_seconds=120)
def check_history_adds_up_batches_of_inheritance_children(context):
    """Trigger: each batch deletes 10 rows from each of ten grandchildren of `orders`, which have a second parent.

    Control: `orders` has the rows.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE recent () INHERITS (orders); CREATE TABLE audited ()")
    for index in range(10):
        shop.run_writes(f"CREATE TABLE orders_{index} () INHERITS (recent, audited)")
        shop.insert_orders(500, f"orders_{index}" if context.should_inject_fault else "orders")
    shop.run_writes("SELECT pg_stat_force_next_flush(); ANALYZE")
    connection = context.open_connection(shop.writes_uri)
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id % 50 = {index}") for index in range(9)]
    assert_equal("oldest XID after 900 rows", shop.find_oldest_xid("orders", "DELETE"), None)
    xids.append(commit_statement(connection, "DELETE FROM orders WHERE id % 50 = 9"))
    for table in ("orders", "audited", "orders_3") if context.should_inject_fault else ("orders",):
        assert_equal(f"oldest XID that deleted from {table}", shop.find_oldest_xid(table, "DELETE"), xids[0])
    assert_equal("XIDs of --run", sorted(batch["xid"] for batch in shop.list_history("--run", xids[0])), xids)
    xid = commit_statement(connection, "DROP TABLE orders_3")
    assert_equal("oldest XID that dropped a child", shop.find_oldest_xid("orders", "DROP TABLE"), xid)


@define_case(timeout_seconds=90)
def check_history_run_lists_large_transactions_with_ddl(context):
    """Trigger: each of a script's three large transactions also creates a table, beside a job. Control: no DDL."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(9000)
    connection = context.open_connection(shop.writes_uri)
    job = "UPDATE orders SET total = total + 1 WHERE id > 8900"
    for _ in range(12):
        run_statement(connection, job)
    xids = []
    for index in range(3):
        ddl = f"CREATE TABLE step_{index} ();" if context.should_inject_fault else ""
        xids.append(commit_statement(connection, f"{ddl} UPDATE orders SET total = 0 WHERE id / 2000 = {index}"))
        run_statement(connection, job)
    assert_equal("XIDs of --run", sorted(batch["xid"] for batch in shop.list_history("--run", xids[0])), xids)


@define_case(timeout_seconds=90)
def check_history_run_lists_batches_of_joined_runs(context):
    """Trigger: a script's first batch deletes only orders, its next three only invoices, and the others both.

    Control: its first batch deletes both.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE invoices AS SELECT generate_series(100, 999) AS id")
    shop.insert_orders(999)
    shop.run_writes("SET application_name = setup; DELETE FROM orders WHERE id / 100 IN (1, 2, 3)")
    if not context.should_inject_fault:
        shop.run_writes("INSERT INTO invoices SELECT generate_series(1, 99)")
    connection = context.open_connection(shop.writes_uri)
    batch = "DELETE FROM invoices WHERE id / 100 = {0}; DELETE FROM orders WHERE id / 100 = {0}"
    xids = [commit_statement(connection, batch.format(index)) for index in range(10)]
    [entry] = [entry for entry in shop.list_history("--table", "invoices") if entry.get("run")]
    require_equal("(xid, transaction_count)", (entry["xid"], entry["run"]["transaction_count"]), (xids[0], 10))
    assert_equal("XIDs of --run", sorted(batch["xid"] for batch in shop.list_history("--run", xids[0])), xids)


@define_case(timeout_seconds=300)
def check_ending_a_keeps_later_commit_of_damaged_value(context):
    """Trigger: after a batched `SET total = 0`, the application creates an order and then sets its total to 0.

    Control: it sets the total to 1.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(1000)
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE id % 2 = {index}" for index in range(2)))
    total = 0 if context.should_inject_fault else 1
    shop.run_writes(
        "SET application_name = refunds",
        "INSERT INTO orders VALUES (5000, 66)",
        f"UPDATE orders SET total = {total} WHERE id = 5000",
    )
    run_runbook_section(shop, "After a run of batches", shop.find_oldest_xid("orders", "UPDATE"))
    assert_equal("total of the later order", shop.run_writes("SELECT total FROM orders WHERE id = 5000"), [(total,)])


@define_case(timeout_seconds=300)
def check_ending_a_repairs_or_lists_null_value(context):
    """Trigger: a batched `SET total = 0` overwrites an order's null total. Control: that total is 7."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "ALTER TABLE orders ALTER total DROP NOT NULL")
    shop.insert_orders(1000)
    shop.run_writes(f"INSERT INTO orders VALUES (5000, {'NULL' if context.should_inject_fault else 7})")
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE id % 2 = {index}" for index in range(2)))
    output = run_runbook_section(shop, "After a run of batches", shop.find_oldest_xid("orders", "UPDATE"))
    rows = shop.run_writes("SELECT id FROM orders WHERE total = 0")
    assert_true(not rows or " 5000 |" in output, f"damaged {rows=} are not in the final list: {output[-40:]}")


@define_case(timeout_seconds=90)
def check_history_run_omits_batches_of_other_entry(context):
    """Trigger: a job continues to purge 50 orders at a time after a mistake that has an entry of its own.

    Control: the job has stopped.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(5000)
    connection = context.open_connection(shop.writes_uri)
    purge = "DELETE FROM orders WHERE id IN (SELECT id FROM orders ORDER BY id LIMIT 50)"
    for _ in range(20):
        run_statement(connection, purge)
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 500 = {index}") for index in (7, 8, 9)]
    for _ in range(5 * context.should_inject_fault):
        run_statement(connection, purge)
    entry = shop.list_history("--table", "orders")[0]
    require_equal("(xid, transaction_count)", (entry["xid"], entry["run"]["transaction_count"]), (xids[0], 3))
    assert_equal("XIDs of --run", sorted(batch["xid"] for batch in shop.list_history("--run", xids[0])), xids)


@define_case(timeout_seconds=120)
def check_forced_swap_spares_transactions_on_reads(context):
    """Trigger: a forced swap rolls back a writer, while 8 transactions on `reads` run short queries.

    Control: there is no writer.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)

    def send_query(connection):
        if connection.info.transaction_status == TransactionStatus.IDLE:
            connection.execute("BEGIN")
        connection.execute("SELECT count(*), pg_sleep(0.003) FROM orders")

    clients = context.start_clients(shop.reads_uri, [send_query] * 8)
    for _ in range(3):
        if context.should_inject_fault:
            run_statement(context.open_connection(shop.writes_uri), "BEGIN; INSERT INTO orders DEFAULT VALUES")
        shop.cluster.require_command("swap", "shop", "--force", "--timeout", "3s")
    clients.stop_threads()
    assert_true(not clients.failures, f"{len(clients.failures)} transactions failed: {set(clients.failures)}")


@define_case(timeout_seconds=90)
def check_prepared_statement_keeps_type_renamed_between_two_moves(context):
    """Trigger: a parameter's type is renamed after one move of `writes`, and is used before a second move.

    Control: it is renamed and used before the first move.
    """
    shop = Shop(context)
    shop.run_writes("CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders AS SELECT 'open'::status s")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE count_orders AS SELECT count(*) FROM orders WHERE s = $1")
    for move_index in range(2):
        if move_index == int(context.should_inject_fault):
            shop.run_writes("ALTER TYPE status RENAME TO order_status")
        require_equal("rows before the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])
        move_writes_to_copy(shop, f"copy-{move_index}")
    assert_equal("rows after both moves", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])
