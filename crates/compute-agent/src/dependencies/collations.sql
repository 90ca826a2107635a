-- The current database's versioned collations: its default, and each one that an object depends on.
-- `unicode`, with OID 963, is the only other one that is pinned, so `pg_depend` has no row for it. An expression has that OID
-- in a field such as `:collOid`, `:constcollid` or `:inputcollid`, and is searched as bytes.
WITH unicode_fields (pattern) AS (
    VALUES ('%collOid 963 %'::bytea), ('%collid 963 %')
), sorted_relations AS (
    SELECT indexrelid AS relation, unnest(indcollation::oid[]) AS collation_oid FROM pg_index WHERE indexrelid >= 16384
    UNION SELECT partrelid, unnest(partcollation::oid[]) FROM pg_partitioned_table
    -- An expression or a predicate can use the default collation, for which PostgreSQL records no dependency.
    UNION SELECT indexrelid, 100 FROM pg_index WHERE indexrelid >= 16384 AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
    UNION SELECT objid, refobjid FROM pg_depend JOIN pg_index ON indexrelid = objid
        WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_collation'::regclass
    UNION SELECT indexrelid, 963 FROM pg_index, unicode_fields
        WHERE indexrelid >= 16384 AND textsend(concat(indexprs, indpred)) LIKE pattern
    UNION SELECT partrelid, 963 FROM pg_partitioned_table, unicode_fields WHERE textsend(partexprs) LIKE pattern
), unicode_uses AS (
    SELECT FROM sorted_relations WHERE collation_oid = 963
    UNION ALL SELECT FROM pg_attribute WHERE attrelid >= 16384 AND attcollation = 963 AND NOT attisdropped
    UNION ALL SELECT FROM pg_type WHERE oid >= 16384 AND typcollation = 963
    UNION ALL SELECT FROM pg_range WHERE rngcollation = 963
    UNION ALL SELECT FROM pg_constraint, unicode_fields WHERE oid >= 16384 AND textsend(conbin) LIKE pattern
    UNION ALL SELECT FROM pg_attrdef, unicode_fields WHERE textsend(adbin) LIKE pattern
), used_collations (oid, provider, locale, catalog_version, server_version) AS (
    SELECT 100::oid, datlocprovider, coalesce(datlocale, datcollate), datcollversion, pg_database_collation_actual_version(oid)
    FROM pg_database WHERE datname = current_database() AND datlocprovider IN ('c', 'i')
    UNION ALL SELECT oid, collprovider, coalesce(colllocale, collcollate), collversion, pg_collation_actual_version(oid)
    FROM pg_collation WHERE collprovider IN ('c', 'i') AND oid = ANY (ARRAY(
        SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass
        UNION SELECT 963 WHERE EXISTS (TABLE unicode_uses)
    ))
)
SELECT to_json(ARRAY(
    SELECT json_build_object(
        'is_icu', provider = 'i', 'locale', locale, 'catalog_version', catalog_version, 'server_version', server_version,
        'indexes', ARRAY(SELECT relation::regclass::text FROM sorted_relations WHERE collation_oid = oid ORDER BY relation)
    ) FROM used_collations ORDER BY oid
))
