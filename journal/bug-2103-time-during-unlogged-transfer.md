# 2103: A restore to a time failed while the source transferred its unlogged relations

**Found by** a model-run test of starts and stops. During a long upload or download, a target after the last commit failed after 61 s.

**Cause.** The writer held its lease, so no controller could close the time, but it had no server that could write a barrier.

**Fix.** During these transfers the writer reports that it is quiescent. If it also holds its lease, and the log servers' time is 2 s past
the target, the target resolves to the last commit: each later commit is stamped later, and the clock guard refuses a clock that is over
1 s behind. Unlike a barrier, this relies on the guard, so it is used only where no barrier is possible.

|Option|Verdict|
|---|---|
|The agent writes barriers itself|Rejected. Any record voids a snapshot that is being downloaded, and moves the prepared start position|
|Close the epoch during the transfer|Rejected. A stopped branch has no assignment with which to open the next one|

**Cost.** Such a restore waits until its target is 2 s old.

**Tests.** `restore_succeeds_while_source_downloads_unlogged_relations` and `restore_succeeds_while_source_uploads_unlogged_relations`.
