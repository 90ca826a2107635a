CREATE TABLE words (id int, word text COLLATE "C");
CREATE INDEX ON words USING spgist (word);

-- The roots of the value tree and the null tree are still leaves.
INSERT INTO words SELECT i, CASE WHEN i % 2 = 0 THEN 'word' || i END FROM generate_series(1, 40) AS i;
DELETE FROM words WHERE id % 3 = 0;
VACUUM words;

-- Long shared prefixes fill inner pages, so that inner tuples move when they split or gain a node.
INSERT INTO words SELECT i, chr(33 + i % 24) || left(build_wide_key(0), 900) || repeat(md5(i::text), 20)
    FROM generate_series(1, 900) AS i;
INSERT INTO words SELECT i, chr(33 + i % 24) || left(build_wide_key(0), 900) || chr(33 + i / 24)
    FROM generate_series(1, 2000) AS i;
INSERT INTO words SELECT i, chr(33 + i % 24) || left(build_wide_key(0), 900 - i) || '!' FROM generate_series(1, 600) AS i;
INSERT INTO words SELECT i, CASE WHEN i % 2 = 0 THEN md5(i::text) END FROM generate_series(1, 2500) AS i;

-- Vacuum shortens and kills chains and expires redirections. Insertions then reuse the stubs.
DELETE FROM words WHERE id % 5 > 1 OR word LIKE 'a%';
VACUUM words;
SELECT pg_current_xact_id();
VACUUM words;
INSERT INTO words SELECT i, md5(i::text) FROM generate_series(1, 1500) AS i;
