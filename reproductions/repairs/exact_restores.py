"""Repairs of dropped and truncated tables for which neither a refusal nor a warning is a correct result."""

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    wait_until,
)
from reproductions.repairs.tables import COUNT_ORDERS, DROP_ORDERS, start_shop
from reproductions.restore.runbook import run_commands
from reproductions.restore.tables import assert_dump, assert_failure, dump_database, restore_table, start_with_orders
from reproductions.support.reversals import commit_mistake, run_reversal, sum_rows
from reproductions.support.shop import CREATE_ORDERS
from reproductions.support.stock import StockServer


def assert_no_warning(result):
    assert_true(result.exit_code == 0 and not result.value["warnings"], f"{result} {result.value}")


@define_case(timeout_seconds=150)
def check_restored_subscribed_table_gets_every_change(context):
    """Trigger: the publisher inserts rows while the table is absent. Control: it inserts them after the restore."""
    publisher = StockServer(context).create_data_directory().start_server(wal_level="logical")
    insertion = "INSERT INTO orders SELECT FROM generate_series(1, 100)"
    run_query(publisher.uri, CREATE_ORDERS, "CREATE PUBLICATION changes FOR TABLE orders", insertion)
    shop = start_shop(
        context, CREATE_ORDERS, f"CREATE SUBSCRIPTION changes CONNECTION '{publisher.uri}' PUBLICATION changes"
    )
    list_states = "SELECT srsubstate::text FROM pg_subscription_rel"
    require_condition(wait_until(lambda: shop.run_writes(list_states) == [("r",)], 30), "the table is not synchronized")
    xid = commit_mistake(context, shop, DROP_ORDERS)
    run_query(publisher.uri, insertion if context.should_inject_fault else "SELECT")
    assert_no_warning(restore_table(shop, xid))
    run_query(publisher.uri, "SELECT" if context.should_inject_fault else insertion, insertion)
    wait_until(lambda: shop.run_writes(COUNT_ORDERS) == [(300,)], 60)
    assert_equal("rows of the subscriber", shop.run_writes(COUNT_ORDERS), [(300,)])


@define_case(timeout_seconds=150)
def check_restored_definitions_call_the_same_operators(context):
    """Trigger: the operators of citext are outside the search_path when the table is restored. Control: they are in it."""
    schema = "extensions" if context.should_inject_fault else "public"
    shop = start_shop(
        context,
        f"CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA {schema}; SET search_path = public, extensions",
        """CREATE TABLE orders (email citext CHECK (email IS DISTINCT FROM 'root'),
            is_ann bool GENERATED ALWAYS AS (CASE email WHEN 'ann' THEN true ELSE false END) STORED)""",
        "CREATE INDEX ON orders (nullif(email, 'nobody')); INSERT INTO orders VALUES ('Ann')",
        "CREATE POLICY unblocked ON orders USING (email IS DISTINCT FROM 'ann')",
        "CREATE TABLE blocked AS SELECT 'ANN'::citext AS email",
        "CREATE VIEW blocked_orders AS SELECT is_ann FROM orders JOIN blocked USING (email)",
    )
    expected = dump_database(shop)
    assert_no_warning(restore_table(shop, commit_mistake(context, shop, DROP_ORDERS)))
    assert_dump(shop, expected, "after the restore")
    assert_equal("rows of the view", shop.run_writes("TABLE blocked_orders"), [(True,)])


@define_case(timeout_seconds=150)
def check_definition_with_another_operator_is_refused(context):
    """Trigger: an operator that matches better was created after the view. Control: it was created before."""
    statements = [
        "CREATE VIEW matches AS SELECT FROM orders JOIN (VALUES (ARRAY[1])) other (ids) USING (ids)",
        """CREATE FUNCTION is_match(int[], int[]) RETURNS bool IMMUTABLE RETURN true;
        CREATE OPERATOR = (FUNCTION = is_match, LEFTARG = int[], RIGHTARG = int[])""",
    ]
    shop = start_shop(
        context,
        "CREATE TABLE orders (ids int[]); INSERT INTO orders VALUES ('{2}')",
        *(statements if context.should_inject_fault else reversed(statements)),
        "CREATE VIEW pairs AS SELECT ids = ids FROM orders",
    )
    result = restore_table(shop, commit_mistake(context, shop, DROP_ORDERS))
    if context.should_inject_fault:
        assert_failure(result, REFUSED_EXIT_CODE, "public.matches would not call the same operators")
    else:
        assert_no_warning(result)


@define_case(timeout_seconds=150)
def check_truncated_values_keep_their_enum_labels(context):
    """Trigger: two labels exchange their names after the truncation. Control: the type is renamed, and gains a label."""
    shop = start_shop(
        context, "CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TABLE orders AS SELECT '{open}'::state[] AS states"
    )
    xid = commit_mistake(context, shop, "TRUNCATE orders")
    if context.should_inject_fault:
        for old, new in ("open", "other"), ("paid", "open"), ("other", "paid"):
            shop.run_writes(f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'")
        assert_failure(run_reversal(shop, [xid], "--apply")[0], REFUSED_EXIT_CODE, "type public.state has another")
    else:
        shop.run_writes("ALTER TYPE state ADD VALUE 'sent'; ALTER TYPE state RENAME TO status")
        assert_no_warning(run_reversal(shop, [xid], "--apply")[0])


@define_case(timeout_seconds=240)
def check_repairs_issue_no_id_again(context):
    """Each round loses the rows and the position of the sequence in another way. Trigger: the sequence is unlogged."""
    persistence = "UNLOGGED" if context.should_inject_fault else "LOGGED"
    shop = start_with_orders(context, f"ALTER SEQUENCE orders_id_seq SET {persistence}")
    reset = "SELECT setval('orders_id_seq', 1)"
    for mistake, later_statement in [
        (f"TRUNCATE orders; {reset}", "SELECT"),
        ("TRUNCATE orders", reset),
        ("TRUNCATE orders RESTART IDENTITY", "SELECT"),
        (DROP_ORDERS, "SELECT"),
    ]:
        last_id = shop.insert_orders(1)
        xid = commit_mistake(context, shop, mistake)
        shop.run_writes(later_statement)
        assert_no_warning(run_reversal(shop, [xid], "--apply")[0])
        [(next_id,)] = shop.run_writes("SELECT nextval('orders_id_seq')")
        assert_true(next_id > last_id, f"{next_id=} {last_id=} after {mistake=} {later_statement=}")


@define_case(timeout_seconds=180)
def check_restore_before_earlier_mistake_names_the_drop(context):
    """The table is renamed and dropped among other drops. Trigger: it is written after the target. Control: it is not."""
    shop = start_with_orders(context)
    first_xid = commit_mistake(context, shop, "CREATE TABLE notes (); CREATE TABLE carts ()")
    shop.run_writes("DROP TABLE notes")
    last_id = shop.insert_orders(100) if context.should_inject_fault else 5000
    shop.run_writes("ALTER TABLE orders RENAME TO old_orders")
    drop_xid = commit_mistake(context, shop, "DROP TABLE old_orders")
    shop.run_writes("DROP TABLE carts")
    result = restore_table(shop, first_xid)
    if context.should_inject_fault:
        assert_true(f"--before-xid {drop_xid}" in str(result.value), f"{drop_xid=}: {result} {result.value}")
    else:
        assert_no_warning(result)
    next_id = shop.insert_orders(1)
    assert_true(next_id > last_id, f"{next_id=} {last_id=}")


@define_case(timeout_seconds=180)
def check_ending_a_repairs_update_before_drop(context):
    """The runbook's steps for two mistakes. Trigger: 100 orders commit between them. Control: none does."""
    shop, later_count = start_with_orders(context), 100 * context.should_inject_fault
    update_xid = commit_mistake(context, shop, "UPDATE orders SET total = 0")
    shop.run_writes(f"INSERT INTO orders SELECT FROM generate_series(1, {later_count})")
    shop.cluster.environment["DROP_XID"] = str(commit_mistake(context, shop, DROP_ORDERS))
    run_commands(shop, "After another mistake and then a drop", update_xid)
    assert_equal("intact orders", shop.run_writes(f"{COUNT_ORDERS} WHERE total = 10"), [(5000 + later_count,)])


@define_case(timeout_seconds=150)
def check_restored_partition_has_the_keys_of_its_parent(context):
    """Trigger: the dropped partition has partitions of its own. Control: it has none."""
    children = (
        "PARTITION BY HASH (id); CREATE TABLE leaf PARTITION OF orders_2026 FOR VALUES WITH (MODULUS 1, REMAINDER 0)"
    )
    shop = start_shop(
        context,
        "CREATE TABLE customers (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE all_customers PARTITION OF customers DEFAULT; INSERT INTO customers VALUES (1)",
        "CREATE TABLE orders (year int, id int REFERENCES customers ON DELETE CASCADE) PARTITION BY LIST (year)",
        "CREATE TABLE new_orders PARTITION OF orders FOR VALUES IN (2026, 2027) PARTITION BY RANGE (year)",
        f"CREATE TABLE orders_2026 PARTITION OF new_orders FOR VALUES FROM (2026) TO (2027) {children * context.should_inject_fault}",
        "INSERT INTO orders VALUES (2026, 1)",
    )
    query = """SELECT conrelid::regclass::text, confrelid::regclass::text, conname, convalidated, conislocal
        FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2, 3"""
    expected_dump, expected_constraints = dump_database(shop), shop.run_writes(query)
    xid = commit_mistake(context, shop, "DROP TABLE orders_2026")
    assert_no_warning(restore_table(shop, xid, table="orders_2026"))
    assert_dump(shop, expected_dump, "after the restore")
    assert_equal("constraints", shop.run_writes(query), expected_constraints)
    assert_equal("orders after the cascade", shop.run_writes("DELETE FROM customers", COUNT_ORDERS), [(0,)])


@define_case(timeout_seconds=180)
def check_truncated_rows_wait_for_their_own_parent(context):
    """A new order has the ID of a truncated one, which has a payment with a receipt. Trigger: the reversal has batches."""
    shop = start_with_orders(
        context,
        "CREATE TABLE payments (id int PRIMARY KEY, order_id int REFERENCES orders)",
        "CREATE TABLE receipts (payment_id int REFERENCES payments)",
        "INSERT INTO payments SELECT id, id FROM orders; INSERT INTO receipts SELECT id FROM payments",
    )
    xid = commit_mistake(context, shop, "TRUNCATE orders RESTART IDENTITY CASCADE")
    shop.insert_orders(1)
    flags = ["--apply", "--skip-conflicts", *["--batched", "--jobs=2"] * context.should_inject_fault]
    for clean_count in 14997, 0:
        result, conflicts = run_reversal(shop, [xid], *flags)
        assert_equal("counts", sum_rows(result, "clean", "conflict"), [clean_count, 3])
        assert_equal("values of the conflicts", {next(iter(row["before"].values())) for row in conflicts}, {"1"})
    shop.run_writes("UPDATE orders SET id = -1 WHERE id = 1")
    assert_equal(
        "counts without the new order", sum_rows(run_reversal(shop, [xid], *flags)[0], "clean", "conflict"), [3, 0]
    )


@define_case(timeout_seconds=150)
def check_inexact_value_is_not_restored(context):
    """Trigger: a value of seg has 7 digits, of which its text has 6. Control: it has 6. An xml array has a declaration."""
    shop = start_shop(
        context,
        f"""CREATE EXTENSION seg; CREATE TABLE orders AS SELECT '0.849794{"6" * context.should_inject_fault}'::seg AS width,
        ARRAY['<?xml version="1.0" encoding="UTF-8"?><a/>'::xml] AS invoices""",
    )
    query = "SELECT seg_lower(width), invoices[1]::text FROM orders"
    expected_rows = shop.run_writes(query)
    result = restore_table(shop, commit_mistake(context, shop, DROP_ORDERS))
    if context.should_inject_fault:
        assert_failure(result, REFUSED_EXIT_CODE, "public.orders.width does not reproduce")
    else:
        assert_equal(f"rows after {result}", shop.run_writes(query), expected_rows)


@define_case(timeout_seconds=150)
def check_table_that_timescaledb_lists_is_not_restored(context):
    """Views imitate those of TimescaleDB. Trigger: they list the table. Control: they list the one that it refers to."""
    shop = start_with_orders(
        context,
        "CREATE TABLE payments (order_id int REFERENCES orders); CREATE SCHEMA timescaledb_information",
        f"""CREATE VIEW timescaledb_information.hypertables (hypertable_schema, hypertable_name)
        AS VALUES ('public', '{"payments" if context.should_inject_fault else "orders"}')""",
        "CREATE TABLE timescaledb_information.chunks (chunk_schema name, chunk_name name, is_compressed bool)",
        "CREATE EXTENSION intagg; UPDATE pg_extension SET extname = 'timescaledb' WHERE extname = 'intagg'",
    )
    result = restore_table(shop, commit_mistake(context, shop, "DROP TABLE payments"), table="payments")
    if context.should_inject_fault:
        assert_failure(result, REFUSED_EXIT_CODE, "an extension manages it")
    else:
        assert_true("it refers to a hypertable" in str(result.value), f"{result} {result.value}")


@define_case(timeout_seconds=120)
def check_restored_sequence_stops_at_its_maximum(context):
    """The key became bigint between the target and the drop. Trigger: its sequence then passed 2^31. Control: it did not."""
    shop = start_with_orders(context)
    xid = commit_mistake(context, shop, "UPDATE orders SET total = 0")
    next_id = 3_000_000_000 if context.should_inject_fault else 20_000
    shop.run_writes(
        "ALTER TABLE orders ALTER id TYPE bigint", f"ALTER SEQUENCE orders_id_seq AS bigint RESTART {next_id}"
    )
    shop.insert_orders(1)
    shop.run_writes("DROP TABLE orders")
    result = restore_table(shop, xid)
    assert_equal(f"exit code of {result}", result.exit_code, 0)
    assert_equal(f"exhaustion in {result.value}", "has no value left" in str(result.value), context.should_inject_fault)
