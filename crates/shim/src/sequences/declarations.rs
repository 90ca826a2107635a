// What the logging of sequences, and other scans of catalogs, use from PostgreSQL, in the format of `postgres/declarations.rs`.

declare_postgres_interface! {
    integers {}

    constants {
        Anum_pg_class_oid: AttrNumber = 1;
        Anum_pg_class_relname: AttrNumber = 2;
        Anum_pg_class_relnamespace: AttrNumber = 3;
        Anum_pg_class_relfilenode: AttrNumber = 8;
        Anum_pg_class_reltablespace: AttrNumber = 9;
        Anum_pg_class_relpersistence: AttrNumber = 17;
        Anum_pg_class_relkind: AttrNumber = 18;
        Anum_pg_depend_classid: AttrNumber = 1;
        Anum_pg_depend_objid: AttrNumber = 2;
        Anum_pg_inherits_inhrelid: AttrNumber = 1;
        Anum_pg_namespace_oid: AttrNumber = 1;
        Anum_pg_namespace_nspname: AttrNumber = 2;
        Anum_pg_sequence_seqmax: AttrNumber = 5;
        Anum_pg_sequence_seqmin: AttrNumber = 6;
        AttrDefaultRelationId: Oid = 2604;
        ClassTblspcRelfilenodeIndexId: Oid = 3455;
        DependDependerIndexId: Oid = 2673;
        InheritsRelationId: Oid = 2611;
        InheritsRelidSeqnoIndexId: Oid = 2680;
        NAMESPACEOID: c_int = 38;
        NamespaceOidIndexId: Oid = 2685;
        RELOID: c_int = 57;
    }

    expressions {
        HEADER_LENGTH_OFFSET = 22 => "offsetof(HeapTupleHeaderData, t_hoff)";
        TUPLE_HEADER_POINTER_OFFSET = 16 => "offsetof(HeapTupleData, t_data)";
        XMAX_OFFSET = 4 => "offsetof(HeapTupleHeaderData, t_choice.t_heap.t_xmax)";
    }

    structures {}

    callbacks {}

    variables {
        MyDatabaseTableSpace: Oid;
        SnapshotAnyData: SnapshotData;
        quote_all_identifiers: bool;
    }

    arrays {}

    functions {
        fn CheckRelationOidLockedByMe(relation: Oid, mode: c_int, or_stronger: bool) -> bool;
        fn IsInParallelMode() -> bool;
        fn TransactionIdIsCurrentTransactionId(xid: TransactionId) -> bool;
        fn get_attname(relation: Oid, column: AttrNumber, is_missing_allowed: bool) -> *mut c_char;
        fn has_subclass(relation: Oid) -> bool;
        fn heap_copytuple(row: *mut HeapTupleData) -> *mut HeapTupleData;
        fn isAnyTempNamespace(schema: Oid) -> bool;
        fn list_append_unique_oid(list: *mut List, oid: Oid) -> *mut List;
    }

    variadic_functions {}
}
