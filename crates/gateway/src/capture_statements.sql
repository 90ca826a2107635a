SELECT CASE WHEN from_sql THEN 'sql_statement' ELSE 'statement' END, name, statement,
       parameter_types::pg_catalog.oid[]::pg_catalog.text, result_types::pg_catalog.oid[]::pg_catalog.text
FROM pg_catalog.pg_prepared_statement()
WHERE name OPERATOR(pg_catalog.<>) 'branchline.internal'
