-- Adds the name, owner, privileges and comment to each object of a source query. It omits temporary objects, and the grants that the
-- agent makes to branch_owner. The last elements have the object's attributes, and the origin of a predefined one: its extension, or `initdb`.
SELECT coalesce(json_agg(ARRAY[identified.identity, identified.type, concat_ws(E'\n',
    nullif(definition, ''),
    'OWNER TO ' || owner::regrole::text,
    'MEMBER OF ' || extension,
    -- The privileges of predefined objects have a source query of their own.
    CASE WHEN privileges IS NOT NULL AND origin IS NULL THEN (
        SELECT string_agg(line, E'\n' ORDER BY line COLLATE "C") FROM (
            SELECT concat('GRANT ', string_agg(privilege_type, ', ' ORDER BY privilege_type COLLATE "C"), ' TO ',
                coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END,
                CASE WHEN grantor <> coalesce(owner, (SELECT relowner FROM pg_class WHERE oid = id AND column_number <> 0))
                    THEN ' GRANTED BY ' || grantor::regrole::text END)
            FROM (SELECT * FROM aclexplode(nullif(privileges, '{}')) EXCEPT SELECT * FROM aclexplode(acldefault(acl_kind::"char", owner))) AS added
            WHERE NOT (grantee IS NOT DISTINCT FROM to_regrole('branch_owner')::oid AND privilege_type = 'CREATE')
            GROUP BY grantor, grantee, is_grantable
            UNION ALL
            SELECT concat('REVOKE ', string_agg(privilege_type, ', ' ORDER BY privilege_type COLLATE "C"), ' FROM ',
                coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
            FROM (SELECT grantee, privilege_type FROM aclexplode(acldefault(acl_kind::"char", owner))
                EXCEPT SELECT grantee, privilege_type FROM aclexplode(nullif(privileges, '{}'))) AS removed
            GROUP BY grantee) AS lines (line)) END,
    (SELECT 'DEPENDS ON EXTENSION ' || string_agg(quote_ident(extname), ', ' ORDER BY extname) FROM pg_depend
        JOIN pg_extension ON pg_extension.oid = refobjid WHERE (classid, objid, objsubid, deptype) = (catalog, id, column_number, 'x')),
    'COMMENT ' || quote_literal(description)),
    -- These are most of the built-in objects, and their definitions print all that ALTER can change.
    coalesce(CASE WHEN origin IS DISTINCT FROM 'initdb' OR catalog <> ALL ('{pg_proc, pg_collation}'::regclass[]::oid[]) THEN (
{attributes}
    ) END, ''), origin]), '[]')
FROM (
{objects}
) AS objects (catalog, id, column_number, owner, privileges, acl_kind, definition)
LEFT JOIN (SELECT classoid, objoid, objsubid, description FROM pg_description
    UNION ALL SELECT classoid, objoid, 0, description FROM pg_shdescription
    -- The agent keeps its own state in the comments of built-in roles.
    WHERE objoid >= 16384 OR classoid = 'pg_database'::regclass) AS comments
    ON (classoid, objoid, objsubid) = (catalog, id, column_number)
LEFT JOIN (SELECT classid, objid, concat('EXTENSION ', quote_ident(extname), ' VERSION ', extversion, ' SCHEMA ', extnamespace::regnamespace)
    FROM pg_depend JOIN pg_extension ON (refclassid, refobjid, deptype) = (pg_extension.tableoid, pg_extension.oid, 'e')
) AS members (member_catalog, member_id, extension)
    ON (member_catalog, member_id) = (catalog, id) AND definition IS DISTINCT FROM 'CHANGED PRIVILEGES'
CROSS JOIN coalesce(extension, CASE WHEN id < 16384 AND definition IS DISTINCT FROM 'CHANGED PRIVILEGES'
    AND catalog <> ALL ('{pg_namespace, pg_database, pg_extension, pg_authid}'::regclass[]::oid[]) THEN 'initdb' END) AS origin
CROSS JOIN pg_identify_object(catalog, id, column_number) AS identified
WHERE NOT coalesce(identified.schema COLLATE "C" ^@ ANY ('{pg_temp_,pg_toast}'), false)
