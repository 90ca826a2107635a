-- Reaches the record types that change state outside relation pages.
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items SELECT generate_series(1, 2000);
DELETE FROM items WHERE id > 1;
VACUUM items;
SELECT pg_create_restore_point('point');
SELECT pg_logical_emit_message(true, 'prefix', 'content');
SELECT pg_backup_start('backup', true);
SELECT pg_backup_stop(false);

SELECT pg_replication_origin_create('remote');
SELECT pg_replication_origin_advance('remote', '1/10');
SELECT pg_replication_origin_session_setup('remote');
BEGIN;
SELECT pg_replication_origin_xact_setup('1/20', '2020-01-01');
CREATE TABLE dropped (id int);
SAVEPOINT inner_step;
DROP TABLE dropped;
PREPARE TRANSACTION 'with origin';
COMMIT PREPARED 'with origin';
SELECT pg_replication_origin_session_reset();
SELECT pg_replication_origin_drop('remote');

BEGIN;
CREATE TABLE rolled_back (id int);
ROLLBACK;
DO $$ BEGIN
    FOR id IN 2..100 LOOP
        BEGIN INSERT INTO items VALUES (id); EXCEPTION WHEN unique_violation THEN END;
    END LOOP;
END $$;

-- Fills a page of multixacts and a segment of commit timestamps.
BEGIN;
SELECT FROM items WHERE id = 1 FOR SHARE;
SAVEPOINT inner_step;
LOCK TABLE pg_description;
INSERT INTO items VALUES (0);
PREPARE TRANSACTION 'lock holder';
CHECKPOINT;
DO $$ BEGIN
    FOR i IN 1..27000 LOOP
        IF i < 2100 THEN PERFORM FROM items WHERE id = 1 FOR SHARE; ELSE PERFORM pg_current_xact_id(); END IF;
        COMMIT;
    END LOOP;
END $$;
ROLLBACK PREPARED 'lock holder';

SELECT pg_create_logical_replication_slot('slot', 'pgoutput');
ALTER TABLE items RENAME TO renamed_items;
VACUUM FULL pg_class;
SELECT pg_drop_replication_slot('slot');

SET allow_in_place_tablespaces = on;
CREATE TABLESPACE secondary LOCATION '';
CREATE DATABASE file_copy STRATEGY file_copy TABLESPACE secondary;
CREATE DATABASE logged_copy STRATEGY wal_log;
DROP DATABASE file_copy;
DROP DATABASE logged_copy;
DROP TABLESPACE secondary;

-- Freezing every database truncates the status stores.
ALTER DATABASE template0 ALLOW_CONNECTIONS true;
VACUUM (FREEZE);
\connect template0
VACUUM (FREEZE);
\connect template1
VACUUM (FREEZE);

ALTER SYSTEM SET full_page_writes = off;
SELECT pg_reload_conf();
