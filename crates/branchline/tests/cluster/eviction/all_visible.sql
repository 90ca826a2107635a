-- VACUUM sets a page's all-visible flag without advancing its LSN. If eviction lost the flag, the DELETE would leave
-- the map's bit set, and the index-only scan would return deleted rows.
CREATE TABLE visible (id int PRIMARY KEY) WITH (autovacuum_enabled = off);
INSERT INTO visible SELECT generate_series(1, 5000);
SELECT evict_all_pages();
VACUUM (FREEZE) visible;
SELECT evict_all_pages();
DELETE FROM visible WHERE id % 2 = 0 AND id < 2500;
SELECT count(*) FROM (SELECT FROM visible WHERE id > 4000 FOR UPDATE) AS locked;
SELECT evict_all_pages();
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(id) FROM visible WHERE id > 0;
SELECT count(*) FROM pg_check_visible('visible');
SELECT count(*) FROM pg_check_frozen('visible');
