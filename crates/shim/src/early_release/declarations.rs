// What early lock release uses from PostgreSQL, in the format of `postgres/declarations.rs`.

declare_postgres_interface! {
    integers {
        ResourceReleasePhase = c_uint;
    }

    constants {
        CLIENT_CONNECTION_CHECK_TIMEOUT: TimeoutId = 11;
        LOCKTAG_TRANSACTION: u32 = 5;
        RESOURCE_RELEASE_AFTER_LOCKS: ResourceReleasePhase = 3;
        T_CopyStmt: NodeTag = 157;
        WAIT_EVENT_CLIENT_READ: u32 = 0x0600_0000;
        WAIT_EVENT_SYNC_REP: u32 = 0x0800_0034;
    }

    expressions {
        AWAITED_XID_OFFSET = 0 => "offsetof(LOCALLOCK, tag.lock.locktag_field1)";
    }

    structures {
        CopyStmt { is_from: bool = 32, is_program: bool = 33, filename: *mut c_char = 40 }
        LOCALLOCK {}
    }

    callbacks {
        fn ResourceReleaseCallback(phase: ResourceReleasePhase, is_commit: bool, is_top_level: bool, argument: *mut c_void);
    }

    variables {
        client_connection_check_interval: c_int;
    }

    arrays {}

    functions {
        fn GetAwaitedLock() -> *mut LOCALLOCK;
        fn IsTransactionOrTransactionBlock() -> bool;
        fn enable_timeout_after(timeout: TimeoutId, delay_ms: c_int);
        fn RegisterResourceReleaseCallback(callback: ResourceReleaseCallback, argument: *mut c_void);
    }

    variadic_functions {}
}
