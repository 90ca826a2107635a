"""Reversals and table restores that an unrelated transaction, a database's setting or a later migration breaks."""

from reproductions.harness import assert_equal, define_case, require_condition
from reproductions.support.reversals import commit_mistake, run_reversal
from reproductions.support.shop import CREATE_ORDERS, Shop


def start_with_orders(context, *statements):
    """Return a Shop whose 10,000 orders belong to an ordinary role."""
    shop = Shop(context, "--object-latency", "none")
    shop.run_writes(CREATE_ORDERS, "CREATE ROLE clerk", "ALTER TABLE orders OWNER TO clerk")
    shop.insert_orders(10_000)
    shop.run_writes("ANALYZE orders", *statements)
    return shop


def restore_table(shop, table, xid):
    return shop.cluster.run_command("table", "restore", "shop", table, "--database=sales", "--before-xid", xid)


def assert_later_deletion_stays(context, shop, batch_size, listed_table, later_statement):
    """Trigger: later_statement, which deletes order 9000, uses the connection of the batches. Control: another one."""
    connection = context.open_connection(shop.writes_uri)
    for last_id in range(batch_size, 20 * batch_size + 1, batch_size):
        connection.execute(f"DELETE FROM orders WHERE id <= {last_id}")
    (connection if context.should_inject_fault else context.open_connection(shop.writes_uri)).execute(later_statement)
    xid = shop.find_oldest_xid(listed_table, "DELETE")
    result = shop.cluster.run_command("revert", "shop", "--run", xid, "--apply")
    require_condition(result.exit_code == 0, f"revert: {result}")
    counts = shop.run_writes("SELECT count(*), count(*) FILTER (WHERE id = 9000) FROM orders")
    assert_equal(f"(all orders, order 9000) after warnings={result.value['warnings']}", counts, [(9999, 0)])


@define_case(timeout_seconds=120)
def check_run_excludes_statement_with_other_operator(context):
    """Batches run `DELETE ... WHERE id <= N`, and the application then runs `DELETE ... WHERE id = 9000`."""
    assert_later_deletion_stays(
        context, start_with_orders(context), 100, "orders", "DELETE FROM orders WHERE id = 9000"
    )


@define_case(timeout_seconds=120)
def check_run_excludes_other_statement_with_same_cascade(context):
    """Each batch deletes 5 orders with 100 items. The application's other statement has the same cascade."""
    shop = start_with_orders(
        context,
        "CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE); CREATE INDEX ON items (order_id)",
        "INSERT INTO items SELECT id FROM orders, generate_series(1, 20) WHERE id <= 100 UNION ALL SELECT 9000",
        "ANALYZE items",
    )
    later_statement = "DELETE FROM orders WHERE id IN (9000) AND total > 0 RETURNING total"
    assert_later_deletion_stays(context, shop, 5, "items", later_statement)


def assert_deletion_is_reverted(context, *statements):
    shop = start_with_orders(context, *statements)
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "DELETE FROM orders WHERE id <= 10")], "--apply")
    assert_equal(f"row count after {result}", shop.run_writes("SELECT count(*) FROM orders"), [(10_000,)])


@define_case(timeout_seconds=120)
def check_reversal_works_with_unqualified_text_search_configuration(context):
    """Trigger: the database's default configuration is in `public`, and is named without its schema. Control: with it."""
    name = "shop_french" if context.should_inject_fault else "public.shop_french"
    assert_deletion_is_reverted(
        context,
        "CREATE TEXT SEARCH CONFIGURATION shop_french (COPY = french)",
        f"ALTER DATABASE sales SET default_text_search_config = '{name}'",
    )


@define_case(timeout_seconds=120)
def check_reversal_works_with_superuser_setting_of_unloaded_library(context):
    """The database has a setting of PL/pgSQL. Trigger: only a superuser can change it. Control: any role can."""
    setting = "variable_conflict = use_column" if context.should_inject_fault else "check_asserts = off"
    assert_deletion_is_reverted(context, f"ALTER DATABASE sales SET plpgsql.{setting}")


@define_case(timeout_seconds=120)
def check_reversal_works_with_array_of_domain_whose_check_needs_search_path(context):
    """A column is an array of a citext domain. Trigger: its check function names citext without a schema. Control: with it."""
    type_name = "citext" if context.should_inject_fault else "public.citext"
    assert_deletion_is_reverted(
        context,
        f"""CREATE EXTENSION citext;
        CREATE FUNCTION is_email(citext) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN $1 ~ '@'::{type_name}; END$$;
        CREATE DOMAIN email AS citext CHECK (is_email(VALUE)); ALTER TABLE orders ADD recipients email[]""",
        "UPDATE orders SET recipients = '{person@example.com}' WHERE id = 1",
    )


@define_case(timeout_seconds=120)
def check_table_restore_works_after_its_sequence_was_widened(context):
    """The key became bigint between the target and the drop. Trigger: its sequence then passed 2^31. Control: it did not."""
    shop = start_with_orders(context)
    xid = commit_mistake(context, shop, "UPDATE orders SET total = 0")
    next_id = 3_000_000_000 if context.should_inject_fault else 20_000
    shop.run_writes(
        "ALTER TABLE orders ALTER id TYPE bigint", f"ALTER SEQUENCE orders_id_seq AS bigint RESTART {next_id}"
    )
    shop.insert_orders(1)
    shop.run_writes("DROP TABLE orders")
    result = restore_table(shop, "orders", xid)
    assert_equal(f"exit code of {result}", result.exit_code, 0)


@define_case(timeout_seconds=120)
def check_table_restore_restores_partition_with_subpartitions(context):
    """A partition of a table with a primary key is dropped. Trigger: it has partitions itself. Control: it has none."""
    subpartitions = "PARTITION BY RANGE (id); CREATE TABLE old_events_rest PARTITION OF old_events DEFAULT"
    shop = start_with_orders(
        context,
        "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (100) "
        + subpartitions * context.should_inject_fault,
        "INSERT INTO events SELECT generate_series(1, 50)",
    )
    result = restore_table(shop, "old_events", commit_mistake(context, shop, "DROP TABLE old_events"))
    assert_equal(f"row count after {result}", shop.run_writes("SELECT count(*) FROM events"), [(50,)])


@define_case(timeout_seconds=120)
def check_branch_diff_is_empty_for_equal_partitions(context):
    """Two branches add the same partition. Trigger: one attaches an existing table. Control: both use PARTITION OF."""
    shop = start_with_orders(context, "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)")
    shop.cluster.require_command("branch", "create", "shop/test")
    creation = "CREATE TABLE old_events PARTITION OF events DEFAULT"
    attachment = (
        "CREATE TABLE old_events (LIKE events INCLUDING ALL); ALTER TABLE events ATTACH PARTITION old_events DEFAULT"
    )
    context.open_connection(shop.get_branch_uri("test")).execute(creation)
    shop.run_writes(attachment if context.should_inject_fault else creation)
    assert_equal("changes", shop.cluster.require_command("branch", "diff", "shop/test")["changes"], [])


@define_case(timeout_seconds=120)
def check_table_restore_works_with_array_of_domain_whose_check_needs_search_path(context):
    """A column is an array of a citext domain. Trigger: its check function names citext without a schema. Control: with it."""
    type_name = "citext" if context.should_inject_fault else "public.citext"
    shop = start_with_orders(
        context,
        f"""CREATE EXTENSION citext;
        CREATE FUNCTION is_email(citext) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN $1 ~ '@'::{type_name}; END$$;
        CREATE DOMAIN email AS citext CHECK (is_email(VALUE)); ALTER TABLE orders ADD recipients email[]""",
        "UPDATE orders SET recipients = '{person@example.com}' WHERE id = 1",
    )
    result = restore_table(shop, "orders", commit_mistake(context, shop, "DROP TABLE orders"))
    assert_equal(f"exit code of {result}", result.exit_code, 0)
    assert_equal("rows with recipients", shop.run_writes("SELECT count(recipients) FROM orders"), [(1,)])
