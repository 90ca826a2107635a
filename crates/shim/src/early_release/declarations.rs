// What early lock release uses from PostgreSQL, in the format of `postgres/declarations.rs`.

declare_postgres_interface! {
    integers {
        ResourceReleasePhase = c_uint;
    }

    constants {
        AccessExclusiveLock: c_int = 8;
        B_BG_WORKER: BackendType = 5;
        DEFAULT_LOCKMETHOD: u8 = 1;
        DatabaseRelationId: Oid = 1262;
        LOCKTAG_OBJECT: u8 = 8;
        LOCKTAG_TRANSACTION: u32 = 5;
        PG_WAIT_LOCK: u32 = 0x0300_0000;
        RESOURCE_RELEASE_AFTER_LOCKS: ResourceReleasePhase = 3;
        RowShareLock: c_int = 2;
        T_CallStmt: NodeTag = 213;
        T_ClosePortalStmt: NodeTag = 202;
        T_CopyStmt: NodeTag = 157;
        T_DeallocateStmt: NodeTag = 254;
        T_DeclareCursorStmt: NodeTag = 201;
        T_DiscardStmt: NodeTag = 245;
        T_DoStmt: NodeTag = 211;
        T_ExecuteStmt: NodeTag = 253;
        T_FetchStmt: NodeTag = 203;
        T_PrepareStmt: NodeTag = 252;
        T_TransactionStmt: NodeTag = 225;
        T_VariableSetStmt: NodeTag = 158;
        T_VariableShowStmt: NodeTag = 159;
        WAIT_EVENT_SYNC_REP: u32 = 0x0800_0034;
    }

    expressions {
        AWAITED_XID_OFFSET = 0 => "offsetof(LOCALLOCK, tag.lock.locktag_field1)";
        BOOLEAN_ASSIGN_HOOK_OFFSET = 168 => "offsetof(struct config_bool, assign_hook)";
        RANGE_TABLE_OFFSET = 56 => "offsetof(PlannedStmt, rtable)";
    }

    structures {
        CopyStmt { is_from: bool = 32, is_program: bool = 33, filename: *mut c_char = 40 }
        LOCALLOCK {}
        LOCKTAG {}
        RangeTblEntry { relid: Oid = 28, relkind: c_char = 33, rellockmode: c_int = 36 }
    }

    callbacks {
        fn ExecutorEnd_hook_type(query: *mut QueryDesc);
        fn GucBoolAssignHook(value: bool, extra: *mut c_void);
        fn ResourceReleaseCallback(phase: ResourceReleasePhase, is_commit: bool, is_top_level: bool, argument: *mut c_void);
    }

    variables {
        ExecutorEnd_hook: ExecutorEnd_hook_type;
    }

    arrays {}

    functions {
        fn GetAwaitedLock() -> *mut LOCALLOCK;
        fn LockHeldByMe(tag: *const LOCKTAG, mode: c_int, may_be_stronger: bool) -> bool;
        fn RegisterResourceReleaseCallback(callback: ResourceReleaseCallback, argument: *mut c_void);
        fn standard_ExecutorEnd(query: *mut QueryDesc);
    }

    variadic_functions {}
}
