-- VACUUM scans an index in block order. A concurrent split can move dead entries to a recycled block that it has
-- passed, and only the cycle ID makes it go back.
CREATE EXTENSION pgstattuple;
CREATE TABLE entries (id int) WITH (autovacuum_enabled = off);
INSERT INTO entries SELECT id * 10 FROM generate_series(1, 30000) AS id;
CREATE INDEX entries_id ON entries (id) WITH (fillfactor = 100);
-- Free the low blocks. They can be recycled once a later transaction has ended.
DELETE FROM entries WHERE id <= 150000;
VACUUM (INDEX_CLEANUP ON, TRUNCATE OFF) entries;
CREATE TABLE advance_xid ();
VACUUM (INDEX_CLEANUP ON, TRUNCATE OFF) entries;
DELETE FROM entries WHERE id > 200000 AND id % 20 = 0;

-- An index-only scan keeps a pin on its leaf, at which VACUUM then waits.
SELECT open_session('reader'), open_session('vacuum');
SELECT dblink_exec('reader', 'BEGIN; SET enable_seqscan = off; SET enable_bitmapscan = off;
    DECLARE pinning CURSOR FOR SELECT id FROM entries WHERE id >= 180000 ORDER BY id; MOVE pinning');
SELECT dblink_send_query('vacuum', 'VACUUM (INDEX_CLEANUP ON, TRUNCATE OFF) entries');
DO $$ BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'BufferPin') LOOP
        PERFORM pg_sleep(0.01), pg_stat_clear_snapshot();
    END LOOP;
END $$;
INSERT INTO entries SELECT id FROM generate_series(200001, 300000, 1000) AS id;
SELECT evict_all_pages();
SELECT dblink_exec('reader', 'COMMIT');
SELECT * FROM dblink_get_result('vacuum') AS result (status text);

-- An entry that VACUUM missed would now point to one of these rows.
INSERT INTO entries SELECT -id FROM generate_series(1, 30000) AS id;
SET enable_seqscan = off;
SELECT count(*) FROM entries WHERE id > 200000;
SELECT tuple_count + dead_tuple_count = (SELECT count(*) FROM entries) FROM pgstattuple('entries_id');
