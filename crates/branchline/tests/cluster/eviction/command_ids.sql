-- A cursor must not see the later commands of its own transaction.
CREATE TABLE items (id int PRIMARY KEY, version int, padding text);
INSERT INTO items SELECT id, 0, repeat('x', 40) FROM generate_series(1, 3000) AS id;
BEGIN;
INSERT INTO items SELECT id, 1, '' FROM generate_series(3001, 4000) AS id;
DECLARE after_insert CURSOR FOR SELECT count(*), sum(version) FROM items;
-- One command ID for each row.
DO $$ BEGIN FOR id IN 4001..5000 LOOP INSERT INTO items VALUES (id, 2, ''); END LOOP; END $$;
DECLARE after_loop CURSOR FOR SELECT count(*), sum(version) FROM items;
-- Combo command IDs, and irregular ones.
UPDATE items SET version = 3 WHERE id % 3 = 0;
DO $$ BEGIN FOR step IN 1..600 LOOP DELETE FROM items WHERE id = step * step % 4999; END LOOP; END $$;
DECLARE after_delete CURSOR FOR SELECT count(*), sum(version) FROM items;
-- More subtransactions than a backend advertises, and a multixact with an updater.
SELECT count(*) FROM (SELECT FROM items WHERE id < 500 FOR KEY SHARE) AS locked;
DO $$ BEGIN FOR step IN 1..100 LOOP
    BEGIN UPDATE items SET version = version + 10 WHERE id = step * 3; EXCEPTION WHEN OTHERS THEN RAISE; END;
END LOOP; END $$;
DECLARE after_subtransactions CURSOR FOR SELECT count(*), sum(version) FROM items;
DELETE FROM items WHERE id > 2500;
SELECT evict_all_pages();
FETCH after_insert;
FETCH after_loop;
SELECT evict_all_pages();
FETCH after_delete;
FETCH after_subtransactions;
COMMIT;
SELECT count(*), sum(version) FROM items;
