-- Returns `Logins` as JSON, from one snapshot. The owner role of a token's branch belongs to that branch alone.
WITH roles AS (
    SELECT oid::int8, rolname AS name,
        format('%sSUPERUSER %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sREPLICATION %sBYPASSRLS '
                'CONNECTION LIMIT %s PASSWORD %L VALID UNTIL %L',
            CASE WHEN NOT rolsuper THEN 'NO' END,
            CASE WHEN NOT rolinherit THEN 'NO' END,
            CASE WHEN NOT rolcreaterole THEN 'NO' END,
            CASE WHEN NOT rolcreatedb THEN 'NO' END,
            CASE WHEN NOT rolcanlogin THEN 'NO' END,
            CASE WHEN NOT rolreplication THEN 'NO' END,
            CASE WHEN NOT rolbypassrls THEN 'NO' END,
            -- The JSON form of a time does not depend on `DateStyle`.
            rolconnlimit, rolpassword, to_json(coalesce(rolvaliduntil, 'infinity')) #>> '{}') AS options,
        ARRAY(
            SELECT json_build_array(datname, setconfig)
            FROM pg_db_role_setting LEFT JOIN pg_database ON pg_database.oid = setdatabase
            WHERE setrole = pg_authid.oid) AS settings
    FROM pg_authid WHERE NOT starts_with(rolname, 'pg_') AND rolname <> '{owner_role}'
), memberships AS (
    SELECT pg_get_userbyid(roleid) AS role, pg_get_userbyid(member) AS member,
        format('ADMIN %s, INHERIT %s, SET %s',
            bool_or(admin_option)::text, bool_or(inherit_option)::text, bool_or(set_option)::text) AS options
    FROM pg_auth_members GROUP BY roleid, pg_auth_members.member
)
SELECT json_build_object(
    'roles', ARRAY(SELECT to_json(roles) FROM roles),
    'memberships', ARRAY(SELECT to_json(memberships) FROM memberships WHERE '{owner_role}' NOT IN (role, member))
)::text
