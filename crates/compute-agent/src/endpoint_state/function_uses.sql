-- Returns pairs of a sequence's OID and one of its `function_hashes`. `OFFSET 0` keeps each step an index look-up.
WITH texts AS (
    SELECT 'pg_proc'::regclass AS class, oid AS object_oid, prosrc AS source, pronamespace AS schema_oid, proconfig AS settings
    FROM pg_proc WHERE oid >= 16384
    UNION ALL
    -- A default with the cast from text to regclass, function 1079, has no dependency. Without a relation, pg_get_expr takes no lock,
    -- but fails for a generation expression that reads a column.
    SELECT 'pg_class'::regclass, adrelid, pg_get_expr(adbin, 0), NULL, NULL FROM pg_attrdef
    WHERE adbin::text LIKE '%:funcid 1079 %' AND adbin::text NOT LIKE '%{VAR %'
    UNION ALL
    SELECT 'pg_type'::regclass, oid, typdefault, typnamespace, NULL FROM pg_type WHERE oid >= 16384 AND typdefault LIKE '%)::regclass%'
), calls AS (
    SELECT DISTINCT class, object_oid, ARRAY[schema_oid, to_regnamespace('public')::oid] || ARRAY(
        SELECT (SELECT oid FROM pg_namespace WHERE nspname = btrim(part, ' "')::name)
        FROM unnest(settings) AS setting, string_to_table(substring(setting FROM '^search_path=(.*)'), ',') AS part
    ) AS schemas, ARRAY(
        SELECT CASE WHEN left(part, 1) = '"' THEN btrim(part, '"') ELSE lower(part) END FROM unnest(parts) AS part) AS names
    FROM texts, regexp_matches(
        source, $$nextval[[:space:]]*[(][([:space:]]*'+(?:("[^"]+"|[^".']+)[.])?("[^"]+"|[^".']+)'$$, 'gi') AS parts
), users AS (
    -- The search path of the function's callers is unknown. A name that `schemas` lack can be in any schema.
    -- With a schema for each tenant, that would relate every table to every sequence, so at most 8 matches count.
    SELECT class, object_oid, sequence_oid FROM calls,
        LATERAL (SELECT ARRAY(
            SELECT oid FROM pg_class WHERE relname = names[2]::name AND relnamespace = ANY (CASE
                WHEN names[1] IS NULL THEN schemas
                ELSE ARRAY(SELECT oid FROM pg_namespace WHERE nspname = names[1]::name) END)) AS oids OFFSET 0),
        unnest(CASE WHEN oids = '{}' AND names[1] IS NULL THEN (
            SELECT array_agg(oid) FROM (SELECT oid FROM pg_class WHERE relname = names[2]::name LIMIT 9) HAVING count(*) <= 8)
            ELSE oids END) AS sequence_oid
    UNION
    SELECT classid::regclass, objid, refobjid FROM pg_depend
    WHERE classid IN ('pg_proc'::regclass, 'pg_type'::regclass) AND refclassid = 'pg_class'::regclass AND deptype = 'n'
        AND (SELECT true FROM pg_sequence WHERE seqrelid = refobjid)
), uses AS (
    SELECT sequence_oid, CASE class WHEN 'pg_proc'::regclass THEN object_oid::regprocedure::text
        WHEN 'pg_type'::regclass THEN object_oid::regtype::text ELSE object_oid::regclass::text END AS name
    FROM users
    UNION
    -- The tables of a function's defaults and triggers, and of a domain's columns. The type 7 is BEFORE INSERT FOR EACH ROW.
    SELECT sequence_oid, adrelid::regclass::text
    FROM (SELECT * FROM users WHERE class <> 'pg_class'::regclass) users,
        LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = class AND refobjid = object_oid OFFSET 0),
        LATERAL (
            SELECT adrelid FROM pg_attrdef WHERE classid = 'pg_attrdef'::regclass AND oid = objid
            UNION ALL
            SELECT tgrelid FROM pg_trigger WHERE classid = 'pg_trigger'::regclass AND oid = objid AND tgtype & 7 = 7
            UNION ALL
            SELECT objid WHERE classid = 'pg_class'::regclass AND class = 'pg_type'::regclass OFFSET 0)
)
SELECT to_json(ARRAY(SELECT json_build_array(sequence_oid::int8, hashtextextended(name COLLATE "C", 0)) FROM uses))
