# Throttled objects counted as lost for good

**Found by** a model-run audit of the callers of `read_object`, after [one such bug](bug-unreadable-wal-ended-repair.md). A model-run test of damaged objects found the first and the third too.

**Cause.** An object that the store answers with 5xx, while it reads a neighbor, [counts as damaged](bug-unreadable-layer.md). Several callers took that for permanent.

|Caller|Symptom|Test|
|---|---|---|
|The search for archive objects that a metadata backup lacks|`branch recover` skipped intact objects, and lost 1,000 of 3,000 archived rows|`branch_recover_keeps_archived_wal_behind_throttled_object`|
|The check of an interrupted start|It counted as a crash, which emptied the unlogged tables|`throttled_wal_of_interrupted_start_empties_no_unlogged_table`|
|The repair of an index copy|It overwrote the last index of a lost layer with zeros|`repair_keeps_throttled_index_copy_of_lost_layer`|
|A server's page read|It failed with 58030|`read_waits_for_throttled_layer`|
|The two checks for a replaced writer's tail, after a metadata restore|They found no evidence, and so could take that tail|None; read from the code|
|A new owner's wait for its ingest|It ended, and with it the shard's replica|None; read from the code|

**Fix.** Each decision that cannot be undone retries such an error, through `make_unreadable_retryable`. The message says to delete the object if it is really lost.
An unreadable index copy is replaced only by a complete one. A page read waits for 60 s, in which the store can recover or the repair can end. Warming does not wait.

The same test of damaged objects found the opposite: after bit rot in an unrecorded archive object, `branch recover` failed with only the store's own error. It now has
that message too (`branch_recover_names_unreadable_archive_object_and_succeeds_without_it`). Skipping the object would lose commits whenever the cause is throttling.

These callers were safe. Merges leave a damaged range in place, a rebuild stores equal contents, and second copies are restored from intact ones. Ingest retries.
An append to the archive refers to the unreadable root. `metadata restore` refuses or reports. Unlogged snapshots and hot sets are not read with `read_object`.

**Cost.** After a metadata restore or an interrupted start, an archive object that the store really cannot read stops its branch until it is deleted. A read of a layer that cannot be
repaired fails 60 s later. One that is throttled for longer still fails: nothing tells it from a damaged one, and a wait without end would hide the damage.
