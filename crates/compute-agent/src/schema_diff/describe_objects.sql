-- Adds the name, owner, privileges and comment to each object of a source query. It omits the members of extensions,
-- temporary objects, and the grants that the agent makes to branch_owner. The last element has the object's attributes.
SELECT coalesce(json_agg(ARRAY[identified.identity, identified.type, concat_ws(E'\n',
    nullif(definition, ''),
    'OWNER TO ' || owner::regrole::text,
    CASE WHEN privileges IS NOT NULL THEN (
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
    'COMMENT ' || quote_literal(description)), coalesce((
{attributes}
    ), '')]), '[]')
FROM (
{objects}
) AS objects (catalog, id, column_number, owner, privileges, acl_kind, definition)
LEFT JOIN (SELECT classoid, objoid, objsubid, description FROM pg_description
    UNION ALL SELECT classoid, objoid, 0, description FROM pg_shdescription
    -- The agent keeps its own state in the comments of built-in roles.
    WHERE objoid >= 16384 OR classoid = 'pg_database'::regclass) AS comments
    ON (classoid, objoid, objsubid) = (catalog, id, column_number)
CROSS JOIN pg_identify_object(catalog, id, column_number) AS identified
WHERE (definition = 'CHANGED PRIVILEGES'
    OR (id >= 16384 OR catalog = ANY ('{pg_namespace, pg_database, pg_extension, pg_authid}'::regclass[]::oid[]))
        AND (catalog, id) NOT IN (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e'))
    AND NOT coalesce(identified.schema COLLATE "C" ^@ ANY ('{pg_temp_,pg_toast}'), false)
