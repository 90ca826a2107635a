-- Wide included values give many pages, and wide keys give three levels.
CREATE TYPE text_range AS RANGE (subtype = text, collation = "C");
CREATE TABLE spans (id int, span text_range);
CREATE INDEX ON spans USING gist (span);
INSERT INTO spans SELECT id, text_range(left(reverse(build_wide_key(id)), 300), left(reverse(build_wide_key(id)), 300), '[]')
    FROM generate_series(1, 600) AS id;

CREATE TABLE places (id int, location point);
CREATE INDEX ON places USING gist (location);
INSERT INTO places SELECT i, point(i, i * 7 % 100) FROM generate_series(1, 1500) AS i;

-- Emptied leaves are deleted, and later reused.
DELETE FROM places WHERE id BETWEEN 200 AND 1000;
VACUUM places;
SELECT pg_current_xact_id();
VACUUM places;
INSERT INTO places SELECT i, point(i, 0) FROM generate_series(2000, 2500) AS i;

-- An insertion removes tuples that a scan marked dead.
DELETE FROM places WHERE id >= 2000;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT count(id) FROM places WHERE location <@ box(point(2000, -1), point(3000, 1));
INSERT INTO places SELECT i, point(i, 0) FROM generate_series(2000, 2500) AS i;
