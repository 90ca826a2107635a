-- The session controls search_path, so every name is qualified. pg_settings omits custom settings; the shim lists them.
SELECT 'setting', name, setting FROM pg_catalog.pg_show_all_settings() WHERE source OPERATOR(pg_catalog.=) 'session'
UNION ALL
SELECT 'setting', name, pg_catalog.current_setting(name)
FROM pg_catalog.string_to_table(pg_catalog.concat_ws(' ', 'session_authorization', 'role',
         pg_catalog.current_setting('branchline.hidden_settings', true)), ' ') AS name
WHERE name OPERATOR(pg_catalog.<>) ''
UNION ALL
SELECT 'channel', pg_catalog.quote_ident(name), '' FROM pg_catalog.pg_listening_channels() AS name
UNION ALL
SELECT 'obstacle', 'it has temporary objects', ''
WHERE EXISTS (SELECT FROM pg_catalog.pg_depend
              WHERE refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass
                AND refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema())
UNION ALL
SELECT 'obstacle', 'it holds advisory locks', ''
WHERE EXISTS (SELECT FROM pg_catalog.pg_lock_status()
              WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid())
UNION ALL
SELECT 'obstacle', 'it has held cursors', '' WHERE EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)
UNION ALL
SELECT 'obstacle', reason, ''
FROM pg_catalog.current_setting('branchline.process_state', true) AS reason
WHERE reason OPERATOR(pg_catalog.<>) ''
