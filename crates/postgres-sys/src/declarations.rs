// Everything that the shim uses from PostgreSQL. A structure lists only the fields that the shim uses.

declare_postgres_interface! {
    integers {
        AclMode = u64;
        AclResult = c_uint;
        AlterTableType = c_uint;
        AttrNumber = i16;
        BackendType = c_uint;
        BlockNumber = u32;
        CmdType = c_uint;
        CommandTag = c_uint;
        Datum = usize;
        ExprDoneCond = c_uint;
        FmgrHookEventType = c_uint;
        ForkNumber = c_int;
        GucAction = c_uint;
        GucContext = c_uint;
        GucSource = c_uint;
        GucStackState = c_uint;
        HASHACTION = c_uint;
        LOCKMETHODID = u16;
        LWLockMode = c_uint;
        LockAcquireResult = c_uint;
        LogStmtLevel = c_uint;
        NodeTag = c_uint;
        ObjectAccessType = c_uint;
        ObjectType = c_uint;
        Oid = u32;
        ProcessUtilityContext = c_uint;
        RawParseMode = c_uint;
        RepOriginId = u16;
        ReplicationSlotPersistency = c_uint;
        ResourceReleasePhase = c_uint;
        RmgrId = u8;
        ScanDirection = c_int;
        SessionBackupState = c_uint;
        StrategyNumber = u16;
        SubTransactionId = u32;
        SubXactEvent = c_uint;
        TimeLineID = u32;
        TimeoutId = c_uint;
        TimestampTz = i64;
        TransactionId = u32;
        TransactionStmtKind = c_uint;
        VariableSetKind = c_uint;
        XLTW_Oper = c_uint;
        XLogRecPtr = u64;
        XactEvent = c_uint;
        double = f64;
        long = i64;
        short = i16;
        uint16 = u16;
    }

    constants {
        ACLCHECK_OK: AclResult;
        ACL_EXECUTE: AclMode;
        ACL_UPDATE: AclMode;
        ATTNUM: c_int;
        AT_AddColumn: AlterTableType;
        AT_AddConstraint: AlterTableType;
        AT_AlterColumnType: AlterTableType;
        AT_AttachPartition: AlterTableType;
        AT_ChangeOwner: AlterTableType;
        AT_ColumnDefault: AlterTableType;
        AT_DetachPartition: AlterTableType;
        AT_DisableRowSecurity: AlterTableType;
        AT_DisableTrig: AlterTableType;
        AT_DropColumn: AlterTableType;
        AT_DropConstraint: AlterTableType;
        AT_DropNotNull: AlterTableType;
        AT_SetNotNull: AlterTableType;
        AT_SetUnLogged: AlterTableType;
        AccessExclusiveLock: c_int;
        AccessShareLock: c_int;
        Anum_pg_attribute_attname: AttrNumber;
        Anum_pg_attribute_attrelid: AttrNumber;
        Anum_pg_attribute_atttypid: AttrNumber;
        Anum_pg_attribute_atttypmod: AttrNumber;
        Anum_pg_class_oid: AttrNumber;
        Anum_pg_class_relfilenode: AttrNumber;
        Anum_pg_class_relkind: AttrNumber;
        Anum_pg_class_relname: AttrNumber;
        Anum_pg_class_relnamespace: AttrNumber;
        Anum_pg_class_relpersistence: AttrNumber;
        Anum_pg_class_reltablespace: AttrNumber;
        Anum_pg_constraint_conname: AttrNumber;
        Anum_pg_constraint_contypid: AttrNumber;
        Anum_pg_depend_classid: AttrNumber;
        Anum_pg_depend_objid: AttrNumber;
        Anum_pg_depend_refclassid: AttrNumber;
        Anum_pg_depend_refobjid: AttrNumber;
        Anum_pg_enum_enumlabel: AttrNumber;
        Anum_pg_enum_enumtypid: AttrNumber;
        Anum_pg_index_indexrelid: AttrNumber;
        Anum_pg_inherits_inhparent: AttrNumber;
        Anum_pg_inherits_inhrelid: AttrNumber;
        Anum_pg_language_lanplcallfoid: AttrNumber;
        Anum_pg_namespace_nspname: AttrNumber;
        Anum_pg_namespace_oid: AttrNumber;
        Anum_pg_proc_probin: AttrNumber;
        Anum_pg_proc_prolang: AttrNumber;
        Anum_pg_proc_proowner: AttrNumber;
        Anum_pg_proc_prosrc: AttrNumber;
        Anum_pg_sequence_seqincrement: AttrNumber;
        Anum_pg_sequence_seqmax: AttrNumber;
        Anum_pg_sequence_seqmin: AttrNumber;
        Anum_pg_type_oid: AttrNumber;
        Anum_pg_type_typbasetype: AttrNumber;
        Anum_pg_type_typelem: AttrNumber;
        Anum_pg_type_typinput: AttrNumber;
        Anum_pg_type_typname: AttrNumber;
        Anum_pg_type_typnamespace: AttrNumber;
        Anum_pg_type_typrelid: AttrNumber;
        Anum_pg_type_typtypmod: AttrNumber;
        AttrDefaultRelationId: Oid;
        AttributeRelationId: Oid;
        AttributeRelidNumIndexId: Oid;
        BACKSLASH_QUOTE_ON: c_int;
        BM_DIRTY: u32;
        BM_PERMANENT: u32;
        BM_VALID: u32;
        BOOTSTRAP_SUPERUSERID: Oid;
        BTEqualStrategyNumber: StrategyNumber;
        BTORDER_PROC: uint16;
        BTREE_AM_OID: Oid;
        BT_READ: c_int;
        BUFFERDESC_PAD_TO_SIZE: usize;
        BUFFER_LOCK_EXCLUSIVE: c_int;
        BUFFER_LOCK_SHARE: c_int;
        BUF_USAGECOUNT_MASK: u32;
        BUF_USAGECOUNT_SHIFT: u32;
        B_ARCHIVER: BackendType;
        B_AUTOVAC_WORKER: BackendType;
        B_BACKEND: BackendType;
        B_CHECKPOINTER: BackendType;
        B_INVALID: BackendType;
        B_SLOTSYNC_WORKER: BackendType;
        B_STARTUP: BackendType;
        B_WAL_RECEIVER: BackendType;
        B_WAL_SENDER: BackendType;
        CHECKPOINT_FORCE: c_int;
        CHECKPOINT_IMMEDIATE: c_int;
        CHECKPOINT_WAIT: c_int;
        CLIENT_CONNECTION_CHECK_TIMEOUT: TimeoutId;
        CMDTAG_CHECKPOINT: CommandTag;
        CMDTAG_UNKNOWN: CommandTag;
        CMD_DELETE: CmdType;
        CMD_UPDATE: CmdType;
        CONSTROID: c_int;
        CURSOR_OPT_HOLD: c_int;
        CURSOR_OPT_PARALLEL_OK: c_int;
        ClanguageId: Oid;
        ClassOidIndexId: Oid;
        ClassTblspcRelfilenodeIndexId: Oid;
        ConstraintRelationId: Oid;
        ConstraintTypidIndexId: Oid;
        DEFAULT_LOCKMETHOD: u8;
        DatabaseRelationId: Oid;
        DependDependerIndexId: Oid;
        DependReferenceIndexId: Oid;
        DependRelationId: Oid;
        DescriptionRelationId: Oid;
        ENUMOID: c_int;
        ERROR: c_int;
        EnumRelationId: Oid;
        EnumTypIdSortOrderIndexId: Oid;
        ExprEndResult: ExprDoneCond;
        FATAL: c_int;
        FHET_START: FmgrHookEventType;
        FSM_FORKNUM: ForkNumber;
        F_CLOCK_TIMESTAMP: Oid;
        F_GEN_RANDOM_UUID: Oid;
        F_LO_OPEN: Oid;
        F_OIDEQ: Oid;
        F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME: Oid;
        F_PG_COPY_PHYSICAL_REPLICATION_SLOT_NAME_NAME_BOOL: Oid;
        F_PG_CREATE_LOGICAL_REPLICATION_SLOT: Oid;
        F_PG_CREATE_PHYSICAL_REPLICATION_SLOT: Oid;
        F_PG_CURRENT_SNAPSHOT: Oid;
        F_PG_EXPORT_SNAPSHOT: Oid;
        F_PG_LISTENING_CHANNELS: Oid;
        F_PG_NOTIFY: Oid;
        F_PG_SEQUENCE_LAST_VALUE: Oid;
        F_PG_SLEEP: Oid;
        F_PG_STAT_FILE_TEXT: Oid;
        F_PG_STAT_FILE_TEXT_BOOL: Oid;
        F_RANDOM_: Oid;
        F_RANDOM_INT4_INT4: Oid;
        F_RANDOM_INT8_INT8: Oid;
        F_RANDOM_NORMAL: Oid;
        F_RANDOM_NUMERIC_NUMERIC: Oid;
        F_RI_FKEY_CHECK_INS: Oid;
        F_SETSEED: Oid;
        F_SET_CONFIG: Oid;
        F_TIMEOFDAY: Oid;
        F_TXID_CURRENT_SNAPSHOT: Oid;
        F_UUIDV4: Oid;
        F_UUIDV7_: Oid;
        FirstGenbkiObjectId: Oid;
        FirstNormalObjectId: Oid;
        ForwardScanDirection: ScanDirection;
        FrozenTransactionId: TransactionId;
        GUC_ACTION_LOCAL: GucAction;
        GUC_ACTION_SAVE: GucAction;
        GUC_ACTION_SET: GucAction;
        GUC_CUSTOM_PLACEHOLDER: c_int;
        GUC_DISALLOW_IN_FILE: c_int;
        GUC_LOCAL: GucStackState;
        GUC_NO_SHOW_ALL: c_int;
        GUC_SET: GucStackState;
        HASH_BLOBS: c_int;
        HASH_ELEM: c_int;
        HASH_ENTER: HASHACTION;
        HASH_REMOVE: HASHACTION;
        HEAP_TABLE_AM_OID: Oid;
        HEAP_XMIN_FROZEN: uint16;
        IDLE_SESSION_TIMEOUT: TimeoutId;
        INDEXRELID: c_int;
        INDEX_ATTR_BITMAP_KEY: c_uint;
        INT4OID: Oid;
        IndexRelationId: Oid;
        IndexRelidIndexId: Oid;
        InheritsParentIndexId: Oid;
        InheritsRelationId: Oid;
        InheritsRelidSeqnoIndexId: Oid;
        InvalidBlockNumber: BlockNumber;
        LANGOID: c_int;
        LOCKACQUIRE_NOT_AVAIL: LockAcquireResult;
        LOCKACQUIRE_OK: LockAcquireResult;
        LOCKTAG_OBJECT: u8;
        LOCKTAG_RELATION: u8;
        LOCKTAG_TRANSACTION: u32;
        LOG: c_int;
        LOGSTMT_DDL: LogStmtLevel;
        LOG_SERVER_ONLY: c_int;
        LWLOCK_PADDED_SIZE: usize;
        LW_EXCLUSIVE: LWLockMode;
        LW_SHARED: LWLockMode;
        LW_WS_NOT_WAITING: u8;
        LargeObjectMetadataRelationId: Oid;
        LargeObjectRelationId: Oid;
        MAIN_FORKNUM: ForkNumber;
        MAX_BACKENDS: usize;
        NUM_AUXILIARY_PROCS: usize;
        NAMEDATALEN: usize;
        NAMEOID: Oid;
        NAMESPACENAME: c_int;
        NAMESPACEOID: c_int;
        NamespaceOidIndexId: Oid;
        NamespaceRelationId: Oid;
        NoLock: c_int;
        OAT_DROP: ObjectAccessType;
        OAT_FUNCTION_EXECUTE: ObjectAccessType;
        OAT_POST_ALTER: ObjectAccessType;
        OAT_POST_CREATE: ObjectAccessType;
        OAT_TRUNCATE: ObjectAccessType;
        OBJECT_FUNCTION: ObjectType;
        OIDVECTOROID: Oid;
        PANIC: c_int;
        PERFORM_DELETION_INTERNAL: c_int;
        PGC_BACKEND: GucContext;
        PGC_BOOL: c_uint;
        PGC_POSTMASTER: GucContext;
        PGC_REAL: c_uint;
        PGC_STRING: c_uint;
        PGC_SIGHUP: GucContext;
        PGC_SUSET: GucContext;
        PGC_S_ARGV: GucSource;
        PGC_S_DATABASE_USER: GucSource;
        PGC_S_DEFAULT: GucSource;
        PGC_S_GLOBAL: GucSource;
        PGC_S_OVERRIDE: GucSource;
        PGC_S_SESSION: GucSource;
        PGC_USERSET: GucContext;
        PG_SASL_EXCHANGE_CONTINUE: c_int;
        PG_SASL_EXCHANGE_FAILURE: c_int;
        PG_SASL_EXCHANGE_SUCCESS: c_int;
        PG_WAIT_IO: u32;
        PG_WAIT_IPC: u32;
        PG_WAIT_LOCK: u32;
        PG_WAIT_LWLOCK: u32;
        PROCESS_UTILITY_SUBCOMMAND: ProcessUtilityContext;
        PROCOID: c_int;
        PROC_AFFECTS_ALL_HORIZONS: u8;
        P_NEW: BlockNumber;
        P_NONE: BlockNumber;
        RAW_PARSE_DEFAULT: RawParseMode;
        RBM_ZERO_AND_CLEANUP_LOCK: c_uint;
        RBM_ZERO_AND_LOCK: c_uint;
        RBM_ZERO_ON_ERROR: c_uint;
        RECORDARRAYOID: Oid;
        RECORDOID: Oid;
        RELNAMENSP: c_int;
        RELOID: c_int;
        RESOURCE_RELEASE_AFTER_LOCKS: ResourceReleasePhase;
        RM_BTREE_ID: RmgrId;
        RM_MAX_CUSTOM_ID: usize;
        RM_MIN_CUSTOM_ID: usize;
        RM_XLOG_ID: RmgrId;
        ROLE_PG_READ_ALL_SETTINGS: Oid;
        RS_PERSISTENT: ReplicationSlotPersistency;
        RVR_MISSING_OK: u32;
        RelationRelationId: Oid;
        RowExclusiveLock: c_int;
        SECURITY_LOCAL_USERID_CHANGE: c_int;
        SECURITY_NOFORCE_RLS: c_int;
        SECURITY_RESTRICTED_OPERATION: c_int;
        SEQRELID: c_int;
        SHAREDINVALRELCACHE_ID: c_int;
        SHAREDINVALSNAPSHOT_ID: c_int;
        SK_ISNULL: c_int;
        SQLlanguageId: Oid;
        STATEMENT_TIMEOUT: TimeoutId;
        STATEXTDATASTXOID: c_int;
        STATRELATTINH: c_int;
        SUBXACT_EVENT_ABORT_SUB: SubXactEvent;
        SUBXIDS_IN_ARRAY: c_uint;
        SYNCHRONOUS_COMMIT_OFF: c_int;
        SYNCHRONOUS_COMMIT_REMOTE_FLUSH: c_int;
        SYNC_REP_WAITING: c_int;
        SYNC_REP_WAIT_COMPLETE: c_int;
        TEXTOID: Oid;
        TRANSACTION_TIMEOUT: TimeoutId;
        TRANS_STMT_RELEASE: TransactionStmtKind;
        TRANS_STMT_ROLLBACK_TO: TransactionStmtKind;
        TRANS_STMT_SAVEPOINT: TransactionStmtKind;
        TRIGGER_EVENT_ROW: u32;
        TYPECACHE_BTREE_OPFAMILY: c_int;
        TYPECACHE_HASH_OPFAMILY: c_int;
        TYPENAMENSP: c_int;
        TYPEOID: c_int;
        T_AlterTableStmt: c_uint;
        T_ArrayExpr: NodeTag;
        T_BitmapIndexScan: NodeTag;
        T_BoolExpr: NodeTag;
        T_BooleanTest: NodeTag;
        T_CaseExpr: NodeTag;
        T_CaseTestExpr: NodeTag;
        T_CoalesceExpr: NodeTag;
        T_CoerceViaIO: NodeTag;
        T_Const: NodeTag;
        T_CopyStmt: NodeTag;
        T_CustomScan: c_uint;
        T_DistinctExpr: NodeTag;
        T_ErrorSaveContext: NodeTag;
        T_FuncExpr: NodeTag;
        T_IndexScan: NodeTag;
        T_List: NodeTag;
        T_MinMaxExpr: NodeTag;
        T_NullIfExpr: NodeTag;
        T_NullTest: NodeTag;
        T_OpExpr: NodeTag;
        T_Param: NodeTag;
        T_RelabelType: NodeTag;
        T_ReturnSetInfo: NodeTag;
        T_SQLValueFunction: NodeTag;
        T_ScalarArrayOpExpr: NodeTag;
        T_TriggerData: NodeTag;
        T_VariableSetStmt: NodeTag;
        VAR_SET_MULTI: VariableSetKind;
        VISIBILITYMAP_ALL_VISIBLE: u8;
        WAIT_EVENT_ARCHIVER_MAIN: u32;
        WAIT_EVENT_CLIENT_READ: u32;
        WAIT_EVENT_CLIENT_WRITE: u32;
        WAIT_EVENT_SAFE_SNAPSHOT: u32;
        WAIT_EVENT_SYNC_REP: u32;
        XACT_EVENT_ABORT: XactEvent;
        XACT_EVENT_COMMIT: XactEvent;
        XACT_EVENT_PREPARE: XactEvent;
        XACT_EVENT_PRE_COMMIT: XactEvent;
        XACT_EVENT_PRE_PREPARE: XactEvent;
        XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK: c_int;
        XACT_READ_COMMITTED: c_int;
        XACT_REPEATABLE_READ: c_int;
        XLOG_BTREE_REUSE_PAGE: u8;
        XLOG_CHECKPOINT_SHUTDOWN: u8;
        XLOG_END_OF_RECOVERY: u8;
        XLR_RMGR_INFO_MASK: u8;
        XLOG_MARK_UNIMPORTANT: u8;
        XLOG_NOOP: u8;
        XLTW_None: XLTW_Oper;
    }

    expressions {
        ACCESS_METHOD_SIZE = "sizeof(TableAmRoutine)";
        ATTRIBUTE_SIZE = "sizeof(FormData_pg_attribute)";
        ATTRIBUTE_TYPE_OFFSET = "offsetof(FormData_pg_attribute, atttypid)";
        AWAITED_XID_OFFSET = "offsetof(LOCALLOCK, tag.lock.locktag_field1)";
        BOOLEAN_CHECK_HOOK_OFFSET = "offsetof(struct config_bool, check_hook)";
        BOOLEAN_SHOW_HOOK_OFFSET = "offsetof(struct config_bool, show_hook)";
        BUFFER_STATE_OFFSET = "offsetof(BufferDesc, state.value)";
        BUFFER_TAG_OFFSET = "offsetof(BufferDesc, tag)";
        BUILTIN_FUNCTION_OFFSET = "offsetof(FmgrBuiltin, func)";
        BUILTIN_SIZE = "sizeof(FmgrBuiltin)";
        CACHE_KEY_COLUMNS_OFFSET = "offsetof(CatCache, cc_keyno)";
        CACHE_LINK_OFFSET = "offsetof(CatCache, cc_next)";
        CACHE_LIST_KEYS_OFFSET = "offsetof(CatCList, keys)";
        CACHE_LIST_LINK_OFFSET = "offsetof(CatCList, cache_elem)";
        CACHE_ROW_KEYS_OFFSET = "offsetof(CatCTup, keys)";
        CACHE_ROW_LINK_OFFSET = "offsetof(CatCTup, cache_elem)";
        CACHE_ROW_TUPLE_OFFSET = "offsetof(CatCTup, tuple)";
        CLASS_ACCESS_METHOD_OFFSET = "offsetof(FormData_pg_class, relam)";
        CLASS_FILE_NUMBER_OFFSET = "offsetof(FormData_pg_class, relfilenode)";
        COMPACT_ATTRIBUTES_OFFSET = "offsetof(TupleDescData, compact_attrs)";
        COMPACT_ATTRIBUTE_SIZE = "sizeof(CompactAttribute)";
        CONSTANT_STRING_OFFSET = "offsetof(A_Const, val.sval.sval)";
        COMMIT_TIMESTAMP_BUFFER_TRANCHE = "LWTRANCHE_COMMITTS_BUFFER";
        CONTEXT_CALLBACK_SIZE = "sizeof(MemoryContextCallback)";
        CURRENT_POSITION_OFFSET = "offsetof(BTScanOpaqueData, currPos)";
        ERROR_SAVE_CONTEXT_SIZE = "sizeof(ErrorSaveContext)";
        FIRST_ARGUMENT_OFFSET = "offsetof(FunctionCallInfoBaseData, args[0].value)";
        FIRST_HEAP_BLOCK_OFFSET = "offsetof(BTScanPosData, items[0].heapTid.ip_blkid)";
        FIRST_SEARCH_COLUMN_OFFSET = "offsetof(BTScanInsertData, scankeys)";
        FUNCTION_ARGUMENTS_OFFSET = "offsetof(FunctionCallInfoBaseData, args[0].value)";
        FUNCTION_ARGUMENT_SIZE = "sizeof(NullableDatum)";
        FUNCTION_CALL_SIZE = "SizeForFunctionCallInfo(1)";
        FUNCTION_INFO_SIZE = "sizeof(FmgrInfo)";
        HASH_CONTROL_SIZE = "sizeof(HASHCTL)";
        HASH_SCAN_SIZE = "sizeof(HASH_SEQ_STATUS)";
        HEADER_LENGTH_OFFSET = "offsetof(HeapTupleHeaderData, t_hoff)";
        INDEX_BUILD_SCAN_METHOD_OFFSET = "offsetof(TableAmRoutine, index_build_range_scan)";
        INDEX_FORM_OFFSET = "offsetof(RelationData, rd_index)";
        INVALIDATED_RELATION_OFFSET = "offsetof(SharedInvalRelcacheMsg, relId)";
        INVALIDATION_SIZE = "sizeof(SharedInvalidationMessage)";
        LIST_HEAD_SIZE = "sizeof(dlist_head)";
        LOCAL_TRANSACTION_OFFSET = "offsetof(PGPROC, vxid.lxid)";
        LOCATOR_SIZE = "sizeof(RelFileLocator)";
        LOCK_COUNT_OFFSET = "offsetof(LOCALLOCK, nLocks)";
        LOCK_OWNERS_OFFSET = "offsetof(LOCALLOCK, lockOwners) + offsetof(LOCALLOCKOWNER, owner)";
        NEXT_XID_OFFSET = "offsetof(TransamVariablesData, nextXid)";
        NONDEFAULT_LINK_OFFSET = "offsetof(struct config_generic, nondef_link)";
        LWLOCK_LINK_OFFSET = "offsetof(PGPROC, lwWaitLink.next)";
        LWLOCK_QUEUE_OFFSET = "offsetof(LWLock, waiters.head)";
        LWLOCK_STATE_OFFSET = "offsetof(LWLock, state)";
        MULTIXACT_MEMBER_BUFFER_TRANCHE = "LWTRANCHE_MULTIXACTMEMBER_BUFFER";
        MULTIXACT_OFFSET_BUFFER_TRANCHE = "LWTRANCHE_MULTIXACTOFFSET_BUFFER";
        NOTIFY_QUEUE_LOCK_INDEX = "(LWLockPadded *) NotifyQueueLock - MainLWLockArray";
        PLAN_LINK_OFFSET = "offsetof(CachedPlanSource, node)";
        PORTAL_AT_END_OFFSET = "offsetof(PortalData, atEnd)";
        PORTAL_OPTIONS_OFFSET = "offsetof(PortalData, cursorOptions)";
        PORT_CLIENT_ADDRESS_OFFSET = "offsetof(Port, raddr.addr)";
        POSITION_ITEM_SIZE = "sizeof(BTScanPosItem)";
        PREFETCH_RESULT_SIZE = "sizeof(PrefetchBufferResult)";
        PROCESS_SIZE = "sizeof(PGPROC)";
        PROC_ARRAY_LOCK_INDEX = "(LWLockPadded *) ProcArrayLock - MainLWLockArray";
        PROTOCOL_METHODS_SIZE = "sizeof(PQcommMethods)";
        PUBLICATION_DESCRIPTION_SIZE = "sizeof(PublicationDesc)";
        QUERY_SNAPSHOT_OFFSET = "offsetof(QueryDesc, snapshot)";
        READ_STATE_SIZE = "sizeof(BTReadPageState)";
        RECENT_BUFFER_OFFSET = "offsetof(PrefetchBufferResult, recent_buffer)";
        RECORD_INFO_OFFSET = "offsetof(DecodedXLogRecord, header.xl_info)";
        RELATION_ACCESS_METHOD_OFFSET = "offsetof(RelationData, rd_tableam)";
        RELATION_COPY_METHOD_OFFSET = "offsetof(TableAmRoutine, relation_copy_for_cluster)";
        RELATION_IS_TEMPORARY_OFFSET = "offsetof(RelationData, rd_islocaltemp)";
        RELATION_NEW_FILE_METHOD_OFFSET = "offsetof(TableAmRoutine, relation_set_new_filelocator)";
        RELATION_TRUNCATE_METHOD_OFFSET = "offsetof(TableAmRoutine, relation_nontransactional_truncate)";
        RELATION_FILES_OFFSET = "offsetof(RelationData, rd_smgr)";
        RELATION_LOCATOR_OFFSET = "offsetof(RelationData, rd_locator)";
        RELATION_NAME_OFFSET = "offsetof(FormData_pg_class, relname)";
        RELATION_SIZE = "sizeof(RelationData)";
        RELATION_TRIGGERS_OFFSET = "offsetof(RelationData, trigdesc)";
        REUSE_HORIZON_OFFSET = "offsetof(xl_btree_reuse_page, snapshotConflictHorizon)";
        REUSE_RECORD_SIZE = "SizeOfBtreeReusePage";
        RETURNED_HEAP_BLOCK_OFFSET = "offsetof(IndexScanDescData, xs_heaptid.ip_blkid)";
        RETURN_SET_INFO_SIZE = "sizeof(ReturnSetInfo)";
        RMGR_DATA_SIZE = "sizeof(RmgrData)";
        SASL_EXCHANGE_METHOD_OFFSET = "offsetof(pg_be_sasl_mech, exchange)";
        SASL_INIT_METHOD_OFFSET = "offsetof(pg_be_sasl_mech, init)";
        SCAN_KEY_ARGUMENT_OFFSET = "offsetof(ScanKeyData, sk_argument)";
        SCAN_KEY_COLUMN_OFFSET = "offsetof(ScanKeyData, sk_attno)";
        SCAN_KEY_FLAGS_OFFSET = "offsetof(ScanKeyData, sk_flags)";
        SCAN_KEY_FUNCTION_INFO_OFFSET = "offsetof(ScanKeyData, sk_func)";
        SCAN_KEY_SIZE = "sizeof(ScanKeyData)";
        SETTING_LEVEL_OFFSET = "offsetof(GucStack, nest_level)";
        SETTING_PREVIOUS_OFFSET = "offsetof(GucStack, prev)";
        SETTING_SOURCE_OFFSET = "offsetof(GucStack, source)";
        SETTING_STATE_OFFSET = "offsetof(GucStack, state)";
        SLOT_ACTIVE_PID_OFFSET = "offsetof(ReplicationSlotCtlData, replication_slots[0].active_pid)";
        SLOT_DATABASE_OFFSET = "offsetof(ReplicationSlotPersistentData, database)";
        SLOT_DATA_OFFSET = "offsetof(ReplicationSlot, data)";
        SLOT_DATA_SIZE = "sizeof(ReplicationSlotPersistentData)";
        SLOT_SIZE = "sizeof(ReplicationSlot)";
        STANDBY_LOCK_SIZE = "sizeof(xl_standby_lock)";
        SNAPSHOT_REGISTRATION_COUNT_OFFSET = "offsetof(SnapshotData, regd_count)";
        STATUS_CLIENT_ADDRESS_OFFSET = "offsetof(PgBackendStatus, st_clientaddr.addr)";
        STRING_ASSIGN_HOOK_OFFSET = "offsetof(struct config_string, assign_hook)";
        STRING_CHECK_HOOK_OFFSET = "offsetof(struct config_string, check_hook)";
        TABLE_PAGE_COUNT_OFFSET = "offsetof(FormData_pg_class, relpages)";
        TRIGGER_DATA_SIZE = "sizeof(TriggerData)";
        TRIGGER_SIZE = "sizeof(Trigger)";
        TUPLE_HEADER_POINTER_OFFSET = "offsetof(HeapTupleData, t_data)";
        TOAST_FETCH_METHOD_OFFSET = "offsetof(TableAmRoutine, relation_fetch_toast_slice)";
        TUPLE_DELETE_METHOD_OFFSET = "offsetof(TableAmRoutine, tuple_delete)";
        TUPLE_INSERT_METHOD_OFFSET = "offsetof(TableAmRoutine, tuple_insert)";
        TUPLE_INSERT_SPECULATIVE_METHOD_OFFSET = "offsetof(TableAmRoutine, tuple_insert_speculative)";
        TUPLE_LOCK_METHOD_OFFSET = "offsetof(TableAmRoutine, tuple_lock)";
        TUPLE_MULTI_INSERT_METHOD_OFFSET = "offsetof(TableAmRoutine, multi_insert)";
        TUPLE_UPDATE_METHOD_OFFSET = "offsetof(TableAmRoutine, tuple_update)";
        VISIBILITY_METHOD_OFFSET = "offsetof(TableAmRoutine, tuple_satisfies_snapshot)";
        WORKER_LIBRARY_OFFSET = "offsetof(BackgroundWorker, bgw_library_name)";
        WORKER_NAME_OFFSET = "offsetof(BackgroundWorker, bgw_name)";
        XACT_BUFFER_TRANCHE = "LWTRANCHE_XACT_BUFFER";
        XID_GEN_LOCK_INDEX = "(LWLockPadded *) XidGenLock - MainLWLockArray";
        XMAX_OFFSET = "offsetof(HeapTupleHeaderData, t_choice.t_heap.t_xmax)";
        XMIN_OFFSET = "offsetof(HeapTupleHeaderData, t_choice.t_heap.t_xmin)";
    }

    structures {
        AlterSystemStmt { setstmt: *mut VariableSetStmt }
        AlterTableCmd { subtype: AlterTableType, name: *mut c_char, def: *mut Node }
        AlterTableStmt { relation: *mut RangeVar, cmds: *mut List }
        BTArrayKeyInfo { scan_key: c_int, num_elems: c_int, elem_values: *mut Datum, cur_elem: c_int }
        BTReadPageState { continuescan: bool }
        BTScanInsertData { keysz: c_int, scantid: *mut ItemPointerData }
        BTScanOpaqueData {
            numberOfKeys: c_int, keyData: *mut ScanKeyData, numArrayKeys: c_int, needPrimScan: bool,
            arrayKeys: *mut BTArrayKeyInfo, orderProcs: *mut FmgrInfo
        }
        BTScanPosData {
            currPage: BlockNumber, prevPage: BlockNumber, nextPage: BlockNumber, dir: ScanDirection, moreLeft: bool,
            moreRight: bool, firstItem: c_int, lastItem: c_int, itemIndex: c_int
        }
        BTStackData { bts_blkno: BlockNumber }
        BackgroundWorker { bgw_flags: c_int, bgw_restart_time: c_int, bgw_notify_pid: c_int }
        BitmapIndexScan { indexid: Oid }
        Bitmapset {}
        BlockIdData { bi_hi: uint16, bi_lo: uint16 }
        BufferAccessStrategyData {}
        BufferDescPadded {}
        BufferTag { spcOid: u32, dbOid: u32, relNumber: u32, forkNum: ForkNumber, blockNum: u32 }
        CachedPlan {}
        CachedPlanSource {
            raw_parse_tree: *mut RawStmt, query_string: *const c_char, param_types: *mut Oid, num_params: c_int,
            resultDesc: *mut TupleDescData, context: *mut MemoryContextData, is_valid: bool,
            parserSetup: ParserSetupHook, fixed_result: bool, rewriteRoleId: Oid, generic_cost: double,
            total_custom_cost: double, num_custom_plans: i64, num_generic_plans: i64
        }
        CatCList { nkeys: short }
        CatCTup { c_list: *mut CatCList, my_cache: *mut CatCache }
        ColumnDef { colname: *mut c_char }
        CatCache {
            id: c_int, cc_nbuckets: c_int, cc_tupdesc: *mut TupleDescData, cc_bucket: *mut dlist_head, cc_nkeys: c_int,
            cc_nlbuckets: c_int, cc_lbucket: *mut dlist_head
        }
        CopyStmt { relation: *mut RangeVar, is_from: bool, is_program: bool, filename: *mut c_char }
        CreateTableSpaceStmt { location: *mut c_char }
        DecodedXLogRecord {}
        DestReceiver {}
        EState { es_processed: u64, es_opened_result_relations: *mut List, es_tuple_routing_result_relations: *mut List }
        ErrorContextCallback {}
        ErrorData {
            elevel: c_int, output_to_server: bool, funcname: *const c_char, sqlerrcode: c_int, message: *mut c_char,
            detail: *mut c_char, hint: *mut c_char
        }
        ExprContext {}
        FmgrBuiltin { funcName: *const c_char }
        FmgrInfo { fn_addr: PGFunction, fn_oid: Oid }
        FormData_pg_class { oid: Oid, relnamespace: Oid, relpersistence: c_char, relkind: c_char }
        FormData_pg_index {
            indexrelid: Oid, indrelid: Oid, indnatts: short, indnkeyatts: short, indisunique: bool, indisvalid: bool,
            indisready: bool
        }
        FormData_pg_inherits { inhdetachpending: bool }
        FormData_pg_proc { provolatile: c_char }
        FunctionCallInfoBaseData { flinfo: *mut FmgrInfo, context: *mut Node, resultinfo: *mut Node, nargs: short }
        GucStack {}
        HASHCTL { keysize: usize, entrysize: usize }
        HASH_SEQ_STATUS {}
        HTAB {}
        HbaLine {}
        HeapTupleData {}
        HeapTupleHeaderData { t_infomask: uint16 }
        IndexAmRoutine { amgettuple: amgettuple_function, amendscan: amendscan_function }
        IndexInfo { ii_Concurrent: bool }
        IndexOptInfo { indexoid: Oid }
        IndexScan { indexid: Oid }
        IndexScanDescData {
            heapRelation: *mut RelationData, indexRelation: *mut RelationData, xs_want_itup: bool,
            ignore_killed_tuples: bool, opaque: *mut c_void, parallel_scan: *mut ParallelIndexScanDescData
        }
        IndexTupleData {}
        ItemPointerData {}
        LOCALLOCK {}
        LOCALLOCKTAG { mode: c_int }
        LOCKTAG { locktag_field1: u32, locktag_field2: u32, locktag_type: u8, locktag_lockmethodid: u8 }
        LWLock { tranche: uint16 }
        LWLockPadded {}
        Latch {}
        List { length: c_int, elements: *mut ListCell }
        ListCell {}
        LockStmt { mode: c_int }
        MemoryContextCallback { func: MemoryContextCallbackFunction, arg: *mut c_void }
        MemoryContextData {
            firstchild: *mut MemoryContextData, nextchild: *mut MemoryContextData, ident: *const c_char
        }
        Node {}
        ObjectAccessDrop { dropflags: c_int }
        ObjectAccessPostCreate { is_internal: bool }
        PGPROC {
            waitLSN: XLogRecPtr, syncRepState: c_int, xmin: TransactionId, pgxactoff: c_int, statusFlags: u8,
            recoveryConflictPending: bool, wait_event_info: u32, lwWaiting: u8, sem: *mut PGSemaphoreData
        }
        PGSemaphoreData {}
        PQcommMethods { flush: FlushMethod, putmessage: PutMessageMethod }
        PROC_HDR { statusFlags: *mut u8, allProcs: *mut PGPROC }
        ParallelIndexScanDescData {}
        ParamListInfoData {}
        ParseState {}
        PartitionDescData {}
        PgBackendStatus { st_changecount: c_int, st_clienthostname: *mut c_char }
        PgStat_StatDBEntry { xact_rollback: i64 }
        PgStat_StatTabEntry { live_tuples: i64 }
        PgStat_SubXactStatus { first: *mut PgStat_TableXactStatus }
        PgStat_TableStatus { id: Oid }
        PgStat_TableXactStatus {
            tuples_updated: i64, tuples_deleted: i64, truncdropped: bool, parent: *mut PgStat_TableStatus,
            next: *mut PgStat_TableXactStatus
        }
        Plan {}
        PlanState { plan: *mut Plan }
        PlannedStmt {
            jitFlags: c_int, planTree: *mut Plan, utilityStmt: *mut Node, stmt_location: c_int,
            stmt_len: c_int, rtable: *mut List, hasModifyingCTE: bool
        }
        PlannerInfo {}
        Port {
            sock: c_int, remote_host: *mut c_char, remote_port: *mut c_char, database_name: *mut c_char,
            user_name: *mut c_char, cmdline_options: *mut c_char, guc_options: *mut List, application_name: *mut c_char,
            hba: *mut HbaLine, ssl: *mut SSL
        }
        PortalData {}
        PrepareStmt { query: *mut Node }
        PreparedStatement { plansource: *mut CachedPlanSource, from_sql: bool }
        PublicationDesc {}
        Query {}
        QueryCompletion {}
        QueryDesc {
            operation: CmdType, sourceText: *const c_char, plannedstmt: *mut PlannedStmt, estate: *mut EState,
            planstate: *mut PlanState,
            dest: *mut DestReceiver
        }
        QueryEnvironment {}
        RangeTblEntry { relid: Oid, relkind: c_char }
        RangeVar {}
        RawStmt { stmt: *mut Node, stmt_location: c_int }
        RelFileLocator { spcOid: Oid, dbOid: Oid, relNumber: Oid }
        RelationData { rd_id: Oid, rd_rel: *mut FormData_pg_class, rd_createSubid: SubTransactionId }
        RelOptInfo { indexlist: *mut List }
        ReplicationSlot { effective_xmin: TransactionId, effective_catalog_xmin: TransactionId }
        ReplicationSlotCtlData {}
        ReplicationSlotPersistentData {
            persistency: ReplicationSlotPersistency, xmin: TransactionId, catalog_xmin: TransactionId,
            restart_lsn: XLogRecPtr
        }
        ResultRelInfo { ri_RelationDesc: *mut RelationData }
        ResourceOwnerData {}
        ReturnSetInfo { econtext: *mut ExprContext, isDone: ExprDoneCond }
        RmgrData { rm_name: *const c_char, rm_redo: RedoMethod }
        RunningTransactionsData {
            xcnt: c_int, subxcnt: c_int, subxid_status: c_uint, nextXid: TransactionId, oldestRunningXid: TransactionId,
            xids: *mut TransactionId
        }
        SMgrRelationData {}
        SSL {}
        SPIExecuteOptions { read_only: bool }
        SPIParseOpenOptions { read_only: bool }
        ScanKeyData {}
        SharedInvalidationMessage {}
        SnapshotData { subxip: *mut TransactionId, subxcnt: c_int, suboverflowed: bool, takenDuringRecovery: bool }
        SockAddr { salen: u32 }
        StringInfoData { data: *mut c_char, len: c_int }
        SysScanDescData {}
        TableAmRoutine {}
        TransactionStmt { kind: TransactionStmtKind, savepoint_name: *mut c_char }
        TransamVariablesData { oldestXid: TransactionId }
        Trigger { tgoid: Oid, tgfoid: Oid }
        TriggerData {
            tg_event: u32, tg_relation: *mut RelationData, tg_trigger: *mut Trigger, tg_trigslot: *mut TupleTableSlot
        }
        TriggerDesc { triggers: *mut Trigger, numtriggers: c_int }
        TupleDescData { natts: c_int }
        TupleTableSlot { tts_nvalid: AttrNumber, tts_isnull: *mut bool }
        TypeCacheEntry { type_id: Oid, btree_opf: Oid, hash_opf: Oid }
        VariableSetStmt { kind: VariableSetKind, name: *mut c_char, args: *mut List }
        WalUsage { wal_bytes: u64 }
        XLogReaderState { record: *mut DecodedXLogRecord }
        config_generic {
            name: *const c_char, flags: c_int, source: GucSource, reset_source: GucSource, vartype: c_uint,
            scontext: GucContext, srole: Oid, stack: *mut GucStack
        }
        config_real { variable: *mut double }
        dlist_head {}
        dlist_node { prev: *mut dlist_node, next: *mut dlist_node }
        pg_be_sasl_mech {}
        sigjmp_buf {}
        sigset_t {}
        text {}
        xl_standby_lock { xid: TransactionId, relOid: Oid }
    }

    callbacks {
        fn ClientAuthentication_hook_type(port: *mut Port, status: c_int);
        fn ExecutorEnd_hook_type(query: *mut QueryDesc);
        fn ExecutorStart_hook_type(query: *mut QueryDesc, flags: c_int);
        fn FlushMethod() -> c_int;
        fn GucBoolCheckHook(value: *mut bool, extra: *mut *mut c_void, source: GucSource) -> bool;
        fn GucShowHook() -> *const c_char;
        fn GucStringAssignHook(value: *const c_char, extra: *mut c_void);
        fn GucStringCheckHook(value: *mut *mut c_char, extra: *mut *mut c_void, source: GucSource) -> bool;
        fn LWLockCallback(lock: *mut LWLock, mode: LWLockMode, argument: *mut c_void);
        fn MemoryContextCallbackFunction(argument: *mut c_void);
        fn PGFunction(call: *mut FunctionCallInfoBaseData) -> Datum;
        fn ParserSetupHook(state: *mut ParseState, argument: *mut c_void);
        fn ProcessUtility_hook_type(
            statement: *mut PlannedStmt, text: *const c_char, is_tree_read_only: bool, context: ProcessUtilityContext,
            parameters: *mut ParamListInfoData, environment: *mut QueryEnvironment, destination: *mut DestReceiver,
            completion: *mut QueryCompletion
        );
        fn PutMessageMethod(tag: c_char, body: *const c_char, length: usize) -> c_int;
        fn RangeVarGetRelidCallback(
            name: *const RangeVar, relation: Oid, previous_relation: Oid, argument: *mut c_void
        );
        fn RedoMethod(reader: *mut XLogReaderState);
        fn ResourceReleaseCallback(
            phase: ResourceReleasePhase, is_commit: bool, is_top_level: bool, argument: *mut c_void
        );
        fn SubXactCallback(event: SubXactEvent, id: SubTransactionId, parent: SubTransactionId, argument: *mut c_void);
        fn SyscacheCallbackFunction(argument: Datum, cache: c_int, hash: u32);
        fn XactCallback(event: XactEvent, argument: *mut c_void);
        fn amendscan_function(scan: *mut IndexScanDescData);
        fn amgettuple_function(scan: *mut IndexScanDescData, direction: ScanDirection) -> bool;
        fn emit_log_hook_type(error: *mut ErrorData);
        fn fmgr_hook_type(event: FmgrHookEventType, function: *mut FmgrInfo, argument: *mut Datum);
        fn get_relation_info_hook_type(root: *mut PlannerInfo, table: Oid, is_parent: bool, relation: *mut RelOptInfo);
        fn needs_fmgr_hook_type(function: Oid) -> bool;
        fn object_access_hook_type(
            access: ObjectAccessType, class: Oid, object: Oid, column: c_int, argument: *mut c_void
        );
        fn pg_on_exit_callback(exit_code: c_int, argument: Datum);
        fn planner_hook_type(
            query: *mut Query, text: *const c_char, cursor_options: c_int, parameters: *mut ParamListInfoData
        ) -> *mut PlannedStmt;
        fn planstate_tree_walker_callback(state: *mut PlanState, context: *mut c_void) -> bool;
        fn shmem_request_hook_type();
        fn tree_walker_callback(node: *mut Node, context: *mut c_void) -> bool;
    }

    variables {
        ActivePortal: *mut PortalData;
        BufferBlocks: *mut c_char;
        BufferDescriptors: *mut BufferDescPadded;
        ClientAuthInProgress: bool;
        ClientAuthentication_hook: ClientAuthentication_hook_type;
        CritSectionCount: u32;
        CurTransactionResourceOwner: *mut ResourceOwnerData;
        CurrentMemoryContext: *mut MemoryContextData;
        CurrentResourceOwner: *mut ResourceOwnerData;
        DataDir: *mut c_char;
        ExecutorEnd_hook: ExecutorEnd_hook_type;
        ExecutorStart_hook: ExecutorStart_hook_type;
        ExitOnAnyError: bool;
        FirstSnapshotSet: bool;
        GUC_check_errmsg_string: *mut c_char;
        IdleInTransactionSessionTimeout: c_int;
        InterruptHoldoffCount: u32;
        InterruptPending: c_int;
        IsUnderPostmaster: bool;
        LockTimeout: c_int;
        MainLWLockArray: *mut LWLockPadded;
        MaxBackends: c_int;
        MyBEEntry: *mut PgBackendStatus;
        MyBackendType: BackendType;
        MyBgworkerEntry: *mut BackgroundWorker;
        MyDatabaseId: Oid;
        MyDatabaseTableSpace: Oid;
        MyLatch: *mut Latch;
        MyProc: *mut PGPROC;
        MyProcNumber: c_int;
        MyProcPid: c_int;
        MyProcPort: *mut Port;
        MyReplicationSlot: *mut ReplicationSlot;
        MyXactFlags: c_int;
        NBuffers: c_int;
        None_Receiver: *mut DestReceiver;
        PG_exception_stack: *mut sigjmp_buf;
        ParallelLeaderProcNumber: c_int;
        ParallelWorkerNumber: c_int;
        PostPortNumber: c_int;
        PostmasterPid: c_int;
        PgReloadTime: TimestampTz;
        PqCommMethods: *const PQcommMethods;
        ProcDiePending: c_int;
        ProcGlobal: *mut PROC_HDR;
        ProcLastRecPtr: XLogRecPtr;
        ProcessUtility_hook: ProcessUtility_hook_type;
        QueryCancelHoldoffCount: u32;
        QueryCancelPending: c_int;
        TransactionTimeoutPending: c_int;
        ReplicationSlotCtl: *mut ReplicationSlotCtlData;
        SnapshotAnyData: SnapshotData;
        StatementTimeout: c_int;
        TopMemoryContext: *mut MemoryContextData;
        TransactionTimeout: c_int;
        TransamVariables: *mut TransamVariablesData;
        UnBlockSig: sigset_t;
        WalWriterFlushAfter: c_int;
        XactDeferrable: bool;
        XactIsoLevel: c_int;
        XactLastCommitEnd: XLogRecPtr;
        XactLastRecEnd: XLogRecPtr;
        XactReadOnly: bool;
        backslash_quote: c_int;
        catchupInterruptPending: c_int;
        client_connection_check_interval: c_int;
        creating_extension: bool;
        client_min_messages: c_int;
        debug_query_string: *const c_char;
        effective_io_concurrency: c_int;
        emit_log_hook: emit_log_hook_type;
        error_context_stack: *mut ErrorContextCallback;
        fmgr_hook: fmgr_hook_type;
        get_relation_info_hook: get_relation_info_hook_type;
        jit_enabled: bool;
        log_min_messages: c_int;
        max_replication_slots: c_int;
        my_wait_event_info: *mut u32;
        needs_fmgr_hook: needs_fmgr_hook_type;
        object_access_hook: object_access_hook_type;
        pgWalUsage: WalUsage;
        pg_be_scram_mech: pg_be_sasl_mech;
        pgstat_track_counts: bool;
        planner_hook: planner_hook_type;
        proc_exit_inprogress: bool;
        quote_all_identifiers: bool;
        replorigin_session_origin: RepOriginId;
        shmem_request_hook: shmem_request_hook_type;
        standard_conforming_strings: bool;
        synchronous_commit: c_int;
        vacuum_truncate: bool;
    }

    arrays {
        RmgrTable: RmgrData;
        fmgr_builtins: FmgrBuiltin;
    }

    functions {
        fn AbortCurrentTransaction();
        fn AcceptInvalidationMessages();
        fn ActiveSnapshotSet() -> bool;
        fn AllocSetContextCreateInternal(
            parent: *mut MemoryContextData, name: *const c_char, min_bytes: usize, first_block_bytes: usize,
            max_block_bytes: usize
        ) -> *mut MemoryContextData;
        fn Async_Listen(channel: *const c_char);
        fn AtEOXact_GUC(is_commit: bool, nesting_level: c_int);
        fn BackendXidGetPid(xid: TransactionId) -> c_int;
        fn BeginInternalSubTransaction(name: *const c_char);
        fn BufferGetBlockNumber(buffer: c_int) -> BlockNumber;
        fn BufferGetLSNAtomic(buffer: c_int) -> XLogRecPtr;
        fn CacheRegisterSyscacheCallback(cache: c_int, callback: SyscacheCallbackFunction, argument: Datum);
        fn CheckPointReplicationSlots(is_shutdown: bool);
        fn CheckRelationOidLockedByMe(relation: Oid, mode: c_int, or_stronger: bool) -> bool;
        fn CommitTransactionCommand();
        fn CompleteCachedPlan(
            source: *mut CachedPlanSource, queries: *mut List, context: *mut MemoryContextData,
            parameter_types: *mut Oid, parameter_count: c_int, setup_hook: ParserSetupHook, setup_argument: *mut c_void,
            cursor_options: c_int, has_fixed_result: bool
        );
        fn ConditionalLockRelationOid(relation: Oid, mode: c_int) -> bool;
        fn CopyTriggerDesc(description: *mut TriggerDesc) -> *mut TriggerDesc;
        fn CountDBBackends(database: Oid) -> c_int;
        fn CreateCachedPlan(statement: *mut RawStmt, query: *const c_char, tag: CommandTag) -> *mut CachedPlanSource;
        fn CreateCommandTag(statement: *mut Node) -> CommandTag;
        fn CreateStandaloneExprContext() -> *mut ExprContext;
        fn CreateTemplateTupleDesc(column_count: c_int) -> *mut TupleDescData;
        fn DefineCustomStringVariable(
            name: *const c_char, description: *const c_char, details: *const c_char, value: *mut *mut c_char,
            default_value: *const c_char, context: GucContext, flags: c_int, check_hook: GucStringCheckHook,
            assign_hook: GucStringAssignHook, show_hook: GucShowHook
        );
        fn DropCachedPlan(source: *mut CachedPlanSource);
        fn DropDatabaseBuffers(database: Oid);
        fn DropPreparedStatement(name: *const c_char, must_exist: bool);
        fn EvictUnpinnedBuffer(buffer: c_int, was_flushed: *mut bool) -> bool;
        fn ExecStoreAllNullTuple(slot: *mut TupleTableSlot) -> *mut TupleTableSlot;
        fn FetchPreparedStatement(name: *const c_char, must_exist: bool) -> *mut PreparedStatement;
        fn FlushDatabaseBuffers(database: Oid);
        fn FlushErrorState();
        fn FlushOneBuffer(buffer: c_int);
        fn ForceSyncCommit();
        fn GetActiveSnapshot() -> *mut SnapshotData;
        fn GetAttributeByNum(row: *mut HeapTupleHeaderData, column: AttrNumber, is_null: *mut bool) -> Datum;
        fn GetAuthenticatedUserId() -> Oid;
        fn GetAwaitedLock() -> *mut LOCALLOCK;
        fn GetCachedPlan(
            source: *mut CachedPlanSource, parameters: *mut ParamListInfoData, owner: *mut ResourceOwnerData,
            environment: *mut QueryEnvironment
        ) -> *mut CachedPlan;
        fn GetCommandLogLevel(statement: *mut Node) -> LogStmtLevel;
        fn GetCommandTagName(tag: CommandTag) -> *const c_char;
        fn GetConfigOption(name: *const c_char, is_missing_allowed: bool, is_restricted: bool) -> *const c_char;
        fn GetCurrentReplayRecPtr(timeline: *mut TimeLineID) -> XLogRecPtr;
        fn GetCurrentRoleId() -> Oid;
        fn GetCurrentStatementStartTimestamp() -> i64;
        fn GetCurrentSubTransactionId() -> SubTransactionId;
        fn GetCurrentTimestamp() -> TimestampTz;
        fn GetCurrentTransactionNestLevel() -> c_int;
        fn GetCurrentTransactionStartTimestamp() -> TimestampTz;
        fn GetFakeLSNForUnloggedRel() -> XLogRecPtr;
        fn GetFlushRecPtr(timeline: *mut TimeLineID) -> XLogRecPtr;
        fn GetHeapamTableAmRoutine() -> *const TableAmRoutine;
        fn GetOldestNonRemovableTransactionId(relation: *mut RelationData) -> TransactionId;
        fn GetRecordedFreeSpace(relation: *mut RelationData, block: BlockNumber) -> usize;
        fn GetRedoRecPtr() -> XLogRecPtr;
        fn GetRunningTransactionData() -> *mut RunningTransactionsData;
        fn GetRunningTransactionLocks(count: *mut c_int) -> *mut xl_standby_lock;
        fn ForEachLWLockHeldByMe(callback: LWLockCallback, argument: *mut c_void);
        fn GetNamedLWLockTranche(name: *const c_char) -> *mut LWLockPadded;
        fn GetSessionUserId() -> Oid;
        fn GetSysCacheOid(cache: c_int, column: AttrNumber, key1: Datum, key2: Datum, key3: Datum, key4: Datum) -> Oid;
        fn GetTempNamespaceState(schema: *mut Oid, toast_schema: *mut Oid);
        fn GetTopTransactionId() -> TransactionId;
        fn GetTopTransactionIdIfAny() -> TransactionId;
        fn GetTransactionSnapshot() -> *mut SnapshotData;
        fn GetUserIdAndSecContext(role: *mut Oid, flags: *mut c_int);
        fn GetUserNameFromId(role: Oid, is_missing_allowed: bool) -> *mut c_char;
        fn GetXLogInsertRecPtr() -> XLogRecPtr;
        fn GetXLogReplayRecPtr(timeline: *mut TimeLineID) -> XLogRecPtr;
        fn IsAbortedTransactionBlockState() -> bool;
        fn IsInParallelMode() -> bool;
        fn IsLogicalWorker() -> bool;
        fn InitProcessPhase2();
        fn InputFunctionCallSafe(
            info: *mut FmgrInfo, text: *mut c_char, parameter: Oid, modifier: c_int, error_context: *mut Node,
            result: *mut Datum
        ) -> bool;
        fn IsTransactionBlock() -> bool;
        fn IsTransactionOrTransactionBlock() -> bool;
        fn IsTransactionState() -> bool;
        fn LWLockAcquire(lock: *mut LWLock, mode: LWLockMode) -> bool;
        fn LWLockHeldByMe(lock: *mut LWLock) -> bool;
        fn LWLockRelease(lock: *mut LWLock);
        fn LockAcquire(
            tag: *const LOCKTAG, mode: c_int, is_for_session: bool, must_not_wait: bool
        ) -> LockAcquireResult;
        fn LockBuffer(buffer: c_int, mode: c_int);
        fn LockHeldByMe(tag: *const LOCKTAG, mode: c_int, may_be_stronger: bool) -> bool;
        fn LockRelationOid(relation: Oid, mode: c_int);
        fn LockRelease(tag: *const LOCKTAG, mode: c_int, is_for_session: bool) -> bool;
        fn LockReleaseSession(method: LOCKMETHODID);
        fn LogStandbySnapshot() -> XLogRecPtr;
        fn MarkBufferDirty(buffer: c_int);
        fn MemoryContextAllocZero(context: *mut MemoryContextData, size: usize) -> *mut c_void;
        fn MemoryContextRegisterResetCallback(context: *mut MemoryContextData, callback: *mut MemoryContextCallback);
        fn MemoryContextSetParent(context: *mut MemoryContextData, parent: *mut MemoryContextData);
        fn NewGUCNestLevel() -> c_int;
        fn PrefetchBuffer(relation: *mut RelationData, fork: ForkNumber, block: BlockNumber) -> PrefetchBufferResult;
        fn PrescanPreparedTransactions(xids: *mut *mut TransactionId, xid_count: *mut c_int) -> TransactionId;
        fn ProcArraySetReplicationSlotXmin(xmin: TransactionId, catalog_xmin: TransactionId, is_locked: bool);
        fn ProcessInterrupts();
        fn ProcessNotifyInterrupt(must_flush: bool);
        fn PushActiveSnapshot(snapshot: *mut SnapshotData);
        fn RangeVarGetRelidExtended(
            name: *const RangeVar, mode: c_int, flags: u32, callback: RangeVarGetRelidCallback, argument: *mut c_void
        ) -> Oid;
        fn ReadBuffer(relation: *mut RelationData, block: BlockNumber) -> c_int;
        fn ReadBufferExtended(
            relation: *mut RelationData, fork: ForkNumber, block: BlockNumber, mode: c_uint,
            strategy: *mut BufferAccessStrategyData
        ) -> c_int;
        fn RecordKnownAssignedTransactionIds(xid: TransactionId);
        fn RecoveryInProgress() -> bool;
        fn RegisterResourceReleaseCallback(callback: ResourceReleaseCallback, argument: *mut c_void);
        fn RegisterSubXactCallback(callback: SubXactCallback, argument: *mut c_void);
        fn RegisterXactCallback(callback: XactCallback, argument: *mut c_void);
        fn RelationBuildPublicationDesc(relation: *mut RelationData, description: *mut PublicationDesc);
        fn RelationClose(relation: *mut RelationData);
        fn RelationGetFKeyList(relation: *mut RelationData) -> *mut List;
        fn RelationGetIndexAttrBitmap(relation: *mut RelationData, kind: c_uint) -> *mut Bitmapset;
        fn RelationGetIndexList(relation: *mut RelationData) -> *mut List;
        fn RelationGetNumberOfBlocksInFork(relation: *mut RelationData, fork: ForkNumber) -> BlockNumber;
        fn RelationGetPartitionDesc(relation: *mut RelationData, must_omit_detached: bool) -> *mut PartitionDescData;
        fn RelationGetPartitionQual(relation: *mut RelationData) -> *mut List;
        fn RelationGetStatExtList(relation: *mut RelationData) -> *mut List;
        fn RelationIdGetRelation(relation: Oid) -> *mut RelationData;
        fn ReleaseBuffer(buffer: c_int);
        fn ReleaseCachedPlan(plan: *mut CachedPlan, owner: *mut ResourceOwnerData);
        fn ReleaseCatCacheList(list: *mut CatCList);
        fn ReleaseSysCache(row: *mut HeapTupleData);
        fn RelidByRelfilenumber(tablespace: Oid, file_number: Oid) -> Oid;
        fn ReplicationSlotCreate(
            name: *const c_char, is_logical: bool, persistency: ReplicationSlotPersistency, is_two_phase: bool,
            is_failover: bool, is_synced: bool
        );
        fn ReplicationSlotMarkDirty();
        fn ReplicationSlotRelease();
        fn ReplicationSlotSave();
        fn ReplicationSlotsComputeRequiredLSN();
        fn ReplicationSlotsComputeRequiredXmin(is_locked: bool);
        fn RequestCheckpoint(flags: c_int);
        fn ResetPlanCache();
        fn ResetSequenceCaches();
        fn ResourceOwnerGetParent(owner: *mut ResourceOwnerData) -> *mut ResourceOwnerData;
        fn RollbackAndReleaseCurrentSubTransaction();
        fn SPI_gettypeid(description: *mut TupleDescData, column: c_int) -> Oid;
        fn SaveCachedPlan(source: *mut CachedPlanSource);
        fn ScanKeyInit(
            key: *mut ScanKeyData, column: AttrNumber, strategy: StrategyNumber, function: Oid, value: Datum
        );
        fn SearchSysCache(cache: c_int, key1: Datum, key2: Datum, key3: Datum, key4: Datum) -> *mut HeapTupleData;
        fn SearchSysCache1(cache: c_int, key: Datum) -> *mut HeapTupleData;
        fn SearchSysCacheList(cache: c_int, key_count: c_int, key1: Datum, key2: Datum, key3: Datum) -> *mut CatCList;
        fn SetLatch(latch: *mut Latch);
        fn SetConfigOption(name: *const c_char, value: *const c_char, context: GucContext, source: GucSource);
        fn SetParallelStartTimestamps(transaction_time: TimestampTz, statement_time: TimestampTz);
        fn SetUserIdAndSecContext(role: Oid, flags: c_int);
        fn ShmemInitStruct(name: *const c_char, size: usize, exists: *mut bool) -> *mut c_void;
        fn StandbyRecoverPreparedTransactions();
        fn StandbyReleaseLockTree(xid: TransactionId, child_count: c_int, children: *mut TransactionId);
        fn StartTransactionCommand();
        fn StorePreparedStatement(name: *const c_char, source: *mut CachedPlanSource, is_from_sql: bool);
        fn SubTransGetParent(xid: TransactionId) -> TransactionId;
        fn SyncRepCleanupAtProcExit();
        fn SysCacheGetAttr(cache: c_int, row: *mut HeapTupleData, column: AttrNumber, is_null: *mut bool) -> Datum;
        fn SysCacheGetAttrNotNull(cache: c_int, row: *mut HeapTupleData, column: AttrNumber) -> Datum;
        fn TransactionIdIsCurrentTransactionId(xid: TransactionId) -> bool;
        fn TransactionIdIsInProgress(xid: TransactionId) -> bool;
        fn TransactionStartedDuringRecovery() -> bool;
        fn UnlockReleaseBuffer(buffer: c_int);
        fn UnregisterXactCallback(callback: XactCallback, argument: *mut c_void);
        fn TransactionIdPrecedes(first: TransactionId, second: TransactionId) -> bool;
        fn WALReadFromBuffers(output: *mut c_char, lsn: XLogRecPtr, byte_count: usize, timeline: TimeLineID) -> usize;
        fn XLOGShmemSize() -> usize;
        fn XLogBeginInsert();
        fn XLogFlush(lsn: XLogRecPtr);
        fn XLogInsert(resource_manager: RmgrId, info: u8) -> XLogRecPtr;
        fn XLogRegisterData(data: *const c_void, length: u32);
        fn XLogRestorePoint(name: *const c_char) -> XLogRecPtr;
        fn XLogSetAsyncXactLSN(lsn: XLogRecPtr);
        fn XLogSetRecordFlags(flags: u8);
        fn XactLockTableWait(
            xid: TransactionId, relation: *mut RelationData, row: *mut ItemPointerData, operation: XLTW_Oper
        );
        fn XidInMVCCSnapshot(xid: TransactionId, snapshot: *mut SnapshotData) -> bool;
        fn _bt_checkkeys(
            scan: *mut IndexScanDescData, state: *mut BTReadPageState, has_array_keys: bool, tuple: *mut IndexTupleData,
            attribute_count: c_int
        ) -> bool;
        fn _bt_compare(
            index: *mut RelationData, key: *mut BTScanInsertData, page: *mut c_char, offset_number: uint16
        ) -> c_int;
        fn _bt_freestack(stack: *mut BTStackData);
        fn _bt_getroot(index: *mut RelationData, table: *mut RelationData, access: c_int) -> c_int;
        fn _bt_getrootheight(index: *mut RelationData) -> c_int;
        fn _bt_mkscankey(index: *mut RelationData, tuple: *mut IndexTupleData) -> *mut BTScanInsertData;
        fn _bt_search(
            index: *mut RelationData, table: *mut RelationData, key: *mut BTScanInsertData, leaf_buffer: *mut c_int,
            access: c_int
        ) -> *mut BTStackData;
        fn aclcheck_error(result: AclResult, object_type: ObjectType, name: *const c_char);
        fn assign_synchronous_commit(level: c_int, extra: *mut c_void);
        fn assign_synchronous_standby_names(value: *const c_char, extra: *mut c_void);
        fn before_shmem_exit(callback: pg_on_exit_callback, argument: Datum);
        fn btendscan(scan: *mut IndexScanDescData);
        fn btgettuple(scan: *mut IndexScanDescData, direction: ScanDirection) -> bool;
        fn check_synchronous_standby_names(value: *mut *mut c_char, extra: *mut *mut c_void, source: GucSource) -> bool;
        fn check_transaction_read_only(value: *mut bool, extra: *mut *mut c_void, source: GucSource) -> bool;
        fn copyObjectImpl(node: *const c_void) -> *mut c_void;
        fn cstring_to_text(value: *const c_char) -> *mut text;
        fn die(signal: c_int);
        fn disable_timeout(timeout: TimeoutId, must_keep_indicator: bool);
        fn enable_timeout_after(timeout: TimeoutId, delay_ms: c_int);
        fn enable_timeout_at(timeout: TimeoutId, time: TimestampTz);
        fn errcode(code: c_int) -> c_int;
        fn exprType(expression: *const Node) -> Oid;
        fn expression_tree_walker_impl(node: *mut Node, walker: tree_walker_callback, context: *mut c_void) -> bool;
        fn geterrcode() -> c_int;
        fn HistoricSnapshotActive() -> bool;
        fn HoldingBufferPinThatDelaysRecovery() -> bool;
        fn errfinish(file: *const c_char, line: c_int, function: *const c_char);
        fn errstart(level: c_int, domain: *const c_char) -> bool;
        fn find_option(
            name: *const c_char, should_create: bool, is_missing_allowed: bool, level: c_int
        ) -> *mut config_generic;
        fn fmgr_info(function: Oid, info: *mut FmgrInfo);
        fn fmgr_info_copy(destination: *mut FmgrInfo, source: *mut FmgrInfo, context: *mut MemoryContextData);
        fn fmgr_symbol(function: Oid, library: *mut *mut c_char, symbol: *mut *mut c_char);
        fn func_volatile(function: Oid) -> c_char;
        fn getBaseType(type_oid: Oid) -> Oid;
        fn getTypeInputInfo(type_oid: Oid, function: *mut Oid, parameter: *mut Oid);
        fn get_attname(relation: Oid, column: AttrNumber, is_missing_allowed: bool) -> *mut c_char;
        fn get_atttype(relation: Oid, column: AttrNumber) -> Oid;
        fn get_backup_status() -> SessionBackupState;
        fn get_attnum(relation: Oid, name: *const c_char) -> AttrNumber;
        fn get_database_name(database: Oid) -> *mut c_char;
        fn get_func_leakproof(function: Oid) -> bool;
        fn get_func_name(function: Oid) -> *mut c_char;
        fn get_multirange_range(multirange: Oid) -> Oid;
        fn get_namespace_name(schema: Oid) -> *mut c_char;
        fn get_namespace_oid(name: *const c_char, is_missing_allowed: bool) -> Oid;
        fn get_partition_ancestors(partition: Oid) -> *mut List;
        fn get_range_subtype(range: Oid) -> Oid;
        fn get_rel_name(relation: Oid) -> *mut c_char;
        fn get_rel_namespace(relation: Oid) -> Oid;
        fn get_rel_persistence(relation: Oid) -> c_char;
        fn get_rel_relam(relation: Oid) -> Oid;
        fn get_rel_relispartition(relation: Oid) -> bool;
        fn get_rel_relkind(relation: Oid) -> c_char;
        fn get_role_oid(name: *const c_char, is_missing_allowed: bool) -> Oid;
        fn get_timeout_active(timeout: TimeoutId) -> bool;
        fn get_timeout_finish_time(timeout: TimeoutId) -> TimestampTz;
        fn guc_free(pointer: *mut c_void);
        fn guc_strdup(level: c_int, text: *const c_char) -> *mut c_char;
        fn has_rolreplication(role: Oid) -> bool;
        fn has_subclass(relation: Oid) -> bool;
        fn hash_bytes_extended(bytes: *const u8, length: c_int, seed: u64) -> u64;
        fn hash_create(name: *const c_char, capacity: long, control: *const HASHCTL, flags: c_int) -> *mut HTAB;
        fn hash_destroy(table: *mut HTAB);
        fn hash_get_num_entries(table: *mut HTAB) -> long;
        fn hash_search(table: *mut HTAB, key: *const c_void, action: HASHACTION, was_found: *mut bool) -> *mut c_void;
        fn hash_seq_init(scan: *mut HASH_SEQ_STATUS, table: *mut HTAB);
        fn hash_seq_search(scan: *mut HASH_SEQ_STATUS) -> *mut c_void;
        fn heap_copytuple(row: *mut HeapTupleData) -> *mut HeapTupleData;
        fn index_getprocid(index: *mut RelationData, column: AttrNumber, support_number: uint16) -> Oid;
        fn isAnyTempNamespace(schema: Oid) -> bool;
        fn list_append_unique_oid(list: *mut List, oid: Oid) -> *mut List;
        fn list_delete_nth_cell(list: *mut List, index: c_int) -> *mut List;
        fn load_file(path: *const c_char, is_restricted: bool);
        fn log_newpage(
            relation: *mut RelFileLocator, fork: ForkNumber, block: BlockNumber, page: *mut c_char, is_standard: bool
        ) -> XLogRecPtr;
        fn log_newpage_buffer(buffer: c_int, is_standard: bool) -> XLogRecPtr;
        fn log_smgrcreate(relation: *const RelFileLocator, fork: ForkNumber);
        fn lookup_type_cache(type_id: Oid, flags: c_int) -> *mut TypeCacheEntry;
        fn makeStringInfo() -> *mut StringInfoData;
        fn nextval_internal(sequence: Oid, must_check_permissions: bool) -> i64;
        fn object_aclcheck(class: Oid, object: Oid, role: Oid, mode: AclMode) -> AclResult;
        fn on_proc_exit(callback: pg_on_exit_callback, argument: Datum);
        fn palloc0(size: usize) -> *mut c_void;
        fn pfree(allocation: *mut c_void);
        fn pg_analyze_and_rewrite_fixedparams(
            statement: *mut RawStmt, query: *const c_char, parameter_types: *const Oid, parameter_count: c_int,
            environment: *mut QueryEnvironment
        ) -> *mut List;
        fn pg_class_aclcheck(relation: Oid, role: Oid, mode: AclMode) -> AclResult;
        fn pg_strong_random(buffer: *mut c_void, length: usize) -> bool;
        fn pgstat_before_server_shutdown(exit_code: c_int, argument: Datum);
        fn pgstat_fetch_stat_tabentry(table: Oid) -> *mut PgStat_StatTabEntry;
        fn pgstat_get_xact_stack_level(level: c_int) -> *mut PgStat_SubXactStatus;
        fn pgstat_prep_database_pending(database: Oid) -> *mut PgStat_StatDBEntry;
        fn planstate_tree_walker_impl(
            state: *mut PlanState, walker: planstate_tree_walker_callback, context: *mut c_void
        ) -> bool;
        fn pnstrdup(text: *const c_char, length: usize) -> *mut c_char;
        fn populate_compact_attribute(description: *mut TupleDescData, index: c_int);
        fn pq_buffer_remaining_data() -> i64;
        fn pq_getbyte() -> c_int;
        fn pq_getbytes(buffer: *mut c_void, length: usize) -> c_int;
        fn pq_getmessage(buffer: *mut StringInfoData, max_length: c_int) -> c_int;
        fn pq_peekbyte() -> c_int;
        fn pq_startmsgread();
        fn pstrdup(text: *const c_char) -> *mut c_char;
        fn quote_qualified_identifier(qualifier: *const c_char, name: *const c_char) -> *mut c_char;
        fn raw_parser(query: *const c_char, mode: RawParseMode) -> *mut List;
        fn set_config_option(
            name: *const c_char, value: *const c_char, context: GucContext, source: GucSource, action: GucAction,
            should_change: bool, level: c_int, is_reload: bool
        ) -> c_int;
        fn set_config_option_ext(
            name: *const c_char, value: *const c_char, context: GucContext, source: GucSource, role: Oid,
            action: GucAction, should_change: bool, level: c_int, is_reload: bool
        ) -> c_int;
        fn smgrGetPendingDeletes(is_commit: bool, files: *mut *mut RelFileLocator) -> c_int;
        fn smgrexists(files: *mut SMgrRelationData, fork: ForkNumber) -> bool;
        fn standard_ExecutorEnd(query: *mut QueryDesc);
        fn standard_ExecutorStart(query: *mut QueryDesc, flags: c_int);
        fn standard_ProcessUtility(
            statement: *mut PlannedStmt, text: *const c_char, is_tree_read_only: bool, context: ProcessUtilityContext,
            parameters: *mut ParamListInfoData, environment: *mut QueryEnvironment, destination: *mut DestReceiver,
            completion: *mut QueryCompletion
        );
        fn standard_planner(
            query: *mut Query, text: *const c_char, cursor_options: c_int, parameters: *mut ParamListInfoData
        ) -> *mut PlannedStmt;
        fn stmt_requires_parse_analysis(statement: *mut RawStmt) -> bool;
        fn superuser() -> bool;
        fn superuser_arg(role: Oid) -> bool;
        fn systable_beginscan(
            table: *mut RelationData, index: Oid, may_use_index: bool, snapshot: *mut SnapshotData, key_count: c_int,
            keys: *mut ScanKeyData
        ) -> *mut SysScanDescData;
        fn systable_endscan(scan: *mut SysScanDescData);
        fn systable_getnext(scan: *mut SysScanDescData) -> *mut HeapTupleData;
        fn table_close(table: *mut RelationData, lock_mode: c_int);
        fn table_open(table: Oid, lock_mode: c_int) -> *mut RelationData;
        fn table_slot_create(relation: *mut RelationData, slots: *mut *mut List) -> *mut TupleTableSlot;
        fn text_to_cstring(value: *const text) -> *mut c_char;
        fn try_relation_open(relation: Oid, lock_mode: c_int) -> *mut RelationData;
        fn type_is_enum(type_oid: Oid) -> bool;
        fn visibilitymap_get_status(relation: *mut RelationData, block: BlockNumber, buffer: *mut c_int) -> u8;
        fn xactGetCommittedInvalidationMessages(
            messages: *mut *mut SharedInvalidationMessage, affects_init_file: *mut bool
        ) -> c_int;
    }

    variadic_functions {
        fn errmsg_internal(format: *const c_char) -> c_int;
    }
}
