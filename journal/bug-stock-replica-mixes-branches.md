# A stock replica mixed two branches

**Found by** a model-run test of the clients.

**Symptom.** Without `archive_mode`, a replica of `writes` continued with a restored branch's WAL, and kept the mistake's pages.

**Cause.** A branch stayed on its parent's timeline, and each promotion took the next number. A replica has no other way to tell two histories apart.

**Fix.** Every branch's first start and every promotion takes a number from the database's counter, as with an archiver. A read replica
takes one at its failover, and writes an alias for each skipped number. A later first archiver sends no history file of the earlier numbers.

|Rejected|Reason|
|---|---|
|A new timeline only when `writes` arrives|The branch's WAL since its fork would be on the shared timeline, and a replica would stream it|
|A number only for the first start|A swap of the parent would take the child's number|
|A large range for each branch, without etcd|A replica fetches, and an archiver sends, a history file for every number in between|

A model-run test of this fix found two regressions:

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|A stock replica stopped for good if its connection broke between two history files|It took a skipped number as its target, and refused the real timeline as no child of it|`TIMELINE_HISTORY` of the current timeline names every skipped number, as a timeline without WAL. The local file does not, because a WAL sender would name it as the next timeline|`stock_replica_follows_swap_after_disconnection_between_history_files`, `stock_servers_start_after_skipped_timelines`|
|After a restore of etcd, a swap without `archive_mode` waited for a metadata backup|The restore counted as evidence of an archive|Only a branch's cursor does|`swap_without_archive_mode_needs_no_object_store_after_metadata_restore`|

An empty history for each skipped number was rejected: a replica that restarts with only some of the files would not start.

**Cost.** One etcd read in each start, and one write for a first start, a standby or a replica's failover. After a swap, a stock replica fetches one small
file for each branch that has started since the previous swap. Branches that an earlier release started keep their shared numbers.

**Tests.** `stock_replica_does_not_mix_two_branches_after_restore` and `no_two_branches_write_on_one_timeline`.
