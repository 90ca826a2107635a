-- One row fills a page. With more than 1,360 ranges, the range map grows over a page that holds summaries.
CREATE TABLE readings (id int, label text, filler char(500) DEFAULT '') WITH (fillfactor = 10);
CREATE INDEX readings_index ON readings USING brin (label) WITH (pages_per_range = 1);
INSERT INTO readings SELECT i, md5(i::text) FROM generate_series(1, 1000) AS i;
SELECT brin_summarize_new_values('readings_index');
INSERT INTO readings SELECT i, md5(i::text) FROM generate_series(1001, 1400) AS i;
SELECT brin_summarize_new_values('readings_index');

-- Longer values make summaries outgrow their page.
UPDATE readings SET label = 'z' || left(build_wide_key(id), 400) WHERE id % 10 = 0;
SELECT brin_desummarize_range('readings_index', block) FROM unnest('{0, 700, 1399}'::bigint[]) AS block;
SELECT brin_summarize_new_values('readings_index');
