# `branch diff` missed grants on an extension's schema or wrapper

**Found by** a model-run test of the repairs.

**Symptom.** `GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw` gave no difference. Nor did grants on an extension's schema, on
`information_schema`'s views or on a system column, another grantor, `DEPENDS ON EXTENSION`, a `NOT NULL` that became local, an operator family
without a class, or a text search template.

**Cause.** The query for objects without a definition covered four of the catalogs that have privileges, and the other kinds had no query.

**Fix.** It covers every catalog of a database's schema that has privileges, and the other kinds are compared.
The first version took `initdb`'s grants in `information_schema` for changes, and a model-run test found 62 of those for each new database.

**Cost.** More catalog reads; not measured.

**Tests.** `schema_diff_reports_rare_options` has a row for each; `schema_diff_lists_no_unchanged_privileges_of_new_database`.
