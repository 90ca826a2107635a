/* Writes the WAL of one-row heap pages without building them, so that a terabyte of pages takes 8.6 GB of WAL. */
#include "postgres.h"

#include "access/heapam_xlog.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "fmgr.h"
#include "utils/rel.h"

PG_MODULE_MAGIC;

/* log_page_inserts(table, first_block, block_count): each row's only column, an int, is its block number.
 * Only a server that starts later sees the pages. */
PG_FUNCTION_INFO_V1(log_page_inserts);
Datum log_page_inserts(PG_FUNCTION_ARGS) {
    static PGAlignedBlock page;
    Relation relation = table_open(PG_GETARG_OID(0), RowExclusiveLock);
    xl_heap_insert insert = {.offnum = FirstOffsetNumber};
    xl_heap_header header = {.t_infomask2 = 1, .t_infomask = HEAP_XMAX_INVALID, .t_hoff = MAXALIGN(SizeofHeapTupleHeader)};
    char padding = 0;
    GetTopTransactionId();
    for (int32 block = PG_GETARG_INT32(1); block < PG_GETARG_INT32(1) + PG_GETARG_INT32(2); block++) {
        XLogBeginInsert();
        XLogRegisterData(&insert, SizeOfHeapInsert);
        XLogRegisterBlock(0, &relation->rd_locator, MAIN_FORKNUM, block, page.data, REGBUF_WILL_INIT | REGBUF_STANDARD);
        XLogRegisterBufData(0, &header, SizeOfHeapHeader);
        XLogRegisterBufData(0, &padding, 1);
        XLogRegisterBufData(0, &block, sizeof block);
        XLogInsert(RM_HEAP_ID, XLOG_HEAP_INSERT | XLOG_HEAP_INIT_PAGE);
    }
    table_close(relation, NoLock);
    PG_RETURN_VOID();
}
