-- Operations on whole files.
CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, tags int[], location point);
CREATE INDEX ON scratch USING hash (id);
CREATE INDEX ON scratch USING gin (tags);
CREATE INDEX ON scratch USING gist (location);
CREATE INDEX ON scratch USING spgist (location);
CREATE INDEX ON scratch USING brin (id);
INSERT INTO scratch (tags) VALUES ('{1}');

SET allow_in_place_tablespaces = on;
CREATE TABLESPACE secondary LOCATION '';
ALTER TABLE documents SET TABLESPACE secondary;
DELETE FROM documents WHERE id % 100 = 0;
VACUUM FULL accounts;
REINDEX TABLE CONCURRENTLY places;
BEGIN;
CREATE TABLE rolled_back AS SELECT 1 AS id;
ROLLBACK;

-- Rewriting a catalog with recent changes logs tuple mappings if a logical slot exists.
SELECT pg_create_logical_replication_slot('oracle', 'pgoutput') WHERE current_setting('wal_level') = 'logical';
CREATE TABLE after_slot (id int);
ALTER TABLE after_slot RENAME TO renamed_after_slot;
VACUUM FULL pg_class;
TRUNCATE regions;

CREATE DATABASE logged_copy STRATEGY wal_log;
CREATE DATABASE file_copy STRATEGY file_copy TEMPLATE logged_copy;
DROP DATABASE logged_copy;
ALTER DATABASE file_copy SET TABLESPACE secondary;
\connect file_copy
CREATE TABLE after_copy (id int PRIMARY KEY);
VACUUM pg_class;
