-- Each kind of row change, on pages with and without visibility map bits.
CREATE TABLE accounts (id serial PRIMARY KEY, owner text, balance int, note text) WITH (fillfactor = 80);
INSERT INTO accounts (owner, balance, note)
    SELECT md5(i::text), i, CASE WHEN i % 5 > 0 THEN repeat('n', i % 40) END FROM generate_series(1, 1500) AS i;
VACUUM (FREEZE) accounts;
UPDATE accounts SET balance = balance + 1 WHERE id % 7 = 0;
UPDATE accounts SET balance = balance + 1 WHERE id % 14 = 0;
UPDATE accounts SET owner = 'renamed' WHERE id % 31 = 0;
UPDATE accounts SET note = NULL WHERE id % 33 = 0;
SELECT count(*) FROM accounts;
VACUUM (FREEZE) accounts;
UPDATE accounts SET id = id + 10000, note = repeat('x', 1500) WHERE id % 100 = 1;
VACUUM (FREEZE) accounts;
DELETE FROM accounts WHERE id % 90 = 2;
VACUUM (FREEZE) accounts;
INSERT INTO accounts (id, owner) VALUES (3, 'conflict'), (20000, 'speculative')
    ON CONFLICT (id) DO UPDATE SET owner = excluded.owner;
VACUUM (FREEZE) accounts;
COPY accounts (id, owner) FROM STDIN;
30001	a
30002	bc
30003	\N
\.
SELECT FROM accounts WHERE id = 200 FOR UPDATE;
SELECT FROM accounts WHERE id = 400 FOR NO KEY UPDATE;
SELECT FROM accounts WHERE id = 600 FOR KEY SHARE;

-- An aborted update, whose link to the new version a later lock removes.
BEGIN;
UPDATE accounts SET balance = 0 WHERE id = 800;
ROLLBACK;
SELECT FROM accounts WHERE id = 800 FOR SHARE;

-- Prepared transactions stand in for concurrent sessions: a multixact, and a lock that follows an update chain.
BEGIN;
SELECT FROM accounts WHERE id = 900 FOR SHARE;
UPDATE accounts SET balance = 1 WHERE id = 1000;
PREPARE TRANSACTION 'first';
SELECT FROM accounts WHERE id = 900 FOR SHARE;
SELECT FROM accounts WHERE id = 1000 FOR KEY SHARE;
COMMIT PREPARED 'first';

-- Combo command IDs, in subtransactions.
BEGIN;
INSERT INTO accounts (id) VALUES (40000);
SAVEPOINT inner_step;
UPDATE accounts SET balance = 1 WHERE id = 40000;
ROLLBACK TO inner_step;
DELETE FROM accounts WHERE id = 40000;
COMMIT;

-- An index expression inserts a conflicting row, so the outer speculative insertion has to be withdrawn.
CREATE TABLE claims (id int, is_outer bool);
CREATE FUNCTION insert_rival(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO claims VALUES (id, false)';
CREATE FUNCTION provoke_conflict(id int, is_outer bool) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN IF is_outer THEN PERFORM insert_rival(id); END IF; RETURN id; END';
CREATE INDEX ON claims (provoke_conflict(id, is_outer));
CREATE UNIQUE INDEX ON claims (id);
INSERT INTO claims VALUES (1, true) ON CONFLICT (id) DO NOTHING;

CREATE TABLE regions (id int) PARTITION BY RANGE (id);
CREATE TABLE low_regions PARTITION OF regions FOR VALUES FROM (0) TO (10);
CREATE TABLE high_regions PARTITION OF regions FOR VALUES FROM (10) TO (20);
INSERT INTO regions VALUES (1), (2);
UPDATE regions SET id = 11 WHERE id = 1;

-- COPY FREEZE and TOAST.
CREATE TABLE documents (id int, body text);
BEGIN;
TRUNCATE documents;
COPY documents (id) FROM PROGRAM 'seq 3000' WITH (FREEZE);
COMMIT;
UPDATE documents SET body = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) AS i) WHERE id = 1;

-- A truncation in the middle of a visibility map byte. No later script rewrites this table.
CREATE TABLE truncated AS SELECT generate_series(1, 3000) AS id;
DELETE FROM truncated WHERE id > 1100;
VACUUM truncated;
INSERT INTO truncated SELECT generate_series(1, 500);

CREATE SEQUENCE tickets CACHE 3;
SELECT max(nextval('tickets')) FROM generate_series(1, 100);
SELECT setval('tickets', 5000);
