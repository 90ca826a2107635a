// What the logging of sequences uses from PostgreSQL, in the format of `postgres/declarations.rs`.

declare_postgres_interface! {
    integers {}

    constants {
        BUFFER_LOCK_EXCLUSIVE: c_int = 2;
    }

    expressions {
        LOCATOR_SIZE = 12 => "sizeof(RelFileLocator)";
    }

    structures {}

    callbacks {}

    variables {
        BufferBlocks: *mut c_char;
    }

    arrays {}

    functions {
        fn MarkBufferDirty(buffer: c_int);
        fn RelidByRelfilenumber(tablespace: Oid, file_number: Oid) -> Oid;
        fn log_newpage_buffer(buffer: c_int, is_standard: bool) -> XLogRecPtr;
        fn smgrGetPendingDeletes(is_commit: bool, files: *mut *mut RelFileLocator) -> c_int;
    }

    variadic_functions {}
}
