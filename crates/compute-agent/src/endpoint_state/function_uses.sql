-- Returns one object with the `function_hashes` of each sequence, by its OID. `OFFSET 0` keeps each step an index look-up.
WITH calls AS (
    SELECT DISTINCT pg_proc.oid AS function_oid, pronamespace, ARRAY(
        SELECT CASE WHEN left(part, 1) = '"' THEN btrim(part, '"') ELSE lower(part) END FROM unnest(parts) AS part) AS names
    FROM pg_proc, regexp_matches(
        prosrc, $$nextval[[:space:]]*[(][[:space:]]*'+(?:("[^"]+"|[^".']+)[.])?("[^"]+"|[^".']+)'$$, 'gi') AS parts
    WHERE pg_proc.oid >= 16384
), functions AS (
    -- The search path of the function's callers is unknown.
    SELECT function_oid, sequence_oid FROM calls, LATERAL (
        SELECT oid AS sequence_oid FROM pg_class WHERE relname = names[2]::name AND relnamespace = ANY (CASE
            WHEN names[1] IS NULL THEN ARRAY[pronamespace, to_regnamespace('public')::oid]
            ELSE ARRAY(SELECT oid FROM pg_namespace WHERE nspname = names[1]::name) END) OFFSET 0)
    UNION
    SELECT objid, refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_class'::regclass
        AND (SELECT true FROM pg_sequence WHERE seqrelid = refobjid)
), uses AS (
    SELECT sequence_oid, function_oid::regprocedure::text AS name FROM functions
    UNION
    -- A trigger of the type BEFORE INSERT FOR EACH ROW can fill any column of its table.
    SELECT sequence_oid, format('%s.%I', attrelid::regclass, attname)
    FROM functions,
        LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = function_oid OFFSET 0),
        LATERAL (
            SELECT adrelid, adnum FROM pg_attrdef WHERE classid = 'pg_attrdef'::regclass AND oid = objid
            UNION ALL
            SELECT tgrelid, NULL FROM pg_trigger WHERE classid = 'pg_trigger'::regclass AND oid = objid AND tgtype & 7 = 7 OFFSET 0),
        LATERAL (
            SELECT attrelid, attname FROM pg_attribute
            WHERE attrelid = adrelid AND attnum > 0 AND NOT attisdropped AND attnum = coalesce(adnum, attnum) OFFSET 0)
)
SELECT jsonb_object_agg(sequence_oid, hashes) AS hashes
FROM (SELECT sequence_oid, jsonb_agg(hashtextextended(name COLLATE "C", 0)) AS hashes FROM uses GROUP BY sequence_oid)
