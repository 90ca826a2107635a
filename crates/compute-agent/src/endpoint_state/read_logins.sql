-- Returns `Logins` as JSON, from one snapshot. The owner role of a token's branch belongs to that branch alone.
WITH owner_role AS (
    SELECT oid FROM pg_authid WHERE rolname = '{owner_role}'
), roles AS (
    SELECT oid::int8, rolname AS name, rolcanlogin AS can_log_in, rolpassword AS verifier,
        format('rolsuper = %L, rolinherit = %L, rolcreaterole = %L, rolcreatedb = %L, rolreplication = %L, '
                'rolbypassrls = %L, rolconnlimit = %L, rolvaliduntil = %L',
            rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolreplication, rolbypassrls, rolconnlimit,
            rolvaliduntil) AS attributes,
        (SELECT description FROM pg_shdescription
            WHERE rolsuper AND objoid = pg_authid.oid AND classoid IN (pg_authid.tableoid, {rotation_class})
            AND position('{rotation_prefix}'::bytea IN textsend(description)) = 1
            ORDER BY classoid = pg_authid.tableoid LIMIT 1) AS rotation_comment,
        ARRAY(
            SELECT json_build_array(datname, setconfig)
            FROM pg_db_role_setting LEFT JOIN pg_database ON pg_database.oid = setdatabase
            WHERE setrole = pg_authid.oid AND setconfig IS NOT NULL ORDER BY datname) AS settings,
        (SELECT nullif(description, '') FROM pg_shdescription
            WHERE objoid = pg_authid.oid AND classoid = 'pg_shdescription'::regclass) AS origin
    FROM pg_authid WHERE position('pg_'::bytea IN namesend(rolname)) <> 1 AND oid NOT IN (TABLE owner_role)
), memberships AS (
    SELECT roleid::int8 AS role, member::int8, grantor::int8,
        admin_option AS has_admin, inherit_option AS has_inherit, set_option AS has_set
    FROM pg_auth_members WHERE roleid NOT IN (TABLE owner_role) AND member NOT IN (TABLE owner_role)
)
SELECT json_build_object(
    'roles', ARRAY(SELECT to_json(roles) FROM roles ORDER BY oid),
    'memberships', ARRAY(SELECT to_json(memberships) FROM memberships)
)
