-- One transaction writes ten times the cache, and then rewrites all of it under an open cursor.
BEGIN;
CREATE TABLE wide_rows (id int, version int, padding text);
INSERT INTO wide_rows SELECT id, 1, repeat('w', 1000) FROM generate_series(1, 150000) AS id;
SELECT pg_relation_size('wide_rows') > 160 << 20;
DECLARE before_update CURSOR FOR SELECT count(*), sum(version) FROM wide_rows;
UPDATE wide_rows SET version = version + 1, padding = '';
FETCH before_update;
COMMIT;
SELECT count(*), sum(version) FROM wide_rows;

-- One record is longer than the WAL ring, and a segment switch pads the log.
SELECT pg_logical_emit_message(true, 'test', repeat('m', 20 << 20)) IS NOT NULL, pg_switch_wal() IS NOT NULL;
DELETE FROM wide_rows WHERE id > 10;
