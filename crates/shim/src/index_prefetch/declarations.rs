// What only `index_prefetch` uses from PostgreSQL. tests/headers.rs checks it as it checks postgres/declarations.rs.

declare_postgres_interface! {
    integers { ScanDirection = c_int; uint16 = u16; }

    constants {
        BTORDER_PROC: uint16 = 1;
        BT_READ: c_int = 1;
        ForwardScanDirection: ScanDirection = 1;
        InvalidBlockNumber: BlockNumber = 0xFFFF_FFFF;
        P_NONE: BlockNumber = 0;
        SK_ISNULL: c_int = 1;
        VISIBILITYMAP_ALL_VISIBLE: u8 = 1;
    }

    expressions {
        CURRENT_POSITION_OFFSET = 88 => "offsetof(BTScanOpaqueData, currPos)";
        FIRST_HEAP_BLOCK_OFFSET = 48 => "offsetof(BTScanPosData, items[0].heapTid.ip_blkid)";
        POSITION_ITEM_SIZE = 10 => "sizeof(BTScanPosItem)";
        PREFETCH_RESULT_SIZE = 8 => "sizeof(PrefetchBufferResult)";
        READ_STATE_SIZE = 48 => "sizeof(BTReadPageState)";
        RECENT_BUFFER_OFFSET = 0 => "offsetof(PrefetchBufferResult, recent_buffer)";
        RETURNED_HEAP_BLOCK_OFFSET = 104 => "offsetof(IndexScanDescData, xs_heaptid.ip_blkid)";
        SCAN_KEY_FLAGS_OFFSET = 0 => "offsetof(ScanKeyData, sk_flags)";
        SCAN_KEY_COLUMN_OFFSET = 4 => "offsetof(ScanKeyData, sk_attno)";
        SCAN_KEY_FUNCTION_INFO_OFFSET = 16 => "offsetof(ScanKeyData, sk_func)";
        SCAN_KEY_ARGUMENT_OFFSET = 64 => "offsetof(ScanKeyData, sk_argument)";
        FIRST_SEARCH_COLUMN_OFFSET = 24 => "offsetof(BTScanInsertData, scankeys)";
        TABLE_PAGE_COUNT_OFFSET = 96 => "offsetof(FormData_pg_class, relpages)";
        INDEX_FORM_OFFSET = 328 => "offsetof(RelationData, rd_index)";
    }

    structures {
        BTArrayKeyInfo { scan_key: c_int = 0, num_elems: c_int = 4, elem_values: *mut Datum = 8, cur_elem: c_int = 16 }
        BTReadPageState { continuescan: bool = 36 }
        BTScanInsertData { keysz: c_int = 16 }
        BTScanOpaqueData {
            numberOfKeys: c_int = 4, keyData: *mut ScanKeyData = 8, numArrayKeys: c_int = 16, needPrimScan: bool = 21,
            arrayKeys: *mut BTArrayKeyInfo = 24, orderProcs: *mut FmgrInfo = 32
        }
        BTScanPosData {
            currPage: BlockNumber = 4, prevPage: BlockNumber = 8, nextPage: BlockNumber = 12, dir: ScanDirection = 24,
            moreLeft: bool = 32, moreRight: bool = 33, firstItem: c_int = 36, lastItem: c_int = 40, itemIndex: c_int = 44
        }
        BTStackData { bts_blkno: BlockNumber = 0 }
        BlockIdData { bi_hi: uint16 = 0, bi_lo: uint16 = 2 }
        FormData_pg_index { indnatts: short = 8, indnkeyatts: short = 10 }
        IndexAmRoutine { amgettuple: amgettuple_function = 168, amendscan: amendscan_function = 184 }
        IndexScanDescData {
            heapRelation: *mut RelationData = 0, indexRelation: *mut RelationData = 8, xs_want_itup: bool = 48,
            ignore_killed_tuples: bool = 51, opaque: *mut c_void = 56, parallel_scan: *mut ParallelIndexScanDescData = 152
        }
        IndexTupleData {}
        ParallelIndexScanDescData {}
    }

    callbacks {
        fn amendscan_function(scan: *mut IndexScanDescData);
        fn amgettuple_function(scan: *mut IndexScanDescData, direction: ScanDirection) -> bool;
    }

    variables { BufferBlocks: *mut c_char; effective_io_concurrency: c_int; }

    arrays {}

    functions {
        fn BufferGetBlockNumber(buffer: c_int) -> BlockNumber;
        fn PrefetchBuffer(relation: *mut RelationData, fork: ForkNumber, block: BlockNumber) -> PrefetchBufferResult;
        fn ReleaseBuffer(buffer: c_int);
        fn _bt_checkkeys(
            scan: *mut IndexScanDescData, state: *mut BTReadPageState, has_array_keys: bool, tuple: *mut IndexTupleData,
            attribute_count: c_int
        ) -> bool;
        fn _bt_compare(index: *mut RelationData, key: *mut BTScanInsertData, page: *mut c_char, offset_number: uint16) -> c_int;
        fn _bt_freestack(stack: *mut BTStackData);
        fn _bt_getroot(index: *mut RelationData, table: *mut RelationData, access: c_int) -> c_int;
        fn _bt_mkscankey(index: *mut RelationData, tuple: *mut IndexTupleData) -> *mut BTScanInsertData;
        fn _bt_search(
            index: *mut RelationData, table: *mut RelationData, key: *mut BTScanInsertData, leaf_buffer: *mut c_int,
            access: c_int
        ) -> *mut BTStackData;
        fn btendscan(scan: *mut IndexScanDescData);
        fn btgettuple(scan: *mut IndexScanDescData, direction: ScanDirection) -> bool;
        fn fmgr_info_copy(destination: *mut FmgrInfo, source: *mut FmgrInfo, context: *mut MemoryContextData);
        fn get_func_leakproof(function: Oid) -> bool;
        fn index_getprocid(index: *mut RelationData, column: AttrNumber, support_number: uint16) -> Oid;
        fn pfree(allocation: *mut c_void);
    }

    variadic_functions {}
}
