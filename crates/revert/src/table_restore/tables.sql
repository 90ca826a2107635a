-- One `Table` for each of the roots $1 and their descendants.
WITH RECURSIVE members (oid) AS (SELECT unnest($1) UNION SELECT inhrelid FROM pg_inherits JOIN members ON inhparent = oid)
SELECT json_build_object(
    'oid', c.oid::int8,
    'original_name', c.oid::regclass,
    'root_name', coalesce(pg_partition_root(c.oid), c.oid::regclass),
    'staged_name', format('%I.%I', staging_schema, new_name),
    'final_name', format('%I.%I', final_schema, new_name),
    'staging_schema', staging_schema,
    'final_schema', quote_ident(final_schema),
    'parents', ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = c.oid AND NOT relispartition ORDER BY inhseqno),
    'has_other_parent', EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhparent NOT IN (TABLE members)),
    'other_partition_parent', (
        SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = c.oid AND relispartition AND inhparent NOT IN (TABLE members)),
    'partition_bounds', pg_get_partition_constraintdef(c.oid),
    'has_foreign_rows', relkind = 'f' OR c.oid IN (SELECT inhparent FROM pg_inherits) AND EXISTS (TABLE members INTERSECT SELECT ftrelid FROM pg_foreign_table),
    'subscriptions', ARRAY(
        SELECT json_build_object('oid', srsubid::int8, 'name', subname, 'is_ready', srsubstate = 'r', 'lsn', srsublsn)
        FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE srrelid = c.oid AND $3 IS NULL),
    'object_columns', ARRAY(
        SELECT quote_ident(attname) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid
            AND ARRAY[t.oid, typelem, typbasetype] && '{regclass, regtype, regproc, regprocedure}'::regtype[]::oid[] ORDER BY attnum),
    'inherited_columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND NOT attislocal),
    'not_null_names', (
        SELECT coalesce(json_object_agg(attname, conname), '{}') FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
        WHERE conrelid = c.oid AND contype = 'n'),
    'inherited_constraints', ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND NOT conislocal),
    'generated_columns', ARRAY(
        SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped ORDER BY attnum),
    'has_binary_format', coalesce(has_binary_format, true),
    'block_count', coalesce(pg_relation_size(c.oid) / 8192, 0),
    'is_unlogged', relpersistence <> 'p',
    'belongs_to_extension', EXISTS (
        SELECT FROM pg_depend WHERE deptype = 'e' AND (classid, objid) IN ((c.tableoid, c.oid), (n.tableoid, n.oid))))::text
FROM members JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace,
LATERAL (SELECT $2 || n.oid, coalesce($3[1], nspname), NEW_NAME) names (staging_schema, final_schema, new_name),
LATERAL (
    -- The binary format of xml has no declaration, and is always UTF-8.
    SELECT bool_and(atttypid < 16384 AND t.typtype <> 'c' AND t.typreceive <> 0 AND element.typreceive IS DISTINCT FROM 0
        AND 'xml'::regtype NOT IN (t.oid, t.typelem))
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_type element ON element.oid = t.typelem
    WHERE attrelid = c.oid AND attnum > 0 AND attgenerated = '') attributes (has_binary_format)
ORDER BY c.oid = ANY ($1) DESC, c.oid
