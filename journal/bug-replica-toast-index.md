# A report on a replica got XX001 after `REINDEX TABLE CONCURRENTLY`

**Found by** a model-run test of the replicas.

**Symptom.** A row's TOAST value changed after a report's snapshot, and the primary then rebuilt the table's indexes concurrently. The report failed with XX001,
"missing chunk number 0 for toast value", although nothing was damaged.

**Cause.** A concurrent build omits deleted rows, and waits only for the primary's older snapshots. A replica keeps such an index out of its
[plans](bug-replica-indexes.md), but PostgreSQL opens a TOAST index without a plan.

**Fix.** `replica/toast.rs` wraps the heap's `relation_fetch_toast_slice` in an error context. If the read fails with XX001 or XX000, and a row of `pg_index` for that
TOAST table has changed since the process's oldest snapshot, the error becomes 40001. A gateway repeats a transaction's first request, as for other conflicts.

These alternatives were rejected from the source, and not built:

|Option|Why not|
|---|---|
|Check when the executor starts|It misses a rebuild during the statement, and fails reports that read no changed value|
|Change the error in the log hook|Exception handlers and `log_min_messages` bypass the hook, and it does not know the table|
|Log a snapshot conflict for a concurrent build|It would cancel every held report in the database|

**Cost.** A wrapper call for each TOAST read on a replica. Real damage in that TOAST table shows as 40001 until a snapshot follows the rebuild.

**Test.** `report_reads_toasted_value_after_concurrent_reindex`.

## Still open

While the replica holds that snapshot, `VACUUM FULL` of the table fails on the primary with the same XX001. It copies the row that the snapshot needs, and reads its value
through the new index. The command changes nothing, and succeeds once the report has ended. A fix needs the concurrent build to wait for the replicas' `xmin`.
`vacuum_full_succeeds_beside_report_after_concurrent_reindex` is its expected failure.
