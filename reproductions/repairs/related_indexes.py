"""Repairs that an index of the table, or of its parent, prevents."""

from reproductions.harness import assert_equal, assert_true, define_case, require_equal, try_query
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import restore_table
from reproductions.support.reversals import commit_mistake, run_reversal

CREATE_PARTITIONS = """CREATE TABLE orders (id int, day int NOT NULL, total int) PARTITION BY RANGE (day);
    CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (10);
    INSERT INTO orders SELECT id, id % 10, id FROM generate_series(1, 100) id"""


def assert_partition_restore(context, shop, later_statement="SELECT"):
    xid = commit_mistake(context, shop, "DROP TABLE orders_1")
    shop.run_writes(later_statement)
    result = restore_table(shop, xid, table="orders_1")
    assert_true(result.exit_code == 0, f"table restore: {result}")
    assert_equal("row_count", shop.run_writes("SELECT count(*) FROM orders"), [(100,)])


@define_case(timeout_seconds=120)
def check_partition_with_two_indexes_on_same_columns_is_restored(context):
    """Trigger: the partition's own index has the columns of the parent's, in another direction. Control: other columns."""
    columns = "day, total" if context.should_inject_fault else "total, day"
    indexes = f"CREATE INDEX ON orders (day, total DESC); CREATE INDEX latest_totals ON orders_1 ({columns})"
    shop = start_shop(context, CREATE_PARTITIONS, indexes)
    assert_partition_restore(context, shop)
    query = "SELECT relispartition FROM pg_class WHERE relname = 'latest_totals'"
    assert_equal("whether the partition's own index is attached", shop.run_writes(query), [(False,)])


@define_case(timeout_seconds=120)
def check_partition_with_unique_index_before_primary_key_is_restored(context):
    """Trigger: the parent got a unique index, and then a primary key on the same columns. Control: the opposite order."""
    statements = ["CREATE UNIQUE INDEX ON orders (id, day)", "ALTER TABLE orders ADD PRIMARY KEY (id, day)"]
    ordered_statements = statements if context.should_inject_fault else reversed(statements)
    assert_partition_restore(context, start_shop(context, CREATE_PARTITIONS, *ordered_statements))


@define_case(timeout_seconds=120)
def check_partition_is_restored_after_drop_of_parent_index(context):
    """Trigger: an index of the parent is dropped after the partition. Control: it stays."""
    shop = start_shop(context, CREATE_PARTITIONS, "CREATE INDEX totals ON orders (total)")
    assert_partition_restore(context, shop, "DROP INDEX totals" if context.should_inject_fault else "SELECT")


@define_case(timeout_seconds=120)
def check_truncation_of_table_with_invalid_index_is_reverted(context):
    """Trigger: a canceled CREATE INDEX CONCURRENTLY has left an invalid index. Control: that index is dropped."""
    shop = start_shop(context, "CREATE TABLE orders AS SELECT id, 10 AS total FROM generate_series(1, 100) id")
    with context.open_connection(shop.writes_uri) as connection, connection.transaction():
        connection.execute("LOCK orders IN ROW EXCLUSIVE MODE")
        try_query(shop.writes_uri, "SET statement_timeout = 500", "CREATE INDEX CONCURRENTLY totals ON orders (total)")
    require_equal("invalid indexes", shop.run_writes("SELECT count(*) FROM pg_index WHERE NOT indisvalid"), [(1,)])
    shop.run_writes("SELECT" if context.should_inject_fault else "DROP INDEX totals")
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "TRUNCATE orders")], "--apply")
    assert_true(result.exit_code == 0, f"revert: {result}")
    rows = shop.run_writes("SET enable_seqscan = off", "SELECT count(*) FROM orders WHERE total = 10")
    assert_equal("row_count", rows, [(100,)])
