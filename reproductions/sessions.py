"""What a moved connection keeps, and what its new backend must not do. Each control run omits the swap."""

import struct

from .clients import is_terminated, swap_unless_refused
from .clients_support import Database, encode_message, encode_query, open_wire_client
from .harness import assert_equal, assert_true, define_case, require_condition, run_query, try_statement, wait_until

COUNT_STORED_ROWS = "SELECT count(*) FROM heap_page_items(get_raw_page('orders', 0)) WHERE lp_len > 0"


@define_case(timeout_seconds=90)
def check_connection_that_always_chains_moves_with_its_settings(context):
    """Trigger: a swap of a connection that is never outside a transaction. The swap must not wait for it."""
    database = Database(context, "CREATE ROLE tenant")
    connection = context.open_connection(database.writes_uri)
    connection.execute("SET work_mem = '9MB'")
    connection.execute("BEGIN; SET ROLE tenant; RESET work_mem; COMMIT; BEGIN; SET LOCAL search_path = local")
    database.require_swap("--timeout", "30s")
    query = "SELECT current_user, current_setting('work_mem') = '9MB', current_setting('search_path') = 'local'"
    assert_equal("settings in the transaction", try_statement(connection, query), [("tenant", False, True)])
    connection.execute("ROLLBACK AND CHAIN")
    assert_equal("settings after its rollback", try_statement(connection, query), [("tenant", False, False)])


@define_case(timeout_seconds=90)
def check_chained_commit_keeps_setting_that_next_transaction_hides(context):
    """Trigger: a swap after one query has committed a setting, and replaced its value in the next transaction."""
    database = Database(context)
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN; SET search_path = committed; COMMIT; BEGIN; SET LOCAL search_path = local")
    swap_unless_refused(database)
    connection.execute("COMMIT")
    assert_equal("search_path", try_statement(connection, "SHOW search_path"), [("committed",)])


@define_case(timeout_seconds=90)
def check_backup_of_read_only_transaction_is_not_lost_silently(context):
    """Trigger: a swap after a READ ONLY transaction has called pg_backup_start."""
    database = Database(context)
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN READ ONLY; SELECT pg_backup_start('nightly', true)")
    swap_unless_refused(database)
    result = try_statement(connection, "SELECT count(*) FROM pg_backup_stop(false)")
    assert_true(result == [(1,)] or is_terminated(result), f"pg_backup_stop: {result}")


@define_case(timeout_seconds=120)
def check_physical_slot_keeps_its_rows_across_a_swap(context):
    """Trigger: a swap, after which a moved connection reads deleted rows that a replica's feedback has reserved.

    Once the slot is dropped, VACUUM must remove them.
    """
    database = Database(
        context,
        "CREATE EXTENSION pageinspect",
        "CREATE TABLE orders WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 1000) AS id",
        "SELECT pg_create_physical_replication_slot('replica', true)",
    )
    uri = database.writes_uri
    [(xid, lsn)] = run_query(uri, "SELECT pg_current_xact_id()::text::int, pg_current_wal_flush_lsn()::text")
    replica = open_wire_client(context, uri, replication="true")
    replica.exchange_messages(encode_query(f"START_REPLICATION SLOT replica {lsn}"), final_tags=b"W")
    replica.send_messages(encode_message(b"d", b"h" + struct.pack("!qIIII", 0, xid, 0, 0, 0)))
    has_xmin = wait_until(lambda: run_query(uri, "SELECT xmin IS NOT NULL FROM pg_replication_slots")[0][0], 30)
    require_condition(has_xmin, "the slot has no xmin")
    replica.close()

    connection = context.open_connection(uri)
    expected_count = run_query(uri, COUNT_STORED_ROWS)
    connection.execute("DELETE FROM orders")
    # The new backend computes its horizon when it meets the old versions of these catalog rows.
    connection.execute("ALTER TABLE orders ADD COLUMN note text")
    for _ in range(20):
        connection.execute("TABLE orders")
    database.require_swap()
    connection.execute("TABLE orders")
    assert_equal("stored rows with the slot", run_query(uri, COUNT_STORED_ROWS), expected_count)

    def vacuum_table():
        connection.execute("VACUUM (TRUNCATE false) orders")
        return run_query(uri, COUNT_STORED_ROWS) == [(0,)]

    connection.execute("SELECT pg_drop_replication_slot('replica')")
    assert_true(wait_until(vacuum_table, 30), "VACUUM keeps the rows without the slot")


@define_case(timeout_seconds=90)
def check_vacuum_removes_rows_after_a_swap_without_slots(context):
    """Trigger: a swap, whose replacement reserves all row versions until its promotion."""
    database = Database(context, "CREATE EXTENSION pageinspect", "CREATE TABLE orders AS SELECT 1 AS id")
    database.require_swap()

    def vacuum_table():
        statements = ("DELETE FROM orders", "VACUUM (TRUNCATE false) orders", COUNT_STORED_ROWS)
        return run_query(database.writes_uri, *statements) == [(0,)]

    assert_true(wait_until(vacuum_table, 30), "VACUUM keeps the deleted row")
