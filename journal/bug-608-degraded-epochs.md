# 608: The documented replacement of log servers lost commits

**Found by** a model-run test of the infrastructure. While the object store throttled uploads, the log servers got empty
disks one at a time, each after `degraded_epochs` was 0. All copies of the unarchived WAL were erased.

**Cause.** The metric looked only at open epochs, only at whether their servers were reachable, and only at branches of
which the server held a replica. An empty server is reachable and holds none.

**Fix.** Each server counts from etcd's records: every unarchived epoch that names it and that lacks its own complete copy,
or has fewer than three reachable servers. The alert uses the same metric. `node drain` already waited for closed epochs.

Archiving many short epochs can still take 3 to 6 s for each, when the preferred archiver lacks them. The metric stays above
0 for that time.

**Cost.** A pass over the cached log records every 200 ms. A replacement waits for the object store, or for a copy from
another replica.

**Test.** `documented_replacement_of_log_servers_loses_no_commit`.
