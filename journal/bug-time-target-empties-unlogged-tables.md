# A time target after an interrupted start emptied unlogged tables

**Found by** a model-run test of the storage fixes.

**Symptom.** The host crashed during a start after a clean stop, and `branch create --at now` ran before the next start. The source then had no unlogged rows.

**Cause.** That target raised the log's time floor, and so its commit time, which the next start took for a commit.

**Fix.** If the floor explains the commit time, the start reads the WAL, as it does if the time is unchanged.

**Cost.** One read of etcd at a start within 64 MB of WAL after a clean stop with unlogged relations. With such a floor, that start also reads this WAL, for which it can need the object store.

**Test.** `fork_at_time_after_interrupted_start_keeps_unlogged_rows`.
