CREATE EXTENSION bloom;
CREATE EXTENSION pg_stat_statements;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION vector;
CREATE TABLE products AS
    SELECT id, id % 100 AS category, id % 7 AS color, md5(id::text) AS name,
        ARRAY[id % 20, id / 20 % 20, id / 400]::vector(3) AS embedding
    FROM generate_series(0, 3999) AS id;
-- The HNSW graph exceeds this, so its build continues on unlogged pages.
SET maintenance_work_mem = '1MB';
CREATE INDEX ON products USING hnsw (embedding vector_l2_ops);
CREATE INDEX ON products USING bloom (category, color);
CREATE INDEX ON products USING gin (name gin_trgm_ops);
CREATE INDEX ON products USING gist (name gist_trgm_ops);
INSERT INTO products SELECT -id, category, color, reverse(name), embedding + '[100,0,0]' FROM products WHERE id < 500;
DELETE FROM products WHERE id % 5 = 0;
VACUUM products;
SELECT evict_all_pages();
SET enable_seqscan = off;
SET hnsw.ef_search = 1000;
SELECT id FROM products ORDER BY embedding <-> '[7,7,7]' LIMIT 1;
SELECT id FROM products ORDER BY embedding <-> '[107,7,0]' LIMIT 1;
SELECT count(*) FROM products WHERE category = 17 AND color = 3;
SELECT count(*) FROM products WHERE name LIKE '%abc%';
SELECT id FROM products ORDER BY name <-> md5('77') LIMIT 1;
SELECT calls FROM pg_stat_statements WHERE query LIKE 'SELECT id FROM products ORDER BY embedding%';
