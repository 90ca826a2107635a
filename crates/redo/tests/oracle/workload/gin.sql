-- Wide keys give an entry tree of three levels. The pending list gets rows that span its pages.
CREATE TABLE tagged (id int, tags text[]);
CREATE INDEX ON tagged USING gin (tags) WITH (gin_pending_list_limit = 64);
INSERT INTO tagged SELECT i, ARRAY[build_wide_key(i * 37 % 200), 'common'] FROM generate_series(1, 250) AS i;
INSERT INTO tagged SELECT 0, array_agg(build_wide_key(i)) FROM generate_series(300, 320) AS i;
DELETE FROM tagged WHERE id % 3 = 0;
VACUUM tagged;

-- A posting tree that is created, split, thinned, refilled in the middle, and partly deleted.
CREATE TABLE postings (id int, tags int[]);
CREATE INDEX postings_index ON postings USING gin (tags) WITH (fastupdate = off);
INSERT INTO postings SELECT i, '{1}' FROM generate_series(1, 2800) AS i;
ALTER INDEX postings_index SET (fastupdate = on);
SET wal_consistency_checking = '';
INSERT INTO postings SELECT i, '{1}' FROM generate_series(2801, 40000) AS i;
RESET wal_consistency_checking;
SELECT gin_clean_pending_list('postings_index');
SET wal_consistency_checking = '';
DELETE FROM postings WHERE id BETWEEN 8000 AND 30000 OR id < 3000 AND id % 4 > 0;
RESET wal_consistency_checking;
VACUUM postings;
ALTER INDEX postings_index SET (fastupdate = off);
INSERT INTO postings SELECT i, '{1}' FROM generate_series(1, 1200) AS i;
