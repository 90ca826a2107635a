# A restore of etcd could take a replaced writer's uncommitted WAL

**Found by** the review of [the fix for recycled WAL](bug-restore-discards-commits-after-recycled-wal.md).

**Symptom.** One log server had the tail of a replaced writer, with a record boundary exactly at the archive's end. The successor's chunks
were recycled, and the backup lacked its epoch. The restored log continued with that tail. If the server had the whole tail, it even replaced the
successor's acknowledged commits, because the journals looked complete.

**Cause.** Only the archive's bytes were evidence of the takeover, and no bytes overlap at such a boundary.

**Fix.** Each archive object names its epoch and writer after its root, where earlier releases ignore it. A stored epoch of another writer
whose number is not higher is replaced. The journals count as complete only if each recovered epoch has the writer of the last object within it.

That rule alone would have lost commits in a second restore, because the first could reuse the numbers of recycled epochs. A recovery now
continues after the archive's last number.

The writer's tag in the object's name was rejected. With a marker for old names, too few random bits would remain, and the loser of a race
between two archivers deletes its object.

**Cost.** About 6 bytes in each object, and one object read for each recovered epoch. Objects of earlier releases are still compared by their bytes.

**Tests.** `restore_discards_replaced_tail_with_a_record_boundary_at_the_archives_end` and
`second_restore_keeps_the_commits_that_follow_recycled_epochs`, with the log's own servers in one process.
