// What the modules about sessions use from PostgreSQL. tests/headers.rs checks it as it checks postgres/declarations.rs.

declare_postgres_interface! {
    integers {
        LOCKMETHODID = u16;
        ExprDoneCond = c_uint; FmgrHookEventType = c_uint; HASHACTION = c_uint; NodeTag = c_uint;
        RawParseMode = c_uint; RepOriginId = u16; SessionBackupState = c_uint; StrategyNumber = u16; TimeoutId = c_uint;
        GucStackState = c_uint; LockAcquireResult = c_uint; TransactionStmtKind = c_uint;
        long = i64; short = i16; double = f64;
    }

    constants {
        AccessExclusiveLock: c_int = 8;
        AccessShareLock: c_int = 1;
        Anum_pg_attribute_attrelid: AttrNumber = 1;
        Anum_pg_attribute_attname: AttrNumber = 2;
        Anum_pg_attribute_atttypid: AttrNumber = 3;
        Anum_pg_attribute_atttypmod: AttrNumber = 6;
        Anum_pg_constraint_conname: AttrNumber = 2;
        Anum_pg_constraint_contypid: AttrNumber = 10;
        Anum_pg_depend_refclassid: AttrNumber = 4;
        Anum_pg_depend_refobjid: AttrNumber = 5;
        Anum_pg_enum_enumtypid: AttrNumber = 2;
        Anum_pg_enum_enumlabel: AttrNumber = 4;
        Anum_pg_language_lanplcallfoid: AttrNumber = 6;
        Anum_pg_proc_prolang: AttrNumber = 5;
        Anum_pg_proc_prosrc: AttrNumber = 26;
        Anum_pg_type_oid: AttrNumber = 1;
        Anum_pg_type_typname: AttrNumber = 2;
        Anum_pg_type_typnamespace: AttrNumber = 3;
        Anum_pg_type_typrelid: AttrNumber = 12;
        Anum_pg_type_typelem: AttrNumber = 14;
        Anum_pg_type_typinput: AttrNumber = 16;
        Anum_pg_type_typbasetype: AttrNumber = 26;
        Anum_pg_type_typtypmod: AttrNumber = 27;
        ATTNUM: c_int = 7;
        AttributeRelationId: Oid = 1249;
        AttributeRelidNumIndexId: Oid = 2659;
        BACKSLASH_QUOTE_ON: c_int = 1;
        BTEqualStrategyNumber: StrategyNumber = 3;
        CMDTAG_UNKNOWN: CommandTag = 0;
        CURSOR_OPT_HOLD: c_int = 32;
        CURSOR_OPT_PARALLEL_OK: c_int = 2048;
        ClanguageId: Oid = 13;
        CONSTROID: c_int = 19;
        ConstraintRelationId: Oid = 2606;
        ConstraintTypidIndexId: Oid = 2666;
        DEFAULT_LOCKMETHOD: u8 = 1;
        DependReferenceIndexId: Oid = 2674;
        DependRelationId: Oid = 2608;
        ENUMOID: c_int = 23;
        EnumRelationId: Oid = 3501;
        EnumTypIdSortOrderIndexId: Oid = 3534;
        ExprEndResult: ExprDoneCond = 2;
        FHET_START: FmgrHookEventType = 0;
        F_CLOCK_TIMESTAMP: Oid = 2649;
        F_GEN_RANDOM_UUID: Oid = 3432;
        F_LO_OPEN: Oid = 952;
        F_OIDEQ: Oid = 184;
        F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME: Oid = 4224;
        F_PG_COPY_PHYSICAL_REPLICATION_SLOT_NAME_NAME_BOOL: Oid = 4220;
        F_PG_CREATE_LOGICAL_REPLICATION_SLOT: Oid = 3786;
        F_PG_CREATE_PHYSICAL_REPLICATION_SLOT: Oid = 3779;
        F_PG_CURRENT_SNAPSHOT: Oid = 5061;
        F_PG_EXPORT_SNAPSHOT: Oid = 3809;
        F_PG_LISTENING_CHANNELS: Oid = 3035;
        F_PG_NOTIFY: Oid = 3036;
        F_PG_SLEEP: Oid = 2626;
        F_PG_STAT_FILE_TEXT: Oid = 2623;
        F_PG_STAT_FILE_TEXT_BOOL: Oid = 3307;
        F_RANDOM_: Oid = 1598;
        F_RANDOM_INT4_INT4: Oid = 6339;
        F_RANDOM_INT8_INT8: Oid = 6340;
        F_RANDOM_NORMAL: Oid = 6212;
        F_RANDOM_NUMERIC_NUMERIC: Oid = 6341;
        F_SET_CONFIG: Oid = 2078;
        F_TIMEOFDAY: Oid = 274;
        F_TXID_CURRENT_SNAPSHOT: Oid = 2944;
        F_UUIDV4: Oid = 6428;
        F_UUIDV7_: Oid = 6429;
        GUC_ACTION_LOCAL: GucAction = 1;
        GUC_CUSTOM_PLACEHOLDER: c_int = 512;
        GUC_LOCAL: GucStackState = 2;
        GUC_SET: GucStackState = 1;
        HASH_BLOBS: c_int = 32;
        HASH_ELEM: c_int = 8;
        HASH_ENTER: HASHACTION = 1;
        HASH_REMOVE: HASHACTION = 2;
        LANGOID: c_int = 36;
        LOCKACQUIRE_NOT_AVAIL: LockAcquireResult = 0;
        LOCKACQUIRE_OK: LockAcquireResult = 1;
        LOG: c_int = 15;
        LOCKTAG_RELATION: u8 = 0;
        NAMEDATALEN: usize = 64;
        P_NEW: BlockNumber = 0xFFFF_FFFF;
        NAMESPACENAME: c_int = 37;
        NamespaceRelationId: Oid = 2615;
        PGC_REAL: c_uint = 2;
        PGC_S_DATABASE_USER: GucSource = 8;
        PGC_S_DEFAULT: GucSource = 0;
        PGC_S_GLOBAL: GucSource = 5;
        PGC_S_OVERRIDE: GucSource = 10;
        RAW_PARSE_DEFAULT: RawParseMode = 0;
        ROLE_PG_READ_ALL_SETTINGS: Oid = 3374;
        IDLE_SESSION_TIMEOUT: TimeoutId = 9;
        LOCKTAG_OBJECT: u8 = 8;
        PG_WAIT_LOCK: u32 = 0x0300_0000;
        WAIT_EVENT_SAFE_SNAPSHOT: u32 = 0x0800_0033;
        RELNAMENSP: c_int = 56;
        SHAREDINVALRELCACHE_ID: c_int = -2;
        SHAREDINVALSNAPSHOT_ID: c_int = -5;
        STATEMENT_TIMEOUT: TimeoutId = 3;
        STATEXTDATASTXOID: c_int = 62;
        STATRELATTINH: c_int = 65;
        TRANSACTION_TIMEOUT: TimeoutId = 8;
        TRANS_STMT_RELEASE: TransactionStmtKind = 5;
        TRANS_STMT_ROLLBACK_TO: TransactionStmtKind = 6;
        TRANS_STMT_SAVEPOINT: TransactionStmtKind = 4;
        TYPENAMENSP: c_int = 81;
        T_ReturnSetInfo: NodeTag = 383;
        XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK: c_int = 2;
        XACT_REPEATABLE_READ: c_int = 2;
    }

    expressions {
        ATTRIBUTE_SIZE = 100 => "sizeof(FormData_pg_attribute)";
        ATTRIBUTE_TYPE_OFFSET = 68 => "offsetof(FormData_pg_attribute, atttypid)";
        CLASS_FILE_NUMBER_OFFSET = 88 => "offsetof(FormData_pg_class, relfilenode)";
        COMPACT_ATTRIBUTES_OFFSET = 24 => "offsetof(TupleDescData, compact_attrs)";
        COMPACT_ATTRIBUTE_SIZE = 16 => "sizeof(CompactAttribute)";
        CONTEXT_CALLBACK_SIZE = 24 => "sizeof(MemoryContextCallback)";
        FIRST_ARGUMENT_OFFSET = 32 => "offsetof(FunctionCallInfoBaseData, args[0].value)";
        FUNCTION_CALL_SIZE = 48 => "SizeForFunctionCallInfo(1)";
        FUNCTION_INFO_SIZE = 48 => "sizeof(FmgrInfo)";
        HASH_CONTROL_SIZE = 96 => "sizeof(HASHCTL)";
        HASH_SCAN_SIZE = 32 => "sizeof(HASH_SEQ_STATUS)";
        INVALIDATED_RELATION_OFFSET = 8 => "offsetof(SharedInvalRelcacheMsg, relId)";
        INVALIDATION_SIZE = 16 => "sizeof(SharedInvalidationMessage)";
        LOCAL_TRANSACTION_OFFSET = 72 => "offsetof(PGPROC, vxid.lxid)";
        LOCK_COUNT_OFFSET = 40 => "offsetof(LOCALLOCK, nLocks)";
        LOCK_OWNERS_OFFSET = 56 => "offsetof(LOCALLOCK, lockOwners) + offsetof(LOCALLOCKOWNER, owner)";
        PORTAL_AT_END_OFFSET = 193 => "offsetof(PortalData, atEnd)";
        PORTAL_OPTIONS_OFFSET = 124 => "offsetof(PortalData, cursorOptions)";
        PROTOCOL_METHODS_SIZE = 48 => "sizeof(PQcommMethods)";
        QUERY_SNAPSHOT_OFFSET = 24 => "offsetof(QueryDesc, snapshot)";
        SNAPSHOT_REGISTRATION_COUNT_OFFSET = 68 => "offsetof(SnapshotData, regd_count)";
        RETURN_SET_INFO_SIZE = 56 => "sizeof(ReturnSetInfo)";
        SCAN_KEY_SIZE = 72 => "sizeof(ScanKeyData)";
        SETTING_LEVEL_OFFSET = 8 => "offsetof(GucStack, nest_level)";
        SETTING_PREVIOUS_OFFSET = 0 => "offsetof(GucStack, prev)";
        SETTING_SOURCE_OFFSET = 16 => "offsetof(GucStack, source)";
        SETTING_STATE_OFFSET = 12 => "offsetof(GucStack, state)";
        SLOT_ACTIVE_PID_OFFSET = 4 => "offsetof(ReplicationSlotCtlData, replication_slots[0].active_pid)";
        SLOT_SIZE = 288 => "sizeof(ReplicationSlot)";
    }

    structures {
        CachedPlan {}
        CachedPlanSource {
            raw_parse_tree: *mut RawStmt = 8, query_string: *const c_char = 24, param_types: *mut Oid = 40,
            num_params: c_int = 48, resultDesc: *mut TupleDescData = 96, context: *mut MemoryContextData = 104,
            is_valid: bool = 171, parserSetup: ParserSetupHook = 56, fixed_result: bool = 92,
            rewriteRoleId: Oid = 152, generic_cost: double = 192,
            total_custom_cost: double = 200, num_custom_plans: i64 = 208, num_generic_plans: i64 = 216
        }
        ExprContext {}
        FmgrInfo { fn_addr: PGFunction = 0, fn_oid: Oid = 8 }
        FunctionCallInfoBaseData {
            flinfo: *mut FmgrInfo = 0, context: *mut Node = 8, resultinfo: *mut Node = 16, nargs: short = 30
        }
        HASHCTL { keysize: usize = 32, entrysize: usize = 40 }
        HASH_SEQ_STATUS {}
        HTAB {}
        LOCALLOCKTAG { mode: c_int = 16 }
        LOCKTAG { locktag_field1: u32 = 0, locktag_field2: u32 = 4, locktag_type: u8 = 14, locktag_lockmethodid: u8 = 15 }
        MemoryContextCallback { func: MemoryContextCallbackFunction = 0, arg: *mut c_void = 8 }
        MemoryContextData {
            firstchild: *mut MemoryContextData = 32, nextchild: *mut MemoryContextData = 48, ident: *const c_char = 64
        }
        PQcommMethods { flush: FlushMethod = 8, putmessage: PutMessageMethod = 32 }
        ParseState {}
        PrepareStmt { query: *mut Node = 24 }
        PreparedStatement { plansource: *mut CachedPlanSource = 64, from_sql: bool = 72 }
        RawStmt { stmt: *mut Node = 8, stmt_location: c_int = 16 }
        ReplicationSlotCtlData {}
        ResourceOwnerData {}
        ReturnSetInfo { econtext: *mut ExprContext = 8, isDone: ExprDoneCond = 32 }
        ScanKeyData {}
        SharedInvalidationMessage {}
        SnapshotData {}
        StringInfoData { data: *mut c_char = 0, len: c_int = 8 }
        SysScanDescData {}
        TransactionStmt { kind: TransactionStmtKind = 4, savepoint_name: *mut c_char = 16 }
        TransamVariablesData { oldestXid: TransactionId = 16 }
        TupleDescData { natts: c_int = 0 }
        config_real { variable: *mut double = 144 }
    }

    callbacks {
        fn FlushMethod() -> c_int;
        fn MemoryContextCallbackFunction(argument: *mut c_void);
        fn PGFunction(call: *mut FunctionCallInfoBaseData) -> Datum;
        fn ParserSetupHook(state: *mut ParseState, argument: *mut c_void);
        fn PutMessageMethod(tag: c_char, body: *const c_char, length: usize) -> c_int;
        fn SyscacheCallbackFunction(argument: Datum, cache: c_int, hash: u32);
        fn fmgr_hook_type(event: FmgrHookEventType, function: *mut FmgrInfo, argument: *mut Datum);
        fn needs_fmgr_hook_type(function: Oid) -> bool;
    }

    variables {
        CurTransactionResourceOwner: *mut ResourceOwnerData;
        CurrentMemoryContext: *mut MemoryContextData;
        CurrentResourceOwner: *mut ResourceOwnerData;
        FirstSnapshotSet: bool;
        IdleInTransactionSessionTimeout: c_int;
        InterruptHoldoffCount: u32;
        StatementTimeout: c_int;
        MyProcPid: c_int;
        MyXactFlags: c_int;
        PqCommMethods: *const PQcommMethods;
        ReplicationSlotCtl: *mut ReplicationSlotCtlData;
        TopMemoryContext: *mut MemoryContextData;
        TransactionTimeout: c_int;
        TransamVariables: *mut TransamVariablesData;
        XactDeferrable: bool;
        XactIsoLevel: c_int;
        backslash_quote: c_int;
        fmgr_hook: fmgr_hook_type;
        log_min_messages: c_int;
        max_replication_slots: c_int;
        needs_fmgr_hook: needs_fmgr_hook_type;
        replorigin_session_origin: RepOriginId;
        standard_conforming_strings: bool;
    }

    arrays {}

    functions {
        fn Async_Listen(channel: *const c_char);
        fn BeginInternalSubTransaction(name: *const c_char);
        fn BufferGetLSNAtomic(buffer: c_int) -> XLogRecPtr;
        fn CacheRegisterSyscacheCallback(cache: c_int, callback: SyscacheCallbackFunction, argument: Datum);
        fn CommitTransactionCommand();
        fn CompleteCachedPlan(
            source: *mut CachedPlanSource, queries: *mut List, context: *mut MemoryContextData, parameter_types: *mut Oid,
            parameter_count: c_int, setup_hook: ParserSetupHook, setup_argument: *mut c_void, cursor_options: c_int,
            has_fixed_result: bool
        );
        fn ConditionalLockRelationOid(relation: Oid, mode: c_int) -> bool;
        fn CreateCachedPlan(statement: *mut RawStmt, query: *const c_char, tag: CommandTag) -> *mut CachedPlanSource;
        fn CreateStandaloneExprContext() -> *mut ExprContext;
        fn CreateTemplateTupleDesc(column_count: c_int) -> *mut TupleDescData;
        fn DropPreparedStatement(name: *const c_char, must_exist: bool);
        fn FetchPreparedStatement(name: *const c_char, must_exist: bool) -> *mut PreparedStatement;
        fn GetCurrentRoleId() -> Oid;
        fn GetCurrentTimestamp() -> TimestampTz;
        fn GetCurrentTransactionNestLevel() -> c_int;
        fn GetSessionUserId() -> Oid;
        fn GetSysCacheOid(cache: c_int, column: AttrNumber, key1: Datum, key2: Datum, key3: Datum, key4: Datum) -> Oid;
        fn GetTempNamespaceState(schema: *mut Oid, toast_schema: *mut Oid);
        fn GetUserNameFromId(role: Oid, is_missing_allowed: bool) -> *mut c_char;
        fn IsTransactionBlock() -> bool;
        fn LockAcquire(tag: *const LOCKTAG, mode: c_int, is_for_session: bool, must_not_wait: bool) -> LockAcquireResult;
        fn LockRelease(tag: *const LOCKTAG, mode: c_int, is_for_session: bool) -> bool;
        fn ProcArraySetReplicationSlotXmin(xmin: TransactionId, catalog_xmin: TransactionId, is_locked: bool);
        fn ProcessInterrupts();
        fn ProcessNotifyInterrupt(must_flush: bool);
        fn ReadBuffer(relation: *mut RelationData, block: BlockNumber) -> c_int;
        fn ResetSequenceCaches();
        fn ResourceOwnerGetParent(owner: *mut ResourceOwnerData) -> *mut ResourceOwnerData;
        fn RollbackAndReleaseCurrentSubTransaction();
        fn ScanKeyInit(key: *mut ScanKeyData, column: AttrNumber, strategy: StrategyNumber, function: Oid, value: Datum);
        fn SetParallelStartTimestamps(transaction_time: TimestampTz, statement_time: TimestampTz);
        fn StartTransactionCommand();
        fn StorePreparedStatement(name: *const c_char, source: *mut CachedPlanSource, is_from_sql: bool);
        fn SysCacheGetAttrNotNull(cache: c_int, row: *mut HeapTupleData, column: AttrNumber) -> Datum;
        fn UnregisterXactCallback(callback: XactCallback, argument: *mut c_void);
        fn LockHeldByMe(tag: *const LOCKTAG, mode: c_int, may_be_stronger: bool) -> bool;
        fn LockReleaseSession(method: LOCKMETHODID);
        fn before_shmem_exit(callback: pg_on_exit_callback, argument: Datum);
        fn disable_timeout(timeout: TimeoutId, must_keep_indicator: bool);
        fn enable_timeout_at(timeout: TimeoutId, time: TimestampTz);
        fn fmgr_info(function: Oid, info: *mut FmgrInfo);
        fn func_volatile(function: Oid) -> c_char;
        fn get_backup_status() -> SessionBackupState;
        fn get_multirange_range(multirange: Oid) -> Oid;
        fn get_namespace_oid(name: *const c_char, is_missing_allowed: bool) -> Oid;
        fn get_range_subtype(range: Oid) -> Oid;
        fn get_timeout_active(timeout: TimeoutId) -> bool;
        fn get_timeout_finish_time(timeout: TimeoutId) -> TimestampTz;
        fn AllocSetContextCreateInternal(parent: *mut MemoryContextData, name: *const c_char, min_bytes: usize, first_block_bytes: usize, max_block_bytes: usize) -> *mut MemoryContextData;
        fn MemoryContextAllocZero(context: *mut MemoryContextData, size: usize) -> *mut c_void;
        fn MemoryContextRegisterResetCallback(context: *mut MemoryContextData, callback: *mut MemoryContextCallback);
        fn MemoryContextSetParent(context: *mut MemoryContextData, parent: *mut MemoryContextData);
        fn hash_create(name: *const c_char, capacity: long, control: *const HASHCTL, flags: c_int) -> *mut HTAB;
        fn hash_destroy(table: *mut HTAB);
        fn hash_get_num_entries(table: *mut HTAB) -> long;
        fn hash_search(table: *mut HTAB, key: *const c_void, action: HASHACTION, was_found: *mut bool) -> *mut c_void;
        fn hash_seq_init(scan: *mut HASH_SEQ_STATUS, table: *mut HTAB);
        fn hash_seq_search(scan: *mut HASH_SEQ_STATUS) -> *mut c_void;
        fn makeStringInfo() -> *mut StringInfoData;
        fn nextval_internal(sequence: Oid, must_check_permissions: bool) -> i64;
        fn palloc0(size: usize) -> *mut c_void;
        fn pg_analyze_and_rewrite_fixedparams(
            statement: *mut RawStmt, query: *const c_char, parameter_types: *const Oid, parameter_count: c_int,
            environment: *mut QueryEnvironment
        ) -> *mut List;
        fn populate_compact_attribute(description: *mut TupleDescData, index: c_int);
        fn pq_getbyte() -> c_int;
        fn pq_getmessage(buffer: *mut StringInfoData, max_length: c_int) -> c_int;
        fn pq_startmsgread();
        fn raw_parser(query: *const c_char, mode: RawParseMode) -> *mut List;
        fn set_config_option_ext(
            name: *const c_char, value: *const c_char, context: GucContext, source: GucSource, role: Oid,
            action: GucAction, should_change: bool, level: c_int, is_reload: bool
        ) -> c_int;
        fn stmt_requires_parse_analysis(statement: *mut RawStmt) -> bool;
        fn systable_beginscan(
            table: *mut RelationData, index: Oid, may_use_index: bool, snapshot: *mut SnapshotData, key_count: c_int,
            keys: *mut ScanKeyData
        ) -> *mut SysScanDescData;
        fn systable_endscan(scan: *mut SysScanDescData);
        fn systable_getnext(scan: *mut SysScanDescData) -> *mut HeapTupleData;
        fn table_close(table: *mut RelationData, lock_mode: c_int);
        fn table_open(table: Oid, lock_mode: c_int) -> *mut RelationData;
        fn xactGetCommittedInvalidationMessages(
            messages: *mut *mut SharedInvalidationMessage, affects_init_file: *mut bool
        ) -> c_int;
    }

    variadic_functions {}
}
