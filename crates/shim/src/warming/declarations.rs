// What only `warming` uses from PostgreSQL. tests/headers.rs checks it as it checks postgres/declarations.rs.

declare_postgres_interface! {
    integers {}

    constants {
        BTREE_AM_OID: Oid = 403;
        FSM_FORKNUM: ForkNumber = 1;
        F_RI_FKEY_CHECK_INS: Oid = 1644;
        INDEX_ATTR_BITMAP_KEY: c_uint = 0;
        INT4OID: Oid = 23;
        MAIN_FORKNUM: ForkNumber = 0;
        NAMEOID: Oid = 19;
        OIDVECTOROID: Oid = 30;
        RBM_ZERO_ON_ERROR: c_uint = 3;
        SECURITY_LOCAL_USERID_CHANGE: c_int = 1;
        SECURITY_NOFORCE_RLS: c_int = 4;
        TEXTOID: Oid = 25;
        TRIGGER_EVENT_ROW: u32 = 4;
        TYPECACHE_BTREE_OPFAMILY: c_int = 512;
        TYPECACHE_HASH_OPFAMILY: c_int = 1024;
        TYPEOID: c_int = 82;
        T_TriggerData: NodeTag = 442;
        XACT_READ_COMMITTED: c_int = 1;
    }

    expressions {
        ACCESS_METHOD_SIZE = 360 => "sizeof(TableAmRoutine)";
        CACHE_KEY_COLUMNS_OFFSET = 88 => "offsetof(CatCache, cc_keyno)";
        CACHE_LINK_OFFSET = 152 => "offsetof(CatCache, cc_next)";
        CACHE_LIST_KEYS_OFFSET = 24 => "offsetof(CatCList, keys)";
        CACHE_LIST_LINK_OFFSET = 8 => "offsetof(CatCList, cache_elem)";
        CACHE_ROW_KEYS_OFFSET = 8 => "offsetof(CatCTup, keys)";
        CACHE_ROW_LINK_OFFSET = 40 => "offsetof(CatCTup, cache_elem)";
        CACHE_ROW_TUPLE_OFFSET = 64 => "offsetof(CatCTup, tuple)";
        CLASS_ACCESS_METHOD_OFFSET = 84 => "offsetof(FormData_pg_class, relam)";
        LIST_HEAD_SIZE = 16 => "sizeof(dlist_head)";
        PLAN_LINK_OFFSET = 176 => "offsetof(CachedPlanSource, node)";
        PUBLICATION_DESCRIPTION_SIZE = 10 => "sizeof(PublicationDesc)";
        RELATION_ACCESS_METHOD_OFFSET = 320 => "offsetof(RelationData, rd_tableam)";
        RELATION_FILES_OFFSET = 16 => "offsetof(RelationData, rd_smgr)";
        RELATION_SIZE = 488 => "sizeof(RelationData)";
        RELATION_TRIGGERS_OFFSET = 104 => "offsetof(RelationData, trigdesc)";
        TRIGGER_DATA_SIZE = 80 => "sizeof(TriggerData)";
        TRIGGER_SIZE = 88 => "sizeof(Trigger)";
        VISIBILITY_METHOD_OFFSET = 144 => "offsetof(TableAmRoutine, tuple_satisfies_snapshot)";
    }

    structures {
        Bitmapset {}
        BufferAccessStrategyData {}
        CatCList { nkeys: short = 62 }
        CatCTup { c_list: *mut CatCList = 88, my_cache: *mut CatCache = 96 }
        CatCache {
            id: c_int = 0, cc_nbuckets: c_int = 4, cc_tupdesc: *mut TupleDescData = 8, cc_bucket: *mut dlist_head = 16,
            cc_nkeys: c_int = 104, cc_nlbuckets: c_int = 116, cc_lbucket: *mut dlist_head = 120
        }
        PartitionDescData {}
        PgStat_StatDBEntry { xact_rollback: i64 = 8 }
        PublicationDesc {}
        Query {}
        SMgrRelationData {}
        Trigger { tgoid: Oid = 0, tgfoid: Oid = 16 }
        TriggerData {
            tg_event: u32 = 4, tg_relation: *mut RelationData = 8, tg_trigger: *mut Trigger = 32,
            tg_trigslot: *mut TupleTableSlot = 40
        }
        TriggerDesc { triggers: *mut Trigger = 0, numtriggers: c_int = 8 }
        TupleTableSlot { tts_nvalid: AttrNumber = 6, tts_isnull: *mut bool = 32 }
        TypeCacheEntry { type_id: Oid = 0, btree_opf: Oid = 36, hash_opf: Oid = 44 }
        dlist_head {}
        sigjmp_buf {}
    }

    callbacks {
        fn planner_hook_type(
            query: *mut Query, text: *const c_char, cursor_options: c_int, parameters: *mut ParamListInfoData
        ) -> *mut PlannedStmt;
    }

    variables {
        LockTimeout: c_int;
        PG_exception_stack: *mut sigjmp_buf;
        planner_hook: planner_hook_type;
    }

    arrays {}

    functions {
        fn AbortCurrentTransaction();
        fn CopyTriggerDesc(description: *mut TriggerDesc) -> *mut TriggerDesc;
        fn DropCachedPlan(source: *mut CachedPlanSource);
        fn ExecStoreAllNullTuple(slot: *mut TupleTableSlot) -> *mut TupleTableSlot;
        fn FlushErrorState();
        fn GetCachedPlan(
            source: *mut CachedPlanSource, parameters: *mut ParamListInfoData, owner: *mut ResourceOwnerData,
            environment: *mut QueryEnvironment
        ) -> *mut CachedPlan;
        fn GetRecordedFreeSpace(relation: *mut RelationData, block: BlockNumber) -> usize;
        fn GetTransactionSnapshot() -> *mut SnapshotData;
        fn IsTransactionState() -> bool;
        fn PushActiveSnapshot(snapshot: *mut SnapshotData);
        fn ReadBufferExtended(
            relation: *mut RelationData, fork: ForkNumber, block: BlockNumber, mode: c_uint,
            strategy: *mut BufferAccessStrategyData
        ) -> c_int;
        fn RelationBuildPublicationDesc(relation: *mut RelationData, description: *mut PublicationDesc);
        fn RelationGetFKeyList(relation: *mut RelationData) -> *mut List;
        fn RelationGetIndexAttrBitmap(relation: *mut RelationData, kind: c_uint) -> *mut Bitmapset;
        fn RelationGetNumberOfBlocksInFork(relation: *mut RelationData, fork: ForkNumber) -> BlockNumber;
        fn RelationGetPartitionDesc(relation: *mut RelationData, must_omit_detached: bool) -> *mut PartitionDescData;
        fn RelationGetPartitionQual(relation: *mut RelationData) -> *mut List;
        fn RelationGetStatExtList(relation: *mut RelationData) -> *mut List;
        fn ReleaseCachedPlan(plan: *mut CachedPlan, owner: *mut ResourceOwnerData);
        fn ReleaseCatCacheList(list: *mut CatCList);
        fn SPI_gettypeid(description: *mut TupleDescData, column: c_int) -> Oid;
        fn SaveCachedPlan(source: *mut CachedPlanSource);
        fn SearchSysCache(cache: c_int, key1: Datum, key2: Datum, key3: Datum, key4: Datum) -> *mut HeapTupleData;
        fn SearchSysCacheList(cache: c_int, key_count: c_int, key1: Datum, key2: Datum, key3: Datum) -> *mut CatCList;
        fn _bt_getrootheight(index: *mut RelationData) -> c_int;
        fn lookup_type_cache(type_id: Oid, flags: c_int) -> *mut TypeCacheEntry;
        fn pgstat_prep_database_pending(database: Oid) -> *mut PgStat_StatDBEntry;
        fn smgrexists(files: *mut SMgrRelationData, fork: ForkNumber) -> bool;
        fn table_slot_create(relation: *mut RelationData, slots: *mut *mut List) -> *mut TupleTableSlot;
        fn try_relation_open(relation: Oid, lock_mode: c_int) -> *mut RelationData;
        fn visibilitymap_get_status(relation: *mut RelationData, block: BlockNumber, buffer: *mut c_int) -> u8;
    }

    variadic_functions {}
}
