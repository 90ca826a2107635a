# A commit without an XID was quadratic in its locks

**Found by** a model-run test of the fixes in bug-204-sequence-table.md and bug-305-commit-without-xid.md, which caused it.

**Symptom.** After a `DELETE` that matched no row of 1,000 partitions, `COMMIT` took 310 ms instead of 3 ms.

**Cause.** To keep no list across calls that can raise an error, the shim scanned all locks again for each relation.

**Fix.** It lists them once, and an error leaks that list.

**Cost.** The leaked list after an error. No benchmark was run.

**Test.** `commit_without_xid_is_faster_than_taking_its_locks`.
