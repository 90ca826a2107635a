# A stock replica mixed two branches

**Found by** a model-run test of the clients.

**Symptom.** Without `archive_mode`, a replica of `writes` continued with a restored branch's WAL, and kept the mistake's pages.

**Cause.** A branch stayed on its parent's timeline. A replica has no other way to tell two histories apart.

**Fix.** A branch's first start begins a timeline 128 to 383 above its parent's, selected by its ID. Each promotion takes the next number, as before.

**Limits.** Numbers are not unique. A parent reaches a child's after at least 128 swaps, or after forced recoveries. Two children of one parent begin on the same
number with a probability of 1 in 256, and each swap adds about as much. Branches that an earlier release started keep their shared numbers.
[A later fix](bug-siblings-share-streamed-timeline.md) refuses to stream the second history.

## The shared counter

The first fix gave every first start and every promotion a number from the database's counter, as with an archiver. That made them unique. A model-run test of it
found three regressions, and the last one made us undo it:

|Regression|Cause|Test|
|---|---|---|
|After a restore of etcd, a swap waited for a metadata backup|The counter's rule for an archive|`swap_without_archive_mode_needs_no_object_store_after_metadata_restore`|
|A stock replica stopped for good if its connection broke between two history files|It took a skipped number as its target, and refused the real timeline as no child of it|`stock_replica_follows_swap_after_disconnection_between_history_files`, `stock_servers_start_after_skipped_timelines`|
|Recovery from the WAL of `pg_receivewal` silently ended at the first swap|That program fetches no history file of a skipped number, and recovery stops its search at one|`recovery_from_wal_of_pg_receivewal_continues_after_swap`|

An archiver's timelines have the same gaps. So `TIMELINE_HISTORY` of the current timeline now names every skipped number, as a timeline without WAL, which fixes the
second row there too. The local file does not, because a WAL sender would name such a number as the next timeline. The third row remains with `archive_mode`,
and this fix adds it at each move of `writes`, where the branch stayed on its timeline before. We kept the fix, because a replica's mixed pages cannot be repaired, while `recovery_target_timeline` reaches the later WAL.
[Another fix](bug-pg-receivewal-skips-history-files.md) has since closed that row.

|Rejected|Reason|
|---|---|
|A new timeline only when `writes` arrives|The branch's WAL since its fork would be on the shared timeline, and a replica would stream it|
|A range for each branch, from a counter|A replica fetches, and an archiver sends, a history file for every number in between, so thousands of test branches would cause millions|
|An empty history for each skipped number|A replica that restarts with only some of the files would not start|

**Cost.** One etcd read in each start. A stock replica of `writes` fetches up to 383 small files after a move.

**Tests.** `stock_replica_does_not_mix_two_branches_after_restore` and `branches_leave_the_next_timelines_to_their_parent`.
