SET allow_in_place_tablespaces = on;
CREATE TABLESPACE second_space LOCATION '';
CREATE TEMPORARY TABLE temporary_rows AS SELECT id, repeat('t', 200) AS padding FROM generate_series(1, 90000) AS id;
CREATE INDEX ON temporary_rows (id);
CREATE UNLOGGED TABLE unlogged_rows AS SELECT id, point(id, id % 97) AS location, padding FROM temporary_rows;
-- An unlogged index gets its init fork only after its build, and a GiST index has LSNs that are not in the WAL.
CREATE UNIQUE INDEX unlogged_id ON unlogged_rows (id);
CREATE INDEX unlogged_location ON unlogged_rows USING gist (location);
UPDATE unlogged_rows SET location = point(-id, 0) WHERE id % 10 = 0;
VACUUM unlogged_rows;
ALTER INDEX unlogged_location SET TABLESPACE second_space;
SELECT evict_all_pages();
SET enable_seqscan = off;
SELECT count(*), sum(id) FROM temporary_rows WHERE id > 0;
SELECT count(*), sum(id) FROM unlogged_rows WHERE location <@ box '(-50000,0),(50000,50)';

-- Pages keep their LSNs when a relation is copied, whether or not the copy is logged.
ALTER TABLE unlogged_rows SET LOGGED;
SELECT evict_all_pages();
SELECT count(*), sum(id) FROM unlogged_rows WHERE id > 0;
CREATE TABLE formerly_logged AS SELECT generate_series(1, 5000) AS id;
ALTER TABLE formerly_logged SET UNLOGGED;
ALTER TABLE formerly_logged SET TABLESPACE second_space;
UPDATE formerly_logged SET id = -id WHERE id < 100;
SELECT evict_all_pages();
SELECT count(*), sum(id) FROM formerly_logged;
