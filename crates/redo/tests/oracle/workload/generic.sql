CREATE EXTENSION bloom;
CREATE EXTENSION vector;
CREATE TABLE embeddings (id int, category int, embedding vector(3));
CREATE INDEX ON embeddings USING bloom (id, category);
CREATE INDEX ON embeddings USING hnsw (embedding vector_l2_ops) WITH (m = 2, ef_construction = 4);
INSERT INTO embeddings SELECT i, i % 10, ARRAY[i % 17, i % 29, i] FROM generate_series(1, 600) AS i;
DELETE FROM embeddings WHERE id % 4 = 0;
VACUUM embeddings;
