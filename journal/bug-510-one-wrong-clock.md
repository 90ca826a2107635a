# 510: One wrong clock made a new database unusable, or blocked restores

**Found by** a model-run test of consensus, with libfaketime on one node.

|Symptom|Cause|Fix|
|---|---|---|
|No host could start a database that an agent with a fast clock had initialized|That agent stamped the log's first position, which no clock guard checks|The controller stamps it with the cluster's time. An import's first position has no time, so it was not affected|
|A restore from an idle server with a slow clock failed|The server refused the barrier as in the future, and wrote no stamp that the guard could judge|It writes the stamp before it refuses. If its own clock is wrong, the guard fails the writer, as at any commit, and the next epoch closes the time|
|A controller 0.8 s behind refused `--at now`|It waited for at most 250 ms, but its clock may be 1 s behind|It waits for up to 1 s|

We rejected failing a writer on its heartbeats alone, which would restart idle servers whose clock nobody needs.

**Cost.** A target up to 1 s in the future is awaited instead of refused.

**Tests.** `database_creation_ignores_agent_clock`, `restore_ignores_slow_clock_of_idle_server` and
`restore_tolerates_controller_clock_within_bound`.
