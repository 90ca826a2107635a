-- Every user table that is not a partition, with its columns and the tables of its partition tree.
WITH RECURSIVE foreign_descendants (oid, ancestor_oid) AS (
    SELECT inhrelid, inhparent FROM pg_inherits JOIN pg_foreign_table ON ftrelid = inhrelid
    UNION SELECT oid, inhparent FROM foreign_descendants JOIN pg_inherits ON inhrelid = ancestor_oid
), base_types (oid, base_oid, base_modifier) AS (
    SELECT oid, oid, -1 FROM pg_type WHERE typtype <> 'd'
    UNION ALL
    SELECT domain.oid, base_oid, greatest(typtypmod, base_modifier) FROM pg_type domain JOIN base_types ON typbasetype = base_types.oid
), type_components (oid, component_oid) AS (
    SELECT oid, unnest(ARRAY[typbasetype, typelem]) FROM pg_type
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
    UNION ALL SELECT pg_type.oid, atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid
), types_with_dropped_attribute (oid) AS (
    SELECT pg_type.oid FROM pg_type JOIN pg_attribute ON attrelid = typrelid AND attisdropped
    UNION
    SELECT type_components.oid FROM type_components JOIN types_with_dropped_attribute component ON component.oid = component_oid
), members AS (
    SELECT coalesce(pg_partition_root(oid)::oid, oid) AS root_oid, json_agg(json_build_object(
        'oid', oid::int8,
        'name', oid::regclass::text,
        'has_rows', relkind = 'r',
        'has_children', relkind = 'p' OR oid IN (SELECT inhparent FROM pg_inherits),
        'is_heap', relam IN (SELECT oid FROM pg_am WHERE amhandler = 'heap_tableam_handler'::regproc),
        'is_unlogged', relpersistence = 'u',
        'has_dropped_column', EXISTS (SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND attisdropped),
        'estimated_block_count', greatest(relpages, 0)
    )) AS members
    FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384
    GROUP BY root_oid
), columns AS (
    SELECT root_oid, json_agg(json_build_object(
        'name', attname,
        'quoted_name', quote_ident(attname),
        'type_name', format_type(atttypid, atttypmod),
        'base_type_name', format_type(base_oid, NULL),
        'is_citext', typname = 'citext' AND typcategory = 'S',
        'has_negative_scale', base_oid = 'numeric'::regtype AND format_type(base_oid, greatest(atttypmod, base_modifier)) LIKE '%,-%',
        'has_nondeterministic_collation', attcollation IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic),
        'is_generated', attgenerated <> '',
        'reads_table_oid', attgenerated = 'v' AND EXISTS (
            SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND adbin::text LIKE '%:varattno -6 %'),
        'has_dropped_attribute', atttypid IN (TABLE types_with_dropped_attribute)
    ) ORDER BY attnum) AS columns
    FROM members JOIN pg_attribute ON attrelid = root_oid AND attnum > 0 AND NOT attisdropped
    JOIN base_types ON base_types.oid = atttypid JOIN pg_type ON pg_type.oid = base_oid
    GROUP BY root_oid
)
SELECT json_build_object(
    'name', format('%I.%I', nspname, relname),
    'alias', quote_ident(relname),
    'columns', coalesce(columns, '[]'),
    'members', members,
    'foreign_descendants', ARRAY(SELECT oid::regclass FROM foreign_descendants WHERE ancestor_oid = root_oid ORDER BY oid)
)::text
FROM members LEFT JOIN columns USING (root_oid)
JOIN pg_class ON pg_class.oid = root_oid JOIN pg_namespace ON pg_namespace.oid = relnamespace
ORDER BY nspname, relname
