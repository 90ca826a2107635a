# `branch_owner` read no rows of a table with row security

**Found by** a model-run test of access control.

**Symptom.** `SELECT count(*)` returned 0 without an error.

**Cause.** `pg_read_all_data` does not bypass row security.

**Fix.** The role has `BYPASSRLS`. To test a policy, use `SET ROLE`.

**Cost.** None.

**Tests.** `branch_owner_reads_table_with_row_security`.
