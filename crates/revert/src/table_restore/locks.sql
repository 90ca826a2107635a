-- The name and the lock mode of each other table that the publication of the tables $1 alters.
SELECT json_build_array(oid::regclass, (ARRAY['SHARE UPDATE EXCLUSIVE', 'SHARE ROW EXCLUSIVE', 'ACCESS EXCLUSIVE'])[max(level)])::text FROM (
    SELECT relid, 1 FROM unnest($1) tables (oid), pg_partition_ancestors(oid)
    UNION ALL SELECT conrelid, 2 FROM pg_constraint WHERE confrelid = ANY ($1)
    -- A partition's key loses its triggers on the referenced table when it joins the parent's.
    UNION ALL SELECT child.confrelid, CASE WHEN parent.conrelid <> ALL ($1) THEN 3 ELSE 2 END
        FROM pg_constraint child LEFT JOIN pg_constraint parent ON parent.oid = child.conparentid WHERE child.conrelid = ANY ($1)
    UNION ALL SELECT polrelid, 3 FROM pg_policy JOIN pg_depend ON classid = 'pg_policy'::regclass AND objid = pg_policy.oid
        WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY ($1)
) related (oid, level) WHERE oid <> 0 AND oid <> ALL ($1) GROUP BY oid ORDER BY oid
