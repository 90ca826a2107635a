"""`history` lists each mistake with the XID to restore before."""

import random
import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
)
from reproductions.support.disasters import start_from_fixture
from reproductions.support.shop import CREATE_ORDERS, Shop


def commit_statement(connection, statement):
    """Return the XID of the statement's transaction."""
    with connection.transaction():
        connection.execute(statement)
        return connection.execute("SELECT txid_current()").fetchone()[0]


@define_case(timeout_seconds=90)
def check_history_keeps_mistake_after_job_changes_its_table(context):
    """Trigger: a job purges `events` in batches. A DELETE of all orders cascades to 30 events, and `history` lists it.

    The job's next batch also deletes one order. Control: it deletes only events.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int, order_id int REFERENCES orders ON DELETE CASCADE)")
    shop.insert_orders(3000)
    shop.run_writes(
        "CREATE INDEX ON events (order_id); INSERT INTO events SELECT generate_series(0, 64999)",
        "INSERT INTO events SELECT -id, id FROM orders WHERE id <= 30",
    )
    connection, batch = context.open_connection(shop.writes_uri), "DELETE FROM events WHERE id >= 0 AND id / 5000 = {}"
    for index in range(12):
        run_statement(connection, batch.format(index))
    xid = commit_statement(connection, "DELETE FROM orders")

    def list_entries():
        return [(entry["xid"], entry["changes"]) for entry in shop.list_history("--table", "orders")]

    require_condition(xid in dict(list_entries()), f"history lacks {xid=} before the job's next batch")
    order_id = shop.insert_orders(1) if context.should_inject_fault else 0
    run_statement(connection, f"{batch.format(12)}; DELETE FROM orders WHERE id = {order_id}")
    entries = list_entries()
    assert_true(xid in dict(entries), f"history lacks the DELETE of 3000 orders by {xid=}: {entries}")


@define_case(timeout_seconds=90)
def check_history_lists_ddl_before_truncation_of_temporary_table(context):
    """Trigger: a transaction drops a function, and then truncates a temporary table. Control: it deletes that table's rows."""
    shop = Shop(context)
    shop.run_writes("CREATE FUNCTION get_price() RETURNS int RETURN 1")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "CREATE TEMPORARY TABLE staging (id int)")
    cleanup = "TRUNCATE staging" if context.should_inject_fault else "DELETE FROM staging"
    xid = commit_statement(connection, f"DROP FUNCTION get_price; {cleanup}")
    listed_xids = [entry["xid"] for entry in shop.list_history()]
    assert_true(xid in listed_xids, f"history lacks the DROP FUNCTION of {xid=}: {listed_xids=}")


@define_case(timeout_seconds=90)
def check_history_lists_ddl_that_cascades_to_temporary_view(context):
    """Trigger: the drop of a function cascades to a temporary view. Control: there is no view."""
    shop = Shop(context)
    shop.run_writes("CREATE FUNCTION get_price() RETURNS int RETURN 1")
    connection = context.open_connection(shop.writes_uri)
    if context.should_inject_fault:
        run_statement(connection, "CREATE TEMPORARY VIEW prices AS SELECT get_price()")
    xid = commit_statement(connection, "DROP FUNCTION get_price CASCADE")
    entry = shop.list_history()[0]
    actions = [change["action"] for change in entry["changes"]]
    assert_true((entry["xid"], actions) == (xid, ["DROP FUNCTION"]), f"the newest entry is {entry}, expected {xid=}")


def assert_restore_precedes_damage(
    shop, actions=("UPDATE",), damage_query="SELECT count(*) FROM orders WHERE total = 0"
):
    xid = shop.find_oldest_xid("orders", *actions)
    assert_true(xid, f"history --table orders lists none of {actions}; damaged rows: {shop.run_writes(damage_query)}")
    shop.restore_reads("before", "--before-xid", xid)
    damaged_row_count = run_query(shop.reads_uri, damage_query)[0][0]
    assert_equal(f"damaged rows on reads after restore --before-xid {xid}, the oldest listed", damaged_row_count, 0)
    return f"xid={xid}"


@define_case(timeout_seconds=60)
def check_history_lists_first_batch_of_mixed_run(context):
    """Trigger: a script updates 8 ranges of 1,000 IDs, and only the last range has no gaps, so it has 1,000 rows.

    Control: every range has gaps.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(20000)
    last_gap_id = 7000 if context.should_inject_fault else 8000
    shop.run_writes(f"DELETE FROM orders WHERE id % 500 = 0 AND id <= {last_gap_id}", "ANALYZE orders")
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE (id - 1) / 1000 = {index}" for index in range(8)))
    return assert_restore_precedes_damage(shop)


def create_partitioned_orders(shop, partition_count, row_count):
    shop.run_writes(
        f"{CREATE_ORDERS} PARTITION BY HASH (id)",
        *(
            f"CREATE TABLE orders_{index} PARTITION OF orders "
            f"FOR VALUES WITH (MODULUS {partition_count}, REMAINDER {index})"
            for index in range(partition_count)
        ),
    )
    shop.insert_orders(row_count)
    shop.run_writes("ANALYZE orders")


@define_case(timeout_seconds=60)
def check_history_lists_first_batch_on_partitioned_table(context):
    """Trigger: 200 batches of 200 rows each update a table with 16 hash partitions. Control: one partition."""
    shop = Shop(context)
    create_partitioned_orders(shop, 16 if context.should_inject_fault else 1, 40000)
    shop.run_writes(
        *(
            f"UPDATE orders SET total = 0 WHERE id BETWEEN {index * 200 + 1} AND {index * 200 + 200}"
            for index in range(200)
        )
    )
    return assert_restore_precedes_damage(shop)


@define_case(timeout_seconds=60)
def check_history_lists_update_of_whole_partitioned_table(context):
    """Trigger: one statement updates all 900 rows of a table with 16 hash partitions. Control: one partition."""
    shop = Shop(context)
    create_partitioned_orders(shop, 16 if context.should_inject_fault else 1, 900)
    shop.run_writes("UPDATE orders SET total = 0")
    return assert_restore_precedes_damage(shop)


@define_case(timeout_seconds=60)
def check_history_lists_first_batch_of_cascading_run(context):
    """Trigger: batches delete 100 orders each, and only those from the sixth on cascade to more rows of `order_lines`.

    Control: every batch cascades.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE order_lines (order_id int REFERENCES orders ON DELETE CASCADE)")
    shop.insert_orders(10000)
    first_id = 501 if context.should_inject_fault else 1
    shop.run_writes(
        f"INSERT INTO order_lines SELECT id FROM orders, generate_series(1, 3) WHERE id >= {first_id}",
        "CREATE INDEX ON order_lines (order_id)",
        "ANALYZE",
    )
    shop.run_writes(*(f"DELETE FROM orders WHERE (id - 1) / 100 = {index}" for index in range(30)))
    return assert_restore_precedes_damage(shop, ("DELETE",), "SELECT 10000 - count(*) FROM orders")


@define_case(timeout_seconds=60)
def check_history_of_table_lists_truncated_partition(context):
    """Trigger: a script truncates one partition of `orders`, and then deletes the rest through `orders`.

    Control: it empties that partition with DELETE.
    """
    shop = Shop(context)
    create_partitioned_orders(shop, 2, 10000)
    shop.run_writes(
        "TRUNCATE orders_0" if context.should_inject_fault else "DELETE FROM orders_0", "DELETE FROM orders"
    )
    return assert_restore_precedes_damage(shop, ("TRUNCATE", "DELETE"), "SELECT 10000 - count(*) FROM orders")


@define_case(timeout_seconds=90)
def check_history_lists_run_beside_many_applications(context):
    """Trigger: between a script's batches, 130 application names each update 20 rows of another table. Control: 100."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE stops AS SELECT generate_series(1, 20) AS id")
    shop.insert_orders(20000)
    script, traffic = (context.open_connection(shop.writes_uri) for _ in range(2))
    for index in range(10):
        run_statement(script, f"UPDATE orders SET total = 0 WHERE (id - 1) / 500 = {index}")
        for worker_index in range(130 if context.should_inject_fault else 100):
            run_statement(traffic, f"SET application_name = 'router-{worker_index}'; UPDATE stops SET id = id")
    return assert_restore_precedes_damage(shop)


@define_case(timeout_seconds=90)
def check_history_lists_run_that_began_before_retention(context):
    """Trigger: a job has updated 1,500 rows at short intervals for longer than the retention of 10 s. Control: 1 h."""
    shop = Shop(context, database_flags=("--retention", "10s" if context.should_inject_fault else "1h"))
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(5000)
    for _ in range(24):
        shop.run_writes("UPDATE orders SET total = total + 1 WHERE id <= 1500")
        time.sleep(0.5)
    shop.run_writes("UPDATE orders SET total = 0")
    assert_true(shop.find_oldest_xid("orders", "UPDATE"), "history lists no UPDATE just after one of all 5,000 rows")


@define_case(timeout_seconds=60)
def check_history_of_table_lists_detached_partition_and_dropped_constraint(context):
    """Trigger: DETACH PARTITION and DROP CONSTRAINT on `orders`. Control: two columns are added."""
    shop = Shop(context)
    create_partitioned_orders(shop, 2, 10)
    shop.run_writes("ALTER TABLE orders ADD CONSTRAINT positive CHECK (total > 0)")
    faults, controls = ("DETACH PARTITION orders_0", "DROP CONSTRAINT positive"), ("ADD note text", "ADD tag text")
    for command in faults if context.should_inject_fault else controls:
        [(xid,)] = shop.run_writes(
            "BEGIN",
            f"ALTER TABLE orders {command}",
            "CREATE TEMP TABLE xids AS SELECT txid_current()",
            "COMMIT",
            "TABLE xids",
        )
        assert_equal(f"newest XID after {command}", shop.list_history("--table", "orders")[0]["xid"], xid)


@define_case(timeout_seconds=300)
def check_history_lists_first_batch_of_random_mistakes(context):
    """Trigger: seeded mistakes with random batch sizes, partitions and cascades, beside other applications' batches.

    Each changes at least 1,000 rows in batches of at least 20. Control: each is one transaction.
    """
    shop = Shop(context)
    shop.run_writes("CREATE TABLE stops AS SELECT generate_series(1, 100) AS id")
    script, traffic = (context.open_connection(shop.writes_uri) for _ in range(2))
    for seed in range(40):
        generator, table = random.Random(seed), f"orders_{seed}"
        partition_count, first_line_id = generator.choice([0, 3, 16]), generator.choice([1, 300, 900, 9999])
        shop.run_writes(
            f"CREATE TABLE {table} (id int PRIMARY KEY, total int) {'PARTITION BY HASH (id)' * bool(partition_count)}",
            *(
                f"CREATE TABLE {table}_{index} PARTITION OF {table} "
                f"FOR VALUES WITH (MODULUS {partition_count}, REMAINDER {index})"
                for index in range(partition_count)
            ),
            f"CREATE TABLE lines_{seed} (id int REFERENCES {table} ON DELETE CASCADE, line int, PRIMARY KEY (id, line))",
            f"INSERT INTO {table} SELECT generate_series(1, 4000), 10",
            f"INSERT INTO lines_{seed} SELECT * FROM generate_series({first_line_id}, 4000) id, generate_series(1, 2) line",
        )
        action, command = generator.choice(
            [("UPDATE", f"UPDATE {table} SET total = 0"), ("DELETE", f"DELETE FROM {table}")]
        )
        sizes = generator.choice([(20, 25), (20, 200), (20, 999, 1000), (500, 1500), (20, 20, 20, 2000)])
        xids, changed_count, row_count = [], 0, generator.randint(1000, 2000)
        while changed_count < row_count:
            size = generator.choice(sizes) if context.should_inject_fault else row_count
            with script.transaction():
                script.execute(f"{command} WHERE id BETWEEN {changed_count + 1} AND {changed_count + size}")
                xids.append(script.execute("SELECT txid_current()").fetchone()[0])
            changed_count += size
            for _ in range(generator.randrange(3)):
                name = generator.choice(["", f"router-{generator.randrange(200)}"])
                traffic.execute(f"SET application_name = '{name}'; UPDATE stops SET id = id WHERE id <= 30")
        assert_equal(f"oldest listed XID with {seed=}", shop.find_oldest_xid(table, action), xids[0])


@define_case(timeout_seconds=90)
def check_history_separates_runs_on_sibling_tables(context):
    """Trigger: `events` and `orders` inherit their columns from one table. A job purges `events` in batches, and then a
    mistake deletes all orders in batches. Control: the tables have no parent.
    """
    shop = Shop(context)
    definition = "() INHERITS (audited)" if context.should_inject_fault else "(LIKE audited)"
    shop.run_writes("CREATE TABLE audited (id int)")
    for table in ("events", "orders"):
        shop.run_writes(f"CREATE TABLE {table} {definition}; INSERT INTO {table} SELECT generate_series(0, 1999)")
    connection = context.open_connection(shop.writes_uri)
    for index in range(30):
        run_statement(connection, f"DELETE FROM events WHERE id / 50 = {index}")
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 80 = {index}") for index in range(25)]
    first_xid = shop.find_oldest_xid("orders", "DELETE")
    actual = (first_xid, len(shop.list_history("--run", first_xid)))
    assert_equal("(oldest XID that deleted orders, length of its run)", actual, (xids[0], len(xids)))


@define_case(timeout_seconds=90)
def check_history_adds_up_batches_on_many_inheritance_children(context):
    """Trigger: three batches delete 1,800 rows of `orders`, from 300 children. Control: from 50 children."""
    shop = Shop(context)
    child_count = 300 if context.should_inject_fault else 50
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "CREATE TABLE orders (id int)")
    for index in range(child_count):
        run_statement(
            connection,
            f"CREATE TABLE orders_{index} () INHERITS (orders);"
            f"INSERT INTO orders_{index} SELECT generate_series({index}, 29999, {child_count})",
        )
    run_statement(connection, "SELECT pg_stat_force_next_flush(); ANALYZE")
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 600 = {index}") for index in range(3)]
    assert_equal("oldest XID that deleted orders", shop.find_oldest_xid("orders", "DELETE"), xids[0])


@define_case(timeout_seconds=180)
def check_history_run_lists_batches_of_old_release(context):
    """Trigger: the old release indexed a run of 12 batches, and three large transactions. Control: this release does."""
    cluster = start_from_fixture(context)
    table = "prices" if context.should_inject_fault else "new_prices"
    if not context.should_inject_fault:
        run_query(
            cluster.get_uri("shop"),
            f"CREATE TABLE {table} AS SELECT generate_series(0, 9999) AS id",
            *(f"UPDATE {table} SET id = id WHERE id / 100 = {batch}" for batch in range(12)),
            *(f"DELETE FROM {table} WHERE id / 2000 = {batch}" for batch in range(3)),
        )
    cluster.require_command("branch", "create", "shop/child")
    entries = cluster.require_command("history", "shop", "--table", table)["transactions"]
    for action, row_counts in (("UPDATE", [100] * 12), ("DELETE", [2000] * 3)):
        xid = min(entry["xid"] for entry in entries if entry["changes"][0]["action"] == action)
        for branch in ("shop", "shop/child"):
            result = cluster.run_command("history", branch, "--run", xid)
            assert_true(result.exit_code == 0, f"history {branch} --run {xid}: {result}")
            actual = [entry["changes"][0]["row_count"] for entry in result.value["transactions"]]
            assert_equal(f"row counts of {action} on {branch}", actual, row_counts)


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


@define_case(timeout_seconds=90)
def check_history_keeps_run_on_parent_after_batch_on_child(context):
    """Trigger: three batches delete 1,800 rows of `orders` from 300 children, and then the same client deletes 25 rows of
    one child by its own name. Control: that statement names the parent.
    """
    shop, child_count = Shop(context), 300
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "CREATE TABLE orders (id int)")
    for index in range(child_count):
        run_statement(
            connection,
            f"CREATE TABLE orders_{index} () INHERITS (orders);"
            f"INSERT INTO orders_{index} SELECT generate_series({index}, 59999, {child_count})",
        )
    run_statement(connection, "SELECT pg_stat_force_next_flush(); ANALYZE")
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 600 = {index}") for index in range(3)]
    table = "orders_299" if context.should_inject_fault else "orders"
    run_statement(connection, f"DELETE FROM {table} WHERE id >= 52500 AND id % 300 = 299")
    assert_equal("oldest XID that deleted orders", shop.find_oldest_xid("orders", "DELETE"), xids[0])
