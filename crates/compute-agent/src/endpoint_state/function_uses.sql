-- Returns pairs of a sequence's OID and one of its `function_hashes`. `OFFSET 0` keeps each step an index look-up.
WITH calls AS (
    SELECT DISTINCT pg_proc.oid AS function_oid, ARRAY[pronamespace, to_regnamespace('public')::oid] || ARRAY(
        SELECT (SELECT oid FROM pg_namespace WHERE nspname = btrim(part, ' "')::name)
        FROM unnest(proconfig) AS setting, string_to_table(substring(setting FROM '^search_path=(.*)'), ',') AS part
    ) AS schemas, ARRAY(
        SELECT CASE WHEN left(part, 1) = '"' THEN btrim(part, '"') ELSE lower(part) END FROM unnest(parts) AS part) AS names
    FROM pg_proc, regexp_matches(
        prosrc, $$nextval[[:space:]]*[(][[:space:]]*'+(?:("[^"]+"|[^".']+)[.])?("[^"]+"|[^".']+)'$$, 'gi') AS parts
    WHERE pg_proc.oid >= 16384
), functions AS (
    -- The search path of the function's callers is unknown. A name that `schemas` lack can be in any schema.
    -- With a schema for each tenant, that would relate every table to every sequence, so at most 8 matches count.
    SELECT function_oid, sequence_oid FROM calls,
        LATERAL (SELECT ARRAY(
            SELECT oid FROM pg_class WHERE relname = names[2]::name AND relnamespace = ANY (CASE
                WHEN names[1] IS NULL THEN schemas
                ELSE ARRAY(SELECT oid FROM pg_namespace WHERE nspname = names[1]::name) END)) AS oids OFFSET 0),
        unnest(CASE WHEN oids = '{}' AND names[1] IS NULL THEN (
            SELECT array_agg(oid) FROM (SELECT oid FROM pg_class WHERE relname = names[2]::name LIMIT 9) HAVING count(*) <= 8)
            ELSE oids END) AS sequence_oid
    UNION
    SELECT objid, refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_class'::regclass
        AND (SELECT true FROM pg_sequence WHERE seqrelid = refobjid)
), uses AS (
    SELECT sequence_oid, function_oid::regprocedure::text AS name FROM functions
    UNION
    -- The type 7 is BEFORE INSERT FOR EACH ROW.
    SELECT sequence_oid, adrelid::regclass::text
    FROM functions,
        LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = function_oid OFFSET 0),
        LATERAL (
            SELECT adrelid FROM pg_attrdef WHERE classid = 'pg_attrdef'::regclass AND oid = objid
            UNION ALL
            SELECT tgrelid FROM pg_trigger WHERE classid = 'pg_trigger'::regclass AND oid = objid AND tgtype & 7 = 7 OFFSET 0)
)
SELECT to_json(ARRAY(SELECT json_build_array(sequence_oid::int8, hashtextextended(name COLLATE "C", 0)) FROM uses))
