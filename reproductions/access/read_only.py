"""Read-only endpoints, and branches that `writes` has left, change nothing."""

import contextlib
import os
import socket
import struct
import time

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    run_query,
    run_statement,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import CREATE_APPLICATION_ROLE, replace_login
from reproductions.support.databases import SERIAL_TABLE, format_insert
from reproductions.support.extensions import compile_library
from reproductions.support.sessions import Database
from reproductions.support.stock import STOCK_PORT, start_stock_server
from reproductions.support.wire import encode_message, list_errors, open_wire_client

CREATE_ORDERS = (
    "CREATE TABLE orders (id serial PRIMARY KEY)",
    "INSERT INTO orders SELECT FROM generate_series(1, 100)",
    "GRANT ALL ON orders, orders_id_seq TO app",
)
SOURCE = """
#include "postgres.h"
#include "access/relation.h"
#include "access/tableam.h"
#include "access/xloginsert.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
#include "storage/smgr.h"
#include "utils/rel.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(empty_page);
Datum empty_page(PG_FUNCTION_ARGS) {
    Relation table = relation_open(PG_GETARG_OID(0), AccessShareLock);
    Buffer buffer = ReadBufferExtended(table, MAIN_FORKNUM, 0, PG_GETARG_BOOL(1) ? RBM_ZERO_AND_LOCK : RBM_NORMAL, NULL);
    if (!PG_GETARG_BOOL(1)) LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    START_CRIT_SECTION();
    PageInit(BufferGetPage(buffer), BLCKSZ, 0);
    MarkBufferDirty(buffer);
    log_newpage_buffer(buffer, true);
    END_CRIT_SECTION();
    UnlockReleaseBuffer(buffer);
    relation_close(table, AccessShareLock);
    PG_RETURN_VOID();
}
PG_FUNCTION_INFO_V1(access_page);
Datum access_page(PG_FUNCTION_ARGS) {
    Relation table = relation_open(PG_GETARG_OID(0), AccessShareLock);
    BlockNumber block_count = RelationGetNumberOfBlocks(table);
    BufferManagerRelation handle = BMR_REL(table);
    Buffer buffer = InvalidBuffer;
    uint32 added_count;
    switch (PG_GETARG_INT32(1)) {
        case 0: buffer = ReadBuffer(table, 0); break;
        case 1: buffer = ReadBufferWithoutRelcache(table->rd_locator, MAIN_FORKNUM, 0, RBM_NORMAL, NULL, true); break;
        case 2: buffer = ExtendBufferedRel(handle, MAIN_FORKNUM, NULL, 0); break;
        case 3: ExtendBufferedRelBy(handle, MAIN_FORKNUM, NULL, 0, 1, &buffer, &added_count); break;
        case 4: buffer = ExtendBufferedRelTo(handle, MAIN_FORKNUM, NULL, 0, block_count + 1, RBM_NORMAL); break;
        case 5: buffer = ReadBuffer(table, P_NEW); break;
        case 6: buffer = ReadBufferExtended(table, MAIN_FORKNUM, P_NEW, RBM_NORMAL, NULL); break;
        case 7: buffer = ReleaseAndReadBuffer(InvalidBuffer, table, P_NEW); break;
        case 8: smgrzeroextend(RelationGetSmgr(table), MAIN_FORKNUM, block_count, 1, false); break;
    }
    if (BufferIsValid(buffer)) ReleaseBuffer(buffer);
    relation_close(table, AccessShareLock);
    PG_RETURN_BOOL(true);
}
PG_FUNCTION_INFO_V1(insert_row);
Datum insert_row(PG_FUNCTION_ARGS) {
    Relation table = relation_open(PG_GETARG_OID(0), RowExclusiveLock);
    TupleTableSlot *slot = ExecStoreAllNullTuple(table_slot_create(table, NULL));
    table_tuple_insert(table, slot, GetCurrentCommandId(true), 0, NULL);
    ExecDropSingleTupleTableSlot(slot);
    relation_close(table, NoLock);
    PG_RETURN_BOOL(true);
}
PG_FUNCTION_INFO_V1(truncate_table);
Datum truncate_table(PG_FUNCTION_ARGS) {
    Relation table = relation_open(PG_GETARG_OID(0), PG_GETARG_BOOL(1) ? AccessExclusiveLock : RowExclusiveLock);
    table_relation_nontransactional_truncate(table);
    relation_close(table, NoLock);
    PG_RETURN_BOOL(true);
}
"""
CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')"
TWO_PHASE_OPTIONS = {"proto_version": "3", "publication_names": "orders", "two_phase": "on"}


def format_setval_block(should_commit):
    """The expression is initialized in the first iteration, and calls setval in the second."""
    return f"""
        DO $$ DECLARE value bigint; BEGIN
            {"COMMIT;" if should_commit else ""}
            FOR iteration IN 1..2 LOOP
                BEGIN
                    value := CASE WHEN iteration = 2 THEN setval('orders_id_seq', 1) END;
                EXCEPTION WHEN division_by_zero THEN NULL;
                END;
            END LOOP;
            ROLLBACK;
        END $$"""


@define_case(timeout_seconds=90)
def check_read_only_endpoint_refuses_setval_after_commit_in_procedure(context):
    """Trigger: through `reads`, a DO block commits, and then calls setval in a loop with an exception handler.

    Control: the block has no COMMIT.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, *CREATE_ORDERS)
    reads_uri = replace_login(cluster.get_uri("shop", "reads"), "app")
    result = try_query(reads_uri, format_setval_block(context.should_inject_fault))
    run_query(uri, "CHECKPOINT")
    cluster.require_command("branch", "create", "shop/copy")
    saved_value = run_query(cluster.get_uri("shop/copy"), "SELECT last_value FROM orders_id_seq")[0][0]
    insertion = try_query(cluster.get_uri("shop", "writes"), "INSERT INTO orders DEFAULT VALUES RETURNING id")
    description = f"DO through reads: {result}; last_value on a new branch: {saved_value}; production's next INSERT"
    assert_equal(description, insertion, [(101,)])
    assert_equal("SQLSTATE of the DO block", getattr(result, "sqlstate", result), "25006")
    return f"DO through reads: {result}"


@define_case(timeout_seconds=90)
def check_left_branch_refuses_setval_after_commit_in_procedure(context):
    """Trigger: on a branch that `writes` has left, a DO block commits, and calls setval under an exception handler.

    Control: the block has no COMMIT.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, *CREATE_ORDERS)
    cluster.require_command("restore", "shop", "--at", "now", "--route", "writes")
    result = try_query(replace_login(uri, "app"), format_setval_block(context.should_inject_fault))
    rows = run_query(uri, "SELECT last_value FROM orders_id_seq")
    assert_equal(f"DO on the previous branch: {result}; last_value there", rows, [(100,)])
    return f"DO on the previous branch: {result}"


@define_case(timeout_seconds=90)
def check_read_only_endpoint_refuses_explain_analyze_create_table(context):
    """Trigger: EXPLAIN ANALYZE CREATE TABLE AS in an open transaction through `reads`. A hot standby refuses it.

    Control: the statement lacks EXPLAIN ANALYZE.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "GRANT CREATE ON SCHEMA public TO app")
    reader = context.open_connection(replace_login(cluster.get_uri("shop", "reads"), "app"))
    lsn_query = "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8"
    start_lsn = run_query(uri, lsn_query)[0][0]
    run_statement(reader, "BEGIN")
    prefix = "EXPLAIN ANALYZE" if context.should_inject_fault else ""
    result = try_statement(reader, f"{prefix} CREATE TABLE report AS SELECT generate_series(1, 300000)")
    wal_bytes = run_query(uri, lsn_query)[0][0] - start_lsn
    xid = try_statement(reader, "SELECT pg_current_xact_id_if_assigned()")
    creation = try_query(uri, "SET lock_timeout = '3s'", "CREATE TABLE report ()")
    assert_true(
        isinstance(result, QueryFailure) and creation == "CREATE TABLE",
        f"the statement ran through reads: xid={xid} wal_bytes={wal_bytes}; the writer's CREATE TABLE: {creation}",
    )
    return f"the statement was refused: {result}"


@define_case(timeout_seconds=90)
def check_read_only_endpoint_does_not_advance_slot_with_pipelined_feedback(context):
    """Trigger: through `reads`, START_REPLICATION and a status update arrive in one TCP segment.

    Control: the status update follows a second later.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    run_query(uri, CREATE_APPLICATION_ROLE, "ALTER ROLE app REPLICATION", "CREATE TABLE orders (id int)")
    run_query(
        uri, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "INSERT INTO orders VALUES (1)"
    )
    lsn = run_query(uri, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8")[0][0]
    reads_uri = replace_login(cluster.get_uri("shop", "reads"), "app", replication="database", sslmode="disable")
    connection = context.open_connection(reads_uri)
    start_request = encode_message(b"Q", b"START_REPLICATION SLOT feed LOGICAL 0/0\0")
    status_update = encode_message(b"d", b"r" + struct.pack("!QQQQ?", lsn, lsn, lsn, 0, False))
    responses = b""
    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as stream, contextlib.suppress(OSError):
        stream.settimeout(2)
        for request in (
            [start_request + status_update] if context.should_inject_fault else [start_request, status_update]
        ):
            stream.sendall(request)
            time.sleep(1)
        while chunk := stream.recv(65536):
            responses += chunk
    connection.close()
    wait_until(lambda: run_query(uri, "SELECT active FROM pg_replication_slots") == [(False,)], 10)
    rows = run_query(uri, "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table%'")
    description = f"reads answered 25006: {b'C25006' in responses}; changes that production's consumer receives"
    assert_equal(description, rows, [("table public.orders: INSERT: id[integer]:1",)])
    return "the slot still has its change"


@define_case(timeout_seconds=90)
def check_refused_slot_alteration_through_read_only_endpoint_has_no_effect(context):
    """Trigger: ALTER_REPLICATION_SLOT through `reads`. Control: the command is IDENTIFY_SYSTEM."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    run_query(uri, CREATE_APPLICATION_ROLE, "ALTER ROLE app REPLICATION")
    run_query(uri, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    reads_uri = replace_login(cluster.get_uri("shop", "reads"), "app", replication="database")
    command = "ALTER_REPLICATION_SLOT feed (TWO_PHASE true)" if context.should_inject_fault else "IDENTIFY_SYSTEM"
    result = try_query(reads_uri, command)
    cluster.require_command("swap", "shop")
    rows = run_query(uri, "SELECT two_phase FROM pg_replication_slots")
    assert_equal(f"reads answered {result}; two_phase of production's slot after a swap", rows, [(False,)])
    return "the slot is unchanged"


@define_case(timeout_seconds=90)
def check_extension_cannot_initialize_page_through_read_only_endpoint(context):
    """Trigger: the extension gets its locked buffer from RBM_ZERO_AND_LOCK. Control: it calls LockBuffer."""
    library = compile_library(context, SOURCE)
    database = Database(
        context,
        "CREATE TABLE orders AS SELECT 1 AS id",
        f"CREATE FUNCTION empty_page(regclass, bool) RETURNS void LANGUAGE c AS '{library}'",
    )
    result = try_query(database.reads_uri, f"SELECT empty_page('orders', {context.should_inject_fault})")
    assert_equal(f"rows after {result}", run_query(database.writes_uri, "TABLE orders"), [(1,)])


@define_case(timeout_seconds=90)
def check_extension_cannot_add_page_through_read_only_endpoint(context):
    """Trigger: through `reads`, an extension reads a page in two ways, and adds one in seven. Control: through `writes`."""
    library = compile_library(context, SOURCE)
    database = Database(
        context,
        "CREATE TABLE orders AS SELECT 1 AS id",
        f"CREATE FUNCTION access_page(regclass, int) RETURNS bool LANGUAGE c AS '{library}'",
    )
    uri = database.reads_uri if context.should_inject_fault else database.writes_uri
    results = [try_query(uri, f"SELECT access_page('orders', {method})") for method in range(9)]
    page_count = run_query(database.writes_uri, "SELECT pg_relation_size('orders') / 8192")[0][0]
    actual = [getattr(result, "sqlstate", result) for result in results], page_count
    expected = ([[(True,)]] * 2 + ["25006"] * 7, 1) if context.should_inject_fault else ([[(True,)]] * 9, 8)
    assert_equal("results and page_count", actual, expected)


def start_database_with_function(context, signature):
    library = compile_library(context, SOURCE)
    create_function = f"CREATE FUNCTION {signature} RETURNS bool LANGUAGE c AS '{library}'"
    return Database(context, "CREATE TABLE orders AS SELECT 1 AS id", create_function)


@define_case(timeout_seconds=90)
def check_access_method_commits_no_row_through_read_only_endpoint(context):
    """Trigger: through `reads`, an extension inserts a row with the table's access method. Control: through `writes`."""
    database = start_database_with_function(context, "insert_row(regclass)")
    uri = database.reads_uri if context.should_inject_fault else database.writes_uri
    result = try_query(uri, "SELECT insert_row('orders')")
    actual = getattr(result, "sqlstate", result), run_query(database.writes_uri, "SELECT count(*) FROM orders")
    assert_equal("result and rows", actual, ("25006", [(1,)]) if context.should_inject_fault else ([(True,)], [(2,)]))


@define_case(timeout_seconds=90)
def check_access_method_truncates_no_table_through_read_only_endpoint(context):
    """Trigger: through `reads`, an extension truncates a table with its access method, under a lock that is too weak for that.

    Control: it asks for ACCESS EXCLUSIVE.
    """
    database = start_database_with_function(context, "truncate_table(regclass, bool)")
    result = try_query(database.reads_uri, f"SELECT truncate_table('orders', {not context.should_inject_fault})")
    assert_equal(f"rows after {result}", try_query(database.writes_uri, "TABLE orders"), [(1,)])


@define_case(timeout_seconds=90)
def check_read_only_endpoint_does_not_reset_statement_statistics(context):
    """Trigger: pg_stat_statements_reset through reads. Control: pg_stat_reset, which the endpoint refuses."""
    database = Database(
        context,
        "CREATE EXTENSION pg_stat_statements",
        "CREATE TABLE orders (id int)",
        "INSERT INTO orders VALUES (1)",
        database_flags=("--set", "shared_preload_libraries=pg_stat_statements"),
    )
    function_name = "pg_stat_statements_reset" if context.should_inject_fault else "pg_stat_reset"
    open_wire_client(context, database.reads_uri).run_query(f"SELECT {function_name}()")
    query = "SELECT calls FROM pg_stat_statements WHERE query LIKE 'INSERT INTO orders%'"
    assert_equal("the writer's statistics of its INSERT", run_query(database.writes_uri, query), [(1,)])


@define_case(timeout_seconds=60)
def check_read_only_endpoint_refuses_sequence_changes_after_internal_commit(context):
    """Trigger: on the endpoint reads, a DO block commits, and calls setval in the second pass of an EXCEPTION block.

    Control: the same block without the COMMIT.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, f"CREATE TABLE {SERIAL_TABLE}", format_insert(100))
    result = try_query(
        cluster.get_uri("shop", endpoint="reads"),
        f"""DO $$ DECLARE value bigint; BEGIN
            {"COMMIT;" if context.should_inject_fault else ""}
            FOR pass IN 1..2 LOOP
                BEGIN
                    value := CASE WHEN pass = 2 THEN setval('orders_id_seq', 7) END;
                EXCEPTION WHEN division_by_zero THEN NULL;
                END;
            END LOOP;
        END $$""",
    )
    last_values = [run_query(uri, "SELECT last_value FROM orders_id_seq")[0][0]]
    cluster.require_command("swap", "shop/main")
    last_values.append(run_query(uri, "SELECT last_value FROM orders_id_seq")[0][0])
    assert_true(
        min(last_values) >= 100,
        f"the read-only endpoint changed last_value=100 to {last_values} (before and after a swap): {result}",
    )
    assert_true(isinstance(result, QueryFailure) and result.sqlstate == "25006", f"expected 25006, got {result}")
    return f"result={result}"


@define_case(timeout_seconds=90)
def check_read_only_endpoint_refuses_nextval_in_each_new_transaction_of_a_procedure(context):
    """Trigger: through `reads`, a DO block starts a transaction in each possible way, and then calls nextval under an
    exception handler. Control: it starts none.
    """
    database = Database(context, "CREATE SEQUENCE ticket")
    boundaries = ["ROLLBACK;", "COMMIT AND CHAIN;", "ROLLBACK AND CHAIN;", "COMMIT; SET TRANSACTION READ WRITE;"]
    for boundary in boundaries if context.should_inject_fault else [""]:
        block = f"""DO $$ DECLARE value bigint; BEGIN {boundary}
            FOR iteration IN 1..2 LOOP
                BEGIN
                    value := CASE WHEN iteration = 2 THEN nextval('ticket') END;
                EXCEPTION WHEN division_by_zero THEN NULL;
                END;
            END LOOP; ROLLBACK; END $$"""
        result = try_query(database.reads_uri, block)
        is_called = run_query(database.writes_uri, "SELECT is_called FROM ticket")[0][0]
        assert_equal(f"after {boundary=}", (getattr(result, "sqlstate", result), is_called), ("25006", False))


@define_case(timeout_seconds=90)
def check_read_only_endpoint_does_not_enable_two_phase_decoding(context):
    """Trigger: through `reads`, decoding with the option two_phase, on a server that logs no LOG messages.

    Control: the commands name a slot that does not exist.
    """
    flags = ("--set=wal_level=logical", "--set=log_min_messages=fatal")
    database = Database(context, "CREATE PUBLICATION orders", CREATE_SLOT, database_flags=flags)
    slot = "feed" if context.should_inject_fault else "absent"
    options = ", ".join(f"{name} '{value}'" for name, value in TWO_PHASE_OPTIONS.items())
    arguments = ", ".join(f"'{name}', '{value}'" for name, value in TWO_PHASE_OPTIONS.items())
    for command in (
        f"START_REPLICATION SLOT {slot} LOGICAL 0/0 ({options})",
        f"ALTER_REPLICATION_SLOT {slot} (TWO_PHASE true)",
        f"SELECT pg_logical_slot_peek_binary_changes('{slot}', NULL, NULL, {arguments})",
    ):
        errors = list_errors(open_wire_client(context, database.reads_uri, replication="database").run_query(command))
        rows = run_query(database.writes_uri, "SELECT two_phase FROM pg_replication_slots")
        assert_equal(f"two_phase after {command=} with {errors=}", rows, [(False,)])
        if context.should_inject_fault:
            assert_equal(f"errors of {command=}", errors, ["E:25006"])


@define_case(timeout_seconds=90)
def check_read_only_endpoint_creates_no_temporary_schema(context):
    """Trigger: through `reads`, current_schema() with pg_temp as the search path. Control: CREATE TEMP TABLE."""
    connection = context.open_connection(Database(context).reads_uri)
    connection.execute("BEGIN; SET search_path = pg_temp")
    statement = "SELECT current_schema()" if context.should_inject_fault else "CREATE TEMP TABLE report ()"
    result = try_statement(connection, statement)
    assert_equal("SQLSTATE", getattr(result, "sqlstate", result), "25006")


@define_case(timeout_seconds=120)
def check_left_branch_commits_no_write_without_xid(context):
    """Trigger: transactions that have no XID outlast a move of `writes`. Only those that have written must fail.

    Control: the endpoint does not move, and all commit.
    """
    remote_uri = start_stock_server(context)
    run_query(remote_uri, "CREATE TABLE charges (id int)")
    database = Database(
        context,
        "CREATE UNLOGGED SEQUENCE unlogged_ticket",
        "CREATE SEQUENCE ticket",
        "SELECT nextval('ticket')",
        "CREATE EXTENSION postgres_fdw",
        f"CREATE SERVER billing FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{STOCK_PORT}')",
        "CREATE USER MAPPING FOR postgres SERVER billing OPTIONS (user 'postgres')",
        "CREATE FOREIGN TABLE charges (id int) SERVER billing",
    )
    database.cluster.require_command("branch", "create", "shop/restored")
    writes = [
        "BEGIN; INSERT INTO charges VALUES (1)",
        "BEGIN; SELECT pg_notify('jobs', '')",
        "BEGIN; SELECT nextval('unlogged_ticket')",
        "BEGIN; SELECT nextval('ticket'); DISCARD SEQUENCES; SET TRANSACTION READ ONLY",
    ]
    reads = ["BEGIN; TABLE charges; TABLE ticket", "BEGIN READ ONLY; TABLE pg_sequences"]
    clients = {query: open_wire_client(context, database.writes_uri) for query in writes + reads}
    for query, client in clients.items():
        client.require_query(query)
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    for query, client in clients.items():
        expected_errors = ["E:40001"] if context.should_inject_fault and query in writes else []
        assert_equal(f"errors of COMMIT after {query=}", list_errors(client.run_query("COMMIT")), expected_errors)
    assert_equal("remote rows", run_query(remote_uri, "TABLE charges"), [] if context.should_inject_fault else [(1,)])
