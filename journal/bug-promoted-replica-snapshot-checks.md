# A promotion turned off the checks of a replica's open reports

**Found by** a model-run test of the replicas.

**Symptom.** A report had a snapshot from before a `DELETE` and a `CREATE INDEX CONCURRENTLY`, or before a `DETACH PARTITION CONCURRENTLY`.
The primary's host hung, and the report's next query waited for a read index until the failover promoted its replica. It then returned 0 rows
instead of 100, or 1 instead of 2, without an error. The gateway ends such a connection, but leaves a running request 1 s.

**Cause.** The checks of indexes, tables and TOAST values asked whether the server is a replica now. What matters is whether the previous primary's commands
could ignore the transaction, and a promotion does not change that.

**Fix.** All of them ask `needs_snapshot_checks`. On a server that started as a replica, it is also true if the transaction began during
recovery, or if the active snapshot was taken then. The second condition covers a parallel worker that starts after the promotion, and an imported snapshot.
Later transactions, and the replacement of a swap, have no checks, as before.

**Rejected, without an attempt.**

- A flag of the session needs shared memory for workers, misses an imported snapshot, and would keep index-only scans from a direct connection for its lifetime.
- Failing every such transaction at its next query would also fail correct reads that have only waited for the failover.

**The other uses of `is_replica` stay.** Replay reaches the log's end before the role changes, so the lease can replace the read index, and no reader can block replay.
Sequences, sizes and unlogged tables are then those of any primary after a failover. A conflict after the promotion reaches the client as 40001, and is not repeated.

**Cost.** One more read of shared memory for each query on a primary, and two function calls on a promoted one. It was not measured.

**Tests.** `report_on_promoted_replica_uses_no_later_index`, `worker_on_promoted_replica_uses_no_later_index` and
`report_on_promoted_replica_loses_no_partition` fail without the fix. `session_after_promotion_of_replica_has_no_restriction` checks that later sessions are unchanged.
