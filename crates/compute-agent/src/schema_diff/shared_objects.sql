-- A source query of describe_objects.sql. It reads no password.
SELECT tableoid, oid, 0, datdba, datacl, 'd', concat_ws(E'\n',
    concat('ENCODING ', pg_encoding_to_char(encoding), ' LOCALE ', coalesce(datlocale, datcollate)),
    (SELECT string_agg(line, E'\n' ORDER BY line COLLATE "C") FROM pg_db_role_setting, unnest(setconfig) AS setting,
        concat('ROLE ' || nullif(setrole, 0)::regrole::text || ' ', 'SET ', setting) AS line WHERE setdatabase = oid))
FROM pg_database WHERE datconnlimit <> -2
UNION ALL
SELECT tableoid, oid, 0, NULL, NULL, NULL, concat_ws(E'\n',
    concat_ws(' ', CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END, CASE WHEN rolsuper THEN 'SUPERUSER' END,
        CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
        CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
        CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || nullif(rolconnlimit, -1)::text,
        'VALID UNTIL ' || rolvaliduntil::text),
    (SELECT 'IN ROLE ' || string_agg(DISTINCT concat(roleid::regrole, CASE WHEN admin_option THEN ' WITH ADMIN' END,
        CASE WHEN inherit_option <> rolinherit THEN ' WITH INHERIT ' || upper(inherit_option::text) END,
        CASE WHEN NOT set_option THEN ' WITH SET FALSE' END) COLLATE "C", ', ') FROM pg_auth_members WHERE member = pg_authid.oid),
    -- The settings of all roles appear under the bootstrap superuser.
    (SELECT string_agg(line, E'\n' ORDER BY line COLLATE "C") FROM pg_db_role_setting, unnest(setconfig) AS setting,
        concat(CASE setrole WHEN 0 THEN 'ROLE ALL ' END, 'SET ', setting) AS line WHERE setdatabase = 0 AND oid = greatest(setrole, 10)))
FROM pg_authid WHERE rolname <> 'branch_owner'
UNION ALL
SELECT tableoid, oid, 0, 10, paracl, 'p', '' FROM pg_parameter_acl
