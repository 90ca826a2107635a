"""An extension that changes a page through a read-only endpoint. The case needs `cc`."""

import os
import subprocess
from pathlib import Path

from .clients_support import Database
from .harness import assert_equal, define_case, run_query, try_query
from .operators_support import create_shared_directory

SOURCE = """
#include "postgres.h"
#include "access/relation.h"
#include "access/xloginsert.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/bufmgr.h"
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
