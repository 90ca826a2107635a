# A forced swap answered 40001 for a foreign write that committed

**Found by** a model-run test of the fixes for moving connections.

**Symptom.** The cancel arrived while `postgres_fdw` waited for the foreign server's `COMMIT`. The row was saved there.

**Cause.** The shim recorded the commit in a callback that ran after that extension's. It also missed a commit without an
XID at a `Sync`.

**Fix.** The check that precedes every extension's callback records it, for any transaction that has executed a statement
and may write.

**Cost.** None known.

**Tests.** `forced_swap_reports_no_foreign_commit_as_rolled_back`.
