"""What a moved connection keeps, and what its new backend must not do. Each control run omits the swap."""

import struct

from .clients import is_terminated, swap_unless_refused
from .clients_support import Database, encode_message, encode_query, open_wire_client
from .harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    try_statement,
    wait_until,
)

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


@define_case(timeout_seconds=90)
def check_moved_locks_belong_to_their_savepoints(context):
    """Trigger: a swap moves a transaction that has read a table at each of three levels, and one in a released savepoint."""
    database = Database(context, *(f"CREATE TABLE level_{name} ()" for name in ("0", "1", "1_released", "2")))
    connection = context.open_connection(database.writes_uri)
    connection.execute(
        "BEGIN; TABLE level_0; SAVEPOINT first; TABLE level_1; SAVEPOINT released; TABLE level_1_released; "
        "RELEASE released; SAVEPOINT second; TABLE level_0; TABLE level_2"
    )
    database.require_swap("--timeout", "30s")
    query = "SELECT relation::regclass::text FROM pg_locks WHERE relation::regclass::text LIKE 'level%' ORDER BY 1"
    expected_rows = [("level_0",), ("level_1",), ("level_1_released",), ("level_2",)]
    for statement, lock_count in (("SELECT 1", 4), ("ROLLBACK TO second", 3), ("ROLLBACK TO first", 1)):
        connection.execute(statement)
        assert_equal(f"locks after {statement}", run_query(database.writes_uri, query), expected_rows[:lock_count])


@define_case(timeout_seconds=90)
def check_session_keeps_renamed_role_and_gets_no_replaced_one(context):
    """Trigger: a swap after one session's role was renamed, and another's was dropped and created again as a superuser."""
    database = Database(context, "CREATE ROLE renamed", "CREATE ROLE replaced")
    first, second = (context.open_connection(database.writes_uri) for _ in range(2))
    first.execute("SET SESSION AUTHORIZATION renamed")
    second.execute("SET ROLE replaced")
    changes = ("ALTER ROLE renamed RENAME TO reporter", "DROP ROLE replaced", "CREATE ROLE replaced SUPERUSER")
    run_query(database.writes_uri, *changes)
    database.require_swap()
    assert_equal("session_user", try_statement(first, "SELECT session_user"), [("reporter",)])
    result = try_statement(second, "SELECT count(*) FROM pg_authid")
    assert_true(isinstance(result, QueryFailure), f"the session has read pg_authid: {result}")


@define_case(timeout_seconds=90)
def check_prepared_statements_find_their_types_on_another_branch(context):
    """Trigger: `writes` moves to a branch on which the OIDs of a parameter's and a result's type belong to other types.

    Control: it does not move.
    """
    database = Database(context)
    database.cluster.require_command("branch", "create", "shop/restored")
    database.cluster.require_command("swap", "shop")
    price, state = "CREATE DOMAIN price AS numeric(10, 2)", "CREATE TYPE state AS ENUM ('open')"
    report = "CREATE VIEW report AS SELECT 'open'::{} AS value"
    run_query(database.writes_uri, state, price, report.format("state"))
    other_types = (state.replace("state", "other_state"), "CREATE DOMAIN quantity AS int")
    run_query(database.cluster.get_uri("shop/restored"), *other_types, price, report.format("other_state"))
    connection = context.open_connection(database.writes_uri)
    connection.execute("PREPARE get_price(price) AS SELECT $1::text; PREPARE get_report AS TABLE report")
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    assert_equal("the price", try_statement(connection, "EXECUTE get_price(19.49)"), [("19.49",)])
    result = try_statement(connection, "EXECUTE get_report")
    assert_equal(
        "the report", getattr(result, "sqlstate", result), "0A000" if context.should_inject_fault else [("open",)]
    )


@define_case(timeout_seconds=90)
def check_prepared_text_moves_after_a_change_of_the_client_encoding(context):
    """Trigger: a swap after a statement with a backslash before a quote was prepared, and the encoding became SJIS."""
    database = Database(context)
    client = open_wire_client(context, database.writes_uri)
    client.require_query(r"PREPARE get_quote AS SELECT E'\''", "SET client_encoding = SJIS")
    database.require_swap()
    assert_equal("responses", client.run_query("EXECUTE get_quote"), ["D:'", "C:SELECT 1", "Z:I"])
