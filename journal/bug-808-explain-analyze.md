# EXPLAIN ANALYZE created a table through a read-only endpoint

**Found by** a model-run test of access.

**Symptom.** `EXPLAIN ANALYZE CREATE TABLE AS` got an XID, wrote WAL, and blocked the writer's `CREATE TABLE` of that name.
Only its commit was refused. `current_schema()` with `pg_temp` as the search path created a schema.

**Cause.** PostgreSQL checks neither for a read-only transaction. A standby stops them when they need an XID.

**Fix.** The shim refuses an `EXPLAIN` that PostgreSQL classifies as DDL, and any creation of an object. The temporary
schema's statement has an XID for the moment before that error aborts it.

**Cost.** None.

**Tests.** `read_only_endpoint_refuses_explain_analyze_create_table` and `read_only_endpoint_creates_no_temporary_schema`.
