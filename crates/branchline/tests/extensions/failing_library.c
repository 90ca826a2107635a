/* Prevents the start of a server that has a prepared transaction. An empty server accepts it. */

#include "postgres.h"

#include <glob.h>

#include "fmgr.h"

PG_MODULE_MAGIC;

void _PG_init(void) {
    glob_t paths;
    if (glob("pg_twophase/*", 0, NULL, &paths) == 0)
        elog(FATAL, "failing_library found a prepared transaction");
}
