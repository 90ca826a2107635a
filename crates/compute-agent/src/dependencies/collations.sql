-- The current database's versioned collations: its default, and each one that an object depends on.
WITH sorted_relations AS (
    SELECT indexrelid AS relation, unnest(indcollation::oid[]) AS collation_oid FROM pg_index WHERE indexrelid >= 16384
    UNION SELECT partrelid, unnest(partcollation::oid[]) FROM pg_partitioned_table
    -- An expression or a predicate can use the default collation, for which PostgreSQL records no dependency.
    UNION SELECT indexrelid, 100 FROM pg_index WHERE indexrelid >= 16384 AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
    UNION SELECT objid, refobjid FROM pg_depend JOIN pg_index ON indexrelid = objid
        WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_collation'::regclass
), used_collations (oid, provider, locale, catalog_version, server_version) AS (
    SELECT 100::oid, datlocprovider, coalesce(datlocale, datcollate), datcollversion, pg_database_collation_actual_version(oid)
    FROM pg_database WHERE datname = current_database() AND datlocprovider IN ('c', 'i')
    UNION ALL SELECT oid, collprovider, coalesce(colllocale, collcollate), collversion, pg_collation_actual_version(oid)
    FROM pg_collation WHERE collprovider IN ('c', 'i')
        AND oid = ANY (ARRAY(SELECT DISTINCT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass))
)
SELECT to_json(ARRAY(
    SELECT json_build_object(
        'is_icu', provider = 'i', 'locale', locale, 'catalog_version', catalog_version, 'server_version', server_version,
        'indexes', ARRAY(SELECT relation::regclass::text FROM sorted_relations WHERE collation_oid = oid ORDER BY relation)
    ) FROM used_collations ORDER BY oid
))
