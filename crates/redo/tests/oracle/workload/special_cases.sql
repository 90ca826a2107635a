SET wal_consistency_checking = '';
INSERT INTO hashed SELECT i % 10 FROM generate_series(1, 9000) AS i;
RESET wal_consistency_checking;
INSERT INTO hashed SELECT 0 FROM generate_series(1, 9000);

-- Setting hint bits after a checkpoint logs an image.
CHECKPOINT;
SELECT count(*) FROM hashed;

-- With wal_level=minimal, a new GiST index skips WAL but still needs increasing LSNs.
BEGIN;
CREATE TABLE places (location point);
CREATE INDEX ON places USING gist (location);
INSERT INTO places SELECT point(i, i) FROM generate_series(1, 10) AS i;
COMMIT;
