# 2147: A database that survived its `DROP DATABASE` was invalid after stock recovery

**Found by** a model-run test of archiving; [drop-database.md](drop-database.md) had mentioned it.

**Cause.** Storage undid the mark at the start's checkpoint, and no WAL record did.

**Fix.** The start state has the restored page of `pg_database`, and the agent logs its image before the checkpoint. Logging it from the
running server would lose it to a crash after the checkpoint, when storage no longer knows of the drop.

**Still open.** PostgreSQL logs the removal of the files just before it commits. If the crash or the fork lies between those two records,
stock recovery removes the files, so the mark must stay there, and only a later base backup has the database. The fork cannot move back without
losing other commits, the parent has archived that record, and logging the whole database again would take time in proportion to its size.

The archive alone cannot express such a branch. Recovery executes every record before the fork, that record has no undo, and the files'
contents are in no later record. So a fix must hide the record or write the contents again:

|Option|Why it was not built|
|---|---|
|Replace the record with a no-op in the child's copy of its segment|Recovery reads the child's copy only of the fork's own segment, so it fails if other WAL lies between the record and the fork. After a crash, the segment can be archived already under its final name. A stock replica that has replayed the record would get a valid row for a database without files|
|Log every page of the database at the start|The start, or the commits behind it, would wait for up to 40 TB of WAL, in exactly the restore that undoes a mistaken drop|
|Leave the database invalid on the branch too|It loses the data that the restore was for|

The remaining result is that of stock PostgreSQL at the same point, and it is an error, not a wrong answer: the database refuses
connections. A base backup of the branch has the database, so `restore` asks for one when the first shard has such a removal pending at the fork
(`restored_state.needs_base_backup`). Nothing reports it after a crash or `branch create`.

**Cost.** One page of WAL in such a start.

**Tests.** `archive_has_database_that_survives_crash_in_its_drop`. `archive_has_database_after_restore_just_before_commit_of_its_drop` shows
the open part.
