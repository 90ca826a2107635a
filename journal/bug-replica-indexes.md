# Indexes gave a replica wrong rows

**Found by** a model-run test of the replicas.

**Symptom.** After `CREATE INDEX CONCURRENTLY`, an open report counted 0 of 100 rows. During `REINDEX CONCURRENTLY`, a prepared query missed
a commit. After a leaf's split and a vacuum, an index-only scan returned 160 deleted rows.

**Cause.** On a primary, those commands wait for older snapshots, lock holders and pins. None waits for a replica, and their WAL causes no
conflict there.

**Fix.** The planner omits an index whose `pg_index` row its snapshot cannot see. Each request in a transaction accepts invalidations, so
cached plans follow. The executor checks each index against its own snapshot again, and raises 40001 for a plan that has met another one.
A replica plans no index-only scan.

|Option|Why not|
|---|---|
|Log a snapshot conflict for the build|It cancels every report of the database at each concurrent build|
|Compare with `TransactionXmin`, as `indcheckxmin` does|One long transaction on the primary would disable a rebuilt primary key on all replicas|
|Check the leaf's LSN in the B-tree wrapper|It changes at each insertion, and the visibility map is read after the wrapper returns|

A model-run test of this fix got the check's 40001 in 21 of 3,034 single reads, so gateways now repeat it like any other conflict
(`single_read_survives_concurrent_reindex`). [Two more errors](bug-replica-index-errors.md) followed.

**Cost.** Covering indexes save no heap read on a replica. A report that is older than a `REINDEX CONCURRENTLY` has neither index. Each
execution looks up its indexes in the catalog cache. None of these was measured.

**Tests.** `report_keeps_its_rows_after_concurrent_index_build`, `read_sees_commit_during_concurrent_reindex`,
`index_only_scan_returns_no_deleted_row`.
