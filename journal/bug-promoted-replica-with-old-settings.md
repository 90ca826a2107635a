# A failover promoted a replica with the settings from before a swap

**Found by** a model-run test of the replicas. After `--set archive_mode=on` and a swap, a failover turned archiving off and left a
gap in the archive. With `track_commit_timestamp`, it erased every commit timestamp.

**Cause.** A replica outlives swaps and only reloads its settings, and nothing compared them before its promotion.

**Fix.** After replay, a takeover reads the database's settings from etcd, writes them, and asks PostgreSQL which settings have
`pending_restart`. If there is one, a new server starts instead. Restarting the replicas at each such swap was not built: it would
end their reports.

**Cost.** Such a failover starts with a cold cache. Every promotion after a failure runs one more query.

**Tests.** `archiving_continues_after_failover_to_replica`, `commit_timestamps_survive_failover_to_replica`.
