SET client_min_messages = warning;
CREATE EXTENSION amcheck;
CREATE EXTENSION dblink;
CREATE EXTENSION pg_buffercache;
CREATE EXTENSION pg_visibility;

-- Empties both caches, apart from pinned buffers. On stock PostgreSQL the setting has no effect.
CREATE FUNCTION evict_all_pages() RETURNS void LANGUAGE sql AS $$
    SELECT pg_buffercache_evict_all();
    SET branchline.run_task = evict_pages;
$$;

CREATE FUNCTION open_session(name text) RETURNS text LANGUAGE sql AS $$
    SELECT dblink_connect(name, format('host=%s port=%s dbname=%s user=%s',
        regexp_replace(current_setting('unix_socket_directories'), '^(?!/)', '/proc/self/cwd/'),
        current_setting('port'), current_database(), current_user));
$$;
