-- A subject and its definition for the row types of the tables $1, and for each user-defined type that they contain.
-- With $2, a type is identified by its OID instead of its name.
WITH RECURSIVE used (oid) AS (
    SELECT reltype FROM pg_class WHERE oid = ANY ($1::regclass[])
    UNION
    SELECT component FROM used JOIN pg_type t USING (oid), LATERAL (
        SELECT unnest(ARRAY[typbasetype, typelem])
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) components (component)
    WHERE component >= 16384
)
SELECT json_build_array(CASE WHEN $2 THEN t.oid::text ELSE format_type(t.oid, NULL) END, format_type(t.oid, NULL), concat(typtype, ARRAY(
    SELECT (name, CASE WHEN $2 THEN (type_oid, modifier)::text ELSE format_type(type_oid, modifier) END) FROM (
        SELECT 0, '', typbasetype, typtypmod
        UNION ALL SELECT attnum, attname, atttypid, atttypmod FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT -1, '', rngsubtype, -1 FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
    ) components (position, name, type_oid, modifier) ORDER BY position)))::text
FROM used JOIN pg_type t USING (oid)
UNION ALL
SELECT json_build_array(concat(enumtypid, ' ', pg_enum.oid), format_type(enumtypid, NULL), enumlabel)::text
FROM pg_enum JOIN used ON used.oid = enumtypid
