# `branch diff` waited for a prepared transaction

**Found by** a model-run test of problems that other PostgreSQL users have reported.

**Symptom.** It failed after 40 s with a lock timeout.

**Cause.** A fork keeps prepared transactions with their locks, and printing a definition locks its table.

**Fix.** The comparison rolls them back on its forks.

**Cost.** None.

**Tests.** `schema_diff_finishes_beside_prepared_ddl`.
