-- The WAL holds a sequence's value up to 32 steps ahead.
CREATE SEQUENCE logged_counter;
CREATE UNLOGGED SEQUENCE unlogged_counter;
SELECT nextval('logged_counter'), nextval('unlogged_counter'), evict_all_pages() FROM generate_series(1, 40);

-- COPY extends a relation by more blocks than it logs.
CREATE TABLE sized (id int, padding text) WITH (autovacuum_enabled = off);
COPY sized (id) FROM PROGRAM 'seq 1 300000';
SELECT evict_all_pages();
SELECT pg_relation_size('sized'), count(*) FROM sized;

-- Blocks that were truncated and extended again must not show their old contents.
DELETE FROM sized WHERE id > 1000;
-- Without FREEZE, a page that the background writer has pinned is skipped, and the truncation stops there.
VACUUM (FREEZE) sized;
SELECT pg_relation_size('sized'), evict_all_pages();
COPY sized (id) FROM PROGRAM 'seq 1 100000';
SELECT evict_all_pages();
SELECT pg_relation_size('sized'), count(*), sum(id) FROM sized;

BEGIN;
TRUNCATE sized;
INSERT INTO sized SELECT generate_series(1, 5000);
SELECT evict_all_pages();
TRUNCATE sized;
COPY sized (id) FROM PROGRAM 'seq 1 700' WITH (FREEZE);
COMMIT;
SELECT evict_all_pages();
SELECT pg_relation_size('sized'), count(*), sum(id) FROM sized;
