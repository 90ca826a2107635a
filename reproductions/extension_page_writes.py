"""An extension that changes or adds a page through a read-only endpoint. The cases need `cc`."""

import os
import subprocess
from pathlib import Path

from .clients_support import Database
from .harness import assert_equal, define_case, run_query, try_query
from .operators_support import create_shared_directory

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


def compile_library(directory):
    include_directory, library = Path(os.environ["POSTGRES_BIN_DIR"]).parent / "include", directory / "example.so"
    (directory / "xlocale.h").write_text("#include <locale.h>\n")
    includes = [f"-I{path}" for path in (directory, include_directory / "server", include_directory)]
    command = ["cc", "-fPIC", "-shared", "-D_GNU_SOURCE", *includes, "-o", library, "-x", "c", "-"]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    return library


@define_case(timeout_seconds=90)
def check_extension_cannot_initialize_page_through_read_only_endpoint(context):
    """Trigger: the extension gets its locked buffer from RBM_ZERO_AND_LOCK. Control: it calls LockBuffer."""
    library = compile_library(create_shared_directory(context))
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
    library = compile_library(create_shared_directory(context))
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
    library = compile_library(create_shared_directory(context))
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
