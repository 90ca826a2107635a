SET allow_in_place_tablespaces = on;
CREATE TABLESPACE second_space LOCATION '';
CREATE DATABASE original;
\connect original
CREATE TABLE logged_rows AS SELECT generate_series(1, 20000) AS id;
CREATE UNLOGGED TABLE unlogged_rows (id serial PRIMARY KEY);
CREATE UNLOGGED TABLE empty_rows (id int);
INSERT INTO unlogged_rows SELECT FROM logged_rows;
VACUUM;
\connect postgres
CREATE DATABASE by_file TEMPLATE original STRATEGY file_copy;
SELECT evict_all_pages();
CREATE DATABASE by_wal TEMPLATE by_file STRATEGY wal_log;
DROP DATABASE original;
SET allow_in_place_tablespaces = on;
ALTER DATABASE by_wal SET TABLESPACE second_space;
SELECT evict_all_pages();
ALTER DATABASE by_wal SET TABLESPACE pg_default;
\connect by_wal
INSERT INTO unlogged_rows DEFAULT VALUES;
INSERT INTO empty_rows VALUES (1);
UPDATE logged_rows SET id = 0 WHERE id < 100;
\connect postgres
SELECT evict_all_pages();
\connect by_wal
SELECT (SELECT sum(id) FROM logged_rows), (SELECT sum(id) FROM unlogged_rows), (SELECT sum(id) FROM empty_rows);
\connect by_file
SELECT (SELECT sum(id) FROM logged_rows), (SELECT sum(id) FROM unlogged_rows), (SELECT sum(id) FROM empty_rows);
