// Everything that the shim uses from PostgreSQL. tests/headers.rs checks each item against the server's headers.
// A structure lists only the fields that the shim uses, with their offsets.

declare_postgres_interface! {
    integers {
        BackendType = c_uint; BlockNumber = u32; CommandTag = c_uint; Datum = usize; ForkNumber = c_int;
        GucContext = c_uint; GucSource = c_uint; ProcessUtilityContext = c_uint; RmgrId = u8; TimeLineID = u32;
        GucAction = c_uint; ObjectAccessType = c_uint; Oid = u32; TransactionId = u32; XLogRecPtr = u64; XactEvent = c_uint;
        AttrNumber = i16; CmdType = c_uint; TimestampTz = i64; XLTW_Oper = c_uint;
        ReplicationSlotPersistency = c_uint; AclMode = u64; AclResult = c_uint;
        ObjectType = c_uint; LogStmtLevel = c_uint; SubTransactionId = u32; SubXactEvent = c_uint;
    }

    constants {
        CHECKPOINT_FORCE: c_int = 8;
        CHECKPOINT_IMMEDIATE: c_int = 4;
        CHECKPOINT_WAIT: c_int = 0x20;
        Anum_pg_proc_probin: AttrNumber = 27;
        BOOTSTRAP_SUPERUSERID: Oid = 10;
        CMDTAG_CHECKPOINT: CommandTag = 48;
        CMD_DELETE: CmdType = 4;
        CMD_UPDATE: CmdType = 2;
        DatabaseRelationId: Oid = 1262;
        DescriptionRelationId: Oid = 2609;
        LargeObjectMetadataRelationId: Oid = 2995;
        LargeObjectRelationId: Oid = 2613;
        FirstGenbkiObjectId: Oid = 10000;
        FrozenTransactionId: TransactionId = 2;
        GUC_ACTION_SAVE: GucAction = 2;
        PROCOID: c_int = 47;
        SEQRELID: c_int = 61;
        Anum_pg_sequence_seqincrement: AttrNumber = 4;
        F_PG_SEQUENCE_LAST_VALUE: Oid = 4032;
        ACL_EXECUTE: AclMode = 128;
        OBJECT_FUNCTION: ObjectType = 19;
        ACL_UPDATE: AclMode = 4;
        ACLCHECK_OK: AclResult = 0;
        RowExclusiveLock: c_int = 3;
        XLTW_None: XLTW_Oper = 0;
        B_INVALID: BackendType = 0;
        B_BACKEND: BackendType = 1;
        B_AUTOVAC_WORKER: BackendType = 4;
        B_WAL_SENDER: BackendType = 6;
        B_SLOTSYNC_WORKER: BackendType = 7;
        B_ARCHIVER: BackendType = 9;
        B_CHECKPOINTER: BackendType = 11;
        B_STARTUP: BackendType = 13;
        B_WAL_RECEIVER: BackendType = 14;
        BUFFER_LOCK_EXCLUSIVE: c_int = 2;
        BUFFER_LOCK_SHARE: c_int = 1;
        RBM_ZERO_AND_LOCK: c_uint = 1;
        RBM_ZERO_AND_CLEANUP_LOCK: c_uint = 2;
        BM_DIRTY: u32 = 1 << 23;
        BM_VALID: u32 = 1 << 24;
        BM_PERMANENT: u32 = 1 << 31;
        BUF_USAGECOUNT_MASK: u32 = 15 << 18;
        BUF_USAGECOUNT_SHIFT: u32 = 18;
        BUFFERDESC_PAD_TO_SIZE: usize = 64;
        LWLOCK_PADDED_SIZE: usize = 128;
        F_SETSEED: Oid = 1599;
        LOG_SERVER_ONLY: c_int = 16;
        ERROR: c_int = 21;
        FATAL: c_int = 22;
        PANIC: c_int = 23;
        GUC_NO_SHOW_ALL: c_int = 4;
        GUC_DISALLOW_IN_FILE: c_int = 0x100;
        GUC_ACTION_SET: GucAction = 0;
        FirstNormalObjectId: Oid = 16384;
        LOGSTMT_DDL: LogStmtLevel = 1;
        PERFORM_DELETION_INTERNAL: c_int = 1;
        PROCESS_UTILITY_SUBCOMMAND: ProcessUtilityContext = 3;
        RelationRelationId: Oid = 1259;
        SUBXACT_EVENT_ABORT_SUB: SubXactEvent = 2;
        OAT_POST_CREATE: ObjectAccessType = 0;
        OAT_DROP: ObjectAccessType = 1;
        OAT_POST_ALTER: ObjectAccessType = 2;
        OAT_TRUNCATE: ObjectAccessType = 5;
        OAT_FUNCTION_EXECUTE: ObjectAccessType = 4;
        NoLock: c_int = 0;
        PGC_POSTMASTER: GucContext = 1;
        PGC_BACKEND: GucContext = 4;
        PGC_SUSET: GucContext = 5;
        PGC_S_ARGV: GucSource = 4;
        PGC_S_SESSION: GucSource = 13;
        RBM_ZERO_ON_ERROR: c_uint = 3;
        RM_XLOG_ID: RmgrId = 0;
        RM_MIN_CUSTOM_ID: usize = 128;
        RM_MAX_CUSTOM_ID: usize = 255;
        RVR_MISSING_OK: u32 = 1;
        RS_PERSISTENT: ReplicationSlotPersistency = 0;
        SUBXIDS_IN_ARRAY: c_uint = 0;
        SYNCHRONOUS_COMMIT_OFF: c_int = 0;
        SYNCHRONOUS_COMMIT_REMOTE_FLUSH: c_int = 3;
        SYNC_REP_WAITING: c_int = 1;
        SYNC_REP_WAIT_COMPLETE: c_int = 2;
        T_AlterTableStmt: c_uint = 146;
        T_CustomScan: c_uint = 355;
        WAIT_EVENT_ARCHIVER_MAIN: u32 = 0x0500_0000;
        XACT_EVENT_COMMIT: XactEvent = 0;
        XACT_EVENT_ABORT: XactEvent = 2;
        XACT_EVENT_PREPARE: XactEvent = 4;
        XACT_EVENT_PRE_COMMIT: XactEvent = 5;
        XACT_EVENT_PRE_PREPARE: XactEvent = 7;
        XLOG_MARK_UNIMPORTANT: u8 = 0x02;
        XLOG_NOOP: u8 = 0x20;
    }

    expressions {
        SLOT_DATABASE_OFFSET = 64 => "offsetof(ReplicationSlotPersistentData, database)";
        XID_GEN_LOCK_INDEX = 3 => "(LWLockPadded *) XidGenLock - MainLWLockArray";
        PROC_ARRAY_LOCK_INDEX = 4 => "(LWLockPadded *) ProcArrayLock - MainLWLockArray";
        NOTIFY_QUEUE_LOCK_INDEX = 27 => "(LWLockPadded *) NotifyQueueLock - MainLWLockArray";
        BOOLEAN_SHOW_HOOK_OFFSET = 176 => "offsetof(struct config_bool, show_hook)";
        BUILTIN_FUNCTION_OFFSET = 16 => "offsetof(FmgrBuiltin, func)";
        BUILTIN_SIZE = 24 => "sizeof(FmgrBuiltin)";
        FUNCTION_ARGUMENTS_OFFSET = 32 => "offsetof(FunctionCallInfoBaseData, args[0].value)";
        FUNCTION_ARGUMENT_SIZE = 16 => "sizeof(NullableDatum)";
        BUFFER_TAG_OFFSET = 0 => "offsetof(BufferDesc, tag)";
        BUFFER_STATE_OFFSET = 24 => "offsetof(BufferDesc, state.value)";
        STRING_CHECK_HOOK_OFFSET = 160 => "offsetof(struct config_string, check_hook)";
        STRING_ASSIGN_HOOK_OFFSET = 168 => "offsetof(struct config_string, assign_hook)";
        NONDEFAULT_LINK_OFFSET = 88 => "offsetof(struct config_generic, nondef_link)";
        PORT_CLIENT_ADDRESS_OFFSET = 152 => "offsetof(Port, raddr.addr)";
        STATUS_CLIENT_ADDRESS_OFFSET = 56 => "offsetof(PgBackendStatus, st_clientaddr.addr)";
        WORKER_NAME_OFFSET = 0 => "offsetof(BackgroundWorker, bgw_name)";
        WORKER_LIBRARY_OFFSET = 204 => "offsetof(BackgroundWorker, bgw_library_name)";
        LOCATOR_SIZE = 12 => "sizeof(RelFileLocator)";
        RELATION_LOCATOR_OFFSET = 0 => "offsetof(RelationData, rd_locator)";
        RELATION_NAME_OFFSET = 4 => "offsetof(FormData_pg_class, relname)";
        SLOT_DATA_OFFSET = 24 => "offsetof(ReplicationSlot, data)";
        SLOT_DATA_SIZE = 184 => "sizeof(ReplicationSlotPersistentData)";
        RMGR_DATA_SIZE = 64 => "sizeof(RmgrData)";
    }

    structures {
        AlterSystemStmt { setstmt: *mut VariableSetStmt = 8 }
        AlterTableStmt { relation: *mut RangeVar = 8 }
        BackgroundWorker { bgw_flags: c_int = 192, bgw_restart_time: c_int = 200, bgw_notify_pid: c_int = 1464 }
        BufferDescPadded {}
        BufferTag { spcOid: u32 = 0, dbOid: u32 = 4, relNumber: u32 = 8, forkNum: ForkNumber = 12, blockNum: u32 = 16 }
        CreateTableSpaceStmt { location: *mut c_char = 24 }
        DestReceiver {}
        ErrorContextCallback {}
        ErrorData { elevel: c_int = 0, output_to_server: bool = 4, funcname: *const c_char = 24, sqlerrcode: c_int = 48, message: *mut c_char = 56, detail: *mut c_char = 64 }
        FormData_pg_class { oid: Oid = 0, relnamespace: Oid = 68, relpersistence: c_char = 118, relkind: c_char = 119 }
        FmgrBuiltin { funcName: *const c_char = 8 }
        HeapTupleData {}
        HeapTupleHeaderData {}
        ItemPointerData {}
        LockStmt { mode: c_int = 16 }
        text {}
        LWLock {}
        LWLockPadded {}
        Node {}
        ObjectAccessDrop { dropflags: c_int = 0 }
        ObjectAccessPostCreate { is_internal: bool = 0 }
        PGPROC { waitLSN: XLogRecPtr = 152, syncRepState: c_int = 160 }
        ParamListInfoData {}
        PgBackendStatus { st_changecount: c_int = 0, st_clienthostname: *mut c_char = 192 }
        PgStat_StatTabEntry { live_tuples: i64 = 72 }
        PgStat_SubXactStatus { first: *mut PgStat_TableXactStatus = 40 }
        PgStat_TableStatus { id: Oid = 0 }
        PgStat_TableXactStatus {
            tuples_updated: i64 = 8, tuples_deleted: i64 = 16, parent: *mut PgStat_TableStatus = 72,
            next: *mut PgStat_TableXactStatus = 80
        }
        EState { es_processed: u64 = 208 }
        Plan {}
        PlannedStmt { jitFlags: c_int = 32, planTree: *mut Plan = 40, relationOids: *mut List = 120, utilityStmt: *mut Node = 144, stmt_location: c_int = 152, stmt_len: c_int = 156 }
        Port { sock: c_int = 0, remote_host: *mut c_char = 288, remote_port: *mut c_char = 312, database_name: *mut c_char = 384, user_name: *mut c_char = 392, cmdline_options: *mut c_char = 400, guc_options: *mut List = 408, application_name: *mut c_char = 416, hba: *mut HbaLine = 424 }
        HbaLine {}
        List { length: c_int = 4, elements: *mut ListCell = 16 }
        ListCell {}
        PortalData {}
        QueryCompletion {}
        QueryDesc { operation: CmdType = 0, plannedstmt: *mut PlannedStmt = 8, estate: *mut EState = 80 }
        QueryEnvironment {}
        RelFileLocator { spcOid: Oid = 0, dbOid: Oid = 4, relNumber: Oid = 8 }
        RelationData { rd_rel: *mut FormData_pg_class = 56 }
        ReplicationSlot { effective_xmin: TransactionId = 12, effective_catalog_xmin: TransactionId = 16 }
        ReplicationSlotPersistentData { persistency: ReplicationSlotPersistency = 68, xmin: TransactionId = 72, catalog_xmin: TransactionId = 76, restart_lsn: XLogRecPtr = 80 }
        RmgrData { rm_name: *const c_char = 0 }
        RunningTransactionsData {
            xcnt: c_int = 0, subxcnt: c_int = 4, subxid_status: c_uint = 8, nextXid: TransactionId = 12,
            oldestRunningXid: TransactionId = 16, xids: *mut TransactionId = 32
        }
        RangeVar {}
        SockAddr { salen: u32 = 128 }
        VariableSetStmt { name: *mut c_char = 8 }
        GucStack {}
        config_generic {
            name: *const c_char = 0, flags: c_int = 32, source: GucSource = 44, reset_source: GucSource = 48,
            vartype: c_uint = 36, scontext: GucContext = 52, srole: Oid = 60, stack: *mut GucStack = 72
        }
        sigset_t {}
        dlist_node { prev: *mut dlist_node = 0, next: *mut dlist_node = 8 }
    }

    callbacks {
        fn ClientAuthentication_hook_type(port: *mut Port, status: c_int);
        fn ExecutorEnd_hook_type(query: *mut QueryDesc);
        fn ExecutorStart_hook_type(query: *mut QueryDesc, flags: c_int);
        fn GucStringCheckHook(value: *mut *mut c_char, extra: *mut *mut c_void, source: GucSource) -> bool;
        fn GucStringAssignHook(value: *const c_char, extra: *mut c_void);
        fn GucShowHook() -> *const c_char;
        fn ProcessUtility_hook_type(
            statement: *mut PlannedStmt, text: *const c_char, is_tree_read_only: bool, context: ProcessUtilityContext,
            parameters: *mut ParamListInfoData, environment: *mut QueryEnvironment, destination: *mut DestReceiver,
            completion: *mut QueryCompletion
        );
        fn RangeVarGetRelidCallback(name: *const RangeVar, relation: Oid, previous_relation: Oid, argument: *mut c_void);
        fn SubXactCallback(event: SubXactEvent, id: SubTransactionId, parent: SubTransactionId, argument: *mut c_void);
        fn XactCallback(event: XactEvent, argument: *mut c_void);
        fn emit_log_hook_type(error: *mut ErrorData);
        fn object_access_hook_type(access: ObjectAccessType, class: Oid, object: Oid, column: c_int, argument: *mut c_void);
        fn pg_on_exit_callback(exit_code: c_int, argument: Datum);
        fn shmem_request_hook_type();
    }

    variables {
        ActivePortal: *mut PortalData;
        BufferBlocks: *mut c_char;
        BufferDescriptors: *mut BufferDescPadded;
        ClientAuthInProgress: bool;
        ClientAuthentication_hook: ClientAuthentication_hook_type;
        CritSectionCount: u32;
        DataDir: *mut c_char;
        ExecutorEnd_hook: ExecutorEnd_hook_type;
        ExecutorStart_hook: ExecutorStart_hook_type;
        ExitOnAnyError: bool;
        GUC_check_errmsg_string: *mut c_char;
        InterruptPending: c_int;
        IsUnderPostmaster: bool;
        MainLWLockArray: *mut LWLockPadded;
        MyBEEntry: *mut PgBackendStatus;
        MyBackendType: BackendType;
        MyBgworkerEntry: *mut BackgroundWorker;
        MyDatabaseId: Oid;
        MyProc: *mut PGPROC;
        MyProcPort: *mut Port;
        MyReplicationSlot: *mut ReplicationSlot;
        NBuffers: c_int;
        ParallelWorkerNumber: c_int;
        PostPortNumber: c_int;
        PostmasterPid: c_int;
        ProcDiePending: c_int;
        ProcLastRecPtr: XLogRecPtr;
        ProcessUtility_hook: ProcessUtility_hook_type;
        QueryCancelPending: c_int;
        UnBlockSig: sigset_t;
        XactLastCommitEnd: XLogRecPtr;
        XactLastRecEnd: XLogRecPtr;
        XactReadOnly: bool;
        creating_extension: bool;
        debug_query_string: *const c_char;
        jit_enabled: bool;
        emit_log_hook: emit_log_hook_type;
        object_access_hook: object_access_hook_type;
        error_context_stack: *mut ErrorContextCallback;
        my_wait_event_info: *mut u32;
        pgstat_track_counts: bool;
        proc_exit_inprogress: bool;
        shmem_request_hook: shmem_request_hook_type;
        synchronous_commit: c_int;
    }

    arrays {
        RmgrTable: RmgrData;
        fmgr_builtins: FmgrBuiltin;
    }

    functions {
        fn CheckPointReplicationSlots(is_shutdown: bool);
        fn CountDBBackends(database: Oid) -> c_int;
        fn CreateCommandTag(statement: *mut Node) -> CommandTag;
        fn DefineCustomStringVariable(
            name: *const c_char, description: *const c_char, details: *const c_char, value: *mut *mut c_char,
            default_value: *const c_char, context: GucContext, flags: c_int, check_hook: GucStringCheckHook,
            assign_hook: GucStringAssignHook, show_hook: GucShowHook
        );
        fn DropDatabaseBuffers(database: Oid);
        fn EvictUnpinnedBuffer(buffer: c_int, was_flushed: *mut bool) -> bool;
        fn FlushDatabaseBuffers(database: Oid);
        fn FlushOneBuffer(buffer: c_int);
        fn ForceSyncCommit();
        fn GetAttributeByNum(row: *mut HeapTupleHeaderData, column: AttrNumber, is_null: *mut bool) -> Datum;
        fn GetAuthenticatedUserId() -> Oid;
        fn GetCommandLogLevel(statement: *mut Node) -> LogStmtLevel;
        fn GetCommandTagName(tag: CommandTag) -> *const c_char;
        fn GetConfigOption(name: *const c_char, is_missing_allowed: bool, is_restricted: bool) -> *const c_char;
        fn GetCurrentReplayRecPtr(timeline: *mut TimeLineID) -> XLogRecPtr;
        fn GetCurrentStatementStartTimestamp() -> i64;
        fn GetCurrentSubTransactionId() -> SubTransactionId;
        fn GetCurrentTransactionStartTimestamp() -> TimestampTz;
        fn GetFakeLSNForUnloggedRel() -> XLogRecPtr;
        fn GetFlushRecPtr(timeline: *mut TimeLineID) -> XLogRecPtr;
        fn GetRedoRecPtr() -> XLogRecPtr;
        fn GetRunningTransactionData() -> *mut RunningTransactionsData;
        fn GetTopTransactionId() -> TransactionId;
        fn GetTopTransactionIdIfAny() -> TransactionId;
        fn GetUserIdAndSecContext(role: *mut Oid, flags: *mut c_int);
        fn GetUserNameFromId(role: Oid, is_missing_allowed: bool) -> *mut c_char;
        fn GetXLogInsertRecPtr() -> XLogRecPtr;
        fn IsAbortedTransactionBlockState() -> bool;
        fn IsLogicalWorker() -> bool;
        fn LWLockHeldByMe(lock: *mut LWLock) -> bool;
        fn LWLockRelease(lock: *mut LWLock);
        fn LockBuffer(buffer: c_int, mode: c_int);
        fn LockRelationOid(relation: Oid, mode: c_int);
        fn LogStandbySnapshot() -> XLogRecPtr;
        fn MarkBufferDirty(buffer: c_int);
        fn RangeVarGetRelidExtended(
            name: *const RangeVar, mode: c_int, flags: u32, callback: RangeVarGetRelidCallback, argument: *mut c_void
        ) -> Oid;
        fn RecoveryInProgress() -> bool;
        fn RegisterSubXactCallback(callback: SubXactCallback, argument: *mut c_void);
        fn RegisterXactCallback(callback: XactCallback, argument: *mut c_void);
        fn RelationClose(relation: *mut RelationData);
        fn RelationIdGetRelation(relation: Oid) -> *mut RelationData;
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
        fn guc_strdup(level: c_int, text: *const c_char) -> *mut c_char;
        fn guc_free(pointer: *mut c_void);
        fn check_synchronous_standby_names(value: *mut *mut c_char, extra: *mut *mut c_void, source: GucSource) -> bool;
        fn assign_synchronous_standby_names(value: *const c_char, extra: *mut c_void);
        fn SetConfigOption(name: *const c_char, value: *const c_char, context: GucContext, source: GucSource);
        fn SetUserIdAndSecContext(role: Oid, flags: c_int);
        fn ShmemInitStruct(name: *const c_char, size: usize, exists: *mut bool) -> *mut c_void;
        fn SyncRepCleanupAtProcExit();
        fn ReleaseSysCache(row: *mut HeapTupleData);
        fn SearchSysCache1(cache: c_int, key: Datum) -> *mut HeapTupleData;
        fn SysCacheGetAttr(cache: c_int, row: *mut HeapTupleData, column: AttrNumber, is_null: *mut bool) -> Datum;
        fn TransactionIdIsInProgress(xid: TransactionId) -> bool;
        fn UnlockReleaseBuffer(buffer: c_int);
        fn WALReadFromBuffers(output: *mut c_char, lsn: XLogRecPtr, byte_count: usize, timeline: TimeLineID) -> usize;
        fn XactLockTableWait(xid: TransactionId, relation: *mut RelationData, row: *mut ItemPointerData, operation: XLTW_Oper);
        fn XLOGShmemSize() -> usize;
        fn XLogBeginInsert();
        fn XLogFlush(lsn: XLogRecPtr);
        fn XLogInsert(resource_manager: RmgrId, info: u8) -> XLogRecPtr;
        fn XLogRegisterData(data: *const c_void, length: u32);
        fn XLogRestorePoint(name: *const c_char) -> XLogRecPtr;
        fn XLogSetAsyncXactLSN(lsn: XLogRecPtr);
        fn XLogSetRecordFlags(flags: u8);
        fn aclcheck_error(result: AclResult, object_type: ObjectType, name: *const c_char);
        fn assign_synchronous_commit(level: c_int, extra: *mut c_void);
        fn cstring_to_text(value: *const c_char) -> *mut text;
        fn text_to_cstring(value: *const text) -> *mut c_char;
        fn errcode(code: c_int) -> c_int;
        fn die(signal: c_int);
        fn errfinish(file: *const c_char, line: c_int, function: *const c_char);
        fn errstart(level: c_int, domain: *const c_char) -> bool;
        fn find_option(name: *const c_char, should_create: bool, is_missing_allowed: bool, level: c_int) -> *mut config_generic;
        fn fmgr_symbol(function: Oid, library: *mut *mut c_char, symbol: *mut *mut c_char);
        fn get_database_name(database: Oid) -> *mut c_char;
        fn get_func_name(function: Oid) -> *mut c_char;
        fn get_namespace_name(schema: Oid) -> *mut c_char;
        fn get_partition_ancestors(partition: Oid) -> *mut List;
        fn get_rel_name(relation: Oid) -> *mut c_char;
        fn get_rel_namespace(relation: Oid) -> Oid;
        fn get_rel_persistence(relation: Oid) -> c_char;
        fn get_rel_relispartition(relation: Oid) -> bool;
        fn get_rel_relkind(relation: Oid) -> c_char;
        fn get_role_oid(name: *const c_char, is_missing_allowed: bool) -> Oid;
        fn has_rolreplication(role: Oid) -> bool;
        fn hash_bytes_extended(bytes: *const u8, length: c_int, seed: u64) -> u64;
        fn load_file(path: *const c_char, is_restricted: bool);
        fn log_newpage(
            relation: *mut RelFileLocator, fork: ForkNumber, block: BlockNumber, page: *mut c_char, is_standard: bool
        ) -> XLogRecPtr;
        fn object_aclcheck(class: Oid, object: Oid, role: Oid, mode: AclMode) -> AclResult;
        fn log_newpage_buffer(buffer: c_int, is_standard: bool) -> XLogRecPtr;
        fn log_smgrcreate(relation: *const RelFileLocator, fork: ForkNumber);
        fn on_proc_exit(callback: pg_on_exit_callback, argument: Datum);
        fn pg_class_aclcheck(relation: Oid, role: Oid, mode: AclMode) -> AclResult;
        fn pgstat_before_server_shutdown(exit_code: c_int, argument: Datum);
        fn pgstat_fetch_stat_tabentry(table: Oid) -> *mut PgStat_StatTabEntry;
        fn pgstat_get_xact_stack_level(level: c_int) -> *mut PgStat_SubXactStatus;
        fn pstrdup(text: *const c_char) -> *mut c_char;
        fn pnstrdup(text: *const c_char, length: usize) -> *mut c_char;
        fn quote_qualified_identifier(qualifier: *const c_char, name: *const c_char) -> *mut c_char;
        fn set_config_option(
            name: *const c_char, value: *const c_char, context: GucContext, source: GucSource, action: GucAction,
            should_change: bool, level: c_int, is_reload: bool
        ) -> c_int;
        fn smgrGetPendingDeletes(is_commit: bool, files: *mut *mut RelFileLocator) -> c_int;
        fn standard_ExecutorEnd(query: *mut QueryDesc);
        fn standard_ExecutorStart(query: *mut QueryDesc, flags: c_int);
        fn standard_ProcessUtility(
            statement: *mut PlannedStmt, text: *const c_char, is_tree_read_only: bool, context: ProcessUtilityContext,
            parameters: *mut ParamListInfoData, environment: *mut QueryEnvironment, destination: *mut DestReceiver,
            completion: *mut QueryCompletion
        );
        fn superuser_arg(role: Oid) -> bool;
        fn superuser() -> bool;
    }

    variadic_functions {
        fn errmsg_internal(format: *const c_char) -> c_int;
    }
}
