# A subscription damaged an index before the collation check

**Found by** a fixer's reading of [an earlier fix](bug-failover-to-other-collation.md).

**Symptom.** ICU was upgraded under a running agent, and the server restarted. The agent refused it, but `amcheck` later reported `item order invariant violated`.

**Cause.** The host's record was outdated, so only the server's own answer showed the change. A subscription's worker inserted rows until then.

**Fix.** A new primary's background and autovacuum workers wait in the transaction that connects them, until the check has passed.

**Cost.** Workers start after that check, which is usually one query.

**Test.** `worker_writes_nothing_before_collation_check`.
