# 2403: An old etcd passed the nodes' bounds

**Found by** a model-run test of the limit that [603](bug-603-etcd-rollback.md) named. Backups failed, etcd got an old disk, and a
controller with an empty disk served 20 commands on it. All nodes then started, with 1,000 of 2,000 rows and no error.

**Cause.** A position in etcd's history was only a revision, which another history reaches too.

**Fix.** A node without evidence can write only after a start, so each start begins a period with a random nonce, and records where the
previous one ended. A position is a period and a revision. It is in etcd's history if that period is current, or ended no earlier.
Starting nodes check their file. Running nodes make each request conditional on their period, and check the next one before they adopt it.

A process that was paused since before the old state has no evidence either, and writes without a start. A paused controller that
resumed alone on an old etcd also led to 1,000 of 2,000 rows. The first fix ended the period after a gap of 10 s in a process's probes. Pauses of
6.0-7.4 s still lost the rows, in 3 of 3 runs.

The rule now uses no clock: **a connection writes only in a period that began after the connection did**. etcd goes back in time only by a
restart, which closes its connections, and the client never reconnects implicitly. The first write of a connection ends the period, unless
another process has done so since. A new Raft term counts as a new connection, because a gRPC proxy hides the restart.

The same rule removed the start's compare-and-swap loop, in which 140 nodes conflicted for up to 32 attempts each: a node that loses adopts the winner's period.

**Rejected.**

|Option|Reason|
|---|---|
|Mark an etcd with another history, as one with a lower revision is marked|The first version did. A node that had used the old etcd would then mark the current one, once its disks were back|
|Only etcd's Raft term|A restored snapshot starts its terms again, and a write learns the term only from its reply|
|A gap shorter than 10 s|Any limit has a shorter pause, and a slow etcd would get three more requests for each write|
|Read etcd at the remembered revision|Compaction removes it|
|One key for each process|Such keys cannot be deleted, because an absent one would be the evidence|
|Take a period's end only from the next start's revision|`--bump-revision` raises that. A start in an idle etcd records the exact end|

The first version caused [3241](bug-3241-relayed-start.md).

**Limits.** A backup's name has only a revision, so it is no evidence against a node that started without the object store and has
passed that revision. Behind a gRPC proxy, the writes that are sent before the first reply of the new term stay in the old period.
A position that is 4,096 periods old is compared only by its revision. None of these was tried.

**Cost.** At most two writes for each start and one for each connection or election, one more comparison in each request, and one repeated request in each process after each of those writes.
Not measured. A node that has used an old etcd refuses the current one until its file `etcd-position` is deleted.

**Tests.** `exactly_the_clients_that_saw_lost_writes_refuse_an_old_disk`, `old_etcd_is_refused_after_short_controller_pause`,
`old_etcd_is_refused_after_long_controller_pause`,
`old_etcd_is_refused_after_a_new_controller_ran_alone`, `paused_nodes_refuse_old_etcd_that_a_new_controller_used` and
`current_etcd_returns_after_a_new_gateway_used_an_old_one`.
