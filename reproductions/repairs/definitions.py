"""Operators of extensions, foreign partitions and dependent objects in `table restore`, and in reversals."""

from psycopg.conninfo import conninfo_to_dict

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_equal,
    run_query,
    try_query,
)
from reproductions.repairs.tables import (
    COUNT_ORDERS,
    DROP_ORDERS,
    assert_restored_rows,
    assert_table_is_back,
    is_reported,
    start_shop,
)
from reproductions.restore.tables import restore_table, start_with_orders
from reproductions.support.reversals import commit_mistake, run_reversal
from reproductions.support.stock import StockServer

FORCE_ROW_SECURITY = """CREATE ROLE clerk; CREATE POLICY visible ON orders USING (true);
    ALTER TABLE orders OWNER TO clerk, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"""


def create_email_tables(context):
    """Return a Shop whose order and whose blocked customer have the same address, in different case."""
    return start_shop(
        context,
        "CREATE EXTENSION citext; CREATE TABLE orders (id int, email citext); CREATE TABLE blocked (email citext)",
        "INSERT INTO orders VALUES (1, 'Ann@example.com'); INSERT INTO blocked VALUES ('ann@example.com')",
    )


@define_case(timeout_seconds=120)
def check_restored_view_joins_citext_without_case(context):
    """Trigger: the view's join has USING. Control: it has ON."""
    shop = create_email_tables(context)
    condition = "USING (email)" if context.should_inject_fault else "ON orders.email = blocked.email"
    shop.run_writes(f"CREATE VIEW blocked_orders AS SELECT id FROM orders JOIN blocked {condition}")
    assert_restored_rows(context, shop, "TABLE blocked_orders")


@define_case(timeout_seconds=120)
def check_restored_policy_compares_citext_without_case(context):
    """Trigger: the policy hides a row with IS DISTINCT FROM. Control: it uses <>."""
    shop = create_email_tables(context)
    operator = "IS DISTINCT FROM" if context.should_inject_fault else "<>"
    shop.run_writes(
        "CREATE ROLE clerk; GRANT SELECT ON orders TO clerk; ALTER TABLE orders ENABLE ROW LEVEL SECURITY",
        f"CREATE POLICY unblocked ON orders USING (email {operator} 'ann@example.com')",
    )
    result = restore_table(shop, commit_mistake(context, shop, DROP_ORDERS))
    if not is_reported(result):
        assert_equal(f"clerk's rows after {result}", shop.run_writes("SET ROLE clerk", "TABLE orders"), [])


@define_case(timeout_seconds=120)
def check_table_with_trigger_condition_on_ltree_is_restored(context):
    """Trigger: the trigger's condition has IS DISTINCT FROM. Control: it has <>."""
    operator = "IS DISTINCT FROM" if context.should_inject_fault else "<>"
    shop = start_shop(
        context,
        "CREATE EXTENSION ltree; CREATE TABLE orders (path ltree); INSERT INTO orders VALUES ('a.b')",
        "CREATE FUNCTION move_children() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        f"""CREATE TRIGGER moving AFTER UPDATE ON orders FOR EACH ROW WHEN (NEW.path {operator} OLD.path)
        EXECUTE FUNCTION move_children()""",
    )
    assert_table_is_back(shop, restore_table(shop, commit_mistake(context, shop, DROP_ORDERS)), 1)


def start_with_archived_partition(context, options):
    """Return a Shop with 3 orders, 2 of them in the partition old_orders, which is local if options is None."""
    archive = StockServer(context).create_data_directory().start_server()
    run_query(archive.uri, "CREATE TABLE old_orders (year int)")
    address = conninfo_to_dict(archive.uri)
    partition = "TABLE old_orders PARTITION OF orders FOR VALUES IN (2025)"
    return start_shop(
        context,
        f"""CREATE EXTENSION postgres_fdw; CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw
        OPTIONS (host '127.0.0.1', port '{address["port"]}', dbname 'postgres');
        CREATE USER MAPPING FOR PUBLIC SERVER archive OPTIONS (user 'postgres', password '{address["password"]}')""",
        "CREATE TABLE orders (year int) PARTITION BY LIST (year); CREATE TABLE new_orders PARTITION OF orders DEFAULT",
        f"CREATE {partition}" if options is None else f"CREATE FOREIGN {partition} SERVER archive {options}",
        "INSERT INTO orders VALUES (2025), (2025), (2026)",
    )


@define_case(timeout_seconds=120)
def check_reversal_of_truncation_does_not_omit_foreign_partition(context):
    """Trigger: one partition is a postgres_fdw table. Control: it is local."""
    shop = start_with_archived_partition(context, "" if context.should_inject_fault else None)
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "TRUNCATE orders")], "--apply")
    if not is_reported(result):
        assert_equal(f"row count after {result} without a warning", shop.run_writes(COUNT_ORDERS), [(3,)])


@define_case(timeout_seconds=120)
def check_table_with_foreign_partition_is_restored(context):
    """Trigger: the postgres_fdw partition has the default remote schema. Control: it names that schema."""
    shop = start_with_archived_partition(
        context, "" if context.should_inject_fault else "OPTIONS (schema_name 'public')"
    )
    assert_table_is_back(shop, restore_table(shop, commit_mistake(context, shop, DROP_ORDERS)), 3)


@define_case(timeout_seconds=120)
def check_reversal_runs_no_index_function_as_superuser(context):
    """Trigger: an index calls the owner's function with a constant. Control: it calls the function with a column."""
    shop = start_shop(
        context,
        "CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk",
        """CREATE FUNCTION require_clerk(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN ASSERT current_user = 'clerk', 'current_user=' || current_user; RETURN $1; END $$""",
        "CREATE TABLE orders AS SELECT 1 AS id",
        f"CREATE INDEX ON orders ((id * require_clerk({2 if context.should_inject_fault else 'id'})))",
    )
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "SET ROLE clerk; DELETE FROM orders")], "--apply")
    assert_true("current_user=postgres" not in str(result.error), f"clerk's function ran as the superuser: {result}")
    assert_equal("row count", try_query(shop.writes_uri, "SET ROLE clerk", COUNT_ORDERS), [(1,)])


@define_case(timeout_seconds=120)
def check_separate_restores_leave_no_placeholder_view(context):
    """Two dropped tables are restored one after the other. A view reads a second view of both.

    Trigger: it groups by the primary key alone. Control: it groups by all selected columns.
    """
    group_columns = "orders.id" if context.should_inject_fault else "orders.id, total"
    shop = start_with_orders(
        context,
        "CREATE TABLE lines (order_id int); INSERT INTO lines VALUES (1), (1)",
        "CREATE VIEW valid_lines AS SELECT order_id FROM lines JOIN orders ON id = order_id",
        f"""CREATE VIEW order_sizes AS SELECT orders.*, count(*) FROM orders JOIN valid_lines ON order_id = id
        GROUP BY {group_columns}""",
    )
    xid = commit_mistake(context, shop, "DROP TABLE orders, lines CASCADE")
    for table in ("orders", "lines"):
        result = restore_table(shop, xid, table=table)
        require_equal(f"exit code of {result}", result.exit_code, 0)
    rows = try_query(shop.writes_uri, "TABLE order_sizes")
    if isinstance(rows, list):
        assert_equal(f"rows of the view, after warnings={result.value['warnings']}", rows, [(1, 10, 2)])


@define_case(timeout_seconds=120)
def check_restore_keeps_later_default_of_other_table(context):
    """Another table shared the dropped sequence, and has a new default. Trigger: it inherits that column."""
    columns = "() INHERITS (documents)" if context.should_inject_fault else "(id int)"
    shop = start_with_orders(
        context,
        f"CREATE TABLE documents (id int); CREATE TABLE invoices {columns}",
        "ALTER TABLE invoices ALTER id SET DEFAULT nextval('orders_id_seq')",
    )
    xid = commit_mistake(context, shop, DROP_ORDERS)
    shop.run_writes(
        "CREATE SEQUENCE invoice_ids START 5001; ALTER TABLE invoices ALTER id SET DEFAULT nextval('invoice_ids')"
    )
    shop.run_writes("INSERT INTO invoices SELECT FROM generate_series(1, 100)")
    result = restore_table(shop, xid)
    require_equal(f"exit code of {result}", result.exit_code, 0)
    next_ids = shop.run_writes("INSERT INTO invoices DEFAULT VALUES RETURNING id")
    assert_equal(f"invoice after IDs 5001 to 5100, with warnings={result.value['warnings']}", next_ids, [(5101,)])


@define_case(timeout_seconds=120)
def check_truncated_table_with_deferrable_foreign_key_is_copied(context):
    """The owner is an ordinary role under forced row security. Trigger: the key is deferrable. Control: it is not."""
    timing = "DEFERRABLE INITIALLY DEFERRED" * context.should_inject_fault
    shop = start_with_orders(
        context,
        "CREATE TABLE prices (total int PRIMARY KEY); INSERT INTO prices VALUES (10)",
        f"ALTER TABLE orders ADD FOREIGN KEY (total) REFERENCES prices {timing}",
        FORCE_ROW_SECURITY,
    )
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "TRUNCATE orders")], "--apply")
    assert_table_is_back(shop, result, 5000)


@define_case(timeout_seconds=120)
def check_refused_reversal_of_truncation_does_not_affect_the_next(context):
    """A new order has a truncated one's ID, and is then renumbered. Trigger: a reversal was refused before that."""
    shop = start_with_orders(context, FORCE_ROW_SECURITY)
    xid = commit_mistake(context, shop, "TRUNCATE orders RESTART IDENTITY")
    shop.insert_orders(1)
    if context.should_inject_fault:
        require_equal(
            "exit code with the conflict", run_reversal(shop, [xid], "--apply")[0].exit_code, REFUSED_EXIT_CODE
        )
    shop.run_writes("UPDATE orders SET id = -1")
    assert_table_is_back(shop, run_reversal(shop, [xid], "--apply")[0], 5001)


@define_case(timeout_seconds=120)
def check_tables_whose_policies_read_each_other_are_restored(context):
    """A migration drops two tables and records itself. Trigger: each has a policy that reads the other."""
    member_condition = "order_id IN (SELECT id FROM orders)" if context.should_inject_fault else "true"
    shop = start_with_orders(
        context,
        "CREATE TABLE members (order_id int); CREATE TABLE schema_migrations (version int)",
        "CREATE POLICY membership ON orders USING (id IN (SELECT order_id FROM members))",
        f"CREATE POLICY invitation ON members FOR INSERT WITH CHECK ({member_condition})",
    )
    xid = commit_mistake(context, shop, "DROP TABLE orders, members CASCADE; INSERT INTO schema_migrations VALUES (1)")
    results = {table: restore_table(shop, xid, table=table) for table in ("orders", "members")}
    assert_true(
        any(result.exit_code == 0 for result in results.values()),
        f"neither table can be restored first: orders: {results['orders']}; members: {results['members']}",
    )


@define_case(timeout_seconds=120)
def check_restored_index_uses_time_zone_of_database(context):
    """An index's IMMUTABLE function casts to date. Trigger: the time zone is America/New_York. Control: UTC."""
    shop = start_shop(
        context,
        "CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
        "CREATE TABLE orders (created_at timestamptz); CREATE INDEX ON orders (get_day(created_at))",
        "INSERT INTO orders VALUES ('2026-01-31 22:00'); ALTER DATABASE sales SET enable_seqscan = off",
        time_zone="America/New_York" if context.should_inject_fault else "UTC",
    )
    assert_restored_rows(context, shop, f"{COUNT_ORDERS} WHERE get_day(created_at) = '2026-01-31'")


@define_case(timeout_seconds=120)
def check_rows_older_than_constraint_of_their_domain_are_restored(context):
    """A row violates a NOT VALID check. Trigger: the check is its domain's. Control: it is its table's."""
    subject, value = ("DOMAIN email", "VALUE") if context.should_inject_fault else ("TABLE orders", "contact")
    shop = start_shop(
        context,
        "CREATE DOMAIN email text; CREATE TABLE orders (contact email); INSERT INTO orders VALUES ('unknown')",
        f"ALTER {subject} ADD CHECK ({value} LIKE '%@%') NOT VALID",
    )
    assert_table_is_back(shop, restore_table(shop, commit_mistake(context, shop, DROP_ORDERS)), 1)


@define_case(timeout_seconds=120)
def check_copy_is_in_no_publication(context):
    """Trigger: the publication has all tables. Control: it names the table."""
    members = "ALL TABLES" if context.should_inject_fault else "TABLE orders"
    shop = start_with_orders(context, f"CREATE PUBLICATION changes FOR {members}")
    result = restore_table(shop, commit_mistake(context, shop, "TRUNCATE orders"), "--as=old_orders")
    require_equal(f"exit code of {result}", result.exit_code, 0)
    if "changes" not in str(result.value["warnings"]):
        query = "SELECT pubname FROM pg_publication_tables WHERE tablename = 'old_orders'"
        assert_equal("publications of the copy, of which no warning tells", shop.run_writes(query), [])
