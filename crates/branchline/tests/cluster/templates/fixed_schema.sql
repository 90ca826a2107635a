-- Each statement group leaves a marker in one kind of storage. Columns named secret* get the rule hash, and erased* the rule null.
CREATE EXTENSION amcheck;
CREATE EXTENSION citext;
CREATE TABLESPACE second_space LOCATION '';
CREATE ROLE application;
GRANT CREATE ON SCHEMA public TO application;
GRANT CREATE ON TABLESPACE second_space TO application;
SET ROLE application;

CREATE DOMAIN email_address AS citext CHECK (VALUE LIKE '%@%');
CREATE TABLE accounts (
    secret_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, secret_email email_address UNIQUE, secret_code char(4) UNIQUE,
    secret_uuid uuid UNIQUE, secret_amount numeric(5, 2) UNIQUE, secret_bytes bytea UNIQUE, secret_date date UNIQUE,
    secret_time timestamptz UNIQUE, secret_address inet UNIQUE, row_number int);
INSERT INTO accounts OVERRIDING USER VALUE
SELECT n, 'RAWMARK_heap_' || n || '@example.com', n, md5(n::text)::uuid, n / 100.0, int2send(n::int2), date '1990-01-01' + n,
    timestamptz '2020-01-01' + n * interval '25.000001 hours', inet '10.0.0.0' + n, n FROM generate_series(1, 700) n;
CREATE TABLE "Log Entries" (
    secret_account bigint REFERENCES accounts, secret_email citext REFERENCES accounts (secret_email),
    secret_code varchar(10), secret_amount numeric, row_number int);
INSERT INTO "Log Entries" SELECT secret_id, lower(secret_email), secret_code, secret_amount * 1.0, row_number FROM accounts;

CREATE TABLE documents (id int PRIMARY KEY, secret_body text, erased_note text);
ALTER TABLE documents ALTER secret_body SET STORAGE EXTERNAL;
INSERT INTO documents SELECT n, repeat('RAWMARK_toast_', 400), 'RAWMARK_deadrow_' FROM generate_series(1, 5) n;
UPDATE documents SET erased_note = 'RAWMARK_heap_';
ALTER TABLE documents ADD secret_late text DEFAULT 'RAWMARK_missingvalue_', ADD CHECK (id > 3) NOT VALID;
ALTER TABLE documents ALTER secret_late DROP DEFAULT;
CREATE FUNCTION refuse_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''the trigger fired''; END';
CREATE TRIGGER refuse_write BEFORE INSERT ON documents FOR EACH ROW EXECUTE FUNCTION refuse_write();
ALTER TABLE documents ENABLE ALWAYS TRIGGER refuse_write, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY long_bodies ON documents USING (length(secret_body) > 9999);
CREATE FUNCTION is_unprivileged() RETURNS bool LANGUAGE sql AS 'SELECT current_user = ''application''';
ALTER TABLE documents ADD CHECK (is_unprivileged());

CREATE TABLE products (id int, former text);
INSERT INTO products VALUES (1, 'RAWMARK_droppedcolumn_');
ALTER TABLE products DROP former;
CREATE TABLE former_table AS SELECT 'RAWMARK_droppedtable_' AS value;
DROP TABLE former_table;
CREATE TABLE countries (name text PRIMARY KEY);
INSERT INTO countries SELECT 'RAWMARK_keptdeadrow_' || n FROM generate_series(1, 20) n UNION SELECT 'Chile';
-- After a vacuum these two hold only visible rows, so they stay shared. The index of the second keeps keys of deleted rows.
CREATE TABLE currencies (name text);
INSERT INTO currencies SELECT md5(n::text) FROM generate_series(1, 1000) n UNION ALL SELECT 'RAWMARK_vacuumed_';
UPDATE currencies SET name = 'CLP' WHERE length(name) < 32;
CREATE TABLE coupons (name text PRIMARY KEY);
INSERT INTO coupons SELECT to_char(n, 'FM0000') FROM generate_series(0, 451) n;
INSERT INTO coupons SELECT to_char(n % 452, 'FM0000') || 'RAWMARK_keptindex_' || n FROM generate_series(1, 3000) n;
DELETE FROM coupons WHERE length(name) > 4;
CREATE TABLE cities AS SELECT 'Lima' AS name;
BEGIN;
ALTER TABLE cities ADD mayor text;
UPDATE cities SET mayor = 'RAWMARK_keptoldvalue_';
ROLLBACK;
CREATE TABLE manuals (name text STORAGE EXTERNAL);
INSERT INTO manuals VALUES ('RAWMARK_kepttoast_' || repeat('0', 7000));
UPDATE manuals SET name = repeat('ab', 3000);
-- Every TOAST value of this table is referenced, so it stays shared.
CREATE TABLE licenses (name text STORAGE EXTERNAL, "Full Text" text STORAGE EXTERNAL, title text GENERATED ALWAYS AS (name));
INSERT INTO licenses VALUES (repeat('ab', 1200), repeat('cd', 3000)), ('short', NULL);
-- The prepared transaction makes VACUUM FULL copy the deleted row. No later vacuum removes its TOAST chunks.
CREATE TABLE contracts (name text STORAGE EXTERNAL);
INSERT INTO contracts VALUES ('RAWMARK_keptorphan_' || repeat('0', 7000)), (repeat('ab', 3000));
BEGIN;
PREPARE TRANSACTION 'horizon';
DELETE FROM contracts WHERE length(name) > 7000;
VACUUM FULL contracts;
ROLLBACK PREPARED 'horizon';
CREATE UNLOGGED TABLE sessions (token text PRIMARY KEY);
INSERT INTO sessions VALUES ('RAWMARK_unlogged_');
CREATE TABLE former_values (secret_value text);
INSERT INTO former_values SELECT 'RAWMARK_statistic_' FROM generate_series(1, 9);
CREATE STATISTICS former_expression ON (replace(secret_value, 'statistic', 'extendedstatistic')) FROM former_values;

CREATE MATERIALIZED VIEW emails AS SELECT replace(secret_email::text, 'heap', 'view') AS email FROM accounts;
CREATE UNIQUE INDEX ON emails (replace(email, 'view', 'viewindex'));
CREATE FUNCTION find_last_email() RETURNS text LANGUAGE sql AS 'SELECT max(email) FROM public.emails';
CREATE MATERIALIZED VIEW a_last_email AS SELECT find_last_email();
CREATE INDEX ON accounts (replace(secret_email::text, 'heap', 'index'));
SELECT FROM lo_from_bytea(7000, 'RAWMARK_largeobject_');
RESET ROLE;
ANALYZE;
TRUNCATE former_values;
DELETE FROM countries WHERE name <> 'Chile';

BEGIN;
CREATE TABLE prepared_table AS SELECT 'RAWMARK_prepared_' AS value;
PREPARE TRANSACTION 'unfinished';
CREATE DATABASE archive;
\connect archive
CREATE TABLE people AS SELECT 'RAWMARK_closeddatabase_' AS secret_name;
\connect postgres
ALTER DATABASE archive ALLOW_CONNECTIONS false;
