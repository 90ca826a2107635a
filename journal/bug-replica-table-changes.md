# A snapshot on a replica saw a part of a table

**Found by** model-run tests of the replicas and of `table restore`.

**Symptom.** After `DETACH PARTITION CONCURRENTLY`, an open report counted 1 of 2 rows. A report that began between the commits of a
restore's copying sessions counted a part of the restored rows.

**Cause.** Both commands wait for the affected transactions, but only for those on the primary.

**Fix.** The executor compares each table with the catalogs in the query's own snapshot. It raises 40001 if that snapshot has a partition
that is no longer attached, or has the table in a staging schema.

|Option|Why not|
|---|---|
|Log an exclusive lock on the parent|It also cancels the reports that began after the detachment's first step|
|Check in the planner|A volatile function plans under its caller's older snapshot, which would give needless errors|
|Copy with one session while the branch has replicas|It slows the repair, and a replica can be added during the copy|

**Cost.** Each execution on a partitioned table scans its rows of `pg_inherits`. An older snapshot also fails after a plain `DETACH` or `DROP` of a
partition, where a primary answers without those rows.

**Tests.** `report_keeps_its_rows_after_concurrent_detachment`, `report_on_replica_sees_no_part_of_restored_table`.
