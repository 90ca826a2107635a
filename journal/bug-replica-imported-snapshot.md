# A parallel dump of a replica hid commits, and a failover lost them

**Found by** a model-run check of client histories.

**Symptom.** An order that was open during `pg_dump --jobs` was missing on the replica after its commit, and in production after that replica's promotion.

**Cause.** PostgreSQL 18.6 exports no subtransaction XIDs once they have overflowed, and a standby's snapshot has all its running XIDs in that array.
The importer took open transactions for aborted, and set hint bits in shared buffers. The stable branch has a fix, "Export subxip[] for snapshots
taken during recovery".

**Fix.** The shim adds the XIDs to the exported file, and sets the overflow flag after the import. It leaves a later release's format alone.
Dropping a replica's cache at its promotion would remove any wrong hint, but also the reason to promote it, and would not correct its answers.

**Cost.** None. Pages that an earlier release has already marked are not repaired.

**Tests.** `order_committed_during_parallel_dump_survives_failover`, `imported_snapshot_excludes_later_commit_beside_many_subtransactions`.
