-- The columns of an object's catalog rows, one on each line, with names in place of OIDs. It is a subquery of
-- describe_objects.sql. The ignored columns are statistics, hints, secrets, or what a definition prints without positions and OIDs.
SELECT string_agg(key || ' = ' || CASE WHEN referenced_catalogs ? key
    THEN coalesce((pg_identify_object((referenced_catalogs ->> key)::oid, nullif(value, '0')::oid, 0)).identity, '0') ELSE value END, E'\n')
FROM jsonb_each_text(CASE WHEN column_number = 0 THEN CASE catalog {rows} END END - (
    SELECT array_agg(attname::text) || '{relpages, reltuples, relallvisible, relallfrozen, relhasindex, relhasrules, relhastriggers,
        relhassubclass, relnatts, relchecks, relispopulated, reloptions, reltoastrelid, relrewrite, indcheckxmin, conindid, conparentid,
        connoinherit, tgparentid, typdefault, prosrc, dathasloginevt, datcollversion, collversion, extcondition, rolpassword}'
    FROM pg_attribute WHERE attrelid < 16384 AND attnum > 0 AND (
        atttypid = ANY ('{oid[], oidvector, int2[], int2vector, xid, pg_node_tree, aclitem[]}'::regtype[]::oid[])
        OR attname IN ('oid', 'relfilenode')) AND attrelid IN (SELECT fktable FROM pg_get_catalog_foreign_keys()))),
    (SELECT (SELECT jsonb_object_agg(fkcols[1], pktable::oid) FROM pg_get_catalog_foreign_keys() WHERE pkcols = '{oid}'
        AND (fktable, fkcols[1]) IN (SELECT attrelid, attname::text FROM pg_attribute WHERE attrelid < 16384 AND atttypid = 'oid'::regtype))
    ) AS foreign_keys (referenced_catalogs)
