# A slot's snapshot name selected another slot's snapshot after a swap

**Found by** a model-run test of clients and connectors.

**Symptom.** One consumer created a slot with `SNAPSHOT 'export'`. After a swap, a second consumer's slot got the same name, `000001AA-00000002-1`. The first
consumer's worker imported it without an error, and copied 200 rows instead of 100. Its slot then sent the later 100 again.

**Cause.** PostgreSQL's name has only a process number and a counter, and servers start alike. Only `pg_export_snapshot` appended the server's ID,
so a primary accepted every name without one.

**Fix.** The reply filter appends the ID to the third column of the row of `CREATE_REPLICATION_SLOT`. An import refuses each name of PostgreSQL's form
without this server's ID, which also covers a name from a server of an earlier release.

A random start of the counter was not possible: `nextLocalTransactionId` is private to `sinvaladt.c`.

**Cost.** The name is 17 characters longer. `SET TRANSACTION SNAPSHOT` refuses a name that an extension got by calling `ExportSnapshot` itself.

**Test.** `initial_copy_imports_no_snapshot_of_another_slot_after_swap`.
