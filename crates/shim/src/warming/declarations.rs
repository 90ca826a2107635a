// What only `warming` uses from PostgreSQL. tests/headers.rs checks it as it checks postgres/declarations.rs.

declare_postgres_interface! {
    integers { PLpgSQL_stmt_type = c_uint; }

    constants {
        BTREE_AM_OID: Oid = 403;
        FSM_FORKNUM: ForkNumber = 1;
        F_RI_FKEY_CHECK_INS: Oid = 1644;
        INDEX_ATTR_BITMAP_KEY: c_uint = 0;
        INT4OID: Oid = 23;
        MAIN_FORKNUM: ForkNumber = 0;
        NAMEOID: Oid = 19;
        OIDVECTOROID: Oid = 30;
        PARAM_EXTERN: c_uint = 0;
        PLPGSQL_STMT_ASSIGN: PLpgSQL_stmt_type = 1;
        PLPGSQL_STMT_BLOCK: PLpgSQL_stmt_type = 0;
        PLPGSQL_STMT_CASE: PLpgSQL_stmt_type = 3;
        PLPGSQL_STMT_DYNFORS: PLpgSQL_stmt_type = 18;
        PLPGSQL_STMT_EXECSQL: PLpgSQL_stmt_type = 16;
        PLPGSQL_STMT_FORC: PLpgSQL_stmt_type = 8;
        PLPGSQL_STMT_FOREACH_A: PLpgSQL_stmt_type = 9;
        PLPGSQL_STMT_FORI: PLpgSQL_stmt_type = 6;
        PLPGSQL_STMT_FORS: PLpgSQL_stmt_type = 7;
        PLPGSQL_STMT_IF: PLpgSQL_stmt_type = 2;
        PLPGSQL_STMT_LOOP: PLpgSQL_stmt_type = 4;
        PLPGSQL_STMT_PERFORM: PLpgSQL_stmt_type = 23;
        PLPGSQL_STMT_RETURN: PLpgSQL_stmt_type = 11;
        PLPGSQL_STMT_RETURN_QUERY: PLpgSQL_stmt_type = 13;
        PLPGSQL_STMT_WHILE: PLpgSQL_stmt_type = 5;
        RBM_ZERO_ON_ERROR: c_uint = 3;
        SECURITY_LOCAL_USERID_CHANGE: c_int = 1;
        SECURITY_NOFORCE_RLS: c_int = 4;
        TEXTOID: Oid = 25;
        TRIGGER_EVENT_ROW: u32 = 4;
        TYPECACHE_BTREE_OPFAMILY: c_int = 512;
        TYPECACHE_HASH_OPFAMILY: c_int = 1024;
        TYPEOID: c_int = 82;
        T_Param: NodeTag = 8;
        T_Query: NodeTag = 67;
        T_TriggerData: NodeTag = 442;
        XACT_READ_COMMITTED: c_int = 1;
    }

    expressions {
        ACCESS_METHOD_SIZE = 360 => "sizeof(TableAmRoutine)";
        ASSIGN_EXPRESSION_OFFSET = 16 => "offsetof(PLpgSQL_stmt_assign, expr)";
        BLOCK_BODY_OFFSET = 24 => "offsetof(PLpgSQL_stmt_block, body)";
        CACHE_KEY_COLUMNS_OFFSET = 88 => "offsetof(CatCache, cc_keyno)";
        CACHE_LINK_OFFSET = 152 => "offsetof(CatCache, cc_next)";
        CACHE_LIST_KEYS_OFFSET = 24 => "offsetof(CatCList, keys)";
        CACHE_LIST_LINK_OFFSET = 8 => "offsetof(CatCList, cache_elem)";
        CACHE_ROW_KEYS_OFFSET = 8 => "offsetof(CatCTup, keys)";
        CACHE_ROW_LINK_OFFSET = 40 => "offsetof(CatCTup, cache_elem)";
        CACHE_ROW_TUPLE_OFFSET = 64 => "offsetof(CatCTup, tuple)";
        CASE_BRANCHES_OFFSET = 32 => "offsetof(PLpgSQL_stmt_case, case_when_list)";
        CASE_BRANCH_BODY_OFFSET = 16 => "offsetof(PLpgSQL_case_when, stmts)";
        CASE_ELSE_OFFSET = 48 => "offsetof(PLpgSQL_stmt_case, else_stmts)";
        CLASS_ACCESS_METHOD_OFFSET = 84 => "offsetof(FormData_pg_class, relam)";
        ELSIF_BODY_OFFSET = 16 => "offsetof(PLpgSQL_if_elsif, stmts)";
        FOREACH_BODY_OFFSET = 40 => "offsetof(PLpgSQL_stmt_foreach_a, body)";
        FOR_INTEGER_BODY_OFFSET = 64 => "offsetof(PLpgSQL_stmt_fori, body)";
        FOR_QUERY_BODY_OFFSET = 32 => "offsetof(PLpgSQL_stmt_forq, body)";
        FOR_QUERY_OFFSET = 40 => "offsetof(PLpgSQL_stmt_fors, query)";
        FUNCTION_KEY_OFFSET = 0 => "offsetof(PLpgSQL_function, cfunc.fn_hashkey)";
        FUNCTION_NULL_FLAG_OFFSET = 40 => "offsetof(FunctionCallInfoBaseData, args[0].isnull)";
        FUNCTION_XMIN_OFFSET = 8 => "offsetof(PLpgSQL_function, cfunc.fn_xmin)";
        IF_BRANCHES_OFFSET = 32 => "offsetof(PLpgSQL_stmt_if, elsif_list)";
        IF_CONDITION_OFFSET = 16 => "offsetof(PLpgSQL_stmt_if, cond)";
        IF_ELSE_OFFSET = 40 => "offsetof(PLpgSQL_stmt_if, else_body)";
        IF_THEN_OFFSET = 24 => "offsetof(PLpgSQL_stmt_if, then_body)";
        LIST_HEAD_SIZE = 16 => "sizeof(dlist_head)";
        LOOP_BODY_OFFSET = 24 => "offsetof(PLpgSQL_stmt_loop, body)";
        MAX_ARGUMENT_COUNT = 100 => "FUNC_MAX_ARGS";
        PERFORM_EXPRESSION_OFFSET = 16 => "offsetof(PLpgSQL_stmt_perform, expr)";
        PLAN_LINK_OFFSET = 176 => "offsetof(CachedPlanSource, node)";
        PLUGIN_SIZE = 80 => "sizeof(PLpgSQL_plugin)";
        PREPARE_OPTIONS_SIZE = 24 => "sizeof(SPIPrepareOptions)";
        PUBLICATION_DESCRIPTION_SIZE = 10 => "sizeof(PublicationDesc)";
        RELATION_ACCESS_METHOD_OFFSET = 320 => "offsetof(RelationData, rd_tableam)";
        RELATION_FILES_OFFSET = 16 => "offsetof(RelationData, rd_smgr)";
        RELATION_SIZE = 488 => "sizeof(RelationData)";
        RELATION_TRIGGERS_OFFSET = 104 => "offsetof(RelationData, trigdesc)";
        RETURN_EXPRESSION_OFFSET = 16 => "offsetof(PLpgSQL_stmt_return, expr)";
        RETURN_QUERY_OFFSET = 16 => "offsetof(PLpgSQL_stmt_return_query, query)";
        SQL_STATEMENT_OFFSET = 16 => "offsetof(PLpgSQL_stmt_execsql, sqlstmt)";
        TRIGGER_DATA_SIZE = 80 => "sizeof(TriggerData)";
        TRIGGER_SIZE = 88 => "sizeof(Trigger)";
        VISIBILITY_METHOD_OFFSET = 144 => "offsetof(TableAmRoutine, tuple_satisfies_snapshot)";
        WHILE_BODY_OFFSET = 32 => "offsetof(PLpgSQL_stmt_while, body)";
    }

    structures {
        Bitmapset {}
        BufferAccessStrategyData {}
        CachedFunctionHashKey { trigOid: Oid = 16 }
        CachedPlan {}
        CatCList { nkeys: short = 62 }
        CatCTup { c_list: *mut CatCList = 88, my_cache: *mut CatCache = 96 }
        CatCache {
            id: c_int = 0, cc_nbuckets: c_int = 4, cc_tupdesc: *mut TupleDescData = 8, cc_bucket: *mut dlist_head = 16,
            cc_nkeys: c_int = 104, cc_nlbuckets: c_int = 116, cc_lbucket: *mut dlist_head = 120
        }
        Expr {}
        PLpgSQL_execstate {}
        PLpgSQL_expr {
            query: *mut c_char = 0, parseMode: RawParseMode = 8, func: *mut PLpgSQL_function = 16,
            plan: *mut _SPI_plan = 40, expr_simple_expr: *mut Expr = 56
        }
        PLpgSQL_function { fn_oid: Oid = 48, fn_input_collation: Oid = 56, action: *mut PLpgSQL_stmt_block = 544 }
        PLpgSQL_plugin { func_setup: FunctionCallback = 0, func_beg: FunctionCallback = 8 }
        PLpgSQL_stmt { cmd_type: PLpgSQL_stmt_type = 0 }
        PLpgSQL_stmt_block {}
        Param { paramkind: c_uint = 4, paramid: c_int = 8, paramtype: Oid = 12, paramtypmod: c_int = 16, paramcollid: Oid = 20 }
        PartitionDescData {}
        PgStat_StatDBEntry { xact_rollback: i64 = 8 }
        PublicationDesc {}
        Query { utilityStmt: *mut Node = 32 }
        ResourceOwnerData {}
        SMgrRelationData {}
        SPIPrepareOptions {
            parserSetup: ParserSetupHook = 0, parserSetupArg: *mut c_void = 8, parseMode: RawParseMode = 16,
            cursorOptions: c_int = 20
        }
        Trigger { tgoid: Oid = 0, tgfoid: Oid = 16 }
        TriggerData {
            tg_event: u32 = 4, tg_relation: *mut RelationData = 8, tg_trigger: *mut Trigger = 32,
            tg_trigslot: *mut TupleTableSlot = 40
        }
        TriggerDesc { triggers: *mut Trigger = 0, numtriggers: c_int = 8 }
        TupleTableSlot { tts_nvalid: AttrNumber = 6, tts_isnull: *mut bool = 32 }
        TypeCacheEntry { type_id: Oid = 0, btree_opf: Oid = 36, hash_opf: Oid = 44 }
        _SPI_plan { plancache_list: *mut List = 8 }
        dlist_head {}
        sigjmp_buf {}
    }

    callbacks {
        fn FunctionCallback(state: *mut PLpgSQL_execstate, function: *mut PLpgSQL_function);
        fn planner_hook_type(
            query: *mut Query, text: *const c_char, cursor_options: c_int, parameters: *mut ParamListInfoData
        ) -> *mut PlannedStmt;
        fn tree_walker_callback(node: *mut Node, context: *mut c_void) -> bool;
    }

    variables {
        LockTimeout: c_int;
        PG_exception_stack: *mut sigjmp_buf;
        planner_hook: planner_hook_type;
    }

    arrays {}

    functions {
        fn AbortCurrentTransaction();
        fn CachedPlanGetTargetList(source: *mut CachedPlanSource, environment: *mut QueryEnvironment) -> *mut List;
        fn CopyTriggerDesc(description: *mut TriggerDesc) -> *mut TriggerDesc;
        fn DropCachedPlan(source: *mut CachedPlanSource);
        fn ExecStoreAllNullTuple(slot: *mut TupleTableSlot) -> *mut TupleTableSlot;
        fn FlushErrorState();
        fn GetCachedPlan(
            source: *mut CachedPlanSource, parameters: *mut ParamListInfoData, owner: *mut ResourceOwnerData,
            environment: *mut QueryEnvironment
        ) -> *mut CachedPlan;
        fn GetRecordedFreeSpace(relation: *mut RelationData, block: BlockNumber) -> usize;
        fn GetSearchPathMatcher(context: *mut MemoryContextData) -> *mut SearchPathMatcher;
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
        fn SPI_keepplan(plan: *mut _SPI_plan) -> c_int;
        fn SPI_prepare_extended(query: *const c_char, options: *const SPIPrepareOptions) -> *mut _SPI_plan;
        fn SaveCachedPlan(source: *mut CachedPlanSource);
        fn SearchSysCache(cache: c_int, key1: Datum, key2: Datum, key3: Datum, key4: Datum) -> *mut HeapTupleData;
        fn SearchSysCacheList(cache: c_int, key_count: c_int, key1: Datum, key2: Datum, key3: Datum) -> *mut CatCList;
        fn _bt_getrootheight(index: *mut RelationData) -> c_int;
        fn expression_tree_walker_impl(node: *mut Node, walker: tree_walker_callback, context: *mut c_void) -> bool;
        fn find_rendezvous_variable(name: *const c_char) -> *mut *mut c_void;
        fn get_language_oid(name: *const c_char, is_missing_allowed: bool) -> Oid;
        fn lookup_type_cache(type_id: Oid, flags: c_int) -> *mut TypeCacheEntry;
        fn pgstat_prep_database_pending(database: Oid) -> *mut PgStat_StatDBEntry;
        fn query_tree_walker_impl(query: *mut Query, walker: tree_walker_callback, context: *mut c_void, flags: c_int) -> bool;
        fn smgrexists(files: *mut SMgrRelationData, fork: ForkNumber) -> bool;
        fn table_slot_create(relation: *mut RelationData, slots: *mut *mut List) -> *mut TupleTableSlot;
        fn try_relation_open(relation: Oid, lock_mode: c_int) -> *mut RelationData;
        fn visibilitymap_get_status(relation: *mut RelationData, block: BlockNumber, buffer: *mut c_int) -> u8;
    }

    variadic_functions {}
}
