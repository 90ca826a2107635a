# Index maintenance failed correct reads on a replica

**Found by** model-run tests of [the check of indexes](bug-replica-indexes.md).

**Symptom.** A single read failed with XX000, "could not open relation with OID", during `REINDEX CONCURRENTLY`. A report's prepared statement failed
with 40001 after `CLUSTER ON`.

**Cause.** A query locks an index only after it has found it in a list or a plan, and the concurrent drop has waited only for the primary's readers.
The check took any newer row of `pg_index` for a newer index.

**Fix.** That error of the planner or of the executor's start is now a conflict with replay, which gateways repeat. An index also counts as complete if
the version of its row in the snapshot is valid.

**Cost.** One catalog scan for an index whose row is newer than the snapshot.

**Tests.** `single_read_survives_concurrent_reindex`, `report_keeps_its_index_after_cluster_on`.
