# 2403: An old etcd passed the nodes' bounds

**Found by** a model-run test of the limit that [603](bug-603-etcd-rollback.md) named. Backups failed, etcd got an old disk, and a
controller with an empty disk served 20 commands on it. All nodes then started, with 1,000 of 2,000 rows and no error.

**Cause.** A position in etcd's history was only a revision, which another history reaches too.

**Fix.** A node without evidence can write only after a start, so each start begins a period with a random nonce, and records where the
previous one ended. A position is a period and a revision. It is in etcd's history if that period is current, or ended no earlier.
Starting nodes check their file. Running nodes make each request conditional on their period, and check the next one before they adopt it.

A process that was paused since before the old state has no evidence either, and writes without a start. A paused controller that
resumed alone on an old etcd also led to 1,000 of 2,000 rows. So a process whose probes of etcd have had a gap of 10 s ends the current
period before its next write. It sends the transaction of a start, and a conflict with another process's counts as success.

**Rejected.**

|Option|Reason|
|---|---|
|Mark an etcd with another history, as one with a lower revision is marked|The first version did. A node that had used the old etcd would then mark the current one, once its disks were back|
|Detect the gap by etcd's Raft term|A restored snapshot starts its terms again|
|A gap shorter than 10 s|A slow etcd would get three more requests for each write|
|Read etcd at the remembered revision|Compaction removes it|
|One key for each process|Such keys cannot be deleted, because an absent one would be the evidence|
|Take a period's end only from the next start's revision|`--bump-revision` raises that. A start in an idle etcd records the exact end|

The first version caused [3241](bug-3241-relayed-start.md).

**Limits.** A backup's name has only a revision, so it is no evidence against a node that started without the object store and has
passed that revision. A process begins no period if its monotonic clock shows under 10 s for the pause and the whole rollback.
A position that is
4,096 starts old is compared only by its revision. None of these was tried.

**Cost.** One write for each start or gap, one more comparison in each request, and one repeated request in each process after each start.
Not measured. A node that has used an old etcd refuses the current one until its file `etcd-position` is deleted.

**Tests.** `old_etcd_is_refused_after_a_paused_controller_ran_alone`,
`old_etcd_is_refused_after_a_new_controller_ran_alone`, `paused_nodes_refuse_old_etcd_that_a_new_controller_used` and
`current_etcd_returns_after_a_new_gateway_used_an_old_one`.
