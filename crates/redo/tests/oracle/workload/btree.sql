-- Keys of 1 kB give a tree of four levels. They differ at the end, so inner pages cannot shorten them.
CREATE FUNCTION build_wide_key(number int) RETURNS text IMMUTABLE LANGUAGE sql AS
    $$SELECT string_agg(md5(i::text), '') || lpad(number::text, 6, '0') FROM generate_series(1, 32) AS i$$;
CREATE TABLE wide_keys (id int, key text);
CREATE INDEX ON wide_keys (key);
INSERT INTO wide_keys SELECT id, build_wide_key(id) FROM (SELECT i * 397 % 700 AS id FROM generate_series(1, 700) AS i) AS ids;

-- Deleting whole subtrees lowers the fast root, and later splits raise it and reuse the pages.
DELETE FROM wide_keys WHERE id BETWEEN 100 AND 500;
VACUUM wide_keys;
DELETE FROM wide_keys;
VACUUM wide_keys;
SELECT pg_current_xact_id();
VACUUM wide_keys;
INSERT INTO wide_keys SELECT id, build_wide_key(id) FROM generate_series(200, 1, -1) AS id;

-- Posting lists: deduplication, partial deletion, and insertion into their middle at reused heap positions.
CREATE TABLE duplicates (id int, category int, counter int);
CREATE INDEX ON duplicates (category);
CREATE INDEX ON duplicates (counter);
INSERT INTO duplicates SELECT i, i % 7, 0 FROM generate_series(1, 4000) AS i;
DELETE FROM duplicates WHERE id % 3 > 0 AND category < 6 OR category = 6 AND id % 2000 > 7;
VACUUM duplicates;
INSERT INTO duplicates SELECT i, i % 2, 0 FROM generate_series(1, 3500) AS i;

-- Insertions remove tuples that a scan marked dead, and versions that updates left.
DELETE FROM duplicates WHERE category = 1;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(id) FROM duplicates WHERE category = 1;
INSERT INTO duplicates SELECT i, 1, 0 FROM generate_series(1, 1000) AS i;
UPDATE duplicates SET counter = 1 WHERE category = 3;
UPDATE duplicates SET counter = 2 WHERE category = 3;
UPDATE duplicates SET counter = 3 WHERE category = 3;
