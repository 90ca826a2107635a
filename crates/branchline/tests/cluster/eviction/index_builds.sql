-- GIN, SP-GiST and unsorted GiST builds log their pages only at the end. Each of these exceeds the cache.
CREATE TABLE documents AS
    SELECT id, md5(id::text) || md5((-id)::text) || md5((id * 3)::text) AS digest, int4range(id * 7919 % 100003, id * 7919 % 100003 + 5) AS span
    FROM generate_series(1, 130000) AS id;
SET maintenance_work_mem = '1MB';
CREATE INDEX documents_gin ON documents USING gin ((ARRAY[digest]));
CREATE INDEX documents_spgist ON documents USING spgist (digest);
CREATE INDEX documents_gist ON documents USING gist (span) INCLUDE (digest) WITH (buffering = on);
CREATE INDEX documents_btree ON documents (digest);
CREATE INDEX documents_hash ON documents USING hash (digest);
CREATE INDEX documents_brin ON documents USING brin (id) WITH (pages_per_range = 1);
SELECT indexrelid::regclass, pg_relation_size(indexrelid) > 16 << 20 FROM pg_index
    WHERE indexrelid::regclass::text IN ('documents_gin', 'documents_spgist', 'documents_gist') ORDER BY 1;
SELECT evict_all_pages();
SET enable_seqscan = off;
SELECT count(*) FROM documents WHERE ARRAY[digest] && ARRAY(SELECT digest FROM documents WHERE id % 500 = 0);
SELECT count(*) FROM documents WHERE digest ^@ 'a';
SELECT count(*) FROM documents WHERE span && int4range(1000, 40000);
SELECT count(*) FROM documents WHERE id BETWEEN 500 AND 9000;
SELECT gin_index_check('documents_gin'), bt_index_parent_check('documents_btree', true);
