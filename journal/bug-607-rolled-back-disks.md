# 607: Two rolled-back log disks lost commits silently

**Found by** a review of the journal's stated limits, and reproduced by a model-run test of the operator's tools. One log server
was down during a commit, all nodes were killed, and the other two got their disks from before that commit.

**Cause.** A takeover compares its end with what the page servers and the writer's agent know. Both knew it only in memory.

**Fix.** The agent saves each writer's committed position in `DATA_DIRECTORY/commits/BRANCH`, and loads those files at its start.
A file is written at once after a pause, at most every 10 ms, and synced once a second. It has a checksum, so a damaged one
cannot stop a branch. If all of an epoch's log servers have just restarted, a takeover waits until 10 s after the first one's start
for the agents, because it would otherwise often finish before the one with the file runs.

|Other witness|Why not|
|---|---|
|The third log server|It is one already, 8 ms behind. The loss needs it to be down|
|etcd, before each acknowledgement|Commits must continue while etcd is down|
|etcd, once a second|It misses the last second also after a kill, and adds a write per second and branch to etcd just when a log server has failed|
|A page server's disk|It learns of a commit later than the writer does|
|The file, before each acknowledgement|It would put the compute's disk on the commit path, where a stalled write also stops the lease's renewal|

**What cannot be closed.** A commit is acknowledged once two disks have it. If those return to an earlier state, and no other
node has saved a trace, the cluster's state equals one in which the commit was never sent, so no check can tell the two apart. Each
further witness only adds a disk that must fail too. The loss is now silent only if, besides the two rollbacks, the third log
server lacks the commit, all page servers have restarted, and one of these holds:

- The writer's host has lost its disk, or its agent does not answer within those 10 s.
- The agent was killed within about 10 ms of the commit, or its host lost power within about 1 s.

Three further rules were examined for that remainder. Run the failing case again without its commit: that needs no rollback, only a
power loss and the loss of a compute disk, which the cluster must survive without an operator. Both runs leave equivalent disks, so
a rule either accepts both or refuses both.

|Rule|Result|
|---|---|
|Refuse a takeover after a restart of all log servers, unless an agent has the writer's file|Every branch of a host with an ephemeral disk needs `branch recover --accept-data-loss` after a power loss|
|The same, only if one log server was down at the time|The same outage after one more ordinary fault|
|Write the position to etcd before each acknowledgement, while a log server is down|It closes the case, but commits then stop whenever etcd and one log server are down together. It adds an etcd write to each commit just when the cluster is short of a machine|

Each trades a loss that needs four simultaneous faults, two of them silent rollbacks, for an outage after two or three ordinary ones.
None was built.

**Cost.** Up to 100 small writes and one sync per second for each committing branch, off the commit path. After a restart of all
log servers, a takeover takes up to 10 s while the writer's process is gone and a registered agent is down.

**Tests.** `two_old_log_disks_lose_no_commit_silently`, `two_old_log_disks_are_reported_when_the_writers_agent_starts_last` and
`two_old_disks_stop_the_branch_after_the_process_of_its_writer_has_restarted`.
`two_old_log_disks_and_an_empty_compute_disk_lose_no_commit_silently` shows the remainder, and is expected to fail.
