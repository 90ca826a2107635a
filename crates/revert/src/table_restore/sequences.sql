-- One `Sequence` for each sequence. It feeds a column of the tables $1 as its identity, by ownership, or through a default.
WITH columns AS (
    SELECT c.oid AS table_oid, a.attrelid, attnum, attname, atttypid,
        coalesce(nullif(typbasetype, 0), t.oid) = ANY ('{int2, int4, int8, numeric}'::regtype[]) AS is_number
    FROM pg_class c, LATERAL (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid)) lineage (oid)
    JOIN pg_attribute a ON attrelid = lineage.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
    WHERE c.oid = ANY ($1) AND relkind = 'r'
), uses AS (
    SELECT seqrelid, array_agg(DISTINCT format('SELECT %s(%2$I)::int8::text FROM ONLY %3$s WHERE %2$I BETWEEN %4$s AND %5$s HAVING count(*) > 0',
        CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END, attname, table_oid::regclass, seqmin, seqmax)) FILTER (WHERE is_number) AS queries
    FROM columns, LATERAL (
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND (refobjid, refobjsubid) = (attrelid, attnum)
        UNION SELECT refobjid FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
            WHERE refclassid = 'pg_class'::regclass AND (adrelid, adnum) = (attrelid, attnum)
        UNION SELECT refobjid FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = atttypid AND refclassid = 'pg_class'::regclass
    ) sources (seqrelid) JOIN pg_sequence USING (seqrelid)
    WHERE NOT seqcycle GROUP BY seqrelid
)
SELECT json_build_object(
    'oid', c.oid::int8,
    'name', c.oid::regclass,
    'listed_name', nspname || '.' || relname,
    'file', relfilenode::int8,
    'is_unlogged', relpersistence = 'u',
    'position', (SELECT {SEQUENCE_POSITION} FROM pg_sequence WHERE seqrelid = c.oid),
    'is_called', pg_sequence_last_value(c.oid) IS NOT NULL,
    'feeds_column', seqrelid IS NOT NULL,
    'bound_queries', coalesce(queries, '{}'))::text
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN uses ON seqrelid = c.oid
WHERE relkind = 'S' AND relpersistence <> 't'
