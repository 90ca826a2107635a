# A foreign partition leaked raw values, or stopped the masking

**Found by** a model-run test of problems that other PostgreSQL users have reported, and of the templates.

**Symptom.** A token read the raw values of a `file_fdw` partition in `pg_stats`. A `postgres_fdw` partition failed every masking.

**Cause.** The rules covered only local members, and `ANALYZE` of the root sampled the foreign one.

**Fix.** The masking drops the foreign descendants of a table with a masked column, and warns. Detaching would leave the raw rows
readable under the partition's own name, and tolerating the failed `ANALYZE` would keep the leak. A kept table keeps them, and a
failure to analyze its tree is a warning.

**Cost.** `branch diff` shows those foreign tables as removed. A view of one stops the masking.

**Tests.** `statistics_of_template_have_no_raw_value_of_foreign_partition`, `table_with_foreign_partition_can_be_masked`.
