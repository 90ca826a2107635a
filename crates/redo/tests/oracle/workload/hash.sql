-- Few distinct keys give long overflow chains, and the low fill factor gives many bucket splits.
CREATE TABLE hashed (id int, key int);
CREATE INDEX ON hashed USING hash (key) WITH (fillfactor = 10);
INSERT INTO hashed SELECT i, CASE WHEN i % 4 = 0 THEN i ELSE i % 2 END FROM generate_series(1, 5000) AS i;

-- Vacuum moves tuples toward the start of each chain and frees pages, which insertions then reuse.
DELETE FROM hashed WHERE key = 0 AND id % 3 = 0 OR key = 1 AND id BETWEEN 700 AND 2000;
VACUUM hashed;
DELETE FROM hashed WHERE key = 1 AND id > 3000;
VACUUM hashed;
INSERT INTO hashed SELECT i, 1 FROM generate_series(5001, 6000) AS i;

-- An insertion removes tuples that a scan marked dead.
DELETE FROM hashed WHERE key = 0;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(id) FROM hashed WHERE key = 0;
INSERT INTO hashed SELECT i, 0 FROM generate_series(6001, 6500) AS i;

-- The initial bucket count comes from a row estimate. These sizes are on both sides of the stepped split points.
SET wal_consistency_checking = '';
CREATE TABLE presized AS SELECT i AS key FROM generate_series(1, 27000) AS i;
ANALYZE presized;
UPDATE pg_class SET reltuples = 27000 WHERE oid = 'presized'::regclass;
CREATE INDEX ON presized USING hash (key) WITH (fillfactor = 10) WHERE key < 10;
CREATE INDEX ON presized USING hash (key) WITH (fillfactor = 20) WHERE key < 10;
RESET wal_consistency_checking;
INSERT INTO presized VALUES (1);
