# A restore of etcd discarded commits that all three journals held

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** After an object-store outage or failing backups had filled three quarters of a journal, and etcd was lost, the
branch needed `branch recover`, which left 1,000 of 2,000 rows.

**Cause.** The journals had recycled WAL whose archive objects the backup did not name. The recovery stopped at that gap,
took the archive's continuation, and replaced the epoch by an empty one, although the journals continued it.

**Fix.** The recovery first records the unrecorded objects in the `ArchiveRecord`, and is then repeated from their end,
without an operator. It does so only if the journals have WAL after the objects, or the backup names every log disk:
otherwise the log can have continued on lost disks.

Three details keep that safe. The record comes first, because a recovery from a later LSN makes the replicas drop earlier
chunks. No log server archives a log that may lack epochs, because an archiver deletes the objects of a race that it loses. A
chunk that spans the archive's end must have the archive's bytes, because it can be the tail of a writer whose successor's
chunks are all recycled. A replaced tail whose first remaining chunk starts exactly at the archive's end is not recognized
that way, which [a later fix](bug-restore-takes-replaced-tail.md) covers.

The first version passed both cases, but not the unit test: a replica reported the end before its gap until it had trimmed
to the new record. A sealing survey therefore names the archive's end.

It also recorded the objects when the journals were complete. That read them for nothing, and hid the archived epochs from
the simulation's oracle, so it now needs a gap, or a recovered log without a record boundary at the last object's end.

**Cost.** A restored log with a gap reads the WAL that was archived after its backup. Every restored log is
archived again only once every log server
has answered.

**Tests.** `recovery_keeps_commits_of_an_object_store_outage`, `recovery_keeps_commits_that_follow_recycled_wal` and
`restore_continues_after_recycled_wal_without_the_tail_of_a_replaced_writer`.
