# A time target omitted `pg_replication_origin_advance`

**Found by** an independent model-run test of the fix for bug 406. On a quiet database, a branch from 2 s after the call lacked the
origin's progress.

**Cause.** The function writes WAL without an XID, so neither a commit record nor a barrier followed.

**Fix.** The shim logs a time barrier after it, which also makes the progress durable before the reply. Restore points and
non-transactional messages have the same shape, but leave no state on a branch.

**Cost.** One round trip to the log for each call.

**Tests.** The case `time_target_keeps_origin_progress`.
